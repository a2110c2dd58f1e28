package fabric_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

const farSiteIndex = 5

// fillDocument appends editCount different edits of editBytes to a new document at the first site.
func (c *cluster) fillDocument(editCount, editBytes int) (edits []string) {
	for index := range editCount {
		edits = append(edits, fmt.Sprintf("%8d", index)+strings.Repeat(".", editBytes-8))
	}
	for offset := 0; offset < editCount; offset += service.ClientWindowSize {
		c.appendEdits(0, uint64(offset+1), edits[offset:min(editCount, offset+service.ClientWindowSize)]...)
	}
	return edits
}

type startedRead struct{ *wire.Response }

func startRead(node *world.Node, read *wire.Read) *startedRead {
	started := &startedRead{}
	node.Do(func() {
		request := &wire.Request{Operation: &wire.Request_Read{Read: read}}
		getFabric(node).Service().Submit(documentID, request, func(response *wire.Response) { started.Response = response })
	})
	return started
}

func (c *cluster) waitForPage(started *startedRead) *wire.Page {
	c.t.Helper()
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return started.Response != nil }))
	require.Nil(c.t, started.Error)
	return started.Page
}

// readTraffic counts what reads send between the two areas.
type readTraffic struct{ requestCount, contentBytes, maxMessageBytes int }

func (c *cluster) watchReadTraffic() *readTraffic {
	traffic := &readTraffic{}
	c.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if c.GetSiteIndex(from)/sitesPerArea == c.GetSiteIndex(to)/sitesPerArea {
				continue
			}
			if message.GetRequest().GetRead() != nil {
				traffic.requestCount++
			}
			traffic.contentBytes += message.GetResponse().GetPage().SizeVT() + message.GetContentChunk().GetPage().SizeVT()
			traffic.maxMessageBytes = max(traffic.maxMessageBytes, message.SizeVT())
		}
		return true
	}
	return traffic
}

func (c *cluster) sumCachedBytes() (sizeBytes int) {
	for _, node := range c.Nodes() {
		sizeBytes += getFabric(node).Statistics().Cache.SizeBytes
	}
	return sizeBytes
}

// runUntilReceived stops in the middle of a transfer to node.
func (c *cluster) runUntilReceived(node *world.Node, sizeBytes uint64) {
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return getFabric(node).Statistics().Cache.ReceivedBytes >= sizeBytes }))
}

func TestPopularDocumentCrossesToASiteOnce(t *testing.T) {
	const readerCount = 400
	c := newCluster(t)
	edits, traffic := c.fillDocument(5000, 100), c.watchReadTraffic()
	var reads []*startedRead
	for index := range readerCount {
		reads = append(reads, startRead(c.getSiteNodes(farSiteIndex)[index%nodesPerSite], &wire.Read{}))
		c.RunFor(time.Millisecond / 2)
	}
	first := c.waitForPage(reads[0])
	require.Equal(t, edits, listContents(first))
	for index, read := range reads {
		require.True(t, slices.Equal(c.waitForPage(reads[index%nodesPerSite]).Edits, c.waitForPage(read).Edits), "a node's readers share the edits")
	}
	viewer := c.openSession(farSiteIndex, service.OpenOptions{})
	c.RunFor(time.Millisecond)
	require.Equal(t, edits, viewer.contents)
	require.InEpsilon(t, first.SizeVT(), traffic.contentBytes, 0.05)
	require.Less(t, traffic.requestCount, readerCount/3)
	require.Less(t, traffic.maxMessageBytes, 70<<10)

	traffic.contentBytes = 0
	c.appendEdits(0, 5001, strings.Repeat("pushed", 1000))
	c.RunFor(farRTT)
	require.Len(t, c.waitForPage(startRead(viewer.node, &wire.Read{})).Edits, 5001)
	require.Less(t, traffic.contentBytes, 100)
}

func TestUncachedDocumentArrivesInOneRoundTrip(t *testing.T) {
	c := newCluster(t)
	c.fillDocument(9000, 220)
	c.waitForPage(startRead(c.getSiteNodes(farSiteIndex)[1], &wire.Read{}))
	c.openSession(0, service.OpenOptions{SkipHistory: true})
	c.RunFor(time.Minute + 2*time.Second)
	require.Zero(t, c.sumCachedBytes())

	startedAt := c.Now()
	viewer := c.openSession(farSiteIndex, service.OpenOptions{})
	require.True(t, c.RunUntil(time.Minute, func() bool { return len(viewer.contents) == 9000 }))
	require.Less(t, c.Now()-startedAt, farRTT+2*nearRTT)
}

func TestReaderDoesNotShareAConfirmationThatPrecedesIt(t *testing.T) {
	c := newCluster(t)
	edits := c.fillDocument(10, 1000)
	viewer, author := c.openSession(farSiteIndex, service.OpenOptions{}), c.getSiteNodes(0)[0]
	ackedSeq := uint64(len(edits))
	minimumSeqs := map[*startedRead]uint64{}
	for range 300 {
		edits = append(edits, fmt.Sprint(len(edits)))
		request := &wire.Request{Operation: &wire.Request_Append{Append: newAppend(uint64(len(edits)), edits[len(edits)-1])}}
		author.Do(func() {
			getFabric(author).Service().Submit(documentID, request, func(response *wire.Response) { ackedSeq = response.Acks[0].FirstSeq })
		})
		minimumSeqs[startRead(viewer.node, &wire.Read{})] = ackedSeq
		c.RunFor(time.Millisecond)
	}
	c.RunFor(2 * farRTT)
	for read, minimumSeq := range minimumSeqs {
		require.GreaterOrEqual(t, read.Page.Seq, minimumSeq)
		require.Equal(t, edits[:read.Page.Seq], listContents(read.Page))
	}
}

// The edits of one round trip exceed what a response holds, so each confirmation leaves its readers waiting.
func TestReadsKeepUpWithAGrowingDocument(t *testing.T) {
	const interval = farRTT / 10
	c := newCluster(t)
	c.fillDocument(1, 5000)
	c.readEdits(farSiteIndex, 0)
	var reads []*startedRead
	for index := range 300 {
		author, request := c.getSiteNodes(0)[0], newAppend(uint64(index+2), strings.Repeat("x", 5000))
		author.Do(func() {
			getFabric(author).Service().Submit(documentID, &wire.Request{Operation: &wire.Request_Append{Append: request}}, func(*wire.Response) {})
		})
		reads = append(reads, startRead(c.getSiteNodes(farSiteIndex)[index%nodesPerSite], &wire.Read{}))
		c.RunFor(interval)
		reads = slices.DeleteFunc(reads, func(read *startedRead) bool { return read.GetPage() != nil })
		require.LessOrEqual(t, time.Duration(len(reads))*interval, 3*(farRTT+nearRTT))
	}
}

func TestReadersShareOnlyConfirmationsWithTheSameEffect(t *testing.T) {
	c := newCluster(t)
	node := c.getSiteNodes(farSiteIndex)[0]
	for _, read := range []*wire.Read{{Create: true}, {KeepDeleted: true}} {
		startRead(node, &wire.Read{})
		startRead(node, &wire.Read{})
		require.Equal(t, read.KeepDeleted, c.waitForPage(startRead(node, read)).Flags&wire.FlagKeepDeleted != 0)
	}
}

func TestSnapshotThatIsReplacedInTransferReachesOnlyItsEarlierReader(t *testing.T) {
	c, replaced, current := newCluster(t), makeLargeSnapshot(1, 1), makeLargeSnapshot(1, 2)
	replaced.Data, current.Data = slices.Repeat(replaced.Data, 4), current.Data[:100]
	c.appendEdits(0, 1, "a")
	c.startSnapshots(0, replaced)()
	node := c.getSiteNodes(farSiteIndex)[0]
	earlier := startRead(node, &wire.Read{})
	c.runUntilReceived(node, 1)
	c.startSnapshots(0, current)()
	require.True(t, slices.Equal(current.Data, c.waitForPage(startRead(node, &wire.Read{})).Snapshot.Data))
	require.Nil(t, earlier.Response)
	require.True(t, slices.Equal(replaced.Data, c.waitForPage(earlier).Snapshot.Data))
}

func TestInterruptedReadResumes(t *testing.T) {
	for name, interrupt := range map[string]func(owner, router *world.Node){
		"reset":    (*world.Node).ResetConnections,
		"failover": func(owner, _ *world.Node) { owner.Pause() },
	} {
		t.Run(name, func(t *testing.T) {
			c, snapshot := newCluster(t), makeLargeSnapshot(1, 1)
			snapshot.Data = slices.Repeat(snapshot.Data, 3)
			c.appendEdits(0, 1, "a")
			c.startSnapshots(0, snapshot)()
			nodes := c.getSiteNodes(farSiteIndex)
			read := startRead(nodes[0], &wire.Read{})
			c.runUntilReceived(nodes[0], 4<<20)
			interruptedAt := c.Now()
			for _, node := range nodes {
				interrupt(c.listHolders()[0], node)
			}
			require.True(t, slices.Equal(snapshot.Data, c.waitForPage(read).Snapshot.Data))
			require.InEpsilon(t, len(snapshot.Data), getFabric(nodes[0]).Statistics().Cache.ReceivedBytes, 0.01)
			require.Less(t, c.Now()-interruptedAt, 3*time.Second)
		})
	}
}

func TestLargeSnapshotIsReadThroughARelay(t *testing.T) {
	c, snapshot := newCluster(t), makeLargeSnapshot(1, 1)
	c.appendEdits(0, 1, "a", "b")
	c.startSnapshots(0, snapshot)()
	c.Block(func(from, to *world.Node) bool {
		a, b := c.GetSiteIndex(from), c.GetSiteIndex(to)
		return min(a, b) == 0 && max(a, b) == 3
	})
	c.checkSnapshotAndEdits(snapshot, "b")
}

func TestLongReadDoesNotQueueAgainForEachChunk(t *testing.T) {
	const backlogCount = 200
	c := newCluster(t)
	c.fillDocument(2000, 2000)
	owner := c.listHolders()[0]
	owner.SetCPUSlowdown(1)
	t.Cleanup(c.Close)
	var postOtherRead func()
	postOtherRead = func() {
		owner.Environment().Admission.Post(admission.Read, func() {
			owner.ChargeCPU(time.Millisecond)
			postOtherRead()
		})
	}
	for range backlogCount {
		owner.Do(postOtherRead)
	}
	c.RunFor(time.Second)
	startedAt := c.Now()
	c.waitForPage(startRead(c.getSiteNodes(3)[0], &wire.Read{}))
	require.Less(t, c.Now()-startedAt, 15*backlogCount*time.Millisecond)
}

func TestDeletionEmptiesCaches(t *testing.T) {
	c := newCluster(t)
	c.fillDocument(100, 1000)
	c.readEdits(farSiteIndex, 0)
	c.openSession(6, service.OpenOptions{})
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, c.submitRead(farSiteIndex, 0).Error.GetCode())
	c.RunFor(time.Second)
	require.Zero(t, c.sumCachedBytes())
}

func TestCachedEditsOfAReplacedHistoryAreNotRead(t *testing.T) {
	c, key := newCluster(t), location.DocumentKey(documentID)
	edits, node := c.fillDocument(10, 1000), c.getSiteNodes(farSiteIndex)[0]
	c.RunFor(time.Second)
	lost, survivor := c.listHolders()[:2], c.listHolders()[2]
	survivor.Crash()
	c.appendEdits(0, 11, "lost")
	replaced := c.submitRead(farSiteIndex, 0).Page
	for _, failed := range lost {
		failed.Crash()
	}
	survivor.Start()
	c.reviveDocument(lost)
	require.Equal(t, edits, c.readEdits(farSiteIndex, 0))

	c.appendEdits(7, 11, "current")
	node.Do(func() { getFabric(node).Maintenance().Cache.AddPush(key, replaced) })
	require.Equal(t, append(edits, "current"), c.readEdits(farSiteIndex, 0))

	var response *wire.Response
	survivor.Do(func() {
		getFabric(survivor).Maintenance().Cache.ReadCommitted(key, replaced, 10, func(actual *wire.Response) { response = actual })
	})
	require.True(t, c.RunUntil(time.Second, func() bool { return response != nil }))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, response.Error.GetCode())
}

func TestCacheStaysWithinTheMemoryBudget(t *testing.T) {
	const capacityBytes, editCount = 64 << 20, 80
	c := newCluster(t)
	for index := range uint64(editCount) {
		c.appendEdits(0, index+1, strings.Repeat("x", 1<<20))
	}
	node := c.getSiteNodes(farSiteIndex)[1]
	controller := node.Environment().Admission
	controller.SetMemory(capacityBytes, 0)
	viewer := c.openSession(farSiteIndex, service.OpenOptions{})
	require.True(t, c.RunUntil(time.Minute, func() bool {
		require.Less(t, controller.GetReservedBytes(admission.Read), capacityBytes*2/3)
		return len(viewer.contents) == editCount
	}))
	require.InEpsilon(t, editCount<<20, getFabric(node).Statistics().Cache.ReceivedBytes, 0.01)

	controller.SetMemory(capacityBytes, 2*capacityBytes)
	refused := startRead(node, &wire.Read{})
	c.RunFor(time.Second)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_OVERLOADED, refused.GetError().GetCode())
	require.LessOrEqual(t, getFabric(node).Statistics().Cache.SizeBytes, capacityBytes/16)
}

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
