package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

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
