package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

// shardOwnerTolerance spreads the ownership of home shards over all sites that are about equally central.
const shardOwnerTolerance = 8 * time.Millisecond

// ListNearbySites returns the local site and then the nearest ones. For a group with a residency, it returns all that have its label.
func (p *Placer) ListNearbySites(group location.Group) []*overlay.Site {
	if group.Residency != "" {
		return p.listLabelledSites(group.Residency)
	}
	return append([]*overlay.Site{p.overlay.LocalSite()}, p.overlay.NearestSites()...)
}

// removeStoppingSites deletes from sites each one whose node for key would refuse a replica because it is stopping.
func (p *Placer) removeStoppingSites(key string, sites []*overlay.Site) []*overlay.Site {
	position := location.Position(key)
	return slices.DeleteFunc(sites, func(site *overlay.Site) bool { return site.IsHostStopping(position) })
}

// GetConstraints returns what group requires of a node. The nodes of holders may be full.
func (p *Placer) GetConstraints(group location.Group, holders ...*wire.Member) overlay.Constraints {
	hasRefusedSize := func(node *wire.Node) bool { return p.migrator.HasRefusedSize(group.Key, node) }
	return overlay.Constraints{Residency: group.Residency, Holders: holders, HasRefusedSize: hasRefusedSize}
}

// FindHost returns the node of site that takes a replica of group, or nil. The nodes of holders may be full.
func (p *Placer) FindHost(group location.Group, site *overlay.Site, holders ...*wire.Member) *link.Peer {
	return p.overlay.HostPeer(site, location.Position(group.Key), p.GetConstraints(group, holders...))
}

// canHost is FindHost without regard to the group's size.
func canHost(site *overlay.Site, group location.Group) bool {
	return site.CanHost(overlay.Constraints{Residency: group.Residency})
}

// findUsualHost returns the node of site for which canHost is true, or nil. It may be nil although canHost was true
// earlier in the turn: a call can suspect a peer, and so can a timer that the overlay has not heard of yet.
func (p *Placer) findUsualHost(group location.Group, site *overlay.Site) *link.Peer {
	return p.overlay.HostPeer(site, location.Position(group.Key), overlay.Constraints{Residency: group.Residency})
}

// ChooseNodes extends chosen to count nodes in different failure domains, from the first of sites
// that can host group. It returns fewer if too few can. The nodes of holders may be full.
// It chooses a second node that a revival has found emptied only if no other is left.
func (p *Placer) ChooseNodes(group location.Group, sites []*overlay.Site, chosen []*wire.Node, count int, holders ...*wire.Member) []*wire.Node {
	for _, avoidsEmptied := range []bool{true, false} {
		for _, site := range sites {
			if len(chosen) >= count {
				break
			}
			if slices.ContainsFunc(chosen, func(node *wire.Node) bool { return node.FailureDomain == site.FailureDomain() }) {
				continue
			}
			if peer := p.FindHost(group, site, holders...); peer != nil && peer.Node().FailureDomain == site.FailureDomain() &&
				(!avoidsEmptied || !p.isEmptied(peer.Node()) || !slices.ContainsFunc(chosen, p.isEmptied)) {
				chosen = append(chosen, peer.Node())
			}
		}
	}
	return chosen
}

// CheckDomainCount returns an error if fewer than voterCount of the known failure domains take replicas with residency, which may be empty.
func (p *Placer) CheckDomainCount(voterCount int, residency string) error {
	domains, hasLowDisk := map[string]bool{}, false
	constraints := overlay.Constraints{Residency: residency}
	isLowOnDisk := func(node *overlay.Node) bool {
		return node.DiskSpace != overlay.SpaceAmple && constraints.HasLabel(node)
	}
	for _, site := range p.overlay.KnownSites() {
		if site.CanHost(constraints) {
			domains[site.FailureDomain()] = true
		} else if slices.ContainsFunc(site.Nodes(), isLowOnDisk) {
			hasLowDisk = true
		}
		if len(domains) >= voterCount {
			return nil
		}
	}
	shortage := NewDomainShortage(len(domains), voterCount)
	if residency != "" {
		shortage = fmt.Errorf("with the label %q, %w", residency, shortage)
	}
	if hasLowDisk {
		return fmt.Errorf("%w: %w", host.ErrNoDiskSpace, shortage)
	}
	return shortage
}

// NewDomainShortage returns the error of a cluster in which only domainCount failure domains take replicas.
func NewDomainShortage(domainCount, voterCount int) error {
	return fmt.Errorf("a document needs %d failure domains, and only %d have a node that is running and neither removed, "+
		"draining nor full: add a site, or bring one back", voterCount, domainCount)
}

// ChooseShardNodes returns the nodes of a home shard, from the sites clockwise of its position. It returns
// none if fewer than location.MinShardVoterCount failure domains can host it. The first is the owner: the node
// that is nearest to a quorum, or the one named ownerName unless that is clearly farther. A full node among holders keeps
// its replica, because it would otherwise have room again, and get the shard back.
func (p *Placer) ChooseShardNodes(shardKey string, successors []*overlay.Site, ownerName string, holders ...*wire.Member) []*wire.Node {
	nodes := p.ChooseNodes(location.Group{Key: shardKey}, successors, nil, location.ShardVoterCount, holders...)
	if index := slices.IndexFunc(nodes, p.isEmptied); index >= 0 && slices.ContainsFunc(nodes[index+1:], p.isEmptied) {
		// The successors have too few other nodes. The shard's present sites come next, so that it stays where it is.
		others := p.overlay.KnownSites()
		present := slices.DeleteFunc(slices.Clone(others), func(site *overlay.Site) bool {
			return !slices.ContainsFunc(holders, func(holder *wire.Member) bool { return holder.Node.Site == site.Name() })
		})
		successors = slices.Concat(successors, present, others)
		nodes = p.ChooseNodes(location.Group{Key: shardKey}, successors, nil, location.ShardVoterCount, holders...)
	}
	if len(nodes) < location.MinShardVoterCount {
		return nil
	}
	if len(nodes) < location.ShardVoterCount {
		nodes = nodes[:location.MinShardVoterCount]
	}
	sites := make([]*overlay.Site, len(nodes))
	for index, node := range nodes {
		sites[index] = successors[slices.IndexFunc(successors, func(site *overlay.Site) bool { return site.Name() == node.Site })]
	}
	rtts := make([]time.Duration, len(nodes))
	for index, site := range sites {
		rtts[index] = p.overlay.EstimateQuorumRTT(site, sites)
		if nodes[index].Name != ownerName && site.GetImpairment() != (overlay.Impairment{}) {
			rtts[index] += unreachableRTT
		}
	}
	ownerIndex := slices.IndexFunc(nodes, func(node *wire.Node) bool { return node.Name == ownerName })
	if ownerIndex < 0 || overlay.IsLate(rtts[ownerIndex], slices.Min(rtts)) {
		ownerIndex = slices.IndexFunc(rtts, func(rtt time.Duration) bool { return rtt <= slices.Min(rtts)+shardOwnerTolerance })
	}
	nodes[0], nodes[ownerIndex] = nodes[ownerIndex], nodes[0]
	return nodes
}
