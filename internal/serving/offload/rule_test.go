package offload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOccasionalStallsSpillNothing(t *testing.T) {
	var r rule
	var delay time.Duration
	for index := range 1000 {
		if delay = delay * 82 / 100; index%5 == 0 {
			delay += 100 * time.Millisecond
		}
		r.recordSample(delay, 0, true)
		require.Zero(t, r.share)
	}
}

func TestLoadWithoutArrivalsSpillsNothing(t *testing.T) {
	var r rule
	for range 100 {
		r.recordSample(time.Second, 0, false)
	}
	require.Zero(t, r.share)
}
