package emulation

import (
	"math"
	"time"
)

// CongestionControl names an algorithm of TCP. Any other value than the constants means an unlimited window.
type CongestionControl string

// The emulated algorithms.
const (
	BBR   CongestionControl = "bbr"
	Cubic CongestionControl = "cubic"
	// AsRequested is CUBIC until the node asks for BBR, as on most Linux systems.
	AsRequested CongestionControl = "requested"
)

const initialWindowPackets = 10

// congestionWindow limits the packets in flight.
type congestionWindow interface {
	getSize() int
	// handleOutcome learns, one RTT after it was sent, whether packet has arrived.
	handleOutcome(packet sentPacket, rtt time.Duration)
	// handleSend returns the pacing interval after a packet that follows idleDuration of silence.
	handleSend(idleDuration, rtt time.Duration, flightSize int) time.Duration
}

func (c CongestionControl) newWindow() congestionWindow {
	switch c {
	case BBR:
		return &bbrWindow{size: initialWindowPackets, packetsPerRTT: initialWindowPackets}
	case Cubic:
		return &cubicWindow{size: initialWindowPackets, threshold: math.Inf(1)}
	default:
		return nil
	}
}

// bbrWindow is the startup phase of BBR, which a connection never leaves unless it fills its path. It
// remembers its rate while it is idle, and a loss only stops its growth for one RTT.
type bbrWindow struct {
	size int
	// packetsPerRTT is the highest delivery rate so far.
	packetsPerRTT float64
	// The packets that were sent before lossDetectedAt do not grow the window.
	lossDetectedAt time.Duration
	// A node starts BBR again before each transfer, which is then paced by startSize, the window at that time.
	restartsAfterIdle bool
	startSize         int
}

const bbrGain = 2.885

func (w *bbrWindow) getSize() int { return w.size }

func (w *bbrWindow) getTarget() float64 { return bbrGain * w.packetsPerRTT }

func (w *bbrWindow) handleOutcome(packet sentPacket, rtt time.Duration) {
	w.packetsPerRTT = max(w.packetsPerRTT, float64(packet.flightSize)*float64(rtt)/float64(packet.sentAt+rtt-packet.countedFrom))
	switch {
	case packet.sentAt < w.lossDetectedAt:
	case packet.isLost:
		w.lossDetectedAt = packet.sentAt + rtt
	case float64(w.size) < w.getTarget():
		w.size++
	}
}

func (w *bbrWindow) handleSend(idleDuration, rtt time.Duration, flightSize int) time.Duration {
	if w.restartsAfterIdle && idleDuration > getRetransmissionTimeout(rtt) {
		w.startSize = w.size
	}
	if flightSize < initialWindowPackets {
		return 0
	}
	return time.Duration(float64(rtt) / max(w.getTarget(), bbrGain*float64(w.startSize)))
}

// cubicWindow is CUBIC (RFC 9438), with the restart after idle of Linux.
type cubicWindow struct {
	size, threshold float64
	// The window had sizeAtLoss packets when it was last reduced, at reducedAt.
	sizeAtLoss float64
	reducedAt  time.Duration
	// flightSize is that of the last packet.
	flightSize int
}

const cubicDecrease, cubicScale = 0.7, 0.4

func (w *cubicWindow) getSize() int { return int(w.size) }

func (w *cubicWindow) handleOutcome(packet sentPacket, rtt time.Duration) {
	switch {
	case packet.sentAt < w.reducedAt:
	case packet.isLost:
		w.sizeAtLoss, w.reducedAt = w.size, packet.sentAt+rtt
		w.size = max(2, cubicDecrease*w.size)
		w.threshold = w.size
	case w.size >= 2*float64(w.flightSize):
		// A window that the sender does not use does not grow.
	case w.size < w.threshold:
		w.size++
	default:
		elapsed := (packet.sentAt + rtt - w.reducedAt).Seconds()
		offset := elapsed - math.Cbrt(w.sizeAtLoss*(1-cubicDecrease)/cubicScale)
		target := w.sizeAtLoss + cubicScale*offset*offset*offset
		renoIncrease := 3 * (1 - cubicDecrease) / (1 + cubicDecrease)
		w.size += min(max(target-w.size, renoIncrease), w.size/2) / w.size
	}
}

func (w *cubicWindow) handleSend(idleDuration, rtt time.Duration, flightSize int) time.Duration {
	w.flightSize = flightSize
	if timeoutCount := int(idleDuration / getRetransmissionTimeout(rtt)); timeoutCount > 0 {
		w.threshold = max(w.threshold, w.size*3/4)
		w.size = max(math.Ldexp(w.size, -timeoutCount), min(w.size, initialWindowPackets))
	}
	return 0
}
