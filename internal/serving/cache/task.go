package cache

import (
	"time"

	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// stepInterval is the mean time between the steps of all tasks on a busy node. It is several times their cost.
	stepInterval = 4 * time.Millisecond
	// stepGrowth bounds the queued events of a task for each step that it has run, because its surplus events are wasted.
	stepGrowth = 4
)

// taskGroup holds the tasks of one node, which share one number of queued events. Their events are part of the delay that
// determines that number, so it would grow without bound if each task had its own.
type taskGroup struct {
	controller *admission.Controller
	// activeCount tasks have a queued event.
	activeCount int
}

// getEventLimit falls again above admission.MaxDelay. The node then admits no reads, so the tasks themselves fill the queue.
func (g *taskGroup) getEventLimit() int {
	fraction := float64(g.controller.GetDelay(admission.Read)) / float64(admission.MaxDelay)
	return int(min(fraction, 1/fraction) * float64(admission.MaxDelay/stepInterval))
}

// task runs long work as short events. It queues several while reads wait for the event loop. With only one,
// each of its hundreds of steps would wait as long as a whole new read.
type task struct {
	group *taskGroup
	// step calls schedule if it leaves work.
	step                   func()
	isDue                  bool
	queuedCount, stepCount int
}

// schedule makes step run once more, in a later event.
func (t *task) schedule() {
	t.isDue = true
	g := t.group
	if t.queuedCount == 0 {
		g.activeCount++
	}
	for limit := min(stepGrowth*t.stepCount, g.getEventLimit()/g.activeCount); t.queuedCount <= limit; t.queuedCount++ {
		g.controller.Post(admission.Read, t.runEvent)
	}
}

func (t *task) runEvent() {
	if t.queuedCount--; t.queuedCount == 0 {
		t.group.activeCount--
	}
	if t.isDue {
		t.isDue = false
		t.stepCount++
		t.step()
	}
	if !t.isDue {
		t.stepCount = 0
	}
}
