package room

import (
	"bytes"
	"strconv"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	yprotocol "github.com/bivane/fabric/internal/gateway/yjs/protocol"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// maxMessageEntries bounds a client's message, which may echo every state of the document.
	maxMessageEntries = 1 << 16
	// renewalDelay lets clients that reconnect together share one renewal of the others' states.
	renewalDelay       = time.Second
	maxAwarenessClocks = 1 << 14
)

var errAwarenessTooLarge = protocol.NewError(protocol.CodePresenceTooLarge,
	"the awareness state exceeds the limit of %d bytes, so it is not shared", service.MaxPresenceBytes)

// awarenessKey has the subject, so that nobody can raise the clock of another's client.
type awarenessKey struct {
	authorKey
	client uint64
}

// announcement is a state that a connection publishes.
type announcement struct {
	yjs.AwarenessEntry
	lease yprotocol.Lease
}

// handleAwareness publishes the client's own states as the presence of its session. They reach all
// clients, those of this gateway too, through the rooms' subscriptions.
func (c *connection) handleAwareness(payload []byte) {
	defer c.handler.config.Compaction.AdmitInput(len(payload))()
	if c.isRefused() {
		if entries, _ := yjs.ParseAwareness(payload, maxMessageEntries); len(entries) > 0 {
			c.identity.SetYjsClient(entries[0].Client)
		}
		return
	}
	c.room.mutex.Lock()
	defer c.room.mutex.Unlock()
	entries, err := yjs.FilterAwareness(payload, maxMessageEntries, func(entry yjs.AwarenessEntry) bool {
		if c.identity.SetYjsClient(entry.Client) && c.appender != nil && c.subject == "" {
			c.session.SetClientName(strconv.FormatUint(entry.Client, 10))
		}
		return !c.isEcho(entry)
	})
	if err != nil {
		c.sendWarning(newViolation(err))
	}
	c.room.announceEntries(c, entries)
}

// isEcho reports whether entry is another connection's state that the room has. A client sends back every
// entry that it receives, so validating those would cost as much as members times changes.
func (c *connection) isEcho(entry yjs.AwarenessEntry) bool {
	clock, found := c.room.awareness.GetClock(entry.Client)
	return found && entry.Clock <= clock && c.member.announcements.Get(entry.Client) == nil
}

func (r *room) announceEntries(c *connection, entries []yjs.AwarenessEntry) {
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

// admitEntry reports whether entry changes what the connection announces.
func (r *room) admitEntry(c *connection, entry yjs.AwarenessEntry) bool {
	if own, found := c.member.announcements.Find(entry.Client); found || entry.State == nil {
		return found && (entry.Clock > own.Clock || entry.Clock == own.Clock && entry.State == nil)
	}
	if r.awareness.HasOtherOwner(entry.Client, c.subject) {
		return false
	}
	if clock, found := r.awareness.GetClock(entry.Client); found {
		return entry.Clock > clock
	}
	// Peers that saw a client leave ignore its state until its clock rises, and it reconnects with the
	// same clock. A first announcement without a tombstone may be a reconnect too, because a room can be
	// younger than the clients of other gateways.
	removedClock, found := r.awareness.GetRemovedClock(entry.Client)
	if !found && c.member.announcements.Len() == 0 {
		// A new provider for the same Y.Doc starts at clock 0.
		removedClock, _ = r.handler.awarenessClocks.Get(awarenessKey{c.getAuthorKey(), entry.Client})
	}
	isStale := found && entry.Clock <= removedClock
	if isStale || !found && c.member.announcements.Len() == 0 {
		c.sendOwnRemoval(entry.Client, max(entry.Clock, removedClock))
	}
	return !isStale
}

func (r *room) replaceAnnouncement(c *connection, entry yjs.AwarenessEntry) {
	m := &c.member
	announced := m.announcements.Get(entry.Client)
	if entry.State == nil || announced == nil && m.announcements.Len() >= yprotocol.MaxSessionEntries {
		c.withdrawAnnouncement(entry.Client)
		return
	}
	if announced == nil {
		announced = r.newAnnouncement(c, entry.Client)
		m.announcements.Set(entry.Client, announced)
	}
	entry.State = bytes.Clone(entry.State)
	announced.AwarenessEntry = entry
	announced.lease.Renew()
	if m.announcements.Len() == 1 && len(entry.State) < service.MaxPresenceBytes/2 {
		return
	}
	// A relayed state that does not fit still arrives through its own tab's connection.
	for client := range m.announcements.All() {
		if client != c.identity.GetYjsClient() && len(m.encodePresence()) > service.MaxPresenceBytes {
			c.withdrawAnnouncement(client)
		}
	}
	if len(m.encodePresence()) > service.MaxPresenceBytes {
		c.withdrawAnnouncement(entry.Client)
		c.sendWarning(errAwarenessTooLarge)
	}
}

func (r *room) newAnnouncement(c *connection, client uint64) *announcement {
	return &announcement{lease: yprotocol.Lease{
		Timeout: r.handler.config.Limits.AwarenessTimeout, Mutex: &r.mutex, RequestRenewal: c.requestRenewal,
		Expire: func() {
			c.withdrawAnnouncement(client)
			c.session.SetPresence(c.member.encodePresence())
		},
	}}
}

func (c *connection) withdrawAnnouncement(client uint64) {
	if announced := c.member.announcements.Get(client); announced != nil {
		announced.lease.Stop()
		c.member.announcements.Delete(client)
		if client == c.identity.GetYjsClient() {
			c.handler.awarenessClocks.Add(awarenessKey{c.getAuthorKey(), client}, announced.Clock)
		}
	}
}

func (m *member) encodePresence() []byte {
	if m.announcements.Len() == 0 {
		return nil
	}
	entries := make([]yjs.AwarenessEntry, 0, m.announcements.Len())
	for _, announced := range m.announcements.All() {
		entries = append(entries, announced.AwarenessEntry)
	}
	return yjs.EncodeAwareness(entries)
}

// requestRenewal requires room.mutex.
func (c *connection) requestRenewal() {
	if c.member.announcements.Len() == 0 {
		return
	}
	if own := c.member.announcements.Get(c.identity.GetYjsClient()); own != nil {
		c.sendOwnRemoval(own.Client, own.Clock)
	}
}

// sendOwnRemoval makes the Yjs client increment its clock and announce its state again.
func (c *connection) sendOwnRemoval(client, clock uint64) {
	if c.socket.IsCongested() {
		return
	}
	c.sendMessage(yjs.MessageAwareness, yjs.EncodeAwareness([]yjs.AwarenessEntry{{Client: client, Clock: clock}}))
	if c.dialect == dialectHocuspocus {
		c.sendMessage(yjs.MessageQueryAwareness, nil) // Version 4 announces no change that a message has caused.
	}
}

func (r *room) applyPresence(presence map[string]*wire.Presence) {
	changes, hasReconnect := r.awareness.ApplyPresence(presence)
	r.publishAwareness(changes)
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

func (r *room) answerAwarenessQuery(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c.sendMessage(yjs.MessageAwareness, yjs.EncodeAwareness(r.awareness.ListStates(c.sessionID)))
}
