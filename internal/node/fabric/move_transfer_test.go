package fabric_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// A move to targetSiteIndex sends the document to learnerCount nodes.
const targetSiteIndex, learnerCount = sitesPerArea, 3

// startTransferCluster stores editCount edits of editBytes at site 0, and returns them.
func startTransferCluster(t *testing.T, bytesPerSecond, editCount, editBytes int) (c *cluster, edits []string) {
	t.Parallel()
	c = startSites(&cluster{t: t, transferBytesPerSecond: bytesPerSecond}, 2*sitesPerArea, farRTT)
	for index := range editCount {
		edits = append(edits, strings.Repeat(string(rune('A'+index)), editBytes))
		c.appendEdits(0, uint64(index+1), edits[index])
	}
	return c, edits
}

func (c *cluster) submitInBackground(request *wire.Request) {
	node := c.Nodes()[0]
	node.Do(func() { getFabric(node).Service().Submit(documentID, request, func(*wire.Response) {}) })
}

func (c *cluster) startDistantMove() {
	c.submitInBackground(&wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: getSiteName(targetSiteIndex)}}})
}

func (c *cluster) hasMoved() bool {
	for _, node := range c.getSiteNodes(targetSiteIndex) {
		if replica := getFabric(node).Engine().Find(location.DocumentKey(documentID)); replica != nil && replica.IsOwner() {
			return true
		}
	}
	return false
}

func (c *cluster) countSentBytes() (sentBytes int) {
	for _, node := range c.Nodes() {
		sentBytes += int(getFabric(node).Statistics().Migration.SentBytes)
	}
	return sentBytes
}

func (c *cluster) requireEdits(expected []string) {
	c.t.Helper()
	var edits []string
	for len(edits) < len(expected) {
		edits = append(edits, c.readEdits(targetSiteIndex, uint64(len(edits)))...)
	}
	require.Equal(c.t, expected, edits)
}

func (c *cluster) listDistantNodes() []*world.Node { return c.Nodes()[targetSiteIndex*nodesPerSite:] }

func TestTransferOfLargeEditsKeepsItsRate(t *testing.T) {
	const bytesPerSecond, editBytes = 1 << 20, 1 << 20
	c, edits := startTransferCluster(t, bytesPerSecond, 3, editBytes)
	startedAt := c.Now()
	c.startDistantMove()
	for !c.hasMoved() {
		c.RunFor(50 * time.Millisecond)
		elapsed := c.Now() - startedAt
		for _, node := range c.Nodes() {
			require.Less(t, float64(getFabric(node).Statistics().Migration.SentBytes), (elapsed.Seconds()+0.15)*bytesPerSecond)
		}
		require.Less(t, elapsed, 8*time.Second)
	}
	c.requireEdits(edits)
}

func TestTransferFinishesIfEachChunkTakesMinutes(t *testing.T) {
	c, edits := startTransferCluster(t, 2<<10, 1, 150<<10)
	c.startDistantMove()
	require.True(t, c.RunUntil(6*time.Minute, c.hasMoved))
	require.Less(t, c.countSentBytes(), learnerCount*160<<10)
	c.requireEdits(edits)
}

func TestTransferFinishesWhileSnapshotsOutpaceIt(t *testing.T) {
	c, _ := startTransferCluster(t, 100<<10, 1, 1)
	snapshot := make([]byte, 500<<10)
	for seq := uint64(2); !c.hasMoved(); seq++ {
		require.Less(t, seq, uint64(250))
		c.appendEdits(0, seq, "x")
		c.submitInBackground(&wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: seq, Data: snapshot}}})
		c.RunFor(farRTT / 3)
		if seq == 2 {
			c.startDistantMove()
		}
	}
	require.Len(t, c.readEdits(targetSiteIndex, 0)[0], len(snapshot))
}

func TestTransferResumesInsideAnEditAfterEachReconnect(t *testing.T) {
	const editBytes = 1 << 20
	c, edits := startTransferCluster(t, 256<<10, 1, editBytes)
	c.startDistantMove()
	for resetCount := 1; !c.hasMoved(); resetCount++ {
		require.Less(t, resetCount, 20)
		c.RunUntil(3*time.Second, func() bool { return c.countSentBytes() > resetCount*editBytes/3 })
		for _, source := range c.getSiteNodes(0) {
			for _, target := range c.listDistantNodes() {
				source.ResetConnections(target)
			}
		}
	}
	require.Less(t, c.countSentBytes(), learnerCount*editBytes*3/2)
	c.requireEdits(edits)
}

// abandonDistantMove cuts the learners off when they have been sent sentBytes in all.
func (c *cluster) abandonDistantMove(sentBytes int) {
	c.startDistantMove()
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return c.countSentBytes() > sentBytes }))
	partition := c.Isolate(c.listDistantNodes()...)
	c.RunFor(4 * time.Second)
	partition.Heal()
	c.RunFor(10 * time.Second)
	require.False(c.t, c.hasMoved())
}

func TestRetriedMoveKeepsTheEntriesOfAnAbandonedOne(t *testing.T) {
	const editCount, editBytes, totalBytes = 40, 100 << 10, learnerCount * 4000 << 10
	c, edits := startTransferCluster(t, 1<<20, editCount, editBytes)
	c.abandonDistantMove(totalBytes / 2) // The owner has then sent three quarters of its one stream.
	earlierBytes := c.countSentBytes()
	c.startDistantMove()
	require.True(t, c.RunUntil(time.Minute, c.hasMoved))
	require.Less(t, c.countSentBytes()-earlierBytes, totalBytes*2/3)
	c.requireEdits(edits)
	c.RunFor(farRTT) // The move request holds bytes of its class until the new owner has answered it.
	for _, node := range c.Nodes() {
		require.Zero(t, node.Environment().Admission.GetReservedBytes(admission.Move))
	}
}

func TestDeletionDiscardsAnInterruptedImport(t *testing.T) {
	c, _ := startTransferCluster(t, 256<<10, 10, 100<<10)
	countImports := func() (importCount int) {
		start, end := disk.TableIncomplete.Bounds()
		for _, node := range c.Nodes() {
			node.Environment().Disk.Scan(start, end, func(_, _ []byte) bool { importCount++; return true })
		}
		return importCount
	}
	c.abandonDistantMove(1 << 20)
	require.Equal(t, learnerCount, countImports())
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error)
	c.RunFor(2 * time.Second)
	require.Zero(t, countImports())
}

func TestStateOfANewReplicaDoesNotGrowWithMoves(t *testing.T) {
	c, edits := startTransferCluster(t, 0, 1, 5)
	measureMove := func(siteIndex int) int {
		earlierBytes := c.countSentBytes()
		c.moveDocument(siteIndex)
		c.RunFor(time.Second)
		return (c.countSentBytes() - earlierBytes) / learnerCount
	}
	for index := range 30 {
		if index%10 == 9 {
			edits = append(edits, "later")
			c.appendEdits(0, uint64(len(edits)), "later")
		}
		require.Less(t, max(measureMove(targetSiteIndex), measureMove(0)), 3<<10)
	}
	c.requireEdits(edits)
}

func TestRetryGetsItsOriginalEpochAfterManyMovesAndASnapshot(t *testing.T) {
	const moveCount = 40
	c := newCluster(t)
	original := c.appendEdits(0, 1, "a")[0]
	for index := range uint64(moveCount) {
		c.moveDocument(1 + int(index%2))
		require.Nil(t, c.submitAppend(0, &wire.Append{ClientId: "other", FirstClientSeq: index + 1, Edits: [][]byte{{1}}}).Error)
	}
	c.startSnapshots(0, &wire.Snapshot{Seq: moveCount})()
	retried := c.appendEdits(0, 1, "a")
	require.Equal(t, original.Epoch, retried[0].Epoch)
	require.Equal(t, original.Owner, retried[0].Owner)
	require.Equal(t, original.FirstSeq, retried[0].FirstSeq)
}

func TestMoveTransfersNoReplacedSnapshot(t *testing.T) {
	const snapshotCount, snapshotBytes = 8, 1 << 20
	c, edits := startTransferCluster(t, 16<<20, 2, 1)
	owner := c.listRankedReplicas()[0]
	var snapshot *wire.Snapshot
	for seed := range byte(snapshotCount) {
		snapshot = makeLargeSnapshot(1, seed)
		snapshot.Data = snapshot.Data[:snapshotBytes]
		c.startSnapshots(0, snapshot)()
	}
	c.RunFor(time.Minute)
	c.startDistantMove()
	require.True(t, c.RunUntil(time.Minute, c.hasMoved))
	require.LessOrEqual(t, getFabric(owner).Statistics().Migration.SentBytes, uint64(4*snapshotBytes))
	c.checkSnapshotAndEdits(snapshot, edits[1])
}

func TestReplacedSnapshotsLeaveAStateThatThePreviousReleaseCanApply(t *testing.T) {
	t.Parallel()
	c := startSites(&cluster{t: t, startsUnfinalized: true}, 3, farRTT)
	c.appendEdits(0, 1, "a")
	c.appendEdits(0, 2, "b")
	for seed := range byte(4) {
		snapshot := makeLargeSnapshot(1, seed)
		snapshot.Data = snapshot.Data[:1<<20]
		c.startSnapshots(0, snapshot)()
	}
	for _, node := range c.listHolders() {
		state := getFabric(node).Engine().Catalog().FindState(location.DocumentKey(documentID))
		for _, index := range state.ControlIndexes {
			require.Greater(t, index, state.TruncatedIndex)
		}
	}
}

func TestDocumentIsWritableWhileBothFollowersAwaitATransfer(t *testing.T) {
	c, _ := startTransferCluster(t, 512<<10, 1, 1)
	replicas := c.listRankedReplicas()
	replicas[1].Crash()
	c.appendEdits(0, 2, "b")
	c.appendEdits(0, 3, "c")
	c.startSnapshots(0, makeLargeSnapshot(3, 1))()
	c.RunFor(5 * time.Second)
	restartOnEmptyDisk(replicas[2])
	replicas[1].Start()
	healedAt := c.Now()
	for ; c.submitAppend(0, newAppend(4, "d")).Error != nil; c.RunFor(100 * time.Millisecond) {
		require.Less(t, c.Now()-healedAt, timeouts.Recovery)
	}
}

func TestWaitingTransferIsPromotedWhenTheQuorumNeedsIt(t *testing.T) {
	// Each chunk waits for 32 s.
	c, _ := startTransferCluster(t, 2<<10, 1, 1)
	replicas := c.listRankedReplicas()
	replicas[1].Crash()
	c.appendEdits(0, 2, "b")
	c.appendEdits(0, 3, "c")
	c.startSnapshots(0, makeLargeSnapshot(3, 1))()
	replicas[1].Start()
	c.RunFor(3 * time.Second)
	restartOnEmptyDisk(replicas[2])
	healedAt := c.Now()
	for ; c.submitAppend(0, newAppend(4, "d")).Error != nil; c.RunFor(100 * time.Millisecond) {
		require.Less(t, c.Now()-healedAt, timeouts.Recovery)
	}
	require.Less(t, c.Now()-healedAt, timeouts.Recovery)
}

func TestOnlyOneTransferOfAGroupExceedsTheRateLimit(t *testing.T) {
	const bytesPerSecond = 256 << 10
	c, _ := startTransferCluster(t, bytesPerSecond, 1, 1)
	replicas := c.listRankedReplicas()
	replicas[1].Crash()
	c.appendEdits(0, 2, "b")
	c.appendEdits(0, 3, "c")
	snapshot := makeLargeSnapshot(3, 1)
	c.startSnapshots(0, snapshot)()
	restartOnEmptyDisk(replicas[2])
	replicas[1].Start()
	healedAt := c.Now()
	for c.submitAppend(0, newAppend(4, "d")).Error != nil {
		c.RunFor(100 * time.Millisecond)
	}
	c.RunFor(2 * time.Second)
	limitBytes := len(snapshot.Data) + int((c.Now()-healedAt).Seconds()*bytesPerSecond)
	require.Less(t, limitBytes, 2*len(snapshot.Data), "the limit allows both transfers")
	require.Less(t, int(getFabric(replicas[0]).Statistics().Migration.SentBytes), limitBytes)
}

// journal/bugs/relay-queues-exceed-memory.md
func TestRelaysOfManyMovesStayWithinTheMemoryBudget(t *testing.T) {
	const capacityBytes, documentCount, documentBytes = 16 << 20, 96, 1 << 20
	c, _ := startTransferCluster(t, 1<<20, 0, 0)
	sources, edit := c.Nodes()[:sitesPerArea*nodesPerSite], strings.Repeat("x", documentBytes)
	for index := range documentCount {
		require.Nil(t, c.Submit(sources[index%len(sources)], fmt.Sprint(index), newAppendRequest(newAppend(1, edit))).Error)
	}
	for _, node := range c.Nodes() {
		node.Environment().Admission.SetMemory(capacityBytes, 0)
	}
	for index := range documentCount {
		node := sources[index%len(sources)]
		request := &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: getSiteName(targetSiteIndex)}}}
		node.Do(func() { getFabric(node).Service().Submit(fmt.Sprint(index), request, func(*wire.Response) {}) })
	}
	peakBytes := 0
	for deadline := c.Now() + 20*time.Second; c.Now() < deadline; c.RunFor(100 * time.Millisecond) {
		for _, node := range c.getSiteNodes(targetSiteIndex) {
			peakBytes = max(peakBytes, capacityBytes-node.Environment().Admission.GetFreeBytes(admission.Control))
		}
	}
	require.NotZero(t, peakBytes)
	var symptom error
	if peakBytes > capacityBytes {
		symptom = fmt.Errorf("a target reserved %d bytes with a capacity of %d", peakBytes, capacityBytes)
	}
	require.NoError(t, symptom)
	require.True(t, c.RunUntil(3*time.Minute, func() bool {
		completedCount := 0
		for _, node := range sources {
			completedCount += int(getFabric(node).Statistics().Migration.CompletedMoves)
		}
		return completedCount >= documentCount
	}), "a move that waited for a relay has not finished")
	sentBytes := 0
	for _, node := range sources {
		sentBytes += int(getFabric(node).Statistics().Migration.SentBytes)
	}
	require.Less(t, sentBytes, documentCount*documentBytes*5/4, "the owners did not send one stream for each move")
}

func TestOperatorMoveDoesNotWaitForAllAutomaticMoves(t *testing.T) {
	const capacityBytes, documentCount, documentBytes = 32 << 20, 96, 1 << 20
	c, _ := startTransferCluster(t, 1<<20, 1, 200<<10)
	sources, edit := c.Nodes()[1:sitesPerArea*nodesPerSite], strings.Repeat("x", documentBytes)
	for index := range documentCount {
		require.Nil(t, c.Submit(sources[index%len(sources)], fmt.Sprint(index), newAppendRequest(newAppend(1, edit))).Error)
	}
	targets, activeCount := c.getSiteNodes(targetSiteIndex), 0
	for _, node := range targets {
		node.Environment().Admission.SetMemory(capacityBytes, 0)
	}
	for index := range documentCount {
		require.Nil(t, c.Submit(sources[index%len(sources)], fmt.Sprint(index), newAppendRequest(newAppend(2, "x"))).Error)
		plan := migration.Plan{Voters: []*wire.Node{targets[index%len(targets)].Self}, FollowerCount: 2, Priority: &wire.Priority{SavingPerByte: 1}}
		for _, node := range c.Nodes()[nodesPerSite:] {
			node.Do(func() {
				if replica := getFabric(node).Engine().Find(location.DocumentKey(fmt.Sprint(index))); replica != nil && replica.IsOwner() {
					activeCount++
					getFabric(node).Migrator().Move(replica, plan, func(error) { activeCount-- })
				}
			})
		}
	}
	c.RunFor(3 * time.Second)
	initialCount := activeCount
	c.startDistantMove()
	require.True(t, c.RunUntil(3*time.Minute, c.hasMoved))
	require.Greater(t, activeCount, initialCount*3/4, "a quarter of the automatic moves finished first")
}
