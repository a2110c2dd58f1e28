package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/operations"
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

// This follows "Return the original disks" in docs/operations/runbooks.md.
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
