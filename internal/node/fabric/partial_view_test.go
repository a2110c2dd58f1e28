package fabric_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/operations"
)

func TestBrokenLinkInsideASiteMakesNoNodeUnreachableOrRemovable(t *testing.T) {
	for name, siteIndex := range map[string]int{"another site": 1, "the operator's site": 3} {
		t.Run(name, func(t *testing.T) {
			c := newSizedCluster(t, 4, 3)
			site := getSiteName(siteIndex)
			c.Block(func(from, to *world.Node) bool { return from != to && from.Self.Site == site && to.Self.Site == site })
			c.RunFor(10 * time.Second)
			status := c.collectStatus()
			require.Len(t, status.Nodes, 4*nodesPerSite)
			require.Zero(t, status.UnreachableNodes)
			for _, node := range c.getSiteNodes(siteIndex) {
				require.ErrorContains(t, c.removeTarget(&wire.Target{Node: node.Self.Name}, operations.RemoveLost), "is running")
			}
		})
	}
}

func TestSiteThatOnlyOtherSitesReachIsNotRemovedAsLost(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	isCut := func(a, b *world.Node) bool { return a.Self.Site == getSiteName(1) && b.Self.Site == getSiteName(3) }
	c.Block(func(from, to *world.Node) bool { return isCut(from, to) || isCut(to, from) })
	c.RunFor(10 * time.Second)
	for _, target := range []*wire.Target{{Site: getSiteName(1)}, {Node: c.getSiteNodes(1)[0].Self.Name}} {
		require.ErrorContains(t, c.removeTarget(target, operations.RemoveLost), "is running")
	}
}

// The operator's site sees what the last survivor of a disaster sees.
func TestCutOffSiteDoesNotRemoveARunningSiteAsLost(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	operatorSite := c.getOperatorNode().Self.Site
	c.Block(func(from, to *world.Node) bool {
		return (from.Self.Site == operatorSite) != (to.Self.Site == operatorSite)
	})
	c.RunFor(10 * time.Second)
	require.ErrorContains(t, c.removeTarget(&wire.Target{Site: getSiteName(1)}, operations.RemoveLost), "reaches only 1 of 4 sites")
}

func TestRemovalAsLostNeedsAMajorityOfSites(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	for _, node := range slices.Concat(c.getSiteNodes(1), c.getSiteNodes(2)) {
		node.Crash()
	}
	c.RunFor(10 * time.Second)
	require.ErrorContains(t, c.removeTarget(&wire.Target{Site: getSiteName(1)}, operations.RemoveLost), "reaches only 2 of 4 sites")
	require.NoError(t, c.removeTarget(&wire.Target{Site: getSiteName(1)}, operations.RemoveForced))
	require.NoError(t, c.removeTarget(&wire.Target{Site: getSiteName(2)}, operations.RemoveLost))
}

func TestNodeThatRefusesEveryConnectionIsNotRemovedAsLost(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	node := c.getSiteNodes(1)[0]
	node.Do(func() {
		getFabric(node).Links().SetAdmission(func(*wire.Node) error { return errors.New("another wire version") })
	})
	c.RunFor(time.Minute)
	target := &wire.Target{Node: node.Self.Name}
	require.ErrorContains(t, c.removeTarget(target, operations.RemoveLost), "another wire version")

	node.Crash()
	c.RunFor(11 * time.Second)
	require.NoError(t, c.removeTarget(target, operations.RemoveLost))
}

func TestLastNodeRemovesLostSitesAfterItsRestart(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	c.RunFor(time.Minute)
	for _, node := range c.Nodes() {
		node.Crash()
	}
	c.Nodes()[0].Start()
	c.RunFor(10 * time.Second)
	require.True(t, c.collectStatus().Partial)
	require.ErrorContains(t, c.removeTarget(&wire.Target{Site: getSiteName(2)}, operations.RemoveLost), "--lost --force")
	require.NoError(t, c.removeTarget(&wire.Target{Site: getSiteName(2)}, operations.RemoveForced))
}

func TestLastNodeNamesForceForASiteThatItDoesNotKnow(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	c.RunFor(time.Minute)
	for _, node := range c.Nodes() {
		node.Crash()
	}
	c.Nodes()[0].Start()
	c.RunFor(10 * time.Second)
	for siteIndex := 1; siteIndex < 4; siteIndex++ {
		require.NoError(t, c.removeTarget(&wire.Target{Site: getSiteName(siteIndex)}, operations.RemoveForced))
	}
	require.ErrorContains(t, c.removeTarget(&wire.Target{Site: "unknown"}, operations.RemoveLost), "--lost --force")
}

// startClusterWithOneSeed returns four sites whose only seed is the node that takes the operator's commands.
func startClusterWithOneSeed(t *testing.T) *cluster {
	t.Parallel()
	c := &cluster{t: t}
	c.Cluster = testbed.New(testbed.Config{
		World: world.Config{Seed: 1}, Sites: testbed.NewSites(4), SiteRTT: func(int, int) time.Duration { return nearRTT },
		NewProgram: func(_ *world.Node, env *host.Environment) world.Program {
			return fabric.New(env, fabric.Config{Overlay: overlay.Config{Seeds: []string{"site3-1"}}})
		},
	})
	for range 4 {
		c.addSite()
	}
	c.RunFor(5 * time.Second)
	require.NoError(t, c.Initialize())
	c.RunFor(5 * time.Second)
	return c
}

func TestWipedOnlySeedReportsNoPartialViewAsTheClusters(t *testing.T) {
	target := &wire.Target{Site: getSiteName(3)}
	for name, isFinished := range map[string]func(*cluster) bool{
		"readiness": func(c *cluster) bool {
			seed := getFabric(c.getOperatorNode())
			require.True(c.t, !seed.IsReady() || len(seed.Overlay().LocalSite().Nodes()) == nodesPerSite && len(seed.Overlay().KnownSites()) > 1)
			return seed.IsReady()
		},
		"status": func(c *cluster) bool {
			status := c.collectStatus()
			require.True(c.t, status.Partial || len(status.Nodes) == 4*nodesPerSite, "%d nodes", len(status.Nodes))
			return !status.Partial
		},
		"cancellation": func(c *cluster) bool {
			if c.setDraining(target, false) != nil {
				return false
			}
			c.RunFor(10 * time.Second)
			for _, node := range c.getSiteNodes(3) {
				c.requireDraining(node, false)
			}
			return true
		},
		"removal": func(c *cluster) bool {
			err := c.removeTarget(target, operations.RemoveLost)
			require.Error(c.t, err)
			if !getFabric(c.getOperatorNode()).IsReady() {
				require.Regexp(c.t, "still joining|refuses this one|reaches only", err.Error())
			}
			return getFabric(c.getOperatorNode()).IsReady()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithOneSeed(t)
			require.NoError(t, c.setDraining(target, true))
			c.RunFor(time.Second)
			seed := c.getOperatorNode()
			seed.Disk.Wipe()
			seed.Start()
			for deadline := c.Now() + time.Minute; !isFinished(c); c.RunFor(time.Millisecond) {
				require.Less(t, c.Now(), deadline)
			}
		})
	}
}
