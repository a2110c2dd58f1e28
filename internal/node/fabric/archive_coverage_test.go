package fabric_test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/operations/backup"
)

// newSlowlyArchivingCluster uploads only on request, and when a document closes.
func newSlowlyArchivingCluster(t *testing.T) *cluster {
	t.Parallel()
	config := archive.Config{Interval: time.Hour, HistoryRetention: longRetention, DeletedRetention: longRetention}
	return startSites(&cluster{t: t, archiveConfig: config}, 2*sitesPerArea, farRTT)
}

func (c *cluster) flushArchive() {
	c.t.Helper()
	require.Nil(c.t, c.submitHistoryRead(&wire.HistoryRead{ListsVersions: true, Limit: new(uint32(1))}).Error)
}

// markTime returns a time after all earlier changes, and before all later ones.
func (c *cluster) markTime() int64 {
	c.RunFor(2 * time.Millisecond)
	defer c.RunFor(2 * time.Millisecond)
	return c.getWallTimeMs()
}

// writeCopy makes the document a copy with snapshot at seq 2, and with the edit "c".
func (c *cluster) writeCopy(snapshot string) {
	c.t.Helper()
	request := newRestoreRequest(1, "c")
	restore := request.GetRestore()
	restore.IsCopy, restore.Part.Snapshot, restore.Part.Edits[0].Seq = true, &wire.Snapshot{Seq: 2, Data: []byte(snapshot)}, 3
	require.Nil(c.t, c.submitRequest(0, request).Error)
}

func copyObjects(t testing.TB, source, target *world.ObjectStore) {
	for _, key := range source.ListKeys() {
		objects, err := source.GetObjects([]string{key})
		require.NoError(t, err)
		require.NoError(t, target.PutObject(key, objects[0]))
	}
}

// startSuccessor starts a cluster whose bucket has the objects of c.
func (c *cluster) startSuccessor(config archive.Config) *cluster {
	next := startSites(&cluster{t: c.t, archiveConfig: config, seed: 2}, 2*sitesPerArea, farRTT)
	next.RunFor(c.Now())
	copyObjects(c.t, c.Objects, next.Objects)
	return next
}

func TestReadAtATimeBefore1970GivesTheEmptyDocument(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	c.createEmptyDocument()
	c.flushArchive()
	c.appendEdits(0, 1, "a")
	c.writeSnapshot(1, "A")
	require.Empty(t, c.readVersion(&wire.HistoryRead{AtTimeMs: -1000}))
}

func TestSecondUploadOfTheLogHidesNoReplacedSnapshot(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	edits := slices.Repeat([]string{"e"}, 12)
	c.appendEdits(0, 1, edits...)
	getSnapshot := func(seq uint64) string { return strings.Repeat(fmt.Sprint(seq%10), 300_000) }
	var timesMs []int64
	for round := uint64(1); round <= 270; round++ {
		if round <= 10 {
			c.writeSnapshot(round, getSnapshot(round))
		}
		c.appendEdits(0, 12+round, "e")
		c.flushArchive()
		timesMs = append(timesMs, c.markTime())
	}
	for round := uint64(1); round <= 10; round++ {
		expected := append([]string{getSnapshot(round)}, edits...)
		require.True(t, slices.Equal(expected, c.readAtSeq(12+round)), "round %d", round)
		_, restored := c.readRestored(timesMs[round-1])
		require.True(t, slices.Equal(expected, restored), "round %d", round)
	}
}

func TestRestoreOfTheLatestStateFailsAtAGap(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	var lostKeys []string
	for seq := uint64(1); seq <= 3; seq++ {
		earlierKeys := listDocumentKeys(c.Objects)
		c.appendEdits(0, seq, "a")
		if c.flushArchive(); seq == 2 {
			lostKeys = slices.DeleteFunc(listDocumentKeys(c.Objects), func(key string) bool { return slices.Contains(earlierKeys, key) })
		}
	}
	require.NoError(t, c.Objects.DeleteObjects(lostKeys))
	require.Contains(t, strings.Join(startCluster(t).restoreArchive(c.Objects, history.Latest, ""), ""), "the archive has a gap after")
}

func TestRestoreHasTheOwnerUploadFirst(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	c.appendEdits(0, 1, "a")
	c.requireRestored(c.markTime(), "a")
	c.appendEdits(0, 2, "b")
	beforeMs := c.markTime()
	c.appendEdits(0, 3, "mistake")
	c.requireRestored(beforeMs, "a", "b")

	former := c.NewObjectStore(2)
	copyObjects(t, c.Objects, former)
	c.appendEdits(0, 4, "d")
	require.Contains(t, strings.Join(c.restoreArchive(former, history.Latest, "stale/"), ""), "its owner has not uploaded its last changes")
}

func TestRestoreBeforeTheFirstUploadOfAHistoryGivesThatHistory(t *testing.T) {
	for name, start := range map[string]func(c *cluster){
		"copy": func(c *cluster) { c.writeCopy("AB") },
		"filled": func(c *cluster) {
			c.createEmptyDocument()
			c.flushArchive()
			c.writeCopy("AB")
		},
		"revived": func(c *cluster) {
			c.writeCopy("AB")
			c.RunFor(time.Minute)
			c.readEdits(0, 0)
			c.reviveDocument(c.listHolders()[1:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSlowlyArchivingCluster(t)
			start(c)
			c.appendEdits(0, 2, "d")
			beforeMs := c.markTime()
			c.appendEdits(0, 3, "mistake")
			c.flushArchive()
			c.requireRestored(beforeMs, "AB", "c", "d")
		})
	}
}

func TestRestoreSkipsALaterDocumentThatStartsWithALargeEdit(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	beforeMs := c.markTime()
	c.appendEdits(0, 1, strings.Repeat("a", 1<<20))
	c.flushArchive()
	require.Contains(t, strings.Join(c.restoreArchive(c.Objects, beforeMs, "undo/"), ""), "it did not exist at that time")
}

func TestVersionsOfACopyStartAtItsFirstSnapshot(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	c.writeCopy("AB")
	c.appendEdits(0, 2, "d")
	c.writeSnapshot(4, "ABCD")
	require.Equal(t, []uint64{4, 3}, c.listVersionSeqs(10))
}

func TestVersionKeepsItsEditsWhenASnapshotOvertakesTheRead(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	gateway := c.getSiteNodes(4)[0]
	for seq := uint64(1); seq <= 8; seq++ {
		c.appendEdits(0, seq, "a")
		var response *wire.Response
		gateway.Do(func() {
			request := &wire.Request{Operation: &wire.Request_HistoryRead{HistoryRead: &wire.HistoryRead{AtSeq: &seq, After: seq - 1}}}
			getFabric(gateway).Service().Submit(documentID, request, func(result *wire.Response) { response = result })
		})
		c.RunFor(time.Duration(seq) * farRTT / 6)
		c.writeSnapshot(seq, "snapshot")
		c.RunFor(2 * time.Second)
		require.Nil(t, response.Error)
		require.Equal(t, []string{"a"}, listContents(response.Page), "seq %d", seq)
	}
}

func TestExpiredStateIsNotTakenFromTheFormerCluster(t *testing.T) {
	former := newSlowlyArchivingCluster(t)
	former.appendEdits(0, 1, "a")
	former.flushArchive()
	c := former.startSuccessor(archive.Config{Interval: archiveInterval, HistoryRetention: 20 * time.Second, DeletedRetention: longRetention})
	require.Empty(t, c.restoreArchive(c.Objects, history.Latest, ""))
	c.appendEdits(0, 2, "b")
	c.flushArchive()
	expiredMs := c.markTime()
	c.appendEdits(0, 3, "c")
	c.writeSnapshot(3, "ABC")
	c.RunFor(time.Minute)
	require.Contains(t, strings.Join(c.restoreArchive(c.Objects, expiredMs, "undo/"), ""), "the archive lacks its state at that time")
}

func TestRestoreReportsAnIDThatACopyHasTaken(t *testing.T) {
	former := newSlowlyArchivingCluster(t)
	former.appendEdits(0, 1, "a")
	former.flushArchive()
	c := former.startSuccessor(former.archiveConfig)
	c.writeCopy("AB")
	c.flushArchive()
	// The bucket was copied, so the markers of both clusters must be renewed for it to show their order.
	ownPrefix := object.FormatClusterPrefix(getFabric(c.Nodes()[0]).Membership().ClusterID())
	for _, key := range c.Objects.ListKeys() {
		if strings.HasPrefix(key, ownPrefix+"marker") {
			require.NoError(t, c.Objects.PutObject(key, nil))
		}
	}
	require.Contains(t, strings.Join(c.restoreArchive(c.Objects, history.Latest, ""), ""), "different documents with this ID")
}

func TestRestoredClusterUndoesADeletionOfItsPredecessor(t *testing.T) {
	former := newSlowlyArchivingCluster(t)
	former.appendEdits(0, 1, "a")
	beforeMs := former.markTime()
	require.Nil(t, former.submitRequest(0, newDeleteRequest()).Error)
	former.RunFor(10 * time.Second)
	c := former.startSuccessor(former.archiveConfig)
	require.Empty(t, c.restoreArchive(c.Objects, history.Latest, ""))
	c.RunFor(10 * time.Second)
	c.requireRestored(beforeMs, "a")
}

func TestUndoIgnoresADrillAndAsksAboutAnUnknownLaterCluster(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	c.appendEdits(0, 1, "a")
	c.flushArchive()
	drill := c.startSuccessor(c.archiveConfig)
	require.Empty(t, drill.restoreArchive(drill.Objects, history.Latest, ""))
	drill.flushArchive()
	ownKeys := c.Objects.ListKeys()
	require.NoError(t, drill.Objects.DeleteObjects(ownKeys))
	c.RunFor(time.Second)
	copyObjects(t, drill.Objects, c.Objects)
	c.requireRestored(c.markTime(), "a")

	require.NoError(t, c.Objects.DeleteObjects(slices.DeleteFunc(c.Objects.ListKeys(), func(key string) bool { return !strings.Contains(key, "/source.") })))
	err := c.newCommandTarget().RestoreArchive(t.Context(), backup.ArchiveSource{Store: c.Objects, TimeMs: history.Latest}, backup.RestoreOptions{}, &backup.ArchiveOutcome{})
	require.ErrorContains(t, err, "--cluster-id")
}

func TestRestoreFillsAnEmptyDocumentThatHasTakenALostID(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	c.createEmptyDocument()
	c.flushArchive()
	// The archive also has an earlier history of the ID, which the home shard has forgotten.
	key := listDocumentKeys(c.Objects)[0]
	_, empty := object.ParseKey(key)
	command := &wire.DocumentCommand{Edits: []*wire.Edit{{Seq: 1, ClientId: "writer", ClientSeq: 1, Data: []byte("a"), TimeMs: empty.TimeMs - 1000}}}
	entries := []*wire.Entry{{Term: 1, Index: object.FirstLogIndex, Data: disk.Encode(command)}}
	name, err := object.DescribeSegment(&wire.ObjectName{HistoryId: 7, FirstIndex: object.FirstLogIndex, LastIndex: object.FirstLogIndex}, entries)
	require.NoError(t, err)
	key = strings.TrimSuffix(key, object.FormatName(empty)) + object.FormatName(name)
	require.NoError(t, c.Objects.PutObject(key, object.Encode(key, &wire.ArchiveObject{Entries: entries})))

	require.Empty(t, c.restoreArchive(c.Objects, history.Latest, ""))
	require.Equal(t, []string{"a"}, c.readEdits(0, 0))
}

func TestRepeatedRestoreReplacesAnInterruptedOneOfAnEarlierState(t *testing.T) {
	source, snapshot := newSlowlyArchivingCluster(t), strings.Repeat("s", 300_000)
	source.appendEdits(0, 1, "a")
	source.writeSnapshot(1, snapshot)
	source.appendEdits(0, 2, "b")
	source.flushArchive()
	window := &wire.ClientHistory{ClientId: "other", LastClientSeq: 1, Seqs: []uint64{1}, Hashes: []uint64{1}}
	for _, part := range []*wire.DocumentPart{
		{Clients: []*wire.ClientHistory{window}},
		{Edits: []*wire.Edit{{Seq: 1, ClientId: "other", ClientSeq: 1, Data: []byte("earlier")}}},
	} {
		c := startSites(&cluster{t: t, archiveConfig: source.archiveConfig, seed: 2}, 2*sitesPerArea, farRTT)
		interrupted := &wire.Restore{RestoreId: 1, RunId: 1, PartCount: 3, Part: part}
		require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Restore{Restore: interrupted}}).Error)
		require.Empty(t, c.restoreArchive(source.Objects, history.Latest, ""))

		require.Nil(t, c.submitAppend(0, &wire.Append{ClientId: "other", FirstClientSeq: 1, Edits: [][]byte{[]byte("c")}}).Error)
		restoredMs := c.markTime()
		c.appendEdits(0, 3, "d")
		_, contents := c.readRestored(restoredMs)
		require.True(t, slices.Equal([]string{snapshot, "b", "c"}, contents))
	}
}

func TestUndoSkipsTheTargetOfAnUnfinishedCopy(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	reservation := &wire.Restore{RestoreId: 1, RunId: 1, PartCount: 2, IsCopy: true, Source: &wire.CopySource{Seq: 1}}
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Restore{Restore: reservation}}).Error)
	require.Contains(t, strings.Join(c.restoreArchive(c.Objects, c.markTime(), "undo/"), ""), "it did not exist at that time")
}

func TestRestoreSkipsALaterDocumentWhoseEmptyUploadPrecedesAGap(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	beforeMs := c.markTime()
	c.createEmptyDocument()
	for seq := uint64(1); seq <= 2; seq++ {
		c.flushArchive()
		c.appendEdits(0, seq, "a")
	}
	c.flushArchive()
	require.NoError(t, c.Objects.DeleteObjects(slices.DeleteFunc(listDocumentKeys(c.Objects), func(key string) bool {
		_, name := object.ParseKey(key)
		return name.LastSeq != 1
	})))
	require.Contains(t, strings.Join(c.restoreArchive(c.Objects, beforeMs, "undo/"), ""), "it did not exist at that time")
}

// expireDiscardedEdit revives a document with the edits "a" and "b". It returns a time at which that had a third one, whose history has expired.
func expireDiscardedEdit(t *testing.T, survivorHasMark bool) (*cluster, int64) {
	t.Parallel()
	c := startSites(&cluster{t: t, archiveConfig: archive.Config{Interval: time.Hour, HistoryRetention: time.Second, DeletedRetention: longRetention}}, 2*sitesPerArea, farRTT)
	c.appendEdits(0, 1, "a")
	if survivorHasMark {
		c.flushArchive()
	}
	c.appendEdits(0, 2, "b")
	c.RunFor(time.Second)
	holders := c.listHolders()
	survivor := holders[(slices.Index(holders, c.findLastOwner())+1)%len(holders)]
	lost := slices.DeleteFunc(holders, func(node *world.Node) bool { return node == survivor })
	survivor.Crash()
	c.appendEdits(0, 3, "discarded")
	beforeMs := c.markTime()
	c.flushArchive()
	for _, node := range lost {
		node.Crash()
	}
	survivor.Start()
	c.reviveDocument(lost)
	require.True(t, c.RunUntil(3*time.Minute, func() bool { return c.countObjects(".base") == 1 && c.countObjects(".segment") == 1 }))
	return c, beforeMs
}

func TestRestoreOfATimeInAnExpiredHistoryFailsAfterARevival(t *testing.T) {
	for name, survivorHasMark := range map[string]bool{"survivor with a mark": true, "survivor without a mark": false} {
		t.Run(name, func(t *testing.T) {
			c, beforeMs := expireDiscardedEdit(t, survivorHasMark)
			afterMs := c.markTime()
			next := startSites(&cluster{t: t}, 2*sitesPerArea, farRTT)
			failure := strings.Join(next.restoreArchive(c.Objects, beforeMs, ""), "")
			require.Contains(t, failure, "a revival has discarded changes after seq 2")
			survivorTime, err := time.Parse(time.RFC3339Nano, regexp.MustCompile(`pass (\S+)`).FindStringSubmatch(failure)[1])
			require.NoError(t, err)
			c.requireRestored(survivorTime.UnixMilli(), "a", "b")
			c.requireRestored(afterMs, "a", "b")
		})
	}
}

func TestUndoThroughANodeThatRefusesHistoryReadsOmitsNoEdit(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	undo := func(addedPrefix string) []string {
		target := c.newCommandTarget()
		callNode := target.Call
		target.Call = func(ctx context.Context, call *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
			if call.GetRequest().GetHistoryRead() != nil {
				return &wire.MaintenanceResult{Response: wire.NewFailure(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "unknown operation")}, nil
			}
			return callNode(ctx, call)
		}
		options := backup.RestoreOptions{DocumentIDs: []string{documentID}, AddedPrefix: addedPrefix}
		require.NoError(t, target.RestoreArchive(t.Context(), backup.ArchiveSource{Store: c.Objects, TimeMs: c.markTime()}, options, &backup.ArchiveOutcome{}))
		return target.ListFailures()
	}
	c.appendEdits(0, 1, "a")
	c.flushArchive()
	require.Empty(t, undo("first/"))
	c.appendEdits(0, 2, "b")
	require.Contains(t, strings.Join(undo("second/"), ""), "it has reached seq 2")
}

func TestExpiryKeepsTheBaseThatARevivedHistoryNeeds(t *testing.T) {
	t.Parallel()
	c := startSites(&cluster{t: t, archiveConfig: archive.Config{Interval: time.Hour, HistoryRetention: time.Minute, DeletedRetention: longRetention}}, 2*sitesPerArea, farRTT)
	// Each edit carries the mark of the previous upload, so the survivor lacks only that of the last one.
	for seq := uint64(1); seq <= 3; seq++ {
		c.appendEdits(0, seq, "a")
		c.writeSnapshot(seq, fmt.Sprint("S", seq))
		c.flushArchive()
	}
	c.RunFor(time.Second)
	c.reviveDocument([]*world.Node{c.listHolders()[0], c.listHolders()[1]})
	c.RunFor(10 * time.Second)
	c.appendEdits(2, 4, "b")
	beforeMs := c.markTime()
	c.appendEdits(2, 5, "c")
	c.flushArchive()
	c.RunFor(58 * time.Second)
	c.requireRestored(beforeMs, "S3", "b")
}

func TestSnapshotThatTheSurvivorHasReplacedIsNoDiscardedChange(t *testing.T) {
	c, snapshot := newSlowlyArchivingCluster(t), strings.Repeat("S", 200_000)
	for seq := uint64(1); seq <= 3; seq++ {
		c.appendEdits(0, seq, "a")
	}
	c.writeSnapshot(1, snapshot)
	c.flushArchive()
	beforeMs := c.markTime()
	c.RunFor(time.Minute)
	c.appendEdits(0, 4, "a")
	c.writeSnapshot(2, "AA")
	c.RunFor(time.Second)
	holders := c.listHolders()
	survivor := holders[(slices.Index(holders, c.findLastOwner())+1)%len(holders)]
	lost := slices.DeleteFunc(holders, func(node *world.Node) bool { return node == survivor })
	for _, node := range lost {
		node.Crash()
	}
	c.reviveDocument(lost)
	replacement := &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: 2, Data: []byte("aa")}}}
	require.Nil(t, c.Submit(survivor, documentID, replacement).Error)
	c.RunFor(time.Second)
	flush := &wire.Request{Operation: &wire.Request_HistoryRead{HistoryRead: &wire.HistoryRead{ListsVersions: true}}}
	require.Nil(t, c.Submit(survivor, documentID, flush).Error)
	next := startCluster(t)
	require.Empty(t, next.restoreArchive(c.Objects, beforeMs, ""))
	require.True(t, slices.Equal([]string{snapshot, "a", "a"}, next.readEdits(0, 0)))
}
