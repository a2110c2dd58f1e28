package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyNodesWithWrongClockMeasureOffset(t *testing.T) {
	c := newCluster(t)
	skews := map[string]time.Duration{getSiteName(0): 40 * time.Minute, getSiteName(1): -time.Hour}
	for _, node := range c.Nodes() {
		node.SetClockOffset(skews[node.Self.Site])
	}
	for _, node := range c.Nodes() {
		var offsets []time.Duration
		node.Do(func() {
			getFabric(node).MeasureClockOffset(func(offset time.Duration) { offsets = append(offsets, offset) })
		})
		require.True(t, c.RunUntil(time.Minute, func() bool { return len(offsets) > 0 }))
		require.Equal(t, -skews[node.Self.Site], offsets[0].Round(time.Second), node.Self.Name)
	}
}
