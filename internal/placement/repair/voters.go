package repair

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

func (r *Repairer) needsRepair(replica *replication.Replica) bool {
	return location.HasSingleVoter(replica.Configuration()) ||
		slices.ContainsFunc(replica.Configuration().Members, func(member *wire.Member) bool { return r.needsReplacement(replica, member) })
}

// needsReplacement also schedules the next review while member is down.
func (r *Repairer) needsReplacement(replica *replication.Replica, member *wire.Member) bool {
	status := replica.MemberStatus(member.ReplicaId)
	if status.IsLost || r.isRetiring(replica, member) {
		return true
	}
	if status.Peer.IsAvailable() || status.Peer.IsSelf() {
		return false
	}
	r.reviewTimer.RunWithin(reviewInterval)
	return status.Peer.DownDuration() >= closedRepairDelay || replica.IsOpen() && status.Peer.DownDuration() >= openRepairDelay
}

// chooseVoters returns the voters of the repaired group, its owner first. It returns nil if no voter
// needs replacement, or if too few nodes can host one.
func (r *Repairer) chooseVoters(replica *replication.Replica) []*wire.Node {
	var kept []*wire.Node
	for _, member := range location.RankMembers(replica.Record()) {
		if !r.needsReplacement(replica, member) {
			kept = append(kept, member.Node)
		}
	}
	voterCount := r.countRequiredVoters(replica)
	if len(kept) == voterCount {
		return nil
	}
	sites := r.Placer.ListNearbySites()
	if location.IsShardKey(replica.Key()) {
		sites = slices.Concat(sites[:1], r.Overlay.RingNeighbours(), sites[1:])
	}
	voters := r.Placer.ChooseNodes(replica.Key(), sites, kept, voterCount)
	if len(voters) < voterCount {
		voters = r.Placer.ChooseNodes(replica.Key(), r.Overlay.KnownSites(), voters, voterCount)
	}
	if len(voters) < voterCount {
		if !r.canShrink(replica, voters) {
			r.reviewTimer.RunWithin(openRepairDelay)
			return nil
		}
		voters = voters[:location.MinShardVoterCount]
	}
	// A draining owner hands over to its replacement in the same site, if it has one.
	selectOwner(voters, func(node *wire.Node) bool { return node.Site == r.Env.Self.Site })
	return voters
}

// selectOwner swaps the first preferred node, if there is one, with the first of voters.
func selectOwner(voters []*wire.Node, isPreferred func(*wire.Node) bool) {
	if index := slices.IndexFunc(voters, isPreferred); index > 0 {
		voters[0], voters[index] = voters[index], voters[0]
	}
}

// countRequiredVoters returns the group's present voter count, unless it was revived with one voter.
func (r *Repairer) countRequiredVoters(replica *replication.Replica) int {
	switch {
	case !location.HasSingleVoter(replica.Configuration()):
		return len(location.RankMembers(replica.Record()))
	case location.IsShardKey(replica.Key()):
		return location.MinShardVoterCount // The shardKeeper adds any further voters.
	default:
		return r.ReplicaCount
	}
}

// canShrink reports whether the group may continue with fewer voters. Only a home shard does, and only
// when an operator leaves too few failure domains, not while a remaining one is full.
func (r *Repairer) canShrink(replica *replication.Replica, voters []*wire.Node) bool {
	for _, site := range r.Overlay.KnownSites() {
		isUsed := slices.ContainsFunc(voters, func(voter *wire.Node) bool { return voter.FailureDomain == site.FailureDomain() })
		for _, node := range site.Nodes() {
			if !isUsed && node.Full && !node.Draining && !r.Membership.IsLost(node.Node) {
				return false
			}
		}
	}
	isRetiring := func(member *wire.Member) bool { return r.isRetiring(replica, member) }
	return location.IsShardKey(replica.Key()) && len(voters) >= location.MinShardVoterCount &&
		slices.ContainsFunc(location.RankMembers(replica.Record()), isRetiring)
}

// isRetiring reports whether an operator is taking the node of member out of the cluster.
func (r *Repairer) isRetiring(replica *replication.Replica, member *wire.Member) bool {
	status := replica.MemberStatus(member.ReplicaId)
	return status.IsDraining || status.Peer.IsSelf() && r.isDraining() || r.Membership.IsLost(member.Node)
}
