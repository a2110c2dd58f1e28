package listing_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/convert"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func (c *cluster) createInShard(stem string, shardIndex int) string {
	documentID := c.generateID(stem)
	for location.HomeShardIndex(location.DocumentKey(documentID)) != shardIndex {
		documentID = c.generateID(stem)
	}
	require.Nil(c.t, c.submitRequest(documentID, &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}).Error)
	return documentID
}

func (c *cluster) findShardOwner(shardIndex int) *world.Node {
	return c.Nodes()[slices.IndexFunc(c.Nodes(), func(node *world.Node) bool {
		replica := testbed.GetFabric(node).Engine().Find(location.ShardKey(shardIndex))
		return replica != nil && replica.IsOwner()
	})]
}

// pollOnce reports whether the poll has a change of documentID.
func (c *cluster) pollOnce(gateway *world.Node, follower *consumer, documentID string) bool {
	request, _ := convert.NewChangesRequest(follower.prefix, follower.cursor)
	page := c.Submit(gateway, follower.prefix, request).SummaryPage
	if page != nil {
		follower.cursor = page.Cursor
	}
	return slices.ContainsFunc(page.GetSummaries(), func(summary *wire.Summary) bool { return summary.DocumentId == documentID })
}

// findSeparateShards returns two home shards with different owners.
func (c *cluster) findSeparateShards() (first, second int) {
	for _, index := range shardIndexes {
		c.createInShard("other/", index)
	}
	first = shardIndexes[0]
	return first, shardIndexes[slices.IndexFunc(shardIndexes, func(index int) bool { return c.findShardOwner(index) != c.findShardOwner(first) })]
}

func TestChangeOfASlowShardArrivesWhileOthersKeepChanging(t *testing.T) {
	c := startCluster(t, 1, false)
	fastIndex, slowIndex := c.findSeparateShards()
	for range 40 { // A poll takes four changes of each shard.
		c.createInShard("team/", fastIndex)
	}
	gateway, slowOwner, follower := c.findShardOwner(fastIndex), c.findShardOwner(slowIndex), &consumer{prefix: "team"}
	documentID := c.createInShard("team/", slowIndex)
	c.extraRTT = func(from, to *world.Node) time.Duration {
		if from == gateway && to == slowOwner || from == slowOwner && to == gateway {
			return 1700 * time.Millisecond
		}
		return 0
	}
	request, _ := convert.NewListRequest("team", "", 0)
	for range 5 { // The link learns its new RTT.
		c.Submit(gateway, "team", request.CloneVT())
		c.RunFor(5 * time.Second)
	}
	for range 5 {
		if c.pollOnce(gateway, follower, documentID) {
			return
		}
	}
	require.Fail(t, "no poll had the change")
}

func TestPollKeepsItsProgressWhileAnotherShardIsUnavailable(t *testing.T) {
	c := startCluster(t, 1, false)
	workingIndex, failingIndex := c.findSeparateShards()
	for range 1100 { // A page skips at most 1,024 documents of the same tenant.
		c.createInShard("team/sales/", workingIndex)
	}
	documentID := c.createInShard("team/legal/", workingIndex)
	gateway := c.findShardOwner(workingIndex)
	// The failing shard loses three voters, of which the working one shares at most two.
	hasVoter := func(node *world.Node, shardIndex int) bool {
		return testbed.GetFabric(node).Engine().Catalog().FindState(location.ShardKey(shardIndex)) != nil
	}
	var ownVoters, sharedVoters []*world.Node
	for _, node := range c.Nodes() {
		if node != gateway && hasVoter(node, failingIndex) && hasVoter(node, workingIndex) {
			sharedVoters = append(sharedVoters, node)
		} else if node != gateway && hasVoter(node, failingIndex) {
			ownVoters = append(ownVoters, node)
		}
	}
	require.NotEmpty(t, ownVoters)
	for _, node := range slices.Concat(ownVoters, sharedVoters)[:3] {
		node.Pause()
	}
	request, _ := convert.NewChangesRequest("empty", "")
	for range 3 { // An owner without a quorum answers until it notices that.
		c.RunFor(5 * time.Second)
		c.Submit(gateway, "empty", request.CloneVT())
	}
	require.NotNil(t, c.Submit(gateway, "empty", request).Error)
	follower := &consumer{prefix: "team/legal"}
	require.False(t, c.pollOnce(gateway, follower, documentID))
	require.True(t, c.pollOnce(gateway, follower, documentID))
}

func TestSnapshotOfTheSameSeqAndSizeIsAChange(t *testing.T) {
	c := startCluster(t, 1, false)
	documentID, follower := c.createDocument("team/"), &consumer{prefix: "team", seqs: map[string]uint64{}}
	c.appendEdit(documentID)
	for _, data := range []string{"first", "other"} {
		snapshot := &wire.Snapshot{Seq: 1, Data: []byte(data)}
		require.Nil(t, c.submitRequest(documentID, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}).Error)
		c.RunFor(30 * time.Second)
		require.Equal(t, 1, c.catchUp(follower), data)
	}
}

// journal/bugs/feed-lags-without-a-home-shard.md
func TestChangeArrivesInTimeWhileItsHomeShardHasNoQuorum(t *testing.T) {
	c := startCluster(t, 1, false)
	documentID := c.createInShard("team/", shardIndexes[0])
	c.RunFor(time.Second)
	hasReplica := func(node *world.Node, key string) bool {
		return testbed.GetFabric(node).Engine().Catalog().FindState(key) != nil
	}
	var others, holders []*world.Node
	for _, node := range c.Nodes() {
		if hasReplica(node, location.DocumentKey(documentID)) {
			holders = append(holders, node)
		} else if hasReplica(node, location.ShardKey(shardIndexes[0])) {
			others = append(others, node)
		}
	}
	// The shard loses three of five voters, and the document at most one of three.
	shared := slices.IndexFunc(holders, func(node *world.Node) bool { return hasReplica(node, location.ShardKey(shardIndexes[0])) })
	stopped := append(others, holders[shared])[:3]
	gateway, follower := holders[(shared+1)%len(holders)], &consumer{prefix: "team"}
	require.True(t, c.pollOnce(gateway, follower, documentID))
	c.RunFor(30 * time.Second)
	c.pollOnce(gateway, follower, documentID)
	for _, node := range stopped {
		node.Crash()
	}
	c.RunFor(10 * time.Second)
	edit := &wire.Append{ClientId: "writer", FirstClientSeq: 1, Edits: [][]byte{{1}}}
	require.Nil(t, c.Submit(gateway, documentID, &wire.Request{Operation: &wire.Request_Append{Append: edit}}).Error)
	c.RunFor(30 * time.Second)
	var symptom error
	if !c.pollOnce(gateway, follower, documentID) {
		symptom = errors.New("the feed lacks an edit 30 s after its ack")
	}
	knownbug.ExpectFailure(t, symptom)
}

// createBesideItsHomeShard returns a document whose owner and one follower are not voters of its home shard.
func (c *cluster) createBesideItsHomeShard() (documentID string, owner, follower *world.Node) {
	hasReplica := func(node *world.Node, key string) bool {
		return testbed.GetFabric(node).Engine().Catalog().FindState(key) != nil
	}
	for _, shardIndex := range shardIndexes {
		documentID = c.createInShard("team/", shardIndex)
		others := slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *world.Node) bool { return hasReplica(node, location.ShardKey(shardIndex)) })
		for index, node := range others {
			require.Nil(c.t, c.submitRequest(documentID, &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: node.Self.Site}}}).Error)
			c.RunFor(5 * time.Second)
			if hasReplica(others[1-index], location.DocumentKey(documentID)) {
				return documentID, node, others[1-index]
			}
		}
	}
	require.FailNow(c.t, "every document has two replicas on voters of its home shard")
	return "", nil, nil
}

// journal/bugs/feed-lags-behind-a-partial-partition.md
func TestChangeArrivesInTimeWhileItsOwnerCannotReachItsHomeShard(t *testing.T) {
	c := startCluster(t, 1, false)
	documentID, owner, gateway := c.createBesideItsHomeShard()
	keepDocumentOpen := func() { // For 30 s, in which it must be available.
		for range 6 {
			c.RunFor(5 * time.Second)
			require.Nil(t, c.Submit(gateway, documentID, wire.NewLocateRequest()).Error)
		}
	}
	keepDocumentOpen()
	follower := &consumer{prefix: "team"}
	require.True(t, c.pollOnce(gateway, follower, documentID))
	c.Block(func(from, to *world.Node) bool {
		return from == owner && to != gateway || to == owner && from != gateway
	})
	edit := &wire.Append{ClientId: "writer", FirstClientSeq: 1, Edits: [][]byte{{1}}}
	require.Nil(t, c.Submit(gateway, documentID, &wire.Request{Operation: &wire.Request_Append{Append: edit}}).Error)
	keepDocumentOpen()
	request, _ := convert.NewListRequest("team", "", 0)
	require.Nil(t, c.Submit(gateway, "team", request).Error)
	require.True(t, c.pollOnce(gateway, follower, documentID), "the feed lacks an edit 30 s after its ack")
}
