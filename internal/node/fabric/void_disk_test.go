package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func TestVoidDisksRecoverTheOnlyCopyOfARegisteredDocument(t *testing.T) {
	c := startClusterForShardLoss(t)
	siteIndex := c.listAreasWithoutShard()[0]
	c.appendEdits(siteIndex, 1, "a")
	c.RunFor(time.Minute)
	c.reviveShardWithout(func() []*world.Node {
		c.appendEdits(siteIndex, 2, "b")
		return c.listHolders()
	}).mountDisks(3)
	require.Empty(t, listNames(c.listUnregisteredHolders()))
	c.requireEditsAtAllNodes("a", "b")

	// The comparison has ended the void state, so the disks claim the document after a revival that misses its move.
	missed := c.prepareShardRollback()
	c.moveDocument(c.listAreasWithoutShard()[1])
	c.RunFor(time.Minute)
	missed()
	c.restartAllNodes()
	c.reviveHomeShard()
	c.RunFor(time.Minute)
	c.requireEditsAtAllNodes("a", "b")
}

func TestDiskStaysVoidThroughRestartsWithoutItsHomeShard(t *testing.T) {
	c, key := startClusterForShardLoss(t), location.DocumentKey(documentID)
	missed := c.missCreation(c.listAreasWithoutShard()[0], "old")
	rollBack := c.prepareShardRollback()
	rollBack()
	for _, node := range missed.nodes {
		node.Crash()
	}
	missed.mountDisks(3)
	c.restartAllNodes()
	require.True(t, getFabric(missed.nodes[0]).Maintenance().Directory.IsVoid(key))
	c.reviveHomeShard()
	c.RunFor(time.Minute)
	require.Empty(t, c.listHomeShard())
	require.False(t, getFabric(missed.nodes[0]).Maintenance().Directory.IsVoid(key))
	require.Equal(t, []string{"old"}, c.salvageEdits())
}

func TestVoidDisksKeepTheEditsThatTheRevivalOfTheirDocumentLost(t *testing.T) {
	c := startClusterForShardLoss(t)
	siteIndex := c.listAreasWithoutShard()[0]
	c.appendEdits(siteIndex, 1, "a")
	c.RunFor(time.Minute)
	holders := c.listRankedReplicas()
	survivorImage := holders[2].Disk.CopyImage()
	missed := c.reviveShardWithout(func() []*world.Node {
		c.appendEdits(siteIndex, 2, "lost")
		holders[2].Crash()
		holders[2].Disk.RollBack(survivorImage)
		for _, node := range holders[:2] {
			node.Crash()
		}
		holders[2].Start()
		return holders[:2]
	})
	require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(location.DocumentKey(documentID), true).Condition)
	c.appendEdits(siteIndex, 2, "b")
	for index := range missed.nodes {
		missedDisks{c, missed.nodes[index:], missed.images[index:]}.mountDisks(1)
	}
	c.requireEditsAtAllNodes("a", "b")
	require.Equal(t, []string{"a", "lost"}, c.salvageEdits())
}

// The whole cluster returns to its disks from before a revival, so the next revival has the same count.
func TestRevivalSupersedesOneOfWhichNoMountedDiskKnows(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas, shardKey := c.listAreasWithoutShard(), location.HomeShardKey(location.DocumentKey(documentID))
	c.prepareShardRollback()()
	copyImages := func() (images []world.Image) {
		c.syncDisks(c.Nodes())
		for _, node := range c.Nodes() {
			images = append(images, node.Disk.CopyImage())
		}
		return images
	}
	earlyImages := copyImages()
	c.reviveHomeShard()
	c.appendEdits(areas[0], 1, "first")
	c.RunFor(time.Minute)
	firstHolders, firstShardHolders, firstImages := c.listHolders(), c.listShardHolders(shardKey), copyImages()
	for index, node := range c.Nodes() {
		node.Crash()
		node.Disk.RollBack(earlyImages[index])
	}
	c.restartAllNodes()
	c.reviveHomeShard()
	c.appendEdits(areas[1], 1, "second")
	c.RunFor(time.Minute)

	for _, node := range append(firstHolders, firstShardHolders[0]) {
		missedDisks{c, []*world.Node{node}, firstImages[slices.Index(c.Nodes(), node):]}.mountDisks(1)
	}
	c.appendEdits(areas[0], 2, "third")
	c.requireEditsAtAllNodes("second", "third")
	require.Equal(t, []string{"first"}, c.salvageEdits())
}

// journal/bugs/earlier-restore-names-no-group.md
func TestRestoreThatNamesNoGroupReplacesOneWhoseNodesAreRemoved(t *testing.T) {
	c, key := startClusterForShardLoss(t), location.DocumentKey(documentID)
	areas := c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "saved")
	c.RunFor(time.Minute)
	lost := c.listHolders()
	c.detachDisks(lost)
	c.declareNodesLost(lost)
	rollBack := c.prepareShardRollback()
	require.Nil(t, c.submitRequest(areas[1], newRestoreRequest(1, "saved")).Error)
	c.appendEdits(areas[1], 2, "later")
	c.RunFor(time.Minute)
	holders := c.listHolders()
	for _, node := range holders {
		node.Do(func() {
			state := getFabric(node).Engine().Catalog().FindState(key).CloneVT()
			state.Record.Configuration.ReplacedGroupIds = nil
			node.Environment().Disk.Set(disk.TableReplicaState.Key(key), disk.Encode(state))
		})
	}
	c.syncDisks(holders)
	rollBack()
	c.restartRemainingNodes(nil)
	c.reviveHomeShard()
	c.RunFor(time.Minute)
	c.requireEditsAtAllNodes("saved", "later")
}
