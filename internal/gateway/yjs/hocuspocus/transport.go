package hocuspocus

import (
	"context"
	"unicode/utf8"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
)

// maxDeferredMessages holds the requests for a renewal of awareness, and a keepalive.
const maxDeferredMessages = 8

var _ room.Transport = (*channel)(nil)

var emptyUpdate, emptyVector = new(yjs.Update).Encode(), yjs.StateVector{}.Encode()

var encodedAck = yjs.EncodeHocuspocusHeader(yjs.MessageSyncStatus, 0)

func (c *channel) Context() context.Context      { return c.ctx }
func (c *channel) InputContext() context.Context { return c.inputCtx }
func (c *channel) EndInput()                     { c.cancelInput() }
func (c *channel) IsShared() bool {
	return c.multiplexer.channelCount.Load() > 1 || c.multiplexer.isProxied
}

func (c *channel) isClosed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.phase == phaseClosed
}

// The next three methods affect the whole WebSocket, so they do nothing for a document that the client has closed.

func (c *channel) DrainInput() {
	if !c.isClosed() {
		c.Conn.DrainInput()
	}
}

func (c *channel) Close(code int, reason string) {
	if !c.isClosed() {
		c.Conn.Close(code, reason)
	}
}

func (c *channel) CloseOutput(code int, reason string) {
	if !c.isClosed() {
		c.Conn.CloseOutput(code, reason)
	}
}

func (c *channel) WaitUntilReceived() error { return c.multiplexer.waitUntilReceived() }

func (c *channel) Refuse(failure *protocol.Error) {
	c.mutex.Lock()
	c.phase = phaseClosed
	c.mutex.Unlock()
	c.EndInput()
	go func() {
		c.inputMutex.Lock()
		defer c.inputMutex.Unlock()
		c.leaveAfterFailure(failure)
	}()
}

// leaveAfterFailure requires inputMutex.
func (c *channel) leaveAfterFailure(failure *protocol.Error) {
	if c.hasLeft {
		return
	}
	// The provider may answer with a new token at once, which must find no channel.
	c.multiplexer.recordRefusal(c.address)
	c.leaveRoom()
	c.multiplexer.sendRefusal(c.address, failure)
	if c.hasJoined() {
		c.sendOwnMessage(yjs.MessageClose, []byte(failure.Error())) // This clears "synced".
	}
}

func (c *channel) RequestToken() { c.SendMessage(yjs.MessageToken, nil, nil) }

// SendBroadcast drops message if it is no text, or if the client is not reading fast enough.
func (c *channel) SendBroadcast(message *wire.Broadcast) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.phase == phaseOpen && !c.IsCongested() && utf8.Valid(message.Data) {
		c.sendOwnMessage(yjs.MessageStateless, message.Data)
	}
}

func (c *channel) SendMessage(messageType yjs.MessageType, header, payload []byte) (isWritable bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.phase == phaseClosed:
		return false
	case messageType == yjs.MessageDenied: // The provider would take a warning for the end of its document.
		return true
	case c.phase == phaseLoading && messageType == yjs.MessageSyncStep1:
		return c.greetClient(payload)
	case c.phase == phaseLoading:
		if len(c.deferred) < maxDeferredMessages {
			c.deferred = append(c.deferred, message{messageType, payload})
		}
		return true
	case messageType == yjs.MessageSyncStep2:
		return c.sendDownload(payload)
	case header == nil:
		return c.sendOwnMessage(messageType, payload)
	default:
		return c.SendDelivery(c.prefix, header, payload)
	}
}

// greetClient sends the sync step 1 before any other message, as replayWindow needs. It requires mutex.
func (c *channel) greetClient(vector []byte) (isWritable bool) {
	scope := "readonly"
	if c.isWriter {
		scope = "read-write"
	}
	c.sendOwnMessage(yjs.MessageSyncStep1, vector)
	isWritable = c.sendOwnMessage(yjs.MessageAuthenticated, []byte(scope))
	for _, next := range c.deferred {
		isWritable = c.sendOwnMessage(next.messageType, next.payload)
	}
	c.phase, c.deferred = phaseOpen, nil
	return isWritable
}

// sendDownload sends a sync step 2, which sets the provider's flag "synced". While the client may have offline
// edits that are not stored, it is an ordinary update instead. It requires mutex.
func (c *channel) sendDownload(update []byte) (isWritable bool) {
	messageType := yjs.MessageSyncStep2
	if c.acks.defersSync {
		messageType = yjs.MessageUpdate
	}
	isWritable = c.sendOwnMessage(messageType, update)
	c.acks.hasDownload = true
	c.sendAcks()
	return isWritable
}

func (c *channel) HandleAccepted(position uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.acks.accept(position)
	c.sendAcks()
}

func (c *channel) HandleStored(position uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.acks.storedPosition = position
	c.sendAcks()
}

// sendAcks requires mutex.
func (c *channel) sendAcks() {
	if c.phase != phaseOpen {
		return
	}
	due := c.acks.takeDue()
	for range due.count {
		c.sendAck()
	}
	if due.completesSync {
		c.sendOwnMessage(yjs.MessageSyncStep2, emptyUpdate)
	}
}

// sendAck is the only function that lowers a provider's count. It requires mutex.
func (c *channel) sendAck() {
	if !c.acks.isCountUnknown {
		c.Send(c.prefix, encodedAck)
		c.multiplexer.awaitReceipt(c.address)
	}
}

func (c *channel) sendOwnMessage(messageType yjs.MessageType, payload []byte) (isWritable bool) {
	c.multiplexer.replay.begin()
	return c.SendDelivery(c.prefix, yjs.EncodeHocuspocusHeader(messageType, len(payload)), payload)
}
