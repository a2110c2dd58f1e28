package repair

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	sweepRetryDelay = 3 * time.Second
	// rankDelay is how much longer each replica waits than the one ranked before it.
	rankDelay = 20 * time.Second
	// pollInterval is how often a visit checks whether its wait has ended.
	pollInterval = 25 * time.Millisecond
	// replacementTimeout is how long a draining node waits for one replacement before it asks for the next.
	replacementTimeout = 3 * time.Second
	// electionCost is the CPU time of loading a closed group and electing its owner.
	electionCost = 200 * time.Microsecond
)

// closedSweep finds the groups that need an owner although no request asks for one.
type closedSweep struct {
	repairer   *Repairer
	sweep      *catalog.Sweep
	isRetryDue bool
}

// StartPass implements catalog.SweepHandler.
func (c *closedSweep) StartPass() {
	c.isRetryDue = false
	if !c.repairer.isDraining() {
		c.sweep.Select(catalog.Selection{IncludesPlacement: c.mayNeedRepair, IncludesPending: true})
	}
}

func (c *closedSweep) mayNeedRepair(placement *catalog.Placement) bool {
	r := c.repairer
	return placement.VoterCount != r.target.count || slices.ContainsFunc(placement.Nodes, func(node *wire.Node) bool {
		return r.Membership.IsLost(node) || !r.Links.GetPeer(node).IsAvailable()
	})
}

// EndPass implements catalog.SweepHandler.
func (c *closedSweep) EndPass() {
	c.sweep.DelayNextPass()
	if c.isRetryDue {
		c.sweep.RequestPass(sweepRetryDelay)
	}
}

// VisitReplica implements catalog.SweepHandler.
func (c *closedSweep) VisitReplica(key string, state *wire.ReplicaState, done func()) {
	r := c.repairer
	downDuration, rank := c.inspectMembers(key, state)
	if r.needsResize(key, state.Record.Configuration) {
		// The replicas start in order of rank, as for a voter that has just been declared lost.
		downDuration = max(downDuration, timeouts.ClosedRepair+r.Env.Clock.Now()-r.target.changedAt)
	}
	c.isRetryDue = c.isRetryDue || downDuration > 0 || catalog.HasPendingWork(state) || r.isDraining() ||
		r.differsFromTarget(key, state.Record.Configuration)
	switch {
	case !location.HasQuorum(state.Record.Configuration, r.isReachable):
		done()
	case r.isDraining():
		r.Env.Admission.Defer(admission.Repair, departureCost, func() {
			c.requestReplacement(key, state)
			deadline := r.Env.Clock.Now() + replacementTimeout
			c.waitUntil(func() bool { return r.Engine.Catalog().FindState(key) == nil || r.Env.Clock.Now() >= deadline }, done)
		})
	case rank > 0 && !catalog.HasPendingWork(state) && r.Links.GetPeer(location.Owner(state.Record)).IsBusy():
		done()
	case catalog.HasPendingWork(state) || downDuration >= timeouts.ClosedRepair+time.Duration(rank)*rankDelay:
		r.Env.Admission.Defer(admission.Repair, electionCost, func() {
			c.electOwner(key, func() { c.awaitRepair(key, state.Record.Configuration.Index, done) })
		})
	default:
		done()
	}
}

func (r *Repairer) isReachable(member *wire.Member) bool { return !r.isUnreachable(member.Node) }

func (r *Repairer) isUnreachable(node *wire.Node) bool {
	return r.Links.GetPeer(node).IsSuspected() || r.Membership.IsLost(node)
}

// inspectMembers returns the longest absence of a voter, and this replica's rank among the others.
func (c *closedSweep) inspectMembers(key string, state *wire.ReplicaState) (downDuration time.Duration, rank int) {
	availableCount := 0
	for _, member := range location.RankMembers(state.Record) {
		peer := c.repairer.Links.GetPeer(member.Node)
		switch {
		case member.ReplicaId == state.ReplicaId:
			rank = availableCount
		case c.repairer.Membership.IsLost(member.Node):
			downDuration = max(downDuration, timeouts.ClosedRepair, peer.DownDuration())
		case peer.IsAvailable():
			availableCount++
		default:
			downDuration = max(downDuration, peer.DownDuration(), time.Nanosecond)
		}
	}
	if !c.repairer.isReachable(location.FindMember(state.Record.Configuration, state.Record.OwnerId)) {
		// The key rotates the ranks, so that the remaining replicas share the lost owner's groups.
		rank = int((location.Position(key) + uint64(rank)) % uint64(availableCount+1))
	}
	return downDuration, rank
}

func (c *closedSweep) electOwner(key string, done func()) {
	if replica := c.repairer.Engine.Load(key); replica != nil {
		// An owner that is already in place learns here that failure domains have been added.
		c.repairer.HandleOwnerChange(replica)
		replica.AwaitOwner(done)
	} else {
		done()
	}
}

// awaitRepair calls done when this node has capacity for more repairs. If another node owns the group, it also
// waits for the repair to start there, because the sweep would otherwise wake groups faster than that node repairs them.
func (c *closedSweep) awaitRepair(key string, configurationIndex uint64, done func()) {
	r := c.repairer
	deadline := r.Env.Clock.Now() + replacementTimeout
	c.waitUntil(func() bool {
		replica := r.Engine.Find(key)
		isWaitingForOwner := replica != nil && !replica.IsOwner() && replica.Configuration().Index == configurationIndex
		return r.queue.countWaiting(jobRepair) < maxRepairCount && (!isWaitingForOwner || r.Env.Clock.Now() >= deadline)
	}, done)
}

// waitUntil keeps the sweep from loading groups faster than they are repaired.
func (c *closedSweep) waitUntil(condition func() bool, done func()) {
	if condition() {
		done()
		return
	}
	c.repairer.Env.Clock.AfterFunc(pollInterval, func() { c.waitUntil(condition, done) })
}

func (c *closedSweep) requestReplacement(key string, state *wire.ReplicaState) {
	owner := location.FindMember(state.Record.Configuration, state.Record.OwnerId)
	if owner.ReplicaId != state.ReplicaId && location.IsVoter(owner) && c.repairer.isReachable(owner) {
		c.repairer.Engine.SendSignal(key, state, owner, wire.SignalKind_SIGNAL_KIND_DRAINING)
	} else {
		c.electOwner(key, func() {})
	}
}
