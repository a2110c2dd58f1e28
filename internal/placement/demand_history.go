package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

// maxPersonHistoryCount bounds the history, which every location record carries, of an automatic move.
const maxPersonHistoryCount = 12

func encodeMilliseconds(duration time.Duration) uint32 {
	return uint32(max(0, min(duration.Milliseconds(), math.MaxUint32)))
}

func decodeMilliseconds(count uint32) time.Duration { return time.Duration(count) * time.Millisecond }

func (i instant) encodeAge(event instant) *wire.Age {
	return &wire.Age{
		RealMilliseconds: encodeMilliseconds(i.real - event.real), TypingMilliseconds: encodeMilliseconds(i.typing - event.typing),
		FluentMilliseconds: encodeMilliseconds(i.fluent - event.fluent),
	}
}

func (i instant) subtractAge(age *wire.Age) instant {
	return instant{
		i.real - decodeMilliseconds(age.GetRealMilliseconds()), i.typing - decodeMilliseconds(age.GetTypingMilliseconds()),
		i.fluent - decodeMilliseconds(age.GetFluentMilliseconds()),
	}
}

// describeEntries returns what the next owner must know of the entry sites. Unless isComplete is set, it
// has only the people who were active last.
func (d *demand) describeEntries(now time.Duration, isComplete bool) (entries []*wire.EntryHistory) {
	var people []*person
	for _, e := range d.entries {
		for _, p := range e.people {
			if p.hasSession() || e.isCutOff && p.connectionState == connectionDeparted || p.connectionState == connectionSessionless && e.requestCount >= minRequestCount {
				people = append(people, p)
			}
		}
	}
	if !isComplete {
		slices.SortStableFunc(people, func(a, b *person) int { return cmp.Compare(b.activeAt.real, a.activeAt.real) })
		people = people[:min(len(people), maxPersonHistoryCount)]
	}
	at := instant{now, d.typedAt.typing, d.typedAt.fluent}
	for _, e := range d.entries {
		known := &wire.EntryHistory{Site: e.site}
		if e.hasTyped {
			known.Started, known.Typed = at.encodeAge(e.startedAt), at.encodeAge(e.typedAt)
		}
		if e.requestCount >= minRequestCount {
			known.SilenceMilliseconds, known.GapMilliseconds = encodeMilliseconds(now-e.requestedAt), encodeMilliseconds(e.requestGap)
		}
		for _, p := range e.people {
			if slices.Contains(people, p) {
				known.People = append(known.People, describePerson(p, at))
			}
		}
		if len(known.People) > 0 {
			entries = append(entries, known)
		}
	}
	return entries
}

func describePerson(p *person, at instant) *wire.PersonHistory {
	known := &wire.PersonHistory{
		Id: p.id, Active: at.encodeAge(p.activeAt), HasTyped: p.hasTyped, IsSessionless: p.connectionState == connectionSessionless,
		IsGathered: p.isGathered && at.real-p.gatheringDeadline < idleTimeout, IsSuperseded: p.isSuperseded, IsShared: p.isShared,
		HiddenTimeoutMilliseconds: encodeMilliseconds(p.hiddenTimeout), HasStayed: p.hasStayed,
	}
	if p.hiddenAt != 0 {
		known.HiddenMilliseconds = new(encodeMilliseconds(at.real - p.hiddenAt))
	}
	return known
}

// restoreEntries fills an empty demand from entries, which were described at describedAt. Their people
// count as departed until their sites subscribe.
func (d *demand) restoreEntries(entries []*wire.EntryHistory, describedAt, now time.Duration, isFailover bool) {
	at := instant{real: describedAt}
	d.typedAt, d.activeAt = at, describedAt
	var people []*person
	for _, known := range entries {
		e := &entry{
			site: known.Site, hasTyped: known.Typed != nil, startedAt: at.subtractAge(known.Started), typedAt: at.subtractAge(known.Typed),
			departedAt: now, returnDeadline: now + outagePeriod, isCutOff: true,
			requestedAt: describedAt - decodeMilliseconds(known.SilenceMilliseconds), requestGap: decodeMilliseconds(known.GapMilliseconds),
		}
		for _, knownPerson := range known.People {
			e.people = append(e.people, restorePerson(knownPerson, at))
			if knownPerson.IsSessionless {
				e.requestCount = minRequestCount
			}
		}
		d.entries, people = append(d.entries, e), append(people, e.people...)
	}
	if len(people) == maxPersonHistoryCount && !isFailover {
		oldest := slices.MinFunc(people, func(a, b *person) int { return cmp.Compare(a.activeAt.real, b.activeAt.real) })
		d.omittedActiveAt, d.omittedDeadline = oldest.activeAt, now+takeoverDelay
	}
}

func restorePerson(known *wire.PersonHistory, at instant) *person {
	p := &person{
		id: known.Id, connectionState: connectionDeparted, activeAt: at.subtractAge(known.Active), hasTyped: known.HasTyped,
		isGathered: known.IsGathered, gatheringDeadline: at.real, isSuperseded: known.IsSuperseded, isShared: known.IsShared,
		hiddenTimeout: decodeMilliseconds(known.HiddenTimeoutMilliseconds), hasStayed: known.HasStayed,
	}
	if known.IsSessionless {
		p.connectionState = connectionSessionless
	}
	if known.HiddenMilliseconds != nil {
		p.hiddenAt = at.real - decodeMilliseconds(*known.HiddenMilliseconds)
	}
	return p
}
