package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func TestBusyRouteLeavesItsRelayAfterAHeal(t *testing.T) {
	c := startClusterWithRTT(t, farRTT)
	near, distant := c.openWithPresence(0, "near", "1"), c.openWithPresence(5, "distant", "2")
	var forwardCount uint32
	for index := range uint64(800) {
		c.AfterFunc(time.Duration(index)*20*time.Millisecond, func() {
			distant.node.Do(func() {
				distant.Append(newAppend(index+1, ""), func(response *wire.Response) { forwardCount = response.ForwardCount })
			})
		})
	}
	partition := c.Block(func(from, to *world.Node) bool {
		return from.Self.Site == distant.node.Self.Site && to.Self.Site == near.node.Self.Site
	})
	c.RunFor(4 * time.Second)
	require.EqualValues(t, 1, forwardCount)
	partition.Heal()
	c.RunFor(10 * time.Second)
	require.Equal(t, map[string]string{"near": "1"}, distant.states)
	require.Zero(t, forwardCount)
}
