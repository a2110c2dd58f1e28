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
	require.Positive(t, countWriters(2*writerBurstCount, time.Millisecond))
	require.Equal(t, 10_000, countWriters(10_000, time.Millisecond))
	require.Zero(t, countWriters(1, 2*subscriptionDelay))
}
