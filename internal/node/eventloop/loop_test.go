package eventloop

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host/admission"
)

// testAlarm follows the clock of synctest.
type testAlarm struct{ timer *time.Timer }

func newTestAlarm(onExpiry func()) testAlarm { return testAlarm{time.AfterFunc(never, onExpiry)} }

func (a testAlarm) Reset(delay time.Duration) { a.timer.Reset(delay) }

func startLoop() *Loop {
	loop := New(newTestAlarm)
	go loop.Run(func() {}, func() {})
	return loop
}

func TestTimersRunAtTheirDeadlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, fired := startLoop(), make(chan time.Duration, 1)
		defer loop.Stop()
		timer := loop.Clock().NewTimer(func() { fired <- loop.Now() })
		for _, delays := range [][]time.Duration{{time.Second}, {time.Hour, time.Second}, {time.Second, time.Minute}, {0}} {
			startedAt := loop.Now()
			for _, delay := range delays {
				loop.Post(func() { timer.Reset(delay) })
				synctest.Wait()
			}
			require.Equal(t, delays[len(delays)-1], <-fired-startedAt)
		}
	})
}

func TestEventsRunInOrderInBoundedTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := New(newTestAlarm)
		var order, turnSizes []int
		const eventCount = 8192
		for index := range eventCount {
			loop.Post(func() {
				time.Sleep(time.Millisecond)
				order = append(order, index)
				turnSizes[len(turnSizes)-1]++
			})
		}

		go loop.Run(func() { turnSizes = append(turnSizes, 0) }, func() {})
		time.Sleep(time.Minute)
		loop.Stop()
		require.Len(t, order, eventCount)
		require.True(t, slices.IsSorted(order))
		// The events wait for seconds, so the turns have their greatest duration.
		require.Equal(t, 25, slices.Max(turnSizes))
	})
}

func TestCallEndsWithItsResultItsContextOrTheLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := startLoop()
		replyLater := func(done func(int)) { loop.Clock().AfterFunc(time.Minute, func() { done(7) }) }
		result, err := Call(t.Context(), loop, replyLater)
		require.NoError(t, err)
		require.Equal(t, 7, result)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = Call(ctx, loop, replyLater)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		loop.Stop()
		_, err = Call(t.Context(), loop, replyLater)
		require.ErrorIs(t, err, ErrStopped)
	})
}

func TestLoopIsBusyWhileItsInputWaitsForThePoller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := New(func(onExpiry func()) testAlarm {
			return newTestAlarm(func() { time.AfterFunc(2*admission.BusyDelay, onExpiry) })
		})
		go loop.Run(func() {}, func() {})
		defer loop.Stop()
		for range 2000 {
			loop.Post(func() {})
			time.Sleep(time.Millisecond)
		}
		require.True(t, loop.Admission().IsBusy())
	})
}
