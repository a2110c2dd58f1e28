package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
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
