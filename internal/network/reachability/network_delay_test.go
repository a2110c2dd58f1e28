package reachability

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCongestionNeedsSeveralDomainsOverTime(t *testing.T) {
	for name, example := range map[string]struct {
		domainCount        int
		interval, expected time.Duration
	}{
		"congestion":        {4, 100 * time.Millisecond, time.Second},
		"three slow sites":  {3, 100 * time.Millisecond, 0},
		"one local stall":   {8, time.Millisecond, 0},
		"occasional losses": {8, time.Second, 0},
	} {
		var estimator networkDelay
		var now time.Duration
		for index := range 8 {
			now += example.interval
			estimator.recordSample(now, fmt.Sprint(index%example.domainCount), time.Second)
		}
		require.Equal(t, example.expected, estimator.getDelay(now), name)
		require.Zero(t, estimator.getDelay(now+decayDuration), name)
	}
}
