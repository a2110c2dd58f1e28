package admission

import (
	"math"
	"time"
)

const (
	// minStealInterval bounds the rate of calls of Config.GetCPUTime, which is a system call.
	minStealInterval = 2 * time.Millisecond
	stealDecayPeriod = 500 * time.Millisecond
)

// stolenTime sums the recent time in which work was due and the process got no CPU, as under a hypervisor's steal or a cgroup's
// quota. The sum decays by stealDecayPeriod, so it also covers the backlog that follows such a pause.
type stolenTime struct{ value, sampledAt, cpuTime time.Duration }

// update returns the sum. delay is the current wait of the event loop's work.
func (s *stolenTime) update(now, delay time.Duration, getCPUTime func() time.Duration) time.Duration {
	elapsed := now - s.sampledAt
	if getCPUTime == nil || elapsed < minStealInterval {
		return s.value
	}
	cpuTime := getCPUTime()
	s.value = time.Duration(float64(s.value) * math.Exp(-float64(elapsed)/float64(stealDecayPeriod)))
	if stolen := min(delay, elapsed) - (cpuTime - s.cpuTime); stolen > idleDelay {
		s.value += stolen
	}
	s.sampledAt, s.cpuTime = now, cpuTime
	return s.value
}
