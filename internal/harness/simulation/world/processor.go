package world

import (
	"math"
	"slices"
	"time"
)

// timeSlice is how long Go lets a goroutine run while others wait.
const timeSlice = 10 * time.Millisecond

// processor is the one core of a boot. As in Go, goroutines run in the order in which they became
// runnable, each until it blocks or its time slice ends. The event loop is only one of them.
type processor struct {
	boot *boot
	// runnable starts with the goroutine that is running.
	runnable []*Goroutine
	// sliceUsed is how long that goroutine has run.
	sliceUsed time.Duration
	// isActive is set while runSteps is running or scheduled.
	isActive    bool
	isInAction  bool
	runCallback func()
}

// Goroutine is a sequence of steps that share a boot's CPU with its event loop, such as the reader of a
// connection. It stops while the process is paused, and ends with it.
type Goroutine struct {
	processor *processor
	steps     []step
}

type step struct {
	// cost is what remains, before the slowdown.
	cost   time.Duration
	action func()
}

// NewGoroutine returns an idle goroutine of the running node.
func (n *Node) NewGoroutine() *Goroutine { return &Goroutine{processor: &n.boot.processor} }

// SetCPUSlowdown makes the node's work take factor times as long as on one core of a server. With 0, it takes no time.
func (n *Node) SetCPUSlowdown(factor float64) { n.cpuSlowdown = factor }

// ScaleCost returns the time that work of cost takes on the node.
func (n *Node) ScaleCost(cost time.Duration) time.Duration {
	return time.Duration(math.Ceil(float64(cost) * n.cpuSlowdown))
}

// Run runs action after the goroutine's earlier steps and cost of CPU time. If CPU time is free and the process
// is not paused, that is before it returns. Steps that queue up share the cost of one wake-up.
func (g *Goroutine) Run(cost time.Duration, action func()) {
	p := g.processor
	b := p.boot
	switch {
	case !b.isAlive():
		return
	case b.node.cpuSlowdown == 0 && !b.isPaused && len(p.runnable) == 0:
		action()
		return
	case len(g.steps) == 0:
		cost += wakeUpCost
		p.runnable = append(p.runnable, g)
	}
	g.steps = append(g.steps, step{cost, action})
	p.activate()
}

func (p *processor) activate() {
	if !p.isActive {
		p.isActive = true
		p.boot.node.world.AfterFunc(0, p.runCallback)
	}
}

// runNext lets g follow the running goroutine, as Go does with a goroutine that another has woken.
func (p *processor) runNext(g *Goroutine) {
	if index := slices.Index(p.runnable, g); index > 1 {
		copy(p.runnable[2:], p.runnable[1:index])
		p.runnable[1] = g
	}
}

// resume continues after a pause, at once if no turn is in progress.
func (p *processor) resume() {
	if p.isActive || p.boot.node.world.runningLoop != nil {
		p.activate()
		return
	}
	p.isActive = true
	p.runSteps()
}

// runSteps runs the steps whose time has passed, and schedules itself for the next.
func (p *processor) runSteps() {
	b := p.boot
	for len(p.runnable) > 0 && b.isAlive() && !b.isPaused {
		g := p.runnable[0]
		switch next := &g.steps[0]; {
		case next.cost <= 0 || b.node.cpuSlowdown == 0:
			// The step stays queued during its action, so that a step which it adds needs no wake-up.
			p.isInAction = true
			next.action()
			p.isInAction = false
			if g.steps[0], g.steps = (step{}), g.steps[1:]; len(g.steps) == 0 {
				p.runnable, p.sliceUsed = p.runnable[1:], 0
			}
		case p.sliceUsed >= timeSlice:
			p.runnable, p.sliceUsed = append(p.runnable[1:], g), 0
		default:
			cost := min(next.cost, 1+time.Duration(float64(timeSlice-p.sliceUsed)/b.node.cpuSlowdown))
			duration := b.node.ScaleCost(cost)
			next.cost -= cost
			p.sliceUsed += duration
			if b.node.CPUTime += duration; g == &b.loop.goroutine {
				b.node.LoopCPUTime += duration
			}
			b.node.world.AfterFunc(duration, p.runCallback)
			return
		}
	}
	p.isActive = false
}
