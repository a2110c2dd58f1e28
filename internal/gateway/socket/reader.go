package socket

import (
	"bufio"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/nonblocking"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
)

// idleTimeout is the silence after which a client is pinged, and after which it is then closed.
const idleTimeout = time.Minute

// errNoInput is a temporary net.Error, after which crypto/tls continues a partial record.
const errNoInput = syscall.EAGAIN

// MaxBorrowedBytes is the size of the buffers that a connection has while it is being read.
const MaxBorrowedBytes = 8 << 10

// inputPool holds the buffers of the readers that are not running.
var inputPool = sync.Pool{New: func() any { return &input{buffer: bufio.NewReaderSize(nil, MaxBorrowedBytes)} }}

// input is what a connection needs only while it is being read.
type input struct {
	buffer  *bufio.Reader
	message messageReader
	scratch [MaxBorrowedBytes]byte
}

// Receiver consumes the messages of a connection. Its methods may block, and run one at a time.
type Receiver interface {
	// ReceiveMessage reads one message from the connection. It returns the errors of the Read methods unchanged.
	ReceiveMessage() error
	// HandleEnd follows the first error of ReceiveMessage, and must call Close.
	HandleEnd(err error)
}

// readerState schedules a connection's reader, which has a goroutine only while there is input. The garbage
// collector scans every stack, and the stacks of idle readers were most of a node's memory.
type readerState struct {
	receiver Receiver
	// run is Conn.runReader.
	run          func()
	stopWatching func()
	// hasEvent is set when input arrives, and cleared before the reader looks for it.
	hasEvent atomic.Bool
	// isIdle is set while no goroutine reads or is about to.
	isIdle atomic.Bool
	// waiter is not nil while the reader waits in the middle of a message.
	waiter atomic.Pointer[chan struct{}]
	// heardAt is the Hub.getTime of the last input.
	heardAt atomic.Int64

	// scheduledAt is the Hub.getTime of the input that has ended isIdle. It is written before run is scheduled.
	scheduledAt time.Duration

	// The reader owns these fields. early has arrived with the handshake.
	early []byte
	// startedAt is the Hub.getTime at which run has last started.
	startedAt time.Duration
	// inputWait is the wait of the input for the run that started at measuredAt.
	inputWait, measuredAt time.Duration
	// isBetweenFrames makes a read fail with errNoInput instead of waiting.
	isBetweenFrames bool
	// deadline, unless it is zero, replaces idleTimeout in the middle of a message.
	deadline time.Time
}

// Serve passes the connection's messages to receiver, and does not block.
func (c *Conn) Serve(receiver Receiver) {
	c.reader.receiver, c.reader.run = receiver, c.runReader
	c.reader.scheduledAt = c.hub.getTime()
	c.hub.gate.Tasks.Add(c.reader.run)
}

// handleInput runs when the socket has become readable, or has been closed.
func (c *Conn) handleInput(mayHaveEnded bool) {
	c.output.markReadable(mayHaveEnded)
	now := c.hub.getTime()
	c.reader.heardAt.Store(int64(now))
	c.reader.hasEvent.Store(true)
	if c.reader.isIdle.CompareAndSwap(true, false) {
		c.reader.scheduledAt = now
		c.hub.gate.ScheduleRead(c.GetClass(), c.reader.run)
	} else if waiter := c.reader.waiter.Swap(nil); waiter != nil {
		close(*waiter)
	}
}

// GetInputWait returns how long the current message has waited in the socket, or 0 if that was brief. It counts toward
// the deadline of a request. Only the Receiver calls it.
func (c *Conn) GetInputWait() time.Duration {
	// What a reader finds long after its start has arrived since then.
	if c.hub.getTime() >= c.reader.startedAt+admission.BusyDelay {
		return 0
	}
	if c.reader.measuredAt != c.reader.startedAt {
		// Only the kernel knows of input that has arrived while the process was not running.
		c.reader.measuredAt = c.reader.startedAt
		c.reader.inputWait = max(c.reader.startedAt-c.reader.scheduledAt, getPeerState(c.output.Stream).idleTime)
	}
	if wait := c.reader.inputWait; wait >= admission.BusyDelay {
		return wait
	}
	return 0
}

func (c *Conn) runReader() {
	r := &c.reader
	r.startedAt = c.hub.getTime()
	for c.receiveMessages() {
		r.isIdle.Store(true)
		if !r.hasEvent.Load() || !r.isIdle.CompareAndSwap(true, false) {
			return
		}
	}
}

// receiveMessages returns true when the socket is empty, and false at the end of the connection.
func (c *Conn) receiveMessages() (isOpen bool) {
	c.input = inputPool.Get().(*input)
	c.buffer.Reset((*inputSource)(c))
	c.message = messageReader{frames: wsutil.Reader{Source: c.buffer, State: ws.StateServerSide, OnIntermediate: c.onControlFrame}}
	var err error
	for err == nil {
		err = c.reader.receiver.ReceiveMessage()
	}
	c.buffer.Reset(nil)
	c.message = messageReader{}
	inputPool.Put(c.input)
	c.input = nil
	if errors.Is(err, errNoInput) {
		return true
	}
	go c.discardInput()
	c.reader.receiver.HandleEnd(err)
	return false
}

// discardInput replaces the reader until the client has closed its side. Closing a socket with unread
// input resets it, and the client may then never read why it was closed.
func (c *Conn) discardInput() {
	c.reader.isBetweenFrames, c.reader.deadline = false, time.Time{}
	_, _ = io.Copy(io.Discard, (*inputSource)(c))
	c.endDirection()
}

// inputSource reads the stream of a connection.
type inputSource Conn

func (s *inputSource) Read(buffer []byte) (int, error) {
	r := &s.reader
	if len(r.early) > 0 {
		count := copy(buffer, r.early)
		r.early = r.early[count:]
		return count, nil
	}
	r.early = nil
	for hasTimedOut := false; ; {
		r.hasEvent.Store(false)
		count, err := s.stream.Read(buffer)
		switch {
		case !errors.Is(err, errNoInput):
			return count, err
		case count > 0:
			return count, nil
		case r.isBetweenFrames:
			return 0, errNoInput
		case hasTimedOut:
			return 0, os.ErrDeadlineExceeded
		case !r.waitForEvent():
			// After a pause of the process, the timer may precede the event for input that has arrived in time.
			hasTimedOut = true
			s.output.markReadable(false)
		}
	}
}

// waitForEvent returns false after a timeout.
func (r *readerState) waitForEvent() bool {
	signal, timeout := make(chan struct{}), idleTimeout
	if !r.deadline.IsZero() {
		timeout = time.Until(r.deadline)
	}
	r.waiter.Store(&signal)
	defer r.waiter.Store(nil)
	if r.hasEvent.Load() {
		return true
	}
	select {
	case <-signal:
		return true
	case <-time.After(timeout):
		return false
	}
}

func (r *readerState) setDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

// checkSilence runs on Conn.silenceTimer.
func (c *Conn) checkSilence() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, heardAt := c.hub.getTime(), time.Duration(c.reader.heardAt.Load())
	nextAt := now + idleTimeout
	switch {
	case c.closing:
		return
	case now < heardAt+idleTimeout:
		nextAt = heardAt + idleTimeout
	case c.writing: // A ping would wait behind a download, which has its own timeout.
	case c.pingedAt > heardAt:
		go c.abandonOutput()
	default:
		c.pingedAt = now
		c.enqueueFrame(ws.OpPing, [][]byte{nil})
		c.startWriter()
	}
	c.silenceTimer.Reset(nonblocking.AlignDelay(nextAt-now, time.Second))
}
