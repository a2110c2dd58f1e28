package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackgroundPauseOutlastsQuickTurnsAfterStall(t *testing.T) {
	clock := NewClock(time.Time{})
	runTurns := func(count int, lateness time.Duration) {
		for range count {
			clock.AfterFunc(0, func() {})
			clock.SetNow(clock.Now() + lateness)
			clock.RunTimers()
		}
	}
	runTurns(100, time.Millisecond)
	require.Zero(t, clock.BackgroundPause())

	runTurns(1, 100*time.Millisecond)
	runTurns(100, time.Millisecond)
	require.Equal(t, maxBackgroundPause, clock.BackgroundPause())

	clock.SetNow(clock.Now() + 5*time.Second)
	require.Less(t, clock.BackgroundPause(), 10*time.Microsecond)
}
