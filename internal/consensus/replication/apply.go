package replication

import (
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// A checkpoint bounds how much of the log a load applies again.
const (
	checkpointEntryCount = 256
	checkpointBytes      = 1 << 20
)

// applyPendingChanges applies the committed entries and then runs the callbacks that are due.
func (r *Replica) applyPendingChanges() {
	if r.isApplying {
		return
	}
	r.isApplying = true
	previous, previousTerm := r.state.Record, r.log.applied.Term
	for isReadable := true; isReadable && r.log.applied.Index < r.state.Commit; {
		isReadable = r.TryRead(r.applyEntries)
	}
	r.isApplying = false
	if r.isDamaged {
		return
	}
	if r.state.Record != previous || r.log.applied.Term != previousTerm {
		r.reportProgress(previous)
	}
	r.completeReads()
}

func (r *Replica) applyEntries() {
	if r.leadership != nil {
		r.updateStoredAt(r.state.Commit)
	}
	hasReconfigured := false
	for r.log.applied.Index < r.state.Commit && !r.isDamaged {
		entry := r.log.takeNextUnapplied()
		r.engine.handler.HandleApply(r, entry)
		if entry.IsConfiguration {
			r.applyConfiguration(entry)
			hasReconfigured = true
		} else if isCommand(entry) {
			r.uncheckpointedBytes += len(entry.Data)
			r.StateMachine().Apply(entry)
		}
	}
	if r.log.applied.Index-r.state.CheckpointIndex >= checkpointEntryCount || r.uncheckpointedBytes >= checkpointBytes {
		r.writeCheckpoint()
	}
	switch {
	case r.leadership == nil || !hasReconfigured:
	case r.election.isDemoted:
		r.becomeFollower()
	default:
		// The quorum has changed, and new members wait for their first append.
		r.commitAcknowledged()
		r.broadcastAppend(false)
	}
}

// reportProgress runs the callbacks that a new configuration, term or leader makes due. They may use the replica.
func (r *Replica) reportProgress(previous *wire.Record) {
	state := r.state
	// Every reader of a record relies on its owner being a member.
	if r.log.applied.Term == state.Term && state.Record.Epoch < state.Term && location.FindMember(r.Configuration(), r.election.leaderID) != nil {
		r.setRecord(&wire.Record{Epoch: state.Term, OwnerId: r.election.leaderID, Configuration: r.Configuration()})
		r.saveState()
	}
	if r.election.isDemoted {
		r.election.isDemoted = false
		r.offerOwnership(r.chooseSuccessor())
	}
	if r.leadership != nil && !r.leadership.isOwner && state.Record.Epoch == state.Term {
		r.startOwnership(previous)
	}
	if state.Record != previous {
		r.engine.handler.HandleRecord(r.key, state.Record)
		if state.Record.Epoch == state.Term && r.election.leaderID != 0 {
			r.endAttempt()
		}
	}
}

func (r *Replica) setRecord(record *wire.Record) {
	if record.OwnerId != r.state.Record.OwnerId {
		r.state.PublishedIndex = 0
	}
	r.state.Record = record
}
