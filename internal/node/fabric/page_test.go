package fabric_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

// sendCatchUpRead sends read to the owner, as the cache of a site does.
func (c *cluster) sendCatchUpRead(read *wire.Read) (page *wire.Page) {
	node, request := c.listHolders()[0], &wire.Request{Operation: &wire.Request_Read{Read: read}}
	node.Do(func() {
		getFabric(node).Links().Self().Call(wire.NewRequestMessage(location.DocumentKey(documentID), request), time.Second, func(reply *wire.Message, _ error) {
			page = reply.GetResponse().GetPage()
		})
	})
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return page != nil }))
	return page
}

func TestOnlyACatchUpReadWithinAKnownSeqSkipsTheQuorum(t *testing.T) {
	c, edits := newCluster(t), []string{"a", "b", "c", "d", "e"}
	historyID := c.appendEdits(0, 1, edits[:3]...)[0].HistoryId
	c.startSnapshots(0, makeLargeSnapshot(1, 1))()
	c.appendEdits(0, 4, edits[3:]...)
	for _, knownSeq := range []uint64{0, 5, 6} {
		for after := uint64(1); after < 5; after++ {
			read, startedAt := &wire.Read{After: after, Limit: new(uint32(1)), KnownSeq: knownSeq}, c.Now()
			read.Cached = &wire.CachedContent{HistoryId: historyID, Seq: after}
			page := c.sendCatchUpRead(read)
			require.Equal(t, edits[after:after+1], listContents(page))
			require.Equal(t, knownSeq == 0, page.Seq != 0, "only a confirmed page states the last seq")
			require.Equal(t, knownSeq != 0, (c.Now()-startedAt).Milliseconds() == 0, "no other site is within 1 ms")

			startedAt = c.Now()
			page = c.submitRequest(0, &wire.Request{Operation: &wire.Request_Read{Read: read}}).Page
			require.Equal(t, edits[after:after+1], listContents(page))
			require.Greater(t, c.Now()-startedAt, time.Millisecond, "a submitted read always needs a quorum")
		}
	}
}

func TestManySubscribersReceiveEveryEditOnceWithoutReads(t *testing.T) {
	c, expected := newCluster(t), []string{"0"}
	c.appendEdits(0, 1, expected...)
	viewers := make([]*recorder, 600)
	for index := range viewers {
		viewers[index] = c.openSession(1, service.OpenOptions{ClientID: strconv.Itoa(index)})
	}
	readCount := 0
	c.OnSend = func(_, _ *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if message.GetRequest().GetRead() != nil {
				readCount++
			}
		}
		return true
	}
	paused := viewers[0]
	closed := viewers[1]
	author := c.getSiteNodes(0)[0]
	paused.isFull = true
	for clientSeq := uint64(2); clientSeq < 100; clientSeq++ {
		edit := strconv.Itoa(len(expected))
		expected = append(expected, edit)
		author.Do(func() {
			request := &wire.Request{Operation: &wire.Request_Append{Append: newAppend(clientSeq, edit)}}
			getFabric(author).Service().Submit(documentID, request, func(response *wire.Response) { require.Nil(t, response.Error) })
		})
		c.RunFor(time.Millisecond)
	}
	closed.node.Do(closed.Close)
	closedCount := len(closed.contents)
	c.RunFor(time.Second)
	require.Zero(t, readCount)
	require.Len(t, closed.contents, closedCount)
	require.Less(t, len(paused.contents), len(expected))

	paused.isFull = false
	paused.node.Do(paused.Resume)
	c.moveDocument(3)
	expected = append(expected, "last")
	c.appendEdits(0, 100, "last")
	c.RunFor(time.Second)
	for _, viewer := range append(viewers[2:], paused) {
		require.Equal(t, expected, viewer.contents)
	}
}
