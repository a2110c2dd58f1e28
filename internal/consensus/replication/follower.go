package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

// stepDown makes the replica a follower, and applies what state says is committed.
func (r *Replica) stepDown() {
	r.becomeFollower()
	r.finishStep()
}

// becomeFollower ends the replica's campaign or leadership, if it has one.
func (r *Replica) becomeFollower() {
	if r.role == raft.StateLeader {
		r.election.leaderID = 0
	}
	r.role = raft.StateFollower
}

// handleLeaderMessage processes an append or a heartbeat.
func (r *Replica) handleLeaderMessage(leader *contact, message *wire.RaftMessage) {
	if message.Term < r.state.Term {
		// The term of the response deposes the sender.
		r.respondAfterSync(appendResponse{to: message.From})
		return
	}
	if message.Term > r.state.Term {
		r.saveVote(message.Term, 0)
	}
	r.becomeFollower()
	r.hasNewLeader, r.election.leaderID = r.election.leaderID != message.From, message.From
	if raftpb.MessageType(message.Type) == raftpb.MsgApp {
		r.respondAfterSync(r.handleAppend(message))
	} else {
		r.handleHeartbeat(leader, message)
	}
	r.finishStep()
}

func (r *Replica) handleAppend(message *wire.RaftMessage) appendResponse {
	if message.Index < r.state.Commit {
		return appendResponse{to: message.From, index: r.state.Commit}
	}
	if previous := (Position{message.LogTerm, message.Index}); !r.log.hasEntry(previous) {
		return appendResponse{to: message.From, index: message.Index, isRejection: true, hint: r.log.findPossibleMatch(previous)}
	}
	lastIndex := message.Index + uint64(len(message.Entries))
	r.state.Commit = max(r.state.Commit, min(message.Commit, lastIndex))
	for offset, entry := range message.Entries {
		if !r.log.hasEntry(Position{entry.Term, entry.Index}) {
			r.writeEntries(message.Entries[offset:])
			break
		}
	}
	return appendResponse{to: message.From, index: lastIndex}
}

func (r *Replica) handleHeartbeat(leader *contact, heartbeat *wire.RaftMessage) {
	// The commit index relies on what an earlier boot may have acknowledged. Only a last entry of
	// the leader's term proves that this log is a prefix of the leader's.
	if r.log.last.Term == heartbeat.Term {
		r.state.Commit = max(r.state.Commit, min(heartbeat.Commit, r.log.last.Index))
	}
	response := newOutgoingMessage(raftpb.MsgHeartbeatResp, r.state.Term)
	response.Index = heartbeat.Index
	r.sendRaftMessage(leader, response)
}
