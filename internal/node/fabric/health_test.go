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
	"github.com/bivane/fabric/internal/operations"
	"github.com/bivane/fabric/internal/placement/repair"
)

func listNames(nodes []*world.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Self.Name)
	}
	return names
}

// storeClosedDocuments creates documents at the first site, and waits until they have left memory.
func (c *cluster) storeClosedDocuments(count int) {
	entry := c.getSiteNodes(0)[0]
	for index := range count {
		request := &wire.Request{Operation: &wire.Request_Append{Append: newAppend(1, "a")}}
		entry.Do(func() {
			getFabric(entry).Service().Submit(fmt.Sprint(index), request, func(response *wire.Response) { require.Nil(c.t, response.Error) })
		})
		c.RunFor(time.Millisecond)
	}
	c.RunFor(90 * time.Second)
}

// scrapeReports returns the status of each node that takes itself for the reporter.
func (c *cluster) scrapeReports() (reports []*wire.ClusterStatus) {
	for range 2 {
		reports = nil
		for _, node := range c.Nodes() {
			node.Do(func() {
				getFabric(node).Operations().GetReportedStatus(func(status *wire.ClusterStatus) {
					if status != nil {
						reports = append(reports, status)
					}
				})
			})
		}
		c.RunFor(5 * time.Second)
	}
	return reports
}

func TestDocumentWithoutReachableReplicaIsCountedAndListed(t *testing.T) {
	c := newCluster(t)
	holders, _ := c.crashAllHolders()
	status := c.collectStatus()
	require.Equal(t, []uint32{1, 1, 0}, []uint32{status.Splits, status.UnreachableDocuments, status.LostDocuments})
	require.Equal(t, 1+status.UnavailableHomeShards, status.UnavailableSplits)
	listed := status.Unavailable[0]
	require.Equal(t, []string{documentID, repair.ConditionUnreachable}, []string{listed.GetDocumentId(), listed.Condition})
	require.ElementsMatch(t, listNames(holders), listed.UnreachableNodes)

	c.declareNodesLost(holders)
	status = c.collectStatus()
	require.Equal(t, []uint32{1, 1, 1}, []uint32{status.Splits, status.UnreachableDocuments, status.LostDocuments})
	require.Equal(t, repair.ConditionLost, status.Unavailable[0].Condition)
	require.ElementsMatch(t, listNames(holders), status.Unavailable[0].RemovedNodes)

	require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
	status = c.collectStatus()
	require.Zero(t, status.Splits+status.UnreachableDocuments+status.LostDocuments)
}

func TestDocumentWhoseNodesAllReturnEmptyIsCounted(t *testing.T) {
	c := newCluster(t)
	holders, _ := c.crashAllHolders()
	for _, node := range holders {
		node.Start()
	}
	c.RunFor(15 * time.Second)
	require.Zero(t, c.collectStatus().UnavailableSplits, "a restart alone loses nothing")
	for _, node := range holders {
		node.Disk.Wipe()
		node.Start()
	}
	c.RunFor(15 * time.Second)
	status := c.collectStatus()
	require.Equal(t, []uint32{0, 1, 1, 0}, []uint32{status.UnreachableNodes, status.Splits, status.UnreachableDocuments, status.LostDocuments})
	require.ElementsMatch(t, listNames(holders), status.Unavailable[0].EmptiedNodes)
}

func TestUnavailableHomeShardIsCountedAndListed(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "a")
	// Each home shard is on the first or on the second node of every site.
	var crashed []*world.Node
	for siteIndex := range 2 {
		crashed = append(crashed, c.getSiteNodes(siteIndex)[0])
		crashed[siteIndex].Crash()
	}
	status := c.collectStatus()
	require.Equal(t, []uint32{1, location.ShardCount / 2, 0}, []uint32{status.Splits, status.UnavailableHomeShards, status.UnreachableHomeShards})
	require.Len(t, status.Unavailable, repair.MaxListedSplits)
	require.ElementsMatch(t, listNames(crashed), status.Unavailable[0].UnreachableNodes)

	c.getSiteNodes(2)[0].Crash()
	status = c.collectStatus()
	require.Equal(t, []uint32{1, location.ShardCount / 2, location.ShardCount / 2},
		[]uint32{status.Splits, status.UnavailableSplits, status.UnreachableHomeShards})
}

func TestOneNodeReportsForTheClusterAlsoAfterItsSiteFails(t *testing.T) {
	c := newCluster(t)
	var reporters []string
	for range nodesPerSite + 1 {
		reports := c.scrapeReports()
		require.Len(t, reports, 1)
		require.Len(t, reporters, int(reports[0].UnreachableNodes))
		reporters = append(reporters, reports[0].ReportedBy)
		c.FindNode(reports[0].ReportedBy).CutPower()
		c.RunFor(10 * time.Second)
	}
}

func TestStatusTrafficDoesNotGrowWithDocuments(t *testing.T) {
	c := newCluster(t)
	byteCount := 0
	c.OnSend = func(_, _ *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			byteCount += message.GetOperatorRequest().SizeVT() + message.GetSiteStatus().SizeVT()
		}
		return true
	}
	c.collectStatus()
	emptyByteCount := byteCount
	c.storeClosedDocuments(2000)
	require.Equal(t, emptyByteCount, byteCount, "nobody has asked for a status")
	require.EqualValues(t, 2000, c.collectStatus().Splits)
	require.Less(t, byteCount-emptyByteCount, emptyByteCount*11/10)
}

func TestTooFewFailureDomainsAreNamedInErrorsAndStatus(t *testing.T) {
	const cause = "needs 3 failure domains, and only 2"
	c := newSizedCluster(t, 3, 3)
	require.Empty(t, c.collectStatus().Problems)
	for _, node := range c.getSiteNodes(2) {
		node.Crash()
	}
	require.NoError(t, c.removeTarget(&wire.Target{Site: "site2"}, operations.RemoveLost))
	require.Contains(t, c.submitAppend(0, newAppend(1, "a")).Error.GetMessage(), cause)
	require.Contains(t, c.collectStatus().Problems[0], cause)

	c.addSite()
	c.RunFor(10 * time.Second)
	c.appendEdits(0, 1, "a")
	require.Empty(t, c.collectStatus().Problems)
}

func TestReplicaThatWasReplacedWhileCutOffIsDiscardedAfterItsPeersWereRemoved(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Second)
	returning := c.listHolders()[0]
	partition := c.Isolate(c.getSiteNodes(0)...)
	formerPeers := slices.DeleteFunc(c.listHolders(), func(node *world.Node) bool { return node == returning })
	c.RunFor(40 * time.Second)
	for _, node := range formerPeers {
		target := &wire.Target{Site: node.Self.Site}
		require.NoError(t, c.setDraining(target, true))
		c.RunFor(30 * time.Second)
		require.NoError(t, c.removeTarget(target, operations.RemoveDrained))
		for _, removed := range c.getSiteNodes(node.Index / nodesPerSite) {
			removed.Crash()
		}
	}
	partition.Heal()
	c.RunFor(10 * time.Second)
	require.NotContains(t, listNames(c.listHolders()), returning.Self.Name)
	require.Zero(t, c.collectStatus().UnavailableSplits)
}
