package raft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

// handleLeaderMessage processes an append or a heartbeat. Its sender need not be a member, because the
// configuration that added it may be among the entries that this replica lacks.
func (c *Core) handleLeaderMessage(message *wire.RaftMessage) {
	if message.Term < c.state.Term {
		c.sendTerm(message.From)
		return
	}
	if message.Term > c.state.Term {
		c.enterTerm(message.Term)
	}
	c.BecomeFollower()
	if c.leaderID != message.From {
		c.leaderID, c.outbox.HasNewLeader = message.From, true
	}
	if raftpb.MessageType(message.Type) == raftpb.MsgApp {
		c.handleAppend(message)
	} else {
		c.handleHeartbeat(message)
	}
}

// sendTerm sends an acknowledgement of nothing, whose term deposes a leader of an earlier one.
func (c *Core) sendTerm(recipientID uint64) { c.acknowledgeIndex(recipientID, 0) }

func (c *Core) acknowledgeIndex(leaderID, index uint64) {
	c.outbox.addResponse(Response{Type: raftpb.MsgAppResp, To: leaderID, Term: c.state.Term, Index: index})
}

func (c *Core) handleAppend(message *wire.RaftMessage) {
	if message.Index < c.state.Commit {
		// The entry before this append may be truncated, but committed entries match those of every later leader.
		c.acknowledgeIndex(message.From, c.state.Commit)
		return
	}
	if previous := (Position{message.LogTerm, message.Index}); !c.log.hasEntry(previous) {
		c.outbox.addResponse(Response{
			Type: raftpb.MsgAppResp, To: message.From, Term: c.state.Term, Index: message.Index,
			IsRejection: true, Hint: c.log.findPossibleMatch(previous),
		})
		return
	}
	c.acknowledgeIndex(message.From, c.mergeEntries(message))
}

// mergeEntries takes the entries and the commit index of a message whose previous entry is in the log, and returns its last index.
func (c *Core) mergeEntries(message *wire.RaftMessage) uint64 {
	// A late or repeated append must not shorten the log, so only a conflict or a new entry changes it.
	for offset, entry := range message.Entries {
		if !c.log.hasEntry(getPosition(entry)) {
			c.appendEntries(message.Entries[offset:])
			break
		}
	}
	// The logs are known to match only up to lastIndex. Later entries may be those of a deposed leader.
	lastIndex := message.Index + uint64(len(message.Entries))
	c.raiseCommit(min(message.Commit, lastIndex))
	return lastIndex
}

func (c *Core) handleHeartbeat(heartbeat *wire.RaftMessage) {
	// The commit index relies on what an earlier boot may have acknowledged. Only a last entry of
	// the leader's term proves that this log is a prefix of the leader's.
	if c.log.last.Term == heartbeat.Term {
		c.raiseCommit(min(heartbeat.Commit, c.log.last.Index))
	}
	c.outbox.addMessage(answerHeartbeat(heartbeat, c.log.last))
}

// answerHeartbeat promises only that the replica has not voted in a later term, which needs no sync.
func answerHeartbeat(heartbeat *wire.RaftMessage, last Position) Message {
	return Message{
		Type: raftpb.MsgHeartbeatResp, To: heartbeat.From, Term: heartbeat.Term, Index: heartbeat.Index, LogTerm: last.Term, RejectHint: last.Index,
	}
}

// AnswerWithoutCore returns the answer that a Core with state would give to message, if that step would change nothing.
// Otherwise it returns false. That covers the heartbeats of the recorded owner to a follower whose whole log is applied.
func AnswerWithoutCore(state *wire.ReplicaState, message *wire.RaftMessage) (answer Message, isAnswered bool) {
	if raftpb.MessageType(message.Type) != raftpb.MsgHeartbeat || !isFromRecordedOwner(state, message) || state.HasTail {
		return Message{}, false
	}
	return answerHeartbeat(message, Position{state.CheckpointTerm, state.CheckpointIndex}), true
}

// AppendWithoutCore returns the response that a Core with state would give to message, if that step would only append the
// entries. Otherwise it returns false. The log must end at the checkpoint. That covers the next entries of the recorded owner, in its
// epoch or in a term in which it has the replica's vote.
func AppendWithoutCore(state *wire.ReplicaState, message *wire.RaftMessage) (response Response, isAppended bool) {
	last := Position{state.CheckpointTerm, state.CheckpointIndex}
	isFromReelectedOwner := message.Term == state.Term && message.From == state.Record.OwnerId && message.From == state.Vote
	if raftpb.MessageType(message.Type) != raftpb.MsgApp || !isFromRecordedOwner(state, message) && !isFromReelectedOwner || len(message.Entries) == 0 ||
		(Position{message.LogTerm, message.Index}) != last || state.Commit != last.Index || message.Commit > last.Index {
		return Response{}, false
	}
	return Response{Type: raftpb.MsgAppResp, To: message.From, Term: state.Term, Index: last.Index + uint64(len(message.Entries))}, true
}

func isFromRecordedOwner(state *wire.ReplicaState, message *wire.RaftMessage) bool {
	return message.Term == state.Term && state.Record.Epoch == state.Term && message.From == state.Record.OwnerId
}

// LearnCommit commits up to a position that another replica knows to be committed, and reports whether
// that was news. Election messages carry the position of their sender's configuration. Without it, new
// voters that missed the end of a joint configuration would wait for the old ones indefinitely.
//
// Unlike in Raft, the commit may be of a term above the replica's own (journal/decisions/library-assumptions.md).
func (c *Core) LearnCommit(committed Position) bool {
	if c.role == RoleLeader || !c.log.HasUnapplied(committed) {
		return false
	}
	c.raiseCommit(committed.Index)
	// The votes of a campaign were requested from the voters of the previous configuration.
	c.BecomeFollower()
	return true
}
