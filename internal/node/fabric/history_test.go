package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

// requireHistoryRefused checks every kind of request that can name historyID.
func (c *cluster) requireHistoryRefused(historyID uint64) {
	for _, request := range []*wire.Request{
		{Operation: &wire.Request_Append{Append: newAppend(1, "a", "refused")}},
		{Operation: &wire.Request_Read{Read: &wire.Read{KnownSeq: 1}}},
		{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: 1, Data: []byte("refused")}}},
	} {
		request.HistoryId = historyID
		require.Equal(c.t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, c.submitRequest(7, request).Error.GetCode())
	}
	resumed := &recorder{node: c.getSiteNodes(7)[0]}
	options := service.OpenOptions{DocumentID: documentID, ClientID: "writer", Editor: true, HistoryID: historyID}
	resumed.node.Do(func() { resumed.Session = getFabric(resumed.node).Service().Open(options, resumed) })
	require.Equal(c.t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, c.appendInSession(resumed, newAppend(1, "a", "refused")).Error.GetCode())
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return resumed.failure != nil }))
	require.Equal(c.t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, resumed.failure.Code)
	require.False(c.t, resumed.isOpened)
}

func TestRequestForAnotherHistoryIsRefused(t *testing.T) {
	c := newCluster(t)
	c.requireHistoryRefused(7)
	require.Empty(t, c.listHolders(), "no request has created the document")

	historyID := c.appendEdits(0, 1, "a")[0].HistoryId
	c.moveDocument(5)
	c.requireHistoryRefused(historyID + 1)
	page := c.submitRequest(7, &wire.Request{HistoryId: historyID, Operation: &wire.Request_Read{Read: &wire.Read{}}}).Page
	require.Equal(t, historyID, page.HistoryId)
	require.Equal(t, []string{"a"}, listContents(page))
}

func TestRequiredHistoryReplacesTheHistoryAtTheOpen(t *testing.T) {
	c := newCluster(t)
	historyID := c.appendEdits(0, 1, "a")[0].HistoryId
	writer := &recorder{node: c.getSiteNodes(7)[0]}
	writer.node.Do(func() {
		writer.Session = getFabric(writer.node).Service().Open(service.OpenOptions{DocumentID: documentID, ClientID: "writer", Editor: true}, writer)
		writer.RequireHistory(historyID + 1)
	})
	require.True(t, c.RunUntil(time.Minute, func() bool { return writer.isOpened }))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, c.appendInSession(writer, newAppend(2, "refused")).Error.GetCode())
}

func (c *cluster) reviveDocument(lost []*world.Node) {
	key := location.DocumentKey(documentID)
	c.declareNodesLost(lost)
	c.inspectGroup(location.HomeShardKey(key), true)
	require.Equal(c.t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(key, true).Condition)
}

func TestRevivalEndsLiveSessionsAndFeedsFollowItsLowerSeqs(t *testing.T) {
	c := newCluster(t)
	historyID := c.appendEdits(0, 1, "a")[0].HistoryId
	live := c.openSession(6, service.OpenOptions{})
	c.RunFor(time.Second)
	lost, survivor := c.listHolders()[:2], c.listHolders()[2]
	survivor.Crash()
	c.appendEdits(0, 2, "lost", "lost")
	require.True(t, c.RunUntil(time.Minute, func() bool { return len(live.contents) == 3 }))
	for _, node := range lost {
		node.Crash()
	}
	survivor.Start()
	// This session keeps the gateway's feed, which has seen seq 3, open across the revival.
	waiting := &recorder{node: live.node}
	live.node.Do(func() { getFabric(live.node).Service().Open(service.OpenOptions{DocumentID: documentID}, waiting) })
	c.reviveDocument(lost)

	require.True(t, c.RunUntil(time.Minute, func() bool { return waiting.isOpened }))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, live.failure.GetCode())
	c.requireHistoryRefused(historyID)
	c.appendEdits(7, 2, "b")
	require.True(t, c.RunUntil(time.Minute, func() bool { return len(waiting.contents) == 2 }))
	require.Equal(t, []string{"a", "b"}, waiting.contents)
}
