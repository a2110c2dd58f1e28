package overlay

import (
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

const (
	searchTimeout = 5 * time.Second
	// maxBackgroundLookups bounds the lookups that FindSite starts in one searchTimeout.
	maxBackgroundLookups = 32
)

// siteSearch finds sites that the routing table lacks.
type siteSearch struct {
	overlay *Overlay
	// resolving holds the site names for which FindSite has recently started a lookup.
	resolving map[string]bool
}

// FindSite returns the site with the given name, or nil if it is unknown. A miss starts a lookup,
// so a later call may succeed. The site of a peer that has sent a message is always found.
func (o *Overlay) FindSite(name string) *Site {
	if site := o.sites.byName[name]; site != nil {
		site.usedAt = o.env.Clock.Now()
		return site
	}
	if name != "" && !o.search.resolving[name] && len(o.search.resolving) < maxBackgroundLookups && !o.sites.isExcluded(&wire.Node{Site: name}) {
		o.search.resolving[name] = true
		o.env.Clock.AfterFunc(searchTimeout, func() { delete(o.search.resolving, name) })
		o.search.fetchSuccessors(ComputeRingID(name), func([]*Site, error) {})
	}
	for _, peer := range o.links.Peers() {
		if peer.Node().Site == name && peer.BootID() != 0 && !o.sites.isExcluded(peer.Node()) {
			return o.sites.registerPeer(peer)
		}
	}
	return nil
}

// PeekSite is FindSite without side effects: it reads only the routing table and the site cache.
func (o *Overlay) PeekSite(name string) *Site { return o.sites.byName[name] }

// ResolveSite finds a live site by name anywhere on the ring, and calls done in a later event.
func (o *Overlay) ResolveSite(name string, done func(*Site, error)) {
	o.search.fetchSuccessors(ComputeRingID(name), func(sites []*Site, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case len(sites) == 0 || sites[0].name != name:
			done(nil, fmt.Errorf("site %q does not exist or is unreachable", name))
		default:
			done(sites[0], nil)
		}
	})
}

// PeekOrResolveSite is ResolveSite, except that it passes a known site, live or not, to done at once.
func (o *Overlay) PeekOrResolveSite(name string, done func(*Site, error)) {
	if site := o.PeekSite(name); site != nil {
		done(site, nil)
	} else {
		o.ResolveSite(name, done)
	}
}

// FindSuccessors returns the live sites clockwise from position, in order. It returns enough to
// host a home shard, or every live site if the cluster has too few failure domains.
func (o *Overlay) FindSuccessors(position uint64, done func([]*Site, error)) {
	o.search.extendSuccessors(nil, position, done)
}

func (s *siteSearch) extendSuccessors(found []*Site, position uint64, done func([]*Site, error)) {
	s.fetchSuccessors(position, func(sites []*Site, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		if len(sites) > 1 && sites[1].ringID-position < sites[0].ringID-position {
			// The closest site precedes position.
			sites = sites[1:]
		}
		previousCount := len(found)
		for _, site := range sites {
			if findByName(found, site.name) == nil {
				found = append(found, site)
			}
		}
		if len(found) == previousCount || countHostDomains(found) >= location.ShardVoterCount {
			done(found, nil)
			return
		}
		s.extendSuccessors(found, found[len(found)-1].ringID, done)
	})
}

// fetchSuccessors returns the live site closest to position, and then its live successors.
func (s *siteSearch) fetchSuccessors(position uint64, done func([]*Site, error)) {
	known := s.overlay.sites.ring.listAround(position-1, false)
	query := &wire.SiteQuery{Successors: true, KnownDigests: listDigests(known)}
	s.overlay.Route(position, wrapMessage(&wire.OverlayMessage{Query: query}), searchTimeout, func(reply *wire.Message, _ int, err error) {
		var sites []*Site
		for _, report := range reply.GetOverlay().GetSites() {
			site := s.overlay.sites.mergeReport(report)
			if site == nil {
				// The site was evicted after the query had listed it as known.
				site = findByName(known, report.Name)
			}
			sites = appendUnique(sites, site)
		}
		done(sites, err)
	})
}

func findByName(sites []*Site, name string) *Site {
	if index := slices.IndexFunc(sites, func(site *Site) bool { return site.name == name }); index >= 0 {
		return sites[index]
	}
	return nil
}

func countHostDomains(sites []*Site) int {
	domains := map[string]bool{}
	for _, site := range sites {
		if site.CanHost(Constraints{}) {
			domains[site.failureDomain] = true
		}
	}
	return len(domains)
}
