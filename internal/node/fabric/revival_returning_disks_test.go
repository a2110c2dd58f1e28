package fabric_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/operations"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestOriginalDisksReturnAfterARevivalIfEachNodeIsDrainedFirst(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Second)
	emptied := c.listHolders()
	var images []world.Image
	for _, node := range emptied {
		node.Crash()
		images = append(images, node.Disk.CopyImage())
		node.Disk.Wipe()
		node.Start()
	}
	c.RunFor(10 * time.Second)
	inspectedCount, revivedCount := 0, 0
	for index := range location.ShardCount {
		c.startInspection(location.ShardKey(index), true, func(diagnosis *wire.Diagnosis) {
			if inspectedCount++; diagnosis.Condition == wire.Condition_CONDITION_REVIVED {
				revivedCount++
			}
		})
	}
	require.True(t, c.RunUntil(2*time.Minute, func() bool { return inspectedCount == location.ShardCount }))
	require.Positive(t, revivedCount)

	waitForStatus := func(isExpected func(*wire.ClusterStatus) bool) {
		for deadline := c.Now() + 2*time.Minute; !isExpected(c.collectStatus()); c.RunFor(2 * time.Second) {
			require.Less(t, c.Now(), deadline)
		}
	}
	for index, node := range emptied {
		target := &wire.Target{Node: node.Self.Name}
		require.NoError(t, c.setDraining(target, true))
		waitForStatus(func(status *wire.ClusterStatus) bool {
			listed := findNodeStatus(status, node.Self.Name)
			return listed.State == operations.StateDraining && listed.Replicas == 0
		})
		node.Disk.RollBack(images[index])
		node.Start()
		for deadline := c.Now() + time.Minute; c.setDraining(target, false) != nil; c.RunFor(time.Second) {
			require.Less(t, c.Now(), deadline)
		}
	}
	waitForStatus(func(status *wire.ClusterStatus) bool {
		return status.UnavailableSplits+status.UnderReplicatedSplits == 0
	})
	require.Equal(t, []string{"a"}, c.readEdits(6, 0))
}

// This follows "Return the original disks" in docs/operations/disaster-recovery.md.
func TestOriginalDisksReturnOneAtATimeWithEditsThatTheSurvivorMissed(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Second)
	emptied, survivor := c.listHolders()[:2], c.listHolders()[2]
	survivor.Crash()
	c.appendEdits(0, 2, "b")
	var images []world.Image
	for _, node := range emptied {
		node.Crash()
		images = append(images, node.Disk.CopyImage())
		node.Disk.Wipe()
		node.Start()
	}
	survivor.Start()
	c.RunFor(20 * time.Second)
	require.Positive(t, c.collectStatus().UnavailableSplits)
	for index, node := range emptied {
		node.Disk.RollBack(images[index])
		node.Start()
		c.RunFor(30 * time.Second)
	}
	status := c.collectStatus()
	require.Zero(t, status.UnavailableSplits+status.UnderReplicatedSplits)
	require.Equal(t, []string{"a", "b"}, c.readEdits(6, 0))
}

func TestOriginalDisksReturnAllAtOnceAfterARevival(t *testing.T) {
	c, key := newCluster(t), location.DocumentKey(documentID)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Second)
	emptied := c.listHolders()[:2]
	var images []world.Image
	for _, node := range emptied {
		node.Crash()
		images = append(images, node.Disk.CopyImage())
		node.Disk.Wipe()
		node.Start()
	}
	c.RunFor(10 * time.Second)
	c.inspectGroup(location.HomeShardKey(key), true)
	require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(key, true).Condition)
	c.RunFor(time.Minute)
	c.appendEdits(0, 2, "b")
	missedDisks{c, emptied, images}.mountDisks(2)
	require.Equal(t, []string{"a", "b"}, c.readEdits(6, 0))
}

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
	for _, node := range c.listHolders() {
		require.False(t, getFabric(node).Maintenance().Directory.IsVoid(location.DocumentKey(documentID)), node.Self.Name)
	}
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

// copyAllImages returns the image of each node's disk, in the order of Nodes.
func (c *cluster) copyAllImages() (images []world.Image) {
	c.syncDisks(c.Nodes())
	for _, node := range c.Nodes() {
		images = append(images, node.Disk.CopyImage())
	}
	return images
}

func (c *cluster) rollBackAllNodes(images []world.Image) {
	for index, node := range c.Nodes() {
		node.Crash()
		node.Disk.RollBack(images[index])
	}
	c.restartAllNodes()
}

// The whole cluster returns to its disks from before a revival, so the next revival has the same count.
func TestRevivalSupersedesOneOfWhichNoMountedDiskKnows(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas, shardKey := c.listAreasWithoutShard(), location.HomeShardKey(location.DocumentKey(documentID))
	c.prepareShardRollback()()
	earlyImages := c.copyAllImages()
	c.reviveHomeShard()
	c.appendEdits(areas[0], 1, "first")
	c.RunFor(time.Minute)
	firstHolders, firstShardHolders, firstImages := c.listHolders(), c.listShardHolders(shardKey), c.copyAllImages()
	c.rollBackAllNodes(earlyImages)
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

// forkedDocument has been revived twice from the same disks, with the edits "a", "first" and then "a", "second". The second
// history serves. Neither revival knew of the other, so both gave the group the same generation, terms and replica IDs.
type forkedDocument struct {
	*cluster
	historyIDs   [2]uint64
	firstHolders []*world.Node
	firstImages  []world.Image
}

func forkDocument(t *testing.T) forkedDocument {
	c := startClusterForShardLoss(t)
	siteIndex, fork := c.listAreasWithoutShard()[0], forkedDocument{cluster: c}
	c.appendEdits(siteIndex, 1, "a")
	c.RunFor(time.Minute)
	c.detachDisks(c.listRankedReplicas()[1:])
	c.prepareShardRollback()()
	earlyImages := c.copyAllImages()
	for index, edit := range []string{"first", "second"} {
		c.rollBackAllNodes(earlyImages)
		c.reviveHomeShard()
		c.RunFor(time.Minute)
		require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(location.DocumentKey(documentID), true).Condition)
		c.appendEdits(siteIndex, 2, edit)
		c.RunFor(time.Minute)
		fork.historyIDs[index] = c.submitRead(siteIndex, 0).Page.HistoryId
		if index == 0 {
			fork.firstHolders, fork.firstImages = c.listHolders(), c.copyAllImages()
		}
	}
	return fork
}

func TestReplicaOfAForkedRevivalDoesNotJoinTheOtherHistory(t *testing.T) {
	c, key := forkDocument(t), location.DocumentKey(documentID)
	// Otherwise the boots that the old disk knows of would fence the running ones.
	for range 3 {
		c.restartAllNodes()
	}
	c.RunFor(time.Minute)
	c.requireEditsAtAllNodes("a", "second")
	holders, shardHolders := c.listRankedReplicas(), c.listShardHolders(location.HomeShardKey(key))
	node := holders[0]
	// Without its home shard, the node has only the answers of the other two voters.
	for _, holder := range shardHolders {
		if !slices.Contains(holders, holder) {
			holder.Crash()
		}
	}
	node.Crash()
	missedDisks{c.cluster, holders, c.firstImages[slices.Index(c.Nodes(), node):]}.mountDisks(1)
	replicas := getFabric(node).Engine().Catalog()
	require.True(t, replicas.IsRecovering(replicas.FindState(key)), "the replica with the edit \"first\" votes, and may become the owner")
	c.appendEdits(c.GetSiteIndex(holders[1]), 3, "third")

	for _, holder := range shardHolders {
		if !holder.IsRunning() {
			holder.Start()
		}
	}
	c.RunFor(time.Minute)
	c.requireEditsAtAllNodes("a", "second", "third")
	require.Equal(t, []string{"a", "first"}, c.salvageEdits())
}

// A survivor keeps its replica ID, so the second history has a member for the first one's disk. Its lineage includes the first's.
func TestSurvivorOfTwoRevivalsDoesNotBringOneHistoryIntoTheOther(t *testing.T) {
	c, key := startClusterForShardLoss(t), location.DocumentKey(documentID)
	siteIndex := c.listAreasWithoutShard()[0]
	c.appendEdits(siteIndex, 1, "a")
	c.RunFor(time.Minute)
	survivor := c.listRankedReplicas()[0]
	c.detachDisks(c.listRankedReplicas()[1:])
	c.restartAllNodes()
	earlyImages := c.copyAllImages()
	require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(key, true).Condition)
	c.appendEdits(siteIndex, 2, "first", "again")
	c.RunFor(time.Minute)
	firstImage := c.copyAllImages()[slices.Index(c.Nodes(), survivor)]

	c.rollBackAllNodes(earlyImages)
	c.prepareShardRollback()()
	c.reviveHomeShard()
	c.RunFor(time.Minute)
	require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(key, true).Condition)
	c.appendEdits(siteIndex, 2, "second")
	c.restartAllNodes()
	c.RunFor(time.Minute)
	c.requireEditsAtAllNodes("a", "second")

	holders := c.listHolders()
	shardHolders := slices.DeleteFunc(c.listShardHolders(location.HomeShardKey(key)), func(node *world.Node) bool { return slices.Contains(holders, node) })
	for _, node := range append(shardHolders, survivor) {
		node.Crash()
	}
	missedDisks{c, []*world.Node{survivor}, []world.Image{firstImage}}.mountDisks(1)
	replicas := getFabric(survivor).Engine().Catalog()
	assert.True(t, replicas.IsRecovering(replicas.FindState(key)), "the replica with the edit \"first\" votes in the other history")
	for _, node := range shardHolders {
		node.Start()
	}
	c.RunFor(2 * time.Minute)
	c.appendEdits(siteIndex, 3, "third")
	c.requireEditsAtAllNodes("a", "second", "third")
	require.Equal(t, []string{"a", "first", "again"}, c.salvageEdits())
}

// The entry node keeps running, so its feed has a head with the generation and the epoch of the other history.
func TestFeedFollowsAForkOfItsHistory(t *testing.T) {
	c := forkDocument(t)
	siteIndex := c.listAreasWithoutShard()[1]
	session := c.openSession(siteIndex, service.OpenOptions{})
	c.RunFor(time.Second)
	require.Equal(t, []string{"a", "second"}, session.contents)

	page := c.submitRead(siteIndex, 0).Page
	deliver := func(historyID, generation uint64) {
		pushed := &wire.Page{HistoryId: historyID, Generation: generation, Epoch: page.Epoch, Owner: page.Owner, Seq: page.Seq}
		for _, node := range c.getSiteNodes(siteIndex) {
			c.getSiteNodes(siteIndex)[0].Do(func() {
				delivery := &wire.Message{Key: location.DocumentKey(documentID), Body: &wire.Message_Delivery{Delivery: &wire.Delivery{Page: pushed}}}
				getFabric(c.getSiteNodes(siteIndex)[0]).Maintenance().Links.GetPeer(node.Self).Send(delivery)
			})
		}
		c.RunFor(time.Second)
	}
	deliver(c.historyIDs[0]-1, page.Generation-1)
	require.Nil(t, session.failure, "a late page of an earlier generation of the group")
	deliver(c.historyIDs[0], page.Generation)
	require.Equal(t, wire.NewHistoryChange(c.historyIDs[1]).Code, session.failure.GetCode())
}

func TestForkedRevivalsOfADocumentAreSeparateHistories(t *testing.T) {
	c, key := forkDocument(t), location.DocumentKey(documentID)
	assert.NotEqual(t, c.historyIDs[0], c.historyIDs[1])

	// A third revival makes the disks of both void.
	holders, secondImages := c.listRankedReplicas(), c.copyAllImages()
	shardHolders := slices.DeleteFunc(c.listShardHolders(location.HomeShardKey(key)), func(node *world.Node) bool { return slices.Contains(holders, node) })
	c.detachDisks(slices.Concat(holders[1:], shardHolders[1:]))
	c.restartAllNodes()
	c.reviveHomeShard()
	c.RunFor(time.Minute)
	require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(key, true).Condition)
	c.RunFor(time.Minute)
	require.Contains(t, listNames(c.firstHolders), holders[1].Self.Name)
	for index, images := range [][]world.Image{c.firstImages, secondImages} {
		node := holders[1+index]
		node.Crash()
		missedDisks{c.cluster, []*world.Node{node}, images[slices.Index(c.Nodes(), node):]}.mountDisks(1)
	}
	require.Len(t, c.listUnregisteredHolders(), 2)
	require.ElementsMatch(t, [][]string{{"a", "first"}, {"a", "second"}}, [][]string{c.salvageEdits(), c.salvageEdits()})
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

// supersededShard is a home shard whose survivor has missed its move to voters, so none of those queries the survivor.
type supersededShard struct {
	*cluster
	key      string
	survivor *world.Node
	voters   []*world.Node
	images   []world.Image
}

// loseMovedShard leaves the voters stopped, and every other node but the survivor on an empty disk.
func loseMovedShard(t *testing.T) *supersededShard {
	s := &supersededShard{cluster: startClusterForShardLoss(t), key: location.HomeShardKey(location.DocumentKey(documentID))}
	formerVoters := s.listShardHolders(s.key)
	s.survivor = formerVoters[0]
	survivorImage := s.survivor.Disk.CopyImage()
	s.drainSites(formerVoters)
	s.RunFor(time.Minute)
	s.voters = s.listShardHolders(s.key)
	for _, node := range s.voters {
		require.NotContains(t, listNames(formerVoters), node.Self.Name)
		s.images = append(s.images, node.Disk.CopyImage())
	}
	for _, node := range s.Nodes() {
		node.Crash()
		node.Disk.Wipe()
	}
	s.survivor.Disk.RollBack(survivorImage)
	for _, node := range s.Nodes() {
		if !slices.Contains(s.voters, node) {
			node.Start()
		}
	}
	s.RunFor(30 * time.Second)
	return s
}

func (c *cluster) drainSites(nodes []*world.Node) {
	for _, node := range nodes {
		require.NoError(c.t, c.setDraining(&wire.Target{Site: node.Self.Site}, true))
	}
}

// startVotersInPartition starts the voters on their original disks, where they reach only each other.
func (s *supersededShard) startVotersInPartition() (heal func()) {
	partition := s.Block(func(from, to *world.Node) bool {
		return slices.Contains(s.voters, from) != slices.Contains(s.voters, to)
	})
	for index, node := range s.voters {
		node.Disk.RollBack(s.images[index])
		node.Start()
	}
	s.RunFor(10 * time.Second)
	return partition.Heal
}

func (s *supersededShard) requireEditsAtVoters(expected ...string) {
	for _, node := range s.voters {
		require.Equal(s.t, expected, s.readEdits(s.GetSiteIndex(node), 0))
	}
}

func TestReturningMajorityOfARevivedHomeShardFormsNoSecondShard(t *testing.T) {
	s := loseMovedShard(t)
	s.reviveHomeShard()
	s.startVotersInPartition()()
	s.RunFor(2 * time.Second)
	for _, node := range s.Nodes() {
		if state := getFabric(node).Engine().Catalog().FindState(s.key); state != nil {
			require.Len(t, state.Record.Configuration.Lineage, 1, "the replica at node %q", node.Self.Name)
		}
	}
	s.appendEdits(s.GetSiteIndex(s.survivor), 1, "a")
	s.requireEditsAtVoters("a")
}

// No node in the partition can know of the revival, or tell its disk from a current one.
func TestOriginalDisksThatReachOnlyEachOtherAcknowledgeNothingAfterARevival(t *testing.T) {
	s := loseMovedShard(t)
	for _, node := range s.voters {
		node.Start()
	}
	s.RunFor(20 * time.Second)
	s.drainSites(s.voters)
	s.reviveHomeShard()
	s.appendEdits(s.GetSiteIndex(s.survivor), 1, "a")
	heal := s.startVotersInPartition()
	var symptom error
	if s.Submit(s.voters[0], documentID, &wire.Request{Operation: &wire.Request_Append{Append: newAppend(1, "other")}}).Error == nil {
		symptom = errors.New("the original disks created the document again, so it has two owners")
	}
	heal()
	s.RunFor(20 * time.Second)
	s.requireEditsAtVoters("a")
	require.Equal(t, []string{"other"}, s.salvageEdits())
	knownbug.ExpectFailure(t, symptom)
}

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
	mountOriginalDisks := c.reviveBeforeDeletion(areas[0])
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

// reviveBeforeDeletion writes and deletes the document, and revives it and its home shard from replicas that have missed the deletion.
func (c *cluster) reviveBeforeDeletion(siteIndex int) (mountOriginalDisks func()) {
	c.appendEdits(siteIndex, 1, "old")
	c.RunFor(time.Minute)
	rollBack, holders := c.prepareShardRollback(), c.listHolders()
	holders[2].Crash()
	require.Nil(c.t, c.Submit(holders[0], documentID, newDeleteRequest()).Error)
	c.RunFor(5 * time.Second)
	mountOriginalDisks = c.detachDisks(holders[:2])
	rollBack()
	c.restartAllNodes()
	c.reviveHomeShard()
	require.Equal(c.t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(location.DocumentKey(documentID), true).Condition)
	return mountOriginalDisks
}
