package link

import (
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

// BulkBacklogBytes returns the bytes on the bulk connection that the peer has not acknowledged.
func (p *Peer) BulkBacklogBytes() int { return p.bulk.getBacklogBytes() }

// IsLarge reports whether a message of sizeBytes prefers the bulk connection.
func IsLarge(sizeBytes int) bool { return sizeBytes > minBulkBytes }

func (p *Peer) mayUseBulk(sizeBytes int) bool {
	return IsLarge(sizeBytes) || p.overflowsControl(sizeBytes)
}

// IsSaturated reports whether a message of sizeBytes would wait for over maxBacklogDelay, or nearly fill the
// connection's queue. An overflow discards every queued message, and their retries would overflow it again.
func (p *Peer) IsSaturated(sizeBytes int) bool {
	backlogBytes := p.BulkBacklogBytes()
	isNearlyFull := backlogBytes > host.MaxQueuedBytes/4 && backlogBytes+sizeBytes > host.MaxQueuedBytes*3/4
	return p.mayUseBulk(sizeBytes) && (backlogBytes > p.bulkCapacityBytes || isNearlyFull)
}

// IsBacklogged is IsSaturated at a quarter of the backlog, for a request that must leave time for its answer.
func (p *Peer) IsBacklogged(sizeBytes int) bool {
	return p.mayUseBulk(sizeBytes) && p.BulkBacklogBytes() > min(p.bulkCapacityBytes, host.MaxQueuedBytes)/4
}

type capacityWaiter struct {
	sizeBytes int
	resume    func()
}

// AwaitCapacity calls resume once the link is not saturated for sizeBytes. Callers resume in order, and bound their number.
func (p *Peer) AwaitCapacity(sizeBytes int, resume func()) {
	if p.capacityTimer == nil {
		p.capacityTimer = p.manager.env.Clock.NewTimer(p.resumeWaiters)
	}
	p.capacityWaiters = append(p.capacityWaiters, capacityWaiter{sizeBytes, resume})
	p.capacityTimer.RunWithin(backlogPollInterval)
}

func (p *Peer) resumeWaiters() {
	for len(p.capacityWaiters) > 0 {
		next := p.capacityWaiters[0]
		if p.IsSaturated(next.sizeBytes) {
			p.capacityTimer.RunWithin(backlogPollInterval)
			return
		}
		p.capacityWaiters = p.capacityWaiters[1:]
		next.resume()
	}
	p.capacityWaiters = nil
}

// observeBulkTransfer takes the time in which backlogBytes were delivered. A short one is only a
// lower bound of the capacity, because it is mostly the round trip.
func (p *Peer) observeBulkTransfer(backlogBytes int, elapsed time.Duration) {
	capacityBytes := int(float64(backlogBytes) * float64(maxBacklogDelay) / float64(max(elapsed, time.Millisecond)))
	if capacityBytes > p.bulkCapacityBytes || elapsed > maxBacklogDelay/2 && backlogBytes > minCapacityBytes {
		p.bulkCapacityBytes = max(capacityBytes, minCapacityBytes)
	}
}
