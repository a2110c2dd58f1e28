package fabric_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func TestDocumentsThatPrecedeARevivalKeepOneReplicaOnEmptiedNodes(t *testing.T) {
	const documentCount = 40
	for name, idleDuration := range map[string]time.Duration{"open": time.Second, "closed": time.Minute} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.appendEdits(0, 1, "a")
			c.RunFor(time.Second)
			emptied := c.listRankedReplicas()[:2]
			var images []world.Image
			for _, node := range emptied {
				images = append(images, node.Disk.CopyImage())
				restartOnEmptyDisk(node)
			}
			c.RunFor(10 * time.Second)
			for index := range documentCount {
				require.Nil(t, c.Submit(emptied[0], fmt.Sprint(index), newAppendRequest(newAppend(1, "a"))).Error)
			}
			countExposed := func() (count int) {
				for index := range documentCount {
					if !slices.ContainsFunc(emptied, func(node *world.Node) bool {
						return !getFabric(node).Engine().Catalog().HasState(location.DocumentKey(fmt.Sprint(index)))
					}) {
						count++
					}
				}
				return count
			}
			c.RunFor(idleDuration)
			require.Positive(t, countExposed())
			require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(location.DocumentKey(documentID), true).Condition)
			c.RunFor(30 * time.Second)
			require.Zero(t, countExposed())

			c.RunFor(time.Minute)
			allocatedCount := c.countAllocatedReplicas()
			c.RunFor(2 * time.Minute)
			require.Equal(t, allocatedCount, c.countAllocatedReplicas(), "returns and repairs undo each other")
			for index, node := range emptied {
				node.Crash()
				node.Disk.RollBack(images[index])
			}
			for _, node := range emptied {
				node.Start()
			}
			c.RunFor(10 * time.Second)
			for index := range documentCount {
				require.Nil(t, c.Submit(c.getSiteNodes(6)[0], fmt.Sprint(index), newAppendRequest(newAppend(2, "b"))).Error)
			}
		})
	}
}

func TestFollowersThatLackAnUncommittedEditAreNotReportedAsEmptied(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "a")
	c.RunFor(3 * time.Second)
	owner := c.listRankedReplicas()[0]
	partition := c.Isolate(owner)
	owner.Do(func() {
		getFabric(owner).Service().Submit(documentID, newAppendRequest(newAppend(2, "b")), func(*wire.Response) {})
	})
	c.RunFor(50 * time.Millisecond)
	owner.Crash()
	partition.Heal()
	owner.Start()
	for deadline := c.Now() + 10*time.Second; c.Now() < deadline; c.RunFor(100 * time.Millisecond) {
		for _, split := range c.collectStatus().Unavailable {
			require.Empty(t, split.EmptiedNodes, "at %v", c.Now())
		}
	}
	require.Zero(t, c.collectStatus().UnderReplicatedSplits)
}
