package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// journal/bug-earlier-restore-names-no-group.md

// prepareRegistrationLoss returns a function that rolls the home shard back to its present state, and announces no revival.
// It discards the hints of all nodes but those of uninterrupted.
func (c *cluster) prepareRegistrationLoss() (rollBack func(uninterrupted []*world.Node)) {
	shardHolders := c.listShardHolders(location.HomeShardKey(location.DocumentKey(documentID)))
	var images []world.Image
	for _, node := range shardHolders {
		images = append(images, node.Disk.CopyImage())
	}
	return func(uninterrupted []*world.Node) {
		restarted := slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *world.Node) bool {
			return !node.IsRunning() || slices.Contains(uninterrupted, node)
		})
		for _, node := range restarted {
			node.Crash()
		}
		for index, node := range shardHolders {
			node.Disk.RollBack(images[index])
		}
		for _, node := range restarted {
			node.Start()
		}
		c.RunFor(10 * time.Second)
	}
}

// missLegacyRestore returns the disks of a restored group that the home shard lacks. As after a restore
// of a lost document by 6312968, the group has generation 1 and names no replaced group.
func (c *cluster) missLegacyRestore(siteIndex int) missedDisks {
	rollBack := c.prepareRegistrationLoss()
	require.Nil(c.t, c.submitRequest(siteIndex, &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}).Error)
	require.Nil(c.t, c.submitRequest(siteIndex, newRestoreRequest(1, "restored")).Error)
	c.RunFor(time.Minute)
	require.EqualValues(c.t, 1, c.locateRecord(siteIndex).Configuration.Generation)
	missed := missedDisks{cluster: c, nodes: c.listHolders()}
	for _, node := range missed.nodes {
		node.Do(func() { getFabric(node).Halt(func() {}) })
	}
	c.RunFor(5 * time.Second)
	for _, node := range missed.nodes {
		node.Crash()
		missed.images = append(missed.images, node.Disk.CopyImage())
		node.Disk.Wipe()
	}
	rollBack(nil)
	return missed
}

// startWithLegacyRestore returns a cluster whose home shard has a group of generation 0 on holders, and lacks that of restored.
func startWithLegacyRestore(t *testing.T) (c *cluster, holders []*world.Node, restored missedDisks) {
	c = startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	restored = c.missLegacyRestore(areas[0])
	c.appendEdits(areas[1], 1, "created")
	c.RunFor(time.Minute)
	return c, c.listHolders(), restored
}

// reviveShardAndMount revives the home shard from a survivor that has missed nothing, and then mounts disks.
func (c *cluster) reviveShardAndMount(disks missedDisks) {
	c.restartRemainingNodes(disks.nodes)
	c.prepareShardRollback()()
	c.reviveHomeShard()
	for _, node := range disks.nodes {
		node.Crash()
	}
	disks.mountDisks(len(disks.nodes))
}

func TestLegacyRestoreDoesNotReplaceAnotherDocument(t *testing.T) {
	c, _, restored := startWithLegacyRestore(t)
	c.reviveShardAndMount(restored)
	c.requireEditsAtAllNodes("created")
	c.restartAllNodes()
	c.requireEditsAtAllNodes("created")
	require.ElementsMatch(t, listNames(restored.nodes), listNames(c.listUnregisteredHolders()))
	c.requireDeletionIsFinal(0)
	require.Empty(t, listNames(c.listUnregisteredHolders()))
}

func TestLegacyRestoreReplacesAGroupWhoseNodesWereRemoved(t *testing.T) {
	c, holders, restored := startWithLegacyRestore(t)
	c.detachDisks(holders)
	c.declareNodesLost(holders)
	c.reviveShardAndMount(restored)
	c.requireEditsAtAllNodes("restored")
	require.Empty(t, listNames(c.listUnregisteredHolders()))
}

func TestReviveRegistersALegacyRestoreInPlaceOfAGroupWithoutReplicas(t *testing.T) {
	c, holders, restored := startWithLegacyRestore(t)
	key := location.DocumentKey(documentID)
	c.reviveShardAndMount(restored)
	c.detachDisks(holders[1:])
	c.restartAllNodes()
	require.Contains(t, c.inspectGroup(key, true).Reason, "unmount the disks of the one to discard")
	c.detachDisks(holders[:1])
	c.restartAllNodes()
	diagnosis := c.inspectGroup(key, true)
	require.Equal(t, wire.Condition_CONDITION_INTACT, diagnosis.Condition, diagnosis.Reason)
	c.requireEditsAtAllNodes("restored")
}

func TestRestoreAfterARevivalReplacesTheGroupThatALegacyRestoreReplaced(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "saved")
	c.RunFor(time.Minute)
	lostNodes, second := c.listHolders(), c.listHomeShard()[0]
	c.detachDisks(lostNodes)
	c.declareNodesLost(lostNodes)
	c.prepareShardRollback()()
	c.reviveHomeShard()

	// The survivor of the next revival has the group first, which the record of second does not name.
	first, node := second.CloneVT(), c.getOperatorNode()
	first.Record.Configuration.GroupId++
	registerGroup := func(group *wire.KeyedRecord) {
		node.Do(func() {
			getFabric(node).Maintenance().Directory.ReplaceRegistration(group, second.Record, func(*wire.Record, *wire.Error) {})
		})
		c.RunFor(time.Minute)
		require.Equal(t, group.Record.Configuration.GroupId, c.listHomeShard()[0].Record.Configuration.GroupId)
	}
	registerGroup(first)
	rollBack := c.prepareShardRollback()
	registerGroup(second)
	require.Nil(t, c.submitRequest(areas[1], newRestoreRequest(1, "saved")).Error)
	c.appendEdits(areas[1], 2, "next")
	restoredID := c.locateRecord(areas[1]).Configuration.GroupId
	rollBack()
	c.reviveHomeShard()
	c.RunFor(time.Minute)
	require.Equal(t, restoredID, c.listHomeShard()[0].Record.Configuration.GroupId)
	c.requireEditsAtAllNodes("saved", "next")
}

// After the upgrade from 6312968, no node knows of a revival until the revived shard has had an owner.
// A transfer of the restored group would erase the other document's replica until then.
func TestLegacyRestoreErasesNoReplicaBeforeTheHomeShardHasAnswered(t *testing.T) {
	c, holders, restored := startWithLegacyRestore(t)
	key := location.DocumentKey(documentID)
	groupID := c.listHomeShard()[0].Record.Configuration.GroupId
	for _, node := range slices.Concat(c.listShardHolders(location.HomeShardKey(key)), restored.nodes) {
		node.Crash()
	}
	c.restartRemainingNodes(nil)
	restored.mountDisks(3)
	move := &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: holders[0].Self.Site}}}
	require.Contains(t, c.Submit(restored.nodes[0], documentID, move).Error.GetMessage(), "waits for home shard")
	c.RunFor(time.Minute)
	for _, node := range holders {
		require.Equal(t, groupID, getFabric(node).Engine().FindState(key).GetRecord().GetConfiguration().GetGroupId(), node.Self.Name)
	}
}
