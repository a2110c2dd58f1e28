package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
)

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
