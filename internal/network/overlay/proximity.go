package overlay

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/bivane/fabric/internal/network/coordinate"
)

const (
	nearestCount = 48
	// The first measuredCount nearest sites, and the nearest site of each of measuredDomainCount
	// other failure domains, are chosen by measured RTT.
	measuredCount       = 8
	measuredDomainCount = 6
	// The shortlist is longer than the measured set, because coordinates misorder sites.
	shortlistCount       = 14
	shortlistDomainCount = 8
	// innerHintCount exceeds 1, because two nearby sites share only about half of their nearest 8.
	innerHintCount = 3
	// unknownRTT stands for the RTT to a site with neither a measurement nor a coordinate.
	unknownRTT = 300 * time.Millisecond
	// convergedError is the coordinate error below which a prediction is taken at face value.
	convergedError = 0.3
	// A measurement is trusted when it spans trustedBucketCount seconds, so that one load spike
	// cannot hide a near site, and until it is measurementLifetime old.
	trustedBucketCount  = 3
	measurementLifetime = 2 * time.Minute
)

// NearestSites returns up to 48 other sites, nearest first. The first 8 live ones, and the nearest
// of 6 other failure domains, are ordered by measured RTT. Unreachable sites keep their rank.
func (o *Overlay) NearestSites() []*Site { return o.table.nearest }

// HintHolders returns the innerHintCount live sites closest to position on the ring among the local
// site and its nearest 8, and then, if it is another one, the closest among its nearest 48.
func (o *Overlay) HintHolders(position uint64) []*Site {
	inner, outer := append(make([]*Site, 0, innerHintCount+1), o.local), o.local
	for index, site := range o.table.nearest {
		if isCloser(site, outer, position) && site.IsLive() {
			outer = site
		}
		if index < measuredCount && site.IsLive() {
			rank := sort.Search(len(inner), func(rank int) bool { return isCloser(site, inner[rank], position) })
			inner = slices.Insert(inner, rank, site)[:min(len(inner)+1, innerHintCount)]
		}
	}
	return appendUnique(inner, outer)
}

// EstimateRTT returns the measured RTT if one site is the local one and the other has been
// measured, and the distance between their coordinates otherwise.
func (o *Overlay) EstimateRTT(a, b *Site) time.Duration {
	if b == o.local {
		a, b = b, a
	}
	switch {
	case a.ringID == b.ringID:
		return 0
	case a == o.local && b.isMeasured():
		rtt, _ := b.filter.RTT()
		return rtt
	case a.coordinate == coordinate.Origin() || b.coordinate == coordinate.Origin():
		return unknownRTT
	default:
		return a.coordinate.EstimateRTT(b.coordinate)
	}
}

// predictRTT is the distance between two sites' coordinates, plus a penalty while either has not
// converged. Without it, all the sites that have just started at the origin would look near.
func predictRTT(a, b *Site) time.Duration {
	excessError := max(0, a.coordinate.Error-convergedError, b.coordinate.Error-convergedError)
	return a.coordinate.EstimateRTT(b.coordinate) + time.Duration(excessError*float64(unknownRTT))
}

func compareRTT(a, b *Site) int {
	return cmp.Or(cmp.Compare(a.rtt, b.rtt), cmp.Compare(a.ringID, b.ringID))
}

// sortSites returns a copy of sites in ascending order of getKey.
func sortSites(sites []*Site, getKey func(*Site) time.Duration) []*Site {
	type keyedSite struct {
		key  time.Duration
		site *Site
	}
	keyed := make([]keyedSite, len(sites))
	for index, site := range sites {
		keyed[index] = keyedSite{getKey(site), site}
	}
	slices.SortFunc(keyed, func(a, b keyedSite) int { return cmp.Compare(a.key, b.key) })
	sorted := make([]*Site, len(sites))
	for index, entry := range keyed {
		sorted[index] = entry.site
	}
	return sorted
}

// selectLeading returns the first siteCount accepted sites, and the first accepted site of each of
// domainCount other failure domains, in the order of sites.
func (t *table) selectLeading(sites []*Site, siteCount, domainCount int, accept func(*Site) bool) []*Site {
	var selected []*Site
	domains := []string{t.overlay.local.failureDomain}
	for _, site := range sites {
		isNewDomain := len(domains) <= domainCount && !slices.Contains(domains, site.failureDomain)
		if (isNewDomain || len(selected) < siteCount) && accept(site) {
			selected = append(selected, site)
			if isNewDomain {
				domains = append(domains, site.failureDomain)
			}
		}
	}
	return selected
}

func (t *table) selectNearest() {
	o := t.overlay
	byRTT := slices.DeleteFunc(o.KnownSites(), func(site *Site) bool { return site == o.local })
	for _, site := range byRTT {
		if site.isMeasured() {
			site.rtt, _ = site.filter.RTT()
		} else {
			site.rtt = predictRTT(o.local, site)
		}
	}
	slices.SortFunc(byRTT, compareRTT)
	t.byRTT = byRTT

	// An unmeasured site ranks after the measured set, whatever its coordinate says.
	nearest := t.selectLeading(byRTT, measuredCount, measuredDomainCount, func(site *Site) bool {
		return site.isMeasured() && site.IsLive()
	})
	var measuredRadius time.Duration
	if len(nearest) > 0 {
		measuredRadius = nearest[len(nearest)-1].rtt
	}
	for index := 0; index < len(byRTT) && len(nearest) < nearestCount; index++ {
		nearest = appendUnique(nearest, byRTT[index])
	}
	t.nearest = sortSites(nearest, func(site *Site) time.Duration {
		if site.isUnmeasured() {
			return max(site.rtt, measuredRadius+1)
		}
		return site.rtt
	})
	replicaRTT := time.Duration(math.MaxInt64)
	for _, site := range t.nearest {
		if site.isMeasured() && site.rtt < replicaRTT && site.failureDomain != o.local.failureDomain && site.CanHost(Constraints{}) {
			replicaRTT = min(replicaRTT, site.rtt+site.GetImpairment().GetFollowerDelay())
			o.local.replicaRTT = replicaRTT
		}
	}
}

func (t *table) isMeasurementTrusted(site *Site) bool {
	return site.isMeasured() && site.filter.BucketCount() >= trustedBucketCount &&
		t.env.Clock.Now()-site.filter.UpdatedAt() < measurementLifetime
}

func (t *table) listSuggested() []*Site {
	return slices.DeleteFunc(slices.Clone(t.byRTT), func(site *Site) bool {
		return !site.isSuggested || site.isMeasured() || !site.IsLive()
	})
}

// listShortlist returns the live sites that may be among the nearest, and so must be measured.
func (t *table) listShortlist() []*Site {
	candidates := sortSites(t.byRTT, func(site *Site) time.Duration {
		if site.isUnmeasured() || t.isMeasurementTrusted(site) {
			return site.rtt
		}
		return min(site.rtt, predictRTT(t.overlay.local, site))
	})
	return t.selectLeading(candidates, shortlistCount, shortlistDomainCount, (*Site).IsLive)
}

// EstimateQuorumRTT returns how long owner, which is one of voters, waits for a majority of them. A nil
// voter is an unknown site.
func (o *Overlay) EstimateQuorumRTT(owner *Site, voters []*Site) time.Duration {
	rtts := make([]time.Duration, len(voters))
	for index, voter := range voters {
		rtts[index] = unknownRTT
		if voter != nil {
			rtts[index] = o.EstimateRTT(owner, voter)
		}
	}
	slices.Sort(rtts)
	return rtts[len(rtts)/2]
}
