package fabric_test

import (
	"fmt"
	"slices"
	"strings"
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
	// The first documents give the home shards their counts and their commits.
	c.storeClosedDocuments(2000)
	require.Zero(t, byteCount, "nobody has asked for a status")
	require.EqualValues(t, 2000, c.collectStatus().Splits)
	firstByteCount := byteCount
	c.storeClosedDocuments(4000)
	require.EqualValues(t, 4000, c.collectStatus().Splits)
	require.Less(t, byteCount-firstByteCount, firstByteCount*105/100)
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

func TestStatusShowsAHalfRestoredDocument(t *testing.T) {
	c := newCluster(t)
	part := &wire.DocumentPart{Edits: []*wire.Edit{{Seq: 1, ClientId: "writer", ClientSeq: 1, Data: []byte("a")}}}
	restore := &wire.Restore{RestoreId: 1, PartCount: 2, Part: part}
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Restore{Restore: restore}}).Error)
	c.RunFor(time.Minute)
	require.Contains(t, c.submitRead(0, 0).Error.GetMessage(), "being restored")
	for range 2 {
		status := c.collectStatus()
		require.EqualValues(t, 1, status.RestoringDocuments)
		require.Equal(t, []any{documentID, "restoring"}, []any{status.Unavailable[0].GetDocumentId(), status.Unavailable[0].Condition})
		require.Contains(t, status.Problems[0], "run it again")
		c.RunFor(time.Minute) // The document closes.
	}

	restore = &wire.Restore{RestoreId: 1, PartIndex: 1, PartCount: 2}
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Restore{Restore: restore}}).Error)
	for range 2 {
		require.Empty(t, c.collectStatus().Problems)
		c.RunFor(time.Minute)
	}
}

func TestStatusCountsADocumentThatWaitsForItsHomeShard(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	voters, shardKey := c.listRankedReplicas(), location.HomeShardKey(location.DocumentKey(documentID))
	// A home shard recovers without one voter, but not without two.
	absent := slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *world.Node) bool {
		return slices.Contains(voters, node) || node == c.getOperatorNode() || getFabric(node).Engine().Catalog().FindState(shardKey) == nil
	})[:2]
	for _, node := range c.Nodes() {
		node.CutPower()
	}
	for _, node := range c.Nodes() {
		if !slices.Contains(absent, node) {
			node.Start()
		}
	}
	c.RunFor(20 * time.Second)
	require.Contains(t, c.submitRead(0, 0).Error.GetMessage(), "home shard")
	status := c.collectStatus()
	require.EqualValues(t, 1, status.UnavailableSplits-status.UnavailableHomeShards)
	require.Equal(t, []any{documentID, "recovery_blocked"}, []any{status.Unavailable[0].GetDocumentId(), status.Unavailable[0].Condition})
}

func TestStatusBlamesNoHealthyNodeForANodeThatReachesOnlyItsSite(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(1, 1, "first")
	cutOff := c.listRankedReplicas()[0]
	c.Block(func(from, to *world.Node) bool {
		return (from == cutOff || to == cutOff) && from.Self.Site != to.Self.Site
	})
	c.RunFor(20 * time.Second)
	status := c.collectStatus()
	require.Empty(t, status.Unavailable)
	require.Zero(t, status.UnavailableSplits)
	require.Len(t, status.Problems, 1)
	require.Contains(t, status.Problems[0], cutOff.Self.Name)
}

func TestStatusCountsTheMovesOfTheLastMinute(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	c.moveDocument(1)
	for _, expected := range []float32{1, 1, 1, 1, 0} {
		require.Equal(t, expected, c.collectStatus().Sites[1].MovesPerMinute)
		c.RunFor(16 * time.Second)
	}
}

// journal/bugs/drain-waits-for-full-site.md
func TestStatusNamesTheFullSiteThatADrainWaitsFor(t *testing.T) {
	c := newCluster(t)
	target := &wire.Target{Site: c.Nodes()[0].Self.Site}
	c.fillAllButFiveDomains()
	earlierProblems := c.collectStatus().Problems
	require.NoError(t, c.setDraining(target, true))
	c.RunFor(2 * time.Minute)
	require.Error(t, c.removeTarget(target, operations.RemoveDrained))
	problems := c.collectStatus().Problems
	require.Len(t, problems, len(earlierProblems)+1)
	full := c.getSiteNodes(5)
	require.Contains(t, strings.Join(problems, "\n"), fmt.Sprintf("one of the full nodes %q", full[0].Self.Name))

	for _, node := range full {
		node.Do(func() { getFabric(node).SetDiskLow(false) })
	}
	c.RunFor(time.Minute)
	require.NoError(t, c.removeTarget(target, operations.RemoveDrained))
}

// The slowdown makes the census and the audit last as long as those of 200,000 documents.
func TestStatusOfManyDocumentsDoesNotStallEdits(t *testing.T) {
	const documentCount, slowdown = 10_000, 20
	c := newCluster(t)
	c.storeClosedDocuments(documentCount)
	var statusDuration time.Duration
	longestWait := c.typeDuring(0, func() {
		for _, node := range c.Nodes() {
			node.SetCPUSlowdown(slowdown)
		}
		startedAt := c.Now()
		require.EqualValues(t, documentCount+1, c.collectStatus().Splits)
		statusDuration = c.Now() - startedAt
	})
	require.Less(t, longestWait, 50*time.Millisecond, "status took %v", statusDuration)
}

func TestDocumentThatRollbacksHaveErasedIsListed(t *testing.T) {
	for name, isMoved := range map[string]bool{"created": false, "moved": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			images := map[*world.Node]world.Image{}
			for _, node := range c.Nodes() {
				images[node] = node.Disk.CopyImage()
			}
			c.appendEdits(0, 1, "first")
			if isMoved {
				c.moveDocument(targetSiteIndex)
			}
			c.RunFor(5 * time.Second)
			holders := c.listHolders()
			restartHolders := func(prepareDisk func(*world.Node)) {
				for _, node := range holders {
					node.Crash()
					prepareDisk(node)
				}
				for _, node := range holders {
					node.Start()
				}
				c.RunFor(30 * time.Second)
			}
			restartHolders(func(*world.Node) {})
			require.Zero(t, c.collectStatus().UnavailableSplits)

			restartHolders(func(node *world.Node) { node.Disk.RollBack(images[node]) })
			status := c.collectStatus()
			require.EqualValues(t, 1, status.UnreachableDocuments)
			require.Equal(t, documentID, status.Unavailable[0].GetDocumentId())
			require.Len(t, status.Unavailable[0].EmptiedNodes, len(holders))
		})
	}
}

func TestStatusCountsADocumentThatIsLostBeforeItsMoveIsPublished(t *testing.T) {
	c, _ := startTransferCluster(t, 1<<20, 1, 1)
	c.startDistantMove()
	learners := c.awaitLearners()
	require.True(t, c.RunUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(c.listHolders(), func(node *world.Node) bool { return !slices.Contains(learners, node) })
	}))
	for _, node := range learners {
		node.Crash()
	}
	c.RunFor(35 * time.Second)
	require.EqualValues(t, 1, c.collectStatus().UnreachableDocuments)
	c.declareNodesLost(learners)
	c.RunFor(10 * time.Second)
	status := c.collectStatus()
	require.EqualValues(t, 1, status.LostDocuments)
	require.EqualValues(t, 1, status.Splits)
}

func TestOnlyNodesWithWrongClockMeasureOffset(t *testing.T) {
	c := newCluster(t)
	skews := map[string]time.Duration{getSiteName(0): 40 * time.Minute, getSiteName(1): -time.Hour}
	for _, node := range c.Nodes() {
		node.SetClockOffset(skews[node.Self.Site])
	}
	for _, node := range c.Nodes() {
		var offsets []time.Duration
		node.Do(func() {
			getFabric(node).MeasureClockOffset(func(offset, _ time.Duration) { offsets = append(offsets, offset) })
		})
		require.True(t, c.RunUntil(time.Minute, func() bool { return len(offsets) > 0 }))
		require.Equal(t, -skews[node.Self.Site], offsets[0].Round(time.Second), node.Self.Name)
	}
}

func TestStatusNamesTheSitesThatDoNotAnswerInTime(t *testing.T) {
	c := newCluster(t)
	// The sites keep their links, and lose their answers to the audit, which each of them would delay by 35 s.
	c.OnReceive = func(from, to *world.Node, frame *wire.Frame) {
		frame.Messages = slices.DeleteFunc(frame.Messages, func(message *wire.Message) bool {
			return len(message.GetSiteStatus().GetAudits()) > 0 && from.Self.Site != to.Self.Site
		})
	}
	var status *wire.ClusterStatus
	node := c.Nodes()[0]
	node.Do(func() {
		getFabric(node).Operations().CollectStatus(true, func(collected *wire.ClusterStatus) { status = collected })
	})
	require.True(t, c.RunUntil(time.Minute, func() bool { return status != nil }))
	require.True(t, status.Partial)
	require.Contains(t, fmt.Sprint(status.Problems), "sites did not answer in time, among them")
	require.Len(t, status.Nodes, len(c.Nodes()))
	require.Zero(t, status.UnavailableSplits)
}

func TestStatusNamesTheNodesThatADrainOfPinnedVotersWaitsFor(t *testing.T) {
	c := newCluster(t)
	shardKey := location.HomeShardKey(location.DocumentKey(documentID))
	var voters []*world.Node
	for _, node := range c.Nodes()[nodesPerSite:] {
		if getFabric(node).Engine().Catalog().FindState(shardKey) != nil {
			voters = append(voters, node)
		}
	}
	voters[0].Crash()
	voters[1].Crash()
	c.RunFor(time.Minute)
	require.NoError(t, c.setDraining(&wire.Target{Node: voters[2].Self.Name}, true))
	c.RunFor(30 * time.Second)
	require.Regexp(t, "cannot finish.*"+voters[0].Self.Name+".*"+voters[1].Self.Name, fmt.Sprint(c.collectStatus().Problems))

	voters[0].Start()
	c.RunFor(time.Minute)
	require.Empty(t, c.collectStatus().Problems)
}

// fillAllButFiveDomains gives a low disk to each node outside the first five failure domains.
func (c *cluster) fillAllButFiveDomains() {
	domainsWithSpace := map[string]bool{}
	for _, node := range c.Nodes() {
		if len(domainsWithSpace) < 5 {
			domainsWithSpace[node.Self.FailureDomain] = true
		}
		node.Do(func() { getFabric(node).SetDiskLow(!domainsWithSpace[node.Self.FailureDomain]) })
	}
	c.RunFor(5 * time.Second)
}
