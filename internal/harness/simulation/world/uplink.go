package world

import "time"

const (
	// An uplink whose queue exceeds lossyQueueDelay loses packets with lossProbability.
	lossyQueueDelay = 50 * time.Millisecond
	lossProbability = 0.03
	// handshakePacketCount is the cost of one flight of a handshake, with its share of TCP's own.
	handshakePacketCount = 3
	// uplinkBufferDelay is the queue that TCP builds before it slows down.
	uplinkBufferDelay = 200 * time.Millisecond
)

// Uplink is a FIFO queue that the connections of one or more nodes share for their packets to other
// sites. A rate of 0 is unlimited.
type Uplink struct {
	PacketsPerSecond, BytesPerSecond int
	// BusyTime is the time that the uplink needs for all that it has accepted.
	BusyTime  time.Duration
	busyUntil time.Duration
}

// enqueueSegment returns the time until the segment has left the uplink.
func (u *Uplink) enqueueSegment(w *World, kind packetKind, sizeBytes int) time.Duration {
	const headerBytes = 80 // of IP, TCP and TLS
	packetCount := 1
	if kind == packetClientHello || kind == packetServerHello || kind == packetFinished {
		packetCount, sizeBytes = handshakePacketCount, packetBytes
	}
	duration := max(getTransmissionTime(packetCount, u.PacketsPerSecond), getTransmissionTime(headerBytes+sizeBytes, u.BytesPerSecond))
	u.BusyTime += duration
	u.busyUntil = max(u.busyUntil, w.now) + duration
	return u.busyUntil - w.now
}

// drawLossDelay returns 0, or the time that the retransmission of the last segment takes.
func (u *Uplink) drawLossDelay(w *World) time.Duration {
	if u.busyUntil-w.now <= lossyQueueDelay || !w.DrawBool(lossProbability) {
		return 0
	}
	return minRetransmissionTimeout + u.enqueueSegment(w, packetFrame, packetBytes) + u.drawLossDelay(w)
}
