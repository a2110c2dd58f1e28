package world

import "time"

const (
	// An uplink whose queue exceeds lossyQueueDelay loses packets with lossProbability.
	lossyQueueDelay = 50 * time.Millisecond
	lossProbability = 0.03
	// handshakePacketCount is the cost of one flight of a handshake, with its share of TCP's own.
	handshakePacketCount = 3
)

// Uplink is a queue that nodes share for their packets to other sites.
type Uplink struct {
	PacketsPerSecond int
	busyUntil        time.Duration
}

// enqueuePackets returns the delay that the queue, and the retransmission after a loss, add.
func (u *Uplink) enqueuePackets(w *World, packetCount int) time.Duration {
	u.busyUntil = max(u.busyUntil, w.now) + time.Duration(packetCount)*time.Second/time.Duration(u.PacketsPerSecond)
	delay := u.busyUntil - w.now
	if delay > lossyQueueDelay && w.DrawBool(lossProbability) {
		delay += minRetransmissionTimeout + u.enqueuePackets(w, 1)
	}
	return delay
}

func (e *endpoint) passUplink(kind packetKind) time.Duration {
	node := e.boot.node
	switch {
	case node.Uplink == nil || node.Self.Site == e.remote.Self.Site:
		return 0
	case kind == packetFrame:
		return node.Uplink.enqueuePackets(node.world, 1)
	default:
		return node.Uplink.enqueuePackets(node.world, handshakePacketCount)
	}
}
