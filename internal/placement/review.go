package placement

import (
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// Above maxQueueingDelay, surveys would measure the congestion, and moves would add to it.
	maxQueueingDelay = 500 * time.Millisecond
	// minFollowGain is the least gain of an immediate move, and the most that any editor may lose by it.
	minFollowGain = 4 * time.Millisecond
	// An immediate move also gains at least the cost divided by followGainDivisor.
	followGainDivisor = 10
	// minDisplacedGain is the least gain for which a document moves after a failover without an edit.
	minDisplacedGain = 40 * time.Millisecond
	// minUnmeasuredGain exceeds the error of coordinates between nearby entry sites.
	minUnmeasuredGain = 20 * time.Millisecond
	// maxSessionlessFollowBytes is the largest document that a few requests move immediately.
	maxSessionlessFollowBytes = 1 << 20

	// A gain below minGain, or below minRelativeGain of the cost, is measurement noise.
	minGain         = 750 * time.Microsecond
	minRelativeGain = 0.03
	// minEditCount edits precede any survey or move that is not immediate.
	minEditCount = 8
	// An editor that has opened a document is expected to send expectedEditsPerEditor edits, once the
	// editors have been the same for openPeriod.
	expectedEditsPerEditor = 32
	openPeriod             = 2 * time.Second

	// The cost of a move, in the latency that it must already have been able to save.
	baseMoveCost    = 50 * time.Millisecond
	moveCostRTTs    = 2
	moveCostPerByte = 250 * time.Nanosecond

	// A review with several entry sites may score every site. A busy node's clients keep changing sites, and each change asks for one (I10).
	busyReviewInterval = 10 * time.Second

	busyRetryDelay    = 250 * time.Millisecond
	maxCongestedDelay = 10 * time.Second
)

func (t *tracker) reviewPlacement() {
	p, now := t.placer, t.placer.env.Clock.Now()
	t.removeExpired(now)
	if now < t.arrivalDeadline {
		t.heldUntil = 0
	}
	switch {
	case t.replica.Configuration().Deleted || t.deferUntil(max(t.notBefore, t.heldUntil)):
	case t.isMoving: // Thousands of moves may wait for one target, and the end of each schedules its review.
	case !p.migrator.CanMove(t.replica):
		t.scheduleReview(busyRetryDelay)
	case p.links.GetDelay() > maxQueueingDelay:
		t.scheduleReview(reviewInterval)
	case !p.followsEditors():
		t.returnToRequiredSite()
	case len(t.entries) > 1 && p.env.Admission.IsBusy() && t.deferUntil(t.nextBusyReviewAt):
	default:
		t.isStable, t.nextBusyReviewAt = true, now+busyReviewInterval
		t.reviewOwner()
		if p.migrator.CanMove(t.replica) && now >= t.notBefore {
			t.reviewFollowers()
		}
		for _, e := range t.entries {
			e.newEditCount = 0
		}
	}
}

// reviewOwner moves the document at once if its editors have left, and otherwise once the latency
// that a better site would have saved reaches the cost of the move.
func (t *tracker) reviewOwner() {
	p, entries := t.placer, t.weighEntries()
	if len(entries) == 0 || len(entries) == 1 && entries[0].Site == p.overlay.LocalSite() && !entries[0].HasImpairedNode() {
		t.ownerSaving = 0
		return
	}
	candidates, isHandoffPending := t.listCandidates(entries)
	localCost := p.scoreSite(entries, p.overlay.LocalSite())
	candidates, needsPersistence := t.restrictCandidates(entries, candidates, localCost)
	target := p.chooseTarget(entries, candidates, localCost)
	if target != nil && target.cost < localCost && t.deferUntil(t.getReturnDeadline(target.site, localCost-target.cost)) {
		return
	}
	// The document will move again when the entry site has recovered, so a small gain would not last.
	if target != nil && localCost-target.cost < localRadius && slices.ContainsFunc(entries, weightedSite.isUnfit) {
		target = nil
	}
	if target != nil && !needsPersistence && t.haveEditorsLeft(entries, *target, localCost) {
		if !t.deferUntil(t.computeFollowTime(localCost - target.cost)) {
			t.startMove(target.site, wire.MoveReason_MOVE_REASON_EDITORS_LEFT, localCost-target.cost)
		}
		return
	}
	expectedEditCount := t.countExpectedEdits(entries)
	hasDemand := t.editCount+expectedEditCount >= minEditCount
	if t.surveyCount == 0 && len(candidates) > 0 && (hasDemand || t.haveEditorsLeft(entries, candidates[0], localCost)) &&
		t.startSurvey(entries, candidates) {
		t.scheduleReview(stableReviewInterval)
		return
	}
	t.isStable = t.editCount >= minEditCount && !isHandoffPending
	if target == nil || !t.justifiesOwnerMove(localCost-target.cost, localCost, needsPersistence) {
		t.ownerSaving = 0
		if t.surveyCount == 0 && t.isStable {
			t.settledDigest, t.gainSince = t.peopleDigest, 0
		}
		return
	}
	t.isStable = false
	gain := localCost - target.cost
	if needsPersistence && !t.hasGainPersisted() {
		return
	}
	t.ownerSaving += gain * time.Duration(t.countGainingEdits(entries, target.site))
	if t.surveyCount == 0 && hasDemand && t.ownerSaving+gain*time.Duration(expectedEditCount) >= t.computeMoveCost(target.site) {
		t.startMove(target.site, wire.MoveReason_MOVE_REASON_SAVING, gain)
	}
}

// listCandidates returns the sites that the document may move to, the best first. While some entry sites
// may have handed off to others, a site between them would be right only if they have not. So the
// only candidate is then the one that is best for the others, unless the document has to escape an impairment.
func (t *tracker) listCandidates(entries []weightedSite) (candidates []candidate, isHandoffPending bool) {
	p, w := t.placer, t.newWeigher(0)
	remaining := slices.DeleteFunc(slices.Clone(entries), func(entry weightedSite) bool { return w.mayHaveHandedOff(entry.demand) })
	if len(remaining) == len(entries) || len(remaining) == 0 || p.overlay.LocalSite().HasImpairedNode() {
		isSilent := func(entry weightedSite) bool { return !entry.demand.hasTyped }
		return t.rankCandidates(entries), slices.ContainsFunc(entries, isSilent) && slices.ContainsFunc(entries, p.isDistant)
	}
	candidates = t.rankCandidates(remaining)
	if len(candidates) == 0 || candidates[0].cost >= p.scoreSite(remaining, p.overlay.LocalSite()) {
		return nil, true
	}
	return []candidate{{candidates[0].site, p.scoreSite(entries, candidates[0].site)}}, true
}

// getReturnDeadline returns until when a move to target waits for people who may be reconnecting. Those
// of a site that is cut off may return anywhere in its region, so a move waits for them only if it leaves
// that region, or if it is elsewhere and gains little.
func (t *tracker) getReturnDeadline(target *overlay.Site, gain time.Duration) (deadline time.Duration) {
	p, w := t.placer, t.newWeigher(0)
	for _, e := range t.entries {
		site, waitDeadline := p.overlay.PeekSite(e.site), w.getWaitDeadline(e)
		if site == nil || w.now >= waitDeadline {
			continue
		}
		if !e.isCutOff || p.estimateGain(site, target) < -localRadius || gain < localRadius && !p.areNear(e.site, target.Name()) {
			deadline = max(deadline, waitDeadline)
		}
	}
	return deadline
}

// countExpectedEdits returns the edits that count toward a move before they happen. A burst ends
// before the move that it pays for, so distant editors would otherwise wait longest for their first
// burst. The result is 0 while the only connected editors who have typed are near this site.
func (t *tracker) countExpectedEdits(entries []weightedSite) int {
	p := t.placer
	hasTypist := func(isDistant bool) bool {
		return slices.ContainsFunc(entries, func(entry weightedSite) bool {
			return p.isDistant(entry) == isDistant && entry.demand.hasConnectedTypist()
		})
	}
	isSessionless := func(entry weightedSite) bool { return !entry.demand.hasSessions() }
	if t.isFailover || !slices.ContainsFunc(entries, p.isDistant) || hasTypist(false) && !hasTypist(true) ||
		slices.ContainsFunc(entries, isSessionless) || t.wasMovedFor(entries) || t.deferUntil(t.changedAt+openPeriod) {
		return 0
	}
	return int(expectedEditsPerEditor * sumWeights(entries))
}

// wasMovedFor reports whether the same entry sites brought the document to this site.
func (t *tracker) wasMovedFor(entries []weightedSite) bool {
	history := readHistory(t.replica)
	return history.TargetSite == t.placer.env.Self.Site && history.EntryDigest == t.computeEntryDigest(entries)
}

// chooseTarget returns the best candidate whose cost is certain enough to act on, or nil.
func (p *Placer) chooseTarget(entries []weightedSite, candidates []candidate, localCost time.Duration) *candidate {
	for index, listed := range candidates {
		if p.isMeasured(entries, listed.site) ||
			isEntrySite(entries, listed.site) && localCost-listed.cost >= max(minUnmeasuredGain, listed.cost/2) {
			return &candidates[index]
		}
		if len(entries) == 1 {
			// The only entry site is full. A survey will name its nearest sites.
			break
		}
	}
	return nil
}

// haveEditorsLeft reports whether target is clearly better and no editor has a reason to stay.
func (t *tracker) haveEditorsLeft(entries []weightedSite, target candidate, localCost time.Duration) bool {
	p := t.placer
	if localCost-target.cost < max(minFollowGain, localCost/followGainDivisor) ||
		!t.hasSessions() && t.replica.StateMachine().SizeBytes() > maxSessionlessFollowBytes {
		return false
	}
	// A failed site displaces all its editors at once, and they soon return. Idle documents wait for that.
	if t.isFailover && t.editCount == 0 && localCost-target.cost < minDisplacedGain && !t.canReturnTo(target.site) {
		return false
	}
	// The same editors brought the document here, so only measurements have changed, for example
	// with the owner's load. Such a move must be paid for, or the document would bounce.
	if t.wasMovedFor(entries) {
		return false
	}
	return !slices.ContainsFunc(entries, func(entry weightedSite) bool { return p.estimateGain(entry.Site, target.site) < -minFollowGain })
}

// computeFollowTime returns when an immediate move may start. A session may be about to close, so it
// waits while the links are congested, and if the gain is small, while the node is short of CPU.
func (t *tracker) computeFollowTime(gain time.Duration) time.Duration {
	clock := t.placer.env.Clock
	if t.placer.links.GetDelay() >= admission.BusyDelay {
		return min(clock.Now()+busyRetryDelay, t.changedAt+maxCongestedDelay)
	}
	if gain < minDisplacedGain && t.placer.env.Admission.GetDelay(admission.Move) > minFollowGain {
		return t.changedAt + reviewInterval
	}
	return 0
}

// canReturnTo reports whether site lost the document in the failover and has recovered since.
func (t *tracker) canReturnTo(site *overlay.Site) bool {
	if site.Name() != t.previousSite {
		return false
	}
	peer := t.placer.findUsualHost(t.replica.Group(), site)
	isRecovering := peer == nil || peer.IsRecovering()
	if isRecovering {
		t.scheduleReview(reviewInterval)
	}
	return !isRecovering
}

func (t *tracker) isSignificant(gain, cost time.Duration) bool {
	return float64(gain) >= max(float64(minGain), minRelativeGain*float64(cost))*(1+t.countReversals())
}

// countGainingEdits counts only the new edits that target would have acknowledged sooner, so
// editors that do not type never take a document from one who does.
func (t *tracker) countGainingEdits(entries []weightedSite, target *overlay.Site) (count int) {
	for _, entry := range entries {
		if t.placer.estimateGain(entry.Site, target) > 0 {
			count += entry.demand.newEditCount
		}
	}
	return count
}

func (t *tracker) computeMoveCost(target *overlay.Site) time.Duration {
	ring := t.placer.overlay
	cost := baseMoveCost + moveCostRTTs*ring.EstimateRTT(ring.LocalSite(), target) +
		moveCostPerByte*time.Duration(t.replica.StateMachine().SizeBytes())
	return time.Duration(float64(cost) * math.Pow(reversalBase, t.countReversals()))
}
