package report

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInfiniteLatencyIsDrawnAtATickOfItsOwn(t *testing.T) {
	latencies := newLogarithmicAxis([]series{{points: []point{{0, 5}, {1, 100}, {2, math.Inf(1)}}}}, 1)
	top := latencies.ticks[len(latencies.ticks)-1]
	require.Equal(t, "infinite", top.Label)
	require.Equal(t, latencies.getFraction(top.Position), latencies.getFraction(math.Inf(1)))
	require.Less(t, latencies.getFraction(100), latencies.getFraction(math.Inf(1)))
}
