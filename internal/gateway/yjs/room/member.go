package room

import (
	"bytes"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/smallmap"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/serving/broadcast"
)

// maxDifferenceBytes bounds an update that is encoded for a single client.
const maxDifferenceBytes = 4 << 20

// maxEchoBytes bounds the edits that return to their y-websocket author. From version 4 on, the client takes that for
// its ack. A larger echo could exceed the client's timeout on a slow link.
const maxEchoBytes = 1 << 20

var emptyUpdate = new(yjs.Update).Encode()

// member is what a room knows about one connection's copy of the document.
type member struct {
	// head is the result of the connection's linearizable read, or nil until then.
	head *wire.Page
	// requested is nil unless a sync step 1 is unanswered.
	requested *syncRequest
	// hasRestarted is set by a second handshake. Its Y.Doc may be a new one, which lacks the connection's own edits.
	hasRestarted bool
	// isCurrent is set once the room has reached head, which closes becameCurrent. The member then receives awareness.
	isCurrent     bool
	becameCurrent chan struct{}
	// isSynchronized is set by the first sync step 2. An earlier update could lack its predecessors.
	isSynchronized bool
	// suspended is the state vector at which the socket became congested or a transfer started, or nil.
	// Broadcasts skip the member until that has ended, and one difference then replaces them.
	suspended      yjs.StateVector
	isTransferring bool
	// expiry is set if the token has expired during the transfer.
	expiry *protocol.Error
	// missed holds the skipped updates while they have at most maxUndividedBytes.
	missed      [][]byte
	missedBytes int
	// announcements is indexed by Yjs client.
	announcements smallmap.Map[uint64, *announcement]
	// awareness is nil until isCurrent is set.
	awareness *broadcast.Reader[encodedAwareness]
}

// syncRequest is a sync step 1.
type syncRequest struct {
	vector yjs.StateVector
	memory *capacity.Reservation
	// isExact is false if vector replaces a state vector that was too large.
	isExact bool
}

// replaceRequest takes nil for none.
func (m *member) replaceRequest(next *syncRequest) {
	if m.requested != nil {
		m.requested.memory.Release()
	}
	m.requested = next
}

func (m *member) acceptsBroadcasts() bool {
	return m.isCurrent && m.suspended == nil
}

func (m *member) recordMissed(update []byte) {
	m.missedBytes += len(update)
	if m.missedBytes <= maxUndividedBytes {
		m.missed = append(m.missed, update)
	}
}

func (r *room) addMember(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c.member = member{becameCurrent: make(chan struct{})}
	if failure := r.failure.Load(); failure != nil {
		r.closeMember(c, failure)
		return
	}
	r.members[c] = struct{}{}
	if c.appender != nil {
		r.hadWriter = true
	}
	r.scheduleCompaction()
}

func (r *room) removeMember(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.members, c)
	delete(r.joining, c)
	c.member.replaceRequest(nil)
	r.delivery.log.RemoveReader(c.member.awareness)
	for client := range c.member.announcements.All() {
		c.withdrawAnnouncement(client)
	}
}

// requestSync takes the result of getReceivedVector if a writer restarts its handshake. The client would otherwise upload
// its unstored updates again for each sync step 1.
func (r *room) requestSync(c *connection, request *syncRequest, isRestart bool, received yjs.StateVector) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	m := &c.member
	m.replaceRequest(request)
	if m.hasRestarted = m.hasRestarted || isRestart; isRestart && m.isCurrent {
		c.sendMessage(yjs.MessageSyncStep1, raiseClocks(r.merged.Content.StateVector(), received).Encode())
	}
	r.synchronizeMember(c)
	r.deliverAwareness()
}

// synchronizeMember sends the sync messages that are due. Step 2 sets the client's "synced" flag, so
// it waits for every edit that was acknowledged before the client connected.
func (r *room) synchronizeMember(c *connection) {
	m := &c.member
	isNew := !m.isCurrent
	switch {
	case m.head == nil || r.head == nil || m.isTransferring || r.failure.Load() != nil:
		return
	case isNew && r.isOutdated(m.head):
		r.closeMembers(protocol.NewError(protocol.CodeHistoryChanged, "the document's content was replaced"))
		return
	case r.merged.Seq < m.head.Seq:
		return
	case isNew:
		m.isCurrent, r.hadCurrentMember = true, true
		close(m.becameCurrent)
		delete(r.joining, c)
	}
	// Step 1 comes first, so that a client has sent its offline edits before it reports "synced".
	// A Hocuspocus viewer counts its state as unsynced until it has sent it.
	if isNew && (c.appender != nil || c.dialect == dialectHocuspocus) {
		c.sendMessage(yjs.MessageSyncStep1, r.merged.Content.StateVector().Encode())
	}
	if request := m.requested; request != nil {
		answer := transfer{messageType: yjs.MessageSyncStep2, update: r.encodeDifference(request.vector), memory: request.memory}
		if !m.isSynchronized && request.isExact {
			answer.vector = request.vector // A later one may precede updates that were on their way.
		}
		r.sendUpdate(c, answer)
		m.requested, m.isSynchronized = nil, true
	}
	if isNew {
		m.awareness = r.delivery.log.AddReader(c.sessionID, (*awarenessRecipient)(c))
	}
}

// encodeDifference returns the whole document to a client that has nothing or lacks a lot. That
// encoding is shared, so many such clients cost no more memory than one.
func (r *room) encodeDifference(vector yjs.StateVector) []byte {
	defer r.reserveEncoding()()
	document := &r.merged.Content
	if len(vector) > 0 {
		if difference := document.EncodeDifference(vector); len(difference) <= maxDifferenceBytes {
			return difference
		}
	}
	encoded, err := document.Compact()
	if err != nil {
		r.handler.config.Logger.Error("compaction failed", "document_id", r.documentID, "error", err)
		return document.EncodeDifference(vector)
	}
	return encoded
}

// sendToMember requires that the member has every update of the room after this message.
func (r *room) sendToMember(c *connection, messageType yjs.MessageType, payload []byte) {
	r.sendEncoded(c, messageType, yjs.EncodeMessageHeader(messageType, len(payload)), payload)
}

// sendEncoded is sendToMember with a shared header.
func (r *room) sendEncoded(c *connection, messageType yjs.MessageType, header, payload []byte) {
	if !c.sendEncoded(messageType, header, payload) && c.member.suspended == nil {
		c.member.suspended = r.merged.Content.StateVector()
	}
}

func (r *room) resumeMember(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if c.member.suspended != nil && !c.member.isTransferring {
		r.sendMissed(c, yjs.MessageUpdate)
	}
}

// sendMissed ends a member's suspension. It omits an empty difference unless that is a sync step 2.
func (r *room) sendMissed(c *connection, messageType yjs.MessageType) {
	// A difference repeats every deletion, so it could start one transfer after another.
	difference := emptyUpdate
	if missed := c.member.missed; c.member.missedBytes > maxUndividedBytes {
		difference = r.encodeDifference(c.member.suspended)
	} else if len(missed) > 0 {
		difference = yjs.MergeValidUpdates(missed)
	}
	c.member.suspended, c.member.missed, c.member.missedBytes = nil, nil, 0
	if messageType == yjs.MessageSyncStep2 || c.member.isSynchronized && !bytes.Equal(difference, emptyUpdate) {
		r.sendUpdate(c, transfer{messageType: messageType, update: difference})
	}
}

// broadcastUpdate takes the new part of an edit of sizeBytes.
func (r *room) broadcastUpdate(authorID string, sizeBytes int, update *yjs.Update) {
	var header, encoded []byte
	for c := range r.members {
		isAuthor := c.appender != nil && (authorID == *c.appender.clientID.Load() || authorID == c.appender.firstClientID)
		needsEcho := c.member.hasRestarted || c.dialect == dialectWebsocket && sizeBytes <= maxEchoBytes
		if isAuthor && !needsEcho || !c.member.isSynchronized {
			continue
		}
		if encoded == nil {
			encoded = update.Encode()
			header = yjs.EncodeMessageHeader(yjs.MessageUpdate, len(encoded))
		}
		switch {
		case !c.member.acceptsBroadcasts():
			c.member.recordMissed(encoded)
		case len(encoded) <= maxUndividedBytes:
			r.sendEncoded(c, yjs.MessageUpdate, header, encoded)
		default:
			r.sendUpdate(c, transfer{messageType: yjs.MessageUpdate, update: encoded})
		}
	}
}
