package admission

import "time"

const (
	// editTurnDuration is how long a turn goes on to events of the classes Control and Edit. The turn's
	// writes and messages leave at its end, so a longer turn makes larger batches, but later ones.
	editTurnDuration = 4 * time.Millisecond
	// otherTurnDuration is the same for the other classes. It is what they add to each hop of an edit.
	otherTurnDuration = 500 * time.Microsecond
	// Once edits wait anyway, a turn may last 1/turnsPerDelay of their delay, because batches save CPU.
	turnsPerDelay = 4
)

type event struct {
	run      func()
	postedAt time.Duration
	// grantedCost is 0 unless the event is a grant.
	grantedCost time.Duration
}

// Post queues an event for the loop, and never blocks. Events of one class run in order. The caller
// bounds its own unfinished events.
func (c *Controller) Post(class Class, run func()) {
	now := c.config.Now()
	c.mutex.Lock()
	wasIdle := c.progress.isIdle.Load()
	if !c.isClosed {
		c.events.Push(class, event{run: run, postedAt: now})
		if wasIdle {
			c.progress.markActive(now)
		}
	}
	c.mutex.Unlock()
	if wasIdle {
		c.config.Wake()
	}
}

// Close discards the events that are posted from now on.
func (c *Controller) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
}

// IsClosed reports whether Close has been called.
func (c *Controller) IsClosed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isClosed
}

// RunTurn runs queued events for a bounded time, then the due timers, and then endTurn. If it returns
// true, events remain, and the loop must call it again without waiting for Config.Wake.
func (c *Controller) RunTurn(endTurn func()) (hasEvents bool) {
	startedAt := c.runEvents()
	eventsEndedAt := c.config.Clock.Now()
	c.config.Clock.RunTimers()
	endTurn()
	endedAt := c.config.Now()
	c.shares.recordTurn(startedAt, endedAt)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Timers and the turn's writes are half of the cost of small commits, which would otherwise leave the other classes a tenth.
	c.events.Charge(Control, int64(endedAt-eventsEndedAt))
	_, hasEvents = c.events.SelectClass()
	hasEvents = hasEvents || c.cpuGrants.turnCost > 0
	c.progress.isIdle.Store(!hasEvents)
	c.cpuGrants.turnCost = 0
	return hasEvents
}

// runEvents does not hold the mutex during an event, which may post others or panic.
func (c *Controller) runEvents() (startedAt time.Duration) {
	clock, startedAt := c.config.Clock, c.config.Now()
	clock.SetNow(startedAt)
	c.mutex.Lock()
	c.progress.markActive(startedAt)
	c.sampleDelay(startedAt)
	batchDuration := min(c.getDelay(Edit, startedAt), BusyDelay) / turnsPerDelay
	for {
		class, found := c.events.SelectClass()
		if !found || clock.Now()-startedAt+c.cpuGrants.turnCost >= max(class.getTurnDuration(), batchDuration) {
			break
		}
		next := c.popEvent(class)
		c.mutex.Unlock()
		// An event never sees a time before its arrival, or an RTT sample could be too low.
		clock.SetNow(next.postedAt)
		eventStartedAt := clock.Now()
		c.eventWait = eventStartedAt - next.postedAt
		next.run()
		c.eventWait = 0
		clock.SetNow(c.config.Now())
		c.mutex.Lock()
		c.progress.finishedAt.Store(int64(clock.Now()))
		if class == Edit {
			c.editsActiveUntil.Store(int64(clock.Now() + editActivityPeriod))
		}
		c.runDurations[class] += clock.Now() - eventStartedAt
		c.events.Charge(class, int64(clock.Now()-eventStartedAt))
	}
	c.mutex.Unlock()
	return startedAt
}

// GetEventWait returns how long the running event has waited in the queue. Only the event loop calls it.
func (c *Controller) GetEventWait() time.Duration { return c.eventWait }

func (c Class) getTurnDuration() time.Duration {
	if c <= Edit {
		return editTurnDuration
	}
	return otherTurnDuration
}
