package replication

import (
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/wire"
)

// A step of Raft only fills the engine's outbox. finishStep then does the rest, in this order:
//
//  1. It carries out the outbox: the writes, and then the messages.
//  2. It starts or ends the leadership. An ownership must end before another leader's entries are
//     applied, because the state machine would take those for its own proposals.
//  3. It applies the committed entries.
//  4. It runs the callbacks of applied commands, of a new owner or record, and of confirmed reads.
//
// No callback runs inside a step, or inside 1 or 3. A callback therefore sees a consistent replica and
// may start another step, so the code that follows a callback checks the role again.

// finishStep must follow every step that can change the role or the commit index. After any other step,
// such as a proposal or a heartbeat, drainOutbox is enough.
func (r *Replica) finishStep() {
	hasNewLeader := r.engine.outbox.HasNewLeader
	r.drainOutbox()
	r.updateLeadership()
	if !r.isUnloaded && (r.core.HasCommittedEntries() || hasNewLeader) {
		previous, previousTerm := r.state.Record, r.log.Applied().Term
		r.applier.applyCommitted()
		if r.IsOwner() {
			r.leadership.notifyApplied()
		}
		if !r.isDamaged && (r.state.Record != previous || r.log.Applied().Term != previousTerm || hasNewLeader) {
			r.reportOwner(previous, hasNewLeader)
		}
	}
	if r.leadership != nil && !r.isDamaged {
		r.leadership.reads.completeConfirmed()
	}
}

// reportOwner runs the callbacks that a new configuration, term or leader makes due. previous is the record before it.
func (r *Replica) reportOwner(previous *wire.Record, hasNewLeader bool) {
	state := r.state
	if state.Record != previous && r.IsLeader() && !r.core.IsVoter() {
		r.HandOver(r.chooseSuccessor())
	}
	r.applier.updateOwner()
	if r.IsLeader() && !r.IsOwner() && state.Record.Epoch == state.Term {
		r.leadership.startOwnership(previous)
	}
	if state.Record != previous || hasNewLeader {
		r.engine.handler.HandleRecord(r.key, state.Record)
		if state.Record.Epoch == state.Term && r.core.LeaderID() != 0 {
			r.election.endAttempt()
		}
	}
}

// drainOutbox carries out the effects of the last step. It runs no callback.
func (r *Replica) drainOutbox() {
	if r.applier.isApplying {
		panic(fmt.Sprintf("replica %q: a step ran while an entry was being applied", r.key))
	}
	for outbox := &r.engine.outbox; ; {
		r.core.CheckInvariants()
		if len(outbox.Entries) > 0 || outbox.MustSaveState {
			r.storeChanges(outbox)
		}
		r.sender.sendOutbox(outbox)
		if outbox.HasMemberChanged {
			r.leadership.markChanged()
		}
		backloggedID := outbox.BackloggedID
		outbox.Reset()
		if backloggedID == 0 || r.sender.deferCatchUp(backloggedID) {
			return
		}
		leader := r.core.Leader()
		leader.SendBacklog(leader.FindProgress(backloggedID))
	}
}

// storeChanges writes new entries, and the metadata only if Raft or a later load needs it.
func (r *Replica) storeChanges(outbox *raft.Outbox) {
	mustSaveState := outbox.MustSaveState
	if len(outbox.Entries) > 0 {
		r.getLogStore().writeEntries(outbox.Entries, outbox.PreviousLastIndex, r.engine.encodeBuffer[:])
		// A log with two configurations must be stored with the first one committed.
		mustSaveState = mustSaveState || !r.state.HasTail || slices.ContainsFunc(outbox.Entries, (*wire.Entry).GetIsConfiguration)
	}
	if mustSaveState {
		// An entry follows a vote, and then needs no second write.
		r.state.HasTail = true
		r.saveState()
	}
}

// updateLeadership matches leadership to the role. No single step both ends one term as leader and wins another.
func (r *Replica) updateLeadership() {
	switch leader, previous := r.core.Leader(), r.leadership; {
	case leader == nil && previous != nil:
		r.leadership = nil
		previous.reportEnd()
	case leader != nil && previous == nil:
		r.leadership = newLeadership(r, leader)
		r.leadership.reportStart()
	}
}

// stepMessage passes a message from another replica to Raft.
func (r *Replica) stepMessage(message *wire.RaftMessage) {
	r.assertRecovered("handle a Raft message")
	r.core.Step(message)
	r.finishStep()
}

// stepDown ends the replica's campaign or leadership, if it has one.
func (r *Replica) stepDown() {
	r.core.BecomeFollower()
	r.finishStep()
}
