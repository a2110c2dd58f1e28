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
