package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

// loadNodes gives each of nodes new sessions, and events that wait about 90 ms, for duration.
func (c *cluster) loadNodes(duration time.Duration, nodes ...*world.Node) {
	const period = 100 * time.Millisecond
	for range duration / period {
		for _, node := range nodes {
			node.SetCPUSlowdown(1)
			node.Do(func() {
				getFabric(node).Spiller().IsSpilled(0)
				getFabric(node).Service().Open(service.OpenOptions{DocumentID: node.Self.Name, ClientID: c.Now().String(), Editor: true}, &recorder{})
				node.Environment().Clock.AfterFunc(time.Millisecond, func() {})
				node.ChargeCPU(period - 5*time.Millisecond)
			})
			node.Do(func() {})
		}
		c.RunFor(period)
	}
}

func TestNodeThatStaysBusySpillsAndTakesWorkBackSlowly(t *testing.T) {
	c := newCluster(t)
	t.Cleanup(c.Close)
	spiller := getFabric(c.Nodes()[0]).Spiller()
	isSpillingForNeighbour := func() bool { return getFabric(c.Nodes()[2]).Overlay().PeekSite(getSiteName(0)).IsSpilling(0) }
	c.loadNodes(8*time.Second, c.getSiteNodes(0)...)
	require.True(t, spiller.IsSpilled(1<<63))
	require.True(t, isSpillingForNeighbour())

	c.RunFor(30 * time.Second)
	require.InDelta(t, 0.5, spiller.GetShare(), 0.05)
	c.RunFor(35 * time.Second)
	require.False(t, spiller.IsSpilled(0))
	require.False(t, isSpillingForNeighbour())
}

func TestRegionThatIsBusyAsAWholeSpillsNothing(t *testing.T) {
	c := newCluster(t)
	t.Cleanup(c.Close)
	region := c.Nodes()[:sitesPerArea*nodesPerSite]
	for range 2 {
		c.loadNodes(8*time.Second, region...)
		for _, node := range region {
			require.Zero(t, getFabric(node).Spiller().GetShare())
		}
		c.RunFor(5 * time.Second)
	}
}

func TestSpillingEndsAtOnceWhenTheNeighboursBecomeBusy(t *testing.T) {
	c := newCluster(t)
	t.Cleanup(c.Close)
	spiller := getFabric(c.Nodes()[0]).Spiller()
	c.loadNodes(8*time.Second, c.Nodes()[0])
	require.True(t, spiller.IsSpilled(0))
	c.loadNodes(8*time.Second, c.Nodes()[:sitesPerArea*nodesPerSite]...)
	require.False(t, spiller.IsSpilled(0))
}
