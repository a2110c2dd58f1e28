package placement

import (
	"math"
	"slices"
	"time"
)

// An editor's weight is its activity, capped at 1. Any edit restores the activity in full, so editors
// that send more because they wait less gain nothing.
const (
	activityHalfLife = 5 * time.Minute
	// maxTypingStep, divided by the number of editors, is the most typing time that one second of
	// typing adds. An editor fades only after the others have typed some 30 s each without it.
	maxTypingStep = 30 * time.Second
	// maxActivity keeps an editor at full weight for 15 minutes after its last edit, and
	// openActivity a new one for 11, so regions that type in turns have constant weights.
	maxActivity  = 8
	openActivity = 5
	// A site below idleWeight counts, with at least minEditorWeight, only if no editor is active.
	idleWeight      = 0.1
	minEditorWeight = 0.01

	// reconnectPeriod is how long an editor that reappears counts as the one that left.
	reconnectPeriod = 5 * time.Second
	// inFlightPeriod is how long edits from a site without editors still belong to closed sessions.
	inFlightPeriod = time.Second

	// A site whose writers have no session counts as one editor from minRequestCount requests on,
	// until it has been silent for its timeout.
	minRequestCount       = 3
	minSessionlessTimeout = 2 * time.Second
	maxSessionlessTimeout = 15 * time.Minute

	maxEntryCount  = 64
	maxWriterCount = 64
)

// activity is a value that decays with activityHalfLife of typing time.
type activity struct {
	value     float64
	updatedAt time.Duration
}

func (a activity) getValue(typingTime time.Duration) float64 {
	return a.value * math.Exp2(-float64(typingTime-a.updatedAt)/float64(activityHalfLife))
}

type writer struct {
	clientID string
	activity
}

// entry is the demand from one entry site.
type entry struct {
	site        string
	editorCount int
	// travelledCount of the editors have since typed at another site; their sessions here are stale.
	travelledCount int
	// credit is the activity that creditedCount editors received for opening the document.
	credit        activity
	creditedCount int
	// reconnectDeadline is reconnectPeriod after editorCount last fell, or after a move brought the credit.
	reconnectDeadline time.Duration
	writers           []writer

	// requestCount, requestedAt and requestGap describe the requests that arrived without a session.
	requestCount            int
	requestedAt, requestGap time.Duration
	// newEditCount counts the edits since the last review.
	newEditCount int
}

// demand is what an owner knows of one document's editors.
type demand struct {
	entries []*entry
	// arrivalDeadline is reconnectPeriod after a new editor last arrived.
	arrivalDeadline time.Duration
	// changedAt is when an editor count last changed.
	changedAt time.Duration
	// typingTime advances only with edits, and never faster than real time. On a real clock, the
	// weights of editors who type rarely would be noise.
	typingTime, typedAt time.Duration
}

// getEntry returns the entry of site, or nil if there are too many.
func (d *demand) getEntry(site string) *entry {
	for _, e := range d.entries {
		if e.site == site {
			return e
		}
	}
	if len(d.entries) == maxEntryCount {
		return nil
	}
	d.entries = append(d.entries, &entry{site: site})
	return d.entries[len(d.entries)-1]
}

func (d *demand) setEditorCount(e *entry, count int, now time.Duration) {
	credit := e.credit.getValue(d.typingTime)
	if now >= e.reconnectDeadline && e.creditedCount > e.editorCount {
		credit *= float64(e.editorCount) / float64(e.creditedCount)
		e.creditedCount = e.editorCount
	}
	if count > e.creditedCount {
		credit += openActivity * float64(count-e.creditedCount)
		e.creditedCount, d.arrivalDeadline = count, now+reconnectPeriod
	}
	if count < e.editorCount {
		e.travelledCount = max(0, e.travelledCount-(e.editorCount-count))
		e.reconnectDeadline, e.requestCount = now+reconnectPeriod, 0
	}
	e.editorCount = count
	e.credit = activity{credit, d.typingTime}
	d.changedAt = now
}

// recordEdits reports whether the edits have changed which sites have editors.
func (d *demand) recordEdits(site, clientID string, editCount int, now time.Duration) (hasChanged bool) {
	e := d.getEntry(site)
	if e == nil {
		return false
	}
	e.newEditCount += editCount
	if elapsed := now - d.typedAt; elapsed >= time.Second {
		d.typingTime += min(elapsed, max(time.Second, maxTypingStep/time.Duration(max(1, d.countEditors()))))
		d.typedAt = now
	}
	if e.editorCount > 0 {
		return d.recordWriter(e, clientID)
	}
	if now < e.reconnectDeadline-reconnectPeriod+inFlightPeriod {
		return false
	}
	gap := now - e.requestedAt
	e.requestCount++
	if e.requestCount > 1 {
		e.requestGap = max(gap, e.requestGap-gap/4)
	}
	e.requestedAt = now
	return e.requestCount == minRequestCount || gap >= minSessionlessTimeout
}

func (d *demand) recordWriter(e *entry, clientID string) (hasTravelled bool) {
	added := writer{clientID, activity{maxActivity, d.typingTime}}
	hasClientID := func(w writer) bool { return w.clientID == clientID }
	if index := slices.IndexFunc(e.writers, hasClientID); index >= 0 {
		e.writers[index] = added
		return false
	}
	for _, other := range d.entries {
		if index := slices.IndexFunc(other.writers, hasClientID); index >= 0 {
			hasTravelled = true
			other.writers = slices.Delete(other.writers, index, index+1)
			other.travelledCount = min(other.travelledCount+1, other.editorCount)
			e.travelledCount = max(0, e.travelledCount-1)
		}
	}
	if len(e.writers) < maxWriterCount {
		e.writers = append(e.writers, added)
	}
	return hasTravelled
}

// sumActivity returns the activity of the connected editors, each capped at limit.
func (d *demand) sumActivity(e *entry, limit float64) float64 {
	var typed float64
	for _, w := range e.writers {
		typed += min(w.getValue(d.typingTime), limit)
	}
	count := float64(e.editorCount - e.travelledCount)
	return min(max(typed, e.credit.getValue(d.typingTime), minEditorWeight*count), limit*count)
}

// computeExpiry returns when the sessionless writers of e count as gone. They send no close, so
// each reversal extends their timeout instead.
func (e *entry) computeExpiry(reversalFactor float64) time.Duration {
	timeout := max(time.Duration(reversalFactor*float64(minSessionlessTimeout)), 2*e.requestGap)
	return e.requestedAt + min(timeout, maxSessionlessTimeout)
}

func (d *demand) computeWeight(e *entry, now time.Duration, reversalFactor float64) float64 {
	if e.editorCount > 0 {
		return d.sumActivity(e, 1)
	}
	if e.requestCount < minRequestCount {
		return 0
	}
	isSuccessor := func(other *entry) bool {
		return other.editorCount > 0 || other.requestCount >= minRequestCount && other.requestedAt > e.requestedAt
	}
	if now >= e.computeExpiry(reversalFactor) && slices.ContainsFunc(d.entries, isSuccessor) {
		return 0
	}
	return 1
}

func (d *demand) countEditors() (count int) {
	for _, e := range d.entries {
		count += e.editorCount
	}
	return count
}

func (d *demand) hasSessions() bool { return d.countEditors() > 0 }

// getReconnectDeadline returns until when editors that have left may be reconnecting. If others
// have just arrived, the departure is a handoff and the result is 0.
func (d *demand) getReconnectDeadline(now time.Duration) (deadline time.Duration) {
	if now >= d.arrivalDeadline {
		for _, e := range d.entries {
			if e.editorCount < e.creditedCount {
				deadline = max(deadline, e.reconnectDeadline)
			}
		}
	}
	return deadline
}

func (d *demand) removeExpired(now time.Duration) {
	d.entries = slices.DeleteFunc(d.entries, func(e *entry) bool {
		e.writers = slices.DeleteFunc(e.writers, func(w writer) bool { return w.getValue(d.typingTime) < minEditorWeight })
		return e.editorCount == 0 && now >= e.reconnectDeadline && (e.requestCount == 0 || now-e.requestedAt > maxSessionlessTimeout)
	})
}
