package host

import "time"

// NextTurnDelay is not 0, which would run a timer in the current turn.
const NextTurnDelay = time.Microsecond

// Clock is a monotonic clock with timers. It moves only when the event loop sets it.
type Clock struct {
	now         time.Duration
	wallStart   time.Time
	agreedStart time.Time
	timers      timerHeap
	sequence    uint64
}

// NewClock returns a clock at time 0, which corresponds to wallStart.
func NewClock(wallStart time.Time) *Clock {
	return &Clock{wallStart: wallStart, agreedStart: wallStart}
}

// Now returns the time since the node started.
func (c *Clock) Now() time.Duration { return c.now }

// WallTime returns the calendar time. It may be skewed, so only heuristics use it (I1).
func (c *Clock) WallTime() time.Time { return c.wallStart.Add(c.now) }

// SetWallTime steps the calendar time and leaves Now and the timers unchanged.
func (c *Clock) SetWallTime(wallTime time.Time) { c.wallStart = wallTime.Add(-c.now) }

// AgreedTime returns the calendar time that other sites have confirmed, or else that of the start. A step of WallTime does not change it.
// Stored times that never decrease use it, because one time in the future would hold back all later ones.
func (c *Clock) AgreedTime() time.Time { return c.agreedStart.Add(c.now) }

// SetAgreedTime steps AgreedTime.
func (c *Clock) SetAgreedTime(agreedTime time.Time) { c.agreedStart = agreedTime.Add(-c.now) }

// SetNow moves the clock forward to now. It runs no timer.
func (c *Clock) SetNow(now time.Duration) { c.now = max(c.now, now) }

// RunTimers runs every timer that is due, in deadline order and then in scheduling order.
func (c *Clock) RunTimers() {
	for len(c.timers) > 0 && c.timers[0].deadline <= c.now {
		timer := c.timers[0].timer
		c.timers.removeTimer(0)
		timer.callback()
	}
}

// NextDeadline returns the earliest deadline, or false if no timer is pending.
func (c *Clock) NextDeadline() (time.Duration, bool) {
	if len(c.timers) == 0 {
		return 0, false
	}
	return c.timers[0].deadline, true
}

// NewTimer returns a stopped timer.
func (c *Clock) NewTimer(callback func()) *Timer {
	return &Timer{clock: c, callback: callback, heapIndex: -1}
}

// AfterFunc runs callback after delay.
func (c *Clock) AfterFunc(delay time.Duration, callback func()) *Timer {
	timer := c.NewTimer(callback)
	timer.Reset(delay)
	return timer
}

// Schedule is AfterFunc for a callback that is never cancelled.
func (c *Clock) Schedule(delay time.Duration, callback func()) { c.AfterFunc(delay, callback) }

// Timer runs a callback once for each time that it is scheduled.
type Timer struct {
	clock     *Clock
	callback  func()
	deadline  time.Duration
	heapIndex int
}

// IsPending reports whether the timer is scheduled. A nil timer is not.
func (t *Timer) IsPending() bool { return t != nil && t.heapIndex >= 0 }

// Stop cancels the timer if it is pending.
func (t *Timer) Stop() {
	if t.IsPending() {
		t.clock.timers.removeTimer(t.heapIndex)
	}
}

// Reset schedules the timer to run after delay, replacing any earlier schedule.
func (t *Timer) Reset(delay time.Duration) {
	t.Stop()
	t.clock.sequence++
	t.deadline = t.clock.now + delay
	t.clock.timers.addTimer(scheduledTimer{t.deadline, t.clock.sequence, t})
}

// RunWithin schedules the timer to run after delay, unless it is already due sooner.
func (t *Timer) RunWithin(delay time.Duration) {
	if !t.IsPending() || t.deadline > t.clock.now+delay {
		t.Reset(delay)
	}
}
