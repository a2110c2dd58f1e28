package reachability

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCongestionNeedsSeveralDomainsOverTime(t *testing.T) {
	for name, example := range map[string]struct {
		domainCount, connectedCount int
		interval, expected          time.Duration
	}{
		"congestion":        {4, 4, 100 * time.Millisecond, time.Second},
		"three slow sites":  {3, 4, 100 * time.Millisecond, 0},
		"a small cluster":   {2, 2, 100 * time.Millisecond, time.Second},
		"a single peer":     {1, 1, 100 * time.Millisecond, 0},
		"one local stall":   {8, 4, time.Millisecond, 0},
		"occasional losses": {8, 4, time.Second, 0},
	} {
		var estimator networkDelay
		var now time.Duration
		for index := range 8 {
			now += example.interval
			estimator.recordSample(now, fmt.Sprint(index%example.domainCount), time.Second, func() int { return example.connectedCount })
		}
		require.Equal(t, example.expected, estimator.getDelay(now), name)
		require.Equal(t, example.expected, estimator.getQueueDelay(now), name)
		estimator.recordSample(now, "timely", 0, nil)
		require.Zero(t, estimator.getQueueDelay(now), name)
		require.Zero(t, estimator.getDelay(now+decayDuration), name)
	}
}
