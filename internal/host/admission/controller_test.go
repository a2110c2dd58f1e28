package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

// testLoop is an event loop on virtual time.
type testLoop struct {
	*admission.Controller
	clock *host.Clock
	now   time.Duration
	// unusedTime is the part of now in which the loop was idle or paused.
	unusedTime time.Duration
}

func newTestLoop() *testLoop {
	l := &testLoop{clock: host.NewClock(time.Time{})}
	l.Controller = admission.New(admission.Config{
		Clock: l.clock, Now: func() time.Duration { return l.now }, Wake: func() {},
		GetCPUTime: func() time.Duration { return l.now - l.unusedTime }, GetProcessorCount: func() int { return 1 },
	})
	return l
}

// runFor runs turns for duration, and each timer lateness after its deadline.
func (l *testLoop) runFor(duration, lateness time.Duration) {
	for endAt := l.now + duration; l.now < endAt; {
		if l.RunTurn(func() {}) {
			continue
		}
		if deadline, found := l.clock.NextDeadline(); found {
			l.pauseFor(max(0, deadline+lateness-l.now))
		} else {
			l.pauseFor(endAt - l.now)
			l.clock.SetNow(endAt)
		}
	}
}

func (l *testLoop) pauseFor(duration time.Duration) {
	l.now, l.unusedTime = l.now+duration, l.unusedTime+duration
}

// saturateClass keeps eventCount events of class queued, and returns the CPU time that they have used.
func (l *testLoop) saturateClass(class admission.Class, eventCount int, cost time.Duration) *time.Duration {
	var used time.Duration
	var event func()
	event = func() {
		l.now, used = l.now+cost, used+cost
		l.Post(class, event)
	}
	for range eventCount {
		l.Post(class, event)
	}
	return &used
}

func (l *testLoop) isAdmitted(class admission.Class, sizeBytes int) bool {
	_, isAdmitted := l.Admit(class, sizeBytes)
	return isAdmitted
}

func TestEachClassGetsHalfTheTimeOfTheClassBeforeIt(t *testing.T) {
	loop := newTestLoop()
	var used [admission.ClassCount]*time.Duration
	for class := range admission.ClassCount {
		used[class] = loop.saturateClass(class, 2, time.Duration(1+20*int(class))*10*time.Microsecond)
	}
	loop.runFor(10*time.Second, 0)
	for class := admission.Edit; class < admission.ClassCount; class++ {
		require.InEpsilon(t, *used[class-1]/2, *used[class], 0.05, "class %s", class)
	}
}

func TestBurstOfEditsOvertakesReadsAndIsFlushedSoon(t *testing.T) {
	loop := newTestLoop()
	readTime := loop.saturateClass(admission.Read, 1000, 100*time.Microsecond)
	loop.runFor(time.Second, 0)

	startedAt := loop.now
	loop.RunTurn(func() {})
	require.LessOrEqual(t, loop.now-startedAt, 500*time.Microsecond, "a turn of reads")

	editCount, earlierReadTime := 0, *readTime
	for range 20 {
		loop.Post(admission.Edit, func() { loop.now, editCount = loop.now+100*time.Microsecond, editCount+1 })
	}
	loop.RunTurn(func() {})
	require.Equal(t, 20, editCount)
	require.Equal(t, earlierReadTime, *readTime)
}

func TestOnlyTheClassWithALongQueueIsRefused(t *testing.T) {
	loop := newTestLoop()
	for range 3000 {
		loop.Post(admission.Read, func() { loop.now += time.Millisecond })
	}
	loop.runFor(admission.MaxDelay/2, 0)
	require.True(t, loop.IsBusy())
	require.True(t, loop.isAdmitted(admission.Read, 0))

	loop.runFor(admission.MaxDelay, 0)
	retryAfter, isAdmitted := loop.Admit(admission.Read, 0)
	require.False(t, isAdmitted)
	require.Equal(t, admission.MaxDelay, retryAfter)
	require.True(t, loop.isAdmitted(admission.Edit, 0))

	loop.runFor(2*time.Second, 0)
	require.False(t, loop.IsBusy())
	require.True(t, loop.isAdmitted(admission.Read, 0))
}

func TestLateTimersMakeANodeBusyButOnePauseDoesNot(t *testing.T) {
	loop := newTestLoop()
	var timer *host.Timer
	timer = loop.clock.AfterFunc(time.Millisecond, func() { timer.Reset(time.Millisecond) })
	loop.now += time.Minute
	loop.runFor(time.Millisecond, 0)
	require.False(t, loop.IsBusy())

	loop.runFor(2*time.Second, 3*admission.BusyDelay/2)
	loop.RunTurn(func() {})
	require.True(t, loop.IsBusy())

	loop.runFor(time.Second, 0)
	require.False(t, loop.IsBusy())
}

func TestStallDurationCountsOnlyTimeWithoutProgress(t *testing.T) {
	loop := newTestLoop()
	loop.runFor(time.Minute, 0)
	require.Zero(t, loop.GetStallDuration())

	loop.saturateClass(admission.Edit, 5000, time.Millisecond)
	require.Zero(t, loop.GetStallDuration())
	loop.runFor(10*time.Second, 0)
	require.Zero(t, loop.GetStallDuration())

	loop.now += time.Second
	require.Equal(t, time.Second, loop.GetStallDuration())
}

func TestDeferredStepsYieldInOrderOfClassAndNeverStop(t *testing.T) {
	countSteps := func(class admission.Class, editCount int) (stepCount int) {
		loop := newTestLoop()
		loop.saturateClass(admission.Edit, editCount, 100*time.Microsecond)
		loop.runFor(3*time.Second, 0)
		for index := range 10_000 {
			loop.Defer(class, 250*time.Microsecond, func() {
				require.Equal(t, stepCount, index)
				stepCount++
			})
		}
		require.Zero(t, stepCount)
		loop.runFor(time.Second, 0)
		return stepCount
	}
	require.Equal(t, 4000, countSteps(admission.Background, 0))
	require.Greater(t, countSteps(admission.Repair, 50), 2*countSteps(admission.Background, 50))
	require.InDelta(t, 55, countSteps(admission.Background, 20_000), 10)
}

func TestMemoryRunsOutForLaterClassesFirst(t *testing.T) {
	const capacityBytes = 64 << 20
	loop := newTestLoop()
	loop.SetMemory(capacityBytes, 20<<20)
	fillClass := func(class admission.Class) (megabytes int) {
		for loop.isAdmitted(class, 1<<20) {
			megabytes++
		}
		return megabytes
	}
	require.Equal(t, 36, fillClass(admission.Read))
	require.Equal(t, 1, fillClass(admission.Background), "the minimum share")
	require.Equal(t, 3, fillClass(admission.Edit))
	require.True(t, loop.isAdmitted(admission.Control, 1<<20))

	loop.SetMemory(capacityBytes, 61<<20)
	loop.Release(admission.Read, 36<<20)
	require.Equal(t, 31, fillClass(admission.Read), "a measurement counts no reserved byte twice")
}

func TestFullNodeAdmitsOnlyEdits(t *testing.T) {
	loop := newTestLoop()
	loop.SetMemory(64<<20, 0)
	require.True(t, loop.isAdmitted(admission.Read, 128<<20), "a request above the capacity")
	require.False(t, loop.isAdmitted(admission.Repair, 1))
	require.True(t, loop.isAdmitted(admission.Edit, 1))
	require.False(t, loop.IsOverloaded(), "no user waits for a repair")

	require.False(t, loop.isAdmitted(admission.Read, 1))
	require.True(t, loop.IsOverloaded())
	loop.runFor(admission.MaxDelay, 0)
	require.False(t, loop.IsOverloaded())
}

func TestStepsOfMovesShareOneMinimumOnAFullNode(t *testing.T) {
	loop := newTestLoop()
	loop.SetMemory(64<<20, 80<<20)
	require.True(t, loop.TryReserveMoveStep(admission.Move, 512<<10))
	_, isAdmitted := loop.AdmitMoveStep(admission.Read, 512<<10)
	require.True(t, isAdmitted)
	require.False(t, loop.TryReserveMoveStep(admission.Repair, 1))
	loop.Release(admission.Repair, 1<<20)
	require.True(t, loop.TryReserveMoveStep(admission.Repair, 1))
}

func TestFullNodeReservesOneIndexAtATime(t *testing.T) {
	const indexBytes = 8 << 20
	loop := newTestLoop()
	loop.SetMemory(64<<20, 80<<20)
	loop.Reserve(admission.Edit, 4<<20)
	require.True(t, loop.TryReserveIndex(indexBytes))
	require.False(t, loop.TryReserveIndex(indexBytes))
	loop.ReleaseIndex(indexBytes)
	require.Equal(t, 4<<20, loop.GetReservedBytes(admission.Edit))
	require.True(t, loop.TryReserveIndex(indexBytes))
}

func TestStepsExcuseALongEventForALimitedTime(t *testing.T) {
	l := newTestLoop()
	runSteps := func(duration time.Duration) {
		for range duration / time.Millisecond {
			l.now += time.Millisecond
			l.NoteStep()
		}
	}
	var stalls []time.Duration
	l.Post(admission.Control, func() {
		for range 2 {
			runSteps(6 * time.Second)
			stalls = append(stalls, l.GetStallDuration().Truncate(100*time.Millisecond))
		}
	})
	l.RunTurn(func() {})
	require.Equal(t, []time.Duration{0, 12 * time.Second}, stalls)
}

func TestDeferredWorkLeavesHeadroomOnlyWhileTheNodeHasEdits(t *testing.T) {
	loop := newTestLoop()
	loop.Post(admission.Edit, func() {})
	loop.runFor(time.Second, 0)
	require.Equal(t, time.Millisecond, loop.GetInterval(admission.Read, time.Millisecond))
	require.Equal(t, 2*time.Millisecond, loop.GetInterval(admission.Repair, time.Millisecond))
	require.Equal(t, 4*time.Millisecond, loop.GetInterval(admission.Background, time.Millisecond))
	loop.runFor(2*time.Second, 0)
	require.Equal(t, time.Millisecond, loop.GetInterval(admission.Background, time.Millisecond))
}

func TestEndOfATurnCountsTowardTheShareOfControl(t *testing.T) {
	loop := newTestLoop()
	controlTime := loop.saturateClass(admission.Control, 1, time.Millisecond)
	readTime := loop.saturateClass(admission.Read, 10, time.Millisecond)
	var flushTime time.Duration
	for loop.now < 10*time.Second {
		loop.RunTurn(func() { loop.now, flushTime = loop.now+2*time.Millisecond, flushTime+2*time.Millisecond })
	}
	require.InEpsilon(t, (*controlTime+flushTime)/4, *readTime, 0.05)
}

func TestRetriesOfManyRefusedReadsAreSpread(t *testing.T) {
	loop := newTestLoop()
	loop.Post(admission.Control, func() {})
	loop.now += admission.MaxDelay
	var hints []time.Duration
	for range 1000 {
		retryAfter, isAdmitted := loop.Admit(admission.Read, 0)
		require.False(t, isAdmitted)
		hints = append(hints, retryAfter)
	}
	require.IsNonDecreasing(t, hints)
	require.Equal(t, admission.MaxDelay, hints[0])
	require.Equal(t, 2*admission.MaxDelay, hints[len(hints)-1])
	retryAfter, _ := loop.AdmitStarted(admission.Read, 0)
	require.Equal(t, admission.MaxDelay, retryAfter, "a peer's request has a deadline")
}
