package eventloop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/node/eventloop"
)

type immediateAlarm func()

func (a immediateAlarm) Reset(time.Duration) { a() }

func TestOnlyAWaitForTheKernelExcusesAStall(t *testing.T) {
	for name, testCase := range map[string]struct {
		lateness   time.Duration
		cpuPercent int
		isHung     bool
	}{
		"blocked":  {0, 0, true},
		"spinning": {20 * time.Millisecond, 100, true},
		"starved":  {20 * time.Millisecond, 10, false},
	} {
		clock := host.NewClock(time.Time{})
		controller := admission.New(admission.Config{Clock: clock, Now: clock.Now, Wake: func() {}})
		controller.Post(admission.Control, func() {})
		eventloop.NewWatchdog(eventloop.WatchdogConfig{
			Admission: controller, Now: clock.Now,
			GetCPUTime: func() time.Duration { return clock.Now() / 100 * time.Duration(testCase.cpuPercent) },
			AfterFunc: func(delay time.Duration, callback func()) func() {
				return clock.AfterFunc(delay+testCase.lateness, callback).Stop
			},
		}, func(onExpiry func()) immediateAlarm { return onExpiry }).HandleTurn(true, 0)
		for clock.Now() < time.Second {
			clock.SetNow(clock.Now() + time.Millisecond)
			clock.RunTimers()
		}
		require.Equal(t, testCase.isHung, controller.GetStallDuration() >= timeouts.BusySuspicion, name)
	}
}

func TestIdleProcessThatWaitsForTheKernelIsCheckedRarelyUntilItHasWork(t *testing.T) {
	const lateness = 10 * time.Millisecond
	clock, checkCount := host.NewClock(time.Time{}), 0
	controller := admission.New(admission.Config{Clock: clock, Now: clock.Now, Wake: func() {}})
	controller.RunTurn(func() {})
	watchdog := eventloop.NewWatchdog(eventloop.WatchdogConfig{
		Admission: controller, Now: clock.Now,
		GetCPUTime: func() time.Duration {
			checkCount++
			return 0
		},
		AfterFunc: func(delay time.Duration, callback func()) func() {
			return clock.AfterFunc(delay+lateness, callback).Stop
		},
	}, func(onExpiry func()) immediateAlarm { return onExpiry })
	countChecks := func(duration time.Duration) int {
		checkCount = 0
		watchdog.HandleTurn(true, 0)
		for end := clock.Now() + duration; clock.Now() < end; clock.RunTimers() {
			clock.SetNow(clock.Now() + time.Millisecond)
		}
		return checkCount
	}
	require.InDelta(t, 25, countChecks(10*time.Second), 3)
	controller.Post(admission.Control, func() {})
	require.InDelta(t, 17, countChecks(time.Second), 2)
	require.Less(t, controller.GetStallDuration(), timeouts.BusySuspicion)
}
