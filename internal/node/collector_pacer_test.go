package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeadroomKeepsTheCollectorAtItsShare(t *testing.T) {
	var pacer collectorPacer
	var counters collectorCounters
	// Each step takes 2 s of CPU time, and a collection 120 ms.
	for _, step := range []struct {
		name                string
		liveMB, allocatedMB float64
		cycleCount          uint64
		expectedPercent     int
	}{
		{"a small heap", 24, 30, 1, 100},
		{"a growing heap", 200, 600, 2, minHeadroomPercent},
		{"a saturated node", 200, 600, 1, maxHeadroomPercent},
		{"less load before the next collection", 200, 200, 0, 100},
		{"many quiet objects", 200, 20, 1, minHeadroomPercent},
	} {
		counters.liveBytes = step.liveMB * (1 << 20)
		counters.allocatedBytes += step.allocatedMB * (1 << 20)
		counters.cycleCount += step.cycleCount
		counters.collectorTime += time.Duration(step.cycleCount) * 120 * time.Millisecond
		counters.processTime += 2 * time.Second
		counters.readAt = counters.readAt.Add(5 * time.Second)
		require.InDelta(t, step.expectedPercent, pacer.choosePercent(counters), 1, step.name)
	}
}

func TestHeadroomDoesNotShrinkBelowTheGarbage(t *testing.T) {
	var pacer collectorPacer
	counters := collectorCounters{liveBytes: 100 << 20, allocatedBytes: 1 << 30, collectorTime: time.Second, processTime: time.Second, cycleCount: 1, readAt: time.Now()}
	require.Equal(t, maxHeadroomPercent, pacer.choosePercent(counters))
	counters.usedBytes, counters.processTime, counters.readAt = 190<<20, 2*time.Second, counters.readAt.Add(5*time.Second)
	require.Equal(t, 120, pacer.choosePercent(counters))
}

func TestSaturatedProcessGetsMoreHeadroom(t *testing.T) {
	for interval, expectedPercent := range map[time.Duration]int{4 * time.Second: 60, 2 * time.Second: 180} {
		start := collectorCounters{liveBytes: 100 << 20, readAt: time.Now()}
		pacer := collectorPacer{cycleStart: start, rateStart: start}
		counters := collectorCounters{
			liveBytes: start.liveBytes, allocatedBytes: 60 << 20, collectorTime: 120 * time.Millisecond, processTime: 2 * time.Second,
			cycleCount: 1, readAt: start.readAt.Add(interval),
		}
		require.InDelta(t, expectedPercent, pacer.choosePercent(counters), 1, interval)
	}
}
