package replication

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// Replica is a loaded replica. After it is unloaded it takes no step and is never the owner again. The
// next load of its key may share its state, but has a separate log.
//
// It connects the rules in core to the node. Each of its other parts has one responsibility, and
// step.go gives the order in which they run.
type Replica struct {
	engine  *Engine
	key     string
	groupID uint64
	// state is current. The stored copy may have an older commit index.
	state *wire.ReplicaState
	// leadership is not nil exactly if core leads, except inside finishStep.
	leadership *leadership
	// responseIndex is the index of the replica's last response among those of its sync.
	responseIndex int
	// These are set while the replica is in Engine.flushQueue and in retransmitter.monitored.
	isFlushDue, isMonitored bool
	isUnloaded              bool
	// isNewFollower is set from a load with an empty tail by a message, until the first command arrives.
	isNewFollower bool
	// isDamaged is set from a failed TryRead until the quarantine, in the same turn.
	isDamaged bool
	// These are derived from the configuration, whose read would cost each edit several cache misses.
	isInService bool
	// isActiveVoter is set if the replica votes and the group is not deleted.
	isActiveVoter         bool
	historyID, generation uint64

	sender    sender
	endpoints endpointList
	usage
	applier applier
	log     raft.Log
	core    raft.Core
	// These back endpoints and the unapplied entries while those fit, which saves each message two dependent cache misses.
	inlineEndpoints [3]endpoint
	inlineEntries   [2]*wire.Entry

	// An edit reads none of the fields below.
	signaler signaler
	election election
	votes    votePolicy
	// deferred is the last urgent message that arrived during the recovery, or nil.
	deferred *deferredMessage
	// storedMark is the ClosedTerm from which the replica has resumed, until it stores a state without that.
	storedMark *wire.ClosedTerm
	// loadedIndex is the replica's index in Engine.loaded.
	loadedIndex int
	// sweepShareEndsAt is 0 unless the replica counts in Engine.sweepLoadCount.
	sweepShareEndsAt time.Duration
	// exports holds the transfers that are reading the replica.
	exports []*Export
}

func newReplica(e *Engine, key string, state *wire.ReplicaState, tail []*wire.Entry) *Replica {
	r := &Replica{engine: e, key: key, groupID: state.Record.Configuration.GroupId, state: state}
	r.log = openLog(logReader{r}, state, append(r.inlineEntries[:0], tail...))
	r.core = raft.NewCore(state, &r.log, &r.sender, &e.outbox)
	r.applier.replica, r.sender.replica, r.signaler.replica, r.election.replica, r.votes.replica = r, r, r, r, r
	r.usage = usage{clock: e.env.Clock, lastUsedAt: e.getTime()}
	r.endpoints = r.inlineEndpoints[:0]
	r.applier.adoptConfiguration()
	return r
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

// History returns the history ID and the generation of the applied configuration.
func (r *Replica) History() (historyID, generation uint64) { return r.historyID, r.generation }

// ConfigurationAge returns the time since the replica applied its configuration, or loaded it.
func (r *Replica) ConfigurationAge() time.Duration {
	return r.engine.getTime() - r.applier.configuredAt
}

// IsInService reports whether the group serves requests. A deleted one does not. Nor does a revived one
// until its repair has left the joint configuration, which is its first commit in two failure domains (I2).
func (r *Replica) IsInService() bool { return r.isInService }

// HasReachableQuorum reports whether enough voters for a commit are neither suspected nor lost.
func (r *Replica) HasReachableQuorum() bool { return r.endpoints.hasQuorum((*endpoint).isReachable) }

// StateMachine returns the replicated state, which it loads on first use: a vote does not need it.
func (r *Replica) StateMachine() StateMachine {
	if r.applier.machine == nil {
		r.applier.machine = r.engine.handler.NewStateMachine(r)
		if holder, hasDuties := r.applier.machine.(DutyHolder); hasDuties {
			holder.AddDutyProgress(getStoredProgress(r.state))
		}
	}
	return r.applier.machine
}

// Values returns the stored values of the state machine.
func (r *Replica) Values() Values {
	return Values{r.engine.env.Disk, storageID(r.state.StorageId), &r.exports, r}
}

// IsRecovering reports whether the replica must not vote, acknowledge or answer yet (I8).
func (r *Replica) IsRecovering() bool { return r.engine.catalog.IsRecovering(r.state) }

// EnterBackground makes IsBackground true, until the next request, unless the replica is pinned or is that of a home shard.
func (r *Replica) EnterBackground() {
	r.isBackground = r.isBackground || !r.IsPinned() && !location.IsShardKey(r.key)
}

// IsPublished reports whether the home shard has acknowledged the current owner and configuration.
func (r *Replica) IsPublished() bool { return catalog.IsPublished(r.state) }

// MarkPublished notes that the home shard has committed record.
func (r *Replica) MarkPublished(record *wire.Record) {
	if r.IsOwner() && record.Epoch == r.state.Term {
		r.state.PublishedIndex = max(r.state.PublishedIndex, record.Configuration.Index)
		r.saveState()
		r.leadership.markChanged()
	}
}

func (r *Replica) saveState() {
	r.storedMark = nil
	r.engine.catalog.WriteState(r.key, r.state)
}

func (r *Replica) getLogStore() logStore { return newLogStore(r.engine.env.Disk, r.state) }
