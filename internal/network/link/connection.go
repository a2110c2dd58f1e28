package link

import (
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/clusterstate"
)

const (
	// frameTargetBytes is the size at which a frame leaves before the end of the turn.
	frameTargetBytes = 64 << 10
	// maxTrackedFrames bounds the send times that a control connection keeps for RTT samples.
	maxTrackedFrames = 64
)

type connectionKind uint8

const (
	kindControl connectionKind = iota
	kindBulk
	// kindInquiry only asks for the other end's cluster, and is never established.
	kindInquiry
)

// connectionPhase only advances, and can skip to phaseClosed.
type connectionPhase uint8

const (
	// phaseConnecting lasts until the transport's handshake has ended.
	phaseConnecting connectionPhase = iota
	// phaseOpen lasts until this end has accepted the other one's hello.
	phaseOpen
	phaseEstablished
	phaseClosed
)

// connection is this end's state of one transport connection.
type connection struct {
	id host.ConnectionID
	// peer is nil on an accepted or seed connection until its hello arrives.
	peer *Peer
	// address is the dialled address, or empty on an accepted connection.
	address   string
	rank      uint64
	handshake host.Handshake
	seedDone  func(*Peer, error)
	dialState dialState
	// helloTimer closes the connection unless it becomes established.
	helloTimer *host.Timer
	// acknowledgementTimer is pending while a received awaited frame is unacknowledged.
	acknowledgementTimer *host.Timer
	// duplicateCheck is set while the connection's boot waits to replace one that may be alive.
	duplicateCheck     *duplicateCheck
	stream, lazyStream *clusterstate.Stream
	// heldFrames wait while stream is behind.
	heldFrames []*wire.Frame
	payloads   map[admission.Class]*incomingPayload

	kind  connectionKind
	phase connectionPhase
	// maxClusterVersion is 0 until the peer's hello has arrived.
	maxClusterVersion version.Cluster
	// predatesCluster means that the peer may still be about to learn the ID of the new cluster.
	predatesCluster                                                   bool
	isInFlushQueue, needsFrame, needsPing, needsState, needsLazyState bool

	outbox               []*wire.Message
	outboxBytes          int
	outboxPayloadBytes   int
	bulkAcknowledgements []*wire.BulkAcknowledgement

	// Numbers of outgoing frames: the last one sent and the last one acknowledged; the first with
	// the current hello; the last with a message; the last that something waits on.
	sentNumber, acknowledgedNumber                uint64
	helloNumber, lastMessageNumber, awaitedNumber uint64
	unacknowledged                                []sentFrame
	unacknowledgedBytes                           int
	baseline                                      rttBaseline
	idleJitter                                    rttJitter
	packetLoss                                    packetLoss
	// TCP had lost lostCount packets at the frame countedNumber.
	lostCount     int
	countedNumber uint64
	// On a bulk connection, queuedCount messages wait in the peer's queues.
	queuedCount, pacingRate int
	streams                 map[streamID]*orderedStream

	// Numbers of incoming frames: the highest received, and the highest acknowledged to the peer.
	receivedNumber, reportedNumber uint64
	// sweptNumber is receivedNumber at the last sweep.
	sweptNumber uint64

	// The last frame waited receiveWait for the event loop before receivedAt.
	openedAt, receivedAt, receiveWait time.Duration
	// progressAt is when a round trip last completed.
	progressAt time.Duration
	// newSample is reported after the piggyback of its frame, which holds the peer's coordinate.
	newSample    time.Duration
	hasNewSample bool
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

func (m *Manager) newConnection(peer *Peer, address string) *connection {
	return &connection{peer: peer, address: address, phase: phaseConnecting, stream: m.state.NewStream(), lazyStream: m.lazyState.NewStream()}
}

func (c *connection) advancePhase(next connectionPhase) {
	if next < c.phase {
		panic(fmt.Sprintf("link: connection %d goes back from phase %d to phase %d", c.id, c.phase, next))
	}
	c.phase = next
}

func (c *connection) isEstablished() bool { return c.phase == phaseEstablished }

func (c *connection) isClosed() bool { return c.phase == phaseClosed }

func (c *connection) isBulk() bool { return c.kind == kindBulk }

// getBacklogBytes accepts a nil connection.
func (c *connection) getBacklogBytes() int {
	if c == nil {
		return 0
	}
	return c.outboxBytes + c.unacknowledgedBytes
}

func (c *connection) hasUnacknowledgedMessages() bool {
	return c.lastMessageNumber > c.acknowledgedNumber || c.queuedCount > 0
}

// acknowledgeFrames records that frame number arrived, and returns its send time if that is tracked.
func (c *connection) acknowledgeFrames(number uint64, now time.Duration) (sentAt time.Duration, isTracked bool) {
	c.acknowledgedNumber, c.progressAt = number, now
	count := 0
	for ; count < len(c.unacknowledged) && c.unacknowledged[count].number <= number; count++ {
		frame := c.unacknowledged[count]
		sentAt, isTracked = max(frame.sentAt, c.openedAt), frame.number == number
		c.unacknowledgedBytes -= frame.size
		if c.isBulk() {
			c.peer.bulk.observeTransfer(frame.backlogBytes, now-sentAt)
			c.peer.manager.env.Admission.Release(admission.Control, frame.size)
			if uplink := &c.peer.manager.uplink; uplink.isUsedBy(c.peer) {
				uplink.meter.rate.recordDelivery(now, frame)
			}
		}
	}
	c.unacknowledged = slices.Delete(c.unacknowledged, 0, count)
	if c.isBulk() {
		c.peer.bulk.addQueues()
		c.peer.manager.uplink.sendMessages()
	}
	return sentAt, isTracked
}

func (m *Manager) addToFrame(c *connection, message *wire.Message, sizeBytes int) {
	c.outbox = append(c.outbox, message)
	c.outboxBytes += sizeBytes
	if !isMaintenance(message) {
		c.outboxPayloadBytes += sizeBytes
	}
	c.lastMessageNumber = c.sentNumber + 1
	m.scheduleFrame(c)
	if c.outboxBytes >= frameTargetBytes {
		c.peer.dialler.startQueuedDial()
		// The acknowledgement shows progress while a long burst drains.
		c.needsPing = true
		m.sendFrame(c, nil)
	}
}

func (m *Manager) scheduleFrame(c *connection) {
	c.needsFrame = true
	if !c.isInFlushQueue {
		c.isInFlushQueue = true
		m.flushQueue = append(m.flushQueue, c)
	}
}

func (m *Manager) scheduleAcknowledgement(c *connection) {
	if c.acknowledgementTimer == nil {
		c.acknowledgementTimer = m.env.Clock.NewTimer(func() { m.scheduleFrame(c) })
	}
	c.acknowledgementTimer.RunWithin(timeouts.Acknowledgement)
}

func (m *Manager) schedulePing(c *connection) {
	c.needsPing = true
	m.scheduleFrame(c)
}

func (m *Manager) flushConnection(c *connection) {
	if c.needsFrame && !c.isClosed() && c.dialState != dialQueued {
		var piggyback *wire.Piggyback
		if c.peer != nil && !c.isBulk() {
			piggyback = m.handler.FillPiggyback(c.peer)
		}
		m.sendFrame(c, piggyback)
	}
	c.isInFlushQueue = false
}

func (m *Manager) sendFrame(c *connection, piggyback *wire.Piggyback) {
	now := m.env.Clock.Now()
	c.sentNumber++
	frame := &wire.Frame{
		Number: c.sentNumber, Messages: c.outbox, Piggyback: piggyback,
		Ping: c.needsPing, BulkAcknowledgements: c.bulkAcknowledgements, BusyDelayMs: m.tracker.GetBusyDelayMs(),
	}
	frame.Awaited = c.awaitedNumber == c.sentNumber && len(c.outbox) > 0 && c.isEstablished() && c.peer.prober.isDistant()
	if c.receivedNumber > c.reportedNumber {
		c.acknowledgementTimer.Stop()
		c.reportedNumber = c.receivedNumber
		frame.Acknowledged = c.receivedNumber
		frame.HoldMicroseconds = uint64((now - c.receivedAt).Microseconds())
		frame.WaitMs = uint32(c.receiveWait.Milliseconds())
	}
	if c.acknowledgedNumber < c.helloNumber {
		frame.Hello = m.buildHello(c)
	}
	m.attachState(c, frame)
	size := m.env.Network.Send(c.id, frame)
	m.env.Admission.NoteStep()
	m.countFrame(c, frame, size)
	if c.isBulk() && len(c.outbox) > 0 || !c.isBulk() && len(c.unacknowledged) < maxTrackedFrames {
		c.unacknowledgedBytes += size
		if c.isBulk() {
			m.env.Admission.Reserve(admission.Control, size)
		}
		c.unacknowledged = append(c.unacknowledged, sentFrame{c.sentNumber, now, size, c.unacknowledgedBytes, m.uplink.meter.rate.deliveredBytes, frame.Awaited})
	}
	clear(c.outbox)
	c.outbox = c.outbox[:0]
	c.outboxBytes = 0
	c.outboxPayloadBytes = 0
	c.needsFrame = false
	c.needsPing = false
	c.bulkAcknowledgements = nil
}
