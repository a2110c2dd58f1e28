package overlay

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// neighbourCount is the number of live ring neighbours in each direction.
	neighbourCount = 4
	// retainedNeighbourCount adds unwatched spares, which replace neighbours that fail.
	retainedNeighbourCount = 2 * neighbourCount
	// rebuildDelay batches the changes of several messages into one rebuild.
	rebuildDelay          = 10 * time.Millisecond
	congestedRebuildDelay = 500 * time.Millisecond
	maxLazyRebuildDelay   = 2 * time.Second
	// cachedSiteRebuildDelay follows a change of a site outside the table. It is below
	// reconcileInterval, so a site that does not stay is evicted before it is reconciled.
	cachedSiteRebuildDelay = 500 * time.Millisecond
)

// table is the routing table. It is a function of the known sites, and rebuildTable recomputes all
// of it. A rebuild replaces the slices, so callers may keep them.
type table struct {
	timer *host.Timer
	// adjacent holds the live successors and the live predecessors, closest first.
	adjacent   [len(directions)][]*Site
	neighbours []*Site
	nearest    []*Site
	shortlist  []*Site
	// byRTT holds every other known site, sorted by Site.rtt.
	byRTT []*Site
	// idealIDs are the ideal IDs of all possible long links, farthest first.
	idealIDs          []uint64
	watched           []*link.Peer
	isTopologyChanged bool
}

// RingNeighbours returns up to four live successors and four live predecessors of the local site.
func (o *Overlay) RingNeighbours() []*Site { return o.table.neighbours }

// GossipPeers returns the other nodes of the local site and this node's counterparts at its ring
// neighbours and nearest sites. Ring order is independent of distance, so a flood along these
// already open links covers the cluster in a logarithmic number of steps.
func (o *Overlay) GossipPeers() []*link.Peer {
	peers := slices.Clone(o.table.watched)
	for _, site := range takeFirst(o.table.nearest, measuredCount) {
		peers = appendUnique(peers, o.CounterpartPeer(site))
	}
	return peers
}

func (o *Overlay) scheduleRebuild() {
	if o.links.IsCongested() {
		o.table.timer.RunWithin(congestedRebuildDelay)
	} else {
		o.table.timer.RunWithin(rebuildDelay)
	}
}

// scheduleLazyRebuild follows a change of latencies, which is urgent only while the table converges.
func (o *Overlay) scheduleLazyRebuild() {
	o.table.timer.RunWithin(min(o.upkeep.interval/4, maxLazyRebuildDelay))
}

func (o *Overlay) rebuildTable() {
	o.estimator.Update()
	o.local.coordinate = o.estimator.Coordinate()
	o.selectNeighbours()
	o.selectNearest()
	o.table.shortlist = o.listShortlist()
	o.evictSites(slices.Concat(o.ring.listAround(o.local.ringID, true),
		o.table.nearest, o.selectLongLinks(), o.table.shortlist, o.listSuggested()))
	o.updateWatches()
	o.updateAnnouncement()
	o.startDueExchanges()
	if o.table.isTopologyChanged {
		o.table.isTopologyChanged = false
		o.handler.HandleTopologyChange()
	}
}

func (o *Overlay) selectNeighbours() {
	var neighbours []*Site
	for index, step := range directions {
		o.table.adjacent[index], _ = o.ring.listAdjacent(o.local.ringID, step, neighbourCount)
		neighbours = appendUnique(neighbours, o.table.adjacent[index]...)
	}
	if slices.Equal(neighbours, o.table.neighbours) {
		return
	}
	for _, site := range o.table.neighbours {
		if !slices.Contains(neighbours, site) {
			site.answered &^= queryRing
		}
	}
	o.table.neighbours, o.table.isTopologyChanged = slices.Clip(neighbours), true
	o.scheduleSave()
	o.handleTableChange()
}

// evictSites marks the table's entries, and drops the least recently used other sites that exceed
// the site cache.
func (o *Overlay) evictSites(entries []*Site) {
	for _, site := range o.ring {
		site.isInTable = false
	}
	o.statistics.TableSiteCount = 0
	for _, site := range entries {
		if !site.isInTable {
			site.isInTable = true
			o.statistics.TableSiteCount++
		}
	}
	excessCount := len(o.ring) - 1 - o.statistics.TableSiteCount - o.config.SiteCacheSize
	if excessCount <= 0 {
		return
	}
	cached := o.listCachedSites()
	slices.SortStableFunc(cached, func(a, b *Site) int { return cmp.Compare(a.usedAt, b.usedAt) })
	for _, site := range cached[:excessCount] {
		o.removeSite(site)
	}
	o.table.byRTT = slices.DeleteFunc(o.table.byRTT, func(site *Site) bool { return o.sites[site.name] != site })
}

func (o *Overlay) listCachedSites() []*Site {
	return slices.DeleteFunc(o.KnownSites(), func(site *Site) bool { return site.isInTable || site == o.local })
}

// updateWatches keeps keepalives on the local site's nodes and on the counterparts at the ring
// neighbours. Unreachable neighbours stay watched, so the two sides of a partition merge again.
func (o *Overlay) updateWatches() {
	var watched []*link.Peer
	for _, node := range o.local.nodes {
		if node != o.self {
			watched = append(watched, o.getPeer(node))
		}
	}
	position := o.computeRangeMiddle()
	for _, step := range directions {
		live, unreachable := o.ring.listAdjacent(o.local.ringID, step, neighbourCount)
		for _, site := range append(live, unreachable...) {
			rangeNode := site.selectNode(position, func(*Node) bool { return true })
			watched = appendUnique(watched, o.getPeer(rangeNode), o.RangePeer(site, position))
		}
	}
	for _, peer := range watched {
		if !slices.Contains(o.table.watched, peer) {
			peer.Watch()
		}
	}
	for _, peer := range o.table.watched {
		if !slices.Contains(watched, peer) {
			peer.Unwatch()
		}
	}
	o.table.watched = watched
}
