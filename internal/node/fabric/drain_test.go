package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/operations"
)

func (c *cluster) requireDraining(node *world.Node, expected bool) {
	c.t.Helper()
	for _, observer := range c.Nodes() {
		if observer.IsRunning() {
			site := getFabric(observer).Overlay().PeekSite(node.Self.Site)
			require.Equal(c.t, expected, site.FindNode(node.Self.Name).Draining, "node %s as seen from %s", node, observer)
		}
	}
}

func TestOldOrEmptyDiskDoesNotUndoADrainOrItsCancellation(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	node := c.getSiteNodes(2)[0]
	for _, isDraining := range []bool{true, false} {
		image := node.Disk.CopyImage()
		setLocalDraining(node, isDraining)
		c.RunFor(500 * time.Millisecond)
		for _, damageDisk := range []func(){func() { node.Disk.RollBack(image) }, node.Disk.Wipe} {
			damageDisk()
			node.Start()
			c.RunFor(10 * time.Second)
			c.requireDraining(node, isDraining)
		}
	}
}

func TestCommandThatMatchesAnOldDiskIsKept(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	node := c.getSiteNodes(2)[0]
	image := node.Disk.CopyImage()
	setLocalDraining(node, true)
	c.RunFor(500 * time.Millisecond)
	node.Disk.RollBack(image)
	node.Start()
	setLocalDraining(node, false)
	c.RunFor(10 * time.Second)
	c.requireDraining(node, false)
}

func TestStartingNodeDoesNotCancelOnlyPartOfASiteDrain(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	operator, target := c.getOperatorNode(), &wire.Target{Site: getSiteName(3)}
	require.NoError(t, c.setDraining(target, true))
	c.RunFor(time.Second)
	operator.Disk.Wipe()
	operator.Start()
	for attemptCount := 0; c.setDraining(target, false) != nil; attemptCount++ {
		require.Less(t, attemptCount, 1000)
		c.RunFor(10 * time.Millisecond)
	}
	c.RunFor(10 * time.Second)
	for _, node := range c.getSiteNodes(3) {
		c.requireDraining(node, false)
	}
}

func TestOneOfTwoConcurrentDrainsIsRefusedIfBothLeaveTooFewFailureDomains(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	results := map[int]error{}
	for siteIndex := range 2 {
		operator := c.getSiteNodes(2 + siteIndex)[0]
		operator.Do(func() {
			getFabric(operator).Operations().SetDraining(&wire.Target{Site: getSiteName(siteIndex)}, true,
				func(_ *wire.Target, err error) { results[siteIndex] = err })
		})
	}
	require.True(t, c.RunUntil(time.Minute, func() bool { return len(results) == 2 }))
	refusedIndex := slices.IndexFunc([]int{0, 1}, func(siteIndex int) bool { return results[siteIndex] != nil })
	require.ErrorContains(t, results[refusedIndex], "would have 2 failure domains")
	require.NoError(t, results[1-refusedIndex])
	c.RunFor(3 * time.Second)
	c.requireDraining(c.getSiteNodes(1 - refusedIndex)[0], true)
	c.appendEdits(3, 1, "a")

	c.addSite()
	c.RunFor(10 * time.Second)
	c.requireDraining(c.getSiteNodes(refusedIndex)[0], false)
}

func TestDrainIsSuspendedWhileARemovalLeavesTooFewFailureDomains(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	drained := &wire.Target{Site: "site1"}
	require.NoError(t, c.setDraining(drained, true))
	c.RunFor(30 * time.Second)
	for _, node := range c.getSiteNodes(2) {
		node.Crash()
	}
	require.NoError(t, c.removeTarget(&wire.Target{Site: "site2"}, operations.RemoveLost))
	require.ErrorContains(t, c.removeTarget(drained, operations.RemoveDrained), "would have 2 failure domains")
	c.appendEdits(0, 1, "a")

	c.addSite()
	c.RunFor(10 * time.Second)
	c.requireDraining(c.getSiteNodes(1)[0], true)
}

func TestRemovalWaitsForDormantReplicas(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	node := c.getSiteNodes(1)[0]
	target := &wire.Target{Node: node.Self.Name}
	require.NoError(t, c.setDraining(target, true))
	c.RunFor(30 * time.Second)
	node.Do(func() {
		record := location.NewRecord(1, []*wire.Member{{Node: node.Self, BootId: node.Environment().BootID}})
		require.NoError(t, getFabric(node).Engine().Prepare(&wire.KeyedRecord{Key: location.DocumentKey(documentID), Record: record}))
	})
	require.ErrorContains(t, c.removeTarget(target, operations.RemoveDrained), "has reported 1 replicas")
}

func TestDrainingFlagOfDiskFormat2BecomesAClusterEntry(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	node := c.getSiteNodes(2)[0]
	node.Do(func() { getFabric(node).Overlay().SetDraining(true) })
	c.RunFor(time.Second)
	c.restartNodes([]*world.Node{node})
	node.Disk.Wipe()
	node.Start()
	c.RunFor(10 * time.Second)
	c.requireDraining(node, true)
}

func TestNodeWithAnUnregisteredReplicaIsNotDrained(t *testing.T) {
	c, older, newer := missTwoCreations(t)
	older.restoreDocument()
	newer.mountDisks(3)
	c.RunFor(time.Minute)
	node := c.listUnregisteredHolders()[0]
	target := &wire.Target{Site: node.Self.Site, Node: node.Self.Name}
	require.NoError(t, c.setDraining(target, true))
	require.True(t, c.RunUntil(time.Minute, func() bool { return getFabric(node).Statistics().Replication.StoredReplicas == 0 }))
	require.ErrorContains(t, c.removeTarget(target, operations.RemoveDrained), "has 1 replicas that it has set aside")

	require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
	c.RunFor(time.Minute)
	require.NoError(t, c.removeTarget(target, operations.RemoveDrained))
}

// journal/bugs/unregistered-replica-blocks-drain.md
func TestDrainEndsOnceAnUnregisteredReplicaIsSalvaged(t *testing.T) {
	c, older, newer := missTwoCreations(t)
	older.restoreDocument()
	newer.mountDisks(3)
	node := c.listUnregisteredHolders()[0]
	target := &wire.Target{Site: node.Self.Site, Node: node.Self.Name}
	require.NoError(t, c.setDraining(target, true))
	c.RunFor(2 * time.Minute)
	require.Len(t, c.listUnregisteredHolders(), 3)
	require.ErrorContains(t, c.removeTarget(target, operations.RemoveDrained), "bivane salvage")
	require.Equal(t, []string{"new"}, c.salvageEdits())
	require.NoError(t, c.removeTarget(target, operations.RemoveDrained))
}
