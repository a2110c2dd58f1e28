package admission

import "time"

const (
	// startsPerDelay requests of each class may start in the time for which one step of admitted work waits.
	startsPerDelay = 128
	// minStartDelay bounds the requests that start before the delay shows their cost.
	minStartDelay = 2 * time.Millisecond
	// maxRetryDelay leaves a client, which waits up to twice as long, two retries within the 10 s of P5.
	maxRetryDelay = 2 * MaxDelay
)

// waitingStart is a request that PaceStart holds.
type waitingStart struct {
	start    func() (hasStarted bool)
	postedAt time.Duration
}

// PaceStart calls start, which begins a user's request, now or as soon as the node has the capacity to
// finish it. start returns false if it has dropped the request instead. Only an event calls PaceStart, and
// its poster bounds the unfinished requests.
//
// The event that starts a request is a hundredth of its cost. The rest comes with replies and timers, which
// have priority, so the queue alone would start far more requests than can finish before their timeout. By
// Little's law, this pace keeps startsPerDelay of them waiting for the CPU at each step, however slow the CPU
// is. Unlike a limit on unfinished requests, it does not count those that wait for the network or a failure.
func (c *Controller) PaceStart(class Class, start func() (hasStarted bool)) {
	now := c.config.Clock.Now()
	// Only the loop changes c.starts, so it reads it without the mutex.
	isFirst := c.starts.Len(class) == 0
	if isFirst && c.takeStart(class, start) {
		return
	}
	c.mutex.Lock()
	c.starts.Push(class, waitingStart{start, now - c.eventWait})
	c.mutex.Unlock()
	if isFirst {
		c.scheduleStarts(class)
	}
}

// startTokens is a token bucket of startsPerDelay tokens.
type startTokens struct {
	usedCount float64
	updatedAt time.Duration
}

// takeStart calls start if class has a token.
func (c *Controller) takeStart(class Class, start func() (hasStarted bool)) (hadToken bool) {
	tokens, now := &c.startTokens[class], c.config.Clock.Now()
	if tokens.usedCount >= startsPerDelay {
		tokens.usedCount, tokens.updatedAt = max(0, tokens.usedCount-float64(now-tokens.updatedAt)/float64(c.getStartInterval())), now
	}
	if tokens.usedCount >= startsPerDelay {
		return false
	}
	if start() {
		tokens.usedCount++
	}
	return true
}

func (c *Controller) getStartInterval() time.Duration {
	return max(c.GetDelay(Control), minStartDelay) / startsPerDelay
}

func (c *Controller) scheduleStarts(class Class) {
	c.config.Clock.Schedule(max(c.getStartInterval(), otherTurnDuration), func() {
		for c.starts.Len(class) > 0 && c.takeStart(class, c.starts.Peek(class).start) {
			c.mutex.Lock()
			c.starts.Pop(class)
			c.mutex.Unlock()
		}
		if c.starts.Len(class) > 0 {
			c.scheduleStarts(class)
		}
	})
}

// scheduleRetry returns the delay after which a refused read should return, so that such reads arrive no faster than they can
// start. A refusal costs a sixth of a creation, so the retries of a crowd would take the CPU from the admitted requests.
func (c *Controller) scheduleRetry(now time.Duration) time.Duration {
	c.lastRetryAt = min(max(c.lastRetryAt, now)+max(c.getDelay(Control, now), minStartDelay)/startsPerDelay, now+maxRetryDelay)
	return c.lastRetryAt - now
}

// getStartWait returns how long PaceStart holds reads: the age of the oldest, or the wait that their number
// predicts for the next. The edits that it holds are no delay, because the edits of open sessions pass them.
func (c *Controller) getStartWait(class Class, now time.Duration) time.Duration {
	if class != Read {
		return 0
	}
	return c.predictStartWait(class, now)
}

// GetStartWait returns how long PaceStart would hold the next request of class.
func (c *Controller) GetStartWait(class Class) time.Duration {
	now := c.config.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.predictStartWait(class, now)
}

func (c *Controller) predictStartWait(class Class, now time.Duration) time.Duration {
	if c.starts.Len(class) == 0 {
		return 0
	}
	predicted := time.Duration(c.starts.Len(class)) * max(c.meanDelay.getValue(now), minStartDelay) / startsPerDelay
	return max(predicted, now-c.starts.Peek(class).postedAt)
}
