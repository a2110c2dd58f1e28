package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host/admission"
)

func TestPauseAfterACostlyStepEndsWhenTheNodeBecomesIdle(t *testing.T) {
	loop := newTestLoop()
	loop.SetClientDelay(admission.Read, admission.MaxDelay)
	require.Equal(t, 64*time.Second, loop.GetInterval(admission.Background, time.Second))
	var ranAt time.Duration
	loop.Defer(admission.Background, time.Second, func() {})
	loop.Defer(admission.Background, time.Millisecond, func() { ranAt = loop.now })
	loop.clock.Schedule(10*time.Millisecond, func() { loop.SetClientDelay(admission.Read, 0) })
	loop.runFor(2*time.Minute, 0)
	require.InDelta(t, time.Second, ranAt, float64(500*time.Millisecond))
}

func TestLinkDelaySlowsOnlyTheWorkThatNoClientWaitsFor(t *testing.T) {
	loop := newTestLoop()
	loop.SetLinkDelay(500 * time.Millisecond)
	require.Equal(t, time.Millisecond, loop.GetInterval(admission.Read, time.Millisecond))
	require.Equal(t, 500*time.Millisecond, loop.GetInterval(admission.Repair, time.Millisecond))
}
