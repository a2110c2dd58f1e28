package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host"
)

func TestEveryWriterOfAMassOpenIsAboveTheRateAndNoneAfterIt(t *testing.T) {
	clock := host.NewClock(time.Time{})
	m := &Manager{env: &host.Environment{Clock: clock}}
	countWriters := func(count int, interval time.Duration) (aboveRateCount int) {
		for range count {
			if clock.SetNow(clock.Now() + interval); m.countWriter() {
				aboveRateCount++
			}
		}
		return aboveRateCount
	}
	require.Zero(t, countWriters(1000, time.Second/writersPerSecond))
	require.InDelta(t, 1000-writersPerSecond-writerBurstCount, countWriters(1000, time.Millisecond), 1)
	countWriters(2*writerBurstCount, 100*time.Microsecond)
	require.Equal(t, 10_000, countWriters(10_000, 100*time.Microsecond))
	require.Zero(t, countWriters(1, subscriptionDelay))
}
