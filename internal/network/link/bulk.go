package link

import (
	"cmp"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// A bulk connection has as many bytes unacknowledged as it delivers in two RTTs and windowMargin. More
	// would only wait in the socket, where nothing can overtake them.
	windowMargin = 200 * time.Millisecond
	// minWindowBytes keeps a pause of the peer from passing for a slow link.
	minWindowBytes = 128 << 10
	// initialWindowBytes lets a large document arrive in one round trip.
	initialWindowBytes = 4 << 20
	maxWindowBytes     = host.MaxQueuedBytes / 4

	// Until the bulk connection is open, the control connection carries large messages up to a backlog of
	// maxBorrowedBytes, which excludes the parts of a large edit. The first also opens the bulk connection.
	maxBorrowedBytes = 128 << 10
)

// bulkState is what a bulk connection knows of the messages that this end sends on it.
type bulkState struct {
	// queuedCount messages wait for it in the peer's queues.
	queuedCount int
	// pacingRate is the limit of its socket in bytes per second, or 0.
	pacingRate int
	streams    map[streamID]*orderedStream
}

// bulkChannel carries a link's large messages, so that they do not delay the others.
type bulkChannel struct {
	peer *Peer
	// connection is the one on which this end sends, or nil. Every message in the peer's queues is for it.
	connection *connection
	// windowBytes assumes a fast link until a transfer has been slow, and measuredWindowBytes a slow one until a transfer has been fast.
	windowBytes, measuredWindowBytes int
	// failedDialCount counts the connections that have ended before their handshake.
	failedDialCount int
}

// ensureConnection returns the bulk connection, or nil without a control connection.
func (b *bulkChannel) ensureConnection() *connection {
	p := b.peer
	if b.connection != nil || p.control == nil {
		return b.connection
	}
	// An older connection is not reused, because it has probably failed together with the last one.
	address := p.node.Address
	if b.failedDialCount%2 == 1 {
		// The control connection may have come through a seed address, which can lead to other nodes too.
		address = cmp.Or(p.control.address, address)
	}
	b.connection = p.dialler.addConnection(address)
	b.connection.startDial(helloTimeout)
	b.connection.kind = kindBulk
	// The hello must not wait for the transmission of a large first message.
	b.connection.sendFrame(nil)
	return b.connection
}

// adoptConnection takes a new bulk connection into use if the present one is idle. The peer has dialled
// because it has none, so the present one has probably failed without notice.
func (b *bulkChannel) adoptConnection(c *connection) {
	if m := b.peer.manager; m.uplink.isUsedBy(b.peer) {
		m.env.Network.TuneForBulk(c.id)
	}
	if b.connection == nil || b.connection.isEstablished() && !b.connection.hasUnacknowledgedMessages() {
		b.connection = c
	}
}

func (b *bulkChannel) handleConnectionLoss(wasEstablished bool) {
	if !wasEstablished {
		b.failedDialCount++
	}
	for class := range b.peer.queues {
		b.peer.queues[class].discardMessages()
	}
	b.connection = nil
}

// borrowControl reports whether a message of sizeBytes uses the control connection, so that it need not
// wait two round trips for a dial.
func (b *bulkChannel) borrowControl(sizeBytes int) bool {
	p := b.peer
	if b.connection != nil && b.connection.isEstablished() ||
		p.control.getBacklogBytes()+sizeBytes > maxBorrowedBytes || !p.manager.uplink.admitBurst(p, sizeBytes) {
		return false
	}
	if IsLarge(sizeBytes) {
		// Until it is acknowledged, the message counts as backlog.
		p.control.schedulePing()
		b.ensureConnection()
	}
	return true
}

// hasWindow lets the classes that edits wait for exceed the window, so that they need not wait for an acknowledgement.
// An upload gets only the measured window.
func (b *bulkChannel) hasWindow(class admission.Class, next *wire.Message) bool {
	backlogBytes, windowBytes := b.connection.getBacklogBytes(), b.windowBytes
	if class <= admission.Edit {
		return backlogBytes < windowBytes+fullQueueBytes
	}
	if isUpload(next) {
		windowBytes = b.measuredWindowBytes
	}
	uplink := &b.peer.manager.uplink
	return backlogBytes < windowBytes && (uplink.excessBytes <= 0 || !uplink.isUsedBy(b.peer))
}

// observeTransfer takes the time in which backlogBytes were delivered. A short one is only a
// lower bound of the rate, because it is mostly the round trip.
func (b *bulkChannel) observeTransfer(backlogBytes int, elapsed time.Duration) {
	rtt, _ := b.peer.RTT()
	duration := 2*rtt + windowMargin
	windowBytes := int(float64(backlogBytes) * float64(duration) / float64(max(elapsed, time.Millisecond)))
	windowBytes = min(max(windowBytes, minWindowBytes), maxWindowBytes)
	if elapsed > duration && backlogBytes > minWindowBytes {
		b.windowBytes, b.measuredWindowBytes = windowBytes, windowBytes
	} else {
		// The first frames of an incast are fast, so the measured window grows to at most twice what was delivered.
		b.windowBytes, b.measuredWindowBytes = max(b.windowBytes, windowBytes), max(b.measuredWindowBytes, min(windowBytes, 2*backlogBytes))
	}
}

// addQueues offers the peer's queues to the uplink, after a window has opened.
func (b *bulkChannel) addQueues() {
	uplink := &b.peer.manager.uplink
	for class := range b.peer.queues {
		uplink.addQueue(&b.peer.queues[class])
	}
}

// sweepConnection asks for a missing acknowledgement, and lets an idle connection forget that it was slow or fast.
func (b *bulkChannel) sweepConnection() {
	c := b.connection
	if c == nil {
		return
	}
	c.deleteFinishedStreams()
	if !c.hasUnacknowledgedMessages() {
		b.windowBytes = max(b.windowBytes, min(2*b.windowBytes, initialWindowBytes))
		b.measuredWindowBytes = max(b.measuredWindowBytes/2, minWindowBytes)
	} else if c.isEstablished() {
		c.schedulePing()
	}
}
