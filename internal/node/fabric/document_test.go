package fabric_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestDocumentIsCreatedOnceAndReadEverywhere(t *testing.T) {
	c := newCluster(t)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_NOT_FOUND, c.submitRead(5, 0).Error.GetCode())
	require.True(t, c.submitRequest(1, &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}).Created)
	require.False(t, c.submitRequest(6, &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}).Created)
	ack := c.appendEdits(6, 1, "a", "")[0]
	require.Equal(t, "site1", ack.Owner)
	require.GreaterOrEqual(t, len(ack.StoredAt), 2)
	for siteIndex := range 2 * sitesPerArea {
		require.Equal(t, []string{"a", ""}, c.readEdits(siteIndex, 0))
	}
}

func TestEditCostsOneRoundTripAndFourMessages(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	c.RunFor(10 * time.Second)
	messageCount := 0
	c.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if from.Self.Site != to.Self.Site && message.Key == location.DocumentKey(documentID) {
				messageCount++
			}
		}
		return true
	}
	start := c.Now()
	c.appendEdits(0, 2, "b")
	require.Less(t, c.Now()-start, nearRTT+time.Millisecond)
	c.RunFor(5 * time.Second)
	require.Equal(t, 4, messageCount)
}

func TestSpareVoterCommitsWhenTheNearestOneStalls(t *testing.T) {
	c := newCluster(t)
	c.rttStep = time.Millisecond
	for clientSeq := range uint64(20) {
		c.appendEdits(0, clientSeq+1, "a")
		c.RunFor(time.Second)
	}
	var nearest *world.Node
	var sendTimes []time.Duration
	isStalled := false
	c.OnSend = func(_, to *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if len(message.GetRaft().GetEntries()) > 0 {
				nearest = cmp.Or(nearest, to)
				sendTimes = append(sendTimes, c.Now())
			}
		}
		return !isStalled || to != nearest
	}
	c.appendEdits(0, 21, "b")
	c.RunFor(time.Second)
	require.Equal(t, 160*time.Millisecond, sendTimes[1]-sendTimes[0])

	isStalled = true
	c.appendEdits(0, 22, "c")
	require.Equal(t, 40*time.Millisecond, sendTimes[3]-sendTimes[2])
}

func TestClosedDocumentLeavesMemoryAndReopens(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	c.RunFor(40 * time.Second)
	for _, holder := range c.listHolders() {
		require.Nil(t, getFabric(holder).Engine().Find(location.DocumentKey(documentID)))
		require.False(t, getFabric(holder).Engine().Catalog().FindState(location.DocumentKey(documentID)).HasTail)
	}
	start := c.Now()
	require.Equal(t, []string{"a"}, c.readEdits(0, 0))
	require.Less(t, c.Now()-start, 3*nearRTT)
}

func TestRetryNamesTheEpochsThatOrderedItsEdits(t *testing.T) {
	c := newCluster(t)
	first := c.appendEdits(0, 1, "a", "b")[0]
	c.moveDocument(5)
	acks := c.appendEdits(2, 1, "a", "b", "c")
	require.Len(t, acks, 2)
	require.Equal(t, []any{uint64(1), uint32(2), first.Epoch, "site0"}, []any{
		acks[0].FirstSeq, acks[0].Count, acks[0].Epoch, acks[0].Owner,
	})
	require.Equal(t, []any{uint64(3), uint32(1), "site5"}, []any{acks[1].FirstSeq, acks[1].Count, acks[1].Owner})
	require.Equal(t, []string{"a", "b", "c"}, c.readEdits(7, 0))
}

func TestAppendRefusals(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, make([]string, service.ClientWindowSize+1)...)
	conditional := newAppend(service.ClientWindowSize+2, "")
	conditional.ExpectedSeq = new(uint64(1))
	for _, refusal := range []struct {
		request  *wire.Append
		expected wire.ErrorCode
	}{
		{newAppend(1, ""), wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED},
		{newAppend(2, "other"), wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED},
		{newAppend(service.ClientWindowSize+3, ""), wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP},
		{conditional, wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH},
	} {
		require.Equal(t, refusal.expected, c.submitAppend(1, refusal.request).Error.GetCode())
	}
	require.Equal(t, uint64(2), c.appendEdits(1, 2, "")[0].FirstSeq)
	require.Len(t, c.readEdits(0, 0), service.ClientWindowSize+1)
}

func TestReadsAfterEverySnapshotPosition(t *testing.T) {
	c := newCluster(t)
	edits := []string{"a", "b", "c", "d", "e", "f"}
	c.appendEdits(0, 1, edits[:3]...)
	c.moveDocument(1)
	c.appendEdits(0, 4, edits[3])
	c.appendEdits(0, 5, edits[4:]...)
	for seq := uint64(1); seq <= 6; seq++ {
		snapshot := &wire.Snapshot{Seq: seq, Data: fmt.Append(nil, "snapshot", seq)}
		require.Nil(t, c.submitRequest(2, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}).Error)
		c.moveDocument(int(seq))
		require.Equal(t, append([]string{string(snapshot.Data)}, edits[seq:]...), c.readEdits(3, seq-1))
		for after := seq; after < 6; after++ {
			require.Equal(t, edits[after:], c.readEdits(3, after))
		}
	}
	require.Equal(t, uint64(2), c.appendEdits(0, 2, "b")[0].FirstSeq)
}

func TestPausedSubscriberResumesWithoutGap(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	viewer := c.openSession(6, service.OpenOptions{})
	viewer.isFull = true
	for index, edit := range []string{"b", "c", "d"} {
		c.appendEdits(0, uint64(index+2), edit)
	}
	c.RunFor(time.Second)
	require.Equal(t, []string{"a", "b"}, viewer.contents)
	viewer.isFull = false
	viewer.node.Do(viewer.Resume)
	c.RunFor(time.Second)
	require.Equal(t, []string{"a", "b", "c", "d"}, viewer.contents)
}

func TestDeletionErasesAnOfflineReplica(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	viewer := c.openSession(6, service.OpenOptions{})
	offline := c.listHolders()[2]
	offline.Crash()
	require.Nil(t, c.submitRequest(5, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error)
	c.RunFor(time.Minute)
	offline.Start()
	c.RunFor(10 * time.Second)
	require.Empty(t, c.listHolders())
	require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, viewer.failure.GetCode())
	require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, c.submitAppend(7, newAppend(2, "b")).Error.GetCode())
}
