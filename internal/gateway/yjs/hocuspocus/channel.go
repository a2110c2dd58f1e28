package hocuspocus

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
)

// channel is one document of a WebSocket. This file has its input, and transport.go its output.
type channel struct {
	*socket.Conn
	multiplexer *multiplexer
	address     string
	// prefix is the encoded address.
	prefix   []byte
	isWriter bool
	// client is nil until the channel has joined its room, and for a room on another node. joinEnded is closed after that, or after a failure.
	client    atomic.Pointer[room.Client]
	joinEnded chan struct{}
	// isBlockingReader is set if the reader waits for joinEnded.
	isBlockingReader atomic.Bool
	// ctx ends after the handover of the channel's updates.
	ctx, inputCtx       context.Context
	cancel, cancelInput context.CancelFunc

	// The reader owns the next fields. hasRequested is set by the client's first sync step 1, and isAnswerDue from each until a sync step 2.
	hasRequested, isAnswerDue bool

	// inputMutex is held during the calls to client. It guards the next fields.
	inputMutex sync.Mutex
	// backlog holds the messages that precede the client.
	backlog []input
	hasLeft bool
	// relayed replaces client for a room on another node.
	relayed *relayedChannel

	// mutex guards the remaining fields, and orders the channel's messages.
	mutex sync.Mutex
	phase phase
	// deferred holds the output of phaseLoading.
	deferred []message
	acks     ackQueue
}

// phase only advances.
type phase uint8

const (
	// phaseLoading lasts until the room sends its sync step 1.
	phaseLoading phase = iota
	phaseOpen
	// phaseClosed sends nothing, because a new channel may have the same address.
	phaseClosed
)

type message struct {
	messageType yjs.MessageType
	payload     []byte
}

func (m message) hasUpdate() bool {
	return (m.messageType == yjs.MessageUpdate || m.messageType == yjs.MessageSyncStep2) && !bytes.Equal(m.payload, emptyUpdate)
}

func newChannel(m *multiplexer, address string, isWriter bool) *channel {
	c := &channel{Conn: m.conn, multiplexer: m, address: address, prefix: yjs.EncodeHocuspocusAddress(address), isWriter: isWriter, joinEnded: make(chan struct{})}
	c.ctx, c.cancel = context.WithCancel(m.conn.Context())
	c.inputCtx, c.cancelInput = context.WithCancel(m.conn.InputContext())
	context.AfterFunc(c.ctx, c.cancelInput)
	return c
}

// input is a message of the client, with its effect on the count of unsynced changes.
type input struct {
	message
	acks ackRun
	// resetsCount is set for a sync step 1, before which a provider sets its count to 1.
	resetsCount bool
	// defersSync is set for a sync step 1 of a writer whose Y.Doc may have offline edits.
	defersSync bool
	// mayBeQueued is set if the message has arrived in the replayWindow.
	mayBeQueued bool
	// mayCrossAck is set for a sync step 1 that the client may have sent before it had every ack. It is not relayed.
	mayCrossAck bool
}

// receiveMessage runs on the reader.
func (c *channel) receiveMessage(received message) { c.receiveInput(c.classifyMessage(received)) }

func (c *channel) receiveInput(received input) {
	if received.messageType == yjs.MessageUpdate || received.resetsCount {
		c.multiplexer.replay.hasRecentInput.Store(true)
	}
	if received.messageType != yjs.MessageClose && c.deferInput(received) {
		return
	}
	c.inputMutex.Lock()
	defer c.inputMutex.Unlock()
	switch {
	case c.hasLeft:
		c.multiplexer.discardMessage(received.message)
	case received.messageType == yjs.MessageClose:
		c.multiplexer.handleClose()
		c.leaveRoom()
	default:
		c.applyInput(received)
	}
}

// classifyMessage runs on the reader, because the result depends on the messages of all channels before this one.
func (c *channel) classifyMessage(received message) input {
	m := c.multiplexer
	result := input{message: received, mayBeQueued: m.replay.isOpen()}
	switch received.messageType {
	case yjs.MessageSyncStep1:
		// The count of 1 stands for the whole Y.Doc, so the ack belongs to the next sync step 2.
		result.resetsCount, result.defersSync = true, c.isWriter && !bytes.Equal(received.payload, emptyVector)
		result.mayCrossAck = m.receipts.isAwaited(c.address)
		if !c.hasRequested {
			m.replay.recordVector(m.config.Gate, c, received.payload)
		}
		c.hasRequested, c.isAnswerDue = true, true
	case yjs.MessageUpdate:
		if c.hasRequested && m.isCounted(c, received.payload) {
			result.acks.count = 1
		}
	case yjs.MessageClose:
		m.hasClosedChannel = true
	case yjs.MessageSyncStep2:
		m.replay.finish()
		if c.isAnswerDue { // The provider does not count its other answers.
			c.isAnswerDue, result.acks = false, ackRun{count: 1, completesSync: true}
		}
	}
	return result
}

// hasJoined requires inputMutex.
func (c *channel) hasJoined() bool { return c.client.Load() != nil || c.relayed != nil }

// applyInput requires inputMutex and hasJoined.
func (c *channel) applyInput(received input) {
	if received.resetsCount {
		c.restartAcks(received)
	}
	if c.relayed != nil {
		c.relayed.sendInput(received)
		return
	}
	client := c.client.Load()
	switch messageType, payload := received.messageType, received.payload; {
	case messageType == yjs.MessageToken:
		client.RefreshToken(string(payload))
	case messageType == yjs.MessageStateless:
		client.Broadcast(&wire.Broadcast{Data: bytes.Clone(payload), IsText: true})
	case !client.HandleMessage(messageType, payload):
		c.multiplexer.discardMessage(received.message)
	case messageType > yjs.MessageUpdate:
	case c.isWriter:
		c.addAck(received.acks)
	case received.acks.count > 0:
		c.addViewerAck(client.IsStored(payload))
	}
}

// restartAcks takes a sync step 1.
func (c *channel) restartAcks(received input) {
	m := c.multiplexer
	c.mutex.Lock()
	defer c.mutex.Unlock()
	droppedCount := c.acks.restart(received.defersSync, received.mayCrossAck || m.receipts.isAwaited(c.address))
	if droppedCount > 0 && received.mayBeQueued {
		m.resetCountsWhenIdle() // A queued sync step 1 has reset nothing.
	} else if c.acks.isCountUnknown {
		m.scheduleIdleCheck()
	}
}

// addAck follows the message of a writer that run acknowledges.
func (c *channel) addAck(run ackRun) {
	c.mutex.Lock()
	c.acks.unaccepted.add(run)
	c.mutex.Unlock()
	c.client.Load().ReportAccepted()
}

// addViewerAck acknowledges a viewer's message, unless the viewer has had a change that is not stored since its last handshake.
func (c *channel) addViewerAck(isStored bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.acks.hasUnstorable = c.acks.hasUnstorable || !isStored; !c.acks.hasUnstorable {
		c.acks.unaccepted.add(ackRun{count: 1})
		c.acks.accept(0)
		c.sendAcks()
	}
}

// leaveRoom requires inputMutex. Later calls do nothing.
func (c *channel) leaveRoom() {
	if c.hasLeft {
		return
	}
	c.hasLeft = true
	c.mutex.Lock()
	c.phase = phaseClosed
	c.mutex.Unlock()
	c.multiplexer.removeChannel(c)
	if c.hasJoined() {
		c.handOverUpdates()
	}
}

// handOverUpdates requires inputMutex and hasJoined. For a room on another node, multiplexer.finishRelays waits for the handover.
func (c *channel) handOverUpdates() {
	if c.relayed == nil {
		go c.client.Load().Leave(c.finishHandover)
		return
	}
	c.relayed.closeChannel()
	c.finishHandover(nil)
}

func (c *channel) finishHandover(loss *protocol.Error) {
	c.multiplexer.recordLoss(loss)
	c.cancel()
	c.multiplexer.handovers.Done()
}
