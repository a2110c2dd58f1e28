package fabric_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/service"
)

// missedDisks are the disks of a document's replicas, which a revival of its home shard has missed.
type missedDisks struct {
	cluster *cluster
	nodes   []*world.Node
	images  []world.Image
}

// mountDisks starts the first diskCount nodes on their missed disks.
func (m missedDisks) mountDisks(diskCount int) {
	for index, node := range m.nodes[:diskCount] {
		node.Disk.RollBack(m.images[index])
		node.Start()
	}
	m.cluster.RunFor(time.Minute)
}

// restoreDocument mounts all the disks, which are void, and then salvages and restores their document.
func (m missedDisks) restoreDocument() {
	m.mountDisks(len(m.nodes))
	m.cluster.salvageAndRestore()
}

func (c *cluster) syncDisks(nodes []*world.Node) {
	for _, node := range nodes {
		// The erasure of a replica waits for no sync, so a crash would undo it.
		node.Do(func() { getFabric(node).Maintenance().Env.Disk.AfterSync(func() {}) })
	}
	c.RunFor(time.Second)
}

// reviveShardWithout runs change, which returns the document's nodes. It then empties their disks, and revives
// the home shard from a survivor that has missed change.
func (c *cluster) reviveShardWithout(change func() []*world.Node) missedDisks {
	rollBack := c.prepareShardRollback()
	missed := missedDisks{cluster: c, nodes: change()}
	c.RunFor(time.Minute)
	c.syncDisks(missed.nodes)
	for _, node := range missed.nodes {
		node.Crash()
		missed.images = append(missed.images, node.Disk.CopyImage())
		node.Disk.Wipe()
	}
	rollBack()
	c.restartRemainingNodes(missed.nodes)
	c.reviveHomeShard()
	require.Empty(c.t, c.getListingGap())
	c.RunFor(time.Minute)
	return missed
}

// restartRemainingNodes discards every hint, and starts the nodes that were running and those of stopped.
func (c *cluster) restartRemainingNodes(stopped []*world.Node) {
	nodes := slices.Clone(stopped)
	for _, node := range c.Nodes() {
		if node.IsRunning() {
			node.Crash()
			nodes = append(nodes, node)
		}
	}
	for _, node := range nodes {
		node.Start()
	}
	c.RunFor(10 * time.Second)
}

func (c *cluster) missCreation(siteIndex int, edit string) missedDisks {
	return c.reviveShardWithout(func() []*world.Node {
		c.appendEdits(siteIndex, 1, edit)
		c.RunFor(time.Minute)
		return c.listHolders()
	})
}

// missRestore loses a document at areas[0], and has the home shard miss its restore at areas[1].
func (c *cluster) missRestore(areas []int) missedDisks {
	c.appendEdits(areas[0], 1, "saved")
	c.RunFor(time.Minute)
	lost := c.listHolders()
	c.detachDisks(lost)
	c.declareNodesLost(lost)
	return c.reviveShardWithout(func() []*world.Node {
		require.Nil(c.t, c.submitRequest(areas[1], newRestoreRequest(1, "saved")).Error)
		c.appendEdits(areas[1], 2, "first")
		return c.listHolders()
	})
}

func (c *cluster) requireDeletedAtAllNodes() {
	c.t.Helper()
	require.Empty(c.t, listNames(c.listHolders()))
	require.True(c.t, c.listHomeShard()[0].Record.Configuration.Deleted)
	for _, node := range c.Nodes() {
		if node.IsRunning() {
			require.Equal(c.t, wire.ErrorCode_ERROR_CODE_DELETED, c.Submit(node, documentID, wire.NewLocateRequest()).Error.GetCode(), node.Self.Name)
		}
	}
}

func TestRestoreSupersedesARestoreThatTheHomeShardMissed(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	missed := c.missRestore(areas)
	require.Nil(t, c.submitRequest(areas[0], newRestoreRequest(2, "saved")).Error)
	c.appendEdits(areas[0], 2, "second")
	missed.mountDisks(3)
	c.requireEditsAtAllNodes("saved", "second")
	require.Len(t, c.listHolders(), 3)
}

func TestDeletionOfALostDocumentSupersedesARestoreThatTheHomeShardMissed(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	missed := c.missRestore(areas)
	require.Nil(t, c.submitRequest(areas[0], newDeleteRequest()).Error)
	missed.mountDisks(3)
	c.requireDeletedAtAllNodes()
}

func TestRevivedHomeShardRefusesAReplacementWithAnEarlierGeneration(t *testing.T) {
	c := startClusterForShardLoss(t)
	c.missRestore(c.listAreasWithoutShard())
	lost := c.listHomeShard()[0]
	command := &wire.ShardCommand{Create: &wire.KeyedRecord{Key: lost.Key, Record: location.NewTombstone(lost.Record, 1)}, Replaced: lost.Record}
	request := &wire.Request{Operation: &wire.Request_ShardCommand{ShardCommand: command}}
	node := c.getOperatorNode()
	var response *wire.Response
	node.Do(func() {
		router := getFabric(node).Maintenance().Router
		router.Submit(location.HomeShardKey(lost.Key), request, func(actual *wire.Response, _ *link.Peer) { response = actual })
	})
	require.True(t, c.RunUntil(time.Minute, func() bool { return response != nil }))
	require.Contains(t, response.Error.GetMessage(), "was revived")
}

func TestRevivalSupersedesARevivalThatTheHomeShardMissed(t *testing.T) {
	c, key := startClusterForShardLoss(t), location.DocumentKey(documentID)
	areas := c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "saved")
	c.RunFor(time.Minute)
	holders := c.listHolders()
	c.detachDisks(holders[1:])
	mountSurvivor := c.detachDisks(holders[:1])
	c.declareNodesLost(holders[1:])
	var missedAck *wire.Ack
	missed := c.reviveShardWithout(func() []*world.Node {
		mountSurvivor()
		require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(key, true).Condition)
		c.moveDocument(areas[1])
		missedAck = c.appendEdits(areas[1], 2, "first")[0]
		c.RunFor(time.Minute)
		// A surviving forwarding pointer would tell the shard of this revival.
		informed := c.listHolders()
		for _, node := range c.Nodes() {
			if node.IsRunning() && !slices.Contains(informed, node) && getFabric(node).Engine().Catalog().FindRecord(key) != nil {
				informed = append(informed, node)
			}
		}
		return informed
	})
	mountSurvivor()
	require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(key, true).Condition)
	ack := c.appendEdits(areas[0], 2, "second")[0]
	missed.mountDisks(3)
	c.requireEditsAtAllNodes("saved", "second")
	require.Len(t, c.listHolders(), 3)
	require.Greater(t, ack.Epoch, missedAck.Epoch)
	require.NotEqual(t, missedAck.HistoryId, ack.HistoryId)
}

func TestMissedDeletionDoesNotBlockALaterMissedCreation(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	older := c.reviveShardWithout(func() []*world.Node {
		c.appendEdits(areas[0], 1, "old")
		c.RunFor(time.Minute)
		holders := c.listHolders()
		require.Nil(t, c.submitRequest(areas[0], newDeleteRequest()).Error)
		return holders
	})
	newer := c.missCreation(areas[1], "new")
	older.mountDisks(1)
	require.Empty(t, c.listHomeShard(), "a void disk registers nothing")
	newer.restoreDocument()
	require.False(t, c.listHomeShard()[0].Record.Configuration.Deleted, "a backup copies what the shard lists")
	c.requireEditsAtAllNodes("new")
	c.requireDeletionIsFinal(areas[1])
}

// missTwoCreations returns a cluster in which each of two revivals of the home shard has missed a creation of the document.
func missTwoCreations(t *testing.T) (c *cluster, older, newer missedDisks) {
	c = startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	older = c.missCreation(areas[0], "old")
	return c, older, c.missCreation(areas[1], "new")
}

func TestMissedCreationDoesNotUndoADeletionSinceTheRevival(t *testing.T) {
	c, older, newer := missTwoCreations(t)
	older.restoreDocument()
	require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
	c.RunFor(time.Second)
	newer.mountDisks(3)
	c.requireDeletedAtAllNodes()
	require.Empty(t, listNames(c.listUnregisteredHolders()))
}

func TestEditThatCommitsWithADeletionAfterAShardRevivalKeepsItsHistoryID(t *testing.T) {
	c := startClusterForShardLoss(t)
	siteIndex := c.listAreasWithoutShard()[0]
	c.missCreation(siteIndex, "a").restoreDocument()
	expected := c.appendEdits(siteIndex, 2, "b")[0].HistoryId
	ownerName := location.Owner(c.locateRecord(siteIndex)).Name
	owner := c.Nodes()[slices.Index(listNames(c.Nodes()), ownerName)]
	var appended *wire.Response
	partition := c.Block(func(from, _ *world.Node) bool { return from == owner })
	owner.Do(func() {
		request := &wire.Request{Operation: &wire.Request_Append{Append: newAppend(3, "c")}}
		getFabric(owner).Service().Submit(documentID, request, func(response *wire.Response) { appended = response })
	})
	c.RunFor(5 * time.Millisecond)
	owner.Do(func() { getFabric(owner).Service().Submit(documentID, newDeleteRequest(), func(*wire.Response) {}) })
	c.RunFor(5 * time.Millisecond)
	partition.Heal()
	c.RunFor(5 * time.Second)
	require.NotEmpty(t, appended.GetAcks(), "%v", appended)
	require.Equal(t, expected, appended.Acks[0].HistoryId)
}

func TestSalvagePrefersTheNewerOfTwoMissedDocuments(t *testing.T) {
	c, older, newer := missTwoCreations(t)
	older.mountDisks(1)
	newer.restoreDocument()
	c.requireEditsAtAllNodes("new")
	require.Equal(t, []string{"old"}, c.salvageEdits())
}

func TestRevivalOfAnOlderDocumentDoesNotEraseItsUnregisteredSuccessor(t *testing.T) {
	c, older, newer := missTwoCreations(t)
	older.restoreDocument()
	newer.mountDisks(3)
	lost := c.listHolders()[1:]
	c.detachDisks(lost)
	c.declareNodesLost(lost)
	require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(location.DocumentKey(documentID), true).Condition)
	c.RunFor(time.Minute)
	c.requireEditsAtAllNodes("old")
	require.ElementsMatch(t, listNames(newer.nodes), listNames(c.listUnregisteredHolders()))
	require.Equal(t, []string{"new"}, c.salvageEdits())
}

func TestDocumentsThatTwoRevivalsMissedHaveOneOwner(t *testing.T) {
	c, older, newer := missTwoCreations(t)
	older.restoreDocument()
	historyID := c.appendEdits(0, 2, "acknowledged")[0].HistoryId
	newer.mountDisks(3)
	c.restartAllNodes()
	c.RunFor(time.Minute)
	require.Equal(t, historyID, location.GetHistoryID(c.listHomeShard()[0].Record.Configuration))
	require.Len(t, c.listHolders(), 3)
	c.requireEditsAtAllNodes("old", "acknowledged")
	require.ElementsMatch(t, listNames(newer.nodes), listNames(c.listUnregisteredHolders()))

	require.Equal(t, []string{"new"}, c.salvageEdits())
	require.Empty(t, listNames(c.listUnregisteredHolders()))
	c.requireEditsAtAllNodes("old", "acknowledged")
}

func TestPointersOfAnUnregisteredGroupDoNotHideTheRegisteredDocument(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		t.Run(fmt.Sprintf("isDeleted=%t", isDeleted), func(t *testing.T) {
			c := startClusterForShardLoss(t)
			areas := c.listAreasWithoutShard()
			c.missCreation(areas[0], "old").restoreDocument()
			pointer := c.listHomeShard()[0].CloneVT()
			pointer.Record.Configuration.GroupId++
			pointer.Record.Configuration.Generation, pointer.Record.Configuration.Deleted = 2000, isDeleted
			for index, member := range pointer.Record.Configuration.Members {
				member.Node = c.getSiteNodes(areas[1] + index)[0].Self
			}
			for _, node := range c.Nodes() {
				if !slices.Contains(c.listHolders(), node) {
					node.Do(func() {
						node.Environment().Disk.Set(disk.TableForwarding.Key(pointer.Key), disk.Encode(pointer.Record))
					})
				}
			}
			c.syncDisks(c.Nodes())
			c.restartAllNodes()
			c.requireEditsAtAllNodes("old")
		})
	}
}

func TestReturnedDocumentWaitsForTheNodesOfAServingOneWithItsID(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	older := c.missCreation(areas[0], "old")
	rollBack := c.prepareShardRollback()
	c.appendEdits(areas[1], 1, "new")
	c.RunFor(time.Minute)
	newerNodes := c.listHolders()
	session := c.openSession(areas[1], service.OpenOptions{})
	partition := c.Block(func(from, to *world.Node) bool {
		return slices.Contains(newerNodes, from) != slices.Contains(newerNodes, to)
	})
	rollBack()
	c.RunFor(10 * time.Second)
	c.reviveHomeShard()
	for _, node := range older.nodes {
		node.Crash()
	}
	older.mountDisks(3)
	require.Contains(t, c.submitAppend(areas[0], newAppend(2, "second")).Error.GetMessage(), "has not registered its documents")

	partition.Heal()
	c.RunFor(time.Minute)
	c.requireEditsAtAllNodes("new")
	require.ElementsMatch(t, listNames(older.nodes), listNames(c.listUnregisteredHolders()))
	require.Nil(t, session.failure)
}

// reviveShardBesideServingDocument has a second revival miss the creation of a document that stays intact. Its nodes
// are cut off until diskCount disks with an older document of its ID have returned, which it returns.
func (c *cluster) reviveShardBesideServingDocument(diskCount int) (returned []*world.Node) {
	areas := c.listAreasWithoutShard()
	older := c.missCreation(areas[0], "old")
	rollBack := c.prepareShardRollback()
	c.appendEdits(areas[1], 1, "new")
	c.RunFor(time.Minute)
	newerNodes := c.listHolders()
	partition := c.Block(func(from, to *world.Node) bool {
		return slices.Contains(newerNodes, from) != slices.Contains(newerNodes, to)
	})
	rollBack()
	c.RunFor(10 * time.Second)
	c.reviveHomeShard()
	for _, node := range older.nodes[:diskCount] {
		node.Crash()
	}
	older.mountDisks(diskCount)
	require.Empty(c.t, c.listHomeShard())
	partition.Heal()
	c.RunFor(time.Minute)
	return older.nodes[:diskCount]
}

func TestStaleReplicasDoNotSuspendAServingDocument(t *testing.T) {
	for _, diskCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("diskCount=%d", diskCount), func(t *testing.T) {
			c := startClusterForShardLoss(t)
			returned := c.reviveShardBesideServingDocument(diskCount)
			require.ElementsMatch(t, listNames(returned), listNames(c.listUnregisteredHolders()))
			c.requireEditsAtAllNodes("new")
			c.restartAllNodes()
			c.requireEditsAtAllNodes("new")
		})
	}
}

func TestOlderTombstoneDoesNotHideASuspendedDocument(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	stale := missedDisks{cluster: c}
	deleted := c.reviveShardWithout(func() []*world.Node {
		c.appendEdits(areas[0], 1, "old")
		c.RunFor(time.Minute)
		holders := c.listHolders()
		stale.nodes, stale.images = holders[2:], []world.Image{holders[2].Disk.CopyImage()}
		require.Nil(t, c.submitRequest(areas[0], newDeleteRequest()).Error)
		return holders
	})
	newer := c.missCreation(areas[1], "new")
	stale.mountDisks(1)
	newer.mountDisks(1)
	require.Len(t, c.listUnregisteredHolders(), 2)
	deleted.mountDisks(1)
	require.Empty(t, c.listHomeShard())
	c.salvageAndRestore()
	c.requireEditsAtAllNodes("new")
	c.requireDeletionIsFinal(areas[1])
	require.Empty(t, listNames(c.listUnregisteredHolders()))
}

func TestReturnedNewerDocumentDoesNotEraseAServingOneAfterAThirdRevival(t *testing.T) {
	c, older, newer := missTwoCreations(t)
	siteIndex, rollBack := c.GetSiteIndex(older.nodes[0]), c.prepareShardRollback()
	older.restoreDocument()
	c.appendEdits(siteIndex, 2, "second")
	holders := c.listHolders()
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
	require.Nil(t, c.Submit(holders[0], documentID, newAppendRequest(newAppend(3, "third"))).Error)
	partition.Heal()
	c.RunFor(time.Minute)
	c.requireEditsAtAllNodes("old", "second", "third")
	require.ElementsMatch(t, listNames(newer.nodes), listNames(c.listUnregisteredHolders()))
}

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
