// Package replication runs the Raft groups of one node: the splits and the home shards.
//
// A group costs nothing while it is idle. It has no ticks: elections start when a
// request needs an owner, link health replaces heartbeats, and an unused group is unloaded. The log
// is also the document's storage, so the bytes of an edit are written once for each replica.
//
// Package raft holds the rules. This package gives them a store, links and timers (step.go), and
// decides when to campaign, to retransmit and to unload.
package replication

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

// StateMachine is the replicated state of one group. It keeps its data in the replica's Values.
type StateMachine interface {
	// Apply applies a committed command. After a restart, commands since the last Checkpoint are
	// applied again. It runs no callback, because the replica is in the middle of a change.
	Apply(entry *wire.Entry)
	// NotifyApplied answers the owner's commands that have been applied. Their callbacks may use the replica freely.
	NotifyApplied()
	// Checkpoint writes the state that Apply has kept only in memory.
	Checkpoint()
	// Flush proposes the commands that the owner has batched. It follows Replica.ScheduleFlush.
	Flush()
	// StopOwnership fails the commands that have no answer yet. They may still commit.
	StopOwnership()
	// SizeBytes estimates the size of a state transfer.
	SizeBytes() uint64
}

// Handler connects the engine to the packages above it.
type Handler interface {
	NewStateMachine(replica *Replica) StateMachine
	// HandleElected reports that the replica won an election. It is not the owner yet.
	HandleElected(key string, state *wire.ReplicaState)
	// HandleApply reports each committed entry before it is applied. It only reads state.
	HandleApply(key string, state *wire.ReplicaState, entry *wire.Entry)
	// HandleOwnershipStart reports that the replica has committed in its epoch.
	HandleOwnershipStart(replica *Replica, previous *wire.Record)
	HandleOwnershipStop(replica *Replica)
	// HandleOwnerChange reports, at the end of a turn, a change in an owned group's configuration or
	// in the state of its members.
	HandleOwnerChange(replica *Replica)
	// HandleLeaderChange is HandleOwnerChange for a leader that has not committed in its term yet.
	HandleLeaderChange(replica *Replica)
	// HandleRecord reports a newer location record of a replica or a forwarding pointer.
	HandleRecord(key string, record *wire.Record)
	// HandleRecoveryDemand reports that something waits for the recovery of a replica.
	HandleRecoveryDemand(key string)
	// HandleUnrecovered reports a message for a recovering replica that nothing waits for.
	HandleUnrecovered()
	// HandleUnknownSender reports a message from a replica that the stored configuration does not list.
	HandleUnknownSender(key string, sender *link.Peer, senderID uint64)
	// HandleUnrepairedLoss reports that a leader has stopped before it replaced the lost member replicaID on peer.
	HandleUnrepairedLoss(key string, peer *link.Peer, replicaID uint64)
	// HandleMemberBehind reports that a leader has closed the group of key, although a member on peer may lack entries.
	HandleMemberBehind(key string, peer *link.Peer)
	// HandleQuarantinedMember reports that peer has lost the replica replicaID of key to a damaged block.
	HandleQuarantinedMember(key string, peer *link.Peer, replicaID uint64)
	// HandleUnload reports that an idle replica has left memory.
	HandleUnload(key string, state *wire.ReplicaState)
}

// Registry is the directory, which says what the home shards register. The engine erases a replica or sets it aside on its word.
type Registry interface {
	// ReadHomeShard reads the registered record of key, linearizably.
	ReadHomeShard(key string, done func(*wire.Record, *wire.Error))
	// RequestComparison soon passes the registered record of a document to ApplyRegistration. It returns at once.
	RequestComparison(key string)
	// HasRevivedHomeShard and IsVoid give the fields of location.Evidence for key.
	HasRevivedHomeShard(key string) bool
	IsVoid(key string) bool
}

// Statistics counts a node's replicas and elections.
type Statistics struct {
	StoredReplicas, LoadedReplicas, RecoveringReplicas, OwnedGroups int
	// DamagedRanges counts the ranges of the store that this boot has found damaged.
	DamagedRanges int
	// QuarantinedReplicas have damaged data and await their repair. They are not among StoredReplicas.
	QuarantinedReplicas int
	// UnregisteredReplicas are set aside, because their home shards do not register their histories. They are not among StoredReplicas either.
	UnregisteredReplicas int
	Elections            uint64
}

// Engine holds the replicas of one node. A node has at most one started replica for each key.
type Engine struct {
	env      *host.Environment
	links    *link.Manager
	handler  Handler
	registry Registry
	catalog  *catalog.Catalog
	// copies has the retained copies.
	copies *catalog.SparseTable

	replicas map[string]*Replica
	// loaded holds the same replicas in a deterministic order.
	loaded []*Replica
	// sweepLoadCount is the number of those that LoadForSweep has loaded recently.
	sweepLoadCount int
	tails          *tailCache
	// evictionQueue holds the followers to evict at the end of the turn.
	evictionQueue []*Replica
	evictionCount int
	newOwners     newOwners
	// lastStorageID is 0 until allocateStorageID has drawn the first one.
	lastStorageID storageID
	// flushQueue holds the replicas with work for the end of the turn.
	flushQueue []*Replica
	// expectedKeys holds the keys of ExpectRequest that fill no batch yet.
	expectedKeys []string
	// outbox serves the steps of all replicas, so it stays in the processor's cache.
	outbox        raft.Outbox
	responses     responseQueue
	retransmitter retransmitter
	preVoters     preVoters
	lag           lagTracker
	unloadTimer   *host.Timer
	// unloadCursor is the number of loaded replicas that the running idle check has yet to visit.
	unloadCursor int
	// uncheckedLoadCount is the number of loads since the start of the last idle check.
	uncheckedLoadCount int
	notices            noticeQueue
	heldAppends        heldAppends
	spareQueues        map[*link.Peer]*spareQueue
	damage             damageScan
	quarantine         *quarantine
	unregistered       *unregisteredReplicas
	orphans            *orphanCollector
	isStopping         bool
	statistics         Statistics
	// maxReadCount is the highest raft.Leader.ReadCount of the leaderships that have ended.
	maxReadCount uint64
	encodeBuffer [16 << 10]byte
}

// NewEngine reads the replica metadata of the store. It loads no replica.
func NewEngine(env *host.Environment, links *link.Manager, handler Handler, registry Registry) *Engine {
	engine := &Engine{
		env: env, links: links, handler: handler, registry: registry,
		replicas: map[string]*Replica{}, spareQueues: map[*link.Peer]*spareQueue{},
	}
	engine.responses.disk, engine.notices.engine = env.Disk, engine
	engine.retransmitter.timer = env.Clock.NewTimer(engine.retransmitter.checkLeaders)
	engine.preVoters.purgeTimer = env.Clock.NewTimer(engine.preVoters.purgeReplicas)
	engine.lag = lagTracker{
		engine: engine, expiries: map[groupMember]time.Duration{}, keyExpiries: map[string]time.Duration{}, timer: env.Clock.NewTimer(engine.lag.reviewMembers),
	}
	engine.tails = newTailCache(env)
	engine.heldAppends.purgeTimer = env.Clock.NewTimer(engine.heldAppends.purgeMessages)
	engine.newOwners.timer = env.Clock.NewTimer(engine.newOwners.closeUnused)
	engine.unloadTimer = env.Clock.NewTimer(engine.unloadIdleReplicas)
	engine.openCatalog()
	links.PrefetchRecipients = engine.prefetchRecipients
	engine.discardIncompleteTransfers()
	return engine
}

// Catalog returns the metadata of the node's replicas. Only the engine changes an active replica in it.
func (e *Engine) Catalog() *catalog.Catalog { return e.catalog }

// Find returns the replica of key if it is loaded, or nil.
func (e *Engine) Find(key string) *Replica { return e.replicas[key] }

// Load returns the replica of key, loading it if needed, or nil if the node holds no readable one.
func (e *Engine) Load(key string) *Replica {
	if replica := e.replicas[key]; replica != nil {
		return replica
	}
	state := e.catalog.FindState(key)
	if state == nil {
		return nil
	}
	return e.loadReplica(key, state)
}

// ListLoaded returns the loaded replicas.
func (e *Engine) ListLoaded() []*Replica { return slices.Clone(e.loaded) }

// Statistics returns the current counts.
func (e *Engine) Statistics() Statistics {
	statistics := e.statistics
	counts := e.catalog.GetCounts()
	statistics.StoredReplicas, statistics.RecoveringReplicas = counts.Active, counts.Recovering
	statistics.QuarantinedReplicas, statistics.UnregisteredReplicas = counts.Quarantined, counts.Unregistered
	statistics.LoadedReplicas = len(e.loaded)
	statistics.DamagedRanges = len(e.damage.acknowledged) + len(e.damage.current)
	return statistics
}

// Flush runs the work that replicas batched during this turn, and reports whether there was any.
func (e *Engine) Flush() bool {
	e.damage.checkStore()
	e.evictFollowers()
	defer e.responses.requestSync()
	if len(e.flushQueue) == 0 {
		return false
	}
	for index := 0; index < len(e.flushQueue); index++ {
		replica := e.flushQueue[index]
		replica.isFlushDue = false
		if replica.leadership != nil && !replica.isDamaged {
			replica.leadership.flushBatches()
		}
	}
	clear(e.flushQueue)
	e.flushQueue = e.flushQueue[:0]
	return true
}

// Stop hands over every owned group, now and from now on, because the node is about to stop.
func (e *Engine) Stop() {
	e.isStopping = true
	e.links.AnnounceStop()
	e.HandleHealthChange(e.links.Self())
}

func (e *Engine) getTime() time.Duration { return e.env.Clock.Now() }

// IsStopping reports whether Stop has been called.
func (e *Engine) IsStopping() bool { return e.isStopping }
