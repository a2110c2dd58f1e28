package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
)

func countDocumentReplicas(nodes ...*world.Node) (count int) {
	for _, node := range nodes {
		getFabric(node).Engine().Catalog().ScanStates("", func(key string, _ *wire.ReplicaState) bool {
			if !location.IsShardKey(key) {
				count++
			}
			return true
		})
	}
	return count
}

func (c *cluster) restartNodes(nodes []*world.Node) {
	for _, node := range nodes {
		node.Crash()
		node.Start()
		c.RunFor(3 * time.Second)
	}
}

// countAllocatedReplicas returns how many replicas the documents have had in all their lives.
func (c *cluster) countAllocatedReplicas() (count uint64) {
	nextIDs := map[string]uint64{}
	for _, node := range c.Nodes() {
		getFabric(node).Engine().Catalog().ScanStates("", func(key string, state *wire.ReplicaState) bool {
			if !location.IsShardKey(key) {
				nextIDs[key] = max(nextIDs[key], state.Record.Configuration.NextReplicaId)
			}
			return true
		})
	}
	for _, nextID := range nextIDs {
		count += nextID - 1
	}
	return count
}

func TestClosedDocumentsFollowARollingChangeOfReplicas(t *testing.T) {
	const documentCount = 40
	c := newSizedCluster(t, 6, 3)
	c.storeClosedDocuments(documentCount)
	c.replicaCount = 5
	c.restartNodes(c.Nodes())
	require.Equal(t, 5*documentCount, countDocumentReplicas(c.Nodes()...))

	c.replicaCount = 3
	half := len(c.Nodes()) / 2
	c.restartNodes(c.Nodes()[half:])
	require.Equal(t, 5*documentCount, countDocumentReplicas(c.Nodes()...), "half of the nodes still ask for 5")
	c.restartNodes(c.Nodes()[:half])
	c.RunFor(10 * time.Second)
	require.Equal(t, 3*documentCount, countDocumentReplicas(c.Nodes()...))
	require.EqualValues(t, 5*documentCount, c.countAllocatedReplicas(), "no replica is added twice")
	status := c.collectStatus()
	require.Equal(t, []uint32{3, 0, 0}, []uint32{status.TargetReplicas, status.UnderReplicatedSplits, status.OverReplicatedSplits})
}

func TestReplicasOfOneNodeHasNoEffect(t *testing.T) {
	c := newSizedCluster(t, 6, 3)
	c.replicaCount = 5
	c.restartNodes(c.Nodes()[:1])
	c.storeClosedDocuments(40)
	c.RunFor(30 * time.Second)
	require.EqualValues(t, 3*40, c.countAllocatedReplicas())
	require.EqualValues(t, 3, c.collectStatus().TargetReplicas)
}

// Owners of release 0.3.0 follow the highest setting, and would undo any other owner's repairs.
func TestHighestReplicasSettingCountsUntilTheFinalization(t *testing.T) {
	t.Parallel()
	c := startSites(&cluster{t: t, replicaCount: 3, startsUnfinalized: true}, 6, farRTT)
	c.replicaCount = 5
	c.restartNodes(c.Nodes()[:1])
	c.storeClosedDocuments(40)
	c.RunFor(30 * time.Second)
	require.Equal(t, 5*40, countDocumentReplicas(c.Nodes()...))

	node := c.Nodes()[0]
	node.Do(func() {
		testbed.GetFabric(node).Operations().FinalizeUpgrade(func(err error) { require.NoError(t, err) })
	})
	c.RunFor(time.Minute)
	require.Equal(t, 3*40, countDocumentReplicas(c.Nodes()...))
}

func TestMoveKeepsTheVoterCountWhileSettingsDiffer(t *testing.T) {
	c := newSizedCluster(t, 6, 5)
	c.appendEdits(0, 1, "a")
	c.replicaCount = 3
	c.restartNodes(c.Nodes()[:len(c.Nodes())/2])
	c.moveDocument(1)
	c.moveDocument(2)
	c.RunFor(5 * time.Second)
	require.EqualValues(t, 5, c.countAllocatedReplicas())
}

func TestDocumentsCountAsUnderReplicatedAndAreRepairedUntilTheyCanGrow(t *testing.T) {
	const documentCount = 10
	c := newSizedCluster(t, 4, 3)
	c.storeClosedDocuments(documentCount)
	c.replicaCount = 5
	c.restartNodes(c.Nodes())
	wiped := c.getSiteNodes(0)[1]
	wiped.Disk.Wipe()
	wiped.Start()
	c.RunFor(30 * time.Second)
	require.Equal(t, 3*documentCount, countDocumentReplicas(c.Nodes()...))
	status := c.collectStatus()
	require.EqualValues(t, documentCount, status.UnderReplicatedSplits)
	require.Contains(t, status.Problems[0], "needs 5 failure domains, and only 4")

	c.addSite()
	c.RunFor(15 * time.Second)
	require.Equal(t, 5*documentCount, countDocumentReplicas(c.Nodes()...))
}

func TestRevivalWithFewerFailureDomainsThanReplicas(t *testing.T) {
	c, key := newSizedCluster(t, 5, 5), location.DocumentKey(documentID)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Second)
	lost := c.Nodes()[nodesPerSite : 4*nodesPerSite]
	for _, node := range lost {
		node.Crash()
	}
	c.declareNodesLost(lost)
	for _, condition := range []wire.Condition{wire.Condition_CONDITION_REVIVED, wire.Condition_CONDITION_UNDECIDED} {
		diagnosis := c.inspectGroup(location.HomeShardKey(key), true)
		require.Equal(t, condition, diagnosis.Condition)
		require.Contains(t, diagnosis.Reason, "needs 3 failure domains, and only 2")
	}

	c.addSite()
	c.RunFor(10 * time.Second)
	diagnosis := c.inspectGroup(key, true)
	require.Equal(t, wire.Condition_CONDITION_REVIVED, diagnosis.Condition)
	require.Empty(t, diagnosis.Reason)
	require.Len(t, c.appendEdits(0, 2, "b")[0].StoredAt, 2)
	require.Equal(t, []string{"a", "b"}, c.readEdits(5, 0))
}

func TestNodeRegainsItsShareOnAnEmptyDisk(t *testing.T) {
	t.Parallel()
	c := startSites(&cluster{t: t, rttStep: -500 * time.Microsecond}, 4, farRTT)
	c.storeClosedDocuments(300)
	node := c.getSiteNodes(0)[1]
	share := countDocumentReplicas(node)
	for _, outage := range []time.Duration{time.Second, time.Minute} {
		node.CutPower()
		node.Disk.Wipe()
		c.RunFor(outage)
		node.Start()
		c.RunFor(2 * time.Minute)
		require.Equal(t, share, countDocumentReplicas(node), "after an outage of %v", outage)
	}
}

func TestNodeRegainsItsShareAfterAnOutage(t *testing.T) {
	const documentCount = 300
	t.Parallel()
	// The first site is the farthest from each of the others, so distance alone would not repair into it.
	c := startSites(&cluster{t: t, rttStep: -500 * time.Microsecond}, 4, farRTT)
	c.storeClosedDocuments(documentCount)
	node := c.getSiteNodes(0)[1]
	share, storedCount := countDocumentReplicas(node), getFabric(node).Statistics().Replication.StoredReplicas
	node.Crash()
	c.RunFor(time.Minute)
	node.Start()
	c.RunFor(20 * time.Second)
	require.Zero(t, countDocumentReplicas(node), "its replicas were replaced, and it may still crash again")

	c.RunFor(time.Minute)
	require.Equal(t, []int{share, documentCount}, []int{countDocumentReplicas(node), countDocumentReplicas(c.getSiteNodes(0)...)})
	allocatedCount := c.countAllocatedReplicas()
	c.RunFor(5 * time.Minute)
	require.Equal(t, storedCount, getFabric(node).Statistics().Replication.StoredReplicas, "its home shards return too")
	require.Equal(t, allocatedCount, c.countAllocatedReplicas(), "a balanced site moves no document")
}

// startWithFifthSiteDown returns a cluster of five sites whose document has a voter in each.
func startWithFifthSiteDown(t *testing.T) *cluster {
	c := newSizedCluster(t, 5, 5)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Second)
	require.Len(t, c.listHolders(), 5)
	for _, node := range c.getSiteNodes(4) {
		node.Crash()
	}
	c.RunFor(10 * time.Second)
	return c
}

func (c *cluster) findSiteHolder(siteIndex int) *world.Node {
	holders := c.listHolders()
	return holders[slices.IndexFunc(holders, func(node *world.Node) bool { return c.GetSiteIndex(node) == siteIndex })]
}

func restartOnEmptyDisk(wiped *world.Node) {
	wiped.Crash()
	wiped.Disk.Wipe()
	wiped.Start()
}

// requireSettledVoters checks that the document has expectedCount voters after 2 minutes, each with a running replica.
func (c *cluster) requireSettledVoters(expectedCount int) {
	c.t.Helper()
	c.RunFor(2 * time.Minute)
	require.Equal(c.t, expectedCount, len(c.listHolders()))
	require.Equal(c.t, expectedCount, location.CountVoters(c.locateRecord(0).Configuration))
}

func TestEmptyDiskIsRefilledWhileAFifthFailureDomainIsMissing(t *testing.T) {
	c := startWithFifthSiteDown(t)
	c.declareNodesLost(c.getSiteNodes(4))
	for _, siteIndex := range []int{1, 2, 0} {
		restartOnEmptyDisk(c.findSiteHolder(siteIndex))
		c.requireSettledVoters(4)
	}
	c.moveDocument(3)
	require.Len(t, c.appendEdits(0, 2, "b")[0].StoredAt, 3)

	c.addSite()
	c.requireSettledVoters(5)
	require.Equal(t, []string{"a", "b"}, c.readEdits(5, 0))
}

func TestEmptyDiskIsRefilledWhileTheFifthFailureDomainIsDown(t *testing.T) {
	c := startWithFifthSiteDown(t)
	restartOnEmptyDisk(c.findSiteHolder(1))
	c.RunFor(2 * time.Minute)
	require.Equal(t, 5, location.CountVoters(c.locateRecord(0).Configuration), "a voter that may return was dropped")
	require.Len(t, c.listHolders(), 4)
	c.appendEdits(0, 2, "b")
	for _, node := range c.getSiteNodes(4) {
		node.Start()
	}
	c.requireSettledVoters(5)
	require.Equal(t, []string{"a", "b"}, c.readEdits(4, 0))
}

func TestDownVoterIsReplacedWithinItsSiteWhileAFifthFailureDomainIsMissing(t *testing.T) {
	c := startWithFifthSiteDown(t)
	c.declareNodesLost(c.getSiteNodes(4))
	for _, siteIndex := range []int{1, 2} {
		c.findSiteHolder(siteIndex).Crash()
		c.requireSettledVoters(4)
	}
	c.appendEdits(0, 2, "b")
	require.Equal(t, []string{"a", "b"}, c.readEdits(3, 0))
}

func TestFiveVotersThatMayReturnAreNotReplacedByFour(t *testing.T) {
	c := startWithFifthSiteDown(t)
	c.findSiteHolder(1).Crash()
	c.RunFor(2 * time.Minute)
	require.Equal(t, 5, location.CountVoters(c.locateRecord(0).Configuration))
}

func TestDocumentWithFourVotersIsRevivedAfterLosingTwo(t *testing.T) {
	c := startWithFifthSiteDown(t)
	c.declareNodesLost(c.getSiteNodes(4))
	restartOnEmptyDisk(c.findSiteHolder(1))
	c.requireSettledVoters(4)
	lost := []*world.Node{c.findSiteHolder(1), c.findSiteHolder(2)}
	lost[0].Crash()
	c.appendEdits(0, 2, "b")
	lost[1].Crash()
	c.reviveDocument(lost)
	require.Equal(t, []string{"a", "b"}, c.readEdits(0, 0))
}

func TestHomeShardIsRefilledWhileTheFifthFailureDomainIsDown(t *testing.T) {
	c, key := startWithFifthSiteDown(t), location.ShardKey(0)
	holdsShard := func(node *world.Node) bool { return getFabric(node).Engine().Catalog().FindState(key) != nil }
	siteNodes := c.getSiteNodes(1)
	restartOnEmptyDisk(siteNodes[slices.IndexFunc(siteNodes, holdsShard)])
	c.RunFor(2 * time.Minute)
	require.True(t, slices.ContainsFunc(siteNodes, holdsShard))
}

// drainBatchSize is the number of replacements that a draining node requests at once.
const drainBatchSize = 128

// overloadNodes makes every later turn of nodes 10 ms late, and runs until their clocks have measured that.
func (c *cluster) overloadNodes(nodes ...*world.Node) {
	var runLateTurns func()
	runLateTurns = func() {
		for _, node := range nodes {
			node.Resume()
			node.Do(func() { node.Environment().Clock.AfterFunc(host.NextTurnDelay, func() {}) })
			node.Pause()
		}
		c.AfterFunc(10*time.Millisecond, runLateTurns)
	}
	runLateTurns()
	c.RunFor(2 * time.Second)
}

func setLocalDraining(node *world.Node, isDraining bool) {
	node.Do(func() { getFabric(node).Operations().SetLocalDraining(isDraining, 0) })
}

// startDrain runs until node requests its first replacement. The result collects the keys of all requests.
func (c *cluster) startDrain(node *world.Node) map[string]bool {
	c.t.Helper()
	requestedKeys := map[string]bool{}
	c.OnSend = func(from, _ *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if from == node && message.GetSignal().GetKind() == wire.SignalKind_SIGNAL_KIND_DRAINING {
				requestedKeys[message.Key] = true
			}
		}
		return true
	}
	setLocalDraining(node, true)
	require.True(c.t, c.RunUntil(5*time.Second, func() bool { return len(requestedKeys) > 0 }))
	return requestedKeys
}

// startClusterWithFollower creates documents at site 0, and returns the follower with the most replicas of them.
func startClusterWithFollower(t *testing.T) (*cluster, *world.Node) {
	c := newCluster(t)
	c.appendToDocuments(0, 5*drainBatchSize, 1)
	c.RunFor(time.Second)
	follower := slices.MaxFunc(c.Nodes()[nodesPerSite:], func(a, b *world.Node) int { return countDocuments(a) - countDocuments(b) })
	require.Greater(t, countDocuments(follower), drainBatchSize)
	return c, follower
}

func countDocuments(node *world.Node) (documentCount int) {
	getFabric(node).Engine().Catalog().ScanStates("", func(key string, _ *wire.ReplicaState) bool {
		if !location.IsShardKey(key) {
			documentCount++
		}
		return true
	})
	return documentCount
}

func TestDrainIsPacedByCompletedReplacementsAndLoad(t *testing.T) {
	// observationDuration is shorter than the timeout of a replacement, and longer than half of it.
	const observationDuration = 2500 * time.Millisecond

	t.Run("completed replacements start the next batch", func(t *testing.T) {
		c, follower := startClusterWithFollower(t)
		requestedKeys := c.startDrain(follower)
		require.True(t, c.RunUntil(observationDuration, func() bool { return len(requestedKeys) > drainBatchSize }))
	})

	t.Run("blocked replacements delay the next batch until their timeout", func(t *testing.T) {
		c, follower := startClusterWithFollower(t)
		for _, node := range c.Nodes() {
			node.Do(func() { getFabric(node).SetDiskLow(true) })
		}
		requestedKeys := c.startDrain(follower)
		c.RunFor(observationDuration)
		require.Len(t, requestedKeys, drainBatchSize)
		require.True(t, c.RunUntil(observationDuration, func() bool { return len(requestedKeys) > drainBatchSize }))
	})

	t.Run("load delays the next batch", func(t *testing.T) {
		c, follower := startClusterWithFollower(t)
		c.overloadNodes(follower)
		initialCount := countDocuments(follower)
		requestedKeys := c.startDrain(follower)
		c.RunFor(observationDuration)
		require.Less(t, len(requestedKeys), drainBatchSize)
		require.Less(t, countDocuments(follower), initialCount, "no replacement has completed")
		require.True(t, c.RunUntil(10*time.Second, func() bool { return len(requestedKeys) > drainBatchSize }))
	})
}

// measureRepairIntervals drains node, which queues a repair for each home shard that it owns. It returns
// the first intervalCount intervals between their starts, and cancels the drain.
func (c *cluster) measureRepairIntervals(node *world.Node, intervalCount int) (intervals []time.Duration) {
	c.t.Helper()
	countStarts := func() uint64 {
		statistics := getFabric(node).Statistics().Migration
		return statistics.CompletedMoves + statistics.FailedMoves + uint64(statistics.ActiveMoves)
	}
	initialCount := countStarts()
	setLocalDraining(node, true)
	for index := range uint64(intervalCount + 1) {
		previousStartAt := c.Now()
		require.True(c.t, c.RunUntil(time.Second, func() bool { return countStarts() > initialCount+index }))
		intervals = append(intervals, c.Now()-previousStartAt)
	}
	setLocalDraining(node, false)
	return intervals[1:]
}

func TestRepairsArePacedByLoad(t *testing.T) {
	c := newCluster(t)
	c.RunFor(time.Minute) // The moves of home shards after a start would count too.
	measureMeanInterval := func(node *world.Node) (mean time.Duration) {
		for _, interval := range c.measureRepairIntervals(node, 52)[20:] {
			mean += interval / 32
		}
		return mean
	}
	owners := slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *world.Node) bool { return getFabric(node).Statistics().Replication.OwnedGroups < 55 })
	idleInterval := measureMeanInterval(owners[0])
	require.InEpsilon(t, 350*time.Microsecond, idleInterval, 0.2)
	c.overloadNodes(owners[1])
	require.Greater(t, measureMeanInterval(owners[1]), 14*idleInterval)
}

func TestDrainDoesNotShrinkHomeShardsWhileOtherNodesAreFull(t *testing.T) {
	c := newCluster(t)
	for _, node := range c.Nodes() {
		node.Do(func() { getFabric(node).SetDiskLow(true) })
	}
	c.RunFor(5 * time.Second)
	setLocalDraining(c.Nodes()[2], true)
	c.RunFor(10 * time.Second)
	shardCount := 0
	for _, node := range c.Nodes() {
		for _, replica := range getFabric(node).Engine().ListLoaded() {
			if replica.IsOwner() && location.IsShardKey(replica.Key()) {
				shardCount++
				require.GreaterOrEqual(t, len(replica.Configuration().Members), 5)
			}
		}
	}
	require.Positive(t, shardCount)
}
