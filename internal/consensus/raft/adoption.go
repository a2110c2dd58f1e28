package raft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

// In Raft only a leader sends entries, so a group has no leader if the only voter that reaches a quorum lacks an entry of
// a voter that it needs. Here that voter offers its entries, and the candidate adopts them without an acknowledgement.
//
// A log that is more up to date than a replica's own holds every entry that has committed, or will, with that replica's
// acknowledgement. The adoption therefore discards none of those (rule 16 of model/recovery).

// MsgOffer has the fields of an append, and the end of its sender's log. The library sends no MsgProp between replicas here.
const MsgOffer = raftpb.MsgProp

// OfferLog sends the first entries that the sender of preVote lacks, unless they are truncated.
func (c *Core) OfferLog(preVote *wire.RaftMessage) {
	log, previous := c.log, Position{preVote.LogTerm, preVote.Index}
	if !previous.IsBefore(log.last) {
		return
	}
	if log.findPossibleMatch(previous) != previous {
		previous = log.findPossibleMatch(Position{log.last.Term, preVote.AppliedIndex})
	}
	if previous.Term == 0 || previous.Index == log.last.Index {
		return
	}
	entries, sizeBytes, isReadable := log.readBatch(previous.Index + 1)
	if isReadable && !c.transport.IsSaturated(preVote.From, sizeBytes) {
		c.outbox.addMessage(Message{
			Type: MsgOffer, To: preVote.From, Term: c.state.Term, LogTerm: previous.Term, Index: previous.Index, Commit: c.state.Commit,
			Entries: entries, Last: log.last,
		})
	}
}

func (c *Core) handleOffer(offer *wire.RaftMessage) {
	previous, previousLast := Position{offer.LogTerm, offer.Index}, c.log.last
	if c.role == RoleLeader || !c.log.last.IsBefore(Position{offer.LastTerm, offer.LastIndex}) || previous.Index < c.state.Commit || !c.log.hasEntry(previous) {
		return
	}
	if offer.Term > c.state.Term {
		c.enterTerm(offer.Term)
	}
	// The votes so far were for another log.
	c.BecomeFollower()
	c.mergeEntries(offer)
	if !c.log.hasEntry(previousLast) {
		// A leader may count on a discarded entry, and would never probe before it. The next term ends its leadership.
		c.enterTerm(c.state.Term + 1)
	}
}
