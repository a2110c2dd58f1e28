package replication

import (
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// A checkpoint bounds how much of the log a load applies again.
const (
	checkpointEntryCount = 256
	checkpointBytes      = 1 << 20
)

// applier applies a replica's committed entries to its state machine and its record, and writes its checkpoints.
type applier struct {
	replica *Replica
	// machine is nil until Replica.StateMachine loads it.
	machine StateMachine
	// uncheckpointedBytes is the size of the commands applied since the last checkpoint.
	uncheckpointedBytes int
	configuredAt        time.Duration
	// isApplying serves only to assert that the state machine starts no step.
	isApplying bool
}

// applyCommitted repeats while a new configuration lets the leader commit further entries.
func (a *applier) applyCommitted() {
	for r := a.replica; r.core.HasCommittedEntries(); {
		previous := r.Record()
		a.isApplying = true
		isReadable := r.TryRead(a.applyEntries)
		a.isApplying = false
		if !isReadable {
			return
		}
		// A leader that no longer votes is about to hand over.
		if leader := r.core.Leader(); leader != nil && r.Record() != previous && r.core.IsVoter() {
			leader.ResumeReplication()
			r.drainOutbox()
		}
	}
}

func (a *applier) applyEntries() {
	r := a.replica
	if r.leadership != nil {
		r.leadership.lastCommit.updateVoters(r)
	}
	if cap(r.log.Unapplied()) > len(r.inlineEntries) {
		clear(r.inlineEntries[:]) // The log has moved to a larger array, so these would only retain memory.
	}
	for r.core.HasCommittedEntries() && !r.isDamaged {
		entry := r.core.TakeCommitted()
		r.engine.handler.HandleApply(r.key, r.state, entry)
		if !isCommand(entry) {
			r.NoteControlEntry(entry.Index)
		}
		if entry.IsConfiguration {
			a.applyConfiguration(entry)
		} else if isCommand(entry) {
			a.uncheckpointedBytes += len(entry.Data)
			r.StateMachine().Apply(entry)
		}
	}
	if noted := r.state.ControlIndexes; len(noted) > maxControlCount && noted[len(noted)-1] > r.Configuration().Index {
		r.dropControlEntries(maxOpenControlCount)
	} else {
		r.dropControlEntries(maxControlCount)
	}
	if a.uncheckpointedBytes >= checkpointBytes {
		a.writeCheckpoint()
	}
	r.LimitReplay(checkpointEntryCount)
}

func (a *applier) applyConfiguration(entry *wire.Entry) {
	r, e := a.replica, a.replica.engine
	record, previous := e.catalog.DecodeRecord(entry.Data), r.Configuration()
	setRecord(r.state, record)
	recordFormerHolders(r.key, r.Values(), previous, r.Configuration())
	a.adoptConfiguration()
	a.writeCheckpoint()
	if r.leadership != nil {
		r.leadership.handleConfiguration(previous)
	}
}

// adoptConfiguration updates what the replica derives from its configuration.
func (a *applier) adoptConfiguration() {
	r := a.replica
	a.configuredAt = r.engine.getTime()
	r.endpoints.updateMembers(r.engine.links, r.Configuration())
	r.endpoints = append(r.inlineEndpoints[:0], r.endpoints...)
	// A deletion by release 0.3.0 may have raised the generation, but the edits that commit with it are acknowledged in their own history.
	if !r.Configuration().Deleted || r.historyID == 0 {
		r.historyID, r.generation = location.GetHistoryID(r.Configuration()), r.Configuration().Generation
	}
	r.isActiveVoter = !r.Configuration().Deleted && r.core.IsVoter()
	r.isInService = !r.Configuration().Deleted && r.endpoints.countOldVoters() > 1
}

// updateOwner names the leader in the record, once an applied entry proves that it has committed in its term.
func (a *applier) updateOwner() {
	r := a.replica
	// Every reader of a record relies on its owner being a member.
	if r.Record().Epoch < r.Term() && r.log.Applied().Term == r.Term() && location.FindMember(r.Configuration(), r.core.LeaderID()) != nil {
		// A stored record that names the right owner can wait for the checkpoint of the tail.
		isDeferrable := r.state.HasTail && r.Record().OwnerId == r.core.LeaderID()
		setRecord(r.state, &wire.Record{Epoch: r.Term(), OwnerId: r.core.LeaderID(), Configuration: r.Configuration()})
		if !isDeferrable {
			r.saveState()
		}
	}
}

func setRecord(state *wire.ReplicaState, record *wire.Record) {
	if record.OwnerId != state.Record.OwnerId {
		state.PublishedIndex = 0
	}
	state.Record = record
}

// writeCheckpoint stores the applied state, so that a load applies only later entries.
func (a *applier) writeCheckpoint() {
	r := a.replica
	if r.isDamaged {
		return
	}
	if a.machine != nil {
		a.machine.Checkpoint()
	}
	setStoredProgress(r.state, r.getDutyProgress())
	applied, truncated := r.log.Applied(), r.log.Truncated()
	r.state.CheckpointTerm, r.state.CheckpointIndex = applied.Term, applied.Index
	r.state.TruncatedTerm, r.state.TruncatedIndex = truncated.Term, truncated.Index
	r.state.HasTail = r.log.Last() != applied
	a.uncheckpointedBytes = 0
	r.saveState()
}
