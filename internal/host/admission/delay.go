package admission

import (
	"math"
	"time"
)

const (
	// idleDelay is how late the timers of an idle process run.
	idleDelay = 2 * time.Millisecond
	// averagingPeriod is the time constant of meanDelay.
	averagingPeriod = 500 * time.Millisecond
	// maxCountedShareWait is how much of a tenant's wait for its share counts as the delay of Repair and Move. These
	// thus yield to every client, but a lasting flood still leaves repairs a twentieth of a core. It is no delay of Background,
	// which would then run at 1/64 of its speed, and miss the deadlines of the change feed and the archive.
	maxCountedShareWait = 10 * time.Millisecond
)

// meanDelay averages the delay of edits over time and not over turns, because a long stall delays more
// edits than a short one.
type meanDelay struct{ value, sampledAt time.Duration }

func (m *meanDelay) getValue(now time.Duration) time.Duration {
	return time.Duration(float64(m.value) * math.Exp(float64(min(0, m.sampledAt-now))/float64(averagingPeriod)))
}

// recordSample counts one stall for at most BusyDelay: a process that was paused is not short of CPU.
func (m *meanDelay) recordSample(now, delay time.Duration) {
	if delay > idleDelay {
		duration := min(delay, now-m.sampledAt, BusyDelay)
		m.value, m.sampledAt = m.getValue(now)+min(delay-idleDelay, 2*BusyDelay)*duration/averagingPeriod, now
	}
}

// SetInputDelay reports how long input now waits before it is posted. Only the event loop calls it.
func (c *Controller) SetInputDelay(delay time.Duration) { c.inputDelay = delay }

// SetLinkDelay reports how long packets now wait in a queue that all the node's links to other sites share.
func (c *Controller) SetLinkDelay(delay time.Duration) { c.linkDelay.Store(int64(delay)) }

// GetLinkDelay returns the value of the last SetLinkDelay.
func (c *Controller) GetLinkDelay() time.Duration { return time.Duration(c.linkDelay.Load()) }

// SetClientDelay reports how long the gateway now lets the input of class wait in its sockets. That refuses
// no request, because one that has been read has this wait behind it.
func (c *Controller) SetClientDelay(class Class, delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clientDelays[class] = delay
}

// sampleDelay includes the lateness of timers, because a process that the kernel gives little CPU has
// empty queues whenever it runs.
func (c *Controller) sampleDelay(now time.Duration) {
	delay := max(c.inputDelay, c.getWait(Control, now), c.getWait(Edit, now))
	if deadline, found := c.config.Clock.NextDeadline(); found {
		delay = max(delay, now-deadline)
	}
	c.meanDelay.recordSample(now, delay)
	c.shares.recordDelay(now, delay, c.clientDelays[Edit], c.config.GetCPUTime)
}

// getQueueWait returns the age of the oldest queued event of class.
func (c *Controller) getQueueWait(class Class, now time.Duration) time.Duration {
	if c.events.Len(class) == 0 {
		return 0
	}
	return now - c.events.Peek(class).postedAt
}

func (c *Controller) getWait(class Class, now time.Duration) time.Duration {
	return max(c.getStartWait(class, now), c.getQueueWait(class, now))
}

func (c *Controller) getDelay(class Class, now time.Duration) time.Duration {
	delay := c.meanDelay.getValue(now)
	if (class == Repair || class == Move) && now < c.shareWaitEndsAt {
		delay = max(delay, maxCountedShareWait)
	}
	for other := range class + 1 {
		delay = max(delay, c.getWait(other, now), c.clientDelays[other])
	}
	return delay
}

// GetDelay returns how long the work of class, or of a class before it, waits for the event loop. It is
// the node's one signal of load, and is near 0 while the node has CPU to spare.
func (c *Controller) GetDelay(class Class) time.Duration {
	now := c.config.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getDelay(class, now)
}

// IsBusy reports that requests wait long enough for their senders to mistake the delay for a failure.
func (c *Controller) IsBusy() bool { return c.GetDelay(Read) >= BusyDelay }
