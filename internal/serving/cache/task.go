package cache

import (
	"time"

	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// stepInterval is the mean time between the steps of a task on a busy node. It is several times their cost.
	stepInterval = 4 * time.Millisecond
	// stepGrowth bounds the queued events of a task for each step that it has run, because its surplus events are wasted.
	stepGrowth = 4
)

// task runs long work as short events. It queues several while reads wait for the event loop. With only one,
// each of its hundreds of steps would wait as long as a whole new read.
type task struct {
	controller *admission.Controller
	// step calls schedule if it leaves work.
	step                   func()
	isDue                  bool
	queuedCount, stepCount int
}

// schedule makes step run once more, in a later event.
func (t *task) schedule() {
	t.isDue = true
	for limit := min(stepGrowth*t.stepCount, int(t.controller.GetDelay(admission.Read)/stepInterval)); t.queuedCount <= limit; t.queuedCount++ {
		t.controller.Post(admission.Read, t.runEvent)
	}
}

func (t *task) runEvent() {
	if t.queuedCount--; t.isDue {
		t.isDue = false
		t.stepCount++
		t.step()
	}
	if !t.isDue {
		t.stepCount = 0
	}
}
