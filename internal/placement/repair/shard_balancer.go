package repair

import (
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// A round has roundSampleCount samples of the node's delay. It hands shards over if their median reaches minHandoverDelay.
	delaySampleInterval = 200 * time.Millisecond
	roundSampleCount    = 10
	minHandoverDelay    = 50 * time.Millisecond
	// A successor has at most the owner's delay divided by successorDelayDivisor, so equally busy nodes exchange nothing (I10).
	successorDelayDivisor = 4
	// maxHandoverCount bounds the moves of a round.
	maxHandoverCount = 16
	// A node that stays busy for persistentRoundCount rounds is slower or has other work, and hands over one shard beyond an even share.
	persistentRoundCount = 4
	// minOwnershipDuration bounds the rate at which one shard changes its owner.
	minOwnershipDuration = 10 * time.Second
)

// shardBalancer hands home shards from a busy owner to their other voters. The most central voter owns a shard, so a few nodes
// own twenty times an even share. The shardKeeper returns them.
//
// Clients in closed loops gather at one node even if the others are almost as busy, so delays alone would pass shards around for ever.
// A successor must therefore also end up with no more shards than the owner keeps. journal/decisions/home-shard-owners.md has the measurements.
type shardBalancer struct {
	repairer *Repairer
	// timer runs from a command until the end of its round.
	timer *host.Timer
	// activeKeys has the shards that have received a command in the current round, and delays the round's samples.
	activeKeys map[string]bool
	delays     []time.Duration
	// pendingCount is the number of unfinished handovers, during which the counts of owned shards are stale.
	pendingCount int
	// busyRoundCount is the number of consecutive busy rounds since the last handover.
	busyRoundCount int
}

// HandleShardCommand notes a command for the owned home shard with shardKey.
func (r *Repairer) HandleShardCommand(shardKey string) {
	r.balancer.activeKeys[shardKey] = true
	r.balancer.timer.RunWithin(delaySampleInterval)
}

// ReportShardLoad answers a wire.ShardLoad.
func (r *Repairer) ReportShardLoad() *wire.Message {
	return &wire.Message{Body: &wire.Message_ShardLoad{ShardLoad: &wire.ShardLoad{
		DelayUs: uint64(r.Env.Admission.GetDelay(admission.Read).Microseconds()), OwnedCount: uint32(r.balancer.countOwnedShards()),
	}}}
}

// countOwnedShards counts a moving shard for its next owner.
func (b *shardBalancer) countOwnedShards() (count int) {
	engine := b.repairer.Engine
	for _, key := range engine.Catalog().ListShardKeys() {
		if replica := engine.Find(key); replica != nil {
			if targetID := replica.Configuration().TargetOwnerId; targetID == replica.ID() || targetID == 0 && replica.IsOwner() {
				count++
			}
		}
	}
	return count
}

func (b *shardBalancer) takeSample() {
	env := b.repairer.Env
	if b.delays = append(b.delays, env.Admission.GetDelay(admission.Read)); len(b.delays) < roundSampleCount {
		b.timer.Reset(delaySampleInterval)
		return
	}
	slices.Sort(b.delays)
	if delay := b.delays[len(b.delays)/2]; delay < minHandoverDelay {
		b.busyRoundCount = 0
	} else if b.pendingCount == 0 && env.ClusterVersion.IsFinalized() {
		b.busyRoundCount++
		b.queryVoters(slices.Sorted(maps.Keys(b.activeKeys)), delay)
	}
	b.delays = b.delays[:0]
	clear(b.activeKeys)
}

// listMovableShards returns those of the shards with keys that this node may hand over.
func (b *shardBalancer) listMovableShards(keys []string) (replicas []*replication.Replica) {
	r := b.repairer
	// During a move, a voter that recovers needs every other one.
	isUnsettled := func(member *wire.Member) bool {
		peer := r.Links.GetPeer(member.Node)
		return !peer.IsAvailable() || peer.IsRecovering() || peer.IsStopping()
	}
	for _, key := range keys {
		if replica := r.Engine.Find(key); replica != nil && r.Migrator.CanMove(replica) && replica.ConfigurationAge() >= minOwnershipDuration &&
			!r.needsRepair(replica) && !slices.ContainsFunc(replica.Configuration().Members, isUnsettled) {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// queryVoters asks the voters of the shards with keys for their load, and then hands shards over.
func (b *shardBalancer) queryVoters(keys []string, ownDelay time.Duration) {
	var peers []*link.Peer
	for _, replica := range b.listMovableShards(keys) {
		for _, member := range replica.Configuration().Members {
			peer := b.repairer.Links.GetPeer(member.Node)
			if !peer.IsSelf() && !peer.IsAvoided() && peer.GetDiskPressure() == host.PressureNone && !slices.Contains(peers, peer) {
				peers = append(peers, peer)
			}
		}
	}
	ownedCounts := map[*link.Peer]int{}
	host.RunForEach(peers, func(peer *link.Peer, finish func()) {
		query := &wire.Message{Body: &wire.Message_ShardLoad{ShardLoad: &wire.ShardLoad{}}}
		peer.Call(query, admission.MaxDelay+peer.GetDelay(), func(reply *wire.Message, _ error) {
			if load := reply.GetShardLoad(); load != nil && time.Duration(load.DelayUs)*time.Microsecond <= ownDelay/successorDelayDivisor {
				ownedCounts[peer] = int(load.OwnedCount)
			}
			finish()
		})
	}, func() {
		if b.pendingCount == 0 {
			b.handOverShards(keys, ownedCounts)
		}
	})
}

// handOverShards chooses the successors among the keys of ownedCounts, which it changes.
func (b *shardBalancer) handOverShards(keys []string, ownedCounts map[*link.Peer]int) {
	ownCount, reportedCounts := b.countOwnedShards(), maps.Clone(ownedCounts)
	for _, replica := range b.listMovableShards(keys) {
		successor := b.chooseSuccessor(replica, ownedCounts)
		keptCount := ownCount - b.pendingCount - 1
		isPersistent := b.busyRoundCount >= persistentRoundCount && keptCount > 0
		if successor == nil || b.pendingCount == maxHandoverCount || ownedCounts[successor] >= keptCount && !isPersistent {
			continue
		}
		var voters []*wire.Node
		for _, member := range location.RankMembers(replica.Record()) {
			voters = append(voters, member.Node)
		}
		selectOwner(voters, func(node *wire.Node) bool { return node.Name == successor.Node().Name })
		// An ordinary move would wait behind the load that this one relieves. After a failure, a later round tries again.
		b.pendingCount, b.busyRoundCount = b.pendingCount+1, 0
		b.repairer.Migrator.Move(replica, migration.Plan{Voters: voters, Priority: &wire.Priority{Repair: true}}, func(error) { b.pendingCount-- })
		// The shard's other voters may choose the same successor at the same time, so each fills only its part of the difference.
		reportedCount := reportedCounts[successor]
		if ownedCounts[successor]++; ownedCounts[successor]-reportedCount >= (ownCount-reportedCount)/location.ShardVoterCount {
			delete(ownedCounts, successor)
		}
	}
	if b.pendingCount > 0 {
		b.repairer.Env.Logger.Info("the node is busy, and hands home shards to their other voters", "count", b.pendingCount, "owned", ownCount)
	}
}

// chooseSuccessor returns the healthy voter of replica with the lowest value in ownedCounts, or nil.
func (b *shardBalancer) chooseSuccessor(replica *replication.Replica, ownedCounts map[*link.Peer]int) (successor *link.Peer) {
	for _, member := range replica.Configuration().Members {
		status, site := replica.MemberStatus(member.ReplicaId), b.repairer.Overlay.PeekSite(member.Node.Site)
		count, hasLowDelay := ownedCounts[status.Peer]
		isHealthy := !status.NeedsState && site != nil && site.GetImpairment() == overlay.Impairment{}
		if hasLowDelay && isHealthy && (successor == nil || count < ownedCounts[successor]) {
			successor = status.Peer
		}
	}
	return successor
}
