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

// detachDisks leaves nodes stopped with empty disks.
func (c *cluster) detachDisks(nodes []*world.Node) (mountOriginalDisks func()) {
	var images []world.Image
	for _, node := range nodes {
		node.Crash()
		images = append(images, node.Disk.CopyImage())
		node.Disk.Wipe()
	}
	return func() {
		for index, node := range nodes {
			node.Disk.RollBack(images[index])
			node.Start()
			c.RunFor(time.Minute)
		}
	}
}

func (c *cluster) requireEditsAtAllNodes(expected ...string) {
	c.t.Helper()
	for _, node := range c.Nodes() {
		if node.IsRunning() {
			response := c.Submit(node, documentID, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}})
			require.Nil(c.t, response.Error, node.Self.Name)
			require.Equal(c.t, expected, listContents(response.Page), node.Self.Name)
		}
	}
}

// requireDeletionIsFinal deletes the document, and checks that no replica remains.
func (c *cluster) requireDeletionIsFinal(siteIndex int) {
	c.t.Helper()
	require.Nil(c.t, c.submitRequest(siteIndex, newDeleteRequest()).Error)
	c.RunFor(time.Minute)
	require.Empty(c.t, listNames(c.listHolders()))
	require.Equal(c.t, wire.ErrorCode_ERROR_CODE_DELETED, c.submitAppend(siteIndex, newAppend(9, "late")).Error.GetCode())
}

func TestDeletionOnAReturningDiskDoesNotEraseARevivedDocument(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "old")
	c.RunFor(time.Minute)
	rollBack, holders := c.prepareShardRollback(), c.listHolders()
	holders[2].Crash()
	require.Nil(t, c.Submit(holders[0], documentID, newDeleteRequest()).Error)
	c.RunFor(5 * time.Second)
	mountOriginalDisks := c.detachDisks(holders[:2])
	rollBack()
	c.restartAllNodes()
	c.reviveHomeShard()
	require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(location.DocumentKey(documentID), true).Condition)
	c.appendEdits(areas[1], 2, "new")
	c.RunFor(time.Minute)

	mountOriginalDisks()
	require.Len(t, c.listHolders(), 3)
	c.requireEditsAtAllNodes("old", "new")
	c.requireDeletionIsFinal(areas[1])
}

func TestDeletionOnAReturningDiskDoesNotHideADocumentCreatedAfterAShardRevival(t *testing.T) {
	c := startClusterForShardLoss(t)
	rollBack, areas := c.prepareShardRollback(), c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "old")
	c.RunFor(time.Minute)
	holders := c.listHolders()
	require.Nil(t, c.Submit(holders[0], documentID, newDeleteRequest()).Error)
	c.RunFor(time.Minute)
	mountOriginalDisks := c.detachDisks(holders)
	rollBack()
	c.restartAllNodes()
	c.reviveHomeShard()
	require.Empty(t, c.getListingGap())
	c.appendEdits(areas[1], 1, "new")

	mountOriginalDisks()
	c.moveDocument(areas[0])
	c.RunFor(time.Minute)
	require.Len(t, c.listHolders(), 3)
	c.requireEditsAtAllNodes("new")
	c.requireDeletionIsFinal(areas[1])
}

func TestCachedDeletionDoesNotHideARevivedDocument(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "old")
	c.RunFor(time.Minute)
	holders := c.listHolders()
	shardHolders := c.listShardHolders(location.HomeShardKey(location.DocumentKey(documentID)))
	c.requireEditsAtAllNodes("old")
	for _, node := range append(slices.Clone(shardHolders), holders[2]) {
		node.Crash()
	}
	require.Nil(t, c.submitRequest(areas[1], newDeleteRequest()).Error)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, c.submitRead(areas[1], 0).Error.GetCode(), "while the home shard is down")
	c.detachDisks(holders[:2])
	// Only the site areas[1] keeps the tombstone in memory.
	for _, node := range c.Nodes() {
		if c.GetSiteIndex(node) != areas[1] {
			node.Crash()
			node.Start()
			c.RunFor(5 * time.Second)
		}
	}
	require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(location.DocumentKey(documentID), true).Condition)
	c.RunFor(time.Minute)
	c.requireEditsAtAllNodes("old")
}
