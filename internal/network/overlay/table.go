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
	overlay *Overlay
	env     *host.Environment
	timer   *host.Timer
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

func (t *table) scheduleRebuild() {
	if t.overlay.links.ShouldDeferDials() {
		t.timer.RunWithin(congestedRebuildDelay)
	} else {
		t.timer.RunWithin(rebuildDelay)
	}
}

// scheduleLazyRebuild follows a change of latencies, which is urgent only while the table converges.
func (t *table) scheduleLazyRebuild() {
	t.timer.RunWithin(min(t.overlay.upkeep.interval/4, maxLazyRebuildDelay))
}

func (t *table) rebuildTable() {
	o := t.overlay
	o.estimator.Update()
	o.local.coordinate = o.estimator.Coordinate()
	t.selectNeighbours()
	t.selectNearest()
	t.shortlist = t.listShortlist()
	t.evictSites(slices.Concat(o.sites.ring.listAround(o.local.ringID, true),
		t.nearest, t.selectLongLinks(), t.shortlist, t.listSuggested()))
	t.updateWatches()
	o.announcer.updateAnnouncement()
	o.upkeep.startDueExchanges()
	if t.isTopologyChanged {
		t.isTopologyChanged = false
		o.handler.HandleTopologyChange()
	}
}

func (t *table) selectNeighbours() {
	o := t.overlay
	var neighbours []*Site
	for index, step := range directions {
		t.adjacent[index], _ = o.sites.ring.listAdjacent(o.local.ringID, step, neighbourCount)
		neighbours = appendUnique(neighbours, t.adjacent[index]...)
	}
	if slices.Equal(neighbours, t.neighbours) {
		return
	}
	for _, site := range t.neighbours {
		if !slices.Contains(neighbours, site) {
			site.answered &^= queryRing
		}
	}
	t.neighbours, t.isTopologyChanged = slices.Clip(neighbours), true
	o.store.scheduleSave()
	o.upkeep.handleTableChange()
}

// evictSites marks the table's entries, and drops the least recently used other sites that exceed
// the site cache.
func (t *table) evictSites(entries []*Site) {
	o := t.overlay
	for _, site := range o.sites.ring {
		site.isInTable = false
	}
	o.statistics.TableSiteCount = 0
	for _, site := range entries {
		if !site.isInTable {
			site.isInTable = true
			o.statistics.TableSiteCount++
		}
	}
	excessCount := len(o.sites.ring) - 1 - o.statistics.TableSiteCount - o.config.SiteCacheSize
	if excessCount <= 0 {
		return
	}
	cached := t.listCachedSites()
	slices.SortStableFunc(cached, func(a, b *Site) int { return cmp.Compare(a.usedAt, b.usedAt) })
	for _, site := range cached[:excessCount] {
		o.sites.removeSite(site)
	}
	t.byRTT = slices.DeleteFunc(t.byRTT, func(site *Site) bool { return o.sites.byName[site.name] != site })
}

func (t *table) listCachedSites() []*Site {
	return slices.DeleteFunc(t.overlay.KnownSites(), func(site *Site) bool { return site.isInTable || site == t.overlay.local })
}

// updateWatches keeps keepalives on the local site's nodes and on the counterparts at the ring
// neighbours. Unreachable neighbours stay watched, so the two sides of a partition merge again.
func (t *table) updateWatches() {
	o := t.overlay
	var watched []*link.Peer
	for _, node := range o.local.nodes {
		if node != o.self {
			watched = append(watched, o.getPeer(node))
		}
	}
	position := o.computeRangeMiddle()
	for _, step := range directions {
		live, unreachable := o.sites.ring.listAdjacent(o.local.ringID, step, neighbourCount)
		for _, site := range append(live, unreachable...) {
			rangeNode := site.selectNode(position, func(*Node) bool { return true })
			watched = appendUnique(watched, o.getPeer(rangeNode), o.RangePeer(site, position))
		}
	}
	for _, peer := range watched {
		if !slices.Contains(t.watched, peer) {
			peer.Watch()
		}
	}
	for _, peer := range t.watched {
		if !slices.Contains(watched, peer) {
			peer.Unwatch()
		}
	}
	t.watched = watched
}
