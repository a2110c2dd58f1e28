package emulation

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

func (c *clientConn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		switch head := c.incoming.peekDue(); {
		case c.lingerUntil != 0:
			return 0, net.ErrClosed
		case hasPassed(c.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case head == nil:
			c.incoming.scheduleHead(c.readTimer)
			c.readStateChanged.Wait()
		case head.err != nil:
			return 0, head.err
		default:
			byteCount := copy(buffer, head.data)
			c.incoming.consumeBytes(byteCount)
			return byteCount, nil
		}
	}
}

// receiveSegments moves what the socket holds to the incoming queue, as far as the window allows.
func (c *clientConn) receiveSegments(isInBurst bool) {
	buffer := readBuffers.Get().(*[segmentBytes]byte)
	defer readBuffers.Put(buffer)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.incoming.segments) <= 1 {
		defer c.incoming.scheduleHead(c.readTimer)
	}
	for hasMore := c.lingerUntil == 0; hasMore && c.incoming.byteCount < windowBytes; {
		if isInBurst {
			delayAck(c.descriptor) // On loopback, the reader runs both ends of each TCP ack.
		}
		byteCount, arrivedAt, err := readWithArrivalTime(uintptr(c.descriptor), buffer[:])
		if byteCount > 0 {
			c.incoming.pushSegment(bytes.Clone(buffer[:byteCount]), nil, arrivedAt)
		} else if !errors.Is(err, syscall.EAGAIN) {
			c.incoming.pushSegment(nil, cmp.Or(err, io.EOF), arrivedAt)
			c.poller.removeConn(c)
		}
		hasMore = byteCount == segmentBytes
	}
}

// wakeReader makes a waiting Read examine its state again.
func (c *clientConn) wakeReader() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readStateChanged.Broadcast()
}

func (c *clientConn) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readDeadline = deadline
	if !deadline.IsZero() {
		c.deadlineTimer.Reset(time.Until(deadline))
	}
	return nil
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && time.Until(deadline) <= 0 }
