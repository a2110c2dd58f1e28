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
