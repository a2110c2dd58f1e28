package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// Replica is a loaded replica. After it is unloaded it is never the owner again.
type Replica struct {
	engine *Engine
	key    string
	// state is current. The stored copy may have an older commit index.
	state   *wire.ReplicaState
	log     replicaLog
	machine StateMachine
	role    raft.StateType
	// contacts starts with the members, in the order of the applied configuration.
	contacts []*contact

	election election
	// deferred is the last urgent message that arrived during the recovery, or nil.
	deferred *deferredMessage
	// leadership is nil unless role is raft.StateLeader.
	leadership *leadership

	// responseIndex is the index of the replica's last response among those of its sync.
	responseIndex int
	// loadedIndex is the replica's index in Engine.loaded.
	loadedIndex  int
	pinCount     int
	configuredAt time.Duration
	lastUsedAt   time.Duration
	hasServed    bool
	// isApplying is set while entries are applied, during which no step may start.
	isApplying bool
	// These are set while the replica is in Engine.flushQueue and in Engine.monitored.
	isFlushDue, isMonitored bool
	// These are set by a step, for finishStep.
	mustSaveState, hasNewLeader, hasWon bool
	isUnloaded                          bool
	// isDamaged is set from a failed TryRead until the quarantine, in the same turn.
	isDamaged bool
	// uncheckpointedBytes is the size of the commands applied since the last checkpoint.
	uncheckpointedBytes int
}

// Key returns the key of the group.
func (r *Replica) Key() string { return r.key }

// ID returns the replica ID.
func (r *Replica) ID() uint64 { return r.state.ReplicaId }

// Term returns the current Raft term.
func (r *Replica) Term() uint64 { return r.state.Term }

// Record returns the newest location record that the replica has applied.
func (r *Replica) Record() *wire.Record { return r.state.Record }

// Configuration returns the applied configuration.
func (r *Replica) Configuration() *wire.Configuration { return r.state.Record.Configuration }

// ConfigurationAge returns the time since the replica applied its configuration, or loaded it.
func (r *Replica) ConfigurationAge() time.Duration { return r.engine.getTime() - r.configuredAt }

// IsInService reports whether the group serves requests. A deleted one does not. Nor does a revived one
// until its repair has left the joint configuration, which is its first commit in two failure domains (I2).
func (r *Replica) IsInService() bool { return !r.Configuration().Deleted && r.countOldVoters() > 1 }

// StateMachine returns the replicated state, which it loads on first use: a vote does not need it.
func (r *Replica) StateMachine() StateMachine {
	if r.machine == nil {
		r.machine = r.engine.handler.NewStateMachine(r)
	}
	return r.machine
}

// Values returns the stored values of the state machine.
func (r *Replica) Values() Values { return Values{r.log.store, r.log.id} }

// IsRecovering reports whether the replica must not vote, acknowledge or answer yet (I8).
func (r *Replica) IsRecovering() bool { return r.engine.IsRecovering(r.state) }

// IsPublished reports whether the home shard has acknowledged the current owner and configuration.
func (r *Replica) IsPublished() bool { return IsPublished(r.state) }

// IsPublished reports whether the home shard has acknowledged the owner and configuration of state.
// It is meaningful on the owner only.
func IsPublished(state *wire.ReplicaState) bool {
	return state.PublishedIndex == state.Record.Configuration.Index
}

// MarkPublished notes that the home shard has committed record.
func (r *Replica) MarkPublished(record *wire.Record) {
	if r.IsOwner() && record.Epoch == r.state.Term {
		r.state.PublishedIndex = max(r.state.PublishedIndex, record.Configuration.Index)
		r.saveState()
		r.markChanged()
	}
}

// AppliedRange returns the indexes of the first and the last applied entry in the log.
func (r *Replica) AppliedRange() (first, last uint64) {
	return r.log.truncated.Index + 1, r.log.applied.Index
}

// ScanCommands visits the applied commands from index start on until visit returns false.
func (r *Replica) ScanCommands(start uint64, visit func(*wire.Entry) bool) {
	r.log.scanStored(start, r.log.applied.Index+1, func(entry *wire.Entry) bool {
		return !isCommand(entry) || visit(entry)
	})
}

// ScanUnappliedCommands visits the last commands, at most maxCount, that may not have committed.
func (r *Replica) ScanUnappliedCommands(maxCount int, visit func(*wire.Entry)) {
	for _, entry := range r.log.unapplied[max(0, len(r.log.unapplied)-maxCount):] {
		if isCommand(entry) {
			visit(entry)
		}
	}
}

// LimitReplay writes a checkpoint if a load would apply entryCount entries again.
func (r *Replica) LimitReplay(entryCount uint64) {
	if r.log.applied.Index-r.state.CheckpointIndex >= entryCount {
		r.writeCheckpoint()
	}
}

// TruncateLog removes the applied entries up to index.
func (r *Replica) TruncateLog(index uint64) {
	if index > r.log.truncated.Index {
		r.log.truncatePrefix(index)
		r.writeCheckpoint()
	}
}

func isCommand(entry *wire.Entry) bool { return !entry.IsConfiguration && len(entry.Data) > 0 }

func (r *Replica) isLoaded() bool { return !r.isUnloaded }

func (r *Replica) isMoving() bool { return location.IsMoving(r.Configuration()) }

func (r *Replica) isVoter() bool {
	return location.HasVoter(r.Configuration(), r.ID())
}

func (r *Replica) saveState() { r.engine.writeState(r.key, r.state) }

// writeEntries writes entries to the log, and the metadata only if a load needs it to read them.
func (r *Replica) writeEntries(entries []*wire.Entry) {
	r.log.appendEntries(entries, r.engine.encodeBuffer[:])
	// A log with two configurations must be stored with the first one committed.
	if !r.state.HasTail || slices.ContainsFunc(entries, (*wire.Entry).GetIsConfiguration) {
		r.state.HasTail = true
		r.saveState()
	}
}

// writeCheckpoint stores the applied state, so that a load applies only later entries.
func (r *Replica) writeCheckpoint() {
	if r.isDamaged {
		return
	}
	if r.machine != nil {
		r.machine.Checkpoint()
	}
	r.state.CheckpointTerm, r.state.CheckpointIndex = r.log.applied.Term, r.log.applied.Index
	r.state.TruncatedTerm, r.state.TruncatedIndex = r.log.truncated.Term, r.log.truncated.Index
	r.state.HasTail = r.log.last != r.log.applied
	r.uncheckpointedBytes = 0
	r.saveState()
}
