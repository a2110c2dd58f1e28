package socket

import (
	"container/list"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/nonblocking"
)

// maxBacklogBytes is reached only if a client requests TLS key updates and does not read the replies.
const maxBacklogBytes = 4 * maxInlineBytes

var errBacklogFull = errors.New("the write backlog exceeds maxBacklogBytes")

// Stream is a connection that can also be read and written without blocking.
type Stream interface {
	net.Conn
	// TryWrite writes the prefix of data that the connection accepts at once.
	TryWrite(data []byte) (int, error)
	// TryRead and WatchInput are those of nonblocking.Conn.
	TryRead(buffer []byte) (int, error)
	WatchInput(onInput func(mayHaveEnded bool)) (stop func(), err error)
	CloseWrite() error
}

// WrapStream returns stream as a connection that a Hub can upgrade, with or without TLS above it.
func WrapStream(stream Stream) net.Conn {
	return &backlogConn{Stream: stream, listener: &listener{}}
}

// backlogConn is a connection whose Read and Write do not block after the upgrade. What the socket does not
// accept stays in a backlog. That is below TLS, which cannot resume a partial write.
type backlogConn struct {
	Stream
	listener             *listener
	isUpgraded, isClosed atomic.Bool
	hasRequest           bool
	// idleElement is nil unless listener.idle, whose mutex guards it, has the connection.
	idleElement *list.Element
	// handshakeGate, unless it is nil, admits the connection in its first Read, which sets arrival.
	handshakeGate *capacity.Gate
	arrival       capacity.Arrival
	// kernelWait is how long the kernel had held the last HTTP request when its handler started. That handler owns it.
	kernelWait time.Duration
	// readWait is the time.Duration for which the last input waited to be read.
	readWait atomic.Int64
	// hasInput is set by the first Read that returns data.
	hasInput atomic.Bool
	// isEditing is set if the last request was an edit.
	isEditing atomic.Bool
	// isEmpty is set from a read that has emptied the socket until more input arrives. It saves a system call.
	isEmpty, mayHaveEnded atomic.Bool

	mutex   sync.Mutex
	backlog []byte
}

// getBacklogConn returns the result of WrapStream that conn is or contains.
func getBacklogConn(conn net.Conn) *backlogConn {
	if encrypted, isTLS := conn.(interface{ NetConn() net.Conn }); isTLS {
		conn = encrypted.NetConn()
	}
	return conn.(*backlogConn)
}

// endHTTP makes Read and Write return instead of blocking.
func (c *backlogConn) endHTTP() {
	if !c.isUpgraded.Swap(true) {
		c.listener.httpCount.Add(-1)
	}
}

func (c *backlogConn) Close() error {
	if !c.isClosed.Swap(true) {
		c.endHTTP()
		defer c.listener.adjustOpenCount(-1)
	}
	return c.Stream.Close()
}

func (c *backlogConn) markReadable(mayHaveEnded bool) {
	if mayHaveEnded {
		c.mayHaveEnded.Store(true)
	}
	c.isEmpty.Store(false)
}

func (c *backlogConn) readUpgraded(buffer []byte) (int, error) {
	if c.isEmpty.Swap(true) && !c.mayHaveEnded.Load() {
		return 0, errNoInput
	}
	count, err := c.TryRead(buffer)
	if count >= min(len(buffer), nonblocking.MaxCallBytes) {
		c.isEmpty.Store(false)
	}
	return count, err
}

func (c *backlogConn) Write(data []byte) (written int, err error) {
	if !c.isUpgraded.Load() {
		return c.writeUnlessStalled(data, defaultWriteTimeout)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.backlog) > maxBacklogBytes {
		return 0, errBacklogFull
	}
	if len(c.backlog) == 0 {
		if written, err = c.TryWrite(data); err != nil {
			return written, err
		}
	}
	c.backlog = append(c.backlog, data[written:]...)
	return len(data), nil
}

func (c *backlogConn) hasBacklog() bool { return c.consumeBacklog(0) != nil }

// consumeBacklog removes byteCount bytes and returns the rest, or nil.
func (c *backlogConn) consumeBacklog(byteCount int) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.backlog = c.backlog[byteCount:]
	if len(c.backlog) == 0 {
		c.backlog = nil
	}
	return c.backlog
}

// drainBacklog blocks until the backlog is written. One goroutine at a time calls it.
func (c *backlogConn) drainBacklog(timeout time.Duration) error {
	for backlog := c.consumeBacklog(0); backlog != nil; backlog = c.consumeBacklog(len(backlog)) {
		if _, err := c.writeUnlessStalled(backlog, timeout); err != nil {
			return err
		}
	}
	return nil
}

// writeUnlessStalled blocks until data is written, or the socket has accepted no byte for timeout.
//
// The kernel wakes a writer only when a third of the send buffer is free, which can take a slow link
// longer than timeout. So a deadline that passes is followed by an attempt that needs no wake-up.
func (c *backlogConn) writeUnlessStalled(data []byte, timeout time.Duration) (int, error) {
	written, err := c.TryWrite(data)
	for err == nil && written < len(data) {
		var count int
		_ = c.SetWriteDeadline(time.Now().Add(timeout)) // After a failure the write fails too.
		count, err = c.Stream.Write(data[written:])
		_ = c.SetWriteDeadline(time.Time{})
		written += count
		if errors.Is(err, os.ErrDeadlineExceeded) {
			lateCount, lateErr := c.TryWrite(data[written:])
			written += lateCount
			if count+lateCount > 0 {
				err = lateErr
			}
		}
	}
	return written, err
}
