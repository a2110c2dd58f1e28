package admission

import "time"

// cpuGrants is the state of GrantCPU.
type cpuGrants struct {
	// waitingCounts has the number of events at the front of each class that are grants.
	waitingCounts [ClassCount]int
	// turnCost is the time that the current turn has granted.
	turnCost time.Duration
}

// GrantCPU schedules cost of CPU time for another goroutine, which start wakes. That time counts toward the
// turn and toward the share of class, like an event's. A grant continues admitted work, so it precedes the
// other events of its class. After Close, start is never called.
//
// Go runs goroutines in order of arrival, and polls the network only when a processor has none to run. A
// thousand that each encode a page would therefore delay an edit, whatever the order of the loop's events.
// For the same reason, RunTurn returns true after a grant, so that the next one does not wake the loop early.
func (c *Controller) GrantCPU(class Class, cost time.Duration, start func()) {
	now := c.config.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return
	}
	index, postedAt := c.cpuGrants.waitingCounts[class], now
	if index < c.events.Len(class) {
		// The grant takes the age of the event that it passes, which it would otherwise hide from getWait.
		postedAt = c.events.Get(class, index).postedAt
	}
	c.events.Insert(class, index, event{run: start, postedAt: postedAt, grantedCost: max(cost, 1)})
	c.cpuGrants.waitingCounts[class]++
	if c.progress.isIdle.Load() {
		c.progress.markActive(now)
		c.config.Wake()
	}
}

// popEvent accounts for a grant while the mutex is still held, because GrantCPU counts the queued ones.
func (c *Controller) popEvent(class Class) event {
	next := c.events.Pop(class)
	if next.grantedCost > 0 {
		c.cpuGrants.waitingCounts[class]--
		c.cpuGrants.turnCost += next.grantedCost
		c.events.Charge(class, int64(next.grantedCost))
	}
	return next
}
