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

func TestHomeShardThatTheFirstReleaseRevivedRegainsItsDocuments(t *testing.T) {
	c, shardKey := startClusterForShardLoss(t), location.HomeShardKey(location.DocumentKey(documentID))
	survivor, rollBack := c.listShardHolders(shardKey)[0], c.prepareShardRollback()
	c.appendEdits(c.listAreasWithoutShard()[0], 1, "a")
	c.RunFor(time.Minute)
	rollBack()
	c.reviveAsFirstRelease(survivor, shardKey)
	c.RunFor(10 * time.Second)
	require.Empty(t, c.getListingGap())
	require.Len(t, c.listHomeShard(), 1)
}

func TestRevivedHomeShardLearnsTheLastMoveOfALostDocument(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "a")
	c.RunFor(2 * time.Second)
	rollBack := c.prepareShardRollback()
	c.moveDocument(areas[1])
	c.RunFor(time.Minute)
	holders := c.listHolders()
	rollBack()
	for _, node := range holders {
		node.Crash()
	}
	c.RunFor(10 * time.Second)
	c.declareNodesLost(holders)
	c.reviveHomeShard()
	c.RunFor(time.Minute)
	require.EqualValues(t, 1, c.collectStatus().LostDocuments)
}

func TestHomeShardIsNotRevivedFromAReplicaThatRepairHasReplaced(t *testing.T) {
	c, shardKey := startClusterForShardLoss(t), location.HomeShardKey(location.DocumentKey(documentID))
	originals := c.listShardHolders(shardKey)
	var staleRecord *wire.Record
	originals[0].Do(func() { staleRecord = getFabric(originals[0]).Engine().Catalog().FindState(shardKey).Record })
	originals[0].Crash()
	c.RunFor(time.Minute)
	holders := c.listShardHolders(shardKey)
	replacement := holders[slices.IndexFunc(holders, func(node *world.Node) bool { return !slices.Contains(originals, node) })]
	var lost []*world.Node
	for _, node := range append(holders, originals...) {
		if node.IsRunning() && node != replacement {
			node.Crash()
			lost = append(lost, node)
		}
	}
	c.RunFor(10 * time.Second)
	c.declareNodesLost(lost)
	originals[0].Start()
	c.RunFor(time.Second)
	diagnosis := c.executeCall(&wire.MaintenanceCall{
		Key: shardKey, Operation: &wire.MaintenanceCall_Inspection{Inspection: &wire.Inspection{Record: staleRecord, Revive: true}},
	}).Diagnosis
	require.Equal(t, replacement.Self.Name, diagnosis.Survivor, "%v", diagnosis)
}

func TestForwardingPointersDoNotBlockAnIDThatTheRevivedHomeShardLacks(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	c.reviveShardWithout(func() []*world.Node {
		c.appendEdits(areas[0], 1, "lost")
		c.moveDocument(areas[1])
		c.RunFor(time.Minute)
		return c.listHolders()
	})
	c.appendEdits(areas[0], 1, "new")
	c.requireEditsAtAllNodes("new")
}

func TestRepeatedDeletionIsRegisteredInTheRevivedHomeShard(t *testing.T) {
	for registeredCount, name := range []string{"missed creation", "known creation"} {
		t.Run(name, func(t *testing.T) {
			c := startClusterForShardLoss(t)
			areas, rollBack := c.listAreasWithoutShard(), c.prepareShardRollback()
			c.appendEdits(areas[0], 1, "a")
			c.RunFor(2 * time.Second)
			holders := c.listHolders()
			if registeredCount > 0 {
				rollBack = c.prepareShardRollback()
			}
			require.Nil(t, c.submitRequest(areas[1], newDeleteRequest()).Error)
			c.RunFor(10 * time.Second)
			rollBack()
			c.detachDisks(holders)
			c.RunFor(10 * time.Second)
			c.declareNodesLost(holders)
			c.reviveHomeShard()
			require.Empty(t, c.getListingGap())
			require.Len(t, c.listHomeShard(), registeredCount)
			require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, c.submitRequest(areas[1], newDeleteRequest()).Error.GetCode())
			require.True(t, c.listHomeShard()[0].Record.Configuration.Deleted)
		})
	}
}

func TestDiskFromBeforeAMoveThatTheHomeShardMissedCannotBeRevived(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "a")
	c.RunFor(time.Minute)
	var mountStaleDisk func()
	stale := c.listHolders()[2:]
	c.reviveShardWithout(func() []*world.Node {
		mountStaleDisk = c.detachDisks(stale)
		stale[0].Start()
		c.RunFor(time.Minute)
		c.moveDocument(areas[1])
		c.RunFor(time.Minute)
		return c.listHolders()
	})
	stale[0].Crash()
	mountStaleDisk()
	require.Equal(t, wire.Condition_CONDITION_DESTROYED, c.inspectGroup(location.DocumentKey(documentID), true).Condition)
}

func TestDocumentCreatedAfterARevivalByTheFirstReleaseSurvivesTheNext(t *testing.T) {
	for _, olderState := range []string{"deleted", "live"} {
		t.Run(olderState, func(t *testing.T) {
			c, shardKey := startClusterForShardLoss(t), location.HomeShardKey(location.DocumentKey(documentID))
			areas, survivor, rollBack := c.listAreasWithoutShard(), c.listShardHolders(shardKey)[0], c.prepareShardRollback()
			c.appendEdits(areas[0], 1, "old")
			c.RunFor(time.Minute)
			holders := c.listHolders()
			if olderState == "deleted" {
				require.Nil(t, c.submitRequest(areas[0], newDeleteRequest()).Error)
				c.RunFor(time.Minute)
			}
			c.syncDisks(holders)
			rollBack()
			olderDisk := holders[0].Disk.CopyImage()
			c.detachDisks(holders)
			c.restartAllNodes()
			c.reviveAsFirstRelease(survivor, shardKey)
			c.RunFor(time.Minute)

			rollBack = c.prepareShardRollback()
			c.appendEdits(areas[1], 1, "new")
			c.RunFor(time.Minute)
			newer := c.listHolders()
			rollBack()
			holders[0].Crash()
			holders[0].Disk.RollBack(olderDisk)
			holders[0].Start()
			// The older disk registers first.
			for _, node := range newer {
				node.Pause()
			}
			c.reviveHomeShard()
			c.RunFor(10 * time.Second)
			for _, node := range newer {
				node.Resume()
			}
			c.RunFor(time.Minute)
			c.requireEditsAtAllNodes("new")
		})
	}
}

// journal/bugs/loss-test-fails-on-busy-host.md
func TestRevivalWaitsForItsRepairWhileOtherRevivalsFinish(t *testing.T) {
	c, key := startClusterForShardLoss(t), location.DocumentKey(documentID)
	c.appendEdits(c.listAreasWithoutShard()[0], 1, "a")
	c.RunFor(time.Minute)
	holders := c.listHolders()
	c.detachDisks(holders[1:])
	c.declareNodesLost(holders[1:])
	var diagnosis *wire.Diagnosis
	c.startInspection(key, true, func(result *wire.Diagnosis) { diagnosis = result })
	require.True(t, c.RunUntil(time.Minute, func() bool {
		configuration := getFabric(holders[0]).Engine().Catalog().FindRecord(key).Configuration
		return configuration.Generation > 0 && location.IsMoving(configuration)
	}))
	holders[0].Pause()
	c.AfterFunc(75*time.Second, holders[0].Resume)

	c.RunFor(25 * time.Second)
	c.prepareShardRollback()()
	c.reviveHomeShard()
	require.Nil(t, diagnosis)
	require.True(t, c.RunUntil(2*time.Minute, func() bool { return diagnosis != nil }))
	require.Equal(t, wire.Condition_CONDITION_REVIVED, diagnosis.Condition)
	require.Empty(t, diagnosis.Reason)
}

func TestSalvageFindsASuccessorFromAfterARevivalByTheFirstRelease(t *testing.T) {
	c, key := startClusterForShardLoss(t), location.DocumentKey(documentID)
	areas, survivor, rollBack := c.listAreasWithoutShard(), c.listShardHolders(location.HomeShardKey(key))[0], c.prepareShardRollback()
	c.appendEdits(areas[0], 1, "old")
	c.RunFor(time.Minute)
	holders := c.listHolders()
	rollBack()
	c.detachDisks(holders[1:])
	mountOlderDisk := c.detachDisks(holders[:1])
	c.restartAllNodes()
	c.reviveAsFirstRelease(survivor, location.HomeShardKey(key))
	c.RunFor(time.Minute)
	newer := c.missCreation(areas[1], "new")
	mountOlderDisk()
	c.RunFor(time.Minute)
	newer.mountDisks(1)
	require.Len(t, c.listUnregisteredHolders(), 2)
	c.salvageAndRestore()
	c.requireEditsAtAllNodes("new")
}
