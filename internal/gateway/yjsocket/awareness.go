package yjsocket

import (
	"bytes"
	"strconv"
	"time"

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
	// renewalDelay lets clients that reconnect together share one renewal of the others' states.
	renewalDelay = time.Second
)

var errAwarenessTooLarge = protocol.NewError(protocol.CodePresenceTooLarge,
	"the awareness state exceeds the limit of %d bytes, so it is not shared", service.MaxPresenceBytes)

// announcement is a state that a connection publishes.
type announcement struct {
	yjs.AwarenessEntry
	lease lease
}

// handleAwareness publishes the client's own states as the presence of its session. They reach all
// clients, those of this gateway too, through the rooms' subscriptions.
func (c *connection) handleAwareness(payload []byte) {
	defer c.handler.admitInput(len(payload))()
	entries, err := yjs.ParseAwareness(payload, maxMessageEntries)
	if len(entries) > 0 && c.identity.setYjsClient(entries[0].Client) && c.appender != nil && c.subject == "" {
		c.session.SetClientName(strconv.FormatUint(entries[0].Client, 10))
	}
	switch {
	case c.isRefused.Load():
	case err != nil:
		c.sendWarning(newViolation(err))
	default:
		c.room.announceEntries(c, entries)
	}
}

func (r *room) announceEntries(c *connection, entries []yjs.AwarenessEntry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasChanged := false
	for _, entry := range entries {
		if r.admitEntry(c, entry) {
			r.replaceAnnouncement(c, entry)
			hasChanged = true
		}
	}
	if hasChanged {
		c.session.SetPresence(c.member.encodePresence())
	}
}

// admitEntry reports whether entry changes what the connection announces. The client also sends back
// every entry that it receives.
func (r *room) admitEntry(c *connection, entry yjs.AwarenessEntry) bool {
	if own, found := c.member.announcements[entry.Client]; found || entry.State == nil {
		return found && (entry.Clock > own.Clock || entry.Clock == own.Clock && entry.State == nil)
	}
	if r.awareness.hasOtherOwner(entry.Client, c.subject) {
		return false
	}
	if state, found := r.awareness.states[entry.Client]; found {
		return entry.Clock > state.Clock
	}
	// Peers that saw a client leave ignore its state until its clock rises, and it reconnects with the
	// same clock. A first announcement without a tombstone may be a reconnect too, because a room can be
	// younger than the clients of other gateways.
	removed, found := r.awareness.tombstones[entry.Client]
	isStale := found && entry.Clock <= removed.clock
	if isStale || !found && len(c.member.announcements) == 0 {
		c.sendOwnRemoval(entry.Client, max(entry.Clock, removed.clock))
	}
	return !isStale
}

func (r *room) replaceAnnouncement(c *connection, entry yjs.AwarenessEntry) {
	m := &c.member
	announced := m.announcements[entry.Client]
	if entry.State == nil || announced == nil && len(m.announcements) >= maxSessionEntries {
		m.withdrawAnnouncement(entry.Client)
		return
	}
	if announced == nil {
		announced = r.newAnnouncement(c, entry.Client)
		m.announcements[entry.Client] = announced
	}
	entry.State = bytes.Clone(entry.State)
	announced.AwarenessEntry = entry
	announced.lease.renew()
	// A relayed state that does not fit still arrives through its own tab's connection.
	for client := range m.announcements {
		if client != c.identity.yjsClient && len(m.encodePresence()) > service.MaxPresenceBytes {
			m.withdrawAnnouncement(client)
		}
	}
	if len(m.encodePresence()) > service.MaxPresenceBytes {
		m.withdrawAnnouncement(entry.Client)
		c.sendWarning(errAwarenessTooLarge)
	}
}

func (r *room) newAnnouncement(c *connection, client uint64) *announcement {
	return &announcement{lease: lease{
		timeout: r.handler.config.Limits.AwarenessTimeout, mutex: &r.mutex, requestRenewal: c.requestRenewal,
		expire: func() {
			c.member.withdrawAnnouncement(client)
			c.session.SetPresence(c.member.encodePresence())
		},
	}}
}

func (m *member) withdrawAnnouncement(client uint64) {
	if announced := m.announcements[client]; announced != nil {
		announced.lease.stop()
		delete(m.announcements, client)
	}
}

func (m *member) encodePresence() []byte {
	if len(m.announcements) == 0 {
		return nil
	}
	entries := make([]yjs.AwarenessEntry, 0, len(m.announcements))
	for _, announced := range m.announcements {
		entries = append(entries, announced.AwarenessEntry)
	}
	return yjs.EncodeAwareness(entries)
}

// requestRenewal requires room.mutex.
func (c *connection) requestRenewal() {
	if len(c.member.announcements) == 0 {
		return
	}
	if own := c.member.announcements[c.identity.yjsClient]; own != nil {
		c.sendOwnRemoval(own.Client, own.Clock)
	}
}

// sendOwnRemoval makes the Yjs client increment its clock and announce its state again.
func (c *connection) sendOwnRemoval(client, clock uint64) {
	if !c.socket.IsCongested() {
		c.sendMessage(yjs.MessageAwareness, yjs.EncodeAwareness([]yjs.AwarenessEntry{{Client: client, Clock: clock}}))
	}
}

func (r *room) applyPresence(presence map[string]*wire.Presence) {
	changes, hasReconnect := r.awareness.applyPresence(presence)
	for sessionID, entries := range changes {
		encoded := yjs.EncodeAwareness(entries)
		for c := range r.members {
			if c.member.acceptsBroadcasts() && c.sessionID != sessionID {
				r.sendToMember(c, yjs.MessageAwareness, encoded)
			}
		}
	}
	// A client that reconnects has removed the others' states, and ignores them until their clocks rise.
	if hasReconnect && !r.isRenewalDue {
		r.isRenewalDue = true
		time.AfterFunc(renewalDelay, r.requestRenewals)
	}
}

func (r *room) requestRenewals() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRenewalDue = false
	for c := range r.members {
		if c.member.acceptsBroadcasts() {
			c.requestRenewal()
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
