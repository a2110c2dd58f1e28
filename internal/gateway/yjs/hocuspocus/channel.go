package hocuspocus

import (
	"bytes"
	"context"
	"sync"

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
	prefix []byte
	// client is set before the channel is listed in its multiplexer.
	client *room.Client
	// ctx ends after the handover of the channel's updates.
	ctx, inputCtx       context.Context
	cancel, cancelInput context.CancelFunc

	// inputMutex is held during the calls to client. It guards the next fields.
	inputMutex sync.Mutex
	// hasRequested is set by the client's first sync step 1, and hasAnswered by its first sync step 2.
	hasRequested, hasAnswered, hasLeft bool
	// vector is that of the first sync step 1, until hasAnswered. It is nil if that was too large.
	vector yjs.StateVector

	// mutex guards the remaining fields, and orders the channel's messages.
	mutex sync.Mutex
	phase phase
	// deferred holds the messages of phaseOpening and phaseLoading.
	deferred []message
	acks     ackQueue
}

// phase only advances.
type phase uint8

const (
	// phaseOpening lasts until the channel has its client.
	phaseOpening phase = iota
	// phaseLoading lasts until the room sends its sync step 1.
	phaseLoading
	phaseOpen
	// phaseClosed sends nothing, because a new channel may have the same address.
	phaseClosed
)

type message struct {
	messageType yjs.MessageType
	payload     []byte
}

func newChannel(m *multiplexer, address string) *channel {
	c := &channel{Conn: m.conn, multiplexer: m, address: address, prefix: yjs.EncodeHocuspocusAddress(address)}
	c.ctx, c.cancel = context.WithCancel(m.conn.Context())
	c.inputCtx, c.cancelInput = context.WithCancel(m.conn.InputContext())
	context.AfterFunc(c.ctx, c.cancelInput)
	return c
}

func (c *channel) handleMessage(messageType yjs.MessageType, payload []byte) {
	c.inputMutex.Lock()
	defer c.inputMutex.Unlock()
	if c.hasLeft {
		return
	}
	switch messageType {
	case yjs.MessageToken:
		c.client.RefreshToken(string(payload))
	case yjs.MessageStateless:
		c.client.Broadcast(&wire.Broadcast{Data: bytes.Clone(payload), IsText: true})
	case yjs.MessageClose:
		c.multiplexer.handleClose()
		c.leaveRoom()
	case yjs.MessageSyncStep1:
		c.handleStep1(payload)
	case yjs.MessageSyncStep2, yjs.MessageUpdate:
		c.handleUpdate(messageType, payload)
	default:
		c.client.HandleMessage(messageType, payload)
	}
}

// handleStep1 takes the message before which a provider sets its count of unsynced changes to 1.
func (c *channel) handleStep1(payload []byte) {
	isFirst := !c.hasRequested
	if c.hasRequested = true; isFirst && len(payload) <= maxClassifiedBytes {
		c.vector, _ = yjs.ParseStateVector(payload) // The room reports an error.
	}
	c.mutex.Lock()
	if isFirst {
		c.acks.defersSync = c.client.IsWriter() && (c.vector == nil || len(c.vector) > 0)
	}
	droppedCount := c.acks.resetCount()
	c.mutex.Unlock()
	if droppedCount > 0 && c.multiplexer.replay.isOpen() {
		c.multiplexer.resetCountsWhenIdle()
	}
	// Before hasAnswered, the sync step 2 gets the one ack.
	if c.client.HandleMessage(yjs.MessageSyncStep1, payload) && c.hasAnswered && c.client.IsWriter() {
		c.addAck(ackRun{count: 1})
	} else if c.hasAnswered && !c.client.IsWriter() {
		c.addViewerAck(true)
	}
}

func (c *channel) handleUpdate(messageType yjs.MessageType, payload []byte) {
	m := c.multiplexer
	m.replay.hasRecentUpdate.Store(true)
	if !c.client.HandleMessage(messageType, payload) {
		return
	}
	var run ackRun
	switch {
	case messageType == yjs.MessageUpdate:
		if c.hasRequested && m.isCounted(payload, c.vector) {
			run.count = 1
		}
	case !c.hasAnswered: // The provider does not count its answer to a later sync step 1.
		m.replay.finish()
		c.hasAnswered, c.vector = true, nil
		run = ackRun{count: 1, completesSync: true}
	}
	if c.client.IsWriter() {
		c.addAck(run)
	} else if run.count > 0 {
		c.addViewerAck(c.client.IsStored(payload))
	}
}

// addAck follows the message of a writer that run acknowledges.
func (c *channel) addAck(run ackRun) {
	c.mutex.Lock()
	c.acks.unaccepted.add(run)
	c.mutex.Unlock()
	c.client.ReportAccepted()
}

// addViewerAck acknowledges a viewer's message, unless the viewer has ever had a change that is not stored.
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
	go c.client.Leave(func() {
		c.cancel()
		c.multiplexer.handovers.Done()
	})
}
