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

// runWithMissedTombstoneOrRestore runs test after two revivals of the home shard. The first has missed a creation of the
// document, and the second either another creation and its deletion, or a restore into the free ID.
func runWithMissedTombstoneOrRestore(t *testing.T, test func(t *testing.T, c *cluster, older, newer missedDisks)) {
	for name, missedRequests := range map[string][]*wire.Request{
		"tombstone": {newAppendRequest(newAppend(1, "new")), newDeleteRequest()},
		"restore":   {newRestoreRequest(1, "restored")},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterForShardLoss(t)
			areas := c.listAreasWithoutShard()
			older := c.missCreation(areas[0], "old")
			newer := c.reviveShardWithout(func() (holders []*world.Node) {
				for index, request := range missedRequests {
					require.Nil(t, c.submitRequest(areas[1], request).Error)
					c.RunFor(time.Minute)
					if index == 0 {
						holders = c.listHolders()
					}
				}
				return holders
			})
			test(t, c, older, newer)
		})
	}
}

// reviveShardAThirdTime has the older document serve behind a partition, while a revival loses its registration and the newer disks return.
func (c *cluster) reviveShardAThirdTime(older, newer missedDisks) (holders []*world.Node, healPartition func()) {
	rollBack := c.prepareShardRollback()
	older.restoreDocument()
	c.appendEdits(c.GetSiteIndex(older.nodes[0]), 2, "second")

	holders = c.listHolders()
	partition := c.Block(func(from, to *world.Node) bool {
		return slices.Contains(holders, from) != slices.Contains(holders, to)
	})
	rollBack()
	c.RunFor(10 * time.Second)
	c.reviveHomeShard()
	for _, node := range newer.nodes {
		node.Crash()
	}
	newer.mountDisks(3)
	require.Nil(c.t, c.Submit(holders[0], documentID, newAppendRequest(newAppend(3, "third"))).Error)
	return holders, partition.Heal
}

// journal/bugs/third-revival-erases-serving-document.md
func TestReturnedTombstoneOrRestoreDoesNotEraseAServingDocument(t *testing.T) {
	runWithMissedTombstoneOrRestore(t, func(_ *testing.T, c *cluster, older, newer missedDisks) {
		_, healPartition := c.reviveShardAThirdTime(older, newer)
		healPartition()
		c.RunFor(time.Minute)
		c.requireEditsAtAllNodes("old", "second", "third")
		c.restartAllNodes()
		c.requireEditsAtAllNodes("old", "second", "third")
	})
}

func TestReturnedTombstoneOrRestoreDoesNotEraseARestartedDocument(t *testing.T) {
	runWithMissedTombstoneOrRestore(t, func(t *testing.T, c *cluster, older, newer missedDisks) {
		holders, healPartition := c.reviveShardAThirdTime(older, newer)
		for _, node := range holders {
			node.Crash()
			node.Start()
		}
		healPartition()
		c.RunFor(time.Minute)
		require.ElementsMatch(t, listNames(holders), listNames(c.listHolders()))
		c.requireEditsAtAllNodes("old", "second", "third")
	})
}

func TestReturnedTombstoneOrRestoreDoesNotReplaceARegisteredDocument(t *testing.T) {
	runWithMissedTombstoneOrRestore(t, func(_ *testing.T, c *cluster, older, newer missedDisks) {
		older.restoreDocument()
		c.appendEdits(0, 2, "second")
		newer.mountDisks(3)
		c.restartAllNodes()
		c.requireEditsAtAllNodes("old", "second")
	})
}

// deleteBeforeRevival deletes the document, and revives its home shard from a survivor that has the tombstone.
func (c *cluster) deleteBeforeRevival(siteIndex int) {
	require.Nil(c.t, c.submitRequest(siteIndex, newDeleteRequest()).Error)
	c.RunFor(time.Minute)
	c.prepareShardRollback()()
	c.reviveHomeShard()
	c.RunFor(time.Minute)
}

// journal/bugs/restarted-node-keeps-deleted-id.md
func TestReplicaOfADeletedIDIsErasedAfterRestartsWithoutItsHomeShard(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	older := c.missCreation(areas[0], "old")
	c.appendEdits(areas[1], 1, "new")
	c.deleteBeforeRevival(areas[1])

	key, node := location.DocumentKey(documentID), older.nodes[0]
	shardHolders := c.listShardHolders(location.HomeShardKey(key))
	for _, holder := range shardHolders {
		holder.Crash()
	}
	node.Crash()
	older.mountDisks(1)
	require.True(t, getFabric(node).Maintenance().Directory.HasRevivedHomeShard(key))
	for range 2 {
		c.syncDisks(older.nodes[:1])
		node.Crash()
		node.Start()
		c.RunFor(10 * time.Second)
	}
	require.Contains(t, listNames(c.listHolders()), node.Self.Name)
	for _, holder := range shardHolders {
		holder.Start()
	}
	c.RunFor(time.Minute)
	require.Empty(t, listNames(c.listUnregisteredHolders()))
	c.requireDeletedAtAllNodes()
}

func TestUnregisteredReplicaIsErasedAfterItsNodeMissedADeletionAndARevival(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	older, newer := c.missCreation(areas[0], "old"), c.missCreation(areas[1], "new")
	older.restoreDocument()
	newer.mountDisks(3)
	node := c.listUnregisteredHolders()[0]
	c.syncDisks([]*world.Node{node})
	node.Crash()
	c.deleteBeforeRevival(areas[0])
	node.Start()
	c.RunFor(time.Minute)
	require.Empty(t, listNames(c.listUnregisteredHolders()))
}

func TestQuarantinedReplicaIsErasedAfterItsNodeMissedADeletionAndARevival(t *testing.T) {
	c, older, newer := missTwoCreations(t)
	older.restoreDocument()
	newer.mountDisks(3)
	node := c.listUnregisteredHolders()[0]
	node.Disk.InjectDamage(disk.ReplicaData)
	node.Disk.Scrub()
	c.RunFor(time.Minute)
	require.Equal(t, 1, countQuarantined(node))
	c.syncDisk(node)
	node.Crash()
	c.deleteBeforeRevival(c.GetSiteIndex(older.nodes[0]))
	node.Start()
	c.RunFor(time.Minute)
	require.Zero(t, countQuarantined(node))
}

func TestUnregisteredReplicaThatHasServedSinceADeletionSurvivesRestarts(t *testing.T) {
	runWithMissedTombstoneOrRestore(t, func(t *testing.T, c *cluster, older, newer missedDisks) {
		holders, healPartition := c.reviveShardAThirdTime(older, newer)
		c.restartAllNodes()
		healPartition()
		for range 2 {
			c.RunFor(time.Minute)
			c.syncDisks(holders)
			c.restartAllNodes()
		}
		c.RunFor(time.Minute)
		require.ElementsMatch(t, listNames(holders), listNames(c.listHolders()))
		c.requireEditsAtAllNodes("old", "second", "third")
	})
}

func TestReplicaThatWasActiveAtARevivalIsErasedAfterItsNodeMissedADeletion(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas, rollBack := c.listAreasWithoutShard(), c.prepareRegistrationLoss()
	c.appendEdits(areas[0], 1, "old")
	c.RunFor(time.Minute)
	holders := c.listHolders()
	partition := c.Block(func(from, to *world.Node) bool {
		return slices.Contains(holders, from) != slices.Contains(holders, to)
	})
	rollBack(holders)
	c.appendEdits(areas[1], 1, "new")
	c.RunFor(time.Minute)
	c.prepareShardRollback()()
	c.reviveHomeShard()
	c.RunFor(time.Minute)
	c.deleteBeforeRevival(areas[1])
	partition.Heal()
	c.RunFor(time.Minute)
	c.requireDeletedAtAllNodes()
	require.Empty(t, listNames(c.listUnregisteredHolders()))
}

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

// journal/bugs/restarted-newer-document-loses-id.md
func TestNewerDocumentKeepsItsIDAfterARestartBeforeTheSecondRevival(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	older := c.missCreation(areas[0], "old")
	rollBack := c.prepareShardRollback()
	c.appendEdits(areas[1], 1, "new")
	c.RunFor(time.Minute)
	newerNodes := c.listHolders()
	rollBack()
	for _, node := range older.nodes {
		node.Crash()
	}
	older.mountDisks(3)
	for _, node := range newerNodes {
		node.Crash()
		node.Start()
	}
	c.RunFor(2 * time.Second)

	// The partition decides the race between the two registrations: the older group's arrives first.
	partition := c.Block(func(from, to *world.Node) bool {
		return slices.Contains(newerNodes, from) != slices.Contains(newerNodes, to)
	})
	c.reviveHomeShard()
	c.RunFor(10 * time.Second)
	partition.Heal()
	c.RunFor(time.Minute)

	c.requireEditsAtAllNodes("new")
}

// Release 0.2.0 did not name the group that a restore replaced, so the second restore does not name the registered one.
func TestSecondRestoreReplacesTheGroupThatALegacyRestoreReplaced(t *testing.T) {
	c, key := startClusterForShardLoss(t), location.DocumentKey(documentID)
	areas := c.listAreasWithoutShard()
	loseDocument := func() {
		c.RunFor(time.Minute)
		lost := c.listHolders()
		c.detachDisks(lost)
		c.declareNodesLost(lost)
	}
	c.appendEdits(areas[0], 1, "saved")
	loseDocument()
	rollBack := c.prepareShardRollback()
	require.Nil(t, c.submitRequest(areas[1], newRestoreRequest(1, "saved")).Error)
	loseDocument()
	require.Nil(t, c.submitRequest(areas[2], newRestoreRequest(2, "saved")).Error)
	c.appendEdits(areas[2], 2, "later")
	c.RunFor(time.Minute)
	holders := c.listHolders()
	for _, node := range holders {
		node.Do(func() {
			state := getFabric(node).Engine().Catalog().FindState(key).CloneVT()
			state.Record.Configuration.ReplacedGroupIds = state.Record.Configuration.ReplacedGroupIds[1:]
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
