package admission

import (
	"sync/atomic"
	"time"
)

const (
	// maxExcusedStall ends the excuses of a loop that works or waits for the CPU but never finishes an event.
	maxExcusedStall = 10 * time.Second
	// stepsPerExcuse saves most steps the reading of the clock.
	stepsPerExcuse = 16
)

// progress is atomic because it is read when goroutines wait long for the CPU, and one of them may hold the mutex.
type progress struct {
	// isIdle is true from the end of a turn that emptied the queue until the next event or turn. It
	// changes only under the mutex.
	isIdle atomic.Bool
	// finishedAt is when the loop last finished an event or stopped being idle.
	finishedAt, excusedAt atomic.Int64
	// stepCount belongs to the event loop.
	stepCount uint
}

func (p *progress) markActive(now time.Duration) {
	p.finishedAt.Store(int64(now))
	p.isIdle.Store(false)
}

// NoteStep records progress within an event or at the end of a turn, which may have thousands of steps.
// Only the event loop calls it.
func (c *Controller) NoteStep() {
	if c.progress.stepCount++; c.progress.stepCount%stepsPerExcuse == 0 {
		c.ExcuseStall()
	}
}

// ExcuseStall records that the loop has not hung so far, although it may not have finished an event.
func (c *Controller) ExcuseStall() { c.progress.excusedAt.Store(int64(c.config.Now())) }

// GetStallDuration returns how long the loop has had work and CPU time without making progress. It tells a
// hung loop from a busy one.
func (c *Controller) GetStallDuration() time.Duration {
	return c.GetStallDurationExcusedUpTo(maxExcusedStall)
}

// GetStallDurationExcusedUpTo is GetStallDuration, but ignores ExcuseStall once the stall has reached limit.
func (c *Controller) GetStallDurationExcusedUpTo(limit time.Duration) time.Duration {
	if c.progress.isIdle.Load() {
		return 0
	}
	now := c.config.Now()
	stall := now - time.Duration(c.progress.finishedAt.Load())
	if stall < limit {
		stall = min(stall, now-time.Duration(c.progress.excusedAt.Load()))
	}
	return max(0, stall)
}
