package overlay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/network/overlay/overlaytest"
)

// compareLoads returns the results of measure for one node of a small cluster while it is idle, and while it is busy.
func compareLoads[T any](t *testing.T, measure func(*overlaytest.Cluster, *overlaytest.Node) T) (idle, busy T) {
	sites, err := geography.LoadBuiltIn().Sample(geography.SampleOptions{EdgeSites: 2, CoreSites: 3, Seed: 1})
	require.NoError(t, err)
	measureAt := func(delay time.Duration) T {
		c := overlaytest.NewCluster(sites, 1, overlay.Config{UpkeepPeriod: 2 * time.Second})
		defer c.Close()
		c.StartSites(0, len(sites.Sites), 3)
		c.RunFor(20 * time.Second)
		c.Sites[3][1].KeepBusy(delay)
		c.RunFor(time.Second)
		return measure(c, c.Sites[3][1])
	}
	idle, busy = measureAt(0), measureAt(40*time.Millisecond)
	t.Logf("idle: %v, busy: %v", idle, busy)
	return idle, busy
}

func TestBusyNodeRefreshesNoMeasurements(t *testing.T) {
	idle, busy := compareLoads(t, func(c *overlaytest.Cluster, node *overlaytest.Node) (queryCount int) {
		c.OnSend = func(from, _ *world.Node, frame *wire.Frame) bool {
			for _, message := range frame.Messages {
				if from == node.Node && message.GetOverlay() != nil && message.CallId != 0 {
					queryCount++
				}
			}
			return true
		}
		c.RunFor(20 * time.Second)
		return queryCount
	})
	require.Less(t, 2*busy, idle)
}

func TestBusyNodeDoesNotProbeTheSiteOfASuspectedPeer(t *testing.T) {
	idle, busy := compareLoads(t, func(c *overlaytest.Cluster, node *overlaytest.Node) (isProbed bool) {
		failed, sibling := c.Sites[4][1], c.Sites[4][2]
		node.Do(node.Links.GetPeer(sibling.Self).Probe)
		c.RunFor(3 * time.Second)
		c.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
			isProbed = isProbed || from == node.Node && to == sibling.Node && frame.Ping
			return true
		}
		failed.Crash()
		node.Do(node.Links.GetPeer(failed.Self).Probe)
		require.True(t, c.RunUntil(5*time.Second, node.Links.GetPeer(failed.Self).IsSuspected))
		c.RunFor(100 * time.Millisecond)
		return isProbed
	})
	require.True(t, idle)
	require.False(t, busy)
}

func TestBusyNodeRebuildsItsTableLater(t *testing.T) {
	idle, busy := compareLoads(t, func(c *overlaytest.Cluster, node *overlaytest.Node) time.Duration {
		for _, failed := range c.Sites[4] {
			failed.Crash()
			node.Do(node.Links.GetPeer(failed.Self).Probe)
		}
		for _, failed := range c.Sites[4] {
			require.True(t, c.RunUntil(5*time.Second, node.Links.GetPeer(failed.Self).IsSuspected))
		}
		changeCount, suspectedAt := node.TopologyChangeCount, c.Now()
		require.True(t, c.RunUntil(5*time.Second, func() bool { return node.TopologyChangeCount > changeCount }))
		return c.Now() - suspectedAt
	})
	require.Less(t, idle, 50*time.Millisecond)
	require.Greater(t, busy, 50*time.Millisecond)
}

func TestRestartedNodeExploresOnlyAfterTheRecoveryTime(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 100, 1, overlay.Config{})
	cluster.RunFor(10 * time.Second)
	node := cluster.Sites[50][0]
	node.Crash()
	node.Start()
	cluster.RunFor(timeouts.Recovery - time.Second)
	earlyCount := node.Links.Statistics().DialCount
	require.True(t, node.IsJoined())
	cluster.RunFor(time.Minute)
	require.Greater(t, node.Links.Statistics().DialCount, earlyCount+10)
}

func TestFailedMeasurementDoesNotProbeTheSite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 20, 2, overlay.Config{})
	cluster.RunFor(3 * time.Minute)
	node := cluster.Sites[0][0]
	index := slices.IndexFunc(cluster.Sites, func(nodes []*overlaytest.Node) bool {
		return !slices.ContainsFunc(nodes, func(other *overlaytest.Node) bool { return other == node || node.Links.GetPeer(other.Self).IsNeeded() })
	})
	for _, failed := range cluster.Sites[index] {
		failed.Crash()
	}
	cluster.RunFor(300 * time.Millisecond)
	peer, previousCount := node.Links.GetPeer(cluster.Sites[index][0].Self), node.Links.Statistics().SuspicionCount
	node.Do(func() { peer.Send(&wire.Message{Body: &wire.Message_Overlay{Overlay: &wire.OverlayMessage{}}}) })
	require.True(t, cluster.RunUntil(time.Second, peer.IsSuspected))
	cluster.RunFor(500 * time.Millisecond)
	require.Equal(t, previousCount+1, node.Links.Statistics().SuspicionCount)
}
