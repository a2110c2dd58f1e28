package membership_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/network/overlay/overlaytest"
)

// New sites join through a node that is cut off, and is then removed. The old sites never hear of them, so they
// have no unreachable neighbour, and the new sites know only former addresses of the old ones.
func TestRingsMergeWhenOnlyTheSeedAddressConnectsThem(t *testing.T) {
	for name, test := range map[string]struct {
		isFormerSeedRemoved bool
		timeout             time.Duration
	}{"former seed was removed": {true, 10 * time.Second}, "former seed still answers": {false, time.Minute}} {
		t.Run(name, func(t *testing.T) {
			sites, err := geography.LoadBuiltIn().SelectDevelopmentSites(6)
			require.NoError(t, err)
			cluster := overlaytest.NewCluster(sites, 1, overlay.Config{})
			cluster.Config.Seeds = []string{"seed"}
			cluster.StartSites(0, 4, 1)
			removed, old := cluster.Sites[0][0], slices.Concat(cluster.Sites[1:4]...)
			pointSeedAt := func(siteIndex int) { cluster.SetLoadBalancer("seed", cluster.Sites[siteIndex][0].Node) }
			pointSeedAt(0)
			require.NoError(t, cluster.WaitUntil(10*time.Second, cluster.CheckConverged))
			removed.Do(func() { removed.Membership.SetClusterID(clusterID) })
			cluster.RunFor(5 * time.Second)

			isOld := func(node *world.Node) bool { return node.Index >= 1 && node.Index < 4 }
			partition := cluster.Block(func(from, to *world.Node) bool { return isOld(from) != isOld(to) })
			pointSeedAt(1)
			for index, node := range old {
				node.SetAddress(fmt.Sprint("moved", index))
				node.Start()
			}
			cluster.RunFor(10 * time.Second)
			if test.isFormerSeedRemoved {
				old[0].Crash()
				old[1].Do(func() { old[1].Membership.DeclareLost(old[0].Self.Site, "", func() {}) })
			}
			old[1].Do(func() { old[1].Membership.DeclareLost(removed.Self.Site, "", func() {}) })
			cluster.RunFor(10 * time.Second)

			pointSeedAt(0)
			cluster.StartSites(4, 6, 1)
			cluster.RunFor(10 * time.Second)
			removed.Crash()
			pointSeedAt(4)
			partition.Heal()
			require.Error(t, cluster.CheckRing())
			require.NoError(t, cluster.WaitUntil(test.timeout, cluster.CheckRing))
		})
	}
}

// journal/bugs/rings-that-never-merge.md
func TestRingsMergeWithoutASeedAddress(t *testing.T) {
	sites, err := geography.LoadBuiltIn().SelectDevelopmentSites(6)
	require.NoError(t, err)
	cluster := overlaytest.NewCluster(sites, 1, overlay.Config{})
	cluster.Config.Seeds = []string{"seed"}
	cluster.StartSites(0, 6, 1)
	cluster.SetLoadBalancer("seed", cluster.Sites[0][0].Node)
	require.NoError(t, cluster.WaitUntil(10*time.Second, cluster.CheckConverged))
	cluster.RunFor(5 * time.Second)

	cluster.SetLoadBalancer("seed")
	partition := cluster.Block(func(from, to *world.Node) bool { return (from.Index < 3) != (to.Index < 3) })
	for index, node := range slices.Concat(cluster.Sites...) {
		node.SetAddress(fmt.Sprint("moved", index))
		node.Start()
		cluster.RunFor(10 * time.Second)
	}
	partition.Heal()
	knownbug.ExpectFailure(t, cluster.WaitUntil(3*time.Minute, cluster.CheckRing))

	cluster.SetLoadBalancer("seed", cluster.Sites[0][0].Node)
	require.NoError(t, cluster.WaitUntil(3*time.Minute, cluster.CheckRing), "the seed address is all that the rings lack")
}
