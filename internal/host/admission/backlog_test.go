package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host/admission"
)

// measureLoad runs the loop for duration, and returns by how many cores used has grown.
func (l *testLoop) measureLoad(used *time.Duration, duration time.Duration) float64 {
	startedAt, earlierUse := l.now, *used
	l.runFor(duration, 0)
	return float64(*used-earlierUse) / float64(l.now-startedAt)
}

// startRepairs defers steps of the class Repair without end. As in a repair, the cost follows the step, in the class Control.
func (l *testLoop) startRepairs() (used *time.Duration) {
	const cost = time.Millisecond
	used = new(time.Duration)
	var step func()
	step = func() {
		l.Post(admission.Control, func() { l.now, *used = l.now+cost, *used+cost })
		l.Defer(admission.Repair, cost, step)
	}
	l.Defer(admission.Repair, cost, step)
	return used
}

func TestHeavyTenantKeepsAThirdOfANodeThatOtherWorkSaturates(t *testing.T) {
	for _, eventCost := range []time.Duration{time.Millisecond, 10 * time.Millisecond, 30 * time.Millisecond} {
		t.Run(fmt.Sprint(eventCost), func(t *testing.T) {
			loop := newTestLoop()
			loop.startTypist(typingTenant)
			loop.saturateClass(admission.Repair, 10, eventCost)
			loop.startOwnWork(20*time.Millisecond, 6*time.Millisecond, 30)
			used := loop.startFlood(floodingTenant, 1000)
			loop.runFor(3*time.Second, 0)
			require.Greater(t, loop.measureLoad(used, 10*time.Second), 0.33)
		})
	}
}

func TestLightTenantsDoNotReduceTheGuaranteeOfAHeavyOne(t *testing.T) {
	const lightTenantCount = 200
	loop := newTestLoop()
	for index := range admission.Tenant(lightTenantCount) {
		loop.startTypist(typingTenant + index)
	}
	loop.saturateClass(admission.Repair, 10, 10*time.Millisecond)
	used := loop.startFlood(floodingTenant, 1000)
	loop.runFor(3*time.Second, 0)
	require.Greater(t, loop.measureLoad(used, 10*time.Second), 0.33)
}

func TestRepairsYieldToWorkThatWaitsForItsShareButContinue(t *testing.T) {
	loop := newTestLoop()
	latencies, repairTime := loop.startTypist(typingTenant), loop.startRepairs()
	require.Greater(t, loop.measureLoad(repairTime, time.Second), 0.4, "cores of repairs before the flood")
	loop.startFlood(floodingTenant, 1000)
	loop.runFor(time.Second, 0)
	*latencies = nil
	require.InDelta(t, 0.05, loop.measureLoad(repairTime, 10*time.Second), 0.01, "cores of repairs during the flood")
	require.Less(t, countAbove(*latencies, 20*time.Millisecond), len(*latencies)/100)
	require.False(t, loop.IsBusy(), "the wait is no delay of other tenants")
}

func TestWaitForAShareDoesNotSlowDownBackgroundWork(t *testing.T) {
	loop := newTestLoop()
	loop.startTypist(typingTenant)
	loop.startFlood(floodingTenant, 1000)
	loop.runFor(3*time.Second, 0)
	require.GreaterOrEqual(t, loop.GetDelay(admission.Move), 10*time.Millisecond)
	require.Less(t, loop.GetInterval(admission.Background, time.Millisecond), 32*time.Millisecond)
}

func TestBacklogWithoutALimitStartsAtTheRateOfOneCore(t *testing.T) {
	const backlogCost, timerLateness = time.Second, 40 * time.Millisecond
	loop, startedCost := newTestLoop(), time.Duration(0)
	for range backlogCost / requestCost {
		// A session waits in two classes, and the first of these starts all its calls.
		loop.AwaitShare(floodingTenant, admission.Read, requestCost, func() {})
		loop.AwaitShare(floodingTenant, admission.Edit, requestCost, func() {
			loop.ChargeShare(floodingTenant, requestCost)
			startedCost += requestCost
		})
	}
	loop.runFor(backlogCost/2, timerLateness)
	require.InEpsilon(t, backlogCost/2, startedCost, 0.1)
	loop.runFor(backlogCost*6/10, timerLateness)
	require.True(t, loop.HasShare(floodingTenant))
}

func TestTenantWhoseCostsAreOverestimatedGetsHalfOfANodeWithSpareTime(t *testing.T) {
	loop, used := newTestLoop(), time.Duration(0)
	loop.startTypist(typingTenant)
	loop.startOwnWork(40*time.Millisecond, 12*time.Millisecond, 40)
	var submit func()
	submit = func() {
		loop.UseShare(floodingTenant, admission.Read, 2*requestCost, func() {
			loop.Post(admission.Control, func() {
				loop.now, used = loop.now+requestCost, used+requestCost
				submit()
			})
		})
	}
	for range 1000 {
		submit()
	}
	loop.runFor(10*time.Second, 0)
	require.Greater(t, loop.measureLoad(&used, 20*time.Second), 0.45)
}
