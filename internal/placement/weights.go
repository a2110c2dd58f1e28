package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// A site stops counting when another has typed alone for handoffPeriod, or is active after the site has
	// been silent for idleTimeout. That does not apply between sites that have alternated.
	handoffPeriod = 45 * time.Second
	idleTimeout   = 10 * time.Minute
	// collaborationTimeout is how long the others type before any silent person stops counting.
	collaborationTimeout = 15 * time.Minute
	// maxSkippedTime, for each typist of a site, is how long they type before the site's other sessions
	// count as their extra tabs.
	maxSkippedTime = 10 * time.Second
)

// weigher computes the weights of a document's entry sites at one time. A person has the same weight
// at any edit rate, so editors that send more because they wait less gain nothing. Silence is measured
// up to the last activity of the others, so the weights of an idle document are constant.
type weigher struct {
	*demand
	now time.Duration
	// reversalFactor extends the timeout of sessionless writers, which send no close.
	reversalFactor float64
	// presentAt is the last activity of anybody who is neither hidden nor gone.
	presentAt time.Duration
	// These are indexed like entries. Bit j of nearMasks[i] is set if the sites i and j are in one region.
	// groupStarts[i] is when site i, or one that works with it, began to type.
	nearMasks   []uint64
	groupStarts []instant
}

const never = time.Duration(math.MinInt64)

// newWeigher returns a weigher that is valid until d changes.
func newWeigher(d *demand, now time.Duration, reversalFactor float64, areNear func(a, b string) bool) *weigher {
	w := &weigher{d, now, reversalFactor, never, make([]uint64, len(d.entries)), make([]instant, len(d.entries))}
	for index, e := range d.entries {
		w.groupStarts[index] = e.startedAt
		for otherIndex, other := range d.entries {
			// A site works with e if it was still typing when e began, or is near and had only just paused.
			minTypedAt := e.startedAt.real + inFlightPeriod
			if other == e || other.hasTyped && areNear(e.site, other.site) {
				w.nearMasks[index] |= 1 << otherIndex
				minTypedAt -= handoffPeriod
			}
			if other.hasTyped && other.typedAt.real > minTypedAt && other.startedAt.real < w.groupStarts[index].real {
				w.groupStarts[index] = other.startedAt
			}
		}
		for _, p := range e.people {
			if p.connectionState == connectionVisible || p.connectionState == connectionSessionless && p.hasTyped {
				w.presentAt = max(w.presentAt, p.activeAt.real)
			}
		}
	}
	return w
}

// weighEntries returns the weight of each of the demand's entries, and a hash of the people who have
// weight or are awaited. The hash does not depend on the sites at which people have sessions.
func (w *weigher) weighEntries() (weights []float64, peopleDigest uint32) {
	counted := make([][]*person, len(w.entries))
	siteCounts := map[uint32]int{}
	for index, e := range w.entries {
		counted[index] = w.listCountedSessions(e)
	}
	hasSessions := slices.ContainsFunc(counted, func(people []*person) bool { return len(people) > 0 })
	for index, e := range w.entries {
		counted[index] = append(counted[index], w.listCountedWriters(e, hasSessions)...)
		for _, p := range counted[index] {
			siteCounts[p.id]++
		}
	}
	siteCounts[anonymousID] = 1
	var ids []uint32
	weights = make([]float64, len(w.entries))
	for index, people := range counted {
		for _, p := range people {
			weights[index] += 1 / float64(siteCounts[p.id])
			ids = append(ids, cmp.Or(p.id, wire.ComputePersonID("", w.entries[index].site)))
		}
		if e := w.entries[index]; w.now < e.returnDeadline {
			for _, p := range e.people {
				if p.connectionState == connectionDeparted && w.isActive(e, p) {
					ids = append(ids, p.id)
				}
			}
		}
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		peopleDigest += id
	}
	return weights, peopleDigest
}

// listCountedSessions returns the people of e who have a session and weight. Those who have never typed
// may be readers or one person's tabs, so they count as one, and not beside a typist. People who gather
// from several sites are expected to type, and count from the start, which saves a second move.
func (w *weigher) listCountedSessions(e *entry) (counted []*person) {
	var silent []*person
	for _, p := range e.people {
		switch {
		case !p.hasSession() || !w.isActive(e, p):
		case p.hasTyped:
			counted = append(counted, p)
		default:
			silent = append(silent, p)
		}
	}
	skippedLimit := maxSkippedTime * time.Duration(max(1, len(counted)))
	for _, p := range silent {
		if p.isGathered && p.skippedTime < skippedLimit {
			counted = append(counted, p)
		}
	}
	if len(counted) == 0 {
		return silent[:min(1, len(silent))]
	}
	return counted
}

// listCountedWriters returns the people of e who have weight without a session. The last writer of a
// document keeps it until somebody else has some.
func (w *weigher) listCountedWriters(e *entry, hasSessions bool) (counted []*person) {
	if e.requestCount < minRequestCount {
		return nil
	}
	until := w.now
	if !hasSessions && e.requestedAt >= w.typedAt.real {
		until = e.requestedAt
	}
	for _, p := range e.people {
		if p.connectionState == connectionSessionless && until-p.activeAt.real < w.getSessionlessTimeout(e) {
			counted = append(counted, p)
		}
	}
	return counted
}

func (w *weigher) getSessionlessTimeout(e *entry) time.Duration {
	return min(max(time.Duration(w.reversalFactor*float64(minSessionlessTimeout)), 2*e.requestGap), maxSessionlessTimeout)
}

// isActive reports whether p, who has or had a session at e, is still expected to type there.
func (w *weigher) isActive(e *entry, p *person) bool {
	if p.isSuperseded || w.typedAt.typing-p.activeAt.typing >= collaborationTimeout || p.hiddenAt != 0 && w.hasHiddenTabYielded(p) {
		return false
	}
	silence := w.measureSilence(e, p)
	return w.activeAt-silence.start.real < idleTimeout && silence.soloDuration < handoffPeriod
}

// hasHiddenTabYielded reports whether somebody who is not hidden has been active since p's timeout.
func (w *weigher) hasHiddenTabYielded(p *person) bool {
	return w.presentAt != never && (!p.hasTyped || w.presentAt >= p.hiddenAt+p.hiddenTimeout)
}

// silence is the time in which neither a person nor anybody who works with that person has typed.
type silence struct {
	start instant
	// isInterrupted is set if others have typed in it, and soloDuration is for how long one group of them has.
	isInterrupted bool
	soloDuration  time.Duration
}

func (w *weigher) measureSilence(e *entry, p *person) silence {
	result, nearMask := silence{start: p.activeAt}, w.nearMasks[slices.Index(w.entries, e)]
	for index, other := range w.entries {
		isPartner := nearMask&(1<<index) != 0 || p.hasTyped && other.startedAt.real < e.typedAt.real-inFlightPeriod
		if isPartner && other.hasTyped && other.typedAt.real > result.start.real {
			result.start = other.typedAt
		}
	}
	for index, successor := range w.entries {
		if !successor.hasTyped || successor.typedAt.real <= result.start.real {
			continue
		}
		start := w.groupStarts[index]
		duration := successor.typedAt.real - max(start.real, result.start.real)
		if w.isInMeeting(p) {
			// In a meeting, two bursts with a long pause between them do not show that the others have left.
			duration = successor.typedAt.fluent - max(start.fluent, result.start.fluent)
		}
		result.isInterrupted, result.soloDuration = true, max(result.soloDuration, duration)
	}
	return result
}

// mayHaveHandedOff reports whether e has typed, and since then only sites that it has not alternated with have.
// In a meeting that is no sign of a handoff, unless e has had a whole turn.
func (w *weigher) mayHaveHandedOff(e *entry) bool {
	index := slices.IndexFunc(e.people, func(p *person) bool { return p.hasTyped && p.hasSession() })
	if index < 0 || w.isInMeeting(e.people[index]) && e.typedAt.fluent-e.startedAt.fluent < handoffPeriod {
		return false
	}
	return w.measureSilence(e, e.people[index]).isInterrupted
}

// isInMeeting reports whether p has recently opened the document together with people at other sites.
func (w *weigher) isInMeeting(p *person) bool {
	return p.isGathered && w.activeAt-p.gatheringDeadline < idleTimeout
}

// getWaitDeadline returns until when an active person who has left e may be reconnecting. If others have
// arrived at about that time or since, the departure is a handoff. A brief visitor gets no outagePeriod.
func (w *weigher) getWaitDeadline(e *entry) (deadline time.Duration) {
	for _, p := range e.people {
		switch {
		case p.connectionState != connectionDeparted || w.arrivalDeadline > e.departedAt || !w.isActive(e, p) || w.isConnected(p.id):
		case !p.isBriefVisitor():
			return e.returnDeadline
		default:
			deadline = e.departedAt + reconnectPeriod
		}
	}
	return deadline
}

func (d *demand) isConnected(id uint32) bool {
	return slices.ContainsFunc(d.entries, func(e *entry) bool {
		p := e.findPerson(id)
		return p != nil && p.hasSession()
	})
}
