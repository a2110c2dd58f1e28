// Package eventloop runs a node's state machines on one goroutine, in turns.
package eventloop

import (
	"context"
	"errors"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/nonblocking"
)

const never = time.Duration(math.MaxInt64)

// ErrStopped is the result of a Call to a loop that has stopped.
var ErrStopped = errors.New("the event loop has stopped")

// Alarm is a timer that wakes the loop.
type Alarm interface{ Reset(delay time.Duration) }

// Loop is an event loop. Its methods are safe for concurrent use.
type Loop struct {
	// AnswerUnread is that of WatchdogConfig. It may be replaced before Run.
	AnswerUnread func(notice *wire.Frame)

	clock      *host.Clock
	startedAt  time.Time
	alarm      Alarm
	probe      *InputProbe
	watchdog   *Watchdog
	wakeup     chan struct{}
	stopped    chan struct{}
	admission  *admission.Controller
	isStopping atomic.Bool
}

// New returns a loop that queues events until Run.
func New[A Alarm](newAlarm func(onExpiry func()) A) *Loop {
	now := time.Now()
	l := &Loop{clock: host.NewClock(now), startedAt: now, wakeup: make(chan struct{}, 1), stopped: make(chan struct{})}
	l.alarm, l.admission = newAlarm(l.wake), admission.New(admission.Config{
		Clock: l.clock, Now: l.Now, Wake: l.wake, GetCPUTime: nonblocking.GetCPUTime, GetProcessorCount: func() int { return runtime.GOMAXPROCS(0) },
	})
	l.probe = NewInputProbe(newAlarm)
	l.AnswerUnread = func(*wire.Frame) {}
	l.watchdog = NewWatchdog(WatchdogConfig{
		Admission: l.admission, Now: l.Now, GetCPUTime: nonblocking.GetCPUTime,
		AnswerUnread: func(notice *wire.Frame) { l.AnswerUnread(notice) },
		AfterFunc: func(delay time.Duration, callback func()) func() {
			timer := time.AfterFunc(delay, callback)
			return func() { timer.Stop() }
		},
	}, newAlarm)
	return l
}

// Clock returns the clock of the state machines, for use on the loop.
func (l *Loop) Clock() *host.Clock { return l.clock }

// Now returns the current time on the scale of Clock.
func (l *Loop) Now() time.Duration { return time.Since(l.startedAt) }

// Admission returns the loop's scheduler, which takes its events.
func (l *Loop) Admission() *admission.Controller { return l.admission }

// Post queues an event of the class Control, and never blocks. The caller bounds its own unfinished events.
func (l *Loop) Post(event func()) { l.admission.Post(admission.Control, event) }

func (l *Loop) wake() {
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
}

// Run runs turns until Stop. A turn is beginTurn, the queued events, the due timers, and endTurn.
func (l *Loop) Run(beginTurn, endTurn func()) {
	defer close(l.stopped)
	alarmAt := never
	for {
		isStopping := l.isStopping.Load()
		beginTurn()
		inputDelay := l.probe.MeasureDelay(l.Now())
		l.admission.SetInputDelay(inputDelay)
		hasEvents := l.admission.RunTurn(endTurn)
		l.watchdog.HandleTurn(hasEvents, inputDelay)
		deadline, hasDeadline := l.clock.NextDeadline()
		if hasEvents {
			// Waiting for the alarm makes Go poll the network, which it does not while a goroutine is runnable.
			deadline, hasDeadline = l.clock.Now(), true
		} else if isStopping {
			return
		}
		// An alarm that expires early costs one empty turn, which is cheaper than a reset in each turn.
		if hasDeadline && (deadline < alarmAt || alarmAt <= l.clock.Now()) {
			alarmAt = deadline
			l.alarm.Reset(deadline - l.Now())
		}
		<-l.wakeup
	}
}

// Stop runs the queued events and waits for Run to return. Later events are discarded.
func (l *Loop) Stop() {
	l.admission.Close()
	l.isStopping.Store(true)
	l.wake()
	<-l.stopped
}

// Call runs start on the loop and waits for the result that it passes to done, then or later.
func Call[T any](ctx context.Context, loop *Loop, start func(done func(T))) (result T, err error) {
	results := make(chan T, 1)
	loop.Post(func() { start(func(value T) { results <- value }) })
	select {
	case result = <-results:
		return result, nil
	case <-loop.stopped:
		return result, ErrStopped
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

// Get returns the result of running read on the loop.
func Get[T any](ctx context.Context, loop *Loop, read func() T) (T, error) {
	return Call(ctx, loop, func(done func(T)) { done(read()) })
}
