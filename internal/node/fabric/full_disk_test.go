package fabric_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
)

func (c *cluster) setDiskPressure(pressure host.DiskPressure, nodes ...*world.Node) {
	for _, node := range nodes {
		testbed.SetDiskPressure(node, pressure)
	}
	c.RunFor(time.Second)
}

// countStoredBytes returns the size of all values on the disk of node.
func countStoredBytes(node *world.Node) (byteCount int) {
	node.Disk.Written().Scan([]byte{0}, []byte{0xff}, func(_, value []byte) bool {
		byteCount += len(value)
		return true
	})
	return byteCount
}

func TestGrowingDocumentLeavesThreeDisksThatFillTogether(t *testing.T) {
	for name, pressure := range map[string]host.DiskPressure{"low": host.GetGrowthLimit(1 << 20), "critical": host.PressureCritical} {
		t.Run(name, func(t *testing.T) {
			c, edits := startTransferCluster(t, 0, 5, 100<<10)
			require.Nil(t, c.Submit(c.Nodes()[0], "small", newAppendRequest(newAppend(1, "x"))).Error)
			full := c.listRankedReplicas()
			c.setDiskPressure(pressure, full...)
			c.appendEdits(0, 6, "next")
			require.True(t, c.RunUntil(10*time.Second, func() bool {
				return !slices.ContainsFunc(c.listHolders(), func(node *world.Node) bool { return slices.Contains(full, node) })
			}))
			c.requireEdits(append(edits, "next"))
			require.Nil(t, c.Submit(c.Nodes()[0], "small", newAppendRequest(newAppend(2, "y"))).Error)
			c.RunFor(10 * time.Second)
			for _, node := range full {
				require.Less(t, countStoredBytes(node), 400<<10, "node %s has kept a copy", node.Self.Name)
			}
		})
	}
}

func TestLargeDocumentStopsGrowingBeforeASmallOne(t *testing.T) {
	c, _ := startTransferCluster(t, 0, 5, 100<<10)
	require.Nil(t, c.Submit(c.Nodes()[0], "small", newAppendRequest(newAppend(1, "x"))).Error)
	c.setDiskPressure(host.PressureExhausted-1, c.Nodes()...)
	require.True(t, c.submitAppend(0, newAppend(6, "x")).Error.GetIsDiskFull())
	require.Nil(t, c.Submit(c.Nodes()[0], "small", newAppendRequest(newAppend(2, "y"))).Error)
}

func TestFullClusterRefusesOnlyGrowth(t *testing.T) {
	c, edits := startTransferCluster(t, 0, 5, 100<<10)
	c.setDiskPressure(host.PressureExhausted, c.Nodes()...)
	submitSnapshot := func(sizeBytes int) *wire.Error {
		return c.submitRequest(0, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: 5, Data: make([]byte, sizeBytes)}}}).Error
	}
	for _, failure := range []*wire.Error{c.submitAppend(5, newAppend(6, "x")).Error, submitSnapshot(1 << 20)} {
		require.True(t, failure.GetIsDiskFull(), "%v", failure)
		require.True(t, failure.IsRetryable())
		require.Contains(t, failure.Message, c.listRankedReplicas()[0].Self.Name)
	}
	require.True(t, c.Submit(c.Nodes()[0], "new", newAppendRequest(newAppend(1, "x"))).Error.GetIsDiskFull())
	require.EqualValues(t, 5, c.appendEdits(0, 5, edits[4])[0].FirstSeq, "a retry gets its ack")
	c.requireEdits(edits)
	require.Nil(t, submitSnapshot(200<<10))

	c.setDiskPressure(host.PressureNone, c.Nodes()...)
	c.appendEdits(0, 6, "x")
	c.setDiskPressure(host.PressureCritical, c.Nodes()...)
	require.True(t, submitSnapshot(1).GetIsDiskFull())
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error)
	require.True(t, c.RunUntil(10*time.Second, func() bool { return len(c.listHolders()) == 0 }))
}

// fillOneOfThreeSites fills the site of the replica with rank in a cluster that has no other site for it, and appends 1 MiB.
func fillOneOfThreeSites(t *testing.T, rank int) (c *cluster, full *world.Node) {
	c = newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "first")
	full = c.listRankedReplicas()[rank]
	c.setDiskPressure(host.PressureExhausted, c.getSiteNodes(c.GetSiteIndex(full))...)
	initialBytes := countStoredBytes(full)
	for index := range uint64(16) {
		c.appendEdits(0, 2+index, strings.Repeat("x", 64<<10))
	}
	c.RunFor(time.Minute)
	require.Less(t, countStoredBytes(full)-initialBytes, 32<<10)
	return c, full
}

func TestOneFullDiskStopsNoEditAndCatchesUpLater(t *testing.T) {
	for rank, name := range []string{"owner", "nearest follower", "other follower"} {
		t.Run(name, func(t *testing.T) {
			c, full := fillOneOfThreeSites(t, rank)
			c.setDiskPressure(host.PressureNone, full)
			require.True(t, c.RunUntil(5*time.Second, func() bool { return countStoredBytes(full) > 1<<20 }))
		})
	}
}

func TestDeletionReachesAReplicaWhoseAppendsAreHeld(t *testing.T) {
	c, full := fillOneOfThreeSites(t, 1)
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error)
	require.True(t, c.RunUntil(10*time.Second, func() bool {
		return getFabric(full).Engine().Catalog().FindState(location.DocumentKey(documentID)) == nil
	}))
}

func TestHeldReplicaCompletesTheQuorumOfAReadAfterAFailure(t *testing.T) {
	c, full := fillOneOfThreeSites(t, 1)
	c.listRankedReplicas()[0].Crash()
	require.EqualValues(t, 17, c.submitRead(c.GetSiteIndex(full), 16).Page.GetSeq())
}

// journal/bugs/full-disk-and-failure-stop-edits.md
func TestDocumentWithAHeldReplicaTakesAnEditAfterAFailure(t *testing.T) {
	c, full := fillOneOfThreeSites(t, 1)
	c.listRankedReplicas()[0].Crash()
	c.RunFor(timeouts.Recovery)
	var symptom error
	if failure := c.submitAppend(c.GetSiteIndex(full), newAppend(18, "last")).Error; failure != nil {
		require.True(t, failure.IsRetryable())
		symptom = errors.New(failure.Message)
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestFormerOwnerWithAFullDiskLearnsOfItsSuccessorAtOnce(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	c.setDiskPressure(host.PressureExhausted, c.getSiteNodes(0)...)
	startedAt := c.Now()
	c.appendEdits(0, 2, "second")
	require.Less(t, c.Now()-startedAt, 10*nearRTT)
}
