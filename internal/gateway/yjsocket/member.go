package yjsocket

import (
	"bytes"

	"github.com/bivane/fabric/internal/format/yjs"
)

// maxDifferenceBytes bounds an update that is encoded for a single client.
const maxDifferenceBytes = 4 << 20

var emptyUpdate = new(yjs.Update).Encode()

// member is what a room knows about one connection's copy of the document.
type member struct {
	// openedSeq is the result of the connection's linearizable read, once isOpened is set.
	openedSeq uint64
	isOpened  bool
	// requested is the state vector of an unanswered sync step 1.
	requested yjs.StateVector
	// isCurrent is set once the room has reached openedSeq. The member then receives awareness.
	isCurrent bool
	// isSynchronized is set by the first sync step 2. An earlier update could lack its predecessors.
	isSynchronized bool
	// suspended is the state vector at which the socket became congested, or nil. Broadcasts skip the
	// member until the socket drains, and one difference then replaces them.
	suspended yjs.StateVector
}

func (m *member) acceptsBroadcasts() bool {
	return m.isCurrent && m.suspended == nil
}

func (r *room) addMember(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if failure := r.failure.Load(); failure != nil {
		c.closeWithError(failure)
		return
	}
	r.members[c] = struct{}{}
	r.hadWriter = r.hadWriter || c.appender != nil
	r.scheduleCompaction()
}

func (r *room) removeMember(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.members, c)
}

func (r *room) requestSync(c *connection, vector yjs.StateVector) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c.member.requested = vector
	r.synchronizeMember(c)
}

// synchronizeMember sends the sync messages that are due. Step 2 sets the client's "synced" flag, so
// it waits for every edit that was acknowledged before the client connected.
func (r *room) synchronizeMember(c *connection) {
	m := &c.member
	if !m.isOpened || r.history.seq < m.openedSeq {
		return
	}
	isNew := !m.isCurrent
	m.isCurrent = true
	// Step 1 comes first, so that a client has sent its offline edits before it reports "synced".
	if isNew && c.appender != nil {
		c.sendMessage(yjs.MessageSyncStep1, r.history.document.StateVector().Encode())
	}
	if m.requested != nil {
		r.sendToMember(c, yjs.MessageSyncStep2, r.encodeDifference(m.requested))
		m.requested, m.isSynchronized = nil, true
	}
	if isNew {
		r.sendAwareness(c, r.awareness.listStates(c.sessionID))
	}
}

// encodeDifference returns the whole document to a client that has nothing or lacks a lot. That
// encoding is shared, so many such clients cost no more memory than one.
func (r *room) encodeDifference(vector yjs.StateVector) []byte {
	document := &r.history.document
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
	if !c.sendMessage(messageType, payload) && c.member.suspended == nil {
		c.member.suspended = r.history.document.StateVector()
	}
}

func (r *room) resumeMember(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	vector := c.member.suspended
	if vector == nil {
		return
	}
	c.member.suspended = nil
	if difference := r.encodeDifference(vector); c.member.isSynchronized && !bytes.Equal(difference, emptyUpdate) {
		r.sendToMember(c, yjs.MessageUpdate, difference)
	}
	r.sendAwareness(c, append(r.awareness.listStates(c.sessionID), r.awareness.listRemovals()...))
}

func (r *room) broadcastUpdate(authorID string, update *yjs.Update) {
	var encoded []byte
	for c := range r.members {
		isAuthor := c.appender != nil && c.appender.clientID == authorID
		if isAuthor || !c.member.isSynchronized || !c.member.acceptsBroadcasts() {
			continue
		}
		if encoded == nil {
			encoded = update.Encode()
		}
		r.sendToMember(c, yjs.MessageUpdate, encoded)
	}
}
