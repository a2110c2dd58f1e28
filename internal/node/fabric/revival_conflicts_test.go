package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// loseRegistration creates a document, deletes it if shouldDelete is set, and detaches its disks. The home shard loses the
// registration and keeps its generation, as in a revival by 4039bb0, so the next creation of the ID has generation 0 too.
func (c *cluster) loseRegistration(siteIndex int, shouldDelete bool) (mountOriginalDisks func()) {
	shardHolders := c.listShardHolders(location.HomeShardKey(location.DocumentKey(documentID)))
	var images []world.Image
	for _, node := range shardHolders {
		images = append(images, node.Disk.CopyImage())
	}
	c.appendEdits(siteIndex, 1, "old")
	c.RunFor(time.Minute)
	holders := c.listHolders()
	if shouldDelete {
		require.Nil(c.t, c.submitRequest(siteIndex, newDeleteRequest()).Error)
		c.RunFor(time.Minute)
		c.syncDisks(holders)
	}
	mountOriginalDisks = c.detachDisks(holders)
	for index, node := range shardHolders {
		node.Crash()
		node.Disk.RollBack(images[index])
	}
	c.restartAllNodes()
	return mountOriginalDisks
}

// recreateWithEqualGeneration builds the state that 6312968 leaves if an ID is created again after one revival of its
// home shard, and then mounts the disks of the first document.
func recreateWithEqualGeneration(t *testing.T, isFirstDeleted bool) *cluster {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	mountOriginalDisks := c.loseRegistration(areas[0], isFirstDeleted)
	c.appendEdits(areas[1], 1, "new")
	c.RunFor(time.Minute)
	c.prepareShardRollback()()
	c.reviveHomeShard()
	require.Zero(t, c.listHomeShard()[0].Record.Configuration.Generation)
	mountOriginalDisks()
	return c
}

func TestTombstoneOfAnEqualGenerationDoesNotHideTheRegisteredDocument(t *testing.T) {
	c := recreateWithEqualGeneration(t, true)
	c.requireEditsAtAllNodes("new")
	c.restartAllNodes()
	c.requireEditsAtAllNodes("new")
	c.requireDeletionIsFinal(c.listAreasWithoutShard()[0])
	c.requireDeletedAtAllNodes()
}

func TestTombstoneOfAnEqualGenerationDoesNotBlockAMove(t *testing.T) {
	c := recreateWithEqualGeneration(t, true)
	c.requireEditsAtAllNodes("new")
	// A disk that has reported under release 0.3.0 is not void, and so still has its tombstone.
	key, target := location.DocumentKey(documentID), c.getSiteNodes(c.listAreasWithoutShard()[0])[0]
	tombstone := c.listHomeShard()[0].Record.CloneVT()
	tombstone.Configuration.GroupId++
	tombstone.Configuration.Deleted = true
	for _, node := range c.getSiteNodes(c.GetSiteIndex(target)) {
		node.Do(func() { node.Environment().Disk.Set(disk.TableForwarding.Key(key), disk.Encode(tombstone)) })
	}
	var failure *wire.Error
	for range 10 {
		if failure = c.moveToNode(target); failure == nil {
			break
		}
	}
	require.Nil(t, failure, "the move to site %q fails", target.Self.Site)
	require.Equal(t, target.Self.Site, location.Owner(c.locateRecord(0)).Site)
	c.requireEditsAtAllNodes("new")
	c.restartAllNodes()
	c.requireEditsAtAllNodes("new")
	c.requireDeletionIsFinal(c.listAreasWithoutShard()[0])
	c.requireDeletedAtAllNodes()
}

func (c *cluster) moveToNode(target *world.Node) *wire.Error {
	return c.Submit(target, documentID, &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: target.Self.Site}}}).Error
}

func TestDocumentsOfAnEqualGenerationHaveOneOwner(t *testing.T) {
	c := recreateWithEqualGeneration(t, false)
	c.requireEditsAtAllNodes("new")
	c.restartAllNodes()
	c.requireEditsAtAllNodes("new")
	require.Len(t, c.listUnregisteredHolders(), 3)
	for _, node := range c.listUnregisteredHolders() {
		require.Zero(t, getFabric(node).Statistics().Replication.RecoveringReplicas, "node %q is not ready", node.Self.Name)
	}
	c.requireDeletionIsFinal(c.listAreasWithoutShard()[0])
	c.requireDeletedAtAllNodes()
	require.Empty(t, listNames(c.listUnregisteredHolders()))
}

// listUnregisteredHolders returns the running nodes that keep a replica of an unregistered group.
func (c *cluster) listUnregisteredHolders() []*world.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *world.Node) bool {
		return !node.IsRunning() || getFabric(node).Statistics().Replication.UnregisteredReplicas == 0
	})
}

func TestOlderDocumentOfAnEqualGenerationDoesNotEraseItsUnregisteredSuccessor(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	mountOlderDisks := c.loseRegistration(areas[0], false)
	newer := c.missCreation(areas[1], "new")
	mountOlderDisks()
	newer.mountDisks(3)
	require.Len(t, c.listUnregisteredHolders(), 6)
	require.ElementsMatch(t, [][]string{{"new"}, {"old"}}, [][]string{c.salvageEdits(), c.salvageEdits()})
}

// recreateAfterMissedDeletion is recreateWithEqualGeneration with a deleted first document, whose disks stay detached.
// The disk of holders[2] had liveImage before the deletion.
func (c *cluster) recreateAfterMissedDeletion() (holders []*world.Node, liveImage world.Image, mountTombstoneDisks func()) {
	key, areas, rollBackShard := location.DocumentKey(documentID), c.listAreasWithoutShard(), c.prepareShardRollback()
	shardHolders := c.listShardHolders(location.HomeShardKey(key))
	var images []world.Image
	for _, node := range shardHolders {
		images = append(images, node.Disk.CopyImage())
	}
	c.appendEdits(areas[0], 1, "old")
	c.RunFor(time.Minute)
	holders = c.listHolders()
	liveImage = holders[2].Disk.CopyImage()
	c.requireDeletionIsFinal(areas[0])
	c.syncDisks(holders)
	holders[2].Crash()
	mountTombstoneDisks = c.detachDisks(holders[:2])
	for index, node := range shardHolders {
		node.Crash()
		node.Disk.RollBack(images[index])
	}
	holders[2].Disk.Wipe()
	c.restartAllNodes()
	c.appendEdits(areas[1], 1, "new")
	c.RunFor(time.Minute)
	rollBackShard()
	c.reviveHomeShard()
	// Nothing orders the two groups, so a disk that returned before the completion could claim the ID first.
	require.Empty(c.t, c.getListingGap())
	require.Len(c.t, c.listHomeShard(), 1)
	return holders, liveImage, mountTombstoneDisks
}

func TestReplicaThatMissedADeletionDoesNotBlockAMove(t *testing.T) {
	c := startClusterForShardLoss(t)
	holders, liveImage, _ := c.recreateAfterMissedDeletion()
	holders[2].Crash()
	holders[2].Disk.RollBack(liveImage)
	c.restartAllNodes()
	c.RunFor(time.Minute)
	require.Empty(t, c.moveToNode(holders[2]).GetMessage())
	c.requireEditsAtAllNodes("new")
}

func TestReplicaThatMissedTheDeletionOfAnUnregisteredGroupLeavesTheCatalog(t *testing.T) {
	c, key := startClusterForShardLoss(t), location.DocumentKey(documentID)
	holders, liveImage, mountTombstoneDisks := c.recreateAfterMissedDeletion()
	mountTombstoneDisks()
	holders[2].Crash()
	registeredID := c.listHomeShard()[0].Record.Configuration.GroupId
	for _, node := range holders[:2] {
		c.RunFor(time.Minute)
		require.Nil(t, c.moveToNode(node))
		require.Equal(t, registeredID, getFabric(node).Engine().Catalog().FindRecord(key).Configuration.GroupId)
	}
	holders[2].Disk.RollBack(liveImage)
	c.restartAllNodes()
	c.RunFor(time.Minute)
	for _, node := range c.listHolders() {
		require.Equal(t, registeredID, getFabric(node).Engine().Catalog().FindRecord(key).Configuration.GroupId, node.Self.Name)
	}
	c.requireEditsAtAllNodes("new")
}

func TestRouterDelaysRetriesAtATombstoneOfAnEqualGeneration(t *testing.T) {
	t.Parallel()
	c := startClusterWithRTT(t, time.Millisecond)
	key := location.DocumentKey(documentID)
	c.appendEdits(distantSite, 1, "new")
	c.RunFor(time.Minute)
	replicas := c.listRankedReplicas()
	owner, followers := replicas[0], replicas[1:]
	require.NotContains(t, listNames(c.listShardHolders(location.HomeShardKey(key))), owner.Self.Name)
	router := c.getSiteNodes(distantSite)[1-owner.Index%nodesPerSite]
	// The owner's node restarts with the tombstone of another group and no replica, as on its original disk.
	tombstone := proto.CloneOf(getFabric(owner).Engine().Catalog().FindRecord(key))
	tombstone.Configuration.Deleted = true
	tombstone.Configuration.GroupId++
	owner.Do(func() {
		owner.Environment().Disk.Delete(disk.TableReplicaState.Key(key))
		owner.Environment().Disk.Set(disk.TableForwarding.Key(key), disk.Encode(tombstone))
	})
	c.syncDisks(replicas)
	// The partition delays the failover.
	partition := c.Block(func(from, to *world.Node) bool {
		return slices.Contains(followers, from) && slices.Contains(followers, to)
	})
	c.AfterFunc(time.Second, partition.Heal)
	owner.Crash()
	owner.Start()
	refusalCount := 0
	c.OnSend = func(from, _ *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if from == owner && message.GetResponse().GetError().GetCode() == wire.ErrorCode_ERROR_CODE_DELETED {
				refusalCount++
			}
		}
		return true
	}
	require.Nil(t, c.Submit(router, documentID, newAppendRequest(newAppend(2, "next"))).Error)
	require.LessOrEqual(t, refusalCount, 20, "refusals of one append by node %q", owner.Self.Name)
}

func TestStaleRouteToATombstoneOfAnEqualGenerationFindsTheRegisteredDocument(t *testing.T) {
	c, key := startClusterForShardLoss(t), location.DocumentKey(documentID)
	areas := c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "new")
	c.RunFor(time.Minute)
	formerOwner := c.listRankedReplicas()[0]
	tombstone := proto.CloneOf(getFabric(formerOwner).Engine().Catalog().FindRecord(key))
	tombstone.Configuration.Deleted = true
	tombstone.Configuration.GroupId++
	c.requireEditsAtAllNodes("new")
	c.moveDocument(areas[1])
	c.RunFor(time.Minute)
	formerOwner.Do(func() { formerOwner.Environment().Disk.Set(disk.TableForwarding.Key(key), disk.Encode(tombstone)) })
	c.syncDisks([]*world.Node{formerOwner})
	formerOwner.Crash()
	formerOwner.Start()
	c.RunFor(10 * time.Second)
	for _, node := range c.Nodes() {
		if node != formerOwner {
			require.Nil(t, c.Submit(node, documentID, newAppendRequest(newAppend(2, "next"))).Error, node.Self.Name)
		}
	}
}

func TestForwardToATombstoneOfAnEqualGenerationFindsTheRegisteredDocument(t *testing.T) {
	c, key := startClusterForShardLoss(t), location.DocumentKey(documentID)
	areas := c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "new")
	c.RunFor(time.Minute)
	firstOwner := c.listRankedReplicas()[0]
	tombstone := proto.CloneOf(getFabric(firstOwner).Engine().Catalog().FindRecord(key))
	tombstone.Configuration.Deleted = true
	tombstone.Configuration.GroupId++
	c.requireEditsAtAllNodes("new")
	c.moveDocument(areas[0] + 1)
	c.RunFor(time.Minute)
	secondOwner := c.listRankedReplicas()[0]
	pointers := []*wire.Record{getFabric(secondOwner).Engine().Catalog().FindRecord(key), tombstone}
	c.moveDocument(areas[1])
	c.RunFor(time.Minute)
	// Stale routes lead to firstOwner, which forwards along a record that is newer than the tombstone of secondOwner.
	formerOwners := []*world.Node{firstOwner, secondOwner}
	for index, node := range formerOwners {
		node.Do(func() { node.Environment().Disk.Set(disk.TableForwarding.Key(key), disk.Encode(pointers[index])) })
		c.syncDisks(formerOwners[index : index+1])
		node.Crash()
		node.Start()
	}
	c.RunFor(10 * time.Second)
	relayedCount := 0
	c.OnSend = func(from, _ *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if response := message.GetResponse(); from == firstOwner && response.GetError().GetCode() == wire.ErrorCode_ERROR_CODE_DELETED {
				relayedCount++
			}
		}
		return true
	}
	// The first request that reaches the owner renews the pointers.
	require.Nil(t, c.submitAppend(c.findSiteWithRouteTo(firstOwner), newAppend(2, "next")).Error)
	require.Positive(t, relayedCount)
}

// findSiteWithRouteTo returns the index of a site whose newest record of the document names owner.
func (c *cluster) findSiteWithRouteTo(owner *world.Node) int {
	for _, node := range c.Nodes() {
		var record *wire.Record
		node.Do(func() {
			lookup := wire.NewLookupMessage(location.DocumentKey(documentID), false)
			getFabric(node).Maintenance().Router.HandleLookup(lookup, func(reply *wire.Message) { record = reply.GetLookupResult().GetRecord() })
		})
		c.RunFor(time.Millisecond)
		if location.Owner(record).GetName() == owner.Self.Name {
			return c.GetSiteIndex(node)
		}
	}
	require.FailNow(c.t, "no site has a route to node "+owner.Self.Name)
	return 0
}

// recreateAfterFirstReleaseRevival is recreateWithEqualGeneration for a revival by 4039bb0, which starts no generation.
func recreateAfterFirstReleaseRevival(t *testing.T, isSecondDeleted bool) *cluster {
	c, shardKey := startClusterForShardLoss(t), location.HomeShardKey(location.DocumentKey(documentID))
	areas := c.listAreasWithoutShard()
	mountOriginalDisks := c.loseRegistration(areas[0], false)
	c.appendEdits(areas[1], 1, "new")
	if isSecondDeleted {
		require.Nil(t, c.submitRequest(areas[1], newDeleteRequest()).Error)
	}
	c.RunFor(time.Minute)
	survivor := c.listShardHolders(shardKey)[0]
	c.prepareShardRollback()()
	c.reviveAsFirstRelease(survivor, shardKey)
	c.RunFor(time.Minute)
	mountOriginalDisks()
	return c
}

func TestDeletionErasesKeptReplicasInAShardThatTheFirstReleaseRevived(t *testing.T) {
	c := recreateAfterFirstReleaseRevival(t, false)
	require.Len(t, c.listUnregisteredHolders(), 3)
	c.requireDeletionIsFinal(c.listAreasWithoutShard()[0])
	c.requireDeletedAtAllNodes()
	require.Empty(t, listNames(c.listUnregisteredHolders()))
}

func TestDeletionBeforeTheUpgradeErasesKeptReplicas(t *testing.T) {
	c := recreateAfterFirstReleaseRevival(t, true)
	c.requireDeletedAtAllNodes()
	require.Empty(t, listNames(c.listUnregisteredHolders()))
}
