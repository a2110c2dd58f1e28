package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/bivane/fabric/client/protocol"
)

// maxPooledBytes holds any page of edits.
const maxPooledBytes = 8 << 20

var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func recycleBuffer(buffer *bytes.Buffer) {
	if buffer.Cap() <= maxPooledBytes {
		buffer.Reset()
		bufferPool.Put(buffer)
	}
}

// connection is one WebSocket. It has a reader goroutine, and a writer while there is output.
type connection struct {
	client            *Client
	stream            net.Conn
	baseURL           string
	hello             *protocol.Hello
	handshakeDuration time.Duration
	rttSamples        chan time.Duration
	// isMeasured is set if the Client has chosen the connection by its RTT.
	isMeasured bool
	// networkChanges wakes trackLocation.
	networkChanges chan struct{}
	// frames and fragments belong to the reader.
	frames    wsutil.Reader
	fragments fragmentBuffer
	// ctx ends when the connection is dropped.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// Client.mutex guards the remaining fields.
	adoptedAt time.Duration
	lastID    uint32
	sessions  map[uint32]*Session
	requests  map[uint32]chan<- *protocol.Response
	// isLocating is set while the Client checks its location or searches for the nearest site.
	isLocating bool
	// wasIdle is set if the connection has failed while no edit or request waited.
	wasIdle bool
	// avoidDuration is how long the node has asked the Client to use another site.
	avoidDuration time.Duration
	liveness
	throttle
	transfer
	output
}

func (c *connection) startReader() {
	if c.ctx == nil {
		c.ctx, c.cancel = context.WithCancelCause(c.client.ctx)
		go c.runReader()
	}
}

func (c *connection) close(cause error) {
	c.cancel(cause)
	go c.stream.Close() // With TLS it writes, and so may block.
}

// activate prepares the connection for sessions and requests.
func (c *connection) activate() {
	c.adoptedAt = readClock()
	c.sessions, c.requests = map[uint32]*Session{}, map[uint32]chan<- *protocol.Response{}
	c.timer = time.AfterFunc(c.getKeepaliveInterval(), c.checkLiveness)
	if !c.isBusy() {
		c.sendPing() // The handshake gives only an upper bound of the RTT.
	}
	time.AfterFunc(addJitter(remeasureDelay), c.remeasureRTT)
	c.startReader()
}

func (c *connection) allocateID() uint32 {
	c.lastID++
	return c.lastID
}

func (c *connection) runReader() {
	for client := c.client; c.ctx.Err() == nil; {
		var storage [16]*protocol.ServerMessage
		messages, frameBytes, err := c.readMessages(storage[:0])
		client.mutex.Lock()
		callbackCount := len(client.callbacks)
		for _, message := range messages {
			if client.connection == c {
				c.handleMessage(message)
			} else if k := client.standby; k != nil && k.spare == c {
				client.handleStandbyMessage(k, message)
			} else {
				c.handleProbeMessage(message)
			}
		}
		if err == nil && c.lastID > math.MaxInt32 {
			err = errors.New("the connection has used its IDs")
		}
		if err != nil {
			client.failConnection(c, err)
			c.cancel(err)
		} else if client.connection == c {
			c.handleInput()
		}
		if len(client.callbacks) > callbackCount {
			client.backlogBytes += frameBytes
		}
		if !c.unlockAfterFrame() {
			return
		}
	}
}

// readMessages appends the messages of the next ServerFrame. It runs without Client.mutex.
func (c *connection) readMessages(messages []*protocol.ServerMessage) (_ []*protocol.ServerMessage, frameBytes int, _ error) {
	header, err := c.frames.NextFrame()
	for err == nil && header.OpCode.IsControl() {
		if err = c.handleControlFrame(header, &c.frames); err == nil {
			header, err = c.frames.NextFrame()
		}
	}
	if err != nil {
		return nil, 0, err
	}
	if header.Length > minTransferBytes {
		defer c.endDownload(c.beginDownload())
	}
	buffer := bufferPool.Get().(*bytes.Buffer)
	defer recycleBuffer(buffer)
	buffer.Grow(int(header.Length) + bytes.MinRead)
	if _, err := buffer.ReadFrom(&c.frames); err != nil {
		return nil, 0, err
	}
	if messages, err = decodeFrame(messages, buffer.Bytes()); err != nil {
		return nil, 0, fmt.Errorf("the ServerFrame is malformed: %w", err)
	}
	messages, joinedBytes, err := c.fragments.joinMessages(messages, &c.transfer)
	return messages, buffer.Len() + joinedBytes, err
}

func (c *connection) handleControlFrame(header ws.Header, frame io.Reader) error {
	payload := make([]byte, header.Length)
	if _, err := io.ReadFull(frame, payload); err != nil {
		return err
	}
	switch header.OpCode {
	case ws.OpClose:
		code, reason := ws.ParseCloseFrameData(payload)
		return wsutil.ClosedError{Code: code, Reason: reason}
	case ws.OpPing:
		// While a write is in progress the peer receives that instead, and the reader must not wait.
		if c.writeMutex.TryLock() {
			defer c.writeMutex.Unlock()
			return wsutil.WriteClientMessage(c.stream, ws.OpPong, payload)
		}
	}
	return nil
}

func (c *connection) handleMessage(message *protocol.ServerMessage) {
	switch body := message.Body.(type) {
	case *protocol.ServerMessage_Pong:
		c.handlePong(body.Pong)
	case *protocol.ServerMessage_InProgress:
		c.recordProgress()
	case *protocol.ServerMessage_Busy:
		c.recordBusy(body.Busy)
		c.timer.Reset(c.busyUntil - readClock())
	case *protocol.ServerMessage_AvoidSiteMs:
		c.avoidDuration = time.Duration(body.AvoidSiteMs) * time.Millisecond
		c.client.avoidSite(c)
	case *protocol.ServerMessage_GoAway:
		c.handleGoAway(body.GoAway)
	case *protocol.ServerMessage_Response:
		if responses := c.takeRequest(message.Id); responses != nil {
			responses <- body.Response
		}
		c.leaveIfIsolated(body.Response.Error)
	default:
		if session := c.sessions[message.Id]; session != nil {
			session.handleMessage(message)
		}
	}
}

func (c *connection) handleGoAway(failure *Error) {
	if !failure.Retryable {
		// The sessions would repeat the same input on every new connection.
		for _, session := range c.sessions {
			session.endWithUnansweredEdits(failure, 0)
		}
	}
	c.client.failConnection(c, failure)
}

func (c *connection) leaveIfIsolated(failure *Error) {
	if failure.GetCode() == protocol.CodeSiteIsolated {
		c.client.failConnection(c, failure)
	}
}
