package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// Edits cause a review within reviewInterval, or within stableReviewInterval if the last one
	// found nothing to gain. An idle document has no timer.
	reviewInterval       = time.Second
	stableReviewInterval = 5 * time.Second
	// takeoverDelay lets the subscribers of every region reach a new owner before it decides.
	takeoverDelay = 1500 * time.Millisecond
	// closedDemandCount bounds the closed documents whose sessionless writers are remembered.
	closedDemandCount = 4096
)

// tracker decides the moves of one owned document.
type tracker struct {
	demand
	hysteresis
	placer  *Placer
	replica *replication.Replica
	timer   *host.Timer

	// No move starts before notBefore, nor before heldUntil unless a new editor has arrived.
	notBefore, heldUntil time.Duration
	// ownerSaving and replicaSaving are the latency that edits would have saved at a better owner
	// site and with better followers.
	ownerSaving, replicaSaving time.Duration
	editCount                  int
	// nextBusyReviewAt is busyReviewInterval after the last review.
	nextBusyReviewAt time.Duration
	// surveyCount is the number of unanswered surveys.
	surveyCount int
	// failureCount moves in a row have failed, the last one to failedSite.
	failureCount int
	failedSite   string
	// previousSite is the site of the previous owner.
	previousSite string
	// isFailover is set if this ownership began with a failover.
	isFailover bool
	// isStable is set if the last review had enough edits to judge by, and found nothing to gain.
	isStable bool
	// isMoving is set from the start of this tracker's move until its end.
	isMoving bool
}

// HandleOwnershipStart notes that this node has become the owner of a document. After a move
// or a failover, the subscribers have yet to find it.
func (p *Placer) HandleOwnershipStart(replica *replication.Replica, previousSite string, isMove, isFailover bool) {
	if site, _ := p.findRequiredSite(replica.Group()); site == "" && !p.followsEditors() {
		return
	}
	t := &tracker{placer: p, replica: replica, previousSite: previousSite, isFailover: isFailover}
	t.timer = p.env.Clock.NewTimer(t.reviewPlacement)
	p.trackers[replica] = t
	if isMove || isFailover {
		t.notBefore = p.env.Clock.Now() + takeoverDelay
	} else {
		t.demand, _ = p.closedDemand.Peek(replica.Key())
	}
	p.closedDemand.Remove(replica.Key())
	t.areNeighbours = p.areNeighbours
	t.restoreHistory()
}

// HandleOwnershipStop forgets a document that this node no longer owns.
func (p *Placer) HandleOwnershipStop(replica *replication.Replica) {
	t := p.trackers[replica]
	if t == nil {
		return
	}
	t.timer.Stop()
	delete(p.trackers, replica)
	// The document of a slow writer closes between its requests.
	t.entries = slices.DeleteFunc(t.entries, func(e *entry) bool { return e.requestCount == 0 || e.hasSessions() })
	if len(t.entries) > 0 {
		p.closedDemand.Add(replica.Key(), t.demand)
	}
}

// HandleEdits notes the edits that entered at entrySite.
func (p *Placer) HandleEdits(replica *replication.Replica, entrySite string, edits *wire.Append) {
	t := p.trackers[replica]
	if t == nil || edits.IsBot {
		return
	}
	t.editCount += len(edits.Edits)
	if edits.NeedsHead && t.editCount == len(edits.Edits) {
		return // One of many writers, whose session subscribes if it lasts.
	}
	switch hasChanged := t.recordEdits(entrySite, edits, p.env.Clock.Now()); {
	case t.hasOnlyLocalOpen():
	case hasChanged:
		t.timer.RunWithin(0)
	case t.isStable:
		t.timer.RunWithin(stableReviewInterval)
	default:
		t.timer.RunWithin(reviewInterval)
	}
}

// HandleEditorChange notes that the subscribers of an owned document have changed.
func (p *Placer) HandleEditorChange(replica *replication.Replica) {
	t := p.trackers[replica]
	if t == nil {
		return
	}
	reports := map[*entry]*wire.Interest{}
	p.editors.VisitEditors(replica.Key(), func(peer *link.Peer, report *wire.Interest) {
		e := t.getEntry(peer.Node().Site)
		// Two nodes of a site subscribe while its ranges change.
		if other := reports[e]; other != nil {
			report.EditorCount += other.EditorCount
			report.VisiblePeople = slices.Concat(report.VisiblePeople, other.VisiblePeople)
			report.HiddenPeople = slices.Concat(report.HiddenPeople, other.HiddenPeople)
		}
		reports[e] = report
	})
	for _, e := range t.entries {
		if t.setEditors(e, reports[e], p.env.Clock.Now()) && !t.hasOnlyLocalOpen() {
			t.timer.RunWithin(0)
		}
	}
}

// hasOnlyLocalOpen reports whether the document has had at most one edit, and no editor at another site. That justifies no
// move, and many opens end with it, so it needs no review.
func (t *tracker) hasOnlyLocalOpen() bool {
	p := t.placer
	return t.editCount <= 1 && len(t.entries) == 1 && t.entries[0].site == p.env.Self.Site && p.followsEditors() &&
		!p.overlay.LocalSite().HasImpairedNode()
}

// HandleEditorLoss notes that a link failure is about to end the subscription of site.
func (p *Placer) HandleEditorLoss(replica *replication.Replica, site string) {
	if t := p.trackers[replica]; t != nil {
		if e := t.getEntry(site); e != nil && e.hasSessions() {
			t.outageDeadline, t.arrivalDeadline = p.env.Clock.Now()+outagePeriod, 0
		}
	}
}

func (t *tracker) scheduleReview(delay time.Duration) {
	if t.placer.trackers[t.replica] == t {
		t.timer.RunWithin(delay)
	}
}

// deferUntil reports whether deadline is in the future, and if so schedules a review for then.
func (t *tracker) deferUntil(deadline time.Duration) bool {
	delay := deadline - t.placer.env.Clock.Now()
	if delay > 0 {
		t.scheduleReview(delay)
	}
	return delay > 0
}

func (t *tracker) countReversals() float64 {
	return countReversals(readHistory(t.replica), t.placer.env.Clock.WallTime())
}

// newWeigher returns a weigher with the timeouts that follow reversalCount reversals.
func (t *tracker) newWeigher(reversalCount float64) *weigher {
	return newWeigher(&t.demand, t.placer.env.Clock.Now(), math.Pow(reversalBase, reversalCount), t.placer.areNear)
}

// weighEntries returns the entry sites that have editors, the heaviest first.
func (t *tracker) weighEntries() []weightedSite { return t.weighEntriesAfter(t.countReversals()) }

// weighEntriesAfter is weighEntries with the timeouts that follow reversalCount reversals.
func (t *tracker) weighEntriesAfter(reversalCount float64) (weighted []weightedSite) {
	w := t.newWeigher(reversalCount)
	weights, peopleDigest := w.weighEntries()
	t.peopleDigest = peopleDigest
	for index, weight := range weights {
		e := t.entries[index]
		if weight == 0 {
			continue
		}
		if e.requestCount >= minRequestCount && len(t.entries) > 1 {
			t.deferUntil(e.requestedAt + w.getSessionlessTimeout(e))
		}
		if site := t.placer.overlay.FindSite(e.site); site != nil {
			weighted = append(weighted, weightedSite{site, e, weight})
		} else {
			t.scheduleReview(reviewInterval)
		}
	}
	slices.SortStableFunc(weighted, func(a, b weightedSite) int { return cmp.Compare(b.weight, a.weight) })
	return weighted
}
