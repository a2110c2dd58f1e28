package world

import "github.com/bivane/fabric/internal/host"

// applyPacketLoss delays a lost packet by a retransmission timeout, or until one RTT after the next packet.
func (e *endpoint) applyPacketLoss(outgoing *packet) {
	node := e.boot.node
	w := node.world
	if w.PacketLoss == 0 || node.Self.Site == e.remote.Self.Site {
		return
	}
	rtt := w.config.RTT(node, e.remote)
	if count := len(e.peer.inbound); count > 0 && e.peer.inbound[count-1].awaitsTimeout && !w.DrawBool(w.PacketLoss) {
		previous := &e.peer.inbound[count-1]
		if previous.arrivesAt = min(previous.arrivesAt, outgoing.arrivesAt+rtt); count == 1 {
			w.events.pushEvent(max(previous.arrivesAt, w.now), e.peer.arrivalCallback)
		}
	}
	if w.DrawBool(w.PacketLoss) {
		e.lostCount++
		outgoing.arrivesAt, outgoing.awaitsTimeout = outgoing.arrivesAt+rtt+minRetransmissionTimeout, true
	}
}

// CountLostPackets implements host.Network.
func (b *boot) CountLostPackets(connection host.ConnectionID) int {
	if sender := b.endpoints[connection]; sender != nil {
		return sender.lostCount
	}
	return 0
}
