package session

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/smallmap"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// maxAdmittedPresenceBytes is the size of a document's presence beyond which a gateway refuses growth.
	maxAdmittedPresenceBytes = 4 << 20
	// maxPresenceTableBytes has a margin for the states that several gateways admit at the same time.
	maxPresenceTableBytes = 4 * maxAdmittedPresenceBytes
	presenceOverheadBytes = 128
)

// presenceTable holds the states that a feed has received, by client and by the edge they came from.
//
// A client that changes site is briefly present through two edges. Keeping both makes the order of
// its removal at one and its arrival at the other irrelevant, without clocks or tombstones.
type presenceTable struct {
	// entries holds each client's entries, the last changed one last. A slice is never modified.
	entries        smallmap.Map[string, []presenceEntry]
	sizeBytes      int
	lastClaimOrder uint64
	// flushed holds, for each client that has changed since the last flush, its entries at that flush.
	flushed smallmap.Map[string, []presenceEntry]
	// changedIDs has the keys of flushed, oldest first.
	changedIDs []string
}

type presenceEntry struct {
	source *presenceEdge
	state  *wire.Presence
	// claimOrder says when the subject of state began to use the client ID.
	claimOrder uint64
	// expiresAt is 0 unless the entry is waiting to be confirmed by a new upstream.
	expiresAt time.Duration
}

func getPresenceBytes(state *wire.Presence) int {
	return presenceOverheadBytes + len(state.ClientId) + len(state.Subject) + len(state.Data)
}

// canAdmit reports whether a session may make change. It may always keep or reduce the size of its state.
func (t *presenceTable) canAdmit(source *presenceEdge, change *wire.Presence) bool {
	growthBytes, entries := getPresenceBytes(change), t.entries.Get(change.ClientId)
	if index := findEntry(entries, source); index >= 0 {
		growthBytes -= getPresenceBytes(entries[index].state)
	}
	return change.Removed || growthBytes <= 0 || t.sizeBytes+growthBytes <= maxAdmittedPresenceBytes
}

// applyChange sets or removes the state of one client from source. A state for which the table has no capacity
// only removes the previous one. The feed above has applied the same limit to its own states.
func (t *presenceTable) applyChange(source *presenceEdge, change *wire.Presence) (isApplied bool) {
	previous := t.entries.Get(change.ClientId)
	entries := slices.Clone(previous)
	if index := findEntry(entries, source); index >= 0 {
		if state := entries[index].state; !change.Removed && state.Subject == change.Subject && bytes.Equal(state.Data, change.Data) {
			entries[index].expiresAt = 0
			t.entries.Set(change.ClientId, entries)
			return true
		}
		t.sizeBytes -= getPresenceBytes(entries[index].state)
		entries = slices.Delete(entries, index, index+1)
	}
	size := getPresenceBytes(change)
	isApplied = change.Removed || len(change.Data) <= service.MaxPresenceBytes && (source.isUpstream || t.sizeBytes+size <= maxPresenceTableBytes)
	if isApplied && !change.Removed {
		t.sizeBytes += size
		entries = append(entries, presenceEntry{source: source, state: change, claimOrder: t.assignClaimOrder(previous, change.Subject)})
	}
	if _, isChanged := t.flushed.Find(change.ClientId); !isChanged && len(previous)+len(entries) > 0 {
		t.flushed.Set(change.ClientId, previous)
		t.changedIDs = append(t.changedIDs, change.ClientId)
	}
	t.entries.Set(change.ClientId, entries)
	if len(entries) == 0 {
		t.entries.Delete(change.ClientId)
	}
	return isApplied
}

func (t *presenceTable) assignClaimOrder(entries []presenceEntry, subject string) uint64 {
	for _, entry := range entries {
		if entry.state.Subject == subject {
			return entry.claimOrder
		}
	}
	t.lastClaimOrder++
	return t.lastClaimOrder
}

// findOwningSubject returns the subject that has used a client ID the longest. Feeds may see two
// subjects arrive in different orders, so the choice of the feed above takes precedence.
func findOwningSubject(entries []presenceEntry) string {
	var first presenceEntry
	for _, entry := range entries {
		if entry.source.isUpstream {
			return entry.state.Subject
		}
		if first.state == nil || entry.claimOrder < first.claimOrder {
			first = entry
		}
	}
	return first.state.GetSubject()
}

func findEntry(entries []presenceEntry, source *presenceEdge) int {
	return slices.IndexFunc(entries, func(entry presenceEntry) bool { return entry.source == source })
}

// setExpiry makes the entries of source expire at deadline, unless they already expire.
func (t *presenceTable) setExpiry(source *presenceEdge, deadline time.Duration) {
	for clientID, entries := range t.entries.All() {
		if index := findEntry(entries, source); index >= 0 && entries[index].expiresAt == 0 {
			entries = slices.Clone(entries)
			entries[index].expiresAt = max(deadline, 1)
			t.entries.Set(clientID, entries)
		}
	}
}

// removeExpired returns the next expiry, or 0 without one.
func (t *presenceTable) removeExpired(now time.Duration) (next time.Duration) {
	changedCount := len(t.changedIDs)
	for clientID, entries := range t.entries.All() {
		for _, entry := range entries {
			switch {
			case entry.expiresAt == 0:
			case entry.expiresAt <= now:
				t.applyChange(entry.source, &wire.Presence{ClientId: clientID, Removed: true})
			case next == 0 || entry.expiresAt < next:
				next = entry.expiresAt
			}
		}
	}
	slices.Sort(t.changedIDs[changedCount:])
	return next
}

// selectState returns the state that recipient sees: the owning subject's last one that did not come from it.
func selectState(entries []presenceEntry, recipient *presenceEdge) *wire.Presence {
	subject := findOwningSubject(entries)
	for _, entry := range slices.Backward(entries) {
		if entry.source != recipient && entry.state.Subject == subject {
			return entry.state
		}
	}
	return nil
}

// presenceDifference is the change of one client's entries.
type presenceDifference struct {
	clientID      string
	before, after []presenceEntry
}

// takeDifferences returns the changes of up to limitCount clients, the oldest first.
func (t *presenceTable) takeDifferences(limitCount int) (differences []presenceDifference) {
	taken := t.changedIDs[:min(limitCount, len(t.changedIDs))]
	for _, clientID := range taken {
		differences = append(differences, presenceDifference{clientID, t.flushed.Get(clientID), t.entries.Get(clientID)})
		t.flushed.Delete(clientID)
	}
	t.changedIDs = slices.Delete(t.changedIDs, 0, len(taken))
	return differences
}

func (t *presenceTable) hasDifferences() bool { return len(t.changedIDs) > 0 }

// listAll returns the differences from an empty table to the flushed one, which later differences continue.
func (t *presenceTable) listAll() (differences []presenceDifference) {
	flushed := maps.Collect(t.entries.All())
	maps.Insert(flushed, t.flushed.All())
	for _, clientID := range slices.Sorted(maps.Keys(flushed)) {
		differences = append(differences, presenceDifference{clientID: clientID, after: flushed[clientID]})
	}
	return differences
}

// selectChanges returns differences as recipient sees them. A nil recipient is the source of no state.
func selectChanges(differences []presenceDifference, recipient *presenceEdge) (changes []*wire.Presence) {
	for _, difference := range differences {
		switch state := selectState(difference.after, recipient); {
		case state == selectState(difference.before, recipient):
		case state == nil:
			changes = append(changes, &wire.Presence{ClientId: difference.clientID, Removed: true})
		default:
			changes = append(changes, state)
		}
	}
	return changes
}
