package migration

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// Four of the five voters of a guarded home shard can recover without the fifth (rule 14 of docs/internals/consensus.md), and two
// former voters may have old disks. So four old voters must know of each move. If only three do, those three remain voters, of which
// only one may lose its disk, until a fourth knows (rule 15).

// awarenessTimeout is how long a move that rule 15 forbids waits for the acknowledgement of a further old voter.
const awarenessTimeout = 2 * reviewInterval

// GuardOwnedShards must follow the finalization of the cluster version.
func (m *Migrator) GuardOwnedShards() {
	for _, key := range m.engine.Catalog().ListShardKeys() {
		if replica := m.engine.Find(key); replica != nil && m.CanMove(replica) {
			m.guardShard(replica)
		}
	}
}

// guardShard adds the guard to a home shard that was created before the finalization.
func (m *Migrator) guardShard(replica *replication.Replica) {
	if location.IsShardKey(replica.Key()) && replica.Configuration().ShardGuard == nil && m.env.ClusterVersion.IsFinalized() {
		replica.ProposeConfiguration(func(next *wire.Configuration) { next.ShardGuard = &wire.ShardGuard{} }, nil)
	}
}

// evaluateGuard returns the guard that follows a move of the shard of replica, or false if rule 15 forbids the move. A voter
// that is lost or removed counts as aware, because a survey that meets it needs every other answer.
func (m *Migrator) evaluateGuard(replica *replication.Replica, isAware, isStaying func(*wire.Member) bool) (next *wire.ShardGuard, isAllowed bool) {
	configuration := replica.Configuration()
	next = configuration.ShardGuard
	if next.Index == m.releasedGuards[replica] || slices.ContainsFunc(next.Unaware, func(voter *wire.Member) bool { return m.handler.IsRemoved(voter.Node) }) {
		next = &wire.ShardGuard{}
	}
	added := &wire.ShardGuard{Index: configuration.Index}
	for _, voter := range configuration.Members {
		switch {
		case !location.IsVoter(voter):
		case isAware(voter) || replica.MemberStatus(voter.ReplicaId).IsLost || m.handler.IsRemoved(voter.Node):
			added.PinnedIds = append(added.PinnedIds, voter.ReplicaId)
		default:
			added.Unaware = append(added.Unaware, &wire.Member{ReplicaId: voter.ReplicaId, Node: voter.Node})
		}
	}
	if len(added.Unaware) > 1 {
		if len(next.PinnedIds) > 0 {
			return nil, false
		}
		next = added
	}
	return next, !slices.ContainsFunc(next.PinnedIds, func(replicaID uint64) bool { return !isStaying(location.FindMember(configuration, replicaID)) })
}

// admitShardMove predicts whether rule 15 will allow a move to voters, and starts the release of any pinned voters.
func (m *Migrator) admitShardMove(replica *replication.Replica, voters []*wire.Node) bool {
	guard := replica.Configuration().ShardGuard
	if guard == nil {
		return true
	}
	if guard.Index != m.releasedGuards[replica] {
		m.handler.InformFormerVoters(replica.Key(), replica.Configuration(), func() {
			if replica.IsOwner() {
				m.releasedGuards[replica] = guard.Index
			}
		})
	}
	isAvailable := func(voter *wire.Member) bool {
		return voter.ReplicaId == replica.ID() || replica.MemberStatus(voter.ReplicaId).Peer.IsAvailable()
	}
	_, isAllowed := m.evaluateGuard(replica, isAvailable, func(voter *wire.Member) bool {
		return !replica.MemberStatus(voter.ReplicaId).IsLost && slices.ContainsFunc(voters, func(node *wire.Node) bool { return node.Name == voter.Node.Name })
	})
	return isAllowed
}

// enterGuardedJoint abandons a move that rule 15 forbids for long, because a restarted voter needs every answer during it.
func (m *Migrator) enterGuardedJoint(replica *replication.Replica, own *move) {
	hasLearners := func(voter *wire.Member) bool {
		return replica.MemberStatus(voter.ReplicaId).MatchIndex >= replica.Configuration().Index
	}
	guard, isAllowed := m.evaluateGuard(replica, hasLearners, func(voter *wire.Member) bool { return !voter.Leaving })
	switch {
	case isAllowed:
		own.markDecided()
		replica.ProposeConfiguration(func(next *wire.Configuration) {
			enterJoint(next)
			next.ShardGuard = guard.CloneVT()
		}, nil)
	case own == nil || m.env.Clock.Now()-own.startedAt >= awarenessTimeout:
		replica.ProposeConfiguration(removeNonVoters, nil)
	}
}
