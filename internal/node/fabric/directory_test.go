package fabric_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/link"
)

// findAppliedSite returns the owner's site of key as node's home shard replica has applied it, or "".
func findAppliedSite(node *world.Node, key string) string {
	if replica := getFabric(node).Engine().Find(location.HomeShardKey(key)); replica != nil {
		if record := replica.StateMachine().(*directory.Shard).FindRecord(key); record != nil {
			return location.Owner(record).Site
		}
	}
	return ""
}

// appendToDocuments appends one edit to each of the documents "0" to documentCount-1, concurrently.
func (c *cluster) appendToDocuments(siteIndex, documentCount int, clientSeq uint64) {
	c.t.Helper()
	node, ackCount := c.getSiteNodes(siteIndex)[0], 0
	node.Do(func() {
		for index := range documentCount {
			request := &wire.Request{Operation: &wire.Request_Append{Append: newAppend(clientSeq, "edit")}}
			getFabric(node).Service().Submit(strconv.Itoa(index), request, func(response *wire.Response) {
				require.Nil(c.t, response.Error)
				ackCount++
			})
		}
	})
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return ackCount == documentCount }))
}

// countPublishedFailovers counts the documents whose home shard has applied an owner outside failedSite.
func (c *cluster) countPublishedFailovers(documentCount int, failedSite string) (publishedCount int) {
	for index := range documentCount {
		if slices.ContainsFunc(c.Nodes(), func(node *world.Node) bool {
			site := findAppliedSite(node, location.DocumentKey(strconv.Itoa(index)))
			return site != "" && site != failedSite
		}) {
			publishedCount++
		}
	}
	return publishedCount
}

func TestLoadDefersOnlyPublicationsOfSettledConfigurations(t *testing.T) {
	const documentCount = 150
	for name, test := range map[string]struct {
		configurationAge time.Duration
		isDeferred       bool
	}{
		"new":     {time.Second, false},
		"settled": {6 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.overloadNodes(c.Nodes()[nodesPerSite : sitesPerArea*nodesPerSite]...)
			c.appendToDocuments(0, documentCount, 1)
			c.RunFor(test.configurationAge)
			for _, node := range c.getSiteNodes(0) {
				node.Crash()
			}
			c.appendToDocuments(1, documentCount, 2)
			// The restart prevents repairs, whose new configurations would be published at once.
			for _, node := range c.getSiteNodes(0) {
				node.Start()
			}

			c.RunFor(2 * time.Second)
			publishedCount := c.countPublishedFailovers(documentCount, getSiteName(0))
			require.Equal(t, test.isDeferred, publishedCount < documentCount, "%d of %d records are published", publishedCount, documentCount)
			c.RunFor(10 * time.Second)
			require.Equal(t, documentCount, c.countPublishedFailovers(documentCount, getSiteName(0)))
		})
	}
}

func TestHomeShardFollowerAnswersLookupFromUnappliedUpdate(t *testing.T) {
	c := newCluster(t)
	key, caller := location.DocumentKey(documentID), c.Nodes()[0]
	c.appendEdits(0, 1, "first")
	c.moveDocument(5)
	c.RunFor(time.Second)

	staleFollowers := slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *world.Node) bool {
		return findAppliedSite(node, key) != getSiteName(0)
	})
	require.NotEmpty(t, staleFollowers, "a location update needs no commit notice")
	for _, follower := range staleFollowers {
		var result *wire.LookupResult
		caller.Do(func() {
			peer := getFabric(caller).Links().GetPeer(follower.Self)
			peer.Call(wire.NewLookupMessage(key, false), time.Second, func(reply *wire.Message, err error) {
				require.NoError(t, err)
				result = reply.GetLookupResult()
			})
		})
		require.True(t, c.RunUntil(time.Second, func() bool { return result != nil }))
		require.Equal(t, getSiteName(5), location.Owner(result.Record).Site, "the lookup result of %s", follower)
		require.Equal(t, getSiteName(0), findAppliedSite(follower, key), "the applied record of %s", follower)
	}
}

func TestEmptyShardCommandDoesNotShiftLaterReplies(t *testing.T) {
	c, key := newCluster(t), location.DocumentKey(documentID)
	c.appendEdits(0, 1, "first")
	abort := &wire.KeyedRecord{Key: key, Record: &wire.Record{Configuration: &wire.Configuration{GroupId: 1}}}
	node, responses := c.getSiteNodes(0)[0], map[int]*wire.Response{}
	node.Do(func() {
		for index, command := range []*wire.ShardCommand{{}, {Abort: abort}} {
			request := &wire.Request{Operation: &wire.Request_ShardCommand{ShardCommand: command}}
			router := getFabric(node).Maintenance().Router
			router.Submit(location.HomeShardKey(key), request, func(response *wire.Response, _ *link.Peer) { responses[index] = response })
		}
	})
	require.True(t, c.RunUntil(time.Minute, func() bool { return len(responses) == 2 }))
	require.Nil(t, responses[0].Error)
	require.Nil(t, responses[0].Registered)
	require.Nil(t, responses[1].Error)
	require.NotNil(t, responses[1].Registered)
}

func TestDocumentsAreCreatedWhileNodesStop(t *testing.T) {
	for name, stoppingCount := range map[string]int{"one node of a site": 1, "a whole site": 2} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			for _, node := range c.getSiteNodes(1)[:stoppingCount] {
				node.Do(getFabric(node).HandOver)
			}
			c.RunFor(time.Second)
			for index := range 60 {
				request := &wire.Request{Operation: &wire.Request_Append{Append: newAppend(1, "first")}}
				response := c.Submit(c.getSiteNodes(index % 3)[index%2], fmt.Sprint("new-", index), request)
				require.NotNil(t, response)
				require.Nil(t, response.Error)
			}
		})
	}
}
