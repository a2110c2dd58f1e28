package world

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// A packet that a partition blocks is retransmitted with TCP's backoff.
const (
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 2 * time.Minute
)

type packetKind uint8

const (
	packetFrame packetKind = iota
	packetDroppedFrame
	// packetProgress is a part of a frame whose transmission takes long.
	packetProgress
	packetClientHello
	packetServerHello
	packetFinished
	packetClose
)

type packet struct {
	kind      packetKind
	data      []byte
	arrivesAt time.Duration
}

// endpoint is one end of a connection.
type endpoint struct {
	boot              *boot
	id                host.ConnectionID
	remote            *Node
	peer              *endpoint // nil before the TCP handshake ends
	startedAt         time.Duration
	isOpen            bool
	isClosed          bool
	unsent            []packet // frames that wait for the handshake
	busyUntil         time.Duration
	largestFrameBytes int
	pacingRate        int // 0 without a limit

	// Packets in flight toward this end, in order. One arrival event is queued if there are any.
	inbound               []packet
	arrivalCallback       func()
	retransmissionTimeout time.Duration
	// While holdCount is positive no packet arrives, and isArrivalDue replaces the arrival event.
	holdCount    int
	isArrivalDue bool
	// Frames that were transmitted to this end and that its program has not received.
	undeliveredFrameCount int
	// Messages that the next frame carries, and messages that any later frame may carry.
	reordered, stale []*wire.Message
}

func (e *endpoint) transmitPacket(outgoing packet) {
	w := e.boot.node.world
	delay := w.config.RTT(e.boot.node, e.remote) / 2
	if w.config.Jitter > 0 {
		delay += time.Duration(float64(delay) * w.config.Jitter * w.Random.Float64())
	}
	e.busyUntil = max(e.busyUntil, w.now)
	startedAt := e.busyUntil
	if w.config.BytesPerSecond > 0 {
		e.busyUntil += time.Duration(len(outgoing.data)) * time.Second / time.Duration(w.config.BytesPerSecond)
	}
	if e.pacingRate > 0 {
		e.busyUntil = max(e.busyUntil, startedAt+time.Duration(len(outgoing.data))*time.Second/time.Duration(e.pacingRate))
	}
	for sentAt := startedAt + host.ProgressInterval; sentAt < e.busyUntil; sentAt += host.ProgressInterval {
		e.enqueueAtPeer(packet{kind: packetProgress, arrivesAt: sentAt + delay})
	}
	outgoing.arrivesAt = e.busyUntil + delay + e.passUplink(outgoing.kind)
	e.enqueueAtPeer(outgoing)
}

func (e *endpoint) enqueueAtPeer(outgoing packet) {
	w := e.boot.node.world
	receiver := e.peer
	if outgoing.kind == packetFrame {
		receiver.undeliveredFrameCount++
	}
	receiver.inbound = append(receiver.inbound, outgoing)
	if len(receiver.inbound) == 1 {
		w.events.pushEvent(outgoing.arrivesAt, receiver.arrivalCallback)
	}
}

func (e *endpoint) handleArrival() {
	w := e.boot.node.world
	if e.holdCount > 0 {
		e.isArrivalDue = true
		return
	}
	if !w.CanReach(e.remote, e.boot.node) {
		e.scheduleRetransmission()
		return
	}
	e.retransmissionTimeout = 0
	arrived := e.inbound[0]
	e.inbound[0] = packet{}
	if len(e.inbound) == 1 {
		e.inbound = e.inbound[:0]
	} else {
		e.inbound = e.inbound[1:]
		w.events.pushEvent(max(e.inbound[0].arrivesAt, w.now), e.arrivalCallback)
	}
	switch {
	case e.isClosed:
	case e.boot.isAlive():
		e.boot.postAction(func() { e.receivePacket(arrived) })
	default:
		// The machine lost power and has started again, so it does not know the connection.
		e.removeConnection()
		e.transmitPacket(packet{kind: packetClose})
	}
}

// scheduleRetransmission retries the first packet in flight. A kernel also does that for a socket
// that its process has closed, so the frames of a dead boot can arrive long after its end.
func (e *endpoint) scheduleRetransmission() {
	if e.retransmissionTimeout == maxRetransmissionTimeout && (e.peer.isClosed || !e.peer.boot.isAlive()) {
		e.inbound = nil
		e.failAfter(0, ErrReset)
		return
	}
	e.retransmissionTimeout = min(max(2*e.retransmissionTimeout, minRetransmissionTimeout), maxRetransmissionTimeout)
	e.boot.node.world.AfterFunc(e.retransmissionTimeout, e.arrivalCallback)
}

// receivePacket runs in the receiver's turn.
func (e *endpoint) receivePacket(arrived packet) {
	if e.isClosed {
		return
	}
	switch arrived.kind {
	case packetClientHello:
		e.startedAt = e.boot.environment.Clock.Now()
		e.transmitPacket(packet{kind: packetServerHello})
	case packetServerHello:
		e.transmitPacket(packet{kind: packetFinished})
		e.openConnection()
	case packetFinished:
		e.openConnection()
	case packetClose:
		e.failConnection(ErrReset)
	case packetProgress:
		e.boot.program.Connections().HandleProgress(e.id)
	case packetDroppedFrame:
		e.delayMessages(decodeFrame(arrived.data))
	case packetFrame:
		e.undeliveredFrameCount--
		e.deliverFrame(decodeFrame(arrived.data))
	}
}

func (e *endpoint) openConnection() {
	e.isOpen = true
	for _, outgoing := range e.unsent {
		e.transmitPacket(outgoing)
	}
	e.unsent = nil
	handshake := host.Handshake{Site: e.remote.Self.Site, Node: e.remote.Self.Name, StartedAt: e.startedAt}
	e.boot.program.Connections().HandleOpen(e.id, handshake)
}

func (e *endpoint) deliverFrame(frame *wire.Frame) {
	w := e.boot.node.world
	e.applyMessageFaults(frame)
	if w.OnReceive != nil {
		w.OnReceive(e.remote, e.boot.node, frame)
	}
	if e.boot.isAlive() {
		e.boot.program.Connections().HandleFrame(e.id, frame)
	}
}

func decodeFrame(data []byte) *wire.Frame {
	frame := new(wire.Frame)
	if err := frame.UnmarshalVT(data); err != nil {
		panic(err)
	}
	return frame
}
