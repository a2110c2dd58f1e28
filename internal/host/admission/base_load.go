package admission

import "time"

const (
	// A probe lets the started work finish for probeDrainDuration, and then measures until probeDuration.
	probeDrainDuration, probeDuration = sharePeriod, 4 * sharePeriod
	// The interval between probes is the age of the backlog, within these bounds. A lasting flood thus loses 2.5% of its time.
	minProbeInterval, maxProbeInterval = 500 * time.Millisecond, 8 * time.Second
	// minHeldCost is the waiting cost of one tenant and class from which a probe holds that work.
	minHeldCost = 2 * time.Millisecond
)

// baseLoad measures the utilization that no limit on tenants can lower: replication for other nodes, catch-ups, upkeep
// and light tenants. That work shares frames, syncs and goroutines with the heavy tenants' work, so it cannot be timed by
// itself. Instead a probe briefly holds the backlogs of those tenants, as BBR drains its queue to measure the RTT.
type baseLoad struct {
	utilization float64
	// Work has waited for BusyDelay at backlogSeenAt, and since backlogStartedAt without a gap of maxProbeInterval.
	backlogStartedAt, backlogSeenAt time.Duration
	nextProbeAt                     time.Duration
	// probe is nil between probes.
	probe *loadProbe
}

type loadProbe struct {
	// duration includes drainDuration, and busyTime belongs to the rest.
	duration, drainDuration, busyTime time.Duration
}

func (b *baseLoad) recordBacklog(now time.Duration) {
	if b.backlogSeenAt == 0 || now > b.backlogSeenAt+maxProbeInterval {
		b.backlogStartedAt = now
	}
	b.backlogSeenAt = now
}

// startProbeIfDue does so if work had a backlog since periodStartedAt.
func (b *baseLoad) startProbeIfDue(now, periodStartedAt time.Duration) {
	if b.backlogSeenAt > periodStartedAt && now >= b.nextProbeAt {
		b.probe, b.nextProbeAt = &loadProbe{}, now+probeDuration+min(max(now-b.backlogStartedAt, minProbeInterval), maxProbeInterval)
	}
}

// continueProbe takes a period of the current probe.
func (b *baseLoad) continueProbe(duration, busyTime time.Duration) {
	p := b.probe
	if p.duration += duration; p.drainDuration < probeDrainDuration {
		p.drainDuration = p.duration
		return
	}
	if p.busyTime += busyTime; p.duration >= probeDuration {
		// A probe can fall between two bursts of the node's own work, so one sample lowers the estimate by at most half.
		b.utilization, b.probe = max(float64(p.busyTime)/float64(p.duration-p.drainDuration), b.utilization/2), nil
	}
}

// holdsWork reports whether work must wait, whose tenant and class have waitingCost queued.
func (b *baseLoad) holdsWork(waitingCost time.Duration) bool {
	return b.probe != nil && waitingCost >= minHeldCost
}
