package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host/admission"
)

func TestRequestsStartNoFasterThanTheyFinish(t *testing.T) {
	for _, stepCost := range []time.Duration{20 * time.Microsecond, 100 * time.Microsecond, 500 * time.Microsecond} {
		const stepCount, duration = 4, 10 * time.Second
		loop, finishedCount, maxLatency := newTestLoop(), 0, time.Duration(0)
		var runSteps func(startedAt time.Duration, remainingCount int)
		runSteps = func(startedAt time.Duration, remainingCount int) {
			if remainingCount == 0 {
				finishedCount, maxLatency = finishedCount+1, max(maxLatency, loop.now-startedAt)
				return
			}
			loop.Post(admission.Control, func() {
				loop.now += stepCost
				runSteps(startedAt, remainingCount-1)
			})
		}
		capacity := int(duration / (stepCount * stepCost))
		for range 2 * capacity {
			loop.Post(admission.Read, func() {
				loop.PaceStart(admission.Read, func() bool {
					runSteps(loop.now, stepCount)
					return true
				})
			})
		}
		loop.runFor(duration, 0)
		require.Greater(t, finishedCount, capacity*9/10, "steps of %v", stepCost)
		require.Less(t, maxLatency, 2*time.Second, "steps of %v", stepCost)
		require.False(t, loop.isAdmitted(admission.Read, 0), "reads that wait to start are a delay")
		require.True(t, loop.isAdmitted(admission.Edit, 0))
	}
}

func TestBurstIsRefusedAsSoonAsItsLengthPredictsALongWait(t *testing.T) {
	loop := newTestLoop()
	for range 100_000 {
		loop.Post(admission.Read, func() { loop.PaceStart(admission.Read, func() bool { return true }) })
	}
	loop.RunTurn(func() {})
	require.False(t, loop.isAdmitted(admission.Read, 0))
}

func TestWaitOfClientInputMakesTheNodeBusyAndRefusesNothing(t *testing.T) {
	loop := newTestLoop()
	loop.SetClientDelay(admission.Edit, 2*admission.MaxDelay)
	require.True(t, loop.IsBusy())
	require.Zero(t, loop.GetDelay(admission.Control))
	require.True(t, loop.isAdmitted(admission.Edit, 0))
}

func TestGatewayRefusesBeforeAStartedRequestIsRefused(t *testing.T) {
	loop := newTestLoop()
	holdUntil := func(isDone func() bool) {
		for !isDone() {
			loop.PaceStart(admission.Read, func() bool { return true })
		}
	}
	isStartedAdmitted := func() bool {
		_, isAdmitted := loop.AdmitStarted(admission.Read, 0)
		return isAdmitted
	}
	holdUntil(func() bool { return !loop.isAdmitted(admission.Read, 0) })
	require.True(t, isStartedAdmitted())
	holdUntil(func() bool { return !isStartedAdmitted() })
	require.Equal(t, 2*admission.MaxDelay, loop.GetStartWait(admission.Read))
}
