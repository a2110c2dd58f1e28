package admission

import "time"

const (
	// sliceCost is the cost of the deferred steps of one class that run together.
	sliceCost = time.Millisecond
	// halfSpeedDelay is the delay at which deferred work of the class Control runs at half speed. Each
	// later class yields at half the delay of the one before it.
	halfSpeedDelay = 4 * time.Millisecond
	// maxSlowdown gives each class its minimum share of a node that is always short of CPU.
	maxSlowdown = 64
	// maxPauseStep is how often a pause is computed again, because the delay that determines it changes.
	maxPauseStep = 250 * time.Millisecond
	// editActivityPeriod is how long after an edit the node expects another.
	editActivityPeriod = 2 * time.Second
)

// pacer holds the deferred steps of one class. Its timer is pending while it has steps.
type pacer struct {
	steps []deferredStep
	// Steps that cost usedCost have run since sliceStartedAt.
	sliceStartedAt, usedCost time.Duration
}

type deferredStep struct {
	run  func()
	cost time.Duration
}

// GetInterval returns the time from the start of one step of the node's own work to the start of the
// next, if each costs the node cost of CPU. That is cost on an idle node, and grows with the delay.
//
// Work that uses all the CPU delays each hop of an edit by less than the delay can measure, but by several
// milliseconds in all. While the node has edits, repairs therefore get half of it at most, moves a third
// and background work a quarter.
func (c *Controller) GetInterval(class Class, cost time.Duration) time.Duration {
	slowdown := 1 + float64(class.getCostFactor())*float64(c.GetDelay(class))/float64(halfSpeedDelay)
	if class >= Repair && c.config.Now() < time.Duration(c.editsActiveUntil.Load()) {
		slowdown = max(slowdown, float64(2+class-Repair))
	}
	slowdown = min(slowdown, maxSlowdown)
	if class >= Repair {
		// Nearly every step sends messages. One slice in each delay lets the queue drain, however slow the link is.
		slowdown = max(slowdown, float64(c.GetLinkDelay())/float64(sliceCost))
	}
	return time.Duration(float64(cost) * slowdown)
}

// Defer runs the steps of each class in order, at the pace of GetInterval, and never before it returns.
// Only the event loop calls it, and the caller bounds the number of its steps.
//
// One failure concerns thousands of groups. The step for a group is cheap, because it only sends a
// message, and most of its cost comes with the replies. Post would start all the steps before the first
// reply arrives, so cost is an estimate that includes the replies, and is charged in advance.
func (c *Controller) Defer(class Class, cost time.Duration, step func()) {
	p := &c.pacers[class]
	if p.steps = append(p.steps, deferredStep{step, cost}); len(p.steps) == 1 {
		c.config.Clock.Schedule(0, func() { c.runSteps(class) })
	}
}

func (c *Controller) runSteps(class Class) {
	p, now := &c.pacers[class], c.config.Clock.Now()
	if now >= p.sliceStartedAt+c.GetInterval(class, p.usedCost) {
		p.sliceStartedAt, p.usedCost = now, 0
	}
	for len(p.steps) > 0 && p.usedCost < sliceCost {
		// The step stays queued while it runs, so that one which defers another starts no second timer.
		p.usedCost += p.steps[0].cost
		p.steps[0].run()
		p.steps[0], p.steps = deferredStep{}, p.steps[1:]
	}
	if len(p.steps) > 0 {
		remaining := p.sliceStartedAt + c.GetInterval(class, p.usedCost) - now
		c.config.Clock.Schedule(min(max(remaining, time.Microsecond), maxPauseStep), func() { c.runSteps(class) })
	}
}
