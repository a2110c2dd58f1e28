package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// The score adds the square of any latency above noticeableLatency, divided by penaltyDivisor.
	noticeableLatency, penaltyDivisor = 120 * time.Millisecond, 25 * time.Millisecond
	// The slowest outlierShare of the people add no more of that than the next, so that they do not slow a large team.
	outlierShare = 0.3
	// localRadius is the RTT within which all editors must be for only nearby sites to be scored.
	localRadius         = 15 * time.Millisecond
	localCandidateCount = 8
)

// weightedSite is an entry site with the weight of its editors.
type weightedSite struct {
	*overlay.Site
	demand *entry
	weight float64
}

// isUnfit reports whether an impairment keeps the site from owning its editors' documents.
func (s weightedSite) isUnfit() bool {
	impairment := s.GetImpairment()
	return impairment.IsUnstable || impairment.SyncDelay > 0 || s.HasImpairedNode() && !s.CanHost(overlay.Constraints{})
}

func sumWeights(entries []weightedSite) (sum float64) {
	for _, entry := range entries {
		sum += entry.weight
	}
	return sum
}

// candidate is a possible owner site. A lower cost is better.
type candidate struct {
	site *overlay.Site
	cost time.Duration
}

func (p *Placer) scoreSite(entries []weightedSite, owner *overlay.Site) time.Duration {
	latencies := make([]weightedLatency, 0, maxEntryCount)
	for _, entry := range entries {
		latencies = append(latencies, weightedLatency{float64(p.estimateLatency(entry.Site, owner)), entry.weight})
	}
	return combineLatencies(latencies)
}

// ComputeScore returns the score of an owner site at which the editors have ackLatencies. Placement minimises it.
func ComputeScore(ackLatencies []time.Duration) time.Duration {
	latencies := make([]weightedLatency, 0, maxEntryCount)
	for _, latency := range ackLatencies {
		latencies = append(latencies, weightedLatency{float64(latency), 1})
	}
	return combineLatencies(latencies)
}

// combineLatencies returns the average of the mean and the root mean square of latencies, which it sorts. The
// first keeps a document with a majority, and the second breaks the tie between equal regions. The longer the
// latencies, the more a penalty favours the editor who waits longest.
func combineLatencies(latencies []weightedLatency) time.Duration {
	var totalWeight, sum, squareSum float64
	for _, next := range latencies {
		totalWeight += next.weight
		sum += next.weight * next.latency
		squareSum += next.weight * next.latency * next.latency
	}
	mean, rootMeanSquare := sum/totalWeight, math.Sqrt(squareSum/totalWeight)
	return convertToLatency((mean+rootMeanSquare)/2 + computePenalty(latencies, totalWeight))
}

type weightedLatency struct {
	latency, weight float64
}

// computePenalty returns the mean penalty of latencies, which it sorts.
func computePenalty(latencies []weightedLatency, totalWeight float64) float64 {
	slices.SortFunc(latencies, func(a, b weightedLatency) int { return cmp.Compare(a.latency, b.latency) })
	var fasterWeight, excess, sum float64
	for _, next := range latencies {
		if fasterWeight < (1-outlierShare)*totalWeight {
			excess = max(0, next.latency-float64(noticeableLatency))
		}
		fasterWeight += next.weight
		sum += next.weight * excess * excess / float64(penaltyDivisor)
	}
	return sum / totalWeight
}

// convertToLatency returns the latency that has the given score if all editors see it. The penalty would
// otherwise inflate the gains that are compared with the cost of a move and with its thresholds.
func convertToLatency(score float64) time.Duration {
	const limit, divisor = float64(noticeableLatency), float64(penaltyDivisor)
	if score <= limit {
		return time.Duration(score)
	}
	return time.Duration(limit + divisor/2*(math.Sqrt(1+4*(score-limit)/divisor)-1))
}

// estimateLatency returns the ack latency of entry's edits at owner. It omits a delay of entry's uplink,
// which they pay once wherever the owner is, so that such a delay moves no document.
func (p *Placer) estimateLatency(entry, owner *overlay.Site) time.Duration {
	impairment := owner.GetImpairment()
	if owner == p.overlay.LocalSite() {
		impairment.SyncDelay = p.overlay.LocalNode().Impairment.SyncDelay
	}
	// The owner syncs while its follower answers.
	commitDuration := max(owner.ReplicaRTT()+impairment.UplinkDelay, impairment.SyncDelay)
	if entry == owner {
		return commitDuration - impairment.UplinkDelay
	}
	rtt, _ := p.estimateRTT(entry, owner)
	return rtt + impairment.UplinkDelay + commitDuration
}

// acceptsReplica reports whether a replica of group may move to site of its own accord.
func acceptsReplica(site *overlay.Site, group location.Group) bool {
	return canHost(site, group) && !site.GetImpairment().IsUnstable && !site.IsSpilling(location.Position(group.Key))
}

// estimateGain returns how much sooner the edits of entry are acknowledged by target than by this site.
func (p *Placer) estimateGain(entry, target *overlay.Site) time.Duration {
	return p.estimateLatency(entry, p.overlay.LocalSite()) - p.estimateLatency(entry, target)
}

// rankCandidates returns the other sites that can own the document, the best first.
func (t *tracker) rankCandidates(entries []weightedSite) []candidate {
	p, excludedSite, group := t.placer, t.takeExcludedSite(), t.replica.Group()
	isEligible := func(site *overlay.Site) bool { return site.Name() != excludedSite && acceptsReplica(site, group) }
	sites := p.overlay.NearestSites()
	sites = slices.Clone(sites[:min(len(sites), localCandidateCount)])
	local := p.overlay.LocalSite()
	switch {
	case len(entries) == 1 && isEligible(entries[0].Site) && !entries[0].HasImpairedNode():
		sites = nil
	case group.Residency != "":
		sites = p.listLabelledSites(group.Residency)
	case slices.ContainsFunc(entries, p.isDistant):
		sites = p.overlay.KnownSites()
	}
	for _, entry := range entries {
		if !slices.Contains(sites, entry.Site) {
			sites = append(sites, entry.Site)
		}
	}
	candidates := make([]candidate, 0, len(sites))
	for _, site := range sites {
		if site != local && (site.ReplicaRTT() > 0 || isEntrySite(entries, site)) && isEligible(site) {
			candidates = append(candidates, candidate{site, p.scoreSite(entries, site)})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(a.site.RingID(), b.site.RingID()))
	})
	return candidates
}

func (p *Placer) isDistant(entry weightedSite) bool {
	return p.overlay.EstimateRTT(p.overlay.LocalSite(), entry.Site) > localRadius
}

// areNear reports whether the sites with the names a and b are in one region.
func (p *Placer) areNear(a, b string) bool {
	first, second := p.overlay.PeekSite(a), p.overlay.PeekSite(b)
	if first == nil || second == nil {
		return false
	}
	rtt, _ := p.estimateRTT(first, second)
	return rtt <= localRadius
}

// areNeighbours is true if either site is unknown.
func (p *Placer) areNeighbours(a, b string) bool {
	first, second := p.overlay.PeekSite(a), p.overlay.PeekSite(b)
	if first == nil || second == nil {
		return true
	}
	rtt, _ := p.estimateRTT(first, second)
	return rtt <= localRadius+max(first.ReplicaRTT(), second.ReplicaRTT())
}

func isEntrySite(entries []weightedSite, site *overlay.Site) bool {
	return slices.ContainsFunc(entries, func(entry weightedSite) bool { return entry.Site == site })
}
