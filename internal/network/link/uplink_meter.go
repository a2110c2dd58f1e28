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
	// Nor is jitterFactor times the jitter of an idle uplink, in which each sample has the weight 1/jitterSampleCount.
	jitterFactor      = 3
	jitterSampleCount = 8
)

// uplinkMeter measures the queue of the uplink while large messages are in transit, by the RTTs to the nearest
// other sites. Their answers arrive long before those of a distant receiver, and commits wait for the same paths.
type uplinkMeter struct {
	uplink *uplink
	rate   uplinkRate
	// timer is pending while large messages are in transit.
	timer                       *host.Timer
	references                  []*reference
	dueAt, lateness, selectedAt time.Duration
	probeCount                  int
}

// reference is a control connection whose RTT shows the queue.
type reference struct {
	connection  *connection
	probeNumber uint64
	// lateness is that of the meter at probedAt.
	probedAt, lateness time.Duration
	// The frame of the last sample left at sentAt, and was queueingDelay late.
	queueingDelay, sentAt time.Duration
}

// getQueueingDelay returns the part of sample that neither the path nor a shortage of CPU explains.
func (r *reference) getQueueingDelay(sample, lateness time.Duration) time.Duration {
	c := r.connection
	baseline := c.path.baseline.getValue()
	return sample - baseline - max(baseline/jitterDivisor, jitterFactor*c.path.idleJitter.value) - (lateness - r.lateness) - c.peer.monitor.EstimateReadDelay()
}

// countUnansweredProbe takes the age of a probe as a sample, because a full queue loses packets.
func (r *reference) countUnansweredProbe(now, lateness time.Duration) {
	c := r.connection
	if queueingDelay := r.getQueueingDelay(now-r.probedAt, lateness); c.sent.acknowledgedNumber < r.probeNumber && queueingDelay > max(r.queueingDelay, minDrainDuration) {
		r.queueingDelay, r.sentAt = queueingDelay, r.probedAt
	}
}

// rttBaseline is the lowest RTT of the current baselinePeriod and of the one before.
type rttBaseline struct{ current, previous, endsAt time.Duration }

func (b *rttBaseline) getValue() time.Duration { return min(b.current, b.previous) }

func (b *rttBaseline) recordSample(now, sample time.Duration) {
	if now >= b.endsAt {
		*b = rttBaseline{sample, cmp.Or(b.current, sample), now + baselinePeriod}
	}
	b.current = min(b.current, sample)
}

// rttJitter is the mean difference between consecutive RTTs, as in RFC 3550.
type rttJitter struct{ value, lastSample time.Duration }

func (j *rttJitter) recordSample(sample time.Duration) {
	// One stall must not hide the queues that follow it.
	difference := min((sample - cmp.Or(j.lastSample, sample)).Abs(), minDrainDuration)
	j.value, j.lastSample = j.value+(difference-j.value)/jitterSampleCount, sample
}

func (u *uplinkMeter) scheduleStep() {
	if !u.timer.IsPending() {
		u.dueAt = u.uplink.manager.env.Clock.Now() + uplinkProbeInterval
		u.timer.Reset(uplinkProbeInterval)
	}
}

// getLateness returns how late all steps have run so far. Its increase during a round trip is time that this
// process, and not the network, may have added.
func (u *uplinkMeter) getLateness() time.Duration {
	return u.lateness + max(0, u.uplink.manager.env.Clock.Now()-u.dueAt-time.Millisecond)
}

func (u *uplinkMeter) getReferenceRTT() (longest time.Duration) {
	for _, r := range u.references {
		longest = max(longest, r.connection.path.baseline.getValue())
	}
	return longest
}

func (u *uplinkMeter) runStep() {
	m, transitBytes := u.uplink.manager, u.uplink.countBytesInTransit()
	if u.lateness = u.getLateness(); len(u.uplink.paced) > 0 {
		u.scheduleStep()
	}
	u.rate.referenceRTT = u.getReferenceRTT()
	if u.uplink.updateCredit(); u.uplink.creditBytes < 0 || u.uplink.excessBytes > 0 {
		u.rate.increaseRate(m.env.Clock.Now())
	}
	u.uplink.drainExcess(transitBytes)
	u.uplink.applyRate()
	if transitBytes >= minMeasuredBytes {
		u.sendProbe()
	}
}

func (u *uplinkMeter) sendProbe() {
	if u.selectReferences(); len(u.references) == 0 {
		return
	}
	u.updateRate()
	u.probeCount++
	if next := u.references[u.probeCount%len(u.references)]; next.connection.sent.acknowledgedNumber >= next.probeNumber {
		next.probeNumber, next.probedAt = next.connection.sent.getNextNumber(), u.uplink.manager.env.Clock.Now()
		next.lateness = u.getLateness()
		next.connection.schedulePing()
	}
}

func (u *uplinkMeter) selectReferences() {
	m := u.uplink.manager
	if u.selectedAt != 0 && m.env.Clock.Now()-u.selectedAt < sweepInterval {
		return
	}
	previous := u.references
	u.references, u.selectedAt = nil, m.env.Clock.Now()
	candidates := slices.DeleteFunc(slices.Clone(m.peers), func(p *Peer) bool {
		return !u.uplink.isUsedBy(p) || !p.IsConnected() || p.IsSuspected() || p.control.path.baseline.getValue() == 0
	})
	for len(u.references) < referenceCount && len(candidates) > 0 {
		nearest := slices.MinFunc(candidates, func(a, b *Peer) int {
			return cmp.Compare(monitoredLink{a}.EstimateProbeTime(), monitoredLink{b}.EstimateProbeTime())
		})
		u.references = append(u.references, cmp.Or(findReference(previous, nearest.control), &reference{connection: nearest.control}))
		candidates = slices.DeleteFunc(candidates, func(p *Peer) bool { return p.node.Site == nearest.node.Site })
	}
}

func findReference(references []*reference, c *connection) *reference {
	for _, candidate := range references {
		if candidate.connection == c {
			return candidate
		}
	}
	return nil
}

// recordSample takes the round trip of a frame that left on the control connection c at sentAt.
func (u *uplinkMeter) recordSample(c *connection, sentAt, sample time.Duration) {
	m := u.uplink.manager
	isMeasuring := u.timer.IsPending() && u.uplink.countBytesInTransit() >= minMeasuredBytes
	// Near its minimum rate, the node is no likely cause of a delay either.
	if !isMeasuring || u.rate.bytesPerSecond < 2*minUplinkRate {
		c.path.idleJitter.recordSample(sample)
	}
	switch now := m.env.Clock.Now(); {
	case !isMeasuring || sample-cmp.Or(c.path.baseline.getValue(), sample) <= u.rate.getDrainDuration():
		c.path.baseline.recordSample(now, sample)
	case u.rate.hasPauseFailed(now):
		// Until now, the delay might have been a queue that this node has caused.
		for _, r := range u.references {
			r.connection.path.baseline = rttBaseline{}
		}
		c.path.baseline.recordSample(now, sample)
	}
	if sampled := findReference(u.references, c); isMeasuring && sampled != nil && sentAt >= sampled.probedAt {
		sampled.queueingDelay, sampled.sentAt = sampled.getQueueingDelay(sample, u.getLateness()), sentAt
		m.tracker.RecordUplinkDelay(u.updateRate())
	}
}

// updateRate returns the delay that all references see.
func (u *uplinkMeter) updateRate() time.Duration {
	m := u.uplink.manager
	now := m.env.Clock.Now()
	queueingDelay, sentAt := now, now
	for _, r := range u.references {
		r.countUnansweredProbe(m.tracker.GetInputTime(), u.getLateness())
		if r.queueingDelay < queueingDelay {
			queueingDelay, sentAt = r.queueingDelay, r.sentAt
		}
	}
	if u.rate.recordDelay(now, sentAt, queueingDelay); u.rate.isPaused(now) {
		u.uplink.excessBytes = float64(u.uplink.countBytesInTransit())
	}
	u.uplink.applyRate()
	return queueingDelay
}
