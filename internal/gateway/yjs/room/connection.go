package room

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
	yprotocol "github.com/bivane/fabric/internal/gateway/yjs/protocol"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// MaxViewerMessageBytes holds every message but an update, which a viewer cannot store.
	MaxViewerMessageBytes = service.MaxEditBytes
	// maxStateVectorBytes holds about 150,000 clients. A larger state vector counts as empty.
	maxStateVectorBytes = 1 << 20
	// Each chargedMessageCount messages count toward their tenant's share together, with messageCost of CPU time each.
	chargedMessageCount = 32
	messageCost         = 15 * time.Microsecond
)

var errReadOnly = protocol.NewError(protocol.CodePermissionDenied, "the token does not grant write, so local changes are not stored")

// connection is one client of one document.
type connection struct {
	handler  *Handler
	socket   Transport
	dialect  dialect
	openedAt time.Time
	// sentAt is the time.Duration from openedAt to the last message.
	sentAt   atomic.Int64
	identity *yprotocol.ClientIdentity
	// refusal is set from a terminal error, or an expiry during a transfer, until the socket closes. Messages have no effect meanwhile.
	refusal         atomic.Pointer[protocol.Error]
	hasCountedClose atomic.Bool
	warnedCodes     sync.Map
	// token changes only with room.mutex.
	token         string
	hasTokenInURL bool
	// isSingleProvider is set if the application has declared that its Y.Doc gets remote content only from this node.
	isSingleProvider bool
	// residency is the result of ResolveResidency, and claimedLabel the claim of a Hocuspocus client's first token.
	residency, claimedLabel string
	// isTokenExpiring is set once the client has been asked to replace token.
	isTokenExpiring atomic.Bool
	// The reader owns these fields. hasSyncStep is set by the client's first sync step 1 or 2.
	messageCount int
	hasSyncStep  bool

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

// authorizeClient admits a client of any protocol. It delays a refusal for load, because these clients ignore retry hints.
func (h *Handler) authorizeClient(ctx context.Context, token, documentID string) (*auth.Grant, *protocol.Error) {
	// An unhealthy node may have a wrong clock, so its refusal of a token is not final.
	healthFailure := h.config.CheckHealth()
	grant, tokenFailure := h.config.Verifier.Authorize(token, documentID, auth.Read)
	failure := cmp.Or(healthFailure, tokenFailure)
	if failure == nil && grant.Allows(documentID, auth.Write) {
		failure = h.config.Queue.AdmitWriter()
	}
	if failure == nil {
		failure = h.config.Gate.WaitForTenant(ctx, capacity.MaxAdmissionWait, grant.Tenant(), admission.Read)
	}
	return grant, failure
}

// discardsDeleted reports whether neither the writer nor, as far as the room has read it, the document keeps deleted content.
func (c *connection) discardsDeleted() bool {
	c.room.mutex.Lock()
	defer c.room.mutex.Unlock()
	return c.appender.flags&wire.FlagKeepDeleted == 0 && c.member.isCurrent && !c.room.merged.Content.KeepsDeleted
}

func (c *connection) isRefused() bool { return c.refusal.Load() != nil }

func (c *connection) handleDrain() {
	if !c.isRefused() {
		c.room.resumeMember(c)
	}
}

func (c *connection) openDocument(documentID string, grant *auth.Grant, keepsDeleted bool) {
	options := service.OpenOptions{DocumentID: documentID, Subject: grant.Subject(), Tenant: grant.Tenant()}
	c.tenant = options.Tenant
	if grant.Allows(documentID, auth.Write) {
		options.Editor, options.KeepsDeleted, options.IsBot = true, keepsDeleted, grant.IsBot()
	}
	if c.residency != "" && options.Editor {
		options.Residency = &wire.Residency{Label: c.residency, IsRequired: true}
	}
	c.joinRoom(options)
	c.watchToken(grant)
}

func (c *connection) watchToken(grant *auth.Grant) {
	c.isTokenExpiring.Store(false)
	c.stopWatchingToken = c.handler.config.Verifier.Watch(grant, c.room.documentID, func() {
		c.isTokenExpiring.Store(true)
		c.socket.RequestToken()
	}, c.handleTokenEnd)
}

// joinRoom takes the options that the client and its token determine. leaveRoom must follow.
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

// leaveRoom follows the connection's last message. It calls onHandover with nil when the updates are stored or durably
// queued, or with the reason why some may be neither.
func (c *connection) leaveRoom(onHandover func(loss *protocol.Error)) {
	c.stopWatchingToken()
	c.room.removeMember(c)
	c.session.Close()
	defer c.handler.releaseRoom(c.room)
	if c.appender == nil {
		onHandover(nil)
		return
	}
	result := c.handOverUpdates()
	onHandover(cmp.Or(c.refusal.Load(), result.loss))
	c.finishWriting(result)
	c.handler.config.Compaction.RemoveWriter(c.room.documentID)
}

// chargeMessage slows the reader of a tenant beyond its share. Updates are merged before they reach the event loop,
// which would otherwise see little of their cost.
func (c *connection) chargeMessage() {
	if c.messageCount++; c.messageCount%chargedMessageCount == 0 && c.tenant != admission.NoTenant && c.socket.InputContext().Err() == nil {
		c.handler.config.Gate.PayForInput(c.tenant, chargedMessageCount*messageCost)
	}
}

func (c *connection) dispatchMessage(messageType yjs.MessageType, payload []byte) *protocol.Error {
	switch {
	case messageType == yjs.MessageAwareness:
		c.handleAwareness(payload)
	case c.isRefused():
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
	// A Hocuspocus provider keeps its WebSocket when it disconnects or is replaced, so each of its sync step 1 starts a handshake.
	isRestart := c.dialect == dialectHocuspocus && c.hasSyncStep
	c.hasSyncStep = true
	if c.sequencer != nil && !isOversized {
		if failure := c.sequencer.handleStep1(vector, isRestart); failure != nil {
			return failure
		}
	}
	var received yjs.StateVector
	if c.sequencer != nil && isRestart {
		received = c.sequencer.getReceivedVector()
	}
	memory, failure := yprotocol.ReserveVector(c.handler.config.Gate, vector)
	if failure == nil {
		c.room.requestSync(c, &syncRequest{vector: vector, memory: memory, isExact: !isOversized}, isRestart, received)
	}
	return failure
}

func (c *connection) handleUpdate(messageType yjs.MessageType, payload []byte) *protocol.Error {
	c.hasSyncStep = c.hasSyncStep || messageType == yjs.MessageSyncStep2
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
	if c.sequencer != nil {
		defer c.reserveDiskSpace(payload)()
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

// reserveDiskSpace counts payload as unwritten until release. Without space for it, the connection closes while its
// client may still be there to send the update again. The node keeps what it has read.
func (c *connection) reserveDiskSpace(payload []byte) (release func()) {
	queue, sizeBytes := c.handler.config.Queue, computeHeldBytes(payload)
	queue.CountUnwritten(sizeBytes)
	if failure := queue.ReserveUnwritten(); failure != nil {
		c.closeWithError(failure)
	}
	return func() { queue.CountUnwritten(-sizeBytes) }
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
	return c.sendEncoded(messageType, yjs.EncodeMessageHeader(messageType, len(payload)), payload)
}

// sendEncoded is sendMessage with a header that many connections share.
func (c *connection) sendEncoded(messageType yjs.MessageType, header, payload []byte) (isWritable bool) {
	c.sentAt.Store(int64(time.Since(c.openedAt)))
	return c.socket.SendMessage(messageType, header, payload)
}

func newViolation(err error) *protocol.Error {
	return protocol.NewError(protocol.CodeProtocolViolation, "%v", err)
}
