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
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// shardReviewDelay lets the ring settle after a change.
	shardReviewDelay = 5 * time.Second
	// shardReviewInterval covers changes beyond this node's ring neighbours.
	shardReviewInterval = 5 * time.Minute
)

// shardKeeper keeps each home shard owned, findable at its position, and at that position's successors.
type shardKeeper struct {
	repairer    *Repairer
	timer       *host.Timer
	queuedCount int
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
	if len(expected) == len(members) && !slices.ContainsFunc(members, isMisplaced) && expected[0].Name == r.Env.Self.Name {
		return true
	}
	isHealthy := !slices.ContainsFunc(members, func(member *wire.Member) bool { return !r.Links.GetPeer(member.Node).IsAvailable() })
	if isHealthy && len(expected) >= len(members) && r.Migrator.CanMove(replica) && r.queue.countActive(jobRepair) < maxRepairCount {
		r.moveTo(replica, migration.Plan{Voters: expected}, r.queue.takeSlot(jobRepair))
	}
	return false
}

// HandleShardOwnership reviews a home shard that this node has begun to own.
func (r *Repairer) HandleShardOwnership() { r.shards.timer.RunWithin(shardReviewDelay) }
