package overlay

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	exchangeTimeout = 3 * time.Second
	// exchangeRetryDelay follows a failed exchange with a site.
	exchangeRetryDelay = 100 * time.Millisecond
	// staleReportCount bounds the cached coordinates that one exchange renews.
	staleReportCount = 64
	// missingReportCount bounds the sites that one exchange adds to a site cache with free capacity. Clients
	// look for their nearest site among the cached ones.
	missingReportCount = 32
)

// queryKind is a set of the parts of a routing table that an exchange asks for. An exchange with
// the empty set only swaps announcements and measures the RTT.
type queryKind uint8

const (
	queryRing queryKind = 1 << iota
	queryNearest
	queryLongLinks
	queryStaleSites
)

// exchanger queries the routing tables of other nodes, and answers their queries.
type exchanger struct {
	overlay *Overlay
	env     *host.Environment
}

func listDigests(sites []*Site) []uint32 {
	digests := make([]uint32, len(sites))
	for index, site := range sites {
		digests[index] = site.digest
	}
	return digests
}

func getAnnouncementTime(site *Site) time.Duration { return site.announcedAt }

func (e *exchanger) buildQuery(kind queryKind) *wire.SiteQuery {
	o := e.overlay
	query := &wire.SiteQuery{Nearest: kind&queryNearest != 0}
	if kind&queryRing != 0 {
		query.RingPosition = new(o.local.ringID)
	}
	if kind&queryLongLinks != 0 {
		query.LongLinkIds = o.table.listIdealIDs()
	}
	if kind&queryStaleSites != 0 {
		query.StaleDigests = listDigests(takeFirst(sortSites(o.table.listCachedSites(), getAnnouncementTime), 2*staleReportCount))
	}
	switch {
	case kind == queryRing:
		query.KnownDigests = listDigests(o.sites.ring.listAround(o.local.ringID, true))
	case kind != 0:
		query.KnownDigests = listDigests(o.sites.ring)
		if o.IsJoined() {
			query.MissingCount = uint32(min(missingReportCount, max(0, o.config.SiteCacheSize-len(o.sites.ring))))
		}
	}
	return query
}

// exchangeWithSite starts an exchange with a node of site, unless one is in flight.
func (e *exchanger) exchangeWithSite(site *Site, kind queryKind) {
	if site.isExchanging {
		return
	}
	if delay := site.nextExchangeAt - e.env.Clock.Now(); delay > 0 {
		e.overlay.table.timer.RunWithin(delay)
		return
	}
	peer := e.selectPeer(site)
	if peer == nil {
		return
	}
	site.isExchanging = true
	e.exchangeWithPeer(peer, &wire.OverlayMessage{Query: e.buildQuery(kind)}, func(reply *wire.OverlayMessage, err error) {
		e.recordSuggestions(site, reply.GetSites())
		site.isExchanging = false
		if err != nil || site.isUnmeasured() {
			site.nextExchangeAt = e.env.Clock.Now() + exchangeRetryDelay
		}
		if err != nil || site.answered&kind != kind {
			e.overlay.table.scheduleRebuild()
		}
		if err == nil {
			site.answered |= kind
		}
	})
}

// recordSuggestions marks the sites that are near a near sender. Measuring them needs no coordinate,
// so it joins a region whose coordinates have converged in two separate clusters.
func (e *exchanger) recordSuggestions(sender *Site, reports []*wire.SiteReport) {
	for _, report := range reports {
		if site := e.overlay.sites.byName[report.Name]; report.NearSender && site != nil && slices.Contains(e.overlay.table.shortlist, sender) {
			site.isSuggested = true
		}
	}
}

// selectPeer returns the counterpart at a site that this node watches or replicates to.
// Elsewhere it prefers an open link, because counterparts change while a site's nodes start.
func (e *exchanger) selectPeer(site *Site) *link.Peer {
	o := e.overlay
	isReplicaSite := o.upkeep.phase == phaseJoined && slices.Contains(takeFirst(o.table.nearest, measuredCount), site)
	if !isReplicaSite && !slices.Contains(o.table.neighbours, site) {
		if node := site.selectNode(o.computeRangeMiddle(), (*Node).isConnected); node != nil {
			return node.peer
		}
	}
	return o.CounterpartPeer(site)
}

// exchangeWithPeer sends request with this node's announcement, and merges the reply before done.
func (e *exchanger) exchangeWithPeer(peer *link.Peer, request *wire.OverlayMessage, done func(*wire.OverlayMessage, error)) {
	o := e.overlay
	request.Announcement = o.announcer.buildAnnouncement(o.announcer.getPeerState(peer))
	peer.Call(wrapMessage(request), exchangeTimeout, func(message *wire.Message, err error) {
		reply := message.GetOverlay()
		if reply != nil {
			o.announcer.mergeAnnouncement(peer, reply.Announcement)
			o.sites.mergeReports(reply.Sites)
		}
		done(reply, err)
	})
}

func (e *exchanger) handleExchange(from *link.Peer, message *wire.Message, request *wire.OverlayMessage) {
	o := e.overlay
	o.sites.mergeReports(request.Sites)
	site := o.announcer.mergeAnnouncement(from, request.Announcement)
	if message.CallId == 0 {
		return
	}
	state := o.announcer.getPeerState(from)
	if request.Query == nil {
		// The caller has found that its copy of the local site's nodes differs.
		state.sentDigest = 0
	}
	reply := &wire.OverlayMessage{Announcement: o.announcer.buildAnnouncement(state), Sites: e.answerQuery(request.Query, site)}
	if site != nil && site.digest != request.Announcement.GetSiteDigest() {
		// This is how a new node learns the other nodes of its own site.
		reply.Sites = append(reply.Sites, o.sites.buildReport(site, nil))
	}
	from.Reply(message, wrapMessage(reply))
}

// answerQuery reports the sites that query selects. origin is nil if the query was routed.
func (e *exchanger) answerQuery(query *wire.SiteQuery, origin *Site) []*wire.SiteReport {
	o := e.overlay
	if query == nil {
		return nil
	}
	var sites, ownNearest []*Site
	if query.Successors {
		successors, _ := o.sites.ring.listAdjacent(o.local.ringID, clockwise, neighbourCount)
		sites = append([]*Site{o.local}, successors...)
	}
	if query.RingPosition != nil {
		sites = appendUnique(sites, o.sites.ring.listAround(*query.RingPosition, query.IncludeUnreachable)...)
	}
	if origin != nil {
		predict := func(site *Site) time.Duration { return predictRTT(origin, site) }
		sites = appendUnique(sites, o.sites.ring.selectHolders(origin, query.LongLinkIds, predict)...)
		if query.Nearest {
			ownNearest = o.table.selectLeading(o.table.nearest, shortlistCount, measuredDomainCount, (*Site).IsLive)
			sites = appendUnique(sites, ownNearest...)
			sites = appendUnique(sites, o.table.selectLeading(sortSites(o.sites.ring, predict), nearestCount+1, 0, (*Site).IsLive)...)
		}
	}
	sites = appendUnique(sites, e.listMissingSites(query)...)
	reports := make([]*wire.SiteReport, 0, len(sites))
	for _, site := range sites {
		if origin == nil || site != origin && site != o.local {
			report := o.sites.buildReport(site, query.KnownDigests)
			report.NearSender = slices.Contains(ownNearest, site)
			reports = append(reports, report)
		}
	}
	return append(reports, e.reportRecentSites(query.StaleDigests)...)
}

// listMissingSites starts at a random site, so that this node's outdated entries cannot fill every answer.
func (e *exchanger) listMissingSites(query *wire.SiteQuery) (missing []*Site) {
	if query.MissingCount == 0 {
		return nil
	}
	sites := e.overlay.sites.ring
	start := e.env.Random.IntN(len(sites))
	for _, site := range slices.Concat(sites[start:], sites[:start]) {
		if len(missing) < int(query.MissingCount) && site.IsLive() && !slices.Contains(query.KnownDigests, site.digest) {
			missing = append(missing, site)
		}
	}
	return missing
}

func (e *exchanger) reportRecentSites(digests []uint32) (reports []*wire.SiteReport) {
	if len(digests) == 0 {
		return nil
	}
	sites := slices.DeleteFunc(e.overlay.KnownSites(), func(site *Site) bool { return !slices.Contains(digests, site.digest) })
	for _, site := range sortSites(sites, getAnnouncementTime)[max(0, len(sites)-staleReportCount):] {
		reports = append(reports, e.overlay.sites.buildReport(site, digests))
	}
	return reports
}
