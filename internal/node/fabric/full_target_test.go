package fabric_test

import (
	"errors"
	"fmt"
	"slices"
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
