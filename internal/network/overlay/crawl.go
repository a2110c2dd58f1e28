package overlay

import (
	"cmp"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

const (
	crawlConcurrency  = 128
	crawlAttemptCount = 4
)

// crawl asks every site for its part of the ring.
type crawl struct {
	overlay       *Overlay
	seen          map[string]bool
	queue         []*Site
	inFlightCount int
	reached       []*Site
	unreachable   []*Site
	done          func(reached, unreachable []*Site)
}

// CrawlSites crawls the whole ring. It returns the sites that answered, the local one included, and
// those that some node remembers but that did not answer, both sorted by ring ID.
func (o *Overlay) CrawlSites(done func(reached, unreachable []*Site)) {
	current := &crawl{overlay: o, seen: map[string]bool{o.local.name: true}, reached: []*Site{o.local}, done: done}
	o.env.Clock.AfterFunc(0, current.visitSites)
}

// visitSites queues the known sites that the crawl has not seen, and starts queries for them.
func (c *crawl) visitSites() {
	for _, site := range c.overlay.sites.ring {
		if !c.seen[site.name] {
			c.seen[site.name] = true
			c.queue = append(c.queue, site)
		}
	}
	for len(c.queue) > 0 && c.inFlightCount < crawlConcurrency {
		site := c.queue[0]
		c.queue = c.queue[1:]
		c.querySite(site, crawlAttemptCount)
	}
	if c.inFlightCount == 0 {
		compareRingIDs := func(a, b *Site) int { return cmp.Compare(a.ringID, b.ringID) }
		slices.SortFunc(c.reached, compareRingIDs)
		slices.SortFunc(c.unreachable, compareRingIDs)
		c.done(c.reached, c.unreachable)
	}
}

func (c *crawl) querySite(site *Site, remainingAttempts int) {
	peer := c.overlay.CounterpartPeer(site)
	if peer == nil || remainingAttempts == 0 {
		if len(site.nodes) > 0 {
			c.unreachable = append(c.unreachable, site)
		}
		return
	}
	known := slices.DeleteFunc(c.overlay.sites.ring.listAround(site.ringID, true), func(other *Site) bool { return !c.seen[other.name] })
	query := &wire.SiteQuery{RingPosition: new(site.ringID), IncludeUnreachable: true, KnownDigests: listDigests(known)}
	c.inFlightCount++
	c.overlay.exchanger.exchangeWithPeer(peer, &wire.OverlayMessage{Query: query}, func(_ *wire.OverlayMessage, err error) {
		c.inFlightCount--
		if err != nil {
			c.querySite(site, remainingAttempts-1)
		} else {
			c.reached = append(c.reached, cmp.Or(c.overlay.sites.byName[site.name], site))
		}
		c.visitSites()
	})
}
