package yjsocket

import (
	"bytes"
	"maps"
	"slices"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// maxSessionEntries bounds the Yjs clients in one presence. A browser tab announces its own
	// state and relays those of the other tabs.
	maxSessionEntries = 32
	// maxMessageEntries bounds a client's message, which may echo every state of the document.
	maxMessageEntries = 1 << 16
)

var errAwarenessTooLarge = protocol.NewError(protocol.CodePresenceTooLarge,
	"an awareness state exceeds the limit of %d bytes", service.MaxPresenceBytes)

// handleAwareness publishes the client's own states as the presence of its session. They reach all
// clients, those of this gateway too, through the rooms' subscriptions.
func (c *connection) handleAwareness(payload []byte) *protocol.Error {
	defer c.handler.admitInput(len(payload))()
	entries, err := yjs.ParseAwareness(payload, maxMessageEntries)
	if err != nil {
		return newViolation(err)
	}
	for _, entry := range entries {
		if len(yjs.EncodeAwareness([]yjs.AwarenessEntry{entry})) > service.MaxPresenceBytes {
			return errAwarenessTooLarge
		}
	}
	entries = c.room.removeEchoes(c, entries)
	if len(entries) == 0 {
		return nil
	}
	for _, entry := range entries {
		delete(c.awareness, entry.Client)
		if entry.State != nil && len(c.awareness) < maxSessionEntries {
			entry.State = bytes.Clone(entry.State)
			// A relayed state that does not fit still arrives through its own tab's connection.
			c.awareness[entry.Client] = entry
			if len(c.encodePresence()) > service.MaxPresenceBytes {
				delete(c.awareness, entry.Client)
			}
		}
	}
	c.session.SetPresence(c.encodePresence())
	return nil
}

func (c *connection) encodePresence() []byte {
	if len(c.awareness) == 0 {
		return nil
	}
	return yjs.EncodeAwareness(slices.Collect(maps.Values(c.awareness)))
}

// removeEchoes returns the entries that change what the connection announces. The client also sends
// back every entry that it receives.
func (r *room) removeEchoes(c *connection, entries []yjs.AwarenessEntry) []yjs.AwarenessEntry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var removals []yjs.AwarenessEntry
	entries = slices.DeleteFunc(entries, func(entry yjs.AwarenessEntry) bool {
		if own, found := c.awareness[entry.Client]; found || entry.State == nil {
			return !found || entry.Clock < own.Clock || entry.Clock == own.Clock && entry.State != nil
		}
		if state, found := r.awareness.states[entry.Client]; found {
			return entry.Clock <= state.Clock
		}
		// Peers that saw a client leave ignore its state until its clock rises, and it reconnects with
		// the same clock. A client that receives its own removal increments its clock and announces
		// again; any other client ignores the removal. A first announcement without a tombstone may be
		// a reconnect too, because a room can be younger than the clients of other gateways.
		removed, found := r.awareness.tombstones[entry.Client]
		isStale := found && entry.Clock <= removed.clock
		if isStale || !found && len(c.awareness) == 0 {
			removals = append(removals, yjs.AwarenessEntry{Client: entry.Client, Clock: max(entry.Clock, removed.clock)})
		}
		return isStale
	})
	if len(removals) > 0 && !c.socket.IsCongested() {
		c.sendMessage(yjs.MessageAwareness, yjs.EncodeAwareness(removals))
	}
	return entries
}

func (r *room) applyPresence(presence map[string]*wire.Presence) {
	for sessionID, change := range presence {
		// Presence that is not an awareness update belongs to another application, and has no entries.
		entries, _ := yjs.ParseAwareness(change.Data, maxSessionEntries)
		changes := r.awareness.replaceSession(sessionID, entries)
		if len(changes) == 0 {
			continue
		}
		encoded := yjs.EncodeAwareness(changes)
		for c := range r.members {
			if c.member.acceptsBroadcasts() && c.sessionID != sessionID {
				r.sendToMember(c, yjs.MessageAwareness, encoded)
			}
		}
	}
}

func (r *room) sendAwareness(c *connection, entries []yjs.AwarenessEntry) {
	if len(entries) > 0 {
		r.sendToMember(c, yjs.MessageAwareness, yjs.EncodeAwareness(entries))
	}
}

func (r *room) answerAwarenessQuery(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c.sendMessage(yjs.MessageAwareness, yjs.EncodeAwareness(r.awareness.listStates(c.sessionID)))
}
