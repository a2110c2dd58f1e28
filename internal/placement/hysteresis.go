package placement

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A document with distant editors is settled once it is at the best site for its present people. Many
// sites then score almost alike, and whatever makes another one better is a change of the network, or of
// the sites at which the same people connect. Most such changes are soon undone.
const (
	// An urgent move gains minUrgentGain of the cost, and no editor loses more than maxUrgentLoss by it.
	minUrgentGain = 0.25
	maxUrgentLoss = 2 * localRadius
	// Any other move of a settled document must have gained minSettledGain throughout persistencePeriod.
	minSettledGain    = 0.1
	persistencePeriod = 35 * time.Second
	// Once the editors have been the same for driftPeriod, every real gain has had time to pay for its
	// move. A new one below minUrgentGain comes from drifting RTTs.
	driftPeriod = 30 * time.Minute
)

// hysteresis records for which people a document is settled.
type hysteresis struct {
	peopleDigest, settledDigest uint32
	// gainSince is when the reviews of the settled document began to find a better site, or 0.
	gainSince time.Duration
	// Until regroupDeadline, the people who appear after a failover are probably those from before it.
	regroupDeadline time.Duration
}

func hasRisenRTT(entries []weightedSite) bool {
	return slices.ContainsFunc(entries, weightedSite.HasRisenRTT)
}

// isSettled also holds while an RTT to the editors has just risen, because a gain then comes from the network too.
func (t *tracker) isSettled(entries []weightedSite) bool {
	return (t.peopleDigest == t.settledDigest || hasRisenRTT(entries)) && slices.ContainsFunc(entries, func(entry weightedSite) bool {
		return t.placer.overlay.EstimateRTT(entries[0].Site, entry.Site) > maxUrgentLoss
	})
}

// restrictCandidates returns, for a settled document, only the urgent candidates if there are any.
// Otherwise it returns all, and whether their gain must persist.
func (t *tracker) restrictCandidates(entries []weightedSite, candidates []candidate, localCost time.Duration) (_ []candidate, needsPersistence bool) {
	p := t.placer
	if p.env.Clock.Now() < t.regroupDeadline {
		t.settledDigest = t.peopleDigest
	}
	if !t.isSettled(entries) {
		t.gainSince = 0
		return candidates, false
	}
	// A delay that no site has published may be one flap of a link, or may come from the document's own load.
	hasTraveller := p.env.Clock.Now() < t.arrivalDeadline+reconnectPeriod && !hasRisenRTT(entries)
	if !t.isFailover && !hasTraveller && !p.overlay.LocalSite().HasImpairedNode() {
		return candidates, true
	}
	urgent := slices.DeleteFunc(slices.Clone(candidates), func(listed candidate) bool {
		return float64(localCost-listed.cost) < minUrgentGain*float64(localCost) ||
			slices.ContainsFunc(entries, func(entry weightedSite) bool { return p.estimateGain(entry.Site, listed.site) < -maxUrgentLoss })
	})
	if len(urgent) > 0 {
		return urgent, false
	}
	return candidates, true
}

// hasGainPersisted notes that a review has found a better site, and reports whether the reviews have done
// so for long enough. Repeated reversals extend that time, so links that flap slowly also stop moving it.
func (t *tracker) hasGainPersisted() bool {
	now := t.placer.env.Clock.Now()
	t.gainSince = cmp.Or(t.gainSince, now)
	return float64(now-t.gainSince) >= float64(persistencePeriod)*math.Pow(reversalBase, max(0, t.countReversals()-1))
}

// justifiesOwnerMove reports whether gain is large enough to count toward the cost of a move.
func (t *tracker) justifiesOwnerMove(gain, cost time.Duration, isSettled bool) bool {
	var minShare float64
	if t.hasSessions() && t.placer.env.Clock.Now()-t.changedAt > driftPeriod {
		minShare = minUrgentGain
	} else if isSettled {
		minShare = minSettledGain
	}
	return t.isSignificant(gain, cost) && float64(gain) >= minShare*float64(cost)
}
