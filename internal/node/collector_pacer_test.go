package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeadroomKeepsTheCollectorAtItsShare(t *testing.T) {
	// Each of two cycles takes 100 ms, and the process has 2 s of other work.
	for name, testCase := range map[string]struct {
		previousLiveMB, liveMB, allocatedMB float64
		expectedPercent                     int
	}{
		"within the bounds":  {157, 157, 200, 100},
		"many quiet objects": {1000, 1000, 20, minHeadroomPercent},
		"a saturated node":   {200, 200, 600, maxHeadroomPercent},
		"a growing heap":     {100, 200, 600, minHeadroomPercent},
		"a small heap":       {24, 24, 2, 100},
	} {
		previous := collectorCounters{liveBytes: testCase.previousLiveMB * (1 << 20)}
		current := collectorCounters{testCase.liveMB * (1 << 20), testCase.allocatedMB * (1 << 20), 200 * time.Millisecond, 2200 * time.Millisecond, 2}
		require.InDelta(t, testCase.expectedPercent, chooseHeadroomPercent(previous, current, maxHeadroomPercent), 1, name)
		require.LessOrEqual(t, chooseHeadroomPercent(previous, current, minHeadroomPercent), minHeadroomPercent+maxIncreasePercent, name)
	}
}
