package fabric_test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func TestNodeThatFillsDuringATransferGetsNoReplica(t *testing.T) {
	for learnerIndex, name := range []string{"target", "relayed follower"} {
		t.Run(name, func(t *testing.T) {
			c, edits := startTransferCluster(t, 100<<10, 10, 100<<10)
			c.startDistantMove()
			node := c.awaitLearners()[learnerIndex]
			c.RunFor(3 * time.Second)
			node.Do(func() { getFabric(node).SetDiskLow(true) })
			require.False(t, c.RunUntil(90*time.Second, func() bool { return slices.Contains(c.listHolders(), node) }))
			require.False(t, location.IsMoving(c.getHeldConfiguration()))
			c.requireEdits(edits)
		})
	}
}

func TestRepairAddsNoReplicaToADiskThatHasBecomeLow(t *testing.T) {
	c, _ := startTransferCluster(t, 100<<10, 10, 100<<10)
	setLocalDraining(c.listHolders()[1], true)
	node := c.awaitLearners()[0]
	c.RunFor(3 * time.Second)
	node.Do(func() { getFabric(node).SetDiskLow(true) })
	var symptom error
	if c.RunUntil(90*time.Second, func() bool { return slices.Contains(c.listHolders(), node) }) {
		symptom = errors.New("the node with a low disk has installed a replica")
	}
	require.NoError(t, symptom)
}

func TestConcurrentRepairsUseOnlyTheSpareDiskSpace(t *testing.T) {
	const documentCount, documentBytes, spareBytes = 96, 256 << 10, 1 << 20
	c, _ := startTransferCluster(t, 256<<10, 1, 1)
	owner, failedSiteIndex := c.Nodes()[0], c.GetSiteIndex(c.listRankedReplicas()[1])
	for index := range documentCount {
		require.Nil(t, c.Submit(owner, fmt.Sprint(index), newAppendRequest(newAppend(1, strings.Repeat("x", documentBytes)))).Error)
	}
	survivors := slices.Clone(c.Nodes())
	survivors = slices.Delete(survivors, failedSiteIndex*nodesPerSite, (failedSiteIndex+1)*nodesPerSite)
	countReplicas := func(nodes ...*world.Node) (count int) {
		for _, node := range nodes {
			for index := range documentCount {
				if getFabric(node).Engine().Catalog().FindState(location.DocumentKey(fmt.Sprint(index))) != nil {
					count++
				}
			}
		}
		return count
	}
	initialCounts := map[*world.Node]int{}
	runWithDiskSpace := func(initialBytes int64) {
		for deadline := c.Now() + 3*time.Minute; c.Now() < deadline; c.RunFor(5 * time.Second) {
			for _, node := range survivors {
				remainingBytes := initialBytes - int64(countReplicas(node)-initialCounts[node])*documentBytes
				require.Positive(t, remainingBytes, "transfers have made the disk of %s low", node.Self.Name)
				node.Do(func() { getFabric(node).SetSpareDiskBytes(remainingBytes) })
			}
		}
	}
	c.RunFor(5 * time.Second)
	for _, node := range c.getSiteNodes(failedSiteIndex) {
		node.Crash()
	}
	for _, node := range survivors {
		initialCounts[node] = countReplicas(node)
	}
	initialCount := countReplicas(survivors...)
	runWithDiskSpace(spareBytes)
	require.Greater(t, countReplicas(survivors...), initialCount, "no repair has finished")
	runWithDiskSpace(1 << 30)
	require.Equal(t, 3*documentCount, countReplicas(survivors...))
}

func TestHomeShardsSettleBesideANodeWithMaxReplicas(t *testing.T) {
	c := newCluster(t)
	node := c.listShardHolders(location.ShardKey(0))[0]
	countReplicas := func() int { return getFabric(node).Engine().Statistics().StoredReplicas }
	c.maxReplicas = countReplicas()
	node.Crash()
	node.Start()
	c.RunFor(12 * time.Minute)
	var symptom error
	if settledCount := countReplicas(); c.RunUntil(6*time.Minute, func() bool { return countReplicas() != settledCount }) {
		symptom = errors.New("the idle node still gains or loses home shards after 12 minutes")
	}
	require.NoError(t, symptom)
}

func TestConcurrentCreationsStayWithinMaxReplicas(t *testing.T) {
	const spareCount = 5
	c := newCluster(t)
	node := c.Nodes()[0]
	c.maxReplicas = getFabric(node).Engine().Statistics().StoredReplicas + spareCount
	node.Crash()
	node.Start()
	c.RunFor(15 * time.Second)
	createdCount := 0
	node.Do(func() {
		for index := range 20 * spareCount {
			getFabric(node).Service().Submit(fmt.Sprint(index), newAppendRequest(newAppend(1, "a")), func(response *wire.Response) {
				require.Nil(t, response.Error)
				createdCount++
			})
		}
	})
	c.RunFor(30 * time.Second)
	require.Equal(t, 20*spareCount, createdCount)
	require.Equal(t, c.maxReplicas, getFabric(node).Engine().Statistics().StoredReplicas)
}

func TestAbandonedCreationsOfOneIDCountOnceTowardMaxReplicas(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	node, record := c.listHolders()[0], c.locateRecord(0)
	engine, key := getFabric(node).Engine(), location.DocumentKey("retried")
	node.Do(func() {
		for groupID := range uint64(3) {
			group := &wire.KeyedRecord{Key: key, Record: record.CloneVT()}
			group.Record.Configuration.GroupId = groupID
			require.NoError(t, engine.Prepare(group))
		}
		for groupID := range uint64(3) {
			require.Equal(t, 1, engine.Catalog().GetCounts().DormantKeys)
			engine.Catalog().DeleteDormant(key, groupID)
		}
		require.Zero(t, engine.Catalog().GetCounts().DormantKeys)
	})
}

const largeDocumentBytes = 1 << 20

// startLargeRepair leaves each node spareBytes, and crashes a follower of a document of largeDocumentBytes.
func startLargeRepair(t *testing.T, spareBytes int64) (c *cluster, survivors []*world.Node, isRepaired func() bool) {
	c, _ = startTransferCluster(t, 1<<20, 4, largeDocumentBytes/4)
	c.RunFor(5 * time.Second)
	for _, node := range c.Nodes() {
		node.Do(func() { getFabric(node).SetSpareDiskBytes(spareBytes) })
	}
	initialHolders := c.listRankedReplicas()
	initialHolders[1].Crash()
	survivors = slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *world.Node) bool { return node == initialHolders[1] })
	return c, survivors, func() bool {
		return slices.ContainsFunc(c.listHolders(), func(node *world.Node) bool { return !slices.Contains(initialHolders, node) })
	}
}

// journal/bugs/transfers-overfill-node.md
func TestRefusedSizeAffectsNoOtherDocument(t *testing.T) {
	c, survivors, isRepaired := startLargeRepair(t, largeDocumentBytes/2)
	require.False(t, c.RunUntil(3*time.Minute, func() bool {
		return slices.ContainsFunc(survivors, func(node *world.Node) bool { return getFabric(node).Overlay().LocalNode().Full })
	}), "a node with spare disk space is full")
	require.False(t, isRepaired())
	require.Nil(t, c.Submit(survivors[0], "small", newAppendRequest(newAppend(1, "x"))).Error)

	distant := survivors[len(survivors)-1]
	distant.Do(func() { getFabric(distant).SetSpareDiskBytes(1 << 30) })
	require.True(t, c.RunUntil(2*time.Minute, isRepaired), "the owner has not chosen the only node with enough space")
}

func TestDocumentThatDoesNotFitTwiceIsRepaired(t *testing.T) {
	c, _, isRepaired := startLargeRepair(t, largeDocumentBytes*7/4)
	require.True(t, c.RunUntil(3*time.Minute, isRepaired))
}

// journal/bugs/transfers-overfill-node.md
func TestStatusExplainsARepairThatNoDiskHasSpaceFor(t *testing.T) {
	c, survivors, isRepaired := startLargeRepair(t, largeDocumentBytes*5/4)
	for range 3 {
		require.False(t, c.RunUntil(2*time.Minute, isRepaired))
		require.Contains(t, fmt.Sprint(c.collectStatus().Problems), "has refused the repair of a replica")
	}
	for _, node := range survivors {
		node.Do(func() { getFabric(node).SetSpareDiskBytes(1 << 30) })
	}
	require.True(t, c.RunUntil(2*time.Minute, isRepaired))
	c.RunFor(10 * time.Second)
	require.Empty(t, c.collectStatus().Problems)
}

func TestMoveUsesAnotherNodeOfItsSiteAfterARefusedSize(t *testing.T) {
	for nodeIndex := range nodesPerSite {
		t.Run(strconv.Itoa(nodeIndex), func(t *testing.T) {
			c, _ := startTransferCluster(t, 1<<20, 4, largeDocumentBytes/4)
			node := c.getSiteNodes(targetSiteIndex)[nodeIndex]
			node.Do(func() { getFabric(node).SetSpareDiskBytes(largeDocumentBytes / 2) })
			c.moveDocument(targetSiteIndex)
			require.NotContains(t, c.listHolders(), node)
		})
	}
}

// journal/bugs/return-ignores-retained-copy.md
func TestDocumentReturnsToItsRetainedCopyWithoutSpareDiskSpace(t *testing.T) {
	c, survivors, isRepaired := startLargeRepair(t, 1<<30)
	require.True(t, c.RunUntil(3*time.Minute, isRepaired))
	c.RunFor(time.Minute)
	home := c.Nodes()[slices.IndexFunc(c.Nodes(), func(node *world.Node) bool { return !slices.Contains(survivors, node) })]
	siteNodes := c.getSiteNodes(c.GetSiteIndex(home))
	isAtHome := func() bool {
		return slices.ContainsFunc(c.listRankedReplicas(), func(node *world.Node) bool { return slices.Contains(siteNodes, node) })
	}
	for _, node := range siteNodes {
		if node != home {
			node.Crash()
		}
	}
	c.RunFor(2 * time.Minute)
	require.False(t, isAtHome())
	for _, node := range siteNodes {
		node.Start()
	}
	c.RunFor(time.Second)
	for _, node := range siteNodes {
		node.Do(func() { getFabric(node).SetSpareDiskBytes(largeDocumentBytes / 2) })
	}
	c.RunFor(5 * time.Minute)
	require.True(t, isAtHome())
}

// journal/bugs/follower-size-refusal-fails-move.md
func TestMoveChoosesOtherFollowersAfterARefusedSize(t *testing.T) {
	c, _ := startTransferCluster(t, 1<<20, 4, largeDocumentBytes/4)
	c.moveDocument(targetSiteIndex)
	follower := c.listRankedReplicas()[1]
	c.moveDocument(0)
	c.RunFor(time.Minute)
	follower.Do(func() { getFabric(follower).SetSpareDiskBytes(largeDocumentBytes / 2) })
	c.moveDocument(targetSiteIndex)
	require.NotContains(t, c.listRankedReplicas(), follower)
}

// awaitLearners returns the nodes of the document's learners, the target of the move first.
func (c *cluster) awaitLearners() (learners []*world.Node) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(time.Minute, func() bool {
		for _, member := range c.getHeldConfiguration().Members {
			if member.Role == wire.Role_ROLE_LEARNER {
				index := slices.IndexFunc(c.Nodes(), func(node *world.Node) bool { return node.Self.Name == member.Node.Name })
				learners = append(learners, c.Nodes()[index])
			}
		}
		return len(learners) > 0
	}))
	return learners
}

func (c *cluster) getHeldConfiguration() *wire.Configuration {
	return getFabric(c.listHolders()[0]).Engine().Catalog().FindRecord(location.DocumentKey(documentID)).Configuration
}

func TestNodeThatStartsDrainingDuringATransferGetsNoReplica(t *testing.T) {
	startRepair := func(c *cluster) { setLocalDraining(c.listHolders()[1], true) }
	for name, test := range map[string]struct {
		startMove    func(*cluster)
		learnerIndex int
		drainDelay   time.Duration
	}{
		"reserved target":  {(*cluster).startDistantMove, 0, 0},
		"receiving target": {(*cluster).startDistantMove, 0, 3 * time.Second},
		"relayed follower": {(*cluster).startDistantMove, 1, 3 * time.Second},
		"repair":           {startRepair, 0, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c, edits := startTransferCluster(t, 100<<10, 10, 100<<10)
			test.startMove(c)
			node := c.awaitLearners()[test.learnerIndex]
			c.RunFor(test.drainDelay)
			hasReplica := func() bool { return slices.Contains(c.listHolders(), node) }
			require.False(t, hasReplica())
			setLocalDraining(node, true)
			require.False(t, c.RunUntil(90*time.Second, hasReplica), "the draining node has installed a replica")

			require.False(t, location.IsMoving(c.getHeldConfiguration()))
			require.Len(t, c.listHolders(), 3)
			for _, holder := range c.listHolders() {
				c.requireDraining(holder, false)
			}
			sentBytes := c.countSentBytes()
			c.RunFor(30 * time.Second)
			require.Equal(t, sentBytes, c.countSentBytes())
			c.requireEdits(edits)
		})
	}
}

func TestVoterOnADrainingNodeCatchesUpByTransfer(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	c.appendEdits(0, 1, "first")
	holders := c.listHolders()
	voter := holders[2]
	// No node can take the voter's replica.
	for _, node := range c.Nodes() {
		if node.Self.Site != holders[0].Self.Site && node.Self.Site != holders[1].Self.Site && node != voter {
			node.Crash()
		}
	}
	setLocalDraining(voter, true)
	c.RunFor(10 * time.Second)
	voter.Crash()
	c.appendEdits(0, 2, "second")
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: 2, Data: []byte("both")}}}).Error)
	c.RunFor(time.Minute)
	voter.Start()
	c.appendEdits(0, 3, "third")
	c.RunFor(time.Minute)
	c.requireDraining(voter, true)
	require.NotZero(t, getFabric(voter).Statistics().Migration.ReceivedBytes)
	holders[1].Crash()
	c.appendEdits(0, 4, "fourth")
}
