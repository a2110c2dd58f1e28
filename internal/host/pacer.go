package host

import "time"

// Pacer runs queued steps in order at a bounded rate, and more slowly while the node is short of
// CPU. One failure concerns thousands of groups, and handling them in one turn would delay edits and
// keepalives until peers suspect this node too.
type Pacer struct {
	clock               *Clock
	timer               *Timer
	stepsPerMillisecond int
	getPause            func() time.Duration
	steps               []func()
	// stepCount steps have run since sliceStart.
	sliceStart time.Duration
	stepCount  int
}

// NewPacer returns an idle pacer. Its caller bounds the number of queued steps.
func (c *Clock) NewPacer(stepsPerMillisecond int) *Pacer {
	p := &Pacer{clock: c, stepsPerMillisecond: stepsPerMillisecond, getPause: func() time.Duration { return c.Backoff() / 4 }}
	p.timer = c.NewTimer(p.runSteps)
	return p
}

// NewBackgroundPacer is NewPacer for steps that no edit waits for. Clock.BackgroundPause lengthens
// each millisecond.
func (c *Clock) NewBackgroundPacer(stepsPerMillisecond int) *Pacer {
	p := c.NewPacer(stepsPerMillisecond)
	p.getPause = c.BackgroundPause
	return p
}

// Add queues step. It never runs before Add returns.
func (p *Pacer) Add(step func()) {
	p.steps = append(p.steps, step)
	if !p.timer.IsPending() {
		p.timer.Reset(0)
	}
}

func (p *Pacer) runSteps() {
	sliceDuration := time.Millisecond + p.getPause()
	if p.clock.now >= p.sliceStart+sliceDuration {
		p.sliceStart, p.stepCount = p.clock.now, 0
	}
	for ; len(p.steps) > 0 && p.stepCount < p.stepsPerMillisecond; p.stepCount++ {
		step := p.steps[0]
		p.steps[0], p.steps = nil, p.steps[1:]
		step()
	}
	if len(p.steps) > 0 {
		p.timer.Reset(p.sliceStart + sliceDuration - p.clock.now)
	}
}
