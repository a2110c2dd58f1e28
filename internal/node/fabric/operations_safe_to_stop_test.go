package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/operations"
)

// censusModes holds the values of isFresh.
var censusModes = map[string]bool{"fresh census": true, "cached census": false}

func (c *cluster) queryClusterStatus(isFresh bool) *wire.ClusterStatus {
	return runOperation(c, func(manager *operations.Manager, done func(*wire.ClusterStatus)) {
		manager.CollectStatus(isFresh, done)
	})
}

func (c *cluster) isSafeInSiteStatus(node *wire.Node, isFresh bool) bool {
	return runOperation(c, func(manager *operations.Manager, done func(bool)) {
		manager.CollectSiteStatus(node.Site, isFresh, func(status *wire.ClusterStatus, err error) {
			require.NoError(c.t, err)
			done(findNodeStatus(status, node.Name).SafeToStop)
		})
	})
}

func TestCoVoterOfUnreachableNodeIsNotSafeToStop(t *testing.T) {
	for name, isFresh := range censusModes {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.appendEdits(0, 1, "a")
			holders := c.listHolders()
			c.RunFor(time.Minute)
			require.True(t, findNodeStatus(c.collectStatus(), holders[1].Self.Name).SafeToStop)

			holders[0].Pause()
			status := c.queryClusterStatus(isFresh)
			require.Equal(t, operations.StateUnreachable, findNodeStatus(status, holders[0].Self.Name).State)
			for _, holder := range holders[1:] {
				require.False(t, findNodeStatus(status, holder.Self.Name).SafeToStop, holder.Self.Name)
			}
			for _, node := range c.getSiteNodes(holders[0].Index / nodesPerSite) {
				require.Equal(t, node != holders[0], findNodeStatus(status, node.Self.Name).SafeToStop, "nodes of one site share no group")
			}

			c.RunFor(15 * time.Minute)
			for _, node := range c.collectStatus().Nodes {
				require.Equal(t, node.Name != holders[0].Self.Name, node.SafeToStop, "%s after the repair", node.Name)
			}
		})
	}
}

func TestStatusCountsSplitsOfSilentlyFailedNode(t *testing.T) {
	for name, isFresh := range censusModes {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.storeClosedDocuments(100)
			c.RunFor(time.Minute)
			if !isFresh {
				require.Zero(t, c.collectStatus().UnderReplicatedSplits)
			}
			c.Nodes()[0].Pause()
			first := c.queryClusterStatus(isFresh)
			require.EqualValues(t, 1, first.UnreachableNodes)
			c.RunFor(3 * time.Second)
			expectedCount := c.collectStatus().UnderReplicatedSplits
			require.Positive(t, expectedCount)
			require.Equal(t, expectedCount, first.UnderReplicatedSplits)
		})
	}
}

func TestSiteStatusDetectsSilentlyFailedCoVoter(t *testing.T) {
	for name, isFresh := range censusModes {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.appendEdits(0, 1, "a")
			holders := c.listHolders()
			c.RunFor(time.Minute)
			if !isFresh {
				require.True(t, c.isSafeInSiteStatus(holders[1].Self, true))
			}
			holders[0].Pause()
			require.False(t, c.isSafeInSiteStatus(holders[1].Self, isFresh))
		})
	}
}

func TestSiteStatusDetectsStoppingCoVoter(t *testing.T) {
	for name, isFresh := range censusModes {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.appendEdits(0, 1, "a")
			holders := c.listHolders()
			c.RunFor(time.Minute)
			require.True(t, c.isSafeInSiteStatus(holders[1].Self, true))
			holders[0].Do(getFabric(holders[0]).HandOver)
			require.False(t, c.isSafeInSiteStatus(holders[1].Self, isFresh))
		})
	}
}

func TestStatusDetectsASilentPartitionBetweenCoVoters(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	holders := c.listHolders()
	c.RunFor(time.Minute)
	partition := c.Block(func(from, to *world.Node) bool {
		return from == holders[1] && to == holders[2] || from == holders[2] && to == holders[1]
	})
	require.False(t, c.isSafeInSiteStatus(holders[0].Self, true))
	partition.Heal()
	c.RunFor(10 * time.Second)
	require.True(t, c.isSafeInSiteStatus(holders[0].Self, true))
}

// The runbook "Return the original disks" relies on this before it replaces the next disk.
func TestSafeToStopShowsTheEndOfARefillWhileAFailureDomainIsMissing(t *testing.T) {
	t.Parallel()
	c := startSites(&cluster{t: t, replicaCount: 5, transferBytesPerSecond: 64 << 10}, 5, farRTT)
	const editCount = 64
	edits := c.fillDocument(editCount, 64<<10)
	for _, node := range c.getSiteNodes(4) {
		node.Crash()
	}
	c.RunFor(10 * time.Second)
	c.declareNodesLost(c.getSiteNodes(4))
	nextNode := c.findSiteHolder(2)
	restartOnEmptyDisk(c.findSiteHolder(1))
	c.RunFor(15 * time.Second)

	startedAt := c.Now()
	for status := c.collectStatus(); !findNodeStatus(status, nextNode.Self.Name).SafeToStop; status = c.collectStatus() {
		require.Less(t, c.Now()-startedAt, 5*time.Minute, "the refill did not end")
		c.RunFor(time.Second)
	}
	require.Greater(t, c.Now()-startedAt, 30*time.Second, "safe_to_stop was true before the refill could have ended")

	restartOnEmptyDisk(nextNode)
	c.RunFor(10 * time.Second)
	c.appendEdits(0, editCount+1, "last")
	require.Equal(t, []string{edits[editCount-1], "last"}, c.readEdits(0, editCount-1))
}

func TestNodeIsSafeToStopOnlyIfTheOthersHaveTheSpaceForEveryWrite(t *testing.T) {
	for name, test := range map[string]struct {
		pressures [3]host.DiskPressure
		expected  [3]bool
	}{
		"a low disk that takes every write": {[3]host.DiskPressure{1, 0, 0}, [3]bool{true, true, true}},
		"a disk that takes no large write":  {[3]host.DiskPressure{host.GetGrowthLimit(1<<20) + 1, 0, 0}, [3]bool{true, false, false}},
		"an exhausted disk":                 {[3]host.DiskPressure{host.PressureExhausted, 0, 0}, [3]bool{true, false, false}},
		"two exhausted disks":               {[3]host.DiskPressure{host.PressureExhausted, host.PressureExhausted, 0}, [3]bool{true, true, true}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.appendEdits(0, 1, "a")
			holders := c.listHolders()
			// The links close, so only the probes of the status bring the pressures.
			c.RunFor(10 * time.Minute)
			for index, holder := range holders {
				testbed.SetDiskPressure(holder, test.pressures[index])
			}
			status := c.collectStatus()
			for index, holder := range holders {
				require.Equal(t, test.expected[index], findNodeStatus(status, holder.Self.Name).SafeToStop, "holder %d", index)
			}
		})
	}
}

func TestStatusDetectsAHungDiskOfAnIdleCoVoter(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	holders := c.listHolders()
	c.RunFor(10 * time.Minute)
	holders[0].Disk.SetHung(true)
	status := c.collectStatus()
	require.Equal(t, operations.StateDiskStalled, findNodeStatus(status, holders[0].Self.Name).State)
	require.False(t, findNodeStatus(status, holders[1].Self.Name).SafeToStop)
}
