package link

import (
	"cmp"
	"time"

	"github.com/bivane/fabric/internal/host"
)

const (
	// maxBacklogDelay is below the timeout of a request. In a longer queue every answer would arrive
	// too late, and the retries would keep the queue that long.
	maxBacklogDelay = 4 * time.Second
	// minCapacityBytes keeps a pause of the peer from passing for a slow link.
	minCapacityBytes    = 256 << 10
	backlogPollInterval = 10 * time.Millisecond
)

const (
	// maxControlBytes is the largest message that the control connection carries.
	maxControlBytes = 128 << 10
	// A message above minBulkBytes uses the bulk connection if that is open. Two such messages
	// within bulkDialPeriod open it.
	minBulkBytes   = 16 << 10
	bulkDialPeriod = time.Second
	// A call or reply above minOverflowBytes uses it too, beyond maxControlBacklogBytes on the control connection.
	minOverflowBytes       = 2 << 10
	maxControlBacklogBytes = 256 << 10
)

// bulkChannel carries a link's large messages, so that they do not delay the others, and bounds their backlog.
type bulkChannel struct {
	peer *Peer
	env  *host.Environment
	// connection is the one on which this end sends, or nil.
	connection *connection
	// dialDeadline is bulkDialPeriod after the last large message on the control connection.
	dialDeadline time.Duration
	// capacityBytes estimates what connection delivers in maxBacklogDelay.
	capacityBytes   int
	capacityWaiters []capacityWaiter
	capacityTimer   *host.Timer
}

// ensureConnection returns the bulk connection, or nil without a control connection.
func (b *bulkChannel) ensureConnection() *connection {
	p := b.peer
	if b.connection != nil || p.control == nil {
		return b.connection
	}
	// An older connection is not reused, because it has probably failed together with the last one.
	b.connection = p.dialler.addConnection(cmp.Or(p.control.address, p.node.Address))
	p.manager.startDial(b.connection, helloTimeout)
	b.connection.kind = kindBulk
	// The hello must not wait for the transmission of a large first message.
	p.manager.sendFrame(b.connection, nil)
	return b.connection
}

// adoptConnection takes a new bulk connection into use if the present one is idle. The peer has dialled
// because it has none, so the present one has probably failed without notice.
func (b *bulkChannel) adoptConnection(c *connection) {
	if b.connection == nil || b.connection.isEstablished() && !b.connection.hasUnacknowledgedMessages() {
		b.connection = c
	}
}

// prefersMessage keeps a stream of large messages from delaying other keys, but lets none wait for a
// dial that it does not need.
func (b *bulkChannel) prefersMessage(size int) bool {
	if size <= minBulkBytes {
		return false
	}
	if size > maxControlBytes || b.connection != nil && b.connection.isEstablished() {
		return true
	}
	now := b.env.Clock.Now()
	if now < b.dialDeadline {
		b.ensureConnection()
	}
	b.dialDeadline = now + bulkDialPeriod
	return false
}

// overflowsControl reports whether a message would join a burst that delays edits and the answers to probes.
func (b *bulkChannel) overflowsControl(size int) bool {
	return size > minOverflowBytes && b.peer.control.getBacklogBytes()+size > maxControlBacklogBytes
}

// BulkBacklogBytes returns the bytes on the bulk connection that the peer has not acknowledged.
func (p *Peer) BulkBacklogBytes() int { return p.bulk.connection.getBacklogBytes() }

// IsLarge reports whether a message of sizeBytes prefers the bulk connection.
func IsLarge(sizeBytes int) bool { return sizeBytes > minBulkBytes }

func (b *bulkChannel) mayCarryMessage(sizeBytes int) bool {
	return IsLarge(sizeBytes) || b.overflowsControl(sizeBytes)
}

// IsSaturated reports whether a message of sizeBytes would wait for over maxBacklogDelay, or nearly fill the
// connection's queue. An overflow discards every queued message, and their retries would overflow it again.
func (p *Peer) IsSaturated(sizeBytes int) bool {
	backlogBytes := p.BulkBacklogBytes()
	isNearlyFull := backlogBytes > host.MaxQueuedBytes/4 && backlogBytes+sizeBytes > host.MaxQueuedBytes*3/4
	return p.bulk.mayCarryMessage(sizeBytes) && (backlogBytes > p.bulk.capacityBytes || isNearlyFull)
}

// IsBacklogged is IsSaturated at a quarter of the backlog, for a request that must leave time for its answer.
func (p *Peer) IsBacklogged(sizeBytes int) bool {
	return p.bulk.mayCarryMessage(sizeBytes) && p.BulkBacklogBytes() > min(p.bulk.capacityBytes, host.MaxQueuedBytes)/4
}

type capacityWaiter struct {
	sizeBytes int
	resume    func()
}

// AwaitCapacity calls resume once the link is not saturated for sizeBytes. Callers resume in order, and bound their number.
func (p *Peer) AwaitCapacity(sizeBytes int, resume func()) {
	if p.bulk.capacityTimer == nil {
		p.bulk.capacityTimer = p.manager.env.Clock.NewTimer(p.bulk.resumeWaiters)
	}
	p.bulk.capacityWaiters = append(p.bulk.capacityWaiters, capacityWaiter{sizeBytes, resume})
	p.bulk.capacityTimer.RunWithin(backlogPollInterval)
}

func (b *bulkChannel) resumeWaiters() {
	for len(b.capacityWaiters) > 0 {
		next := b.capacityWaiters[0]
		if b.peer.IsSaturated(next.sizeBytes) {
			b.capacityTimer.RunWithin(backlogPollInterval)
			return
		}
		b.capacityWaiters = b.capacityWaiters[1:]
		next.resume()
	}
	b.capacityWaiters = nil
}

// observeTransfer takes the time in which backlogBytes were delivered. A short one is only a
// lower bound of the capacity, because it is mostly the round trip.
func (b *bulkChannel) observeTransfer(backlogBytes int, elapsed time.Duration) {
	capacityBytes := int(float64(backlogBytes) * float64(maxBacklogDelay) / float64(max(elapsed, time.Millisecond)))
	if capacityBytes > b.capacityBytes || elapsed > maxBacklogDelay/2 && backlogBytes > minCapacityBytes {
		b.capacityBytes = max(capacityBytes, minCapacityBytes)
	}
}
