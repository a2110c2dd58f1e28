// Package migration changes the replicas of a group while it serves requests.
//
// A move reserves nodes, adds them as learners, copies the state while the home shard registers the
// learners, passes through a joint configuration, hands ownership over, and removes the old replicas.
// The configuration names the next step, so any owner can finish or abandon a move from the log alone.
package migration

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// DefaultBytesPerSecond is the default of Config.BytesPerSecond.
	DefaultBytesPerSecond = 16 << 20
	// maxMoveCount bounds the moves that one node drives at a time.
	maxMoveCount = 4096
	// sourceCost is the CPU time of a move's transfers, configurations and publications at the old owner.
	sourceCost = ownerCost
	// reviewInterval is how often a move that no event has advanced is looked at again.
	reviewInterval = time.Second
)

// The reasons for which a move does not happen, besides a refusal by a receiver.
var (
	ErrBusy      = errors.New("the group or the node is busy with other moves")
	ErrAbandoned = errors.New("the move was abandoned")
	ErrPreempted = fmt.Errorf("%w for another move, a repair or a deletion", ErrAbandoned)
)

// Config limits the transfers of a node. Zero values are the defaults.
type Config struct {
	// BytesPerSecond caps state transfers in each direction.
	BytesPerSecond int
}

// Handler connects the migrator to the rest of the node.
type Handler interface {
	// IsRegistrationStalled reports whether the home shard of key does not commit this node's records.
	IsRegistrationStalled(key string) bool
	// CountUnpublished returns the number of loaded documents that wait for their home shards.
	CountUnpublished() int
	// PublishRecords sends the committed records of updates to their one home shard.
	PublishRecords(updates []*wire.KeyedRecord, done func(isCommitted bool))
	// IsRemoved reports whether node has been removed from the cluster.
	IsRemoved(node *wire.Node) bool
	// InformFormerVoters calls done, in a later event, once an unaware voter in the guard of configuration knows of its move.
	InformFormerVoters(key string, configuration *wire.Configuration, done func())
	// CheckCapacity returns why this node takes no more replicas, or nil.
	CheckCapacity() error
	// IsDrainingOrFull reports whether this node refuses even the replicas that it has admitted.
	IsDrainingOrFull() bool
	// GetCopyBytes returns the size of this node's retained copy of key, or 0 if it has none.
	GetCopyBytes(key string) uint64
	// IsSpilling reports whether this node leaves key to other sites.
	IsSpilling(key string) bool
	// ChooseFollowers returns count nodes to hold the other voters of a group that this node will
	// own, or fewer if it knows too few.
	ChooseFollowers(group location.Group, count int, holders []*wire.Node) []*wire.Node
	// NewContentOmitter returns the replication.Export.OmitContent for a transfer to peer, which may be nil.
	NewContentOmitter(replica *replication.Replica, peer *link.Peer) (omit func(*wire.KeyValue), lastOmittedSeq uint64)
	// NewContentRestorer returns the function that undoes that for each chunk of a transfer of key.
	NewContentRestorer(key string) func(chunk *wire.Chunk, done func(restored *wire.Chunk, err error))
}

// Plan describes a move.
type Plan struct {
	// Voters are the nodes of the next voters, in different failure domains. The first is the next owner.
	Voters []*wire.Node
	// FollowerCount is the number of further voters that the next owner picks.
	FollowerCount int
	Priority      *wire.Priority
	// History replaces the group's placement history, unless it is nil.
	History []byte
	// Configure changes the move's first configuration, in which the leaving members are marked. If it is
	// nil, the move gives the document a new home.
	Configure func(next *wire.Configuration)
	// IsObsolete, if set, abandons the move when it returns true before the voters change.
	IsObsolete func() bool
	// OnRegistrationWait, if set, runs once if the state has arrived and only the home shard is awaited.
	OnRegistrationWait func()
}

// Statistics counts the moves that a node drove and the transfers that it received.
type Statistics struct {
	CompletedMoves, FailedMoves, SentBytes, ReceivedBytes uint64
	ActiveMoves, AdmissionQueueLength                     int
}

// Migrator drives the moves of the groups that a node owns, and receives state.
type Migrator struct {
	env     *host.Environment
	links   *link.Manager
	engine  *replication.Engine
	handler Handler

	moves map[*replication.Replica]*move
	// formingBatches take further closed documents. closedMoveCount includes those of the batches that have started.
	formingBatches  []*closedBatch
	closedMoveCount int
	// memberBatches holds the batches of other nodes by their IDs, and lastBatchTimes the last step of each node's repairs.
	memberBatches  map[uint64]*memberBatch
	lastBatchTimes map[*link.Peer]time.Duration
	// waiters holds a timer for each caller of AwaitMoveEnd.
	waiters map[*replication.Replica][]*host.Timer
	// preemptorCounts holds how many of those wait in PreemptMove.
	preemptorCounts map[*replication.Replica]int
	// replacementCounts counts the calls of ReplaceMove since an owned group's last completed move.
	replacementCounts map[*replication.Replica][admission.ClassCount]int
	// releasedGuards holds the index of an owned home shard's guard once its voters need no longer stay.
	releasedGuards map[*replication.Replica]uint64
	// outbound holds the running transfers of each owned group.
	outbound map[*replication.Replica][]*sender
	// inbound holds the unfinished imports by the ID of their last transfer.
	inbound         map[uint64]*receiver
	inboundByKey    map[string]*receiver
	relays          map[uint64]*relay
	ingress, egress *throttle
	// starts passes only a few admitted moves to the scheduler at a time, because the chunks of running moves wait behind them there.
	starts       *throttle
	reservations *reservationBatcher
	offers       *simplelru.LRU[reservationID, offer]
	statistics   Statistics
	// retainedBytes is the most omitted content that the relays keep in memory.
	retainedBytes int
	// relayWindowBytes is the sum of the windows of the relays that have unacknowledged chunks.
	relayWindowBytes int
	// operatorWindowBytes is the part of relayWindowBytes that is for operators' moves.
	operatorWindowBytes int
	disk                diskBudget
	// sizeRefusals holds when each refusal for lack of disk space expires.
	sizeRefusals  *simplelru.LRU[reservationID, time.Duration]
	refusedRepair refusedRepair
}

// move is a move that this node started as the owner.
type move struct {
	plan        Plan
	done        func(error)
	reviewTimer *host.Timer
	startedAt   time.Duration
	// isProposed is set once the first configuration is in the log, and isDecided once the move can
	// no longer be abandoned.
	isProposed, isDecided bool
	// useOffer ends the wait for the reservation if the target has sent an offer, and reports whether it has.
	useOffer func() bool
	// hasRelayed is set once the move has started its one transfer through the target.
	hasRelayed bool
	// nextRepairAt paces the reservations of ReplaceMoveByRepair.
	nextRepairAt time.Duration
}

// New returns an idle migrator.
func New(env *host.Environment, links *link.Manager, engine *replication.Engine, config Config, handler Handler) *Migrator {
	bytesPerSecond := cmp.Or(config.BytesPerSecond, DefaultBytesPerSecond)
	offers, _ := simplelru.NewLRU[reservationID, offer](maxOfferCount, nil) // It fails only for a size below 1.
	sizeRefusals, _ := simplelru.NewLRU[reservationID, time.Duration](maxSizeRefusalCount, nil)
	return &Migrator{
		offers: offers, env: env, links: links, engine: engine, handler: handler,
		moves: map[*replication.Replica]*move{}, outbound: map[*replication.Replica][]*sender{}, inbound: map[uint64]*receiver{},
		waiters: map[*replication.Replica][]*host.Timer{}, inboundByKey: map[string]*receiver{}, relays: map[uint64]*relay{},
		preemptorCounts: map[*replication.Replica]int{}, replacementCounts: map[*replication.Replica][admission.ClassCount]int{},
		ingress: newThrottle(env, bytesPerSecond), egress: newThrottle(env, bytesPerSecond), disk: diskBudget{spareBytes: math.MaxInt64},
		starts: newThrottle(env, bytesPerSecond), memberBatches: map[uint64]*memberBatch{}, lastBatchTimes: map[*link.Peer]time.Duration{},
		sizeRefusals: sizeRefusals, reservations: newReservationBatcher(env), releasedGuards: map[*replication.Replica]uint64{},
	}
}

// Statistics returns the current counts.
func (m *Migrator) Statistics() Statistics {
	statistics := m.statistics
	statistics.ActiveMoves, statistics.AdmissionQueueLength = len(m.moves)+m.closedMoveCount, m.ingress.requestCount
	return statistics
}

// CanMove reports whether replica is the owner and no move of its group is in progress.
func (m *Migrator) CanMove(replica *replication.Replica) bool {
	return replica.CanReconfigure() && m.moves[replica] == nil && !location.IsMoving(replica.Configuration())
}

// IsRepairing reports whether this node drives a repair of the group of replica.
func (m *Migrator) IsRepairing(replica *replication.Replica) bool {
	own := m.moves[replica]
	return own != nil && own.plan.Priority.GetRepair()
}

// HasOtherTarget reports whether a move in progress, which an earlier owner may have started, has its target outside site.
func (m *Migrator) HasOtherTarget(replica *replication.Replica, site string) bool {
	if own := m.moves[replica]; own != nil {
		return own.plan.Voters[0].Site != site
	}
	configuration := replica.Configuration()
	return location.IsMoving(configuration) &&
		location.FindMember(configuration, configuration.TargetOwnerId).GetNode().GetSite() != site
}

// Move starts a move. It calls done once, when this node's part has ended; done must not use replica.
func (m *Migrator) Move(replica *replication.Replica, plan Plan, done func(error)) {
	// Moves that could only wait for their home shards would otherwise use up maxMoveCount.
	if !m.CanMove(replica) || m.isPreempted(replica) || len(m.moves) >= maxMoveCount || m.handler.IsRegistrationStalled(replica.Key()) {
		done(ErrBusy)
		return
	}
	if isOptional(plan.Priority) && m.links.GetPeer(plan.Voters[0]).IsBusy() || !m.admitShardMove(replica, plan.Voters) {
		done(ErrBusy)
		return
	}
	started := &move{plan: plan, done: done, startedAt: m.env.Clock.Now()}
	started.reviewTimer = m.env.Clock.AfterFunc(reviewInterval, func() {
		if !started.isProposed && started.isObsolete() {
			// The wait in the target's queue would delay the move that is now needed.
			m.endMove(replica, ErrAbandoned)
		} else {
			m.HandleOwnerChange(replica)
		}
	})
	m.moves[replica] = started
	replica.Pin()
	request := m.newReserveRequest(replica, plan)
	proposeLearners := func(voters []*wire.Member, err error) {
		if m.moves[replica] != started || started.isProposed {
			return
		}
		if err != nil || !replica.CanReconfigure() || started.isObsolete() || m.hasUnavailableLearner(replica, voters) {
			m.endMove(replica, cmp.Or(err, ErrAbandoned))
			return
		}
		started.isProposed = true
		replica.ProposeConfiguration(func(next *wire.Configuration) { addLearners(replica, next, voters, plan, m.env.Clock.WallTime()) }, nil)
	}
	handleReservation := func(voters []*wire.Member, err error) {
		// Several targets may admit moves at once. A repair or a return has been paced before its reservation.
		if err != nil || plan.Priority.GetRepair() || replica.IsBackground() {
			proposeLearners(voters, err)
		} else {
			m.starts.enqueueRequest(&throttleRequest{cost: sourceCost, priority: plan.Priority, done: func(err error) { proposeLearners(voters, err) }})
		}
	}
	started.useOffer = func() bool {
		voters := m.takeOffer(replica.Key(), plan.Voters, request)
		if voters != nil {
			handleReservation(voters, nil)
		}
		return voters != nil
	}
	if replica.IsBackground() {
		m.reserveWithin(batchTimeout, replica.Key(), plan.Voters, request, handleReservation)
	} else if !started.useOffer() {
		m.Reserve(replica.Key(), plan.Voters, request, handleReservation)
	}
}

// hasUnavailableLearner reports whether a move to voters would be abandoned as soon as it is in the log.
// The target picks its followers, and may reach a node that this one does not.
func (m *Migrator) hasUnavailableLearner(replica *replication.Replica, voters []*wire.Member) bool {
	return slices.ContainsFunc(voters, func(voter *wire.Member) bool {
		isOnNode := func(member *wire.Member) bool { return member.Node.Name == voter.Node.Name }
		peer := m.links.GetPeer(voter.Node)
		if peer.IsAvailable() || slices.ContainsFunc(replica.Configuration().Members, isOnNode) {
			return false
		}
		peer.Probe()
		return true
	})
}

func (m *move) isObsolete() bool { return m != nil && m.plan.IsObsolete != nil && m.plan.IsObsolete() }

func (m *move) markDecided() {
	if m != nil {
		m.isDecided = true
	}
}

func (m *move) reportRegistrationWait() {
	if m != nil && m.plan.OnRegistrationWait != nil {
		m.plan.OnRegistrationWait()
		m.plan.OnRegistrationWait = nil
	}
}

// HandleOwnershipStop ends this node's part in the group's move and transfers.
func (m *Migrator) HandleOwnershipStop(replica *replication.Replica) {
	for len(m.outbound[replica]) > 0 {
		m.outbound[replica][0].stopTransfer()
	}
	delete(m.replacementCounts, replica)
	delete(m.releasedGuards, replica)
	m.endMove(replica, ErrAbandoned)
}

// endMove reports cause unless the move is decided.
func (m *Migrator) endMove(replica *replication.Replica, cause error) {
	m.wakeWaiters(replica)
	ended := m.moves[replica]
	if ended == nil {
		return
	}
	delete(m.moves, replica)
	ended.reviewTimer.Stop()
	replica.Unpin()
	if ended.isDecided {
		delete(m.replacementCounts, replica)
		m.statistics.CompletedMoves++
		ended.done(nil)
	} else {
		m.statistics.FailedMoves++
		ended.done(cause)
	}
}
