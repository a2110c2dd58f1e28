// Package capacitytest provides the admission.Controller of a gateway that runs without a node.
package capacitytest

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

// Loop runs the events of its Gate, and has a goroutine only while there are any. Its clock advances only
// on request, so a slow machine never makes it busy.
type Loop struct {
	*capacity.Gate
	now atomic.Int64
	// mutex is held during a turn and during a stall.
	mutex sync.Mutex
}

// NewLoop returns an idle loop with no limit on memory.
func NewLoop() *Loop {
	loop := &Loop{}
	loop.Gate = capacity.NewGate(admission.New(admission.Config{
		Clock: host.NewClock(time.Time{}), Now: loop.Now, Wake: func() { go loop.runTurns() },
	}))
	return loop
}

// Now returns the time of the loop's clock.
func (l *Loop) Now() time.Duration { return time.Duration(l.now.Load()) }

// AdvanceClock moves the loop's clock forward.
func (l *Loop) AdvanceClock(duration time.Duration) { l.now.Add(int64(duration)) }

// Stall runs no event until resume is called. Meanwhile a read has waited for duration.
func (l *Loop) Stall(duration time.Duration) (resume func()) {
	l.mutex.Lock()
	resumed := make(chan struct{})
	l.Post(admission.Read, func() { close(resumed) })
	l.AdvanceClock(duration)
	return sync.OnceFunc(func() {
		l.mutex.Unlock()
		<-resumed
	})
}

func (l *Loop) runTurns() {
	for hasEvents := true; hasEvents; {
		l.mutex.Lock()
		hasEvents = l.RunTurn(func() {})
		l.mutex.Unlock()
	}
}
