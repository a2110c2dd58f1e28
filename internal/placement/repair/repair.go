// Package repair replaces the replicas that are lost, down for long, or on a draining node, and keeps
// the home shards at the ring successors of their positions. It also gives each document the configured
// number of voters, and each node its share of its site's replicas, and returns closed documents to the
// sites that they were repaired away from.
//
// Only an owner repairs. For a closed group, a sweep over the replica metadata elects one first.
package repair

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/consensus/recovery"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/membership"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/placement"
	"github.com/bivane/fabric/internal/serving/routing"
)

const (
	reviewInterval = time.Second
	// maxRepairCount bounds the unfinished visits of a sweep that asks other nodes about each group.
	maxRepairCount = 128
	// maxActiveCount bounds the repairs that a node drives at a time, each of which takes about six round trips.
	maxActiveCount = 512
	// maxQueuedCount bounds the waiting jobs of each kind, except those of groups with subscribers.
	maxQueuedCount = 8192
	// Repairs that start together share their frames and syncs in each of those round trips.
	startBatchSize = 16
	// reviewBatchSize loaded replicas take reviewCost to review.
	reviewBatchSize = 512
	reviewCost      = 500 * time.Microsecond
	// repairCost is the CPU time that one replacement of a batch costs its owner's event loop.
	repairCost = 350 * time.Microsecond
	// departureCost is the same for a node that gives a replica up. It may own the group, and then also hands it over.
	departureCost = 2 * time.Millisecond
)

// Dependencies are the parts of the node that repair uses.
type Dependencies struct {
	Env        *host.Environment
	Links      *link.Manager
	Overlay    *overlay.Overlay
	Membership *membership.Membership
	Engine     *replication.Engine
	Recovery   *recovery.Recovery
	Router     *routing.Router
	Migrator   *migration.Migrator
	Placer     *placement.Placer
	Directory  *directory.Directory
	// IsRestoring reports whether the replica with state, which may be unloaded, lacks a part of its restore.
	IsRestoring func(key string, state *wire.ReplicaState) bool
	// ReplicaCount is this node's setting for the number of voters of a document.
	ReplicaCount int
}

// Repairer repairs the groups of one node.
type Repairer struct {
	Dependencies
	reviewTimer *host.Timer
	queue       queue
	// queuedKinds has the keys of the loaded groups whose repair waits in queue. A job keeps no replica loaded. If its
	// replica is unloaded first, the sweep or the comparison that finds closed groups has the repair again.
	queuedKinds map[string]jobKind
	// isElecting has the keys for which a closedMover is finding an owner.
	isElecting map[string]bool
	// isReviewing is set while reviewOwned has batches left.
	isReviewing bool
	// emptiedAt is when this node last heard of a node that a revival has found emptied.
	emptiedAt time.Duration
	// completedCount is the number of repairs that have succeeded.
	completedCount uint64
	closed         closedSweep
	drain          drainSweep
	shards         shardKeeper
	balancer       shardBalancer
	census         censusSweep
	obsolete       obsoleteSweep
	rebalancer     rebalancer
	returns        returnSweep
	copies         copyReviewer
	target         voterTarget
}

// New returns a repairer, which soon reviews every stored replica.
func New(dependencies Dependencies) *Repairer {
	r := &Repairer{Dependencies: dependencies, queue: queue{scheduler: dependencies.Env.Admission, getSlotLimit: dependencies.Engine.GetSweepLoadLimit}}
	r.queuedKinds, r.isElecting = map[string]jobKind{}, map[string]bool{}
	r.reviewTimer = r.Env.Clock.NewTimer(r.reviewOwned)
	r.closed = closedSweep{repairer: r, mover: &closedMover{repairer: r, handler: &r.closed, class: admission.Repair, cost: closedRepairCost}}
	r.closed.sweep = r.Engine.Catalog().NewSweep(maxClosedMoveCount, &r.closed)
	r.closed.sweep.BorrowStates()
	r.drain = drainSweep{repairer: r}
	r.drain.sweep = r.Engine.Catalog().NewSweep(maxRepairCount, &r.drain)
	r.census = censusSweep{repairer: r}
	r.census.sweep = r.Engine.Catalog().NewSweep(1, &r.census)
	r.census.sweep.BorrowStates()
	r.shards = shardKeeper{repairer: r, holds: map[*replication.Replica]*ownershipHold{}}
	r.shards.timer = r.Env.Clock.NewTimer(r.shards.reviewShards)
	r.balancer = shardBalancer{repairer: r, activeKeys: map[string]bool{}, timer: r.Env.Clock.NewTimer(r.balancer.takeSample)}
	r.obsolete = obsoleteSweep{repairer: r}
	r.obsolete.sweep = r.Engine.Catalog().NewSweep(maxRepairCount, &r.obsolete)
	r.rebalancer = rebalancer{repairer: r, changedAt: map[*link.Peer]time.Duration{}}
	r.rebalancer.sweep = r.Engine.Catalog().NewSweep(maxRelocationCount, &r.rebalancer)
	r.returns = returnSweep{repairer: r, mover: &closedMover{repairer: r, handler: &r.returns, class: admission.Move, cost: returnCost}}
	r.returns.sweep = r.Engine.Catalog().NewSweep(maxClosedMoveCount, &r.returns)
	r.returns.sites = siteMonitor{repairer: r, sweep: r.returns.sweep, timer: r.Env.Clock.NewTimer(r.returns.sites.pollSites)}
	r.returns.sweep.RequestPass(timeouts.Recovery)
	r.copies = copyReviewer{repairer: r, timer: r.Env.Clock.AfterFunc(firstCopyReviewDelay, r.copies.reviewBatch)}
	r.target = voterTarget{repairer: r, settings: map[string]replicaSetting{}}
	r.target.followSettings()
	r.Placer.FollowEmptied(func() {
		r.emptiedAt = r.Env.Clock.Now()
		r.HandleMembershipChange()
	})
	r.HandleMembershipChange()
	r.closed.sweep.DelayFirstPass()
	r.obsolete.sweep.DelayFirstPass()
	return r
}

// CompletedCount returns the number of repairs that this node has completed.
func (r *Repairer) CompletedCount() uint64 { return r.completedCount }

// HandleHealthChange schedules the repairs that follow if peer stays unavailable.
func (r *Repairer) HandleHealthChange(peer *link.Peer) {
	r.rebalancer.handleHealthChange(peer)
	r.obsolete.handleHealthChange(peer)
	if !peer.IsAvailable() && r.Engine.Catalog().CountShared(peer) > 0 {
		r.closed.sweep.RequestPass(max(0, timeouts.ClosedRepair-peer.DownDuration()))
	}
}

// HandleMembershipChange looks for members that are now declared lost.
func (r *Repairer) HandleMembershipChange() {
	r.target.updateCount()
	r.reviewTimer.RunWithin(0)
	r.obsolete.sweep.RequestPass(obsoleteCheckDelay)
	r.closed.sweep.RequestUrgentPass(reviewInterval)
	r.shards.timer.RunWithin(shardReviewDelay)
	if r.isDraining() {
		r.drain.sweep.RequestUrgentPass(reviewInterval)
	}
}

// HandleTopologyChange reviews the home shards and the site's ranges, and starts to empty this node if it is draining.
func (r *Repairer) HandleTopologyChange() {
	r.shards.timer.RunWithin(shardReviewDelay)
	r.rebalancer.requestPass()
	r.copies.checkSpace()
	if r.isDraining() {
		r.HandleMembershipChange()
	}
}

// HandleUnload makes sure that a group whose owner left work undone gets an owner again, and that a displaced one returns.
func (r *Repairer) HandleUnload(key string, state *wire.ReplicaState) {
	delete(r.queuedKinds, key)
	r.returns.handleUnload(key, state)
	if catalog.HasPendingWork(state) {
		r.closed.sweep.RequestPass(sweepRetryDelay)
	}
}

func (r *Repairer) isDraining() bool { return r.Overlay.LocalNode().Draining }

func (r *Repairer) reviewOwned() {
	if r.isReviewing {
		r.reviewTimer.RunWithin(reviewInterval)
	} else {
		r.reviewReplicas(r.Engine.ListLoaded())
	}
}

func (r *Repairer) reviewReplicas(replicas []*replication.Replica) {
	for _, replica := range replicas[:min(len(replicas), reviewBatchSize)] {
		r.HandleOwnerChange(replica)
	}
	if r.isReviewing = len(replicas) > reviewBatchSize; r.isReviewing {
		r.Env.Admission.Defer(admission.Repair, reviewCost, func() { r.reviewReplicas(replicas[reviewBatchSize:]) })
	}
}

// HandleOwnerChange queues the repair of an owned group that needs one.
func (r *Repairer) HandleOwnerChange(replica *replication.Replica) {
	switch {
	case !replica.IsOwner() || r.Migrator.IsRepairing(replica) || r.isQueued(replica.Key()):
	case !r.needsRepair(replica):
		if configuration := replica.Configuration(); r.differsFromTarget(replica.Key(), configuration) && !location.IsMoving(configuration) {
			// The sweep repeats until enough failure domains can take the voters.
			r.closed.sweep.RequestPass(sweepRetryDelay)
		}
	case !r.Migrator.CanMove(replica) && !r.shouldPreemptMove(replica):
		// A move that is refused or obsolete ends without a change of the group.
		r.reviewTimer.RunWithin(reviewInterval)
	case replica.IsPinned():
		r.queueRepair(replica.Key(), jobRepair)
	case r.queue.countWaiting(jobIdleRepair) < maxQueuedCount:
		r.queueRepair(replica.Key(), jobIdleRepair)
	default:
		r.reviewTimer.RunWithin(reviewInterval)
	}
}

// HandleEdits promotes the queued background repair of an owned document, which may be unable to commit until it is repaired.
func (r *Repairer) HandleEdits(replica *replication.Replica) {
	if kind, isQueued := r.queuedKinds[replica.Key()]; isQueued && kind == jobIdleRepair && r.queue.countWaiting(jobRepair) < maxQueuedCount {
		r.queueRepair(replica.Key(), jobRepair)
	}
}

// queueRepair queues a job of kind, which replaces any earlier one for key.
func (r *Repairer) queueRepair(key string, kind jobKind) {
	r.queuedKinds[key] = kind
	r.queue.pushJob(kind, key, func() {
		if queuedKind, isQueued := r.queuedKinds[key]; !isQueued || queuedKind != kind {
			return
		}
		delete(r.queuedKinds, key)
		if replica := r.Engine.Find(key); replica != nil {
			r.startRepair(replica, r.queue.takeSlot(kind))
		}
	})
}

// isQueued reports whether the repair of key waits in the queue, or for an owner.
func (r *Repairer) isQueued(key string) bool {
	_, isQueued := r.queuedKinds[key]
	return isQueued || r.isElecting[key]
}

// shouldPreemptMove reports whether a slow move delays a possible replacement of a failed voter.
func (r *Repairer) shouldPreemptMove(replica *replication.Replica) bool {
	isFailedVoter := func(member *wire.Member) bool { return location.IsVoter(member) && r.hasFailed(replica, member) }
	canReplace := r.Migrator.CanReplaceMove(replica, admission.Repair) || r.Migrator.CanReplaceInheritedMove(replica) && r.removesHealthyVoter(replica)
	return canReplace && slices.ContainsFunc(replica.Configuration().Members, isFailedVoter) && r.chooseVoters(replica) != nil
}

// removesHealthyVoter distinguishes an inherited move from an inherited repair, which a failover must not restart.
func (r *Repairer) removesHealthyVoter(replica *replication.Replica) bool {
	return slices.ContainsFunc(replica.Configuration().Members, func(member *wire.Member) bool {
		return member.Leaving && r.Links.GetPeer(member.Node).IsAvailable() && !r.needsReplacement(replica, member)
	})
}

// startRepair repairs the group of replica if that still needs it. It calls releaseSlot once or more.
func (r *Repairer) startRepair(replica *replication.Replica, releaseSlot func()) {
	if r.shouldPreemptMove(replica) {
		r.Migrator.ReplaceMoveByRepair(replica, r.chooseVoters(replica), func() { r.replaceMembers(replica, releaseSlot) })
	} else {
		r.replaceMembers(replica, releaseSlot)
	}
}

func (r *Repairer) replaceMembers(replica *replication.Replica, releaseSlot func()) {
	if !r.Migrator.CanMove(replica) || !r.needsRepair(replica) {
		releaseSlot()
		r.HandleOwnerChange(replica)
	} else if voters := r.chooseVoters(replica); voters == nil {
		releaseSlot()
	} else {
		replica.EnterBackground()
		r.moveTo(replica, r.planRepair(replica, voters), releaseSlot)
	}
}

func (r *Repairer) planRepair(replica replication.View, voters []*wire.Node) migration.Plan {
	return migration.Plan{
		Voters: voters, Priority: &wire.Priority{Repair: true}, IsObsolete: func() bool { return !r.needsRepair(replica) },
		Configure: r.recordDisplacement(replica),
	}
}

func (r *Repairer) moveTo(replica *replication.Replica, plan migration.Plan, releaseSlot func()) {
	// A home shard that is out of reach must not delay the repairs of other shards' documents.
	plan.OnRegistrationWait = releaseSlot
	if replica.IsBackground() {
		plan.OnRegistrationWait = func() { r.Env.Clock.AfterFunc(registrationTimeout, releaseSlot) }
	}
	r.Migrator.Move(replica, plan, func(err error) {
		releaseSlot()
		if err != nil {
			r.reviewTimer.RunWithin(reviewInterval)
		} else {
			r.completedCount++
		}
	})
}

// hasWaitingRepairs reports whether moves that only tidy up should wait.
func (r *Repairer) hasWaitingRepairs() bool {
	return r.queue.countWaiting(jobRepair)+r.queue.countWaiting(jobIdleRepair)+len(r.closed.mover.steps) > 0
}
