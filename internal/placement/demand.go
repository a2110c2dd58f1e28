package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// maxTypingPause is the most typing time that one pause adds, unless it is a whole collaborationTimeout.
	maxTypingPause = 15 * time.Second
	// maxFluentPause is the most fluent time that one pause adds.
	maxFluentPause = 5 * time.Second
	// alternationMemory is the silence that ends a site's typing interval.
	alternationMemory = 30 * time.Minute
	// gatheringPeriod is the most time between the opens of people who arrive together.
	gatheringPeriod = 3 * time.Second

	// reconnectPeriod is how long a person who reappears counts as the one who left.
	reconnectPeriod = 5 * time.Second
	// outagePeriod replaces it if a failure or a change of owner, and not a close, has ended the site's subscription.
	outagePeriod = 2 * time.Minute
	// inFlightPeriod is how much later than a close, or than a later edit at another site, an edit may arrive.
	inFlightPeriod = time.Second

	// The writers of a site that have no session count from minRequestCount requests on, until they have
	// been silent for their timeout.
	minRequestCount       = 3
	minSessionlessTimeout = 2 * time.Second
	maxSessionlessTimeout = 15 * time.Minute

	// anonymousID is the person that stands for a site's writers with neither a session nor a subject.
	anonymousID = 0
	// maxEntryCount is the width of weigher.nearMasks.
	maxEntryCount  = 64
	maxPersonCount = 3 * wire.MaxReportedPeople
)

// instant is a time on the node's clock and on two clocks of the document. Those omit most of each long
// pause, because in real time the silences of people who type rarely would look like departures.
type instant struct {
	real, typing, fluent time.Duration
}

// demand records what an owner has seen of one document's editors. A weigher turns that into weights.
type demand struct {
	entries []*entry
	// typedAt is the time of the last edit, and activeAt that of the last edit or arrival.
	typedAt  instant
	activeAt time.Duration
	// arrivalDeadline is reconnectPeriod after a new person last arrived.
	arrivalDeadline time.Duration
	// changedAt is when a connectionState last changed, or a site resumed after alternationMemory.
	changedAt time.Duration
	// outageDeadline is outagePeriod after the last failure. Until then, a close may be that of a displaced
	// client that returns to a site which is about to fail again.
	outageDeadline time.Duration
	// Until omittedDeadline, an unknown person is one whom the previous owner's history had no room for,
	// and who was therefore last active no later than omittedActiveAt.
	omittedActiveAt instant
	omittedDeadline time.Duration
	// areNeighbours reports whether the clients of one of two sites may fail over to the other.
	areNeighbours func(a, b string) bool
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

func (d *demand) getInstant(now time.Duration) instant {
	pause := now - d.typedAt.real
	if pause < collaborationTimeout {
		pause = min(pause, maxTypingPause)
	}
	return instant{now, d.typedAt.typing + pause, d.typedAt.fluent + min(pause, maxFluentPause)}
}

// setEditors applies the report of e's site, and returns whether that may have changed who has weight.
func (d *demand) setEditors(e *entry, report *wire.Interest, now time.Duration) (hasChanged bool) {
	visible, hidden := report.GetVisiblePeople(), report.GetHiddenPeople()
	ids := slices.Concat(visible, hidden)
	if addedCount := int(report.GetEditorCount()) - e.sessionCount; addedCount > 0 {
		e.isCutOff, e.returnDeadline = false, min(e.returnDeadline, now+reconnectPeriod)
		if addedCount > e.countNewcomers(ids) {
			d.recordSecondSession(e, now)
		}
		hasChanged = len(d.entries) > 1
	}
	e.sessionCount = int(report.GetEditorCount())
	for _, id := range ids {
		if p := e.findPerson(id); p == nil {
			d.recordArrival(e, e.addPerson(id), slices.Contains(visible, id), now)
		} else if p.connectionState == connectionSessionless {
			// A session's first edits may overtake its subscription.
			e.requestCount = 0
			d.recordArrival(e, p, slices.Contains(visible, id), now)
			d.supersedeSessions(e, p, now)
		}
	}
	for _, p := range e.people {
		previous := p.connectionState
		switch {
		case slices.Contains(visible, p.id):
			d.showPerson(p, now)
		case slices.Contains(hidden, p.id):
			p.connectionState, p.hiddenAt = connectionHidden, cmp.Or(p.hiddenAt, now)
		case p.hasSession():
			p.connectionState, p.isSuperseded = connectionDeparted, false
			e.departedAt, e.returnDeadline = now, max(e.returnDeadline, now+reconnectPeriod, d.outageDeadline)
			e.isCutOff = e.isCutOff || now < d.outageDeadline
		}
		if previous != connectionVisible && previous != connectionHidden {
			p.reportedAt = now
		}
		if p.connectionState != previous {
			hasChanged, d.changedAt = true, now
		}
	}
	return hasChanged
}

// recordSecondSession allows for a traveller who is back before its old session at e has ended. The first
// edit of the new session may have overtaken its report.
func (d *demand) recordSecondSession(e *entry, now time.Duration) {
	e.people = slices.DeleteFunc(e.people, func(p *person) bool { return p.isSuperseded && p.hasSession() })
	for _, p := range e.people {
		if p.isShared && now < p.reportDeadline {
			p.isShared = false
			d.supersedeSessions(e, p, now)
		}
	}
}

func (d *demand) recordArrival(e *entry, arrived *person, isVisible bool, now time.Duration) {
	if now < d.omittedDeadline && !arrived.hasTyped {
		arrived.activeAt = d.omittedActiveAt
		return
	}
	arrived.activeAt = d.getInstant(now)
	if !isVisible {
		return
	}
	d.activeAt = now
	for _, other := range d.entries {
		// Somebody who has typed at another site is no extra tab, and after a failure no newcomer either.
		if p := other.findPerson(arrived.id); p != nil && other != e {
			arrived.isGathered, arrived.gatheringDeadline, arrived.hasStayed = p.isGathered || p.hasTyped, p.gatheringDeadline, p.hasStayed
			if now >= d.outageDeadline {
				d.arrivalDeadline = now + reconnectPeriod
			}
			// Sessions that are reported together, as to a new owner, have no known order.
			if p.hasTyped || now-p.activeAt.real >= gatheringPeriod {
				d.supersedeSessions(e, arrived, now)
			}
			return
		}
	}
	d.arrivalDeadline = now + reconnectPeriod
	for _, other := range d.entries {
		for _, p := range other.people {
			if other != e && p.id != arrived.id && now < p.gatheringDeadline {
				p.isGathered, arrived.isGathered = true, true
			}
		}
	}
	arrived.gatheringDeadline = now + gatheringPeriod
}

// showPerson makes p visible. Somebody who switches tabs between turns would take the document along
// in each, so a return from an absence that others have used extends the timeout of the next.
func (d *demand) showPerson(p *person, now time.Duration) {
	switch absence := now - p.hiddenAt; {
	case p.hiddenAt == 0:
	case absence >= collaborationTimeout:
		p.hiddenTimeout = 0
	case d.activeAt > p.hiddenAt:
		p.hiddenTimeout = max(p.hiddenTimeout, 2*absence, handoffPeriod)
	}
	p.connectionState, p.hiddenAt = connectionVisible, 0
}

// recordEdits reports whether the edits may have changed who has weight.
func (d *demand) recordEdits(site string, edits *wire.Append, now time.Duration) (hasChanged bool) {
	e, id := d.getEntry(site), edits.PersonId
	if e == nil {
		return false
	}
	e.newEditCount += len(edits.Edits)
	if id == anonymousID && edits.Subject != "" {
		id = wire.ComputePersonID(edits.Subject, "")
	}
	typist := e.findPerson(id)
	if typist == nil {
		typist = e.addPerson(id)
	}
	if typist.connectionState == connectionDeparted && now >= e.departedAt+inFlightPeriod && !e.isCutOff {
		typist.connectionState = connectionSessionless
	}
	hasChanged = len(d.entries) > 1 && (typist.activeAt.real <= d.changedAt || now-typist.activeAt.real >= handoffPeriod)
	typist.activeAt = d.getInstant(now)
	if typist.connectionState == connectionSessionless {
		hasChanged = e.recordRequest(now)
		if e.requestCount < minRequestCount && edits.PersonId == anonymousID {
			return hasChanged
		}
	}
	d.typedAt, d.activeAt = typist.activeAt, now
	if !e.hasTyped {
		e.hasTyped, e.startedAt = true, d.typedAt
	} else if now-e.typedAt.real >= alternationMemory {
		e.startedAt, d.changedAt = d.typedAt, now
	}
	e.recordTyping(d.typedAt)
	typist.hasTyped, typist.hasStayed = true, typist.hasStayed || typist.hasSession() && now >= typist.gatheringDeadline
	// A site that was cut off still delivers the edits of clients that have since gone elsewhere.
	if !typist.hasSession() {
		return hasChanged
	}
	if typist.isSuperseded {
		typist.isSuperseded, typist.isShared, typist.reportDeadline, hasChanged = false, d.hasTypedElsewhere(e, id), now+inFlightPeriod, true
	}
	if !typist.isShared && d.supersedeSessions(e, typist, now) {
		hasChanged = true
	}
	return hasChanged
}

func (d *demand) hasTypedElsewhere(e *entry, id uint32) bool {
	return slices.ContainsFunc(d.entries, func(other *entry) bool {
		p := other.findPerson(id)
		return other != e && p != nil && p.hasTyped
	})
}

// supersedeSessions handles an open or an edit of active at e. The person's sessions at other sites have probably
// lost their connections, and whoever alternated with it there still does.
func (d *demand) supersedeSessions(e *entry, active *person, now time.Duration) (hasChanged bool) {
	for _, other := range d.entries {
		if other == e || active.id == anonymousID {
			continue
		}
		p := other.findPerson(active.id)
		if p == nil || p.isShared {
			continue
		}
		if p.hasSession() && !p.isSuperseded && !d.mayBeStale(e, active, other, now) {
			p.isSuperseded, hasChanged = true, true
		}
		if p.hasTyped && e.hasTyped && e.typedAt.real-p.activeAt.real < alternationMemory && other.startedAt.real < e.startedAt.real {
			e.startedAt = other.startedAt
		}
	}
	return hasChanged
}

// mayBeStale reports whether p may have failed over from e to other. When e returns after the outage, it reports
// the old session, and delivers the edits of that at once.
func (d *demand) mayBeStale(e *entry, p *person, other *entry, now time.Duration) bool {
	return now < d.outageDeadline && (!p.hasSession() || now < p.reportedAt+inFlightPeriod) && d.areNeighbours(e.site, other.site)
}

func (d *demand) hasSessions() bool { return slices.ContainsFunc(d.entries, (*entry).hasSessions) }

func (d *demand) removeExpired(now time.Duration) {
	d.entries = slices.DeleteFunc(d.entries, func(e *entry) bool {
		e.people = slices.DeleteFunc(e.people, func(p *person) bool {
			return p.connectionState == connectionDeparted && (now >= e.returnDeadline || p.isBriefVisitor() && now >= e.departedAt+reconnectPeriod) ||
				p.connectionState == connectionSessionless && now-p.activeAt.real > maxSessionlessTimeout
		})
		return len(e.people) == 0
	})
}
