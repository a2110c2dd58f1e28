package overlay

import (
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/coordinate"
)

const (
	// transitAllowance is added to a report's age, so that a report never gets younger in transit.
	transitAllowance = 200 * time.Millisecond
	maxReportAge     = 24 * time.Hour
)

func (o *Overlay) addSite(name, failureDomain string) *Site {
	site := &Site{
		name: name, failureDomain: failureDomain, ringID: ComputeRingID(name),
		coordinate: coordinate.Origin(), announcedAt: -2 * maxReportAge,
		filter: o.filters[name], rtt: unknownRTT, usedAt: o.env.Clock.Now(),
	}
	o.sites[name] = site
	o.ring = slices.Insert(o.ring, o.ring.searchIndex(site.ringID), site)
	return site
}

func (o *Overlay) removeSite(site *Site) {
	delete(o.sites, site.name)
	index := slices.Index(o.ring, site)
	o.ring = slices.Delete(o.ring, index, index+1)
}

// buildReport describes site, without its nodes if its digest is in knownDigests.
func (o *Overlay) buildReport(site *Site, knownDigests []uint32) *wire.SiteReport {
	report := &wire.SiteReport{
		Name: site.name, Coordinate: site.coordinate.Encode(), ReplicaRttUs: encodeMicroseconds(site.replicaRTT),
	}
	if site != o.local {
		report.AgeMs = uint64(min(o.env.Clock.Now()-site.announcedAt, maxReportAge).Milliseconds())
	}
	if !slices.Contains(knownDigests, site.digest) {
		report.FailureDomain, report.NodeList = site.failureDomain, site.nodeList
	}
	return report
}

func encodeMicroseconds(duration time.Duration) uint32 {
	return uint32(min(duration.Microseconds(), math.MaxUint32))
}

func (o *Overlay) mergeReports(reports []*wire.SiteReport) {
	for _, report := range reports {
		o.mergeReport(report)
	}
}

// mergeReport returns the reported site, or nil if it is unknown and report has no usable node.
func (o *Overlay) mergeReport(report *wire.SiteReport) *Site {
	site := o.sites[report.Name]
	if site == nil {
		site = o.addSite(report.Name, report.FailureDomain)
	}
	if report.FailureDomain == site.failureDomain {
		o.mergeNodeList(site, report.NodeList)
	}
	if len(site.nodes) == 0 && site != o.local {
		o.removeSite(site)
		return nil
	}
	announcedAt := o.env.Clock.Now() - time.Duration(report.AgeMs)*time.Millisecond - transitAllowance
	if site != o.local && announcedAt > site.announcedAt {
		o.setLatencies(site, report.Coordinate, report.ReplicaRttUs, announcedAt)
	}
	return site
}

func (o *Overlay) setLatencies(site *Site, encoded *wire.Coordinate, replicaRTTMicroseconds uint32, announcedAt time.Duration) {
	if decoded, isValid := coordinate.Decode(encoded); isValid {
		site.coordinate, site.announcedAt = decoded, announcedAt
		site.replicaRTT = time.Duration(replicaRTTMicroseconds) * time.Microsecond
		o.scheduleLazyRebuild()
	}
}

// mergeDescriptors keeps the highest version of each node that is not lost. The merge is
// commutative and idempotent, so all views of a site converge in any order of delivery.
func (o *Overlay) mergeDescriptors(site *Site, descriptors []*wire.NodeDescriptor) {
	isChanged := false
	for _, descriptor := range descriptors {
		known := site.FindNode(descriptor.Name)
		switch {
		case known != nil && known == o.self:
			o.refuteDescriptor(descriptor)
		case known != nil && descriptor.Version <= known.descriptor.Version:
		case !o.isLost(&wire.Node{Name: descriptor.Name, Site: site.name, FailureDomain: site.failureDomain}):
			o.storeDescriptor(site, descriptor)
			isChanged = true
		}
	}
	if isChanged {
		o.handleNodesChange(site)
	}
}

func (o *Overlay) storeDescriptor(site *Site, descriptor *wire.NodeDescriptor) *Node {
	index, found := site.searchNode(descriptor.Name)
	if !found {
		site.nodes = slices.Insert(slices.Clip(site.nodes), index, &Node{})
	}
	node := site.nodes[index]
	if node.Draining != descriptor.Draining {
		o.table.isTopologyChanged = true
	}
	*node = Node{
		Node:      &wire.Node{Name: descriptor.Name, Site: site.name, FailureDomain: site.failureDomain, Address: descriptor.Address},
		ClientURL: descriptor.ClientUrl, AdminURL: descriptor.AdminUrl,
		Draining: descriptor.Draining, Full: descriptor.Full, descriptor: descriptor,
	}
	if o.links.FindPeer(descriptor.Name) != nil {
		o.getPeer(node)
	}
	return node
}

func (o *Overlay) handleNodesChange(site *Site) {
	site.encodeNodeList()
	if site == o.local {
		o.table.isTopologyChanged = true
	}
	if site == o.local || site.isInTable {
		o.scheduleSave()
	}
	if site == o.local || site.isInTable || slices.Contains(o.ring.listAround(o.local.ringID, false), site) {
		o.scheduleRebuild()
	} else {
		o.table.timer.RunWithin(cachedSiteRebuildDelay)
	}
}

// ExcludeNodes removes the nodes for which isLost is true, and the sites that have no other node,
// and ignores later reports of them. isLost receives at least a node's name and site.
func (o *Overlay) ExcludeNodes(isLost func(*wire.Node) bool) {
	o.isLost = isLost
	isExcluded := func(node *Node) bool { return node != o.self && isLost(node.Node) }
	for _, site := range o.KnownSites() {
		if !slices.ContainsFunc(site.nodes, isExcluded) {
			continue
		}
		site.nodes = slices.DeleteFunc(slices.Clone(site.nodes), isExcluded)
		o.handleNodesChange(site)
		if len(site.nodes) == 0 {
			o.removeSite(site)
			o.estimator.Forget(site.ringID)
		}
	}
}
