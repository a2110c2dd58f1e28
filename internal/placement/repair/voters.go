package repair

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/overlay"
)

func (r *Repairer) needsRepair(replica replication.View) bool {
	return location.HasSingleVoter(replica.Configuration()) || r.needsResize(replica.Key(), replica.Configuration()) ||
		slices.ContainsFunc(replica.Configuration().Members, func(member *wire.Member) bool { return r.needsReplacement(replica, member) })
}

func (r *Repairer) needsReplacement(replica replication.View, member *wire.Member) bool {
	return r.isRetiring(replica, member) || r.hasFailed(replica, member) ||
		slices.Contains(r.Placer.ListSurplusEmptied(replica.Key(), replica.Record()), member)
}

// hasFailed also schedules the next review while member is down.
func (r *Repairer) hasFailed(replica replication.View, member *wire.Member) bool {
	status := replica.MemberStatus(member.ReplicaId)
	if status.IsLost {
		return true
	}
	if status.Peer.IsAvailable() || status.Peer.IsSelf() {
		return false
	}
	r.reviewTimer.RunWithin(reviewInterval)
	return status.Peer.DownDuration() >= timeouts.ClosedRepair || replica.IsOpen() && status.Peer.DownDuration() >= timeouts.OpenRepair
}

// chooseVoters returns the voters of the repaired group, its owner first. It returns nil if they would
// be the present ones, or if too few nodes can host them.
func (r *Repairer) chooseVoters(replica replication.View) []*wire.Node {
	presentCount, voterCount := location.CountVoters(replica.Configuration()), r.countRequiredVoters(replica.Key(), replica.Configuration())
	var kept []*wire.Node
	for _, member := range location.RankMembers(replica.Record()) {
		// A smaller group tolerates fewer failures, so it starts without one.
		if !r.needsReplacement(replica, member) && (voterCount >= presentCount || r.Links.GetPeer(member.Node).IsAvailable()) {
			kept = append(kept, member.Node)
		}
	}
	voters := r.Placer.ChooseNodes(replica.Group(), r.listCandidateSites(replica), kept[:min(len(kept), voterCount)], voterCount)
	if len(voters) < voterCount {
		voters = r.Placer.ChooseNodes(replica.Group(), r.Overlay.KnownSites(), voters, voterCount)
	}
	// A group that cannot grow to its target must still be repaired.
	if len(voters) < voterCount && (presentCount <= location.MinVoterCount || r.canShrink(replica, voters)) {
		voterCount = location.MinVoterCount
	} else if len(voters) < voterCount && len(voters) > len(kept) && r.keepsFaultTolerance(replica, voters) {
		voterCount = len(voters)
	} else if extended := r.addAbsentVoters(replica, voters); len(voters) < voterCount && len(voters) > len(kept) && len(extended) >= presentCount {
		voters, voterCount = extended, min(len(extended), voterCount)
	}
	if len(voters) < voterCount || len(kept) == presentCount && voterCount == presentCount {
		r.reviewTimer.RunWithin(timeouts.OpenRepair)
		return nil
	}
	voters = voters[:voterCount]
	// A draining owner hands over to its replacement in the same site, if it has one.
	selectOwner(voters, func(node *wire.Node) bool { return node.Site == r.Env.Self.Site })
	return voters
}

// addAbsentVoters extends voters with those that are only down, and whose failure domains have no other. Such a voter
// keeps its position until another domain can take it, so that its absence does not prevent the repair of the others.
func (r *Repairer) addAbsentVoters(replica replication.View, voters []*wire.Node) []*wire.Node {
	for _, member := range location.RankMembers(replica.Record()) {
		isInDomain := func(voter *wire.Node) bool { return voter.FailureDomain == member.Node.FailureDomain }
		if !replica.MemberStatus(member.ReplicaId).IsLost && !r.isRetiring(replica, member) && !slices.ContainsFunc(voters, isInDomain) {
			voters = append(slices.Clip(voters), member.Node)
		}
	}
	return voters
}

// listCandidateSites returns the sites for new voters, the best first. A document's replica stays at its
// site if another node there can take it. Next come its home sites, and the sites that have retained a copy.
func (r *Repairer) listCandidateSites(replica replication.View) (sites []*overlay.Site) {
	if location.IsShardKey(replica.Key()) {
		return slices.Concat([]*overlay.Site{r.Overlay.LocalSite()}, r.Overlay.RingNeighbours(), r.Overlay.NearestSites())
	}
	var names []string
	for _, member := range location.RankMembers(replica.Record()) {
		names = append(names, member.Node.Site)
	}
	names = append(names, replica.Configuration().HomeSites...)
	for _, holder := range replica.Configuration().CopyHolders {
		names = append(names, holder.Site)
	}
	for _, name := range names {
		if site := r.Overlay.PeekSite(name); site != nil {
			sites = append(sites, site)
		}
	}
	return append(sites, r.Placer.RankFollowerSites(replica.Group(), nil)...)
}

// selectOwner swaps the first preferred node, if there is one, with the first of voters.
func selectOwner(voters []*wire.Node, isPreferred func(*wire.Node) bool) {
	if index := slices.IndexFunc(voters, isPreferred); index > 0 {
		voters[0], voters[index] = voters[index], voters[0]
	}
}

func (r *Repairer) countRequiredVoters(key string, configuration *wire.Configuration) int {
	if location.IsShardKey(key) {
		// The shardKeeper adds any further voters.
		return max(location.MinShardVoterCount, location.CountVoters(configuration))
	}
	return r.target.count
}

// keepsFaultTolerance reports whether voters give a document its present quorum size, and either more replicas or
// one in each failure domain that has one now. A replica that is only down counts, because it may return.
func (r *Repairer) keepsFaultTolerance(replica replication.View, voters []*wire.Node) bool {
	voterCount, survivorCount, keepsDomains := len(voters), 0, true
	for _, member := range location.RankMembers(replica.Record()) {
		if !replica.MemberStatus(member.ReplicaId).IsLost && !r.Membership.IsLost(member.Node) {
			survivorCount++
			isInDomain := func(voter *wire.Node) bool { return voter.FailureDomain == member.Node.FailureDomain }
			keepsDomains = keepsDomains && slices.ContainsFunc(voters, isInDomain)
		}
	}
	keepsQuorumSize := voterCount/2 >= location.CountVoters(replica.Configuration())/2
	return !location.IsShardKey(replica.Key()) && keepsQuorumSize && (voterCount > survivorCount || keepsDomains)
}

// canShrink reports whether the group may continue with a smaller quorum. Only a home shard does, and only
// when an operator leaves too few failure domains, not while a remaining one is full.
func (r *Repairer) canShrink(replica replication.View, voters []*wire.Node) bool {
	constraints := r.Placer.GetConstraints(replica.Group())
	for _, site := range r.Overlay.KnownSites() {
		isUsed := slices.ContainsFunc(voters, func(voter *wire.Node) bool { return voter.FailureDomain == site.FailureDomain() })
		for _, node := range site.Nodes() {
			if !isUsed && constraints.IsFull(node) && !node.Draining && !r.Membership.IsLost(node.Node) {
				return false
			}
		}
	}
	isRetiring := func(member *wire.Member) bool { return r.isRetiring(replica, member) }
	return location.IsShardKey(replica.Key()) && len(voters) >= location.MinShardVoterCount &&
		slices.ContainsFunc(location.RankMembers(replica.Record()), isRetiring)
}

// isRetiring reports whether an operator is taking the node of member out of the cluster, or its disk is too full for the document.
func (r *Repairer) isRetiring(replica replication.View, member *wire.Member) bool {
	status := replica.MemberStatus(member.ReplicaId)
	return status.IsDraining || status.Peer.IsSelf() && r.isDraining() || r.Membership.IsLost(member.Node) || replica.ShouldLeaveDisk(status.Peer)
}
