package repair

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	sweepRetryDelay = 3 * time.Second
	// rankDelay is how much longer each replica waits than the one ranked before it.
	rankDelay = 20 * time.Second
	// pollInterval is how often a visit checks whether its wait has ended.
	pollInterval = 25 * time.Millisecond
	// replacementTimeout is how long a visit waits for another node to replace a replica.
	replacementTimeout = 3 * time.Second
	// missingVoterDelay lets a comparison get ahead of the pass that replaces the voters which it finds missing.
	missingVoterDelay = 250 * time.Millisecond
	// closeCost is the CPU time of closing an owner.
	closeCost = 40 * time.Microsecond
	// closedRepairCost is the CPU time that the election and the repair of a closed group cost its owner.
	closedRepairCost = 150 * time.Microsecond
)

// closedSweep finds the groups that need an owner although no request asks for one.
type closedSweep struct {
	repairer   *Repairer
	sweep      *catalog.Sweep
	mover      *closedMover
	isRetryDue bool
	// hasMissingVoter is set if the running or last pass has visited one, or a comparison has found one since its start.
	hasMissingVoter bool
	// idleCount is the number of the pass's visits that have started no repair.
	idleCount int
}

// HandleMissingVoter schedules the replacement of a voter that a comparison has found missing.
func (r *Repairer) HandleMissingVoter(isFirst bool) {
	if r.closed.hasMissingVoter = true; isFirst {
		r.closed.sweep.RequestUrgentPass(missingVoterDelay)
	} else {
		r.closed.sweep.RequestPass(missingVoterDelay)
	}
}

// StartPass implements catalog.SweepHandler.
func (c *closedSweep) StartPass() {
	c.isRetryDue, c.hasMissingVoter, c.idleCount = false, false, 0
	c.sweep.Select(catalog.Selection{IncludesPlacement: c.mayNeedRepair, IncludesPending: true, IncludesKey: func(key string) bool {
		_, isFound := c.repairer.Recovery.FindMissingVoter(key)
		return isFound
	}})
}

func (c *closedSweep) mayNeedRepair(placement *catalog.Placement) bool {
	r := c.repairer
	return placement.VoterCount != r.target.count || r.Placer.CountEmptied(placement.Nodes) > 1 || slices.ContainsFunc(placement.Nodes, func(node *wire.Node) bool {
		return r.Membership.IsLost(node) || !r.Links.GetPeer(node).IsAvailable()
	})
}

// EndPass implements catalog.SweepHandler.
func (c *closedSweep) EndPass() {
	c.sweep.DelayNextSelection(c.idleCount)
	if !c.hasMissingVoter {
		c.repairer.Recovery.ClearMissingVoters()
	}
	if c.isRetryDue {
		c.sweep.RequestPass(sweepRetryDelay)
	}
}

// VisitReplica implements catalog.SweepHandler.
func (c *closedSweep) VisitReplica(key string, state *wire.ReplicaState, done func()) {
	downDuration, rank := c.inspectMembers(key, state.ReplicaId, state.Record)
	c.isRetryDue = c.isRetryDue || downDuration > 0 || catalog.HasPendingWork(state) || c.repairer.differsFromTarget(key, state.Record.Configuration)
	if missing, isFound := c.repairer.Recovery.FindMissingVoter(key); isFound && location.FindMember(state.Record.Configuration, missing.ReplicaID) != nil {
		c.hasMissingVoter, c.isRetryDue = true, true
	}
	switch {
	case c.repairer.Engine.Catalog().IsClaimed(key) || !c.needsOwner(key, state, downDuration, rank):
		c.idleCount++
		done()
	case c.findWaitingOwner(key) != nil:
		// The owner queues its own repair. If it is idle, a batch of the next pass takes less CPU time.
		c.mover.deferStep(closeCost, func() {
			if owner := c.findWaitingOwner(key); owner != nil && !owner.CloseIfIdle() {
				c.idleCount++
				c.repairer.HandleOwnerChange(owner)
			}
			done()
		})
	default:
		c.mover.addGroup(key, done)
	}
}

// findWaitingOwner returns the replica of key if clients have used it as the owner, and its repair could start but has not.
func (c *closedSweep) findWaitingOwner(key string) *replication.Replica {
	r := c.repairer
	if replica := r.Engine.Find(key); replica != nil && replica.IsOpen() && replica.IsPublished() && r.Migrator.CanMove(replica) && r.needsRepair(replica) {
		return replica
	}
	return nil
}

// needsOwner takes the results of inspectMembers.
func (c *closedSweep) needsOwner(key string, state *wire.ReplicaState, downDuration time.Duration, rank int) bool {
	r := c.repairer
	if replica := r.Engine.Find(key); replica != nil && replica.IsBackground() && replica.HasLiveLeader() && replica.ConfigurationAge() < replacementTimeout {
		return false // The group is in a batch.
	}
	isRanked := downDuration >= timeouts.ClosedRepair+time.Duration(rank)*rankDelay && (rank == 0 || !c.hasActiveVoter(state.Record))
	// The drainSweep has the groups of a draining node repaired.
	return (isRanked || catalog.HasPendingWork(state)) && !r.isDraining() &&
		location.HasQuorum(state.Record.Configuration, func(member *wire.Member) bool { return r.canVote(key, member) })
}

// canVote reports whether member of the group of key is reachable, and not known to be missing.
func (r *Repairer) canVote(key string, member *wire.Member) bool {
	missing, _ := r.Recovery.FindMissingVoter(key)
	return r.isReachable(member) && member.ReplicaId != missing.ReplicaID
}

// hasActiveVoter reports whether the owner of record is busy, or any other voter is leading batches. Its sweep will then reach the group.
func (c *closedSweep) hasActiveVoter(record *wire.Record) bool {
	r := c.repairer
	return r.Links.GetPeer(location.Owner(record)).IsBusy() || slices.ContainsFunc(record.Configuration.Members, func(member *wire.Member) bool {
		age, hasLed := r.Migrator.GetLastBatchAge(r.Links.GetPeer(member.Node))
		return hasLed && age < replacementTimeout
	})
}

// planMove implements closedHandler. A replica of a later rank wakes the owner, so that the document stays with that.
func (c *closedSweep) planMove(replica *replication.ClosedReplica) (migration.Plan, closedAction) {
	r := c.repairer
	if !r.needsRepair(replica) {
		return migration.Plan{}, actionLoad
	}
	voters := r.chooseVoters(replica)
	switch _, rank := c.inspectMembers(replica.Key(), replica.ID(), replica.Record()); {
	case voters == nil && !replica.HasPendingWork():
		c.idleCount++
		return migration.Plan{}, actionSkip
	case voters == nil || rank > 0:
		return migration.Plan{}, actionLoad
	default:
		return r.planRepair(replica, voters), actionLead
	}
}

// isDue implements closedHandler.
func (c *closedSweep) isDue(key string, state *wire.ReplicaState) bool {
	downDuration, rank := c.inspectMembers(key, state.ReplicaId, state.Record)
	return c.needsOwner(key, state, downDuration, rank)
}

// startMove implements closedHandler.
func (c *closedSweep) startMove(replica *replication.Replica, done func()) {
	if replica.IsOwner() {
		c.repairer.startRepair(replica, done)
		return
	}
	// The sweep would otherwise wake groups faster than their owners repair them.
	r, key, index := c.repairer, replica.Key(), replica.Configuration().Index
	r.awaitReplacement(func() bool {
		replica := r.Engine.Find(key)
		return replica == nil || replica.IsOwner() || replica.Configuration().Index != index
	}, done)
}

func (r *Repairer) isReachable(member *wire.Member) bool { return !r.isUnreachable(member.Node) }

func (r *Repairer) isUnreachable(node *wire.Node) bool {
	return r.Links.GetPeer(node).IsSuspected() || r.Membership.IsLost(node)
}

// inspectMembers returns the longest absence of a voter, and this replica's rank among the others.
func (c *closedSweep) inspectMembers(key string, replicaID uint64, record *wire.Record) (downDuration time.Duration, rank int) {
	availableCount := 0
	missing, _ := c.repairer.Recovery.FindMissingVoter(key)
	for _, member := range location.RankMembers(record) {
		peer := c.repairer.Links.GetPeer(member.Node)
		switch {
		case member.ReplicaId == replicaID:
			rank = availableCount
		case c.repairer.Membership.IsLost(member.Node):
			downDuration = max(downDuration, timeouts.ClosedRepair, peer.DownDuration())
		case member.ReplicaId == missing.ReplicaID:
			downDuration = max(downDuration, timeouts.ClosedRepair+c.repairer.Env.Clock.Now()-missing.FoundAt)
		case peer.IsAvailable():
			availableCount++
		default:
			downDuration = max(downDuration, peer.DownDuration(), time.Nanosecond)
		}
	}
	if !c.repairer.canVote(key, location.FindMember(record.Configuration, record.OwnerId)) {
		// The key rotates the ranks, so that the remaining replicas share the lost owner's groups.
		rank = int((location.Position(key) + uint64(rank)) % uint64(availableCount+1))
	}
	if r := c.repairer; r.needsResize(key, record.Configuration) {
		// The replicas start in order of rank, as for a voter that has just been declared lost.
		downDuration = max(downDuration, timeouts.ClosedRepair+r.Env.Clock.Now()-r.target.changedAt)
	} else if len(r.Placer.ListSurplusEmptied(key, record)) > 0 {
		downDuration = max(downDuration, timeouts.ClosedRepair+r.Env.Clock.Now()-r.emptiedAt)
	}
	return downDuration, rank
}

// awaitReplacement calls done once isReplaced holds, or after replacementTimeout.
func (r *Repairer) awaitReplacement(isReplaced func() bool, done func()) {
	deadline := r.Env.Clock.Now() + replacementTimeout
	var poll func()
	poll = func() {
		if isReplaced() || r.Env.Clock.Now() >= deadline {
			done()
		} else {
			r.Env.Clock.AfterFunc(pollInterval, poll)
		}
	}
	poll()
}
