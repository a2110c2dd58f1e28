// Package raft holds the rules of Raft for one replica, as a state machine without I/O.
//
// A step is one call that changes a Core or its Leader. It sends nothing, writes nothing, reads no
// clock and runs no callback. It records its effects in an Outbox instead, which the caller empties
// before the next step. The caller then applies the entries that TakeCommitted returns.
//
// There are no ticks. The caller decides when to campaign, when to send a heartbeat and when to give up
// on a leader, so that an idle group costs nothing. Safety depends on none of those decisions (I1).
//
// etcd's Raft library supplies the flow control, and is the reference that tests compare these rules
// with. journal/decisions/library-assumptions.md lists the differences.
package raft

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// Role is the phase of a replica in the election of its term.
type Role uint8

// A replica passes through the roles in this order. It can return to RoleFollower from each, and a
// candidate can start over.
const (
	RoleFollower Role = iota
	// RolePreCandidate asks whether it could win the next term. That changes no term, so a replica that
	// is cut off cannot depose a working leader when it returns.
	RolePreCandidate
	// RoleCandidate has started a term and has voted for itself.
	RoleCandidate
	RoleLeader
)

// Core is the Raft state of one replica. It must not be copied after its first step.
type Core struct {
	// state is shared with the caller, which stores it. Core writes Term, Vote and Commit, and the caller
	// writes Record when it applies a configuration. The caller may raise Term and replace Vote only while
	// the replica takes no part in its group, that is, in a recovery or a revival.
	state     *wire.ReplicaState
	log       *Log
	transport Transport
	outbox    *Outbox

	role Role
	// leaderID is the replica that leads the current term, or 0 if none is known to.
	leaderID uint64
	// leader is not nil exactly in RoleLeader.
	leader *Leader
	// campaign has a meaning in RolePreCandidate and RoleCandidate.
	campaign campaign
}

// NewCore returns a follower. Several cores may share outbox, because it is empty between steps.
func NewCore(state *wire.ReplicaState, log *Log, transport Transport, outbox *Outbox) Core {
	core := Core{state: state, log: log, transport: transport, outbox: outbox}
	// A replica leads its own term again only through ResumeTerm, because it may have forgotten what it sent.
	if state.Record.Epoch == state.Term && state.Record.OwnerId != state.ReplicaId {
		core.leaderID = state.Record.OwnerId
	}
	return core
}

// Role returns the replica's role.
func (c *Core) Role() Role { return c.role }

// Leader returns the state of the replica's leadership, or nil. Each term has its own.
func (c *Core) Leader() *Leader { return c.leader }

// LeaderID returns the replica that leads the current term, or 0 if none is known to.
func (c *Core) LeaderID() uint64 { return c.leaderID }

// IsVoter reports whether the replica votes in its applied configuration.
func (c *Core) IsVoter() bool { return location.HasVoter(c.getConfiguration(), c.state.ReplicaId) }

// ForgetLeader notes that the leader which the replica followed is gone or has stepped down.
func (c *Core) ForgetLeader() {
	if c.role != RoleLeader {
		c.leaderID = 0
	}
}

// LearnLeader notes that leaderID leads the current term, which the replica has forgotten if it was unloaded.
func (c *Core) LearnLeader(leaderID uint64) {
	if c.role == RoleFollower && c.leaderID == 0 {
		c.leaderID = leaderID
	}
}

// BecomeFollower ends the replica's campaign or leadership, if it has one.
func (c *Core) BecomeFollower() {
	if c.role == RoleLeader {
		c.leader, c.leaderID = nil, 0
	}
	c.role = RoleFollower
}

// Step processes a message from another replica.
func (c *Core) Step(message *wire.RaftMessage) {
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		c.handleLeaderMessage(message)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		c.handleFollowerMessage(message)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		c.handleVoteRequest(message)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		c.handleVoteResponse(message)
	case MsgOffer:
		c.handleOffer(message)
	}
}

// HandleOwnResponse processes a Response that the replica addressed to itself, after its sync. The
// term or the round that the response belongs to may have ended meanwhile.
func (c *Core) HandleOwnResponse(response *Response) {
	switch c.role {
	case RoleLeader:
		if response.IsAcknowledgement() && response.Term == c.state.Term {
			c.leader.handleAcknowledgement(c.leader.FindProgress(response.To), response.Index)
		}
	case RolePreCandidate, RoleCandidate:
		if response.Type == raftpb.MsgVoteResp && response.Index == c.campaign.round {
			c.countVote(response.To, true)
		}
	}
}

// handleFollowerMessage processes an answer to an append or a heartbeat.
func (c *Core) handleFollowerMessage(message *wire.RaftMessage) {
	switch {
	case !c.isMember(message.From):
	case message.Term > c.state.Term:
		c.enterTerm(message.Term)
	case message.Term < c.state.Term || c.role != RoleLeader:
		// An acknowledgement describes the log of its term's leader, which may differ from this one.
	case raftpb.MessageType(message.Type) == raftpb.MsgAppResp && message.Index > c.log.last.Index:
		// The sender has learned of a later term's commit through LearnCommit, which keeps its term.
		c.BecomeFollower()
	default:
		c.leader.handleResponse(message)
	}
}

// HasCommittedEntries reports whether a committed entry is not applied yet.
func (c *Core) HasCommittedEntries() bool { return c.log.applied.Index < c.state.Commit }

// TakeCommitted returns the next committed entry and counts it as applied. If it holds a configuration,
// the caller puts that in the state's record and then calls Leader.UpdateMembers.
func (c *Core) TakeCommitted() *wire.Entry {
	c.assert(c.HasCommittedEntries(), "only a committed entry is applied")
	return c.log.takeNextUnapplied()
}

// ForceCommit starts term with an empty entry and declares the whole log committed, without a quorum.
// That breaks Raft's guarantees, so it is only for a group that can never form a quorum again.
func (c *Core) ForceCommit(term uint64) {
	c.enterTerm(term)
	c.castVote(c.state.ReplicaId)
	c.appendEntries([]*wire.Entry{{Term: term, Index: c.log.last.Index + 1}})
	c.raiseCommit(c.log.last.Index)
}

// CheckInvariants panics unless the relations hold that every step must preserve.
func (c *Core) CheckInvariants() {
	log, commit := c.log, c.state.Commit
	c.assert(log.truncated.Index <= log.applied.Index && log.applied.Index <= commit && commit <= log.last.Index,
		"truncated <= applied <= commit <= last")
	c.assert(log.applied.Index+uint64(len(log.unapplied)) == log.last.Index, "every unapplied entry is in memory")
	c.assert(log.last.Term <= c.state.Term, "no entry is of a future term")
	c.assert((c.role == RoleLeader) == (c.leader != nil), "only a leader tracks progress")
}

// assert stays on in production. A node that stops costs a failover, whereas one that continues from a
// broken state can lose acknowledged edits.
func (c *Core) assert(holds bool, invariant string) {
	if !holds {
		c.reportViolation(invariant)
	}
}

func (c *Core) reportViolation(invariant string) {
	panic(fmt.Sprintf("replica %d of group %x violates %q: role %d, term %d, vote %d, truncated %v, applied %v, commit %d, last %v",
		c.state.ReplicaId, c.getConfiguration().GroupId, invariant, c.role, c.state.Term, c.state.Vote,
		c.log.truncated, c.log.applied, c.state.Commit, c.log.last))
}

// getConfiguration returns the configuration in effect, which is the last applied one, as in etcd.
func (c *Core) getConfiguration() *wire.Configuration { return c.state.Record.Configuration }

func (c *Core) isMember(replicaID uint64) bool {
	// A leader asks for each acknowledgement, and is about to read the sender's progress anyway.
	if c.role == RoleLeader {
		return c.leader.FindProgress(replicaID) != nil
	}
	return location.FindMember(c.getConfiguration(), replicaID) != nil
}

// enterTerm makes the replica a follower in a later term, in which it has not voted.
func (c *Core) enterTerm(term uint64) {
	c.assert(term > c.state.Term, "the term only rises")
	c.BecomeFollower()
	c.state.Term, c.state.Vote, c.leaderID = term, 0, 0
	c.outbox.MustSaveState = true
}

// raiseCommit does not ask for a write, because a replica that restarts can learn the commit index again.
func (c *Core) raiseCommit(index uint64) { c.state.Commit = max(c.state.Commit, index) }

// appendEntries adds consecutive entries to the log, and discards any others from the first one's index on.
func (c *Core) appendEntries(entries []*wire.Entry) {
	c.assert(c.state.Commit < entries[0].Index, "a committed entry is never replaced")
	c.assert(entries[0].Index <= c.log.last.Index+1, "the log has no gap")
	c.assert(c.outbox.Entries == nil, "the outbox is emptied after each step")
	c.outbox.PreviousLastIndex = c.log.last.Index
	c.outbox.Entries = c.log.replaceSuffix(entries)
}
