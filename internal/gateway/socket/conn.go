package socket

import (
	"cmp"
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/nonblocking"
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
	// lingerTimeout is how long input is discarded after the close frame.
	lingerTimeout       = time.Second
	maxCloseReasonBytes = 123
	// DrainInput ends after drainSilence without input, or after drainTimeout.
	drainSilence, drainTimeout = 500 * time.Millisecond, 2 * time.Second
)

// Conn is one WebSocket connection. Only its Receiver calls its Read methods and WaitForDrain. The other
// methods are safe on any goroutine, and only Acquire, DrainInput, SendAndWait and WaitUntilReceived block.
type Conn struct {
	hub    *Hub
	stream net.Conn
	// output is stream, or the connection below its TLS.
	output  *backlogConn
	options Options
	ctx     context.Context
	cancel  context.CancelFunc
	// inputCtx and cancelInput are nil without Options.DrainsInput.
	inputCtx    context.Context
	cancelInput context.CancelFunc
	// terminated is done when the socket has been closed.
	terminated    sync.WaitGroup
	terminateOnce sync.Once
	// endedCount counts the ends of the input and of the output.
	endedCount                     atomic.Int32
	isOutputAbandoned              atomic.Bool
	endOutputOnce, limitUnsentOnce sync.Once

	unfinished   *semaphore.Weighted
	sessionCount atomic.Int64
	// messageMemory is nil unless the last message was large.
	messageMemory atomic.Pointer[capacity.Reservation]

	reader readerState
	// The reader owns these fields. input is nil while it is idle.
	*input
	onControlFrame wsutil.FrameHandlerFunc
	limiter        *rate.Limiter
	unchargedCost  int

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
	receipt      chan struct{}
	silenceTimer *time.Timer
	pingedAt     time.Duration
	// isScheduled is set while the Turn or its flusher holds the connection for that priority.
	isScheduled [priorityCount]bool
}

// newConn takes over stream, from which early has already been read.
func newConn(hub *Hub, stream net.Conn, early []byte, options Options) (c *Conn, err error) {
	c = &Conn{hub: hub, stream: stream, output: getBacklogConn(stream), options: options, unfinished: semaphore.NewWeighted(maxUnfinishedBytes)}
	c.output.endHTTP()
	c.reader.early, c.onControlFrame = early, c.handleControlFrame
	c.reader.heardAt.Store(int64(hub.getTime()))
	if c.reader.stopWatching, err = c.output.WatchInput(c.handleInput); err != nil {
		return nil, err
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	if options.DrainsInput {
		c.inputCtx, c.cancelInput = context.WithCancel(c.ctx)
	}
	c.terminated.Add(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.silenceTimer = time.AfterFunc(nonblocking.AlignDelay(idleTimeout, time.Second), c.checkSilence)
	return c, nil
}

// Context ends when the connection starts to close.
func (c *Conn) Context() context.Context { return c.ctx }

// InputContext ends with Context, or earlier when a shutdown needs the reader to continue.
func (c *Conn) InputContext() context.Context { return cmp.Or(c.inputCtx, c.ctx) }

// EndInput ends InputContext. It requires Options.DrainsInput.
func (c *Conn) EndInput() { c.cancelInput() }

// DrainInput is EndInput, and lets a reader that was blocked read what its client has sent. That client may have left.
func (c *Conn) DrainInput() {
	isDrained := c.reader.isIdle.Load() && readSocket(c.output.Stream, readUnreadBytes) == 0
	c.EndInput()
	for deadline := time.Now().Add(drainTimeout); !isDrained && c.ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(drainSilence / 50)
		isDrained = c.reader.isIdle.Load() && c.hub.getTime()-time.Duration(c.reader.heardAt.Load()) >= drainSilence
	}
}

// Close writes the queue and a close frame, and then closes the socket. Later calls do nothing.
func (c *Conn) Close(code int, reason string) {
	c.sendCloseFrame(code, reason)
	c.cancel()
}

// CloseOutput is Close, but the Receiver still gets the messages that the client sends before it answers the close
// frame, for up to lingerTimeout or until Close. It requires Options.DrainsInput.
func (c *Conn) CloseOutput(code int, reason string) {
	c.sendCloseFrame(code, reason)
	c.EndInput()
}

func (c *Conn) sendCloseFrame(code int, reason string) {
	reason = strings.ToValidUTF8(reason[:min(len(reason), maxCloseReasonBytes)], "")
	c.sendControlFrame(ws.OpClose, ws.NewCloseFrameBody(ws.StatusCode(code), reason))
}

func (c *Conn) shutDown(ctx context.Context) {
	defer context.AfterFunc(ctx, c.closeSocket)()
	if c.options.OnShutdown != nil {
		c.options.OnShutdown()
	}
	closeConnection := c.Close
	if c.options.DrainsInput {
		c.DrainInput()
		closeConnection = c.CloseOutput
	}
	closeConnection(CloseGoingAway, "use another node")
	c.terminated.Wait()
}

// abandonOutput ends a connection whose client will not read a close frame. With Options.DrainsInput, the Receiver still
// gets the messages that have arrived: a client that exits resets its connection, or stops reading, with its last ones unread.
func (c *Conn) abandonOutput() {
	c.isOutputAbandoned.Store(true)
	if !c.options.DrainsInput {
		c.closeSocket()
		return
	}
	c.mutex.Lock()
	c.closing = true
	c.mutex.Unlock()
	c.EndInput()
	c.endOutputOnce.Do(c.endOutput)
}

// endOutput follows the close frame or abandonOutput. The socket closes when the client has closed its side, or after
// lingerTimeout and a DrainInput.
func (c *Conn) endOutput() {
	time.AfterFunc(lingerTimeout, func() {
		if c.options.DrainsInput {
			c.DrainInput()
		}
		c.closeSocket()
	})
	if stream, ok := c.stream.(interface{ CloseWrite() error }); ok {
		_ = stream.CloseWrite() // After a failure the read fails too.
	}
	c.endDirection()
}

func (c *Conn) endDirection() {
	if c.endedCount.Add(1) == 2 {
		c.closeSocket()
	}
}

// closeSocket closes the socket at once.
func (c *Conn) closeSocket() {
	c.terminateOnce.Do(func() {
		c.mutex.Lock()
		c.closing = true
		c.silenceTimer.Stop()
		c.startWriter() // It releases what is still queued.
		c.mutex.Unlock()
		c.cancel()
		c.stream.Close()
		c.reader.stopWatching()
		c.handleInput(true)
		c.releaseMessage()
		c.hub.removeConnection(c)
		c.terminated.Done()
	})
}
