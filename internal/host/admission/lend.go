package admission

import "time"

// loans is the state of Lend.
type loans struct {
	// waitingCounts has the number of events at the front of each class that are loans.
	waitingCounts [ClassCount]int
	// turnCost is the time that the current turn has lent.
	turnCost time.Duration
}

// Lend schedules cost of CPU time for another goroutine, which start wakes. That time counts toward the
// turn and toward the share of class, like an event's. A loan continues admitted work, so it precedes the
// other events of its class. After Close, start is never called.
//
// Go runs goroutines in order of arrival, and polls the network only when a processor has none to run. A
// thousand that each encode a page would therefore delay an edit, whatever the order of the loop's events.
// For the same reason, RunTurn returns true after a loan, so that the next one does not wake the loop early.
func (c *Controller) Lend(class Class, cost time.Duration, start func()) {
	now := c.config.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return
	}
	index, postedAt := c.loans.waitingCounts[class], now
	if index < c.events.Len(class) {
		// The loan takes the age of the event that it passes, which it would otherwise hide from getWait.
		postedAt = c.events.Get(class, index).postedAt
	}
	c.events.Insert(class, index, event{run: start, postedAt: postedAt, lentCost: max(cost, 1)})
	c.loans.waitingCounts[class]++
	if c.progress.isIdle.Load() {
		c.progress.markActive(now)
		c.config.Wake()
	}
}

// popEvent accounts for a loan while the mutex is still held, because Lend counts the queued ones.
func (c *Controller) popEvent(class Class) event {
	next := c.events.Pop(class)
	if next.lentCost > 0 {
		c.loans.waitingCounts[class]--
		c.loans.turnCost += next.lentCost
		c.events.Charge(class, int64(next.lentCost))
	}
	return next
}
