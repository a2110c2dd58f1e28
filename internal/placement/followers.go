package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/overlay"
)

// avoidanceDistance is how much farther a new follower may be to avoid a site that is busy or unstable.
const avoidanceDistance = 30 * time.Millisecond

// spareVoterShare is the weight, beside the commit RTT, of the RTT to the farthest voter. That one
// decides commits only while a nearer one is slow or down.
const spareVoterShare = 0.2

// ChooseFollowers implements part of migration.Handler: the nearest nodes in other failure domains.
// Among sites that are about equally near, one of holders wins, because it needs no transfer.
func (p *Placer) ChooseFollowers(group location.Group, count int, holders []*wire.Node) []*wire.Node {
	sites := p.RankFollowerSites(group, holders)
	if len(holders) == 0 {
		// A move can wait until a node has restarted, but a creation cannot.
		sites = p.removeStoppingSites(group.Key, sites)
	}
	chosen := p.ChooseNodes(group, sites, []*wire.Node{p.env.Self}, count+1)[1:]
	for index, node := range chosen {
		if holder := p.findHealthyHolder(holders, node.Site); holder != nil && holder.FailureDomain == node.FailureDomain {
			chosen[index] = holder
		}
	}
	return chosen
}

// RankFollowerSites returns the other sites that may take a follower of group, the best first. An impairment counts as distance.
func (p *Placer) RankFollowerSites(group location.Group, holders []*wire.Node) []*overlay.Site {
	getDistance := func(site *overlay.Site) time.Duration {
		rtt := p.overlay.EstimateRTT(p.overlay.LocalSite(), site) + site.GetImpairment().GetFollowerDelay()
		switch {
		case p.findHealthyHolder(holders, site.Name()) != nil:
			rtt -= minGain / 2
		case !acceptsReplica(site, group):
			rtt += avoidanceDistance
		}
		return rtt
	}
	// Beyond these, the order of NearestSites is better than that of coordinates.
	sites := p.listOtherSites(group)
	slices.SortStableFunc(sites[:min(len(sites), localCandidateCount)], func(a, b *overlay.Site) int {
		return cmp.Compare(getDistance(a), getDistance(b))
	})
	return sites
}

// findHealthyHolder returns the one of holders at site that is available and has a fast disk, or nil.
func (p *Placer) findHealthyHolder(holders []*wire.Node, site string) *wire.Node {
	for _, node := range holders {
		if node.Site == site && p.links.GetPeer(node).IsAvailable() && p.getImpairment(node).SyncDelay == 0 {
			return node
		}
	}
	return nil
}

// reviewFollowers returns the other voters to the nearest sites, once edits have paid for that.
// They are elsewhere after a failover or a repair, and after a nearer site has joined.
func (t *tracker) reviewFollowers() {
	p := t.placer
	var editCount int
	for _, e := range t.entries {
		editCount += e.newEditCount
	}
	var current []*wire.Node
	for _, member := range t.replica.Configuration().Members {
		if member.ReplicaId != t.replica.ID() {
			current = append(current, member.Node)
		}
	}
	// Repair decides when to replace a voter that is down.
	if editCount == 0 || slices.ContainsFunc(current, p.isDown) {
		return
	}
	best := p.ChooseFollowers(t.replica.Group(), len(current), current)
	if len(best) < len(current) || slices.ContainsFunc(best, p.isDown) || slices.ContainsFunc(best, p.isCatchingUp) {
		best = current
	}
	cost := p.scoreFollowers(current)
	gain := cost - p.scoreFollowers(best)
	if !t.isSignificant(gain, cost) {
		t.replicaSaving = 0
		return
	}
	t.replicaSaving += gain * time.Duration(editCount)
	// A move of the owner, which is being paid for, would choose other followers again.
	if t.replicaSaving >= t.ownerSaving+t.computeMoveCost(p.overlay.LocalSite()) && t.confirmRTTs(best) {
		t.runPlan(migration.Plan{Voters: append([]*wire.Node{p.env.Self}, best...)}, gain)
	}
}

func (p *Placer) isDown(node *wire.Node) bool {
	peer := p.links.GetPeer(node)
	return !peer.IsAvailable() || peer.IsRecovering()
}

// getImpairment returns the impairment of node's disk and of its site's uplink.
func (p *Placer) getImpairment(node *wire.Node) (impairment overlay.Impairment) {
	if site := p.overlay.PeekSite(node.Site); site != nil && site.HasImpairedNode() {
		if known := site.FindNode(node.Name); known != nil {
			impairment = known.Impairment
		}
		impairment.UplinkDelay = site.GetImpairment().UplinkDelay
	}
	return impairment
}

func (p *Placer) scoreFollowers(nodes []*wire.Node) time.Duration {
	rtts := make([]time.Duration, len(nodes))
	for index, node := range nodes {
		if site := p.overlay.PeekSite(node.Site); site != nil {
			rtts[index], _ = p.estimateRTT(p.overlay.LocalSite(), site)
			rtts[index] += p.getImpairment(node).GetFollowerDelay()
		} else {
			rtts[index], _ = p.links.GetPeer(node).RTT()
		}
	}
	slices.Sort(rtts)
	return rtts[(len(rtts)-1)/2] + time.Duration(spareVoterShare*float64(rtts[len(rtts)-1]))
}
