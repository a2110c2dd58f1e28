package yjsocket

import (
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/yjs"
)

const (
	// tombstoneLifetime covers the echoes of a removed state and the return of its client.
	tombstoneLifetime = time.Minute
	maxTombstones     = 4096
)

// awarenessTable is the awareness of a document, derived from the presence of its sessions.
type awarenessTable struct {
	// states and tombstones are indexed by Yjs client, and are disjoint.
	states     map[uint64]awarenessState
	tombstones map[uint64]tombstone
	// announced holds the entries in the presence of each session.
	announced map[string][]yjs.AwarenessEntry
}

// awarenessState belongs to the session that first announced its clock.
type awarenessState struct {
	yjs.AwarenessEntry
	sessionID string
}

type tombstone struct {
	clock     uint64
	removedAt time.Time
}

func newAwarenessTable() awarenessTable {
	return awarenessTable{map[uint64]awarenessState{}, map[uint64]tombstone{}, map[string][]yjs.AwarenessEntry{}}
}

// replaceSession sets the entries of one session and returns the changes for clients.
func (t *awarenessTable) replaceSession(sessionID string, entries []yjs.AwarenessEntry) (changes []yjs.AwarenessEntry) {
	entries = slices.DeleteFunc(entries, func(entry yjs.AwarenessEntry) bool { return entry.State == nil })
	for _, previous := range t.announced[sessionID] {
		isRetained := slices.ContainsFunc(entries, func(entry yjs.AwarenessEntry) bool { return entry.Client == previous.Client })
		if state := t.states[previous.Client]; !isRetained && state.sessionID == sessionID {
			delete(t.states, state.Client)
			if len(t.tombstones) < maxTombstones {
				t.tombstones[state.Client] = tombstone{state.Clock, time.Now()}
			}
			changes = append(changes, yjs.AwarenessEntry{Client: state.Client, Clock: state.Clock})
		}
	}
	for _, entry := range entries {
		if state, found := t.states[entry.Client]; !found || entry.Clock > state.Clock {
			t.states[entry.Client] = awarenessState{entry, sessionID}
			delete(t.tombstones, entry.Client)
			changes = append(changes, entry)
		}
	}
	t.announced[sessionID] = entries
	if len(entries) == 0 {
		delete(t.announced, sessionID)
	}
	return changes
}

// listStates returns the states of all sessions but excludedSessionID.
func (t *awarenessTable) listStates(excludedSessionID string) (entries []yjs.AwarenessEntry) {
	for _, state := range t.states {
		if state.sessionID != excludedSessionID {
			entries = append(entries, state.AwarenessEntry)
		}
	}
	return entries
}

func (t *awarenessTable) listRemovals() (entries []yjs.AwarenessEntry) {
	for client, removed := range t.tombstones {
		entries = append(entries, yjs.AwarenessEntry{Client: client, Clock: removed.clock})
	}
	return entries
}

func (t *awarenessTable) expireTombstones(now time.Time) {
	maps.DeleteFunc(t.tombstones, func(_ uint64, removed tombstone) bool { return now.Sub(removed.removedAt) > tombstoneLifetime })
}
