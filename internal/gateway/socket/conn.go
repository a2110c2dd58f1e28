package socket

import (
	"bufio"
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// WebSocket close codes.
const (
	CloseNormal          = 1000
	CloseGoingAway       = 1001
	CloseProtocolError   = 1002
	CloseMessageTooLarge = 1009
	CloseTryAgainLater   = 1013
)

const (
	// lingerTimeout is how long input is discarded after the close frame. Closing a socket with
	// unread input resets it, and the client may then never read why it was closed.
	lingerTimeout       = time.Second
	maxCloseReasonBytes = 123
)

// Conn is one WebSocket connection. One goroutine at a time calls its Read methods, Acquire and
// WaitForDrain. The other methods are safe on any goroutine, and only WaitUntilReceived blocks.
type Conn struct {
	hub    *Hub
	stream net.Conn
	// output is stream, or the connection below its TLS.
	output  *backlogConn
	options Options
	ctx     context.Context
	cancel  context.CancelFunc
	// terminated is closed with the socket.
	terminated    chan struct{}
	terminateOnce sync.Once

	unfinished   *semaphore.Weighted
	sessionCount atomic.Int64
	// messageMemory is nil unless the last message was large.
	messageMemory atomic.Pointer[capacity.Reservation]

	// The reader owns these fields.
	input         *bufio.Reader
	message       messageReader
	limiter       *rate.Limiter
	unchargedCost int

	mutex sync.Mutex
	// queue is nil if nothing waits for the writer.
	queue *queue
	// queuedBytes includes the queue that is being written.
	queuedBytes int
	// unsharedBytes is the part of queuedBytes that is not in shared buffers.
	unsharedBytes int
	// drained is not nil from a Send that returned false until the queue has shrunk to drainedBytes.
	drained          chan struct{}
	drainedBytes     int
	writing, closing bool
	// receipt is closed by the pong that WaitUntilReceived waits for.
	receipt chan struct{}
	// isScheduled is set while the Turn or its flusher holds the connection for that priority.
	isScheduled [priorityCount]bool
}

func newConn(hub *Hub, stream net.Conn, input *bufio.Reader, options Options) *Conn {
	c := &Conn{
		hub: hub, stream: stream, output: getBacklogConn(stream), options: options, input: input,
		terminated: make(chan struct{}),
		unfinished: semaphore.NewWeighted(maxUnfinishedBytes),
		limiter:    rate.NewLimiter(rate.Limit(hub.limits.MessagesPerSecond), hub.limits.MessagesPerSecond),
	}
	c.output.isUpgraded.Store(true)
	c.output.onUpgrade()
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.message.frames = wsutil.Reader{Source: input, State: ws.StateServerSide, OnIntermediate: c.handleControlFrame}
	return c
}

// Context ends when the connection starts to close.
func (c *Conn) Context() context.Context { return c.ctx }

// Close writes the queue and a close frame, and then closes the socket. Later calls do nothing.
func (c *Conn) Close(code int, reason string) {
	reason = strings.ToValidUTF8(reason[:min(len(reason), maxCloseReasonBytes)], "")
	c.sendControlFrame(ws.OpClose, ws.NewCloseFrameBody(ws.StatusCode(code), reason))
	c.cancel()
}

func (c *Conn) shutDown(ctx context.Context) {
	defer context.AfterFunc(ctx, c.closeSocket)()
	if c.options.OnShutdown != nil {
		c.options.OnShutdown()
	}
	c.Close(CloseGoingAway, "use another node")
	<-c.terminated
}

// lingerAndClose closes the socket when the client has closed its side, or after lingerTimeout.
func (c *Conn) lingerAndClose() {
	defer time.AfterFunc(lingerTimeout, c.closeSocket).Stop()
	if stream, ok := c.stream.(interface{ CloseWrite() error }); ok {
		_ = stream.CloseWrite() // After a failure the read fails too.
	}
	_, _ = io.Copy(io.Discard, c.stream)
	c.closeSocket()
}

// closeSocket closes the socket at once.
func (c *Conn) closeSocket() {
	c.terminateOnce.Do(func() {
		c.mutex.Lock()
		c.closing = true
		c.startWriter() // It releases what is still queued.
		c.mutex.Unlock()
		c.cancel()
		c.stream.Close()
		c.releaseMessage()
		c.hub.removeConnection(c)
		close(c.terminated)
	})
}
