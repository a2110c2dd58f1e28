package listing_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/convert"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/security/auth"
)

const siteCount = 7

var (
	shardIndexes = []int{3, 400, 401, 900}
	prefixes     = []string{"", "team-7", "team-7/", "team-7/a", "team-70", "team-", "user:", "missing"}
	idStems      = []string{"team-7/", "team-7/a/", "team-7/ab", "team-7.", "team-70/", "user:", "\U0010FFFF"}
)

type cluster struct {
	*testbed.Cluster
	t      *testing.T
	random *rand.Rand
	// seqs has the seq of each live document.
	seqs    map[string]uint64
	idCount int
	// extraRTT, unless it is nil, is testbed.Config.ExtraRTT.
	extraRTT func(from, to *world.Node) time.Duration
}

func startCluster(t *testing.T, seed uint64, startsUnfinalized bool) *cluster {
	t.Parallel()
	c := &cluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), seqs: map[string]uint64{}}
	c.Cluster = testbed.New(testbed.Config{
		World: world.Config{Seed: seed}, Sites: testbed.NewSites(siteCount), SiteRTT: func(int, int) time.Duration { return 20 * time.Millisecond },
		ExtraRTT: func(from, to *world.Node) time.Duration {
			if c.extraRTT == nil {
				return 0
			}
			return c.extraRTT(from, to)
		},
		NewProgram: testbed.NewFabricFactory(fabric.Config{
			Overlay: overlay.Config{Seeds: []string{"node0", "node1"}}, InitialShards: shardIndexes, StartsUnfinalized: startsUnfinalized,
		}),
	})
	for index := range siteCount {
		c.StartNode(fmt.Sprint("node", index), testbed.FormatSiteName(index))
	}
	c.RunFor(5 * time.Second)
	require.NoError(t, c.Initialize())
	c.RunFor(5 * time.Second)
	return c
}

func (c *cluster) drawNode() *world.Node {
	running := slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *world.Node) bool { return !node.IsRunning() })
	return running[c.random.IntN(len(running))]
}

// submitRequest repeats request until it has a final answer.
func (c *cluster) submitRequest(documentID string, request *wire.Request) *wire.Response {
	for range 20 {
		if response := c.Submit(c.drawNode(), documentID, request.CloneVT()); !response.Error.IsRetryable() {
			return response
		}
		c.RunFor(time.Second)
	}
	require.FailNow(c.t, "no final answer", "%q: %v", documentID, request)
	return nil
}

func (c *cluster) generateID(stem string) string {
	for {
		c.idCount++
		if documentID := fmt.Sprint(stem, c.idCount); slices.Contains(shardIndexes, location.HomeShardIndex(location.DocumentKey(documentID))) {
			return documentID
		}
	}
}

func (c *cluster) createDocument(stem string) string {
	documentID := c.generateID(stem)
	require.Nil(c.t, c.submitRequest(documentID, &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}).Error)
	c.seqs[documentID] = 0
	return documentID
}

func (c *cluster) appendEdit(documentID string) {
	c.seqs[documentID]++
	edit := &wire.Append{ClientId: "writer", FirstClientSeq: c.seqs[documentID], Edits: [][]byte{{1, 2}}}
	require.Nil(c.t, c.submitRequest(documentID, &wire.Request{Operation: &wire.Request_Append{Append: edit}}).Error)
}

func (c *cluster) deleteDocument(documentID string) {
	failure := c.submitRequest(documentID, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error
	require.True(c.t, failure == nil || failure.Code == wire.ErrorCode_ERROR_CODE_DELETED, failure)
	delete(c.seqs, documentID)
}

func (c *cluster) getExpectedSeqs(prefix string) map[string]uint64 {
	expected := maps.Clone(c.seqs)
	maps.DeleteFunc(expected, func(documentID string, _ uint64) bool { return !auth.PrefixCovers(prefix, documentID) })
	return expected
}

func (c *cluster) listDocuments(prefix string, limit uint64) (documentIDs []string, summaries map[string]*wire.Summary) {
	summaries = map[string]*wire.Summary{}
	for after, hasMore := "", true; hasMore; {
		request, _ := convert.NewListRequest(prefix, after, limit)
		response := c.submitRequest(prefix, request)
		require.Nil(c.t, response.Error)
		page := response.SummaryPage
		require.True(c.t, len(page.Summaries) == int(limit) || !page.More && (after == "" || len(page.Summaries) > 0), "more is exact")
		for _, summary := range page.Summaries {
			documentIDs, summaries[summary.DocumentId], after = append(documentIDs, summary.DocumentId), summary, summary.DocumentId
		}
		hasMore = page.More
	}
	return documentIDs, summaries
}

// consumer mirrors the seqs of the documents that prefix covers.
type consumer struct {
	prefix, cursor string
	seqs           map[string]uint64
}

func (c *cluster) catchUp(follower *consumer) (changeCount int) {
	for hasMore := true; hasMore; {
		request, _ := convert.NewChangesRequest(follower.prefix, follower.cursor)
		response := c.submitRequest(follower.prefix, request)
		require.Nil(c.t, response.Error)
		for _, summary := range response.SummaryPage.Summaries {
			if follower.seqs[summary.DocumentId] = summary.Seq; summary.Deleted {
				delete(follower.seqs, summary.DocumentId)
			}
			changeCount++
		}
		follower.cursor, hasMore = response.SummaryPage.Cursor, response.SummaryPage.More
	}
	return changeCount
}

func (c *cluster) visitReplicas(visit func(engine *replication.Engine, key string)) {
	for _, node := range c.Nodes() {
		for documentID := range c.seqs {
			visit(testbed.GetFabric(node).Engine(), location.DocumentKey(documentID))
		}
	}
}

func (c *cluster) injectFault() {
	for _, node := range c.Nodes() {
		if !node.IsRunning() {
			node.Start()
			c.RunFor(5 * time.Second)
			return
		}
	}
	c.drawNode().Crash()
}

func TestConsumersAndListingsEqualTheDocumentsAfterRandomOperationsAndFaults(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := startCluster(t, seed, false)
			var consumers []*consumer
			for _, prefix := range prefixes {
				consumers = append(consumers, &consumer{prefix: prefix, seqs: map[string]uint64{}})
			}
			for range 400 {
				documentIDs := slices.Sorted(maps.Keys(c.seqs))
				switch choice := c.random.IntN(40); {
				case choice < 10 || len(documentIDs) == 0:
					c.createDocument(idStems[c.random.IntN(len(idStems))])
				case choice < 28:
					c.appendEdit(documentIDs[c.random.IntN(len(documentIDs))])
				case choice < 30:
					c.deleteDocument(documentIDs[c.random.IntN(len(documentIDs))])
				case choice < 33:
					move := &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: c.drawNode().Self.Site}}}
					c.Submit(c.drawNode(), documentIDs[c.random.IntN(len(documentIDs))], move)
				case choice < 34:
					c.injectFault()
				case choice < 37:
					c.catchUp(consumers[c.random.IntN(len(consumers))])
				default:
					c.RunFor(time.Duration(c.random.IntN(8000)) * time.Millisecond)
				}
			}
			c.RunFor(28 * time.Second)
			for _, follower := range consumers {
				expected := c.getExpectedSeqs(follower.prefix)
				c.catchUp(follower)
				require.Equal(t, expected, follower.seqs, "prefix %q", follower.prefix)
				require.Zero(t, c.catchUp(follower))
				late := &consumer{prefix: follower.prefix, seqs: map[string]uint64{}}
				c.catchUp(late)
				require.Equal(t, expected, late.seqs, "prefix %q", follower.prefix)
				documentIDs, summaries := c.listDocuments(follower.prefix, uint64(1+c.random.IntN(30)))
				require.Equal(t, slices.Sorted(maps.Keys(expected)), documentIDs, "prefix %q", follower.prefix)
				for documentID, summary := range summaries {
					require.Equal(t, []uint64{expected[documentID], 2 * expected[documentID]}, []uint64{summary.Seq, summary.SizeBytes})
					require.Positive(t, summary.UpdatedMs)
				}
			}
		})
	}
}

func TestListingHasExactIDsRightAfterACreationAndADeletion(t *testing.T) {
	c := startCluster(t, 1, false)
	for range 10 {
		documentID := c.createDocument("team/")
		documentIDs, _ := c.listDocuments("team", 10)
		require.Equal(t, []string{documentID}, documentIDs)
		c.deleteDocument(documentID)
		documentIDs, _ = c.listDocuments("team", 10)
		require.Empty(t, documentIDs)
	}
}

func TestUnavailableHomeShardFailsAListingAndKeepsAConsumerBehind(t *testing.T) {
	c := startCluster(t, 1, false)
	for range 20 {
		c.createDocument("team/")
	}
	var gateway *world.Node
	for _, node := range c.Nodes() {
		if testbed.GetFabric(node).Engine().Catalog().FindState(location.ShardKey(shardIndexes[0])) != nil {
			node.Pause()
		} else {
			gateway = node
		}
	}
	request, _ := convert.NewListRequest("team", "", 0)
	require.True(t, c.Submit(gateway, "team", request).Error.IsRetryable())
	request, _ = convert.NewChangesRequest("team", "")
	response := c.Submit(gateway, "team", request)
	require.True(t, response.Error.IsRetryable() || response.SummaryPage.More)
}

func TestDocumentsFromBeforeTheFinalizationReachTheFeedWithoutBeingLoaded(t *testing.T) {
	c := startCluster(t, 1, true)
	for range 10 {
		c.appendEdit(c.createDocument("team/"))
	}
	c.RunFor(time.Minute)
	request, _ := convert.NewChangesRequest("team", "")
	require.Equal(t, wire.ErrorCode_ERROR_CODE_UPGRADE_PENDING, c.submitRequest("team", request).Error.GetCode())
	node := c.drawNode()
	node.Do(func() {
		membership := testbed.GetFabric(node).Membership()
		membership.RaiseClusterVersion(membership.ClusterID(), version.MaxCluster)
	})
	c.RunFor(time.Second)
	documentIDs, _ := c.listDocuments("team", 100)
	require.Len(t, documentIDs, 10)
	for range 30 {
		c.RunFor(time.Second)
		c.visitReplicas(func(engine *replication.Engine, key string) { require.Nil(t, engine.Find(key), key) })
	}
	c.visitReplicas(func(engine *replication.Engine, key string) {
		require.Zero(t, engine.Catalog().GetOpenDuties(key, engine.Catalog().FindState(key))&(1<<wire.Duty_DUTY_FEED), key)
	})
	follower := &consumer{prefix: "team", seqs: map[string]uint64{}}
	c.catchUp(follower)
	require.Equal(t, c.seqs, follower.seqs)
}

func TestTenantLeavesListingsToOthers(t *testing.T) {
	c := startCluster(t, 1, false)
	node, refusedCounts, pendingCount := c.Nodes()[0], map[uint32]int{}, 0
	for index := range 41 {
		prefix := fmt.Sprintf("project-%d/", index)
		request, _ := convert.NewListRequest(prefix, "", 1)
		request.Tenant, pendingCount = uint32(1+index/40), pendingCount+1
		testbed.ConnectTo(node).Submit(prefix, request, func(response *wire.Response) {
			if pendingCount--; response.Error != nil {
				refusedCounts[request.Tenant]++
			}
		})
	}
	require.True(t, c.RunUntil(time.Minute, func() bool { return pendingCount == 0 }))
	require.Equal(t, map[uint32]int{1: 16}, refusedCounts)
}
