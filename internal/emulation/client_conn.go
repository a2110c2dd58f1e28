package emulation

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

const (
	// writeRetryDelay is the polling interval while the socket or the window is full.
	writeRetryDelay = time.Millisecond
	// lingerTimeout bounds how long a closed connection tries to deliver its last bytes.
	lingerTimeout = 10 * time.Second
)

// Path is the network between a client and a node.
type Path struct {
	RTT time.Duration
	// Jitter is the largest fraction by which a message takes longer.
	Jitter float64
	// IsBlocked, if set, reports whether the path drops all traffic now. It must not block.
	IsBlocked func() bool
}

func (p Path) drawDelay() time.Duration { return drawOneWayDelay(p.RTT, p.Jitter) }

func (p Path) isBlocked() bool { return p.IsBlocked != nil && p.IsBlocked() }

// DialClient connects to address in one RTT of path, and delays both directions of the connection.
func DialClient(ctx context.Context, address string, path Path) (net.Conn, error) {
	socket, err := dialOver(ctx, address, path)
	if err != nil {
		return nil, err
	}
	c := &clientConn{}
	c.initialize(socket)
	c.incoming.route, c.outgoing.route = path, path
	c.writeTimer = NewTimer(c.sendDueSegments)
	return c, nil
}

// clientConn also delays what it sends, because a node's client port is not emulated.
type clientConn struct {
	delayedConn
	writeTimer *Timer

	writeMutex    sync.Mutex
	outgoing      delayQueue
	writeDeadline time.Time
	// lingerUntil is 0 until Close.
	lingerUntil time.Duration
}

func (c *clientConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for written := 0; ; {
		switch {
		case c.lingerUntil != 0:
			return written, net.ErrClosed
		case written == len(data):
			return written, nil
		case !c.writeDeadline.IsZero() && time.Until(c.writeDeadline) <= 0:
			return written, os.ErrDeadlineExceeded
		case c.outgoing.byteCount < windowBytes:
			part := data[written:min(len(data), written+segmentBytes)]
			c.enqueueSegment(bytes.Clone(part), nil)
			written += len(part)
		default:
			c.writeMutex.Unlock()
			time.Sleep(writeRetryDelay)
			c.writeMutex.Lock()
		}
	}
}

func (c *clientConn) enqueueSegment(data []byte, err error) {
	if c.outgoing.push(data, err, getNow()); len(c.outgoing.segments) == 1 {
		c.outgoing.scheduleHead(c.writeTimer)
	}
}

func (c *clientConn) sendDueSegments() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for {
		head := c.outgoing.peekDue()
		if head != nil && head.err != nil || c.lingerUntil != 0 && getNow() > c.lingerUntil {
			c.outgoing.segments = nil
			// Close waits for the reader, which a timer callback must not do.
			go c.Conn.Close()
			return
		}
		if head == nil {
			c.outgoing.scheduleHead(c.writeTimer)
			return
		}
		written := c.writeAvailable(head.data)
		if written == 0 {
			c.writeTimer.Reset(writeRetryDelay)
			return
		}
		c.outgoing.consume(written)
	}
}

// Close ends the stream after the bytes in flight.
func (c *clientConn) Close() error {
	c.stopReading()
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.lingerUntil == 0 {
		c.lingerUntil = getNow() + lingerTimeout
		c.enqueueSegment(nil, net.ErrClosed)
	}
	return nil
}

func (c *clientConn) SetWriteDeadline(deadline time.Time) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.writeDeadline = deadline
	return nil
}

func (c *clientConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}
