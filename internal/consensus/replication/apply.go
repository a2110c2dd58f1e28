package replication

import (
	"go.etcd.io/raft/v3"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// A checkpoint bounds how much of the log a load applies again.
const (
	checkpointEntryCount = 256
	checkpointBytes      = 1 << 20
)

// finishStep applies the committed entries and runs the callbacks that a step of Raft has made due.
func (r *Replica) finishStep() {
	if r.isApplying {
		panic("replica " + r.key + ": a step started while an entry was applied")
	}
	if r.mustSaveState {
		r.saveState()
	}
	hasNewLeader, hasWon := r.hasNewLeader, r.hasWon
	r.mustSaveState, r.hasNewLeader, r.hasWon = false, false, false
	if r.role != raft.StateLeader {
		r.stopLeading()
	} else if hasWon {
		// The packages above use a leader's state machine freely, so its load must not fail there.
		r.TryRead(func() { r.StateMachine() })
		r.engine.handler.HandleElected(r)
	}
	if !r.isLoaded() {
		return
	}
	r.isApplying = true
	previous, previousIndex := r.state.Record, r.log.applied.Index
	for isReadable := true; isReadable && r.log.applied.Index < r.state.Commit; {
		isReadable = r.TryRead(r.applyEntries)
	}
	r.isApplying = false
	if r.log.applied.Index > previousIndex && r.IsOwner() && r.TryRead(r.machine.NotifyApplied) {
		if l := r.leadership; l != nil && l.configurationDone != nil && r.log.applied.Index >= l.configurationIndex {
			done := l.configurationDone
			l.configurationDone = nil
			done(true)
		}
	}
	if r.isDamaged {
		return
	}
	if r.state.Record != previous && r.IsLeader() && !r.isVoter() {
		r.HandOver(r.chooseSuccessor())
	}
	r.reportProgress(previous, hasNewLeader)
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
	if r.leadership != nil && hasReconfigured && r.isVoter() {
		// The quorum has changed, and new members wait for their first append.
		r.broadcastAppend(r.commitAcknowledged() && r.announcesCommits())
	}
}

// reportProgress runs the callbacks that a new configuration, term or leader makes due. They may use the replica.
func (r *Replica) reportProgress(previous *wire.Record, hasNewLeader bool) {
	state := r.state
	// Every reader of a record relies on its owner being a member.
	if r.log.applied.Term == state.Term && state.Record.Epoch < state.Term && location.FindMember(r.Configuration(), r.election.leaderID) != nil {
		r.setRecord(&wire.Record{Epoch: state.Term, OwnerId: r.election.leaderID, Configuration: r.Configuration()})
		r.saveState()
	}
	if r.leadership != nil && !r.leadership.isOwner && state.Record.Epoch == state.Term {
		r.startOwnership(previous)
	}
	if state.Record != previous || hasNewLeader {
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
