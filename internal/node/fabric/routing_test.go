package fabric_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/routing"
	"github.com/bivane/fabric/internal/serving/service"
)

// Only the document's replicas admit to knowing it, and its home shard answers no read.
func TestLookupSearchesWhileAStaleHomeShardHasNoQuorum(t *testing.T) {
	c := newCluster(t)
	c.OnReceive = func(_, _ *world.Node, frame *wire.Frame) {
		frame.Messages = slices.DeleteFunc(frame.Messages, func(message *wire.Message) bool { return message.GetHint() != nil })
	}
	c.appendEdits(0, 1, "first")
	c.RunFor(5 * time.Second)
	key := location.DocumentKey(documentID)
	owner, isConsulting := c.listRankedReplicas()[0], false
	c.OnReceive = func(from, _ *world.Node, frame *wire.Frame) {
		frame.Messages = slices.DeleteFunc(frame.Messages, func(message *wire.Message) bool {
			for _, result := range []*wire.LookupResult{message.GetLookupResult(), message.GetRouted().GetPayload().GetLookupResult()} {
				if result != nil && (from != owner || !isConsulting) {
					result.Record = nil
				}
			}
			isShardRead := message.GetRequest().GetShardRead() != nil && message.Key == location.HomeShardKey(key)
			isConsulting = isConsulting || isShardRead
			return isShardRead
		})
	}
	entrySite := 2*sitesPerArea - 1
	for slices.ContainsFunc(c.getSiteNodes(entrySite), func(node *world.Node) bool {
		return getFabric(node).Engine().Catalog().FindState(location.HomeShardKey(key)) != nil || getFabric(node).Engine().Catalog().FindState(key) != nil
	}) {
		entrySite--
	}
	response := c.submitRead(entrySite, 0)
	require.True(t, isConsulting)
	require.Nil(t, response.Error)
}

func TestRoutedLookupAlsoFindsTheAdjacentHomeShards(t *testing.T) {
	c, routedCount := newCluster(t), 0
	for number := range 600 {
		request := &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}
		routedCount += min(1, int(c.Submit(c.getSiteNodes(farSiteIndex)[0], strconv.Itoa(number), request).LookupHops))
	}
	require.LessOrEqual(t, routedCount, location.ShardCount/16)
}

func TestEditDoesNotWaitForEarlierOpens(t *testing.T) {
	const openCount = 1500
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	node := c.getSiteNodes(0)[0]
	var viewers []*recorder
	var response *wire.Response
	node.Do(func() {
		open := getFabric(node).Service().Open
		for number := range openCount {
			viewers = append(viewers, &recorder{})
			open(service.OpenOptions{DocumentID: strconv.Itoa(number)}, viewers[number])
		}
		editor := open(service.OpenOptions{DocumentID: documentID, Editor: true}, &recorder{})
		editor.Append(newAppend(2, "next"), func(result *wire.Response) { response = result })
		editor.Close()
	})
	require.True(t, c.RunUntil(service.RequestTimeout, func() bool { return response != nil }))
	require.Nil(t, response.Error)
	require.Nil(t, viewers[0].failure)

	c.RunFor(2 * service.RequestTimeout)
	for _, viewer := range viewers {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_NOT_FOUND, viewer.failure.GetCode())
	}
}

func TestWaitBehindOtherOpensCountsTowardRequestTimeout(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	for _, holder := range c.listHolders() {
		holder.Pause()
	}
	node := c.getSiteNodes(5)[0]
	var last *recorder
	var response *wire.Response
	node.Do(func() {
		for range 3500 {
			last = &recorder{}
			last.Session = getFabric(node).Service().Open(service.OpenOptions{DocumentID: documentID}, last)
		}
		last.Append(newAppend(2, "second"), func(result *wire.Response) { response = result })
	})
	c.RunFor(service.RequestTimeout + nearRTT)
	require.True(t, response.GetError().IsRetryable())
	require.True(t, last.failure.IsRetryable())
}

func TestBusyRouteLeavesItsRelayAfterAHeal(t *testing.T) {
	c := startClusterWithRTT(t, farRTT)
	near, distant := c.openWithPresence(0, "near", "1"), c.openWithPresence(5, "distant", "2")
	var forwardCount uint32
	for index := range uint64(800) {
		c.AfterFunc(time.Duration(index)*20*time.Millisecond, func() {
			distant.node.Do(func() {
				distant.Append(newAppend(index+1, ""), func(response *wire.Response) { forwardCount = response.ForwardCount })
			})
		})
	}
	partition := c.Block(func(from, to *world.Node) bool {
		return from.Self.Site == distant.node.Self.Site && to.Self.Site == near.node.Self.Site
	})
	c.RunFor(4 * time.Second)
	require.EqualValues(t, 1, forwardCount)
	partition.Heal()
	c.RunFor(10 * time.Second)
	require.Equal(t, map[string]string{"near": "1"}, distant.states)
	require.Zero(t, forwardCount)
}

func TestOpenDoesNotWaitForADialToTheSiteInItsRouteToken(t *testing.T) {
	const formerOwner, entrySite = 1, 6
	c := newCluster(t)
	ack := c.appendEdits(formerOwner, 1, "first")[0]
	c.moveDocument(2)
	c.RunFor(3 * time.Second)
	for _, node := range c.getSiteNodes(entrySite) { // A restart leaves no route and no link.
		node.Crash()
		node.Start()
	}
	c.Isolate(c.getSiteNodes(formerOwner)...)
	startedAt := c.Now()
	c.openSession(entrySite, service.OpenOptions{RouteToken: routing.NewToken(ack.Epoch, ack.Owner)})
	require.Less(t, c.Now()-startedAt, time.Second)
}

func TestRoutesStayInASiteWhoseNodesRestartInTurn(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	nodes, clientSeq := c.getSiteNodes(5), uint64(1)
	for index := range 4 {
		restarted, entry := nodes[index%2], nodes[(index+1)%2]
		editor := &recorder{node: entry}
		entry.Do(func() {
			editor.Session = getFabric(entry).Service().Open(service.OpenOptions{DocumentID: documentID, Editor: true}, editor)
		})
		c.RunFor(2 * time.Second)
		checkAppend := func() {
			var response *wire.Response
			clientSeq++
			entry.Do(func() { editor.Append(newAppend(clientSeq, "next"), func(result *wire.Response) { response = result }) })
			require.True(t, c.RunUntil(farRTT+4*nearRTT, func() bool { return response != nil }), "the edit waited for a lookup or a dial")
			require.Nil(t, response.Error)
		}

		restarted.Do(getFabric(restarted).HandOver)
		c.RunFor(time.Second)
		restarted.Crash()
		checkAppend()
		restarted.Start()
		for range 15 {
			checkAppend()
		}
	}
}

// listReplicaSiteNodes returns every node of the sites, other than site 0, that hold the document.
func (c *cluster) listReplicaSiteNodes() (nodes []*world.Node) {
	for _, holder := range c.listHolders()[1:] {
		nodes = append(nodes, c.getSiteNodes(holder.Index/nodesPerSite)...)
	}
	return nodes
}

func TestSiteThatIsCutFromTheQuorumRefersClientsToAnother(t *testing.T) {
	for name, entrySite := range map[string]int{"owner site": 0, "other site": 6} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.appendEdits(0, 1, "first")
			c.appendEdits(entrySite, 2, "second")
			entry, replicas := c.getSiteNodes(entrySite), c.listReplicaSiteNodes()
			if entrySite != 0 {
				replicas = append(replicas, c.getSiteNodes(0)...)
			}
			c.Block(func(from, to *world.Node) bool {
				return slices.Contains(entry, from) && slices.Contains(replicas, to) ||
					slices.Contains(entry, to) && slices.Contains(replicas, from)
			})
			startedAt := c.Now()
			require.Equal(t, wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, c.submitAppend(entrySite, newAppend(3, "third")).Error.GetCode())
			require.Less(t, c.Now()-startedAt, 3*time.Second)
			require.EqualValues(t, 3, c.appendEdits(5, 3, "third")[0].FirstSeq)
		})
	}
}

func TestLostQuorumDoesNotReferClientsToAnotherSite(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	c.Isolate(c.listReplicaSiteNodes()...)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_UNAVAILABLE, c.submitAppend(0, newAppend(2, "second")).Error.GetCode())
}
