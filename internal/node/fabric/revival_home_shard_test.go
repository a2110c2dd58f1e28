package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/baseline"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/placement"
)

func (c *cluster) executeCall(call *wire.MaintenanceCall) (result *wire.MaintenanceResult) {
	node := c.getOperatorNode()
	node.Do(func() {
		getFabric(node).Maintenance().Execute(call, func(actual *wire.MaintenanceResult) { result = actual })
	})
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return result != nil }))
	return result
}

func (c *cluster) listHomeShard() []*wire.KeyedRecord { return c.readListing().Records }

func (c *cluster) readListing() *wire.ShardListing {
	request := &wire.Request{Operation: &wire.Request_ShardList{ShardList: &wire.ShardList{}}}
	response := c.executeCall(&wire.MaintenanceCall{
		Key: location.HomeShardKey(location.DocumentKey(documentID)), Operation: &wire.MaintenanceCall_Request{Request: request},
	}).Response
	require.Nil(c.t, response.Error)
	return response.Listing
}

func (c *cluster) getListingGap() string {
	return c.executeCall(&wire.MaintenanceCall{Operation: &wire.MaintenanceCall_ListSites{ListSites: true}}).ListingGap
}

// prepareShardRollback returns a function that empties the disks of the home shard but for one, which
// returns to its present content.
func (c *cluster) prepareShardRollback() (rollBack func()) {
	shardHolders := c.listShardHolders(location.HomeShardKey(location.DocumentKey(documentID)))
	image := shardHolders[0].Disk.CopyImage()
	return func() {
		for index, node := range shardHolders {
			require.NotContains(c.t, listNames(c.listHolders()), node.Self.Name)
			node.Crash()
			if node.Disk.Wipe(); index == 0 {
				node.Disk.RollBack(image)
			}
		}
		for _, node := range shardHolders {
			node.Start()
		}
		c.RunFor(10 * time.Second)
	}
}

func (c *cluster) reviveHomeShard() {
	diagnosis := c.inspectGroup(location.HomeShardKey(location.DocumentKey(documentID)), true)
	require.Equal(c.t, wire.Condition_CONDITION_REVIVED, diagnosis.Condition, diagnosis.Reason)
}

// startClusterForShardLoss returns seven areas of three sites, with only the document's home shard.
func startClusterForShardLoss(t *testing.T) *cluster {
	t.Parallel()
	c := &cluster{t: t}
	c.Cluster = testbed.New(testbed.Config{
		World: world.Config{Seed: 1}, Sites: testbed.NewSites(21),
		SiteRTT: func(a, b int) time.Duration {
			if a/3 == b/3 {
				return nearRTT
			}
			return farRTT
		},
		NewProgram: func(_ *world.Node, env *host.Environment) world.Program {
			return fabric.New(env, fabric.Config{
				Overlay: overlay.Config{Seeds: []string{"site0-0", "site4-0"}}, Placement: placement.Config{Policy: baseline.Static{}},
				InitialShards: []int{location.HomeShardIndex(location.DocumentKey(documentID))},
			})
		},
	})
	for range 21 {
		c.addSite()
	}
	c.RunFor(5 * time.Second)
	require.NoError(t, c.Initialize())
	c.RunFor(5 * time.Second)
	return c
}

// listAreasWithoutShard returns the first site of each area that has no replica of the home shard.
func (c *cluster) listAreasWithoutShard() (siteIndexes []int) {
	shardHolders := c.listShardHolders(location.HomeShardKey(location.DocumentKey(documentID)))
	for first := 0; first < len(c.Nodes())/nodesPerSite; first += 3 {
		if !slices.ContainsFunc(shardHolders, func(node *world.Node) bool { return c.GetSiteIndex(node)/3 == first/3 }) {
			siteIndexes = append(siteIndexes, first)
		}
	}
	require.GreaterOrEqual(c.t, len(siteIndexes), 2)
	return siteIndexes
}

func TestRevivedHomeShardRegainsADocumentWhoseCreationItMissed(t *testing.T) {
	c := startClusterForShardLoss(t)
	rollBack := c.prepareShardRollback()
	c.appendEdits(c.listAreasWithoutShard()[0], 1, "a")
	c.RunFor(time.Minute)
	rollBack()
	c.reviveHomeShard()
	require.Empty(t, c.getListingGap())
	require.Len(t, c.listHomeShard(), 1, "a backup copies what the shard lists")
}

func TestListingOfARevivedHomeShardIsIncompleteUntilItHasEveryDocument(t *testing.T) {
	c := startClusterForShardLoss(t)
	rollBack := c.prepareShardRollback()
	c.appendEdits(c.listAreasWithoutShard()[0], 1, "a")
	c.RunFor(time.Minute)
	rollBack()
	c.reviveHomeShard()
	require.True(t, c.readListing().IsIncomplete)
	c.RunFor(10 * time.Second)
	listing := c.readListing()
	require.False(t, listing.IsIncomplete)
	require.Len(t, listing.Records, 1)
}

func TestRevivedHomeShardCreatesNoSecondDocumentWhileTheFirstOnesNodesAreDown(t *testing.T) {
	c := startClusterForShardLoss(t)
	rollBack, areas := c.prepareShardRollback(), c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "a")
	c.RunFor(time.Minute)
	holders := c.listHolders()
	rollBack()
	for _, node := range c.Nodes() {
		if node.Crash(); !slices.Contains(holders, node) {
			node.Start()
		}
	}
	c.RunFor(10 * time.Second)
	c.reviveHomeShard()
	for _, response := range []*wire.Response{c.submitRead(areas[1], 0), c.submitAppend(areas[1], newAppend(1, "other"))} {
		require.True(t, response.Error.IsRetryable(), "%v", response)
		require.Contains(t, response.Error.Message, "has not registered its documents")
	}
	for _, node := range holders {
		node.Start()
	}
	c.RunFor(10 * time.Second)
	require.Equal(t, []string{"a"}, c.readEdits(areas[1], 0))
}

func TestNameIsFreeRightAfterTheRevivalOfItsHomeShard(t *testing.T) {
	c := startClusterForShardLoss(t)
	c.prepareShardRollback()()
	c.reviveHomeShard()
	c.appendEdits(0, 1, "a")
}

func TestDocumentWhoseMoveARevivedHomeShardMissedIsNotLost(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "a")
	c.RunFor(2 * time.Second)
	formerHolders, rollBack := c.listHolders(), c.prepareShardRollback()
	c.moveDocument(areas[1])
	c.appendEdits(areas[1], 2, "b")
	c.RunFor(time.Minute)
	holders := c.listHolders()
	rollBack()
	// A restart discards the hints, which know of the move.
	for _, node := range c.Nodes() {
		node.Crash()
	}
	for _, node := range c.Nodes() {
		if !slices.Contains(holders, node) && !slices.Contains(formerHolders, node) {
			node.Start()
		}
	}
	c.RunFor(10 * time.Second)
	c.declareNodesLost(formerHolders)
	c.reviveHomeShard()

	require.True(t, c.readListing().IsIncomplete)
	require.Contains(t, c.getListingGap(), "has not registered its documents")
	require.Equal(t, wire.Condition_CONDITION_UNDECIDED, c.inspectGroup(location.DocumentKey(documentID), true).Condition)
	for _, request := range []*wire.Request{newRestoreRequest(1, "a"), newDeleteRequest()} {
		failure := c.Submit(c.getOperatorNode(), documentID, request).Error
		require.True(t, failure.IsRetryable() && !failure.IsDocumentLost, "%v", failure)
	}
	c.RunFor(30 * time.Second)
	for _, node := range holders {
		node.Start()
	}
	c.RunFor(10 * time.Second)
	require.Empty(t, c.getListingGap())
	require.Zero(t, c.collectStatus().LostDocuments)
	require.Equal(t, []string{"a", "b"}, c.readEdits(areas[1], 0))
}

func TestHomeShardKeepsItsRecordCountAfterACrash(t *testing.T) {
	c, shardKey := newCluster(t), location.HomeShardKey(location.DocumentKey(documentID))
	c.appendEdits(0, 1, "a")
	c.RunFor(2 * time.Second)
	for _, node := range c.listShardHolders(shardKey) {
		node.Crash()
		node.Start()
		c.RunFor(3 * time.Second)
		node.Do(func() {
			require.EqualValues(t, 1, getFabric(node).Engine().Load(shardKey).StateMachine().(*directory.Shard).RecordCount())
		})
	}
}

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
