package host

import (
	"math"
	"time"
)

const (
	// idleLag is how late the timers of an idle process run.
	idleLag        = 2 * time.Millisecond
	maxLagSample   = 100 * time.Millisecond
	lagSampleCount = 16
	// maxBackgroundPause keeps repair going on a node that is always short of CPU.
	maxBackgroundPause = 40 * time.Millisecond
	// stallPeriod is the time constant of Clock.meanStall.
	stallPeriod = time.Second
	lagLifetime = time.Second
)

// recordLateness takes how late a timer runs, which shows whether the node is short of CPU.
func (c *Clock) recordLateness(lateness time.Duration) {
	sample := min(lateness, maxLagSample)
	c.lag += (sample - c.lag) / lagSampleCount
	c.meanStall = c.getMeanStall() + max(0, sample-idleLag)*sample/stallPeriod
	c.laggedAt = c.now
}

// Backoff returns how long background work pauses after a step that takes about a millisecond of
// CPU. It is 0 until late timers show that the node is short of CPU, and then leaves that to edits.
func (c *Clock) Backoff() time.Duration {
	if c.now-c.laggedAt > lagLifetime {
		return 0
	}
	return 4 * max(0, c.lag-idleLag)
}

// BackgroundPause returns how long work that no request waits for pauses after each step. It grows
// with the square of the delay that edits suffer, so it is 1 ms at a delay of 1 ms and 25 ms at 5 ms.
func (c *Clock) BackgroundPause() time.Duration {
	stall := c.getMeanStall()
	return min(stall*stall/time.Millisecond, maxBackgroundPause)
}

func (c *Clock) getMeanStall() time.Duration {
	return time.Duration(float64(c.meanStall) * math.Exp(float64(c.laggedAt-c.now)/float64(stallPeriod)))
}
