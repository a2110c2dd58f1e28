package fabric_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/baseline"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/placement"
	"github.com/bivane/fabric/internal/serving/service"
)

const slowLinkBytesPerSecond = 512 << 10

func startSlowLinks(t *testing.T, distantNodeCount int) *testbed.Cluster {
	return startWithDistantSite(t, distantNodeCount, slowLinkBytesPerSecond)
}

// startWithDistantSite returns three neighbouring nodes and distantNodeCount at a distant site, which gets no replicas.
func startWithDistantSite(t *testing.T, distantNodeCount, bytesPerSecond int) *testbed.Cluster {
	const siteCount = 4
	c := testbed.New(testbed.Config{
		World: world.Config{Seed: 1, BytesPerSecond: bytesPerSecond}, Sites: testbed.NewSites(siteCount),
		SiteRTT: func(a, b int) time.Duration {
			if max(a, b) == siteCount-1 {
				return farRTT
			}
			return nearRTT
		},
		NewProgram: testbed.NewFabricFactory(fabric.Config{
			Overlay: overlay.Config{Seeds: []string{"site0"}}, Placement: placement.Config{Policy: baseline.Static{}},
		}),
	})
	for index := range siteCount {
		c.StartNode(getSiteName(index), getSiteName(index))
	}
	for index := 1; index < distantNodeCount; index++ {
		c.StartNode(fmt.Sprint("distant", index), getSiteName(siteCount-1))
	}
	c.RunFor(5 * time.Second)
	require.NoError(t, c.Initialize())
	c.RunFor(10 * time.Second)
	return c
}

// All documents cross one link, so most of them wait for longer than a request's timeout.
func TestConcurrentColdReadsFinishOnASlowLink(t *testing.T) {
	for name, load := range map[string]struct{ documentCount, documentBytes int }{
		"queued streams":        {60, 512 << 10},
		"late first responses":  {600, 32 << 10},
		"one response for each": {1500, 10 << 10},
		"too small to cache":    {4000, 3 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startSlowLinks(t, 1)
			owner, reader := c.Nodes()[0], c.Nodes()[3]
			for index := range load.documentCount {
				edit := &wire.Append{ClientId: "writer", FirstClientSeq: 1, Edits: [][]byte{make([]byte, load.documentBytes)}}
				require.Nil(t, c.Submit(owner, fmt.Sprint(index), &wire.Request{Operation: &wire.Request_Append{Append: edit}}).Error)
			}
			c.RunFor(time.Minute)
			finishedCount := 0
			for index := range load.documentCount {
				readDocument := func(done func(*wire.Response)) {
					getFabric(reader).Service().Submit(fmt.Sprint(index), &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}, done)
				}
				reader.Do(func() { retryRequest(reader, readDocument, func() { finishedCount++ }) })
			}
			transferDuration := time.Duration(load.documentCount*load.documentBytes) * time.Second / slowLinkBytesPerSecond
			c.RunUntil(3*transferDuration, func() bool { return finishedCount == load.documentCount })
			require.Equal(t, load.documentCount, finishedCount)
		})
	}
}

// writeSnapshot appends the edit seq to the document index at the first node, and replaces it with a snapshot.
func writeSnapshot(t *testing.T, c *testbed.Cluster, index int, seq uint64, sizeBytes int) {
	edit := &wire.Append{ClientId: "writer", FirstClientSeq: seq, Edits: [][]byte{{1}}}
	require.Nil(t, c.Submit(c.Nodes()[0], fmt.Sprint(index), &wire.Request{Operation: &wire.Request_Append{Append: edit}}).Error)
	snapshot := &wire.Snapshot{Seq: seq, Data: make([]byte, sizeBytes)}
	require.Nil(t, c.Submit(c.Nodes()[0], fmt.Sprint(index), &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}).Error)
}

func submitRead(node *world.Node, index int, done func(*wire.Response)) {
	getFabric(node).Service().Submit(fmt.Sprint(index), &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}, done)
}

// discardingListener ignores the events of a session that is loading its document.
type discardingListener struct{ service.Listener }

func (discardingListener) HandleOpened(*wire.Page, service.RouteStatistics) {}
func (discardingListener) HandlePage(*wire.Page) bool                       { return true }
func (discardingListener) HandleRouteToken([]byte)                          {}
func (discardingListener) HandleError(*wire.Error)                          {}

func TestAbandonedReadsLeaveTheQueueOfTransfers(t *testing.T) {
	const documentCount, documentBytes = 120, 512 << 10
	for name, abandonRead := range map[string]func(*world.Node, int){
		"request": func(node *world.Node, index int) { submitRead(node, index, func(*wire.Response) {}) },
		"session": func(node *world.Node, index int) {
			opened := getFabric(node).Service().Open(service.OpenOptions{DocumentID: fmt.Sprint(index), ClientID: "viewer"}, discardingListener{})
			node.Environment().Clock.AfterFunc(service.RequestTimeout, opened.Close)
		},
	} {
		for _, nodeCount := range []int{1, 2} {
			t.Run(fmt.Sprint(name, nodeCount), func(t *testing.T) {
				t.Parallel()
				c := startSlowLinks(t, nodeCount)
				owner, reader := c.Nodes()[0], c.Nodes()[3]
				for index := range documentCount + 1 {
					writeSnapshot(t, c, index, 1, documentBytes)
				}
				c.RunFor(time.Minute)
				sentBytes := owner.SentBytes
				for index := range documentCount {
					reader.Do(func() { abandonRead(reader, index) })
				}
				c.RunFor(20 * time.Second)
				isFinished := false
				reader.Do(func() {
					retryRequest(reader, func(done func(*wire.Response)) { submitRead(reader, documentCount, done) }, func() { isFinished = true })
				})
				require.True(t, c.RunUntil(5*time.Minute, func() bool { return isFinished }))
				require.Less(t, owner.SentBytes-sentBytes, documentCount*documentBytes*2/3, "the read has waited for the abandoned transfers")
			})
		}
	}
}

// The queue is between the owner and the site's router, so the gateway gets no content until a transfer's turn.
func TestBackupReadsWaitBehindTheRouterOfTheirSite(t *testing.T) {
	const documentCount = 32
	c := startSlowLinks(t, 2)
	reader := c.Nodes()[3]
	for index := range documentCount {
		writeSnapshot(t, c, index, 1, 1<<20)
	}
	c.RunFor(time.Minute)
	var failures []*wire.Error
	for index := range documentCount {
		reader.Do(func() {
			request := &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}
			getFabric(reader).Maintenance().Cache.ReadForBackup(location.DocumentKey(fmt.Sprint(index)), request, func(response *wire.Response) {
				failures = append(failures, response.Error)
			})
		})
	}
	require.True(t, c.RunUntil(5*time.Minute, func() bool { return len(failures) == documentCount }))
	require.Equal(t, make([]*wire.Error, documentCount), failures)
}

// submitClientRead is submitRead as a gateway sends it, which reports an interim response to its client as progress.
func submitClientRead(reader *world.Node, index int, done func(*wire.Response)) {
	request := &wire.Request{AcceptsInterim: true, Operation: &wire.Request_Read{Read: &wire.Read{}}}
	getFabric(reader).Service().Submit(fmt.Sprint(index), request, func(response *wire.Response) {
		if !response.IsInterim {
			done(response)
		}
	})
}

// The document gets a new snapshot sooner than its transfer gets a turn.
func TestQueuedReadKeepsItsTurnDespiteNewSnapshots(t *testing.T) {
	const batchSize, documentBytes, replacedIndex = 60, 512 << 10, 120
	for _, nodeCount := range []int{1, 2} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			t.Parallel()
			c := startSlowLinks(t, nodeCount)
			reader := c.Nodes()[3]
			for index := range replacedIndex + 1 {
				writeSnapshot(t, c, index, 1, documentBytes)
			}
			c.RunFor(time.Minute)
			isFinished := map[int]bool{}
			startReads := func(firstIndex, readCount int) {
				for index := firstIndex; index < firstIndex+readCount; index++ {
					reader.Do(func() {
						retryRequest(reader, func(done func(*wire.Response)) { submitClientRead(reader, index, done) }, func() { isFinished[index] = true })
					})
				}
			}
			startReads(0, batchSize)
			c.RunFor(time.Second)
			startReads(replacedIndex, 1)
			c.AfterFunc(20*time.Second, func() { startReads(batchSize, batchSize) })
			for seq := uint64(2); !isFinished[replacedIndex]; seq++ {
				require.Less(t, len(isFinished), batchSize*3/2, "the later reads have overtaken it")
				writeSnapshot(t, c, replacedIndex, seq, documentBytes)
				c.RunFor(time.Second)
			}
		})
	}
}

// The owner's link to the relay is fast, and the relay's link to the reader is slow.
func TestConcurrentColdReadsFinishThroughARelay(t *testing.T) {
	for name, load := range map[string]struct{ documentCount, documentBytes int }{
		"one response for each":    {100, 256 << 10},
		"three responses for each": {30, 1280 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, load.documentCount, readThroughRelay(t, load.documentCount, load.documentBytes, slowLinkBytesPerSecond))
		})
	}
}

// readThroughRelay returns how many reads finish in three times the duration of their data on the relay's link.
func readThroughRelay(t *testing.T, documentCount, documentBytes, bytesPerSecond int) (finishedCount int) {
	c := startWithDistantSite(t, 1, 0)
	owner, reader := c.Nodes()[0], c.Nodes()[3]
	for index := range documentCount {
		writeSnapshot(t, c, index, 1, documentBytes)
	}
	for _, relay := range c.Nodes()[1:3] {
		relay.Uplink = &world.Uplink{BytesPerSecond: bytesPerSecond}
	}
	c.Block(func(from, to *world.Node) bool { return from == owner && to == reader || from == reader && to == owner })
	c.RunFor(time.Minute)
	for index := range documentCount {
		reader.Do(func() {
			retryRequest(reader, func(done func(*wire.Response)) { submitRead(reader, index, done) }, func() { finishedCount++ })
		})
	}
	transferDuration := time.Duration(documentCount*documentBytes) * time.Second / time.Duration(bytesPerSecond)
	c.RunUntil(3*transferDuration, func() bool { return finishedCount == documentCount })
	return finishedCount
}

func TestColdReadsFinishThroughAVerySlowRelay(t *testing.T) {
	t.Parallel()
	const documentCount = 4
	require.Equal(t, documentCount, readThroughRelay(t, documentCount, 600<<10, 1e6/8))
}

// The transfers that have begun continue for a minute without a reader, and take all the turns.
func TestReadIsNotDelayedByAbandonedActiveTransfers(t *testing.T) {
	const documentCount = 16
	c := startWithDistantSite(t, 1, 0)
	owner, reader := c.Nodes()[0], c.Nodes()[3]
	for index := range documentCount {
		writeSnapshot(t, c, index, 1, 12<<20)
	}
	writeSnapshot(t, c, documentCount, 1, 64<<10)
	c.RunFor(time.Minute)
	for index := range documentCount {
		reader.Do(func() { submitRead(reader, index, func(*wire.Response) {}) })
	}
	// The link slows down when a transfer of each document has begun, whatever the order of their confirmations.
	begunIDs := map[uint64]bool{}
	c.OnSend = func(_, _ *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if streamID := message.GetResponse().GetStreamId(); streamID != 0 {
				begunIDs[streamID] = true
			}
		}
		return true
	}
	require.True(t, c.RunUntil(time.Second, func() bool { return len(begunIDs) == documentCount }))
	owner.Uplink = &world.Uplink{BytesPerSecond: 2 * slowLinkBytesPerSecond}
	c.RunFor(15 * time.Second)
	isFinished := false
	reader.Do(func() {
		retryRequest(reader, func(done func(*wire.Response)) { submitRead(reader, documentCount, done) }, func() { isFinished = true })
	})
	require.True(t, c.RunUntil(20*time.Second, func() bool { return isFinished }), "a read of 64 KiB has no page, although no other read is waiting")
}

// countDistantBytes counts the document's messages from the first area to the second.
func (c *cluster) countDistantBytes() (sentBytes *int) {
	sentBytes = new(0)
	c.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if c.GetSiteIndex(from) < sitesPerArea && c.GetSiteIndex(to) >= sitesPerArea &&
				(strings.HasSuffix(message.Key, documentID) || message.GetContentChunk() != nil) {
				*sentBytes += message.SizeVT()
			}
		}
		return true
	}
	return sentBytes
}

// requireContentAtEachReplica reads after the caches have expired, with each replica as the owner in turn.
func (c *cluster) requireContentAtEachReplica(expected []string) {
	c.RunFor(time.Minute + 2*time.Second)
	for _, holder := range c.listHolders() {
		siteIndex := c.GetSiteIndex(holder)
		require.GreaterOrEqual(c.t, siteIndex, sitesPerArea)
		c.moveDocument(siteIndex)
		require.True(c.t, slices.Equal(expected, c.readEdits(siteIndex, 0)))
	}
}

func TestOpenAndMoveSendOneCopy(t *testing.T) {
	for name, testCase := range map[string]struct {
		editCount, editBytes, snapshotBytes int
		openDuration                        time.Duration
	}{
		"small edits":    {editCount: 5000, editBytes: 200},
		"large edits":    {editCount: 6, editBytes: 300_000, snapshotBytes: 100_000, openDuration: 10 * time.Second},
		"large snapshot": {editCount: 10, editBytes: 100, snapshotBytes: 3_000_000},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			expected := c.fillDocument(testCase.editCount, testCase.editBytes)
			if testCase.snapshotBytes > 0 {
				data := makeLargeSnapshot(0, 1).Data[:testCase.snapshotBytes]
				c.startSnapshots(0, &wire.Snapshot{Seq: 2, Data: data})()
				expected = slices.Replace(expected, 0, 2, string(data))
			}
			sentBytes, node := c.countDistantBytes(), c.getSiteNodes(farSiteIndex)[1]
			node.Do(func() { getFabric(node).Service().Open(service.OpenOptions{DocumentID: documentID}, &recorder{}) })
			c.RunFor(testCase.openDuration + time.Millisecond)
			c.moveDocument(farSiteIndex)
			require.InEpsilon(t, len(strings.Join(expected, "")), *sentBytes, 0.15)
			c.requireContentAtEachReplica(expected)
		})
	}
}

func TestMoveDoesNotStoreDamagedContentOfACache(t *testing.T) {
	c := newCluster(t)
	expected := c.fillDocument(100, 1000)
	for _, node := range c.getSiteNodes(farSiteIndex) {
		c.waitForPage(startRead(node, &wire.Read{})).Edits[80].Data = []byte(expected[0])
	}
	c.moveDocument(farSiteIndex)
	c.requireContentAtEachReplica(expected)
}

func TestRelayRetainsNoSnapshotThatExceedsItsMemory(t *testing.T) {
	const snapshotBytes = 8 << 20
	c := newCluster(t)
	expected := c.fillDocument(10, 100)
	data := makeLargeSnapshot(0, 1).Data[:snapshotBytes]
	c.startSnapshots(0, &wire.Snapshot{Seq: 2, Data: data})()
	for _, node := range c.getSiteNodes(farSiteIndex) {
		c.waitForPage(startRead(node, &wire.Read{}))
		node.Environment().Admission.SetMemory(4*snapshotBytes-1, 0)
	}
	sentBytes := 0
	c.OnSend = func(from, _ *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if c.GetSiteIndex(from) < sitesPerArea {
				sentBytes += message.GetChunk().SizeVT()
			}
		}
		return true
	}
	c.moveDocument(farSiteIndex)
	require.InEpsilon(t, snapshotBytes, sentBytes, 0.15, "the owner must send one complete stream")
	c.requireContentAtEachReplica(slices.Replace(expected, 0, 2, string(data)))
}
