package admission

import (
	"math"
	"time"
)

// utilizationPeriod is the time constant of utilization.mean. It spans several of the pauses that a catch-up, a
// collection or CPU steal causes, and bounds the time in which a new flood saturates the node.
const utilizationPeriod = 250 * time.Millisecond

// busyMeter measures the time in which the node could not have started more work. That is the longer of two: the time in
// which the event loop was running or overdue, and the process's CPU time for each processor.
type busyMeter struct {
	// loopTime is that of the current period, which is accounted for until accountedAt.
	loopTime, accountedAt time.Duration
	// cpuTime is the process's at the start of the current period.
	cpuTime time.Duration
}

// recordDelay accounts for the time until now, of which the loop was overdue for the last delay.
func (m *busyMeter) recordDelay(now, delay time.Duration) {
	if now > m.accountedAt {
		m.loopTime, m.accountedAt = m.loopTime+min(max(0, delay-idleDelay), now-m.accountedAt), now
	}
}

// recordWork accounts for the time until now, in which the loop was running.
func (m *busyMeter) recordWork(now time.Duration) { m.recordDelay(now, math.MaxInt64) }

// endPeriod returns the busy time since its last call. The loop is running at now.
func (m *busyMeter) endPeriod(now time.Duration, config *Config) (busyTime time.Duration) {
	m.recordWork(now)
	busyTime, m.loopTime = m.loopTime, 0
	if config.GetCPUTime != nil {
		cpuTime := config.GetCPUTime()
		busyTime, m.cpuTime = max(busyTime, (cpuTime-m.cpuTime)/time.Duration(config.GetProcessorCount())), cpuTime
	}
	return busyTime
}

// utilization is the busy fraction of the recent periods, and of the latest one.
type utilization struct{ mean, latest float64 }

func (u *utilization) addPeriod(duration, busyTime time.Duration) {
	u.latest = float64(busyTime) / float64(duration)
	u.mean = u.latest + (u.mean-u.latest)*math.Exp(-float64(duration)/float64(utilizationPeriod))
}
