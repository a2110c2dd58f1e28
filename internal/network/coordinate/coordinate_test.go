package coordinate_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/coordinate"
)

func TestDecode(t *testing.T) {
	valid := &wire.Coordinate{Vector: []float32{3, 0, -4, 0, 0}, Height: 2, Error: 0.25}
	decoded, isValid := coordinate.Decode(valid)
	require.True(t, isValid)
	require.Equal(t, valid, decoded.Encode())
	require.Equal(t, 7*time.Millisecond, decoded.EstimateRTT(coordinate.Origin()))

	notANumber := float32(math.NaN())
	for _, invalid := range []*wire.Coordinate{
		nil,
		{Vector: []float32{1, 2}},
		{Vector: []float32{notANumber, 0, 0, 0, 0}},
		{Vector: []float32{1e30, 0, 0, 0, 0}},
		{Vector: valid.Vector, Height: -1},
		{Vector: valid.Vector, Error: notANumber},
	} {
		_, isValid := coordinate.Decode(invalid)
		require.False(t, isValid, "%v", invalid)
	}
}

func TestFilterIgnoresSpikeAndFollowsRouteChange(t *testing.T) {
	var filter coordinate.Filter
	_, isMeasured := filter.RTT()
	require.False(t, isMeasured)
	now := time.Duration(0)
	addSamples := func(sample, duration time.Duration) time.Duration {
		for end := now + duration; now < end; now += time.Millisecond {
			filter.Add(now, sample)
		}
		rtt, _ := filter.RTT()
		return rtt
	}
	require.Equal(t, 500*time.Millisecond, addSamples(500*time.Millisecond, 2*time.Second))
	require.Equal(t, 10*time.Millisecond, addSamples(10*time.Millisecond, time.Millisecond))
	addSamples(10*time.Millisecond, 10*time.Second)
	require.Equal(t, 10*time.Millisecond, addSamples(time.Microsecond, time.Millisecond), "one low outlier")
	require.Equal(t, 10*time.Millisecond, addSamples(300*time.Millisecond, 5*time.Second), "a load spike")
	require.Equal(t, 40*time.Millisecond, addSamples(40*time.Millisecond, 9*time.Second), "a route change")
}
