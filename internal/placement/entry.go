package placement

import (
	"slices"
	"time"
)

// connectionState is how a person is connected at an entry site.
type connectionState uint8

const (
	connectionSessionless connectionState = iota
	connectionVisible
	connectionHidden
	// connectionDeparted lasts from the end of the person's last session until entry.returnDeadline.
	connectionDeparted
)

// person is a token's subject, or else a client, at one entry site.
type person struct {
	id              uint32
	connectionState connectionState
	hasTyped        bool
	// isGathered is set if somebody at another site opened the document at the same time, which
	// is before gatheringDeadline.
	isGathered        bool
	gatheringDeadline time.Duration
	// hasStayed is set by an edit after gatheringDeadline.
	hasStayed bool
	// isSuperseded is set while the person's session at another site has opened or typed last. isShared is set
	// once this one has typed after an edit of that, so that the ID is in use at both sites.
	isSuperseded, isShared bool
	// Until reportDeadline, a new session explains the edit that has set isShared.
	reportDeadline time.Duration
	// reportedAt is when the site began to report a session of the person.
	reportedAt time.Duration
	// activeAt is the time of the last edit, or of the open before the first.
	activeAt instant
	// skippedTime is how long others at this site have typed since the open. It ends at the first edit.
	skippedTime time.Duration
	// A tab that was hidden at hiddenAt keeps its weight for hiddenTimeout.
	hiddenAt, hiddenTimeout time.Duration
}

func (p *person) hasSession() bool {
	return p.connectionState == connectionVisible || p.connectionState == connectionHidden
}

// isBriefVisitor reports whether p has shown no sign of taking part in the work on the document.
func (p *person) isBriefVisitor() bool { return !p.hasStayed && (p.hasTyped || !p.isGathered) }

// entry is the demand from one entry site.
type entry struct {
	site   string
	people []*person
	// sessionCount includes the sessions of bots.
	sessionCount int
	// If hasTyped is set, the site's typing interval lasts from startedAt to typedAt. Two sites whose
	// intervals overlap have alternated.
	hasTyped           bool
	startedAt, typedAt instant
	// departedAt is when a person last left. Those who have left are awaited until returnDeadline.
	departedAt, returnDeadline time.Duration
	// isCutOff is set from the start of an outagePeriod until the site subscribes again.
	isCutOff bool

	// requestCount, requestedAt and requestGap describe the requests that arrived without a session.
	requestCount            int
	requestedAt, requestGap time.Duration
	// newEditCount counts the edits since the last review.
	newEditCount int
}

func (e *entry) findPerson(id uint32) *person {
	for _, p := range e.people {
		if p.id == id {
			return p
		}
	}
	return nil
}

// addPerson returns a new person, which e does not retain if it has too many.
func (e *entry) addPerson(id uint32) *person {
	added := &person{id: id}
	if len(e.people) < maxPersonCount {
		e.people = append(e.people, added)
	}
	return added
}

// countNewcomers returns how many of ids have had no session.
func (e *entry) countNewcomers(ids []uint32) (count int) {
	for _, id := range ids {
		if p := e.findPerson(id); p == nil || !p.hasSession() {
			count++
		}
	}
	return count
}

func (e *entry) hasSessions() bool { return slices.ContainsFunc(e.people, (*person).hasSession) }

// hasConnectedTypist is false for a site whose typists have all left, which hasTyped still remembers.
func (e *entry) hasConnectedTypist() bool {
	return slices.ContainsFunc(e.people, func(p *person) bool { return p.hasTyped && p.connectionState != connectionDeparted })
}

// recordRequest reports whether the request may have given weight to the site's sessionless writers.
func (e *entry) recordRequest(now time.Duration) bool {
	gap := now - e.requestedAt
	e.requestCount++
	if e.requestCount > 1 {
		e.requestGap = max(gap, e.requestGap-gap/4)
	}
	e.requestedAt = now
	return e.requestCount == minRequestCount || gap >= minSessionlessTimeout
}

// recordTyping extends the typing interval. Each second with an edit adds to the skippedTime of the silent.
func (e *entry) recordTyping(at instant) {
	if at.real/time.Second != e.typedAt.real/time.Second {
		for _, p := range e.people {
			if !p.hasTyped {
				p.skippedTime += time.Second
			}
		}
	}
	e.typedAt = at
}
