package overlay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/network/overlay/overlaytest"
)

// checkReplicaSites returns a check that each node's nearest site in another failure domain is the
// best one, within the jitter of the network.
func checkReplicaSites(cluster *overlaytest.Cluster) func() error {
	return func() error {
		for _, node := range cluster.ListLiveNodes() {
			if excess, _ := cluster.MeasureNearestExcess(node); excess > 3*time.Millisecond {
				return fmt.Errorf("the replica site of node %s is %v farther than the best one", node, excess)
			}
		}
		return nil
	}
}

func TestSimultaneousStartConverges(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ siteCount, nodeCount, cacheSize int }{{2, 1, 0}, {3, 3, 0}, {12, 1, 0}, {20, 8, 0}, {60, 2, 0}, {150, 1, -1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			cluster := startCluster(t, test.siteCount, test.nodeCount, overlay.Config{SiteCacheSize: test.cacheSize})
			require.NoError(t, cluster.WaitUntil(5*time.Second, checkReplicaSites(cluster)))
		})
	}
}

func TestStartConvergesWithMessageFaults(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 30, withoutCache)
	cluster.MessageFaults = world.MessageFaults{
		DropProbability: 0.05, DelayProbability: 0.3, DuplicateProbability: 0.05, ReorderProbability: 0.05,
	}
	cluster.StartSites(0, 30, 3)
	cluster.RunFor(5 * time.Second)
	cluster.MessageFaults = world.MessageFaults{}
	require.NoError(t, cluster.WaitUntil(5*time.Second, cluster.CheckConverged))
}

func TestSameSeedGivesSameRun(t *testing.T) {
	t.Parallel()
	require.Equal(t, startCluster(t, 70, 2, withoutCache).Fingerprint(), startCluster(t, 70, 2, withoutCache).Fingerprint())
}

func TestNodeWaitsForItsSeeds(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 8, overlay.Config{})
	cluster.StartSites(overlaytest.SeedCount, 8, 1)
	cluster.RunFor(time.Minute)
	require.False(t, cluster.Sites[5][0].IsJoined())
	require.ErrorContains(t, runLookups(cluster, cluster.Sites[5], 1, 0)[0].err, "has not joined")

	cluster.StartNode(1)
	require.NoError(t, cluster.WaitUntil(8*time.Second, cluster.CheckConverged))
}

func TestNodesFindEachOtherThroughOneBalancedAddress(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 8, overlay.Config{})
	cluster.Config.Seeds = []string{"service"}
	// Each pair first reaches only itself, and so forms its own ring.
	for siteIndex := range 8 {
		if node := cluster.StartNode(siteIndex); siteIndex%2 == 0 {
			cluster.SetLoadBalancer("service", node.Node)
		}
		cluster.RunFor(2 * time.Second)
		for _, node := range cluster.Nodes()[:(siteIndex+1)/2*2] {
			node.Pause()
		}
	}
	cluster.SetLoadBalancer("service", cluster.Nodes()...)
	for _, node := range cluster.Nodes() {
		node.Resume()
	}
	require.Error(t, cluster.CheckRing())
	require.NoError(t, cluster.WaitUntil(10*time.Second, cluster.CheckConverged))
}

func TestSilentSeedsDoNotDelayTheOneThatAnswers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4, 1, overlay.Config{})
	cluster.IsUnusedAddressSilent = true
	cluster.Config.Seeds = []string{"a", "b", "c", "d", "e", "f", cluster.Config.Seeds[0]}
	cluster.StartSites(0, 4, 2)
	require.NoError(t, cluster.WaitUntil(10*time.Second, cluster.CheckConverged))
}

func TestFirstNodeIsJoinedAlone(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 1, overlay.Config{})
	require.True(t, runLookups(cluster, cluster.Sites[0], 1, 0)[0].isCorrect)
}

func TestEarlySitesFindLaterOnes(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 60, overlay.Config{})
	cluster.StartSites(0, 20, 2)
	cluster.RunFor(5 * time.Minute)
	cluster.StartSites(20, 60, 2)
	require.NoError(t, cluster.WaitUntil(10*time.Second, cluster.CheckConverged))
	require.NoError(t, cluster.WaitUntil(10*time.Second, checkReplicaSites(cluster)))
}

func TestNodeJoinsRunningSite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 80, 2, withoutCache)
	cluster.RunFor(time.Minute)
	sibling := cluster.Sites[40][0]
	changeCount := sibling.TopologyChangeCount
	cluster.StartNode(40)
	require.NoError(t, cluster.WaitUntil(8*time.Second, cluster.CheckConverged))
	require.Greater(t, sibling.TopologyChangeCount, changeCount)
}

func TestLoadSpikeAtStartDoesNotPersist(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 40, overlay.Config{})
	cluster.StartSites(0, 40, 1)
	for range 30 {
		cluster.ExtraRTT = cluster.DrawDuration(50*time.Millisecond, 300*time.Millisecond)
		cluster.RunFor(100 * time.Millisecond)
	}
	cluster.ExtraRTT = 0
	cluster.RunFor(10 * time.Second)
	require.NoError(t, checkReplicaSites(cluster)())
	relativeErrors, _ := cluster.SampleCoordinateErrors(1000)
	require.Less(t, computeQuantile(relativeErrors, 0.5), 0.1)
	for _, node := range cluster.ListLiveNodes() {
		nearest := node.NearestSites()[0]
		expected := cluster.Map.RTT(node.SiteIndex, cluster.Map.FindSite(nearest.Name()))
		require.InEpsilon(t, expected, node.EstimateRTT(nearest, node.LocalSite()), 0.06)
	}
}

func TestCachedCoordinatesConverge(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 200, 1, overlay.Config{})
	cluster.RunFor(30 * time.Second)
	relativeErrors, _ := cluster.SampleCoordinateErrors(2000)
	require.Less(t, computeQuantile(relativeErrors, 0.9), 0.2)
}

func TestRestartRejoinsWithoutSeeds(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 20, 2, overlay.Config{})
	cluster.RunFor(100 * time.Millisecond)
	for _, node := range cluster.Nodes() {
		node.CutPower()
	}
	for _, node := range slices.Concat(cluster.Sites[overlaytest.SeedCount:]...) {
		node.Start()
	}
	require.NoError(t, cluster.WaitUntil(10*time.Second, cluster.CheckConverged))
}

func TestWipedNodeRejoinsWithoutSeeds(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 20, 1, overlay.Config{})
	for _, nodes := range cluster.Sites[:overlaytest.SeedCount] {
		nodes[0].Crash()
	}
	cluster.Sites[10][0].Disk.Wipe()
	cluster.Sites[10][0].Start()
	require.NoError(t, cluster.WaitUntil(10*time.Second, cluster.CheckConverged))
}

func TestRingsMergeAfterPartition(t *testing.T) {
	t.Parallel()
	for name, convergenceTime := range map[string]time.Duration{"from the start": 0, "of one ring": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(t, 70, withoutCache)
			cluster.StartSites(0, 70, 1)
			cluster.RunFor(convergenceTime)
			partition := cluster.Block(func(from, to *world.Node) bool { return from.Index%2 != to.Index%2 })
			cluster.RunFor(2 * time.Minute)
			require.NoError(t, cluster.CheckJoined())
			require.Error(t, cluster.CheckRing())

			partition.Heal()
			timeout := 5 * time.Second
			if convergenceTime == 0 {
				// Only the seeds know of the other side.
				timeout = 10 * time.Second
			}
			require.NoError(t, cluster.WaitUntil(timeout, cluster.CheckConverged))
		})
	}
}

func TestIdleMaintenanceStaysWithinBudget(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 40, 4, overlay.Config{})
	cluster.RunFor(20 * time.Second)
	bytesPerSecond := measureMaintenanceRate(cluster, time.Minute)
	require.Less(t, bytesPerSecond, 0.02*35_000)
}

func TestEvictedSitesDoNotKeepReconciling(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 100, 1, withoutCache)
	cluster.RunFor(10 * time.Second)
	reconcileCount := 0
	for _, node := range cluster.ListLiveNodes() {
		node.OnMessage = func(message *wire.Message) {
			if exchange := message.GetOverlay(); exchange != nil && exchange.Query == nil && message.CallId != 0 {
				reconcileCount++
			}
		}
	}
	cluster.RunFor(10 * time.Second)
	require.Less(t, reconcileCount, 15)
}
