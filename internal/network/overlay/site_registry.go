package overlay

import (
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/coordinate"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// transitAllowance is added to a report's age, so that a report never gets younger in transit.
	transitAllowance = 200 * time.Millisecond
	maxReportAge     = 24 * time.Hour
)

// siteRegistry holds every site that this node knows, and merges what other nodes report of them.
type siteRegistry struct {
	overlay *Overlay
	env     *host.Environment
	// byName and ring hold the same sites, the local one included.
	byName     map[string]*Site
	ring       ring
	isExcluded func(*wire.Node) bool
}

func (r *siteRegistry) addSite(name, failureDomain string) *Site {
	site := &Site{
		name: name, failureDomain: failureDomain, ringID: ComputeRingID(name),
		coordinate: coordinate.Origin(), announcedAt: -2 * maxReportAge,
		filter: r.overlay.filters[name], rtt: unknownRTT, usedAt: r.env.Clock.Now(),
	}
	r.byName[name] = site
	r.ring = slices.Insert(r.ring, r.ring.searchIndex(site.ringID), site)
	return site
}

func (r *siteRegistry) removeSite(site *Site) {
	delete(r.byName, site.name)
	index := slices.Index(r.ring, site)
	r.ring = slices.Delete(r.ring, index, index+1)
}

// buildReport describes site, without its nodes if its digest is in knownDigests.
func (r *siteRegistry) buildReport(site *Site, knownDigests []uint32) *wire.SiteReport {
	report := &wire.SiteReport{
		Name: site.name, Coordinate: site.coordinate.Encode(), ReplicaRttUs: encodeMicroseconds(site.replicaRTT),
	}
	if site != r.overlay.local {
		report.AgeMs = uint64(min(r.env.Clock.Now()-site.announcedAt, maxReportAge).Milliseconds())
	}
	if !slices.Contains(knownDigests, site.digest) {
		report.FailureDomain, report.NodeList = site.failureDomain, site.nodeList
	}
	return report
}

func encodeMicroseconds(duration time.Duration) uint32 {
	return uint32(min(duration.Microseconds(), math.MaxUint32))
}

func (r *siteRegistry) mergeReports(reports []*wire.SiteReport) {
	for _, report := range reports {
		r.mergeReport(report)
	}
}

// mergeReport returns the reported site, or nil if it is unknown and report has no usable node.
func (r *siteRegistry) mergeReport(report *wire.SiteReport) *Site {
	site := r.byName[report.Name]
	if site == nil {
		site = r.addSite(report.Name, report.FailureDomain)
	}
	if report.FailureDomain == site.failureDomain {
		r.mergeNodeList(site, report.NodeList)
	}
	if len(site.nodes) == 0 && site != r.overlay.local {
		r.removeSite(site)
		return nil
	}
	announcedAt := r.env.Clock.Now() - time.Duration(report.AgeMs)*time.Millisecond - transitAllowance
	if site != r.overlay.local && announcedAt > site.announcedAt {
		r.setLatencies(site, report.Coordinate, report.ReplicaRttUs, announcedAt)
	}
	return site
}

func (r *siteRegistry) setLatencies(site *Site, encoded *wire.Coordinate, replicaRTTMicroseconds uint32, announcedAt time.Duration) {
	if decoded, isValid := coordinate.Decode(encoded); isValid {
		site.coordinate, site.announcedAt = decoded, announcedAt
		site.replicaRTT = time.Duration(replicaRTTMicroseconds) * time.Microsecond
		r.overlay.table.scheduleLazyRebuild()
	}
}

// mergeDescriptors keeps the highest version of each node that is not lost. The merge is
// commutative and idempotent, so all views of a site converge in any order of delivery.
func (r *siteRegistry) mergeDescriptors(site *Site, descriptors []*wire.NodeDescriptor) {
	isChanged := false
	for _, descriptor := range descriptors {
		known := site.FindNode(descriptor.Name)
		switch {
		case descriptor.Version > r.overlay.publisher.getMaxVersion():
		case known != nil && known == r.overlay.self:
			r.overlay.publisher.refuteDescriptor(descriptor)
		case descriptor.Name == r.env.Self.Name && site != r.overlay.local:
			// A route to that site would return to this node without progress (P4).
		case known != nil && descriptor.Version <= known.descriptor.Version:
		case !r.isExcluded(&wire.Node{Name: descriptor.Name, Site: site.name, FailureDomain: site.failureDomain}):
			r.storeDescriptor(site, descriptor)
			isChanged = true
		}
	}
	if isChanged {
		r.handleNodesChange(site)
	}
}

func (r *siteRegistry) storeDescriptor(site *Site, descriptor *wire.NodeDescriptor) *Node {
	index, found := site.searchNode(descriptor.Name)
	if !found {
		site.nodes = slices.Insert(slices.Clip(site.nodes), index, &Node{})
	}
	node := site.nodes[index]
	if node.Draining != descriptor.Draining || node.DiskSpace != DiskSpace(descriptor.DiskSpace) {
		r.overlay.table.isTopologyChanged = true
	}
	*node = Node{
		Node:      &wire.Node{Name: descriptor.Name, Site: site.name, FailureDomain: site.failureDomain, Address: descriptor.Address},
		ClientURL: descriptor.ClientUrl, AdminURL: descriptor.AdminUrl, Labels: descriptor.Labels,
		Draining: descriptor.Draining, Full: descriptor.Full, Health: decodeHealth(descriptor), descriptor: descriptor,
	}
	if r.overlay.links.FindPeer(descriptor.Name) != nil {
		r.overlay.getPeer(node)
	}
	return node
}

func (r *siteRegistry) handleNodesChange(site *Site) {
	o := r.overlay
	site.encodeNodeList()
	site.hasImpairedNode = slices.ContainsFunc(site.nodes, (*Node).isImpaired)
	if site == o.local {
		o.table.isTopologyChanged = true
	}
	if site == o.local || site.isInTable {
		o.store.scheduleSave()
	}
	if site == o.local || site.isInTable || slices.Contains(r.ring.listAround(o.local.ringID, false), site) {
		o.table.scheduleRebuild()
	} else {
		o.table.timer.RunWithin(cachedSiteRebuildDelay)
	}
}

// ExcludeNodes removes the nodes for which isExcluded is true, and the sites that have no other node,
// and ignores later reports of them. isExcluded receives at least a node's name and site.
func (o *Overlay) ExcludeNodes(isExcluded func(*wire.Node) bool) {
	o.sites.isExcluded = isExcluded
	isRemoved := func(node *Node) bool { return node != o.self && isExcluded(node.Node) }
	for _, site := range o.KnownSites() {
		if !slices.ContainsFunc(site.nodes, isRemoved) {
			continue
		}
		site.nodes = slices.DeleteFunc(slices.Clone(site.nodes), isRemoved)
		o.sites.handleNodesChange(site)
		if len(site.nodes) == 0 {
			o.sites.removeSite(site)
			o.estimator.Forget(site.ringID)
		}
	}
}

// registerPeer makes an authenticated peer and its site known. It returns nil if the peer is lost.
func (r *siteRegistry) registerPeer(peer *link.Peer) *Site {
	node := peer.Node()
	if r.isExcluded(node) {
		return nil
	}
	site := r.byName[node.Site]
	if site == nil {
		site = r.addSite(node.Site, node.FailureDomain)
	}
	if site.failureDomain != node.FailureDomain && site != r.overlay.local {
		// The admission check has accepted the peer, so the known failure domain is obsolete.
		site.failureDomain, site.nodes = node.FailureDomain, nil
	}
	if site.FindNode(node.Name) == nil {
		// Any descriptor that the node has published replaces this one of version 0.
		r.mergeDescriptors(site, []*wire.NodeDescriptor{{Name: node.Name, Address: node.Address}})
	}
	site.usedAt = r.env.Clock.Now()
	return site
}
