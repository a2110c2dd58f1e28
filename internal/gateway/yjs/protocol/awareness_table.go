package protocol

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/smallmap"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
)

const (
	// MaxSessionEntries bounds the Yjs clients in one presence. A browser tab announces its own
	// state and relays those of the other tabs.
	MaxSessionEntries = 32
	// tombstoneLifetime covers the echoes of a removed state and the return of its client.
	tombstoneLifetime = time.Minute
	// maxTombstones exceeds the states that fit into a document's presence.
	maxTombstones = 1 << 15
)

// AwarenessTable is the awareness of a document, derived from the presence of its sessions.
//
// A Yjs client belongs to the subject that announced it first, until its tombstone expires. If the
// table learns of two subjects at once, it cannot tell which was first, and shows neither.
type AwarenessTable struct {
	// timeout is the age from which a state is not listed. Only clients that predate Open.yjs reach it.
	timeout time.Duration
	// states and tombstones are indexed by Yjs client, and are disjoint.
	states     smallmap.Map[uint64, awarenessState]
	tombstones smallmap.Map[uint64, tombstone]
	// sessions is indexed by session ID.
	sessions smallmap.Map[string, sessionAwareness]
	// announcerCounts counts the entries in sessions for each Yjs client, and subjectCounts for each of its subjects.
	announcerCounts smallmap.Map[uint64, int]
	subjectCounts   smallmap.Map[clientSubject, int]
}

type clientSubject struct {
	client  uint64
	subject string
}

// AwarenessChange is a new state or a removal that the session with SessionID has caused.
type AwarenessChange struct {
	yjs.AwarenessEntry
	SessionID string
}

// sessionAwareness is the presence of one session.
type sessionAwareness struct {
	subject string
	entries []yjs.AwarenessEntry
}

func (s sessionAwareness) hasClient(client uint64) bool {
	return slices.ContainsFunc(s.entries, func(entry yjs.AwarenessEntry) bool { return entry.Client == client })
}

// awarenessState belongs to the session that first announced its clock.
type awarenessState struct {
	yjs.AwarenessEntry
	sessionID, subject string
	changedAt          time.Time
}

type tombstone struct {
	clock     uint64
	subject   string
	removedAt time.Time
}

// NewAwarenessTable returns an empty table.
func NewAwarenessTable(timeout time.Duration) AwarenessTable {
	return AwarenessTable{timeout: timeout}
}

// ApplyPresence returns the changes for clients in order, and whether a new session has announced a known client.
func (t *AwarenessTable) ApplyPresence(presence map[string]*wire.Presence) (changes []AwarenessChange, hasReconnect bool) {
	for sessionID, change := range presence {
		// Presence that is not an awareness update belongs to another application, and has no entries.
		entries, _ := yjs.ParseAwareness(change.Data, MaxSessionEntries)
		entries = slices.DeleteFunc(entries, func(entry yjs.AwarenessEntry) bool { return entry.State == nil })
		if _, isKnown := t.sessions.Find(sessionID); !isKnown && len(entries) > 0 {
			subject, found := t.findOwner(entries[0].Client)
			hasReconnect = hasReconnect || found && subject == change.Subject
		}
		changes = append(changes, t.replaceSession(sessionID, sessionAwareness{change.Subject, entries})...)
	}
	for sessionID := range presence {
		changes = append(changes, t.acceptEntries(sessionID)...)
	}
	return changes, hasReconnect
}

// replaceSession removes the states that a session no longer announces.
func (t *AwarenessTable) replaceSession(sessionID string, next sessionAwareness) (removals []AwarenessChange) {
	for _, previous := range t.sessions.Get(sessionID).entries {
		if state := t.states.Get(previous.Client); state.sessionID == sessionID && (!next.hasClient(state.Client) || next.subject != state.subject) {
			t.states.Delete(state.Client)
			if t.tombstones.Len() < maxTombstones {
				t.tombstones.Set(state.Client, tombstone{state.Clock, state.subject, time.Now()})
			}
			removals = append(removals, AwarenessChange{yjs.AwarenessEntry{Client: state.Client, Clock: state.Clock}, sessionID})
		}
	}
	t.countEntries(t.sessions.Get(sessionID), -1)
	t.countEntries(next, 1)
	t.sessions.Set(sessionID, next)
	if len(next.entries) == 0 {
		t.sessions.Delete(sessionID)
	}
	return removals
}

func (t *AwarenessTable) countEntries(session sessionAwareness, delta int) {
	for _, entry := range session.entries {
		addCount(&t.announcerCounts, entry.Client, delta)
		addCount(&t.subjectCounts, clientSubject{entry.Client, session.subject}, delta)
	}
}

func addCount[K comparable](counts *smallmap.Map[K, int], key K, delta int) {
	if count := counts.Get(key) + delta; count == 0 {
		counts.Delete(key)
	} else {
		counts.Set(key, count)
	}
}

func (t *AwarenessTable) acceptEntries(sessionID string) (accepted []AwarenessChange) {
	session := t.sessions.Get(sessionID)
	for _, entry := range session.entries {
		if state, found := t.states.Find(entry.Client); (!found || entry.Clock > state.Clock) && !t.HasOtherOwner(entry.Client, session.subject) {
			t.states.Set(entry.Client, awarenessState{entry, sessionID, session.subject, time.Now()})
			t.tombstones.Delete(entry.Client)
			accepted = append(accepted, AwarenessChange{entry, sessionID})
		}
	}
	return accepted
}

func (t *AwarenessTable) findOwner(client uint64) (subject string, found bool) {
	if state, found := t.states.Find(client); found {
		return state.subject, true
	}
	removed, found := t.tombstones.Find(client)
	return removed.subject, found
}

// HasOtherOwner reports whether client belongs to another subject or, without an owner, is announced by one.
func (t *AwarenessTable) HasOtherOwner(client uint64, subject string) bool {
	if owner, found := t.findOwner(client); found {
		return owner != subject
	}
	return t.announcerCounts.Get(client) > t.subjectCounts.Get(clientSubject{client, subject})
}

// ListStates returns the states of all sessions but excludedSessionID.
func (t *AwarenessTable) ListStates(excludedSessionID string) (entries []yjs.AwarenessEntry) {
	now := time.Now()
	for _, state := range t.states.All() {
		if state.sessionID != excludedSessionID && now.Sub(state.changedAt) < t.timeout {
			entries = append(entries, state.AwarenessEntry)
		}
	}
	return entries
}

// GetClock returns the clock of the client's state.
func (t *AwarenessTable) GetClock(client uint64) (clock uint64, found bool) {
	state, found := t.states.Find(client)
	return state.Clock, found
}

// GetRemovedClock returns the clock at which the client has left, if that was recently.
func (t *AwarenessTable) GetRemovedClock(client uint64) (clock uint64, found bool) {
	removed, found := t.tombstones.Find(client)
	return removed.clock, found
}

// ExpireTombstones forgets the clients that have left over tombstoneLifetime before now.
func (t *AwarenessTable) ExpireTombstones(now time.Time) {
	for client, removed := range t.tombstones.All() {
		if now.Sub(removed.removedAt) > tombstoneLifetime {
			t.tombstones.Delete(client)
		}
	}
}
