package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/operations"
)

// getOperatorNode returns the last running node, which takes the operator's commands.
func (c *cluster) getOperatorNode() *world.Node {
	running := slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *world.Node) bool { return !node.IsRunning() })
	return running[len(running)-1]
}

// runOperation starts an operator's command and returns its result.
func runOperation[T any](c *cluster, start func(manager *operations.Manager, done func(T))) (result T) {
	c.t.Helper()
	node, isDone := c.getOperatorNode(), false
	node.Do(func() { start(getFabric(node).Operations(), func(value T) { result, isDone = value, true }) })
	require.True(c.t, c.RunUntil(10*time.Second, func() bool { return isDone }))
	return result
}

func (c *cluster) collectStatus() *wire.ClusterStatus {
	return runOperation(c, func(manager *operations.Manager, done func(*wire.ClusterStatus)) { manager.CollectStatus(true, done) })
}

func (c *cluster) setDraining(target *wire.Target, isDraining bool) error {
	return runOperation(c, func(manager *operations.Manager, done func(error)) {
		manager.SetDraining(target, isDraining, func(_ *wire.Target, err error) { done(err) })
	})
}

func (c *cluster) removeTarget(target *wire.Target, mode operations.RemovalMode) error {
	return runOperation(c, func(manager *operations.Manager, done func(error)) { manager.Remove(target, mode, done) })
}

func findNodeStatus(status *wire.ClusterStatus, name string) *wire.NodeStatus {
	return status.Nodes[slices.IndexFunc(status.Nodes, func(node *wire.NodeStatus) bool { return node.Name == name })]
}

func TestStatusFollowsFailures(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(4, 1, "a")
	c.moveDocument(0)
	c.RunFor(2 * time.Second)
	status := c.collectStatus()
	require.Len(t, status.Sites, 8)
	require.Len(t, status.Nodes, 16)
	require.Equal(t, []uint32{1, 0, 0}, []uint32{status.Splits, status.UnderReplicatedSplits, status.UnavailableSplits})
	require.False(t, slices.ContainsFunc(status.Nodes, func(node *wire.NodeStatus) bool { return !node.SafeToStop }))
	require.Len(t, status.RecentMoves, 1)
	require.Equal(t, []string{"site4", "site0", "move"}, []string{
		status.RecentMoves[0].FromSite, status.RecentMoves[0].ToSite, status.RecentMoves[0].Cause,
	})

	holders := c.listHolders()
	holders[0].Crash()
	status = c.collectStatus()
	require.Equal(t, operations.StateDegraded, status.Sites[0].State)
	require.Equal(t, operations.StateUnreachable, findNodeStatus(status, holders[0].Self.Name).State)
	require.False(t, findNodeStatus(status, holders[1].Self.Name).SafeToStop)
	require.Equal(t, []uint32{1, 0}, []uint32{status.Splits, status.UnavailableSplits})
	require.Positive(t, status.UnderReplicatedSplits)

	for _, node := range c.getSiteNodes(holders[1].Index / nodesPerSite) {
		node.Pause()
	}
	require.EqualValues(t, 3, c.collectStatus().UnreachableNodes)
	c.RunFor(4 * time.Second)
	status = c.collectStatus()
	require.Equal(t, operations.StateUnreachable, status.Sites[holders[1].Index/nodesPerSite].State)
	require.EqualValues(t, 1, status.UnavailableSplits)
}

func TestRemovalRequiresDrainedOrUnreachableTarget(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	site, node := &wire.Target{Site: "site0"}, &wire.Target{Node: "site1-1"}
	require.ErrorContains(t, c.removeTarget(site, operations.RemoveDrained), "is not drained")
	require.ErrorContains(t, c.removeTarget(node, operations.RemoveLost), "is running")
	require.ErrorContains(t, c.removeTarget(&wire.Target{Site: "missing"}, operations.RemoveLost), "no reachable node knows")

	require.NoError(t, c.setDraining(site, true))
	c.RunFor(20 * time.Second)
	require.NoError(t, c.removeTarget(site, operations.RemoveDrained))
	require.NoError(t, c.removeTarget(site, operations.RemoveDrained), "a repeated removal")

	c.getSiteNodes(1)[1].CutPower()
	require.ErrorContains(t, c.setDraining(node, true), "did not answer")
	require.NoError(t, c.removeTarget(node, operations.RemoveLost))
	c.RunFor(40 * time.Second)
	status := c.collectStatus()
	require.Len(t, status.Nodes, 13)
	require.Zero(t, status.UnderReplicatedSplits+status.UnreachableNodes)
	require.Equal(t, []string{"a"}, c.readEdits(5, 0))
}

func TestRemovalOutlivesTheNodeThatTookTheCommand(t *testing.T) {
	for _, site := range []string{"site0", "site7"} {
		t.Run(site, func(t *testing.T) {
			c := newCluster(t)
			require.NoError(t, c.removeTarget(&wire.Target{Site: site}, operations.RemoveForced))
			for _, node := range c.getSiteNodes(7) {
				node.CutPower()
			}
			c.RunFor(2 * time.Second)
			require.True(t, getFabric(c.getSiteNodes(2)[0]).Membership().IsLost(&wire.Node{Site: site}))
		})
	}
}

func TestDrainKeepsEnoughFailureDomains(t *testing.T) {
	c := newCluster(t)
	for siteIndex := range 5 {
		require.NoError(t, c.setDraining(&wire.Target{Site: getSiteName(siteIndex)}, true))
	}
	require.NoError(t, c.setDraining(&wire.Target{Node: "site5-0"}, true))
	require.ErrorContains(t, c.setDraining(&wire.Target{Node: "site5-1"}, true), "would have 2 failure domains")
	require.NoError(t, c.setDraining(&wire.Target{Site: "site0"}, false))
	require.NoError(t, c.setDraining(&wire.Target{Node: "site5-1"}, true))
}

func TestStatusCountsClosedSplitsOfWipedNode(t *testing.T) {
	const documentCount = 3000
	for name, nodeRange := range map[string][2]int{"owner": {0, nodesPerSite}, "follower": {nodesPerSite, sitesPerArea * nodesPerSite}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.storeClosedDocuments(documentCount)
			countReplicas := func() (count int) {
				for _, node := range c.Nodes() {
					count += getFabric(node).Statistics().Replication.StoredReplicas
				}
				return count
			}
			expectedCount := countReplicas()
			wiped := slices.MaxFunc(c.Nodes()[nodeRange[0]:nodeRange[1]], func(a, b *world.Node) int {
				return getFabric(a).Statistics().Replication.StoredReplicas - getFabric(b).Statistics().Replication.StoredReplicas
			})
			wiped.Disk.Wipe()
			wiped.Start()
			c.RunFor(200 * time.Millisecond)
			require.True(t, slices.ContainsFunc(c.collectStatus().Nodes, func(node *wire.NodeStatus) bool {
				return node.Name != wiped.Self.Name && !node.SafeToStop
			}))
			for deadline := c.Now() + time.Minute; c.collectStatus().UnderReplicatedSplits > 0; {
				require.Less(t, c.Now(), deadline)
			}
			require.GreaterOrEqual(t, countReplicas(), expectedCount)
		})
	}
}

func TestOverloadedNodeAnswersStatusWithItsLastCensus(t *testing.T) {
	const documentCount = 3000
	c := newCluster(t)
	t.Cleanup(c.Close)
	c.storeClosedDocuments(documentCount)
	require.EqualValues(t, documentCount, c.collectStatus().Splits)
	busy := slices.MaxFunc(c.Nodes(), func(a, b *world.Node) int {
		return getFabric(a).Statistics().Replication.StoredReplicas - getFabric(b).Statistics().Replication.StoredReplicas
	})
	busy.SetCPUSlowdown(1)
	// Each slice of the census waits behind one of these events.
	var runEvent func()
	runEvent = func() {
		busy.ChargeCPU(250 * time.Millisecond)
		busy.Environment().Admission.Post(admission.Repair, runEvent)
	}
	busy.Do(runEvent)
	busy.Environment().Admission.SetClientDelay(admission.Read, admission.MaxDelay)
	startedAt := c.Now()
	status := c.collectStatus()
	require.Less(t, c.Now()-startedAt, 5*time.Second)
	require.EqualValues(t, documentCount, status.Splits)
	require.False(t, findNodeStatus(status, busy.Self.Name).SafeToStop)
}
