package world

import (
	"time"

	"github.com/bivane/fabric/internal/host"
)

const (
	packetBytes     = 1460
	maxSegmentBytes = 16 << 10
)

// writeQueue holds the packets that an endpoint has not handed to the network completely. They leave in segments.
type writeQueue struct {
	outbound []packet
	// sentBytes of the first packet have left, and its receiver last saw progress at progressedAt.
	sentBytes    int
	progressedAt time.Duration
	// nextSegmentAt is the earliest time for the next segment.
	nextSegmentAt                  time.Duration
	queuedBytes, largestFrameBytes int
	// pacingRate is in bytes a second. 0 is unlimited.
	pacingRate int
	lostCount  int
}

func getTransmissionTime(count, countPerSecond int) time.Duration {
	if countPerSecond <= 0 {
		return 0
	}
	return time.Duration(count) * time.Second / time.Duration(countPerSecond)
}

// getSegmentBytes returns what leaves in about a millisecond, which is how Linux sizes a segment.
func getSegmentBytes(bytesPerSecond int) int {
	if bytesPerSecond <= 0 {
		return maxSegmentBytes
	}
	return min(max(bytesPerSecond/1000, packetBytes), maxSegmentBytes)
}

// SetPacingRate implements host.Network.
func (b *boot) SetPacingRate(connection host.ConnectionID, bytesPerSecond int) {
	if sender := b.endpoints[connection]; sender != nil {
		sender.pacingRate = bytesPerSecond
	}
}

// TuneForBulk implements host.Network. Simulated connections have no congestion window.
func (*boot) TuneForBulk(host.ConnectionID) {}

// CountQueuedBytes returns the bytes in the write queues of the running node's connections.
func (n *Node) CountQueuedBytes() (byteCount int) {
	for _, sender := range n.boot.endpoints {
		byteCount += sender.queuedBytes
	}
	return byteCount
}

func (e *endpoint) transmitPacket(outgoing packet) {
	if outgoing.kind == packetFrame {
		e.peer.undeliveredFrameCount++
	}
	e.queuedBytes += len(outgoing.data)
	if e.outbound = append(e.outbound, outgoing); len(e.outbound) == 1 {
		e.sendSegments()
	}
}

// sendSegments is scheduled for as long as the queue has packets.
func (e *endpoint) sendSegments() {
	w := e.boot.node.world
	for len(e.outbound) > 0 {
		if e.nextSegmentAt > w.now {
			w.events.pushEvent(e.nextSegmentAt, e.sendSegments)
			return
		}
		e.sendSegment()
	}
	e.largestFrameBytes = 0
}

func (e *endpoint) sendSegment() {
	node, outgoing := e.boot.node, e.outbound[0]
	w, uplink := node.world, node.Uplink
	if uplink == nil || node.Self.Site == e.remote.Self.Site {
		uplink = &Uplink{}
	}
	if e.sentBytes == 0 {
		e.progressedAt = w.now
	}
	downlink := e.remote.Downlink
	if downlink == nil || node.Self.Site == e.remote.Self.Site {
		downlink = &Downlink{}
	}
	sizeBytes := min(len(outgoing.data)-e.sentBytes, getSegmentBytes(uplink.BytesPerSecond), getSegmentBytes(downlink.BytesPerSecond), getSegmentBytes(e.pacingRate))
	e.sentBytes += sizeBytes
	e.queuedBytes -= sizeBytes
	duration, queueDelay := getTransmissionTime(sizeBytes, w.config.BytesPerSecond), uplink.enqueueSegment(w, outgoing.kind, sizeBytes)
	duration = max(duration, downlink.shareCapacity(e, w.now, sizeBytes))
	e.nextSegmentAt = w.now + max(duration, getTransmissionTime(sizeBytes, e.pacingRate), queueDelay-uplinkBufferDelay)
	switch {
	case e.sentBytes == len(outgoing.data):
		e.outbound, e.sentBytes = removeFirstPacket(e.outbound), 0
	case w.now-e.progressedAt >= host.ProgressInterval:
		outgoing, e.progressedAt = packet{kind: packetProgress}, w.now
	default:
		return
	}
	outgoing.arrivesAt = w.now + duration + queueDelay + uplink.drawLossDelay(w) + e.drawPropagationDelay()
	e.applyPacketLoss(&outgoing)
	if e.peer.inbound = append(e.peer.inbound, outgoing); len(e.peer.inbound) == 1 {
		w.events.pushEvent(outgoing.arrivesAt, e.peer.arrivalCallback)
	}
}

// removeFirstPacket keeps the capacity of a queue that becomes empty.
func removeFirstPacket(packets []packet) []packet {
	if packets[0] = (packet{}); len(packets) == 1 {
		return packets[:0]
	}
	return packets[1:]
}

func (e *endpoint) drawPropagationDelay() time.Duration {
	w := e.boot.node.world
	delay := w.config.RTT(e.boot.node, e.remote) / 2
	if w.config.Jitter > 0 {
		delay += time.Duration(float64(delay) * w.config.Jitter * w.Random.Float64())
	}
	return delay
}

// failIfOverflowing ends a connection whose write queue is full, and discards the queue.
func (e *endpoint) failIfOverflowing(frameBytes int) {
	e.largestFrameBytes = max(e.largestFrameBytes, frameBytes)
	if e.queuedBytes-e.largestFrameBytes <= host.MaxQueuedBytes {
		return
	}
	clear(e.outbound[1:])
	e.outbound = e.outbound[:1]
	e.boot.node.OverflowCount++
	e.boot.Close(e.id)
	e.boot.postAction(func() { e.boot.program.Connections().HandleClose(e.id, ErrOverflow) })
}
