package capacity_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway/capacity"
)

func TestShortKeepalivesAreLimitedAndEditorsLeaveThemToViewers(t *testing.T) {
	t.Parallel()
	budget, now := capacity.NewKeepaliveBudget(), time.Now()
	var viewerCount, editorCount int
	for range 100_000 { // 100 s
		now = now.Add(time.Millisecond)
		if budget.ChooseInterval(now, now) > 0 {
			editorCount++
		}
		if budget.ChooseInterval(now, time.Time{}) > 0 {
			viewerCount++
		}
	}
	require.InEpsilon(t, 20_000, viewerCount, 0.05)
	require.InEpsilon(t, 2_000, editorCount, 0.05)
}
