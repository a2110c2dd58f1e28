package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/host"
)

const (
	uplinkProbeInterval = 10 * time.Millisecond
	// referenceCount sites must all see a queue. One alone may have a queue of its own.
	referenceCount = 2
	// Fewer than minMeasuredBytes in transit cannot be the cause of a queue that matters.
	minMeasuredBytes = 32 << 10
	// baselinePeriod is how long a lower RTT is remembered after the path has become longer, and half the most.
	baselinePeriod = 2 * time.Second
	// jitterDivisor gives the part of an RTT that is no sign of a queue.
	jitterDivisor = 8
)

// uplinkMeter measures the queue of the uplink while large messages are in transit, by the RTTs to the nearest
// other sites. Their answers arrive long before those of a distant receiver, and commits wait for the same paths.
type uplinkMeter struct {
	uplink *uplink
	rate   uplinkRate
	// timer is pending while large messages are in transit.
	timer      *host.Timer
	references []reference
	selectedAt time.Duration
	probeCount int
}

// reference is a control connection whose RTT shows the queue.
type reference struct {
	connection  *connection
	probeNumber uint64
	// The frame of the last sample left at sentAt, and was queueingDelay late.
	queueingDelay, sentAt time.Duration
}

// rttBaseline is the lowest RTT of the current baselinePeriod and of the one before.
type rttBaseline struct{ current, previous, endsAt time.Duration }

func (b *rttBaseline) recordSample(now, sample time.Duration) (baseline time.Duration) {
	if now >= b.endsAt {
		*b = rttBaseline{sample, cmp.Or(b.current, sample), now + baselinePeriod}
	}
	b.current = min(b.current, sample)
	return min(b.current, b.previous)
}

func (u *uplinkMeter) sendProbe() {
	m, transitBytes := u.uplink.manager, u.uplink.countBytesInTransit()
	if len(u.uplink.paced) == 0 {
		return
	}
	u.timer.Reset(uplinkProbeInterval)
	if u.uplink.updateCredit(); u.uplink.creditBytes < 0 {
		u.rate.increaseRate(m.env.Clock.Now())
		u.uplink.handleRateChange()
	}
	// The RTTs of a node that is short of CPU say nothing about its uplink.
	if transitBytes < minMeasuredBytes || m.tracker.IsLoopBusy() {
		return
	}
	if u.selectReferences(); len(u.references) == 0 {
		return
	}
	u.probeCount++
	if next := &u.references[u.probeCount%len(u.references)]; next.connection.acknowledgedNumber >= next.probeNumber {
		next.probeNumber = next.connection.sentNumber + 1
		m.schedulePing(next.connection)
	}
}

func (u *uplinkMeter) selectReferences() {
	m := u.uplink.manager
	if u.selectedAt != 0 && m.env.Clock.Now()-u.selectedAt < sweepInterval {
		return
	}
	u.references, u.selectedAt = nil, m.env.Clock.Now()
	candidates := slices.DeleteFunc(slices.Clone(m.peers), func(p *Peer) bool {
		return !u.uplink.isUsedBy(p) || !p.IsConnected() || p.IsOverdue() || p.IsBusy()
	})
	for len(u.references) < referenceCount && len(candidates) > 0 {
		nearest := slices.MinFunc(candidates, func(a, b *Peer) int {
			return cmp.Compare(monitoredLink{a}.EstimateProbeTime(), monitoredLink{b}.EstimateProbeTime())
		})
		u.references = append(u.references, reference{connection: nearest.control})
		candidates = slices.DeleteFunc(candidates, func(p *Peer) bool { return p.node.Site == nearest.node.Site })
	}
}

// recordSample takes the round trip of a frame that left on the control connection c at sentAt.
func (u *uplinkMeter) recordSample(c *connection, sentAt, sample time.Duration) {
	m := u.uplink.manager
	baseline := c.baseline.recordSample(m.env.Clock.Now(), sample)
	if !u.timer.IsPending() || m.tracker.IsLoopBusy() {
		return
	}
	index := slices.IndexFunc(u.references, func(other reference) bool { return other.connection == c })
	if index < 0 || u.uplink.countBytesInTransit() < minMeasuredBytes {
		return
	}
	queueingDelay := sample - baseline - baseline/jitterDivisor
	u.references[index].queueingDelay, u.references[index].sentAt = queueingDelay, sentAt
	for _, other := range u.references {
		queueingDelay, sentAt = min(queueingDelay, other.queueingDelay), min(sentAt, other.sentAt)
	}
	u.rate.recordDelay(m.env.Clock.Now(), sentAt, queueingDelay)
	u.uplink.handleRateChange()
}
