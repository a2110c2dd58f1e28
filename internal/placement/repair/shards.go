package repair

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// shardReviewDelay lets the ring settle after a change.
	shardReviewDelay = 5 * time.Second
	// shardReviewInterval covers changes beyond this node's ring neighbours.
	shardReviewInterval = 5 * time.Minute
	// An ownership that has arrived by a move is held for one holdPeriod, and for up to maxHoldPeriodCount while its load lasts.
	holdPeriod         = 30 * time.Second
	maxHoldPeriodCount = 20
	// A shard with at most idleEntryCount log entries in a holdPeriod is idle.
	idleEntryCount = 30
)

// shardKeeper keeps each home shard owned, findable at its position, and at that position's successors.
type shardKeeper struct {
	repairer    *Repairer
	timer       *host.Timer
	queuedCount int
	holds       map[*replication.Replica]*ownershipHold
}

// ownershipHold keeps a shard from returning to a more central voter while the load for which that handed it over lasts.
type ownershipHold struct {
	timer *host.Timer
	// lastIndex is the applied log index at the start of the current period.
	lastIndex, peakEntryCount uint64
	periodCount               int
}

func (k *shardKeeper) startHold(replica *replication.Replica) {
	hold := &ownershipHold{}
	_, hold.lastIndex = replica.AppliedRange()
	hold.timer = k.repairer.Env.Clock.AfterFunc(holdPeriod, func() {
		_, lastIndex := replica.AppliedRange()
		entryCount := lastIndex - hold.lastIndex
		hold.lastIndex, hold.peakEntryCount = lastIndex, max(hold.peakEntryCount, entryCount)
		if hold.periodCount++; hold.periodCount < maxHoldPeriodCount && entryCount > max(hold.peakEntryCount/2, idleEntryCount) {
			hold.timer.Reset(holdPeriod)
		} else {
			delete(k.holds, replica)
			k.timer.RunWithin(shardReviewDelay)
		}
	})
	k.holds[replica] = hold
}

func (k *shardKeeper) reviewShards() {
	if k.queuedCount > 0 {
		k.timer.RunWithin(shardReviewDelay)
		return
	}
	engine := k.repairer.Engine
	k.timer.RunWithin(shardReviewInterval)
	for _, key := range engine.Catalog().ListShardKeys() {
		class := admission.Repair
		if replica := engine.Find(key); replica != nil && replica.IsOwner() {
			class = admission.Move
		} else if replica != nil && replica.HasLiveLeader() {
			continue
		}
		k.queuedCount++
		k.repairer.Env.Admission.Defer(class, time.Millisecond, func() {
			k.queuedCount--
			k.reviewShard(engine.Load(key))
		})
	}
}

func (k *shardKeeper) reviewShard(replica *replication.Replica) {
	switch {
	case replica == nil:
	case replica.IsOwner():
		k.repairer.Router.PushRecord(replica.Key(), replica.Record())
		k.repairer.Overlay.FindSuccessors(location.Position(replica.Key()), func(successors []*overlay.Site, _ error) {
			if replica.IsOwner() && !k.moveToSuccessors(replica, successors) {
				k.timer.RunWithin(shardReviewDelay)
			}
		})
	case !replica.HasLiveLeader():
		replica.Wake()
		k.timer.RunWithin(shardReviewDelay)
	}
}

// moveToSuccessors reports whether the shard is at successors. If not, it starts a move when it can.
func (k *shardKeeper) moveToSuccessors(replica *replication.Replica, successors []*overlay.Site) bool {
	r := k.repairer
	members := replica.Configuration().Members
	expected := r.Placer.ChooseShardNodes(replica.Key(), successors, r.Env.Self.Name, members...)
	isMisplaced := func(member *wire.Member) bool {
		return !slices.ContainsFunc(expected, func(node *wire.Node) bool { return node.Name == member.Node.Name })
	}
	if len(expected) == len(members) && !slices.ContainsFunc(members, isMisplaced) {
		// The end of a hold starts another review.
		if expected[0].Name == r.Env.Self.Name || k.holds[replica] != nil {
			return true
		}
		if r.Links.GetPeer(expected[0]).GetBusyDelay() >= timeouts.BusyDelay {
			return false
		}
	}
	isHealthy := !slices.ContainsFunc(members, func(member *wire.Member) bool { return !r.Links.GetPeer(member.Node).IsAvailable() })
	if isHealthy && len(expected) >= len(members) && r.Migrator.CanMove(replica) && r.queue.countActive(jobRepair) < maxRepairCount {
		r.moveTo(replica, migration.Plan{Voters: expected}, r.queue.takeSlot(jobRepair))
	}
	return false
}

// HandleShardOwnershipStart reviews a home shard that this node has begun to own.
func (r *Repairer) HandleShardOwnershipStart(replica *replication.Replica) {
	if replica.Configuration().TargetOwnerId == replica.ID() {
		r.shards.startHold(replica)
	}
	r.shards.timer.RunWithin(shardReviewDelay)
}

// HandleShardOwnershipStop forgets the home shard of replica.
func (r *Repairer) HandleShardOwnershipStop(replica *replication.Replica) {
	if hold := r.shards.holds[replica]; hold != nil {
		hold.timer.Stop()
		delete(r.shards.holds, replica)
	}
}
