package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

// restartAllNodes discards every hint.
func (c *cluster) restartAllNodes() {
	for _, node := range c.Nodes() {
		node.Crash()
	}
	for _, node := range c.Nodes() {
		node.Start()
	}
	c.RunFor(10 * time.Second)
}

// reviveShardWithoutDocumentDisks revives a home shard that has missed the document's creation, while the
// document's nodes run on empty disks.
func (c *cluster) reviveShardWithoutDocumentDisks(siteIndex int) (mountOriginalDisks func()) {
	rollBack := c.prepareShardRollback()
	c.appendEdits(siteIndex, 1, "old")
	c.RunFor(time.Minute)
	holders := c.listHolders()
	rollBack()
	mountOriginalDisks = c.detachDisks(holders)
	c.restartAllNodes()
	c.reviveHomeShard()
	require.Empty(c.t, c.getListingGap())
	require.Empty(c.t, c.listHomeShard())
	return mountOriginalDisks
}

func TestDocumentWhoseDisksReturnAfterAShardRevivalIsSetAsideUntilItsSalvage(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	c.reviveShardWithoutDocumentDisks(areas[0])()
	require.Empty(t, c.listHomeShard())
	require.Len(t, c.listUnregisteredHolders(), 3)
	c.salvageAndRestore()
	require.Len(t, c.listHomeShard(), 1)
	require.Equal(t, []string{"old"}, c.readEdits(areas[1], 0))
}

func TestReturningDisksGiveNoSecondOwnerToADocumentCreatedAfterAShardRevival(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	mountOriginalDisks := c.reviveShardWithoutDocumentDisks(areas[0])
	c.appendEdits(areas[1], 1, "new")
	mountOriginalDisks()
	c.appendEdits(areas[0], 2, "later")
	for _, siteIndex := range areas {
		require.Equal(t, []string{"new", "later"}, c.readEdits(siteIndex, 0))
	}
	require.Len(t, c.listHolders(), 3)
}

func TestDeletionThatARevivedHomeShardMissedIsRegisteredAgain(t *testing.T) {
	for name, hasMissedCreation := range map[string]bool{"with the creation": true, "without the creation": false} {
		t.Run(name, func(t *testing.T) {
			c := startClusterForShardLoss(t)
			rollBack, areas := c.prepareShardRollback(), c.listAreasWithoutShard()
			c.appendEdits(areas[0], 1, "a")
			c.RunFor(time.Minute)
			holders := c.listHolders()
			if !hasMissedCreation {
				rollBack = c.prepareShardRollback()
			}
			require.Nil(t, c.Submit(holders[0], documentID, newDeleteRequest()).Error)
			c.RunFor(time.Minute)
			rollBack()
			c.restartAllNodes()
			c.reviveHomeShard()
			require.Empty(t, c.getListingGap())
			listed := c.listHomeShard()
			require.Len(t, listed, 1)
			require.True(t, listed[0].Record.Configuration.Deleted)
			require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, c.submitAppend(areas[1], newAppend(1, "other")).Error.GetCode())
		})
	}
}
