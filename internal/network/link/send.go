package link

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	// frameTargetBytes is the size at which a frame leaves before the end of the turn.
	frameTargetBytes = 64 << 10
	// maxTrackedFrames bounds the send times that a control connection keeps for RTT samples.
	maxTrackedFrames = 64
)

// frameDemand is why the next frame must leave at the end of the turn. Each value includes the one before.
type frameDemand uint8

const (
	demandsNothing frameDemand = iota
	demandsFrame
	// demandsPing also has the peer acknowledge the frame at once.
	demandsPing
)

// frameBuilder collects the content of a connection's next frame.
type frameBuilder struct {
	demand   frameDemand
	messages []*wire.Message
	// sizeBytes is that of messages, and payloadBytes the part that is not maintenance.
	sizeBytes, payloadBytes int
	bulkAcknowledgements    []*wire.BulkAcknowledgement
}

// sendWindow tracks the frames that a connection has sent. Their numbers count from 1.
type sendWindow struct {
	// number is the last frame that was sent, and acknowledgedNumber the last that the peer has received.
	number, acknowledgedNumber uint64
	// These are the first frame with the current hello, the last with a message, the last with one that is not maintenance, and
	// the last that something waits on. Each is at most number+1, which is the frame in the builder.
	helloNumber, lastMessageNumber, lastPayloadNumber, awaitedNumber uint64
	// unacknowledged is in order of number, and unacknowledgedBytes the sum of its sizes. It omits the frames of
	// a bulk connection that have no message, and those of a control connection beyond maxTrackedFrames.
	unacknowledged      []sentFrame
	unacknowledgedBytes int
	// progressAt is when a round trip last completed.
	progressAt time.Duration
}

type sentFrame struct {
	number uint64
	sentAt time.Duration
	size   int
	// backlogBytes is size plus the bytes that were unacknowledged before the frame.
	backlogBytes int
	// deliveredBytes is the count of uplinkRate at sentAt.
	deliveredBytes int
	isAwaited      bool
}

func (w *sendWindow) getNextNumber() uint64 { return w.number + 1 }

// hasAwaitedFrame reports whether something waits on a frame that the peer has not acknowledged.
func (w *sendWindow) hasAwaitedFrame() bool { return w.awaitedNumber > w.acknowledgedNumber }

// getBacklogBytes accepts a nil connection.
func (c *connection) getBacklogBytes() int {
	if c == nil {
		return 0
	}
	return c.next.sizeBytes + c.sent.unacknowledgedBytes
}

func (c *connection) hasUnacknowledgedMessages() bool {
	return c.sent.lastMessageNumber > c.sent.acknowledgedNumber || c.bulk.queuedCount > 0
}

// hasUnacknowledgedPayload ignores the overlay's messages. They are hints, whose loss nobody has to learn of.
func (c *connection) hasUnacknowledgedPayload() bool {
	return c.sent.lastPayloadNumber > c.sent.acknowledgedNumber || c.bulk.queuedCount > 0
}

// acknowledgeFrames records that frame number arrived, and returns its send time if that is tracked.
func (c *connection) acknowledgeFrames(number uint64, now time.Duration) (sentAt time.Duration, isTracked bool) {
	c.sent.acknowledgedNumber, c.sent.progressAt = number, now
	count := 0
	for ; count < len(c.sent.unacknowledged) && c.sent.unacknowledged[count].number <= number; count++ {
		frame := c.sent.unacknowledged[count]
		sentAt, isTracked = max(frame.sentAt, c.remote.openedAt), frame.number == number
		c.sent.unacknowledgedBytes -= frame.size
		if c.isBulk() {
			c.peer.bulk.observeTransfer(frame.backlogBytes, now-sentAt)
			c.manager.env.Admission.Release(admission.Control, frame.size)
			if uplink := &c.manager.uplink; uplink.isUsedBy(c.peer) {
				uplink.meter.rate.recordDelivery(now, frame)
			}
		}
	}
	c.sent.unacknowledged = slices.Delete(c.sent.unacknowledged, 0, count)
	if c.isBulk() {
		c.peer.bulk.addQueues()
		c.manager.uplink.sendMessages()
	}
	return sentAt, isTracked
}

func (c *connection) addToFrame(message *wire.Message, sizeBytes int) {
	c.next.messages = append(c.next.messages, message)
	c.next.sizeBytes += sizeBytes
	if !isMaintenance(message) {
		c.next.payloadBytes += sizeBytes
		c.sent.lastPayloadNumber = c.sent.getNextNumber()
	}
	c.sent.lastMessageNumber = c.sent.getNextNumber()
	if message.Key != "" || message.GetRouted() != nil {
		c.peer.prober.markUrgent(timeouts.Request)
	}
	c.scheduleFrame()
	if c.next.sizeBytes >= frameTargetBytes {
		c.peer.dialler.startQueuedDial()
		// The acknowledgement shows progress while a long burst drains.
		c.next.demand = demandsPing
		c.sendFrame(nil)
	}
}

func (c *connection) scheduleFrame() {
	c.next.demand = max(c.next.demand, demandsFrame)
	if !c.isInFlushQueue {
		c.isInFlushQueue = true
		c.manager.flushQueue = append(c.manager.flushQueue, c)
	}
}

func (c *connection) scheduleAcknowledgement() {
	if c.received.acknowledgementTimer == nil {
		c.received.acknowledgementTimer = c.manager.env.Clock.NewTimer(c.scheduleFrame)
	}
	c.received.acknowledgementTimer.RunWithin(timeouts.Acknowledgement)
}

func (c *connection) schedulePing() {
	c.next.demand = demandsPing
	c.scheduleFrame()
}

func (c *connection) flushFrame() {
	if c.next.demand != demandsNothing && !c.isClosed() && !c.isQueued() {
		var piggyback *wire.Piggyback
		if c.peer != nil && !c.isBulk() {
			piggyback = c.manager.handler.FillPiggyback(c.peer)
		}
		c.sendFrame(piggyback)
	}
	c.isInFlushQueue = false
}

func (c *connection) sendFrame(piggyback *wire.Piggyback) {
	m := c.manager
	now := m.env.Clock.Now()
	c.sent.number++
	frame := &wire.Frame{
		Number: c.sent.number, Messages: c.next.messages, Piggyback: piggyback,
		Ping: c.next.demand == demandsPing, BulkAcknowledgements: c.next.bulkAcknowledgements, BusyDelayMs: m.tracker.GetBusyDelayMs(),
	}
	frame.Awaited = c.sent.awaitedNumber == c.sent.number && len(c.next.messages) > 0 && c.isEstablished() && c.peer.prober.isDistant()
	if c.received.number > c.received.reportedNumber {
		c.received.acknowledgementTimer.Stop()
		c.received.reportedNumber = c.received.number
		frame.Acknowledged = c.received.number
		frame.HoldMicroseconds = uint64((now - c.received.at).Microseconds())
		frame.WaitMs = uint32(c.received.eventWait.Milliseconds())
	}
	if c.sent.acknowledgedNumber < c.sent.helloNumber {
		frame.Hello = c.buildHello()
	}
	c.attachState(frame)
	size := m.env.Network.Send(c.id, frame)
	m.env.Admission.NoteStep()
	m.statistics.countFrame(c, frame, size)
	if c.isBulk() && len(c.next.messages) > 0 || !c.isBulk() && len(c.sent.unacknowledged) < maxTrackedFrames {
		c.sent.unacknowledgedBytes += size
		if c.isBulk() {
			m.env.Admission.Reserve(admission.Control, size)
		}
		c.sent.unacknowledged = append(c.sent.unacknowledged, sentFrame{c.sent.number, now, size, c.sent.unacknowledgedBytes, m.uplink.meter.rate.deliveredBytes, frame.Awaited})
	}
	clear(c.next.messages)
	c.next = frameBuilder{messages: c.next.messages[:0]}
}
