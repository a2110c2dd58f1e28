package emulation

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bivane/fabric/internal/host/nonblocking"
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
	TCP    TCP
	// IsBlocked, if set, reports whether the path drops all traffic now. It must not block.
	IsBlocked func() bool
}

func (p Path) getRTT() time.Duration { return p.RTT }

func (p Path) drawDelay() time.Duration { return drawOneWayDelay(p.RTT, p.Jitter) }

func (p Path) isBlocked() bool { return p.IsBlocked != nil && p.IsBlocked() }

// DialClient connects to address in one RTT of path, and delays both directions of the connection.
func DialClient(ctx context.Context, address string, path Path) (net.Conn, error) {
	socket, err := dialOver(ctx, address, path)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	pollers, err := getClientPollers()
	if err != nil {
		return nil, err
	}
	c := &clientConn{poller: pollers[rand.N(len(pollers))], localAddress: socket.LocalAddr(), remoteAddress: socket.RemoteAddr()}
	c.incoming.route, c.outgoing.route, c.readStateChanged.L = path, path, &c.mutex
	c.incoming.sender.configure(path.TCP)
	c.outgoing.sender.configure(path.TCP)
	s := c.poller.scheduler
	c.readTimer = s.newTimer(c.wakeReader)
	c.deadlineTimer = s.newTimer(c.wakeReader)
	c.writeTimer = s.newTimer(c.sendDueSegments)
	if c.descriptor, err = duplicateDescriptor(socket); err != nil {
		return nil, err
	}
	if err := c.poller.addConn(c, path.RTT); err != nil {
		return nil, errors.Join(err, unix.Close(c.descriptor))
	}
	return c, nil
}

// duplicateDescriptor returns a descriptor of socket that records arrival times and is not in Go's network poller.
func duplicateDescriptor(socket *net.TCPConn) (duplicate int, err error) {
	// Both calls fail only for a closed socket.
	raw, _ := socket.SyscallConn()
	enableArrivalTimes(raw)
	_ = raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, os.NewSyscallError("fcntl", err)
}

// clientConn delays both directions, because a node's client port is not emulated.
type clientConn struct {
	poller *clientPoller
	// descriptor is open until the end of the outgoing stream, which Close queues.
	descriptor                           int
	localAddress, remoteAddress          net.Addr
	readTimer, deadlineTimer, writeTimer *Timer

	mutex                       sync.Mutex
	readStateChanged            sync.Cond
	incoming, outgoing          delayQueue
	readDeadline, writeDeadline time.Time
	// lingerUntil is 0 until Close.
	lingerUntil time.Duration
}

func (c *clientConn) LocalAddr() net.Addr { return c.localAddress }

func (c *clientConn) RemoteAddr() net.Addr { return c.remoteAddress }

func (c *clientConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for written := 0; ; {
		switch {
		case c.lingerUntil != 0:
			return written, net.ErrClosed
		case written == len(data):
			return written, nil
		case hasPassed(c.writeDeadline):
			return written, os.ErrDeadlineExceeded
		case c.outgoing.byteCount < windowBytes:
			part := data[written:min(len(data), written+segmentBytes)]
			c.enqueueSegment(bytes.Clone(part), nil)
			written += len(part)
		default:
			c.mutex.Unlock()
			time.Sleep(writeRetryDelay)
			c.mutex.Lock()
		}
	}
}

func (c *clientConn) enqueueSegment(data []byte, err error) {
	c.outgoing.pushSegment(data, err, getNow())
	// The second segment can make the first due sooner.
	if len(c.outgoing.segments) <= 2 {
		c.outgoing.scheduleHead(c.writeTimer)
	}
}

func (c *clientConn) sendDueSegments() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.outgoing.segments) > 0 {
		head := c.outgoing.peekDue()
		if head != nil && head.err != nil || c.lingerUntil != 0 && getNow() > c.lingerUntil {
			c.outgoing.segments = nil
			_ = unix.Close(c.descriptor)
			return
		}
		if head == nil {
			c.outgoing.scheduleHead(c.writeTimer)
			return
		}
		written, err := nonblocking.Write(uintptr(c.descriptor), head.data)
		if errors.Is(err, unix.EAGAIN) {
			c.writeTimer.Reset(writeRetryDelay)
			return
		}
		if err != nil {
			written = len(head.data) // Read reports the failure.
		}
		c.outgoing.consumeBytes(written)
	}
}

// Close ends the stream after the bytes in flight.
func (c *clientConn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lingerUntil == 0 {
		c.lingerUntil = getNow() + lingerTimeout
		c.poller.removeConn(c)
		c.readStateChanged.Broadcast()
		c.enqueueSegment(nil, net.ErrClosed)
	}
	return nil
}

func (c *clientConn) SetWriteDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeDeadline = deadline
	return nil
}

func (c *clientConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}
