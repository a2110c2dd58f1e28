package emulation

import (
	"context"
	"math/rand/v2"
	"net"
	"time"
)

const (
	// windowBytes bounds the bytes in flight in one direction of a connection, as TCP's window does.
	windowBytes = 8 << 20
	// The retransmission timeouts are those of Linux.
	minRetransmissionTimeout = 200 * time.Millisecond
	synRetransmissionTimeout = time.Second
	maxRetransmissionTimeout = 2 * time.Minute
)

// route describes one direction of a connection at the current time.
type route interface {
	getRTT() time.Duration
	drawDelay() time.Duration
	isBlocked() bool
}

func drawOneWayDelay(rtt time.Duration, jitter float64) time.Duration {
	return (rtt+1)/2 + time.Duration(float64(rtt)/2*jitter*rand.Float64())
}

// dialOver connects to address in one RTT of the route, also when the connection is refused.
func dialOver(ctx context.Context, address string, path route) (*net.TCPConn, error) {
	for timeout := synRetransmissionTimeout; path.isBlocked(); timeout = min(2*timeout, maxRetransmissionTimeout) {
		if err := Sleep(ctx, timeout); err != nil {
			return nil, err
		}
	}
	if err := Sleep(ctx, path.drawDelay()); err != nil {
		return nil, err
	}
	replyAt := getNow() + path.drawDelay()
	socket, dialError := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address)
	sleepError := Sleep(ctx, replyAt-getNow())
	if dialError != nil {
		return nil, dialError
	}
	if sleepError != nil {
		socket.Close()
		return nil, sleepError
	}
	return socket.(*net.TCPConn), nil
}

// segment is a part of a stream in flight, or with err its end.
type segment struct {
	data  []byte
	err   error
	dueAt time.Duration
	// earliestDueAt is below dueAt while the last packet waits for a timeout.
	earliestDueAt time.Duration
	// hasArrived is set once no fault or bandwidth cap can delay the segment further.
	hasArrived bool
}

// delayQueue holds the segments of one direction of a connection until they are due.
type delayQueue struct {
	route  route
	sender tcpSender
	// flow is nil without a bandwidth cap.
	flow      *flow
	segments  []segment
	byteCount int
	// backoff is the last retransmission timeout, or 0 while the route delivers.
	backoff time.Duration
}

func (q *delayQueue) pushSegment(data []byte, err error, writtenAt time.Duration) {
	rtt, delay := q.route.getRTT(), q.route.drawDelay()
	sent := q.sender.sendBytes(writtenAt, rtt, len(data))
	if len(q.segments) > 0 {
		// The ack of the first packet reveals a lost tail of the previous segment.
		if previous := &q.segments[len(q.segments)-1]; !previous.hasArrived && q.backoff == 0 {
			previous.dueAt = max(previous.earliestDueAt, min(previous.dueAt, sent.firstSentAt+rtt+delay))
		}
	}
	q.segments = append(q.segments, segment{
		data: data, err: err, earliestDueAt: sent.completedAt + delay, dueAt: max(sent.completedAt, sent.tailResentAt) + delay,
	})
	q.byteCount += len(data)
}

// peekDue returns the first segment if it is due. A blocked route postpones it as TCP's
// retransmission would, so a connection may stay silent for long after the fault has ended.
func (q *delayQueue) peekDue() *segment {
	if len(q.segments) == 0 {
		return nil
	}
	head, now := &q.segments[0], getNow()
	if head.dueAt <= now && !head.hasArrived {
		if q.route.isBlocked() {
			q.backoff = min(max(2*q.backoff, minRetransmissionTimeout), maxRetransmissionTimeout)
			head.dueAt = now + q.backoff
		} else {
			q.backoff, head.hasArrived = 0, true
			head.dueAt = q.flow.reserveBytes(now, len(head.data))
		}
	}
	if head.dueAt > now {
		return nil
	}
	return head
}

// consumeBytes removes byteCount bytes from the first segment.
func (q *delayQueue) consumeBytes(byteCount int) {
	q.byteCount -= byteCount
	head := &q.segments[0]
	head.data = head.data[byteCount:]
	if len(head.data) > 0 {
		return
	}
	*head = segment{}
	if len(q.segments) == 1 {
		q.segments = q.segments[:0]
	} else {
		q.segments = q.segments[1:]
	}
}

// scheduleHead sets timer to the time at which the first segment, if any, is due.
func (q *delayQueue) scheduleHead(timer *Timer) {
	if len(q.segments) > 0 {
		timer.resetAt(q.segments[0].dueAt)
	}
}
