// Package eventloop runs a node's state machines on one goroutine, in turns.
package eventloop

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/host"
)

const (
	// maxTurnDuration bounds how long the first event of a turn waits for the flush.
	maxTurnDuration = 4 * time.Millisecond
	// A turn checks its duration after each slice of this many peer events and client events. Under
	// overload, work in progress so goes before new work, and peers do not wait long enough to
	// suspect the node.
	peerSliceSize, clientSliceSize = 16, 8
	// maxPeerEvents is the queue length at which PostBlocking waits.
	maxPeerEvents = 4096
	never         = time.Duration(math.MaxInt64)
)

// ErrStopped is the result of a Call to a loop that has stopped.
var ErrStopped = errors.New("the event loop has stopped")

// Alarm is a timer that wakes the loop.
type Alarm interface{ Reset(delay time.Duration) }

// Loop is an event loop. Its methods are safe for concurrent use.
type Loop struct {
	clock     *host.Clock
	startedAt time.Time
	alarm     Alarm
	wakeup    chan struct{}
	stopped   chan struct{}

	mutex                    sync.Mutex
	hasCapacity              sync.Cond
	clientEvents, peerEvents eventQueue
	isStopping               bool
}

// New returns a loop that queues events until Run.
func New[A Alarm](newAlarm func(onExpiry func()) A) *Loop {
	now := time.Now()
	l := &Loop{clock: host.NewClock(now), startedAt: now, wakeup: make(chan struct{}, 1), stopped: make(chan struct{})}
	l.hasCapacity.L, l.alarm = &l.mutex, newAlarm(l.wake)
	return l
}

// Clock returns the clock of the state machines, for use on the loop.
func (l *Loop) Clock() *host.Clock { return l.clock }

// Now returns the current time on the scale of Clock.
func (l *Loop) Now() time.Duration { return time.Since(l.startedAt) }

// Post queues a client's event and never blocks. The caller bounds its own unfinished events.
func (l *Loop) Post(event func()) { l.enqueue(&l.clientEvents, event, math.MaxInt) }

// PostBlocking queues an event from a peer, and waits while that queue is full. The loop itself must
// not call it.
func (l *Loop) PostBlocking(event func()) { l.enqueue(&l.peerEvents, event, maxPeerEvents) }

// PostUrgent is Post with the priority of a peer's event.
func (l *Loop) PostUrgent(event func()) { l.enqueue(&l.peerEvents, event, math.MaxInt) }

func (l *Loop) enqueue(queue *eventQueue, event func(), capacity int) {
	l.mutex.Lock()
	for queue.countEvents() >= capacity && !l.isStopping {
		l.hasCapacity.Wait()
	}
	wasEmpty := queue.countEvents() == 0
	if !l.isStopping {
		queue.events = append(queue.events, event)
	}
	l.mutex.Unlock()
	if wasEmpty {
		l.wake()
	}
}

// eventQueue is a FIFO queue that reuses its array.
type eventQueue struct {
	events []func()
	head   int
}

func (q *eventQueue) countEvents() int { return len(q.events) - q.head }

// moveEvents appends up to count events to batch and removes them from the queue.
func (q *eventQueue) moveEvents(batch []func(), count int) []func() {
	moved := q.events[q.head:][:min(count, q.countEvents())]
	batch = append(batch, moved...)
	clear(moved)
	if q.head += len(moved); q.head >= q.countEvents() {
		q.events, q.head = slices.Delete(q.events, 0, q.head), 0
	}
	return batch
}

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
		beginTurn()
		isDrained, isStopping := l.runEvents()
		l.clock.RunTimers()
		endTurn()
		deadline, hasDeadline := l.clock.NextDeadline()
		if !isDrained {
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

func (l *Loop) runEvents() (isDrained, isStopping bool) {
	var storage [peerSliceSize + clientSliceSize]func()
	for endAt := never; !isDrained && l.clock.Now() < endAt; {
		l.mutex.Lock()
		batch := l.clientEvents.moveEvents(l.peerEvents.moveEvents(storage[:0], peerSliceSize), clientSliceSize)
		isDrained, isStopping = l.peerEvents.countEvents()+l.clientEvents.countEvents() == 0, l.isStopping
		l.mutex.Unlock()
		l.hasCapacity.Broadcast()
		// The clock is read after the events are taken, or an RTT sample could be too low.
		l.clock.SetNow(l.Now())
		endAt = min(endAt, l.clock.Now()+maxTurnDuration)
		for _, event := range batch {
			event()
		}
	}
	return isDrained, isStopping
}

// Stop runs the queued events and waits for Run to return. Later events are discarded.
func (l *Loop) Stop() {
	l.mutex.Lock()
	l.isStopping = true
	l.mutex.Unlock()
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
