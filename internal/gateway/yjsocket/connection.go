package yjsocket

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/gobwas/ws"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// maxOfflineBytes limits the client's sync step 2, which holds everything it wrote while offline.
	maxOfflineBytes = 16 << 20
	// maxUpdateEntries bounds the memory that decoding one update takes to about 100 MB.
	maxUpdateEntries = 1 << 20
	// maxStateVectorBytes holds about 150,000 clients. A larger state vector counts as empty.
	maxStateVectorBytes = 1 << 20
	// terminalCloseBase plus a 4xx HTTP status is a close code after which y-websocket stops.
	terminalCloseBase = 4000
)

var (
	errReadOnly       = protocol.NewError(protocol.CodePermissionDenied, "the token does not grant write")
	errUpdateTooLarge = protocol.NewError(protocol.CodeEditTooLarge,
		"the limit is %d bytes (4 MiB) per update and 16 MiB for all offline updates", service.MaxEditBytes)
)

// connection is one y-websocket client.
type connection struct {
	handler *Handler
	socket  *socket.Conn
	room    *room
	// session provides the linearizable read, the presence and the placement weight.
	session   service.Session
	sessionID string
	// appender is nil for a read-only client.
	appender *appender

	// The reader goroutine owns these fields.
	awareness    map[uint64]yjs.AwarenessEntry
	expectsStep2 bool

	// room.mutex guards member.
	member member
}

func (h *Handler) acceptConnection(w http.ResponseWriter, r *http.Request, documentID string) {
	c := &connection{handler: h, sessionID: generateClientID(), awareness: map[uint64]yjs.AwarenessEntry{}}
	// A browser cannot read the status of a refused handshake, so refusals are close codes.
	var err error
	if c.socket, err = h.config.Hub.Upgrade(w, r, socket.Options{OnDrain: func() { c.room.resumeMember(c) }}); err != nil {
		return
	}
	token := cmp.Or(auth.GetBearerToken(r), r.URL.Query().Get("token"))
	grant, failure := h.config.Verifier.Authorize(token, documentID, auth.Read)
	if failure = cmp.Or(failure, h.config.CheckHealth()); failure != nil {
		c.closeWithError(failure)
		return
	}
	// Returning frees the request and the HTTP server's stack.
	go c.serveDocument(documentID, grant)
}

func (c *connection) serveDocument(documentID string, grant *auth.Grant) {
	h := c.handler
	// The client reconnects with provider.params, which the application may have refreshed.
	defer h.config.Verifier.Watch(grant, nil, func(failure *protocol.Error) { c.closeWithCode(socket.CloseTryAgainLater, failure) })()
	c.room = h.acquireRoom(documentID)
	defer h.releaseRoom(c.room)

	if grant.Allows(documentID, auth.Write) {
		// This precedes the linearizable read, so sync step 2 has the author's earlier edits.
		c.appender, c.expectsStep2 = newAppender(c, h.acquireAuthor(documentID)), true
		defer c.appender.waitUntilFinished()
	}
	c.room.addMember(c)
	defer c.room.removeMember(c)
	options := service.OpenOptions{DocumentID: documentID, ClientID: c.sessionID, Editor: c.appender != nil, SkipHistory: true}
	c.session = h.config.Service.Open(options, &connectionListener{connection: c})
	defer c.session.Close()

	c.closeWithError(c.readMessages())
}

// readMessages returns why the connection ends, or nil if the socket has ended.
func (c *connection) readMessages() *protocol.Error {
	for {
		limit := service.MaxEditBytes
		if c.expectsStep2 {
			limit = maxOfflineBytes
		}
		data, err := c.socket.ReadMessage(limit + yjs.MaxMessageHeaderBytes)
		switch _, isViolation := errors.AsType[ws.ProtocolError](err); {
		case isViolation:
			return newViolation(err)
		case errors.Is(err, socket.ErrMessageTooLarge):
			return errUpdateTooLarge
		case err != nil:
			return nil
		}
		if failure := c.handleMessage(data); failure != nil {
			return failure
		}
	}
}

func (c *connection) handleMessage(data []byte) *protocol.Error {
	messageType, payload, err := yjs.ParseMessage(data)
	if err != nil {
		return newViolation(err)
	}
	switch messageType {
	case yjs.MessageSyncStep1:
		return c.handleStep1(payload)
	case yjs.MessageSyncStep2:
		c.expectsStep2 = false
		return c.handleUpdate(payload)
	case yjs.MessageUpdate:
		if len(payload) > service.MaxEditBytes {
			return errUpdateTooLarge
		}
		return c.handleUpdate(payload)
	case yjs.MessageAwareness:
		return c.handleAwareness(payload)
	default:
		c.socket.WaitForDrain()
		c.room.answerAwarenessQuery(c)
		return nil
	}
}

func (c *connection) handleStep1(payload []byte) *protocol.Error {
	c.socket.WaitForDrain()
	if len(payload) > maxStateVectorBytes {
		payload = yjs.StateVector{}.Encode()
	}
	defer c.handler.admitInput(len(payload))()
	vector, err := yjs.ParseStateVector(payload)
	if err != nil {
		return newViolation(err)
	}
	c.room.requestSync(c, vector)
	return nil
}

func (c *connection) handleUpdate(payload []byte) *protocol.Error {
	edits, failure := c.convertUpdate(payload)
	for _, edit := range edits {
		c.appender.enqueueEdit(edit)
	}
	return failure
}

// convertUpdate returns the edits that hold the part of an update that is not stored yet.
func (c *connection) convertUpdate(payload []byte) ([][]byte, *protocol.Error) {
	defer c.handler.admitInput(len(payload))()
	update, err := yjs.ParseLimitedUpdate(payload, maxUpdateEntries)
	if err != nil {
		return nil, newViolation(err)
	}
	update = c.room.subtractStored(update)
	if c.appender == nil && update.HasInsertions() {
		return nil, errReadOnly
	}
	// Yjs deletes redundant formatting by itself, in a viewer too. No later update depends on a
	// deletion, so ignoring one hides nothing else.
	if c.appender == nil || update.IsEmpty() {
		return nil, nil
	}
	edits := update.Split(service.MaxEditBytes)
	for _, edit := range edits {
		if len(edit) > service.MaxEditBytes {
			return nil, errUpdateTooLarge
		}
	}
	return edits, nil
}

func (c *connection) sendMessage(messageType yjs.MessageType, payload []byte) (isWritable bool) {
	return c.socket.SendDelivery(yjs.EncodeMessageHeader(messageType, len(payload)), payload)
}

// closeWithError closes the socket so that the client reconnects only if failure is nil or retryable.
// It does not block.
func (c *connection) closeWithError(failure *protocol.Error) {
	switch {
	case failure == nil:
		c.socket.Close(socket.CloseNormal, "")
	case failure.Retryable:
		c.closeWithCode(socket.CloseTryAgainLater, failure)
	default:
		c.closeWithCode(terminalCloseBase+problem.GetStatus(failure), failure)
	}
}

func (c *connection) closeWithCode(code int, failure *protocol.Error) {
	if c.socket.Context().Err() == nil {
		c.handler.config.CountError(failure)
	}
	c.socket.Close(code, failure.Code+": "+failure.Message)
}

func newViolation(err error) *protocol.Error {
	return protocol.NewError(protocol.CodeProtocolViolation, "%v", err)
}
