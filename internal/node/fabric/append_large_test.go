package fabric_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestLargeEditsReachTheReplicasInPacedParts(t *testing.T) {
	c, data := newCluster(t), makeLargeSnapshot(0, 1).Data
	edits := []string{"a", string(data[:service.MaxEditBytes]), "b", string(data[1:][:128<<10+1]), string(data[2:][:128<<10]), string(data[3:][:3<<17])}
	c.appendEdits(0, 1, edits[0])
	holders, viewer := c.listHolders(), c.openSession(0, service.OpenOptions{})
	entryBytes := map[time.Duration]int{}
	c.OnSend = func(_, to *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if to == holders[1] {
				entryBytes[c.Now().Truncate(time.Millisecond)] += message.GetRaft().SizeVT()
			}
		}
		return true
	}
	holders[0].Do(getFabric(holders[0]).Links().GetPeer(holders[1].Self).PrepareBulk)
	c.RunFor(time.Second)
	startedAt := c.Now()
	c.appendEdits(0, 2, edits[1:]...)
	require.Less(t, c.Now()-startedAt, 100*time.Millisecond, "the parts do not wait for each other's commits")
	for _, sizeBytes := range entryBytes {
		require.Less(t, sizeBytes, 300<<10)
	}

	c.moveDocument(5)
	require.EqualValues(t, 2, c.appendEdits(3, 2, edits[1:]...)[0].FirstSeq)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, c.submitAppend(3, newAppend(2, edits[3])).Error.GetCode())
	require.True(t, slices.Equal(edits, viewer.contents))
	require.True(t, slices.Equal(edits[:2], c.readEdits(7, 0)))
	for after := 2; after < len(edits); after++ {
		require.True(t, slices.Equal(edits[after:], c.readEdits(after, uint64(after))))
	}
}

func restoreEditWithReceipt(t *testing.T, data string, hash uint64) *cluster {
	c := newCluster(t)
	part := &wire.DocumentPart{
		Clients: []*wire.ClientHistory{{ClientId: "writer", LastClientSeq: 1, Seqs: []uint64{1}, Hashes: []uint64{hash}}},
		Edits:   []*wire.Edit{{Seq: 1, ClientId: "writer", ClientSeq: 1, Data: []byte(data)}},
	}
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Restore{Restore: &wire.Restore{RestoreId: 1, PartCount: 1, Part: part}}}).Error)
	return c
}

func TestRetryMatchesALargeEditThatIsStoredWhole(t *testing.T) {
	data := makeLargeSnapshot(0, 1).Data[:1<<20]
	c := restoreEditWithReceipt(t, string(data), xxhash.Sum64(data))
	require.EqualValues(t, 1, c.appendEdits(0, 1, string(data))[0].FirstSeq)
}

func TestLargeWritesThroughAnotherSiteMakeNoLargeFrame(t *testing.T) {
	c, snapshot := newCluster(t), makeLargeSnapshot(1, 1)
	edit := string(snapshot.Data[1:][:service.MaxEditBytes])
	c.appendEdits(0, 1, "a")
	viewer, fragmentCount := c.openSession(6, service.OpenOptions{}), 0
	c.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
		require.Less(t, frame.SizeVT(), 1<<20)
		if len(frame.Messages) > 0 && frame.Messages[0].GetPayloadFragment() != nil && to.Self.Site != from.Self.Site {
			fragmentCount++
			return fragmentCount != 5
		}
		return true
	}
	c.appendEdits(farSiteIndex, 2, edit)
	require.True(t, c.RunUntil(time.Second, func() bool { return slices.Equal([]string{"a", edit}, viewer.contents) }))
	c.startSnapshots(farSiteIndex, snapshot)()
	c.checkSnapshotAndEdits(snapshot, edit)
}

// journal/bugs/incomplete-payload-keeps-memory.md
func TestIncompletePayloadOfARestartedNodeIsReleased(t *testing.T) {
	for _, isRestarted := range []bool{true, false} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			c, snapshot := newCluster(t), makeLargeSnapshot(1, 1)
			c.appendEdits(0, 1, "a")
			budget := c.listRankedReplicas()[0].Environment().Admission
			isReserved := func() bool { return budget.GetReservedBytes(admission.Background) >= len(snapshot.Data) }
			c.startSnapshots(farSiteIndex, snapshot)
			require.True(t, c.RunUntil(time.Minute, isReserved))
			for _, node := range c.getSiteNodes(farSiteIndex) {
				node.Crash()
				if isRestarted {
					node.Start()
				}
			}
			c.RunFor(10 * time.Second)
			require.False(t, isReserved())
		})
	}
}

func makeLargeSnapshot(seq uint64, seed byte) *wire.Snapshot {
	snapshot := &wire.Snapshot{Seq: seq, Data: make([]byte, 8<<20+1)}
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(snapshot.Data)
	return snapshot
}

// startSnapshots submits the snapshots in order, and returns a function that waits for their success.
func (c *cluster) startSnapshots(siteIndex int, snapshots ...*wire.Snapshot) (wait func()) {
	node, pendingCount := c.getSiteNodes(siteIndex)[0], len(snapshots)
	for _, snapshot := range snapshots {
		node.Do(func() {
			getFabric(node).Service().Submit(documentID, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}, func(response *wire.Response) {
				require.Nil(c.t, response.Error)
				pendingCount--
			})
		})
	}
	return func() { require.True(c.t, c.RunUntil(time.Minute, func() bool { return pendingCount == 0 })) }
}

// runUntilPartsAreSent stops while site 0 is in the middle of a large snapshot.
func (c *cluster) runUntilPartsAreSent() {
	sentBytes := 0
	c.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
		if from.Self.Site == getSiteName(0) && to.Self.Site != from.Self.Site {
			require.Less(c.t, frame.SizeVT(), 1<<20)
			sentBytes += frame.SizeVT()
		}
		return true
	}
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return sentBytes >= 3<<20 }))
	c.OnSend = nil
}

func (c *cluster) checkSnapshotAndEdits(expected *wire.Snapshot, edits ...string) {
	c.t.Helper()
	response := c.submitRead(3, 0)
	require.Nil(c.t, response.Error)
	require.True(c.t, proto.Equal(expected, response.Page.Snapshot))
	require.Equal(c.t, edits, listContents(&wire.Page{Edits: response.Page.Edits}))
}

func TestReplacedSnapshotKeepsThePartsThatItsRetriesShare(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	snapshot := makeLargeSnapshot(1, 1)
	c.startSnapshots(0, snapshot, snapshot, snapshot)()
	c.RunFor(time.Minute)
	c.checkSnapshotAndEdits(snapshot)
}

func TestReplacedSnapshotKeepsThePartsThatAnEqualEditShares(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	update := yjstest.EncodeInsertion(1, 0, strings.Repeat("x", 8<<20))
	waitForSnapshot := c.startSnapshots(0, &wire.Snapshot{Seq: 1, Data: update})
	c.runUntilPartsAreSent()
	request := newAppend(2, string(update))
	request.Flags = wire.FlagYjs
	require.Nil(t, c.submitAppend(0, request).Error)
	waitForSnapshot()
	for range 3 {
		c.writeSnapshot(1, "A")
	}
	c.RunFor(time.Minute)
	edits := c.readEdits(3, 1)
	require.Len(t, edits, 1)
	require.Zero(t, strings.Compare(string(update), edits[0]))
}

func TestEditsContinueBetweenThePartsOfALargeSnapshot(t *testing.T) {
	c := newCluster(t)
	snapshot := makeLargeSnapshot(2, 1)
	edits := []string{"a", "b", "c", "d", "e"}
	c.appendEdits(0, 1, edits[:2]...)
	wait := c.startSnapshots(0, snapshot)
	c.runUntilPartsAreSent()
	c.appendEdits(0, 3, edits[2])
	require.Equal(t, edits[:3], c.readEdits(0, 0))
	c.appendEdits(0, 4, edits[3])
	wait()
	c.appendEdits(0, 5, edits[4])

	c.moveDocument(5)
	c.checkSnapshotAndEdits(snapshot, edits[2:]...)
	for after := uint64(2); after < 5; after++ {
		require.Equal(t, edits[after:], c.readEdits(3, after))
	}
}

func TestRacingSnapshotsDoNotTruncateEachOthersParts(t *testing.T) {
	c, large := newCluster(t), makeLargeSnapshot(2, 1)
	c.appendEdits(0, 1, "a", "b")
	c.startSnapshots(0, large, &wire.Snapshot{Seq: 1}, makeLargeSnapshot(1, 2), large.CloneVT())()
	c.checkSnapshotAndEdits(large)

	c.appendEdits(0, 3, "c")
	large = makeLargeSnapshot(3, 3)
	small := &wire.Snapshot{Seq: 3, Data: []byte("small")}
	c.startSnapshots(0, large, small, large.CloneVT())()
	stored := c.submitRead(3, 0).Page.Snapshot
	require.True(t, proto.Equal(stored, large) || proto.Equal(stored, small))
}

func TestLargeSnapshotSurvivesAChangeOfOwner(t *testing.T) {
	for _, isPlanned := range []bool{false, true} {
		t.Run(fmt.Sprint("planned=", isPlanned), func(t *testing.T) {
			c, snapshot := newCluster(t), makeLargeSnapshot(1, 1)
			c.appendEdits(0, 1, "a", "b")
			wait := c.startSnapshots(3, snapshot)
			c.runUntilPartsAreSent()
			for _, node := range c.getSiteNodes(0) {
				if isPlanned {
					node.Do(getFabric(node).HandOver)
				} else {
					node.Crash()
				}
			}
			wait()
			c.checkSnapshotAndEdits(snapshot, "b")
		})
	}
}

func TestLargeSnapshotIsRestored(t *testing.T) {
	c, snapshot := newCluster(t), makeLargeSnapshot(7, 1)
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}).Error)
	part := &wire.DocumentPart{Snapshot: snapshot, Edits: []*wire.Edit{{Seq: 8, ClientId: "other", ClientSeq: 1, Data: []byte("a")}}}
	for range 2 {
		restore := &wire.Restore{RestoreId: 1, PartCount: 1, Part: part}
		require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Restore{Restore: restore}}).Error)
	}
	c.appendEdits(0, 1, "b")
	c.moveDocument(1)
	c.checkSnapshotAndEdits(snapshot, "a", "b")
}

func TestConcurrentReadsShareOneCopyOfALargeSnapshot(t *testing.T) {
	c, snapshot := newCluster(t), makeLargeSnapshot(1, 1)
	c.appendEdits(0, 1, "a")
	c.startSnapshots(0, snapshot)()
	owner := c.listHolders()[0]
	readTwice := func(action func()) (snapshots []*wire.Snapshot) {
		owner.Do(func() {
			for range 2 {
				getFabric(owner).Service().Submit(documentID, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}, func(response *wire.Response) {
					require.True(t, proto.Equal(snapshot, response.Page.GetSnapshot()))
					snapshots = append(snapshots, response.Page.Snapshot)
				})
			}
		})
		owner.Do(action)
		require.True(t, c.RunUntil(time.Minute, func() bool { return len(snapshots) == 2 }))
		return snapshots
	}
	snapshots := readTwice(func() {})
	require.Same(t, snapshots[0], snapshots[1])
	readTwice(getFabric(owner).HandOver)
}

func TestReadSkipsOnlyAnOpaqueSnapshot(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a", "b", "c")
	for index, size := range []int{10, 2 << 20, 10} {
		expected := &wire.Snapshot{Seq: uint64(index + 1), Data: make([]byte, size)}
		isOpaque := index < 2
		c.startSnapshots(0, &wire.Snapshot{Seq: expected.Seq, Data: expected.Data, IsOpaque: isOpaque})()
		page := c.submitRequest(3, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{SkipOpaque: true}}}).Page
		require.Equal(t, isOpaque, page.Snapshot == nil)
		require.Empty(t, page.Edits)
		require.True(t, proto.Equal(expected, c.submitRead(3, 0).Page.Snapshot))
	}
}

func TestReadReturnsTheSnapshotThatReplacedOneAtTheSameSeq(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	writeSnapshot := func(content string) {
		snapshot := &wire.Snapshot{Seq: 1, Data: bytes.Repeat([]byte(content), 200_000)}
		require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}).Error)
	}
	writeSnapshot("a")
	node := c.getSiteNodes(5)[0]
	for index := range 200 {
		c.AfterFunc(time.Duration(index)*farRTT/2, func() {
			node.Do(func() {
				getFabric(node).Service().Submit(documentID, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}, func(*wire.Response) {})
			})
		})
	}
	c.RunFor(2 * time.Second)
	writeSnapshot("b")
	c.RunFor(2 * time.Second)
	require.Equal(t, "b", string(c.submitRead(5, 0).Page.Snapshot.Data[:1]))
}
