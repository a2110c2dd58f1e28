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
	// packetBusyNotice is a frame that cannot carry messages.
	packetBusyNotice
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
	// awaitsTimeout is set for a lost packet that no other has followed.
	awaitsTimeout bool
}

// getCost returns the CPU time of the packet's receiver outside its event loop.
func (p packet) getCost() time.Duration {
	if p.kind == packetClientHello || p.kind == packetServerHello {
		return HandshakeCost
	}
	return GetBytesCost(len(p.data))
}

// endpoint is one end of a connection.
type endpoint struct {
	boot      *boot
	id        host.ConnectionID
	remote    *Node
	peer      *endpoint // nil before the TCP handshake ends
	startedAt time.Duration
	isOpen    bool
	isClosed  bool
	unsent    []packet // frames that wait for the handshake
	// reader performs the handshake and decodes the frames.
	reader Goroutine
	// unreadNoticeCount is the number of the reader's steps that are busy notices.
	unreadNoticeCount int
	writeQueue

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

func (e *endpoint) handleArrival() {
	w := e.boot.node.world
	if len(e.inbound) == 0 || e.inbound[0].arrivesAt > w.now {
		return // A fast retransmission has made this event obsolete.
	}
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
	if e.inbound = removeFirstPacket(e.inbound); len(e.inbound) > 0 {
		w.events.pushEvent(max(e.inbound[0].arrivesAt, w.now), e.arrivalCallback)
	}
	switch {
	case e.isClosed:
	case e.boot.isAlive():
		if arrived.kind == packetBusyNotice {
			e.unreadNoticeCount++
		}
		e.reader.Run(arrived.getCost(), func() { e.receivePacket(arrived) })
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

// receivePacket runs outside the event loop.
func (e *endpoint) receivePacket(arrived packet) {
	if e.isClosed {
		return
	}
	switch arrived.kind {
	case packetClientHello:
		e.startedAt = e.boot.getUptime()
		e.transmitPacket(packet{kind: packetServerHello})
	case packetServerHello:
		e.transmitPacket(packet{kind: packetFinished})
		e.openConnection()
	case packetFinished:
		e.openConnection()
	case packetClose:
		e.postEvent(func() { e.failConnection(ErrReset) })
	case packetProgress:
		e.postEvent(func() { e.boot.program.Connections().HandleProgress(e.id) })
	case packetDroppedFrame:
		e.postEvent(func() { e.delayMessages(decodeFrame(arrived.data)) })
	case packetFrame:
		frame := decodeFrame(arrived.data)
		if notice := host.AnswerProbe(e.boot.environment.Admission, frame); notice != nil {
			e.boot.Send(e.id, notice)
			e.reader.Run(WriteCost, func() {})
		}
		e.postEvent(func() {
			e.undeliveredFrameCount--
			e.applyMessageFaults(frame)
			e.deliverFrame(frame)
		})
	case packetBusyNotice:
		e.unreadNoticeCount--
		e.postEvent(func() { e.deliverFrame(decodeFrame(arrived.data)) })
	}
}

// postEvent runs action on the event loop, unless the connection is closed by then.
func (e *endpoint) postEvent(action func()) {
	e.boot.postAction(func() {
		if !e.isClosed {
			action()
		}
	})
}

func (e *endpoint) openConnection() {
	e.isOpen = true
	for _, outgoing := range e.unsent {
		e.transmitPacket(outgoing)
	}
	e.unsent = nil
	handshake := host.Handshake{Site: e.remote.Self.Site, Node: e.remote.Self.Name, Certificate: e.remote.Certificate, StartedAt: e.startedAt}
	e.postEvent(func() { e.boot.program.Connections().HandleOpen(e.id, handshake) })
}

func (e *endpoint) deliverFrame(frame *wire.Frame) {
	w := e.boot.node.world
	e.boot.loop.addCost(time.Duration(max(1, len(frame.Messages))) * MessageCost)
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
