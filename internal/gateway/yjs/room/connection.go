package room

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/upload"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
	yprotocol "github.com/bivane/fabric/internal/gateway/yjs/protocol"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// maxViewerMessageBytes holds every message but an update, which a viewer cannot store.
	maxViewerMessageBytes = service.MaxEditBytes
	// maxStateVectorBytes holds about 150,000 clients. A larger state vector counts as empty.
	maxStateVectorBytes = 1 << 20
	// Each chargedMessageCount messages count toward their tenant's share together, with messageCost of CPU time each.
	chargedMessageCount = 32
	messageCost         = 15 * time.Microsecond
)

var errReadOnly = protocol.NewError(protocol.CodePermissionDenied, "the token does not grant write, so local changes are not stored")

// connection is one y-websocket client.
type connection struct {
	handler  *Handler
	socket   *socket.Conn
	openedAt time.Time
	// sentAt is the time.Duration from openedAt to the last message.
	sentAt   atomic.Int64
	identity *yprotocol.ClientIdentity
	// isRefused is set from a terminal error, or an expiry during a transfer, until the socket closes. Messages have no effect meanwhile.
	isRefused       atomic.Bool
	hasCountedClose atomic.Bool
	warnedCodes     sync.Map
	token           string
	hasTokenInURL   bool
	// isSingleProvider is set if the application has declared that its Y.Doc gets remote content only from this node.
	isSingleProvider bool
	// The reader owns messageCount.
	messageCount int

	// The remaining fields are zero if the handshake was refused.
	room *room
	// session provides the linearizable read, the presence and the placement weight.
	session            service.Session
	sessionID, subject string
	stopWatchingToken  func()
	// appender and sequencer are nil for a read-only client.
	appender  *appender
	sequencer *sequencer
	isBot     bool
	tenant    admission.Tenant
	// heldWait covers the updates of sequencer, and appendWait those of appender.
	heldWait, appendWait updateWait

	// room.mutex guards member.
	member member
}

// ServeSocket serves the WebSocket handshake for a percent-encoded document ID.
func (h *Handler) ServeSocket(w http.ResponseWriter, r *http.Request, escapedID string) {
	c := &connection{handler: h, openedAt: time.Now(), identity: h.refusals.NewIdentity(escapedID)}
	documentID, idFailure := httpapi.ParseDocumentID(escapedID)
	if socket.HasStrayPercent(escapedID) {
		idFailure = protocol.NewError(protocol.CodeInvalidDocumentID, "the room name is not percent-encoded; pass it through encodeURIComponent")
	}
	query, queryFailure := yprotocol.ParseParameters(r.URL.RawQuery)
	c.hasTokenInURL, c.isSingleProvider = query.Token != "", query.IsSingleProvider
	c.token = strings.Clone(cmp.Or(auth.GetBearerToken(r), query.Token))
	// An unhealthy node may have a wrong clock, so its refusal of a token is not final.
	healthFailure := h.config.CheckHealth()
	grant, tokenFailure := h.config.Verifier.Authorize(c.token, documentID, auth.Read)
	failure := cmp.Or(idFailure, queryFailure, healthFailure, tokenFailure)
	if failure == nil && grant.Allows(documentID, auth.Write) {
		failure = h.config.Queue.AdmitWriter()
	}
	if failure == nil {
		failure = h.admitTenant(r.Context(), grant.Tenant())
	}
	// A client sends updates as soon as the handshake succeeds, and a refused connection stores none. So a retryable refusal
	// precedes the upgrade. A terminal one is a close code, because a browser cannot read the status of a handshake.
	if failure.GetRetryable() {
		h.config.CountError(failure)
		problem.Write(w, failure)
		return
	}
	var err error
	if c.socket, err = h.config.Hub.Upgrade(w, r, socket.Options{OnDrain: c.handleDrain, AcceptsAnySubprotocol: true, DrainsInput: true}); err != nil {
		return
	}
	if failure != nil {
		c.closeWithError(failure)
		c.socket.Serve(c)
		return
	}
	c.openDocument(documentID, grant, query.KeepsDeleted)
}

// admitTenant delays its refusal, because a y-websocket client ignores retry hints.
func (h *Handler) admitTenant(ctx context.Context, tenant admission.Tenant) *protocol.Error {
	return cmp.Or(h.config.Gate.WaitForTenant(ctx, capacity.MaxAdmissionWait, tenant, admission.Read), h.config.Hub.CheckConnectionShare(tenant))
}

func (c *connection) handleDrain() {
	if !c.isRefused.Load() {
		c.room.resumeMember(c)
	}
}

func (c *connection) openDocument(documentID string, grant *auth.Grant, keepsDeleted bool) {
	options := service.OpenOptions{DocumentID: documentID, Subject: grant.Subject(), Tenant: grant.Tenant()}
	c.tenant = options.Tenant
	c.socket.SetTenant(c.tenant)
	if grant.Allows(documentID, auth.Write) {
		options.Editor, options.KeepsDeleted, options.IsBot = true, keepsDeleted, grant.IsBot()
	}
	c.joinRoom(options)
	c.stopWatchingToken = c.handler.config.Verifier.Watch(grant, nil, c.handleTokenEnd)
	c.socket.Serve(c)
}

// joinRoom takes the options that the client and its token determine. HandleEnd must follow.
func (c *connection) joinRoom(options service.OpenOptions) {
	h := c.handler
	c.room, c.sessionID, c.subject, c.isBot = h.acquireRoom(options.DocumentID, options.Tenant), generateClientID(), options.Subject, options.IsBot
	options.ClientID, options.SkipHistory, options.IgnoresPresence = c.sessionID, true, true
	if options.Editor {
		h.addWriter(c)
		h.config.Compaction.AddWriter(options.DocumentID)
		// This precedes the linearizable read, so sync step 2 has the author's earlier edits.
		c.appender, c.sequencer = newAppender(c, compaction.GetAppendFlags(options.KeepsDeleted)), newSequencer(c)
	}
	c.room.addMember(c)
	c.session = h.config.Service.Open(options, &connectionListener{connection: c})
}

// HandleEnd implements socket.Receiver. It answers a client's close frame only after the handover, so after a
// clean close no crash of the node loses the client's updates, unless the disk had no space for them.
func (c *connection) HandleEnd(err error) {
	if c.room == nil {
		c.closeAfterEnd(err)
		return
	}
	c.stopWatchingToken()
	c.room.removeMember(c)
	c.session.Close()
	defer c.handler.releaseRoom(c.room)
	if c.appender == nil {
		c.closeAfterEnd(err)
		return
	}
	result := c.handOverUpdates()
	c.closeAfterEnd(err)
	c.finishWriting(result)
	c.handler.config.Compaction.RemoveWriter(c.room.documentID)
}

func (c *connection) closeAfterEnd(err error) {
	if _, isViolation := errors.AsType[ws.ProtocolError](err); isViolation {
		failure := newViolation(err)
		c.closeWithCode(yprotocol.GetTerminalCloseCode(failure), failure)
	} else if refusal, _ := errors.AsType[*protocol.Error](err); refusal.GetCode() == protocol.CodeOverloaded {
		c.closeWithError(refusal)
	} else {
		c.closeWithError(nil)
	}
}

// ReceiveMessage implements socket.Receiver.
func (c *connection) ReceiveMessage() error {
	data, err := c.socket.ReadMessage(c.getMessageLimit())
	switch {
	case errors.Is(err, socket.ErrMessageTooLarge):
		if c.appender != nil {
			c.closeWithError(httpapi.ErrYjsUpdateTooLarge)
		} else if !c.isRefused.Load() {
			c.sendWarning(errReadOnly)
		}
		return c.socket.DiscardMessage()
	case err != nil:
		return err
	}
	if failure := c.handleMessage(data); failure != nil {
		c.closeWithError(failure)
	}
	c.chargeMessage()
	return nil
}

// chargeMessage slows the reader of a tenant beyond its share. Updates are merged before they reach the event loop,
// which would otherwise see little of their cost.
func (c *connection) chargeMessage() {
	if c.messageCount++; c.messageCount%chargedMessageCount == 0 && c.tenant != admission.NoTenant && c.socket.InputContext().Err() == nil {
		c.handler.config.Gate.PayForInput(c.tenant, chargedMessageCount*messageCost)
	}
}

func (c *connection) getMessageLimit() int {
	switch {
	case c.isRefused.Load():
		return upload.ChunkBytes - 1 // A refused client cannot use the memory budget.
	case c.appender == nil:
		return maxViewerMessageBytes
	default:
		return httpapi.MaxYjsUpdateBytes
	}
}

func (c *connection) handleMessage(data []byte) *protocol.Error {
	switch messageType, payload, err := yjs.ParseMessage(data); {
	case err != nil:
		return newViolation(err)
	case messageType == yjs.MessageAwareness:
		c.handleAwareness(payload)
	case c.isRefused.Load():
	case messageType == yjs.MessageSyncStep1:
		return c.handleStep1(payload)
	case messageType == yjs.MessageSyncStep2, messageType == yjs.MessageUpdate:
		return c.handleUpdate(messageType, payload)
	case messageType == yjs.MessageQueryAwareness:
		c.socket.WaitForDrain()
		c.room.answerAwarenessQuery(c)
	default:
		return newViolation(errors.New("only a server sends auth messages"))
	}
	return nil
}

func (c *connection) handleStep1(payload []byte) *protocol.Error {
	c.socket.WaitForDrain()
	isOversized := len(payload) > maxStateVectorBytes
	if isOversized {
		payload = yjs.StateVector{}.Encode()
	}
	release := c.handler.config.Compaction.AdmitInput(len(payload))
	vector, err := yjs.ParseStateVector(payload)
	release()
	if err != nil {
		return newViolation(err)
	}
	if c.sequencer != nil && !isOversized {
		c.sequencer.handleStep1(vector)
	}
	c.room.requestSync(c, vector, !isOversized)
	return nil
}

func (c *connection) handleUpdate(messageType yjs.MessageType, payload []byte) *protocol.Error {
	if len(payload) <= socket.MaxBorrowedBytes {
		payload = bytes.Clone(payload)
	}
	if len(payload) > protocol.MaxEditBytes {
		// Smaller ones are decoded a few at a time, within the garbage collector's headroom.
		memory := c.handler.config.Gate.NewReservation(admission.Read)
		defer memory.Release()
		if failure := memory.WaitToResize(c.handler.ctx, yjs.MeasureUpdate(payload, nil).RetainedBytes-len(payload)); failure != nil {
			return failure
		}
	}
	switch update, err := c.subtractStored(payload); {
	case err != nil:
		return newViolation(err)
	case c.sequencer != nil && messageType == yjs.MessageSyncStep2:
		c.sequencer.handleStep2(update)
	case c.sequencer != nil && !update.IsEmpty():
		return c.sequencer.handleUpdate(update)
	case update.HasInsertions():
		// Editors change a viewer's document by themselves, so this is no reason to stop serving it. Yjs
		// itself deletes redundant formatting, which deserves no warning either.
		c.sendWarning(errReadOnly)
	}
	return nil
}

// subtractStored returns the part of an update that the room lacks. It never waits for the room to load, because a close
// would discard the messages behind this one.
func (c *connection) subtractStored(payload []byte) (*yjs.Update, error) {
	defer c.handler.config.Compaction.AdmitInput(len(payload))()
	update, err := yjs.ParseClientUpdate(payload)
	if err != nil {
		return nil, err
	}
	return lockedDocument{c.room}.Subtract(update), nil
}

func (c *connection) sendMessage(messageType yjs.MessageType, payload []byte) (isWritable bool) {
	return c.sendParts(yjs.EncodeMessageHeader(messageType, len(payload)), payload)
}

// sendParts sends their concatenation as a message.
func (c *connection) sendParts(parts ...[]byte) (isWritable bool) {
	c.sentAt.Store(int64(time.Since(c.openedAt)))
	return c.socket.SendDelivery(parts...)
}

func newViolation(err error) *protocol.Error {
	return protocol.NewError(protocol.CodeProtocolViolation, "%v", err)
}
