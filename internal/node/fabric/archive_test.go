package fabric_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/operations"
	"github.com/bivane/fabric/internal/operations/backup"
)

const (
	archiveInterval = 10 * time.Second
	longRetention   = 1000 * time.Hour
)

var archiverSiteIndexes = []int{3, 7}

func (c *cluster) getArchiveConfig(node *wire.Node) archive.Config {
	config := c.archiveConfig
	if config.Interval > 0 && slices.ContainsFunc(archiverSiteIndexes, func(index int) bool { return getSiteName(index) == node.Site }) {
		config.Store = c.Objects
	} else {
		config.ResidencyStores = nil
	}
	return config
}

func newArchiveConfig(retention time.Duration) archive.Config {
	return archive.Config{Interval: archiveInterval, HistoryRetention: retention, DeletedRetention: retention}
}

func newArchivingCluster(t *testing.T, retention time.Duration) *cluster {
	t.Parallel()
	return startSites(&cluster{t: t, archiveConfig: newArchiveConfig(retention)}, 2*sitesPerArea, farRTT)
}

func (c *cluster) getWallTimeMs() int64 {
	node := c.Nodes()[len(c.Nodes())-1]
	node.Do(func() {})
	return node.Environment().Clock.WallTime().UnixMilli()
}

func (c *cluster) writeSnapshot(seq uint64, data string) {
	c.t.Helper()
	require.Nil(c.t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: seq, Data: []byte(data)}}}).Error)
}

// submitHistoryRead repeats the request after a retryable error, for a while.
func (c *cluster) submitHistoryRead(read *wire.HistoryRead) (response *wire.Response) {
	for range 20 {
		if response = c.submitRequest(2, &wire.Request{Operation: &wire.Request_HistoryRead{HistoryRead: read.CloneVT()}}); !response.Error.IsRetryable() {
			break
		}
		c.RunFor(time.Second)
	}
	return response
}

// readVersion returns the snapshot and the edits of every page.
func (c *cluster) readVersion(read *wire.HistoryRead) (contents []string) {
	c.t.Helper()
	for {
		response := c.submitHistoryRead(read)
		require.Nil(c.t, response.Error, "%v", read)
		page := response.Page
		if page.Snapshot != nil {
			contents = nil
		}
		contents = append(contents, listContents(page)...)
		if read.After = max(read.After, page.Snapshot.GetSeq()) + uint64(len(page.Edits)); read.After >= page.Seq {
			return contents
		}
		require.NotEmpty(c.t, listContents(page))
	}
}

func (c *cluster) readAtSeq(seq uint64) []string {
	c.t.Helper()
	return c.readVersion(&wire.HistoryRead{AtSeq: &seq})
}

func (c *cluster) requireExpired(seq uint64) {
	c.t.Helper()
	require.Equal(c.t, wire.ErrorCode_ERROR_CODE_HISTORY_EXPIRED, c.submitHistoryRead(&wire.HistoryRead{AtSeq: &seq}).Error.GetCode(), "seq %d", seq)
}

func (c *cluster) listVersionSeqs(limit uint32) (seqs []uint64) {
	for read, hasMore := (&wire.HistoryRead{ListsVersions: true, Limit: &limit}), true; hasMore; {
		response := c.submitHistoryRead(read)
		require.Nil(c.t, response.Error)
		for _, version := range response.Versions {
			seqs, read.Before = append(seqs, version.Seq), version.Seq
		}
		hasMore = response.MoreVersions
	}
	return seqs
}

// restoreArchive returns the failures.
func (c *cluster) restoreArchive(source *world.ObjectStore, timeMs int64, addedPrefix string) []string {
	target := c.newCommandTarget()
	require.NoError(c.t, target.RestoreArchive(c.t.Context(), backup.ArchiveSource{Store: source, TimeMs: timeMs},
		backup.RestoreOptions{DocumentIDs: []string{documentID}, AddedPrefix: addedPrefix}, &backup.ArchiveOutcome{}))
	return target.ListFailures()
}

// readRestored restores the document under a new ID, and returns its content.
func (c *cluster) readRestored(timeMs int64) (id string, contents []string) {
	c.t.Helper()
	prefix := fmt.Sprint(c.Now(), "/")
	require.Empty(c.t, c.restoreArchive(c.Objects, timeMs, prefix))
	for after := uint64(0); ; {
		page := c.Submit(c.Nodes()[0], prefix+documentID, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{After: after}}}).Page
		contents = append(contents, listContents(page)...)
		if after = max(after, page.Snapshot.GetSeq()) + uint64(len(page.Edits)); after >= page.Seq {
			return prefix + documentID, contents
		}
	}
}

func (c *cluster) requireRestored(timeMs int64, expected ...string) {
	c.t.Helper()
	_, actual := c.readRestored(timeMs)
	require.Equal(c.t, expected, actual)
}

func (c *cluster) countObjects(extension string) int {
	return len(slices.DeleteFunc(c.Objects.ListKeys(), func(key string) bool {
		return !strings.Contains(key, "/"+documentID+"!/") || !strings.HasSuffix(key, extension)
	}))
}

func (c *cluster) countLogsWith(text string) (count int) {
	for _, node := range c.listHolders() {
		node.Do(func() {
			replica, hasText := getFabric(node).Engine().Load(location.DocumentKey(documentID)), false
			replica.ScanCommands(0, func(entry *wire.Entry) bool {
				hasText = bytes.Contains(entry.Data, []byte(text))
				return !hasText
			})
			if hasText {
				count++
			}
		})
	}
	return count
}

func (c *cluster) sumArchiveStatistics(get func(archive.Statistics) int) (sum int) {
	for _, node := range c.Nodes() {
		if node.IsRunning() {
			sum += get(getFabric(node).Archive().GetStatistics())
		}
	}
	return sum
}

func TestHistoryHasEveryEditThatSnapshotsHaveReplaced(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	c.appendEdits(0, 1, "a", "b")
	betweenMs := c.getWallTimeMs()
	c.RunFor(time.Second)
	c.appendEdits(0, 3, "c")
	c.writeSnapshot(3, "ABC")
	c.appendEdits(0, 4, "d")
	c.writeSnapshot(4, "")

	require.Equal(t, []string{""}, c.readEdits(1, 0))
	require.Empty(t, c.readAtSeq(0))
	require.Equal(t, []string{"a"}, c.readAtSeq(1))
	require.Equal(t, []string{"a", "b", "c"}, c.readAtSeq(3))
	require.Equal(t, []string{"ABC", "d"}, c.readAtSeq(4))
	require.Equal(t, []string{"b", "c", "d"}, c.readVersion(&wire.HistoryRead{AtSeq: new(uint64(4)), After: 1, Limit: new(uint32(1))}))
	require.Equal(t, []string{"a", "b"}, c.readVersion(&wire.HistoryRead{AtTimeMs: betweenMs}))
	require.Empty(t, c.readVersion(&wire.HistoryRead{AtTimeMs: 1}))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, c.submitHistoryRead(&wire.HistoryRead{AtSeq: new(uint64(5))}).Error.GetCode())
}

func TestHistoryWithoutAnArchiveEndsAtTheSnapshot(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a", "b", "c")
	c.writeSnapshot(2, "AB")
	c.requireExpired(1)
	require.Equal(t, []string{"AB"}, c.readAtSeq(2))
	require.Equal(t, []string{"AB", "c"}, c.readAtSeq(3))
}

func TestVersionsFollowPausesAndNameTheirSubjects(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	appendAs := func(subject string, pause time.Duration) {
		require.Nil(t, c.submitAppend(0, &wire.Append{ClientId: fmt.Sprint(c.Now()), FirstClientSeq: 1, Subject: subject, Edits: [][]byte{nil}}).Error)
		c.RunFor(pause)
	}
	appendAs("bob", time.Second)
	appendAs("alice", 61*time.Second)
	for range 14 {
		appendAs("carol", 50*time.Second)
	}
	versions := c.submitHistoryRead(&wire.HistoryRead{ListsVersions: true}).Versions
	require.Len(t, versions, 3)
	require.EqualValues(t, 16, versions[0].Seq)
	require.Equal(t, []string{"carol"}, versions[1].Subjects)
	require.EqualValues(t, 2, versions[2].Seq)
	require.Equal(t, []string{"alice", "bob"}, versions[2].Subjects)
	require.Equal(t, []uint64{16, versions[1].Seq, 2}, c.listVersionSeqs(1))
}

func TestReplacedEditsStayOnTheReplicasDuringAnOutageOfTheArchive(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	c.Objects.Faults.Lost = 1
	c.appendEdits(0, 1, "replaced")
	c.writeSnapshot(1, "S")
	c.moveDocument(4)
	c.RunFor(5 * time.Minute)
	require.Nil(t, getFabric(c.findLastOwner()).Engine().Find(location.DocumentKey(documentID)))
	require.Equal(t, 1, c.sumArchiveStatistics(func(s archive.Statistics) int {
		return min(s.Pending.DocumentCount, int(s.Pending.MaxAge/(3*time.Minute)))
	}))
	c.findLastOwner().Crash()
	c.RunFor(time.Minute)
	require.Equal(t, 3, c.countLogsWith("replaced"))

	c.Objects.Faults.Lost = 0
	c.RunFor(40 * time.Second)
	require.Zero(t, c.countLogsWith("replaced"))
	require.Zero(t, c.sumArchiveStatistics(func(s archive.Statistics) int { return s.Pending.DocumentCount }))
	require.Equal(t, []string{"replaced"}, c.readAtSeq(1))
}

const longOutage = archiveInterval + 6*time.Minute

func (c *cluster) writeSnapshotOnLowDisk(seq uint64, data string) {
	owner := c.findLastOwner()
	owner.Do(func() { getFabric(owner).SetDiskLow(true) })
	c.writeSnapshot(seq, data)
	owner.Do(func() { getFabric(owner).SetDiskLow(false) })
}

func TestLowDiskDuringAShortOutageLosesNoHistory(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	c.Objects.Faults.Lost = 1
	c.appendEdits(0, 1, "a")
	c.RunFor(archiveInterval + time.Second)
	c.appendEdits(0, 2, "b")
	c.writeSnapshotOnLowDisk(2, "AB")
	c.Objects.Faults.Lost = 0
	c.RunFor(time.Minute)
	require.Equal(t, []string{"a"}, c.readAtSeq(1))
}

func TestGapBeforeTheFirstUploadIsReportedByTheNextOwner(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	c.Objects.Faults.Lost = 1
	c.appendEdits(0, 1, "a")
	c.RunFor(longOutage)
	c.appendEdits(0, 2, "b")
	c.writeSnapshotOnLowDisk(2, "AB")
	c.findLastOwner().Crash()
	c.Objects.Faults.Lost = 0
	c.RunFor(2 * time.Minute)
	require.Equal(t, 1, c.sumArchiveStatistics(func(s archive.Statistics) int { return int(s.GapCount) }))
	c.requireRestored(history.Latest, "AB")
}

func TestLowDiskDuringAnOutageLeavesAReportedGap(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Minute)
	c.Objects.Faults.Lost = 1
	c.appendEdits(0, 2, "b")
	c.RunFor(longOutage)
	gapMs := c.getWallTimeMs()
	c.appendEdits(0, 3, "c")
	c.writeSnapshotOnLowDisk(3, "ABC")
	c.appendEdits(0, 4, "d")
	c.Objects.Faults.Lost = 0
	c.RunFor(time.Minute)

	require.Equal(t, 1, c.sumArchiveStatistics(func(s archive.Statistics) int { return int(s.GapCount) }))
	require.Equal(t, []string{"a"}, c.readAtSeq(1))
	c.requireExpired(2)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_HISTORY_EXPIRED, c.submitHistoryRead(&wire.HistoryRead{AtTimeMs: gapMs}).Error.GetCode())
	require.Equal(t, []string{"ABC"}, c.readAtSeq(3))
	require.Equal(t, []uint64{4, 1}, c.listVersionSeqs(10))
	require.Contains(t, c.restoreArchive(c.Objects, gapMs, "gap/")[0], "the archive has a gap")
	c.requireRestored(history.Latest, "ABC", "d")
}

func TestArchiveAddsADocumentThatWasCompactedBeforeItExisted(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a", "b")
	c.appendAsLongClientIDs("m", pagedClientCount)
	c.compactAllEdits()
	c.RunFor(time.Minute)
	c.archiveConfig = archive.Config{Interval: archiveInterval, HistoryRetention: longRetention, DeletedRetention: longRetention}
	for _, node := range c.getSiteNodes(7) {
		node.Crash()
		node.Start()
	}
	c.RunFor(30 * time.Second)
	require.Positive(t, c.countObjects(".values"))

	c.requireExpired(2)
	require.Equal(t, []uint64{pagedClientCount + 2}, c.listVersionSeqs(10))
	require.Empty(t, c.restoreArchive(c.Objects, history.Latest, "copy/"))
	c.requireCopiedWindow("writer", 2)
	for index := 1; index <= pagedClientCount; index += 41 {
		c.requireCopiedWindow(makeLongClientID("m", index), 1)
	}
}

func TestArchiveStartsWithTheFinalizationOfAnUpgrade(t *testing.T) {
	t.Parallel()
	config := archive.Config{Interval: archiveInterval, HistoryRetention: longRetention, DeletedRetention: longRetention}
	c := startSites(&cluster{t: t, archiveConfig: config, startsUnfinalized: true}, 2*sitesPerArea, farRTT)
	c.appendEdits(0, 1, "a", "b")
	c.RunFor(time.Minute)
	require.Empty(t, c.Objects.ListKeys())
	require.Equal(t, wire.ErrorCode_ERROR_CODE_UPGRADE_PENDING, c.submitHistoryRead(&wire.HistoryRead{ListsVersions: true}).Error.GetCode())

	require.NoError(t, runOperation(c, func(manager *operations.Manager, done func(error)) { manager.FinalizeUpgrade(done) }))
	c.RunFor(10 * time.Minute)
	c.requireRestored(history.Latest, "a", "b")
}

func TestArchiveHasLargeSnapshotsAndEdits(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	random := rand.NewChaCha8([32]byte{})
	drawText := func(sizeBytes int) string {
		data := make([]byte, sizeBytes)
		_, _ = random.Read(data)
		return string(data)
	}
	edit, snapshot := drawText(3<<20+1), drawText(5<<20+1)
	c.appendEdits(0, 1, "a")
	c.appendEdits(0, 2, edit)
	c.writeSnapshot(2, snapshot)
	c.appendEdits(0, 3, "c")
	beforeMs := c.getWallTimeMs()
	c.RunFor(time.Second)
	c.writeSnapshot(3, "")
	require.True(t, slices.Equal([]string{"a", edit}, c.readAtSeq(2)))
	require.True(t, slices.Equal([]string{snapshot, "c"}, c.readAtSeq(3)))
	c.RunFor(time.Minute)
	_, restored := c.readRestored(beforeMs)
	require.True(t, slices.Equal([]string{snapshot, "c"}, restored))
}

func TestReadsOfALargeVersionStayWithinTheMemoryOfTheGateway(t *testing.T) {
	const editBytes, readCount = 4 << 20, 12
	c := newArchivingCluster(t, longRetention)
	c.appendEdits(0, 1, strings.Repeat("a", editBytes), "b")
	c.writeSnapshot(2, "")
	c.RunFor(time.Minute)
	gateway := c.getSiteNodes(2)[0]
	gateway.Environment().Admission.SetMemory(4*editBytes, 0)
	for range 2 { // The second round needs the memory that the first has released.
		counts := map[wire.ErrorCode]int{}
		gateway.Do(func() {
			for range readCount {
				request := &wire.Request{Operation: &wire.Request_HistoryRead{HistoryRead: &wire.HistoryRead{AtSeq: new(uint64(1))}}}
				getFabric(gateway).Service().Submit(documentID, request, func(response *wire.Response) { counts[response.Error.GetCode()]++ })
			}
		})
		c.RunFor(time.Minute)
		servedCount := counts[wire.ErrorCode_ERROR_CODE_UNSPECIFIED]
		require.True(t, servedCount >= 2 && servedCount <= 4, "%v", counts)
		require.Equal(t, readCount-servedCount, counts[wire.ErrorCode_ERROR_CODE_OVERLOADED])
	}
}

func TestExpiryKeepsEveryStateWithinTheRetention(t *testing.T) {
	const retention = 4 * time.Minute
	c := newArchivingCluster(t, retention)
	for seq := uint64(1); seq <= 8; seq++ {
		c.appendEdits(0, seq, fmt.Sprint("e", seq))
		c.writeSnapshot(seq, fmt.Sprint("S", seq))
		c.RunFor(time.Minute + time.Second)
	}
	c.requireExpired(3)
	oldestMs := c.getWallTimeMs() - retention.Milliseconds()
	require.Equal(t, []string{"S4", "e5"}, c.readVersion(&wire.HistoryRead{AtTimeMs: oldestMs})[:2])
	c.requireRestored(oldestMs, "S5")
	require.Equal(t, []uint64{8, 7, 6, 5}, c.listVersionSeqs(10)[:4])

	c.RunFor(2 * retention)
	require.Equal(t, 2, c.countObjects(""))
	id, contents := c.readRestored(history.Latest)
	require.Equal(t, []string{"S8"}, contents)
	require.EqualValues(t, 2, c.Submit(c.Nodes()[0], id, newAppendRequest(newAppend(2, "e2"))).Acks[0].FirstSeq)
}

func TestArchiverWithAWrongClockExpiresNothingEarly(t *testing.T) {
	const retention = 20 * time.Minute
	c := newArchivingCluster(t, retention)
	for _, node := range c.getSiteNodes(archiverSiteIndexes[0]) {
		node.Do(func() { node.Environment().Clock.SetWallTime(node.Environment().Clock.WallTime().Add(time.Hour)) })
	}
	for seq := uint64(1); seq <= 2; seq++ {
		c.appendEdits(0, seq, "a")
		c.writeSnapshot(seq, "S")
		c.RunFor(retention / 8)
	}
	require.Equal(t, []string{"a"}, c.readAtSeq(1))
}

func TestDeletionHidesTheHistoryAndErasesItLater(t *testing.T) {
	const retention = 2 * time.Minute
	c := newArchivingCluster(t, retention)
	c.appendEdits(0, 1, "a")
	c.RunFor(archiveInterval + time.Second)
	c.appendEdits(0, 2, "b")
	beforeMs := c.getWallTimeMs()
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, c.submitHistoryRead(&wire.HistoryRead{AtSeq: new(uint64(1))}).Error.GetCode())
	c.RunFor(10 * time.Second)
	require.Contains(t, c.restoreArchive(c.Objects, history.Latest, "undo/")[0], "it was deleted")
	c.requireRestored(beforeMs, "a", "b")

	lateKey := c.Objects.ListKeys()[slices.IndexFunc(c.Objects.ListKeys(), func(key string) bool {
		return strings.Contains(key, "/"+documentID+"!/") && strings.HasSuffix(key, ".segment")
	})]
	for range 2 {
		c.RunFor(retention + time.Minute)
		require.Equal(t, []int{1, 1}, []int{c.countObjects(""), c.countObjects(".tombstone")})
		require.NoError(t, c.Objects.PutObject(lateKey, nil))
	}
}

func TestDeletionWaitsForTheUploadOfALargeChange(t *testing.T) {
	c, snapshot := newArchivingCluster(t, longRetention), strings.Repeat("s", 20<<20)
	c.appendEdits(0, 1, "a")
	c.writeSnapshot(1, snapshot)
	c.appendEdits(0, 2, "b")
	beforeMs := c.getWallTimeMs()
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error)
	c.RunFor(10 * time.Second)
	_, restored := c.readRestored(beforeMs)
	require.True(t, slices.Equal([]string{snapshot, "b"}, restored))
}

func TestRestoreReportsChangesThatADeletionErasedBeforeTheirUpload(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Minute)
	c.Objects.Faults.Lost = 1
	c.appendEdits(0, 2, "b")
	beforeMs := c.getWallTimeMs()
	c.setDisksLow(true) // No node then spools anything.
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error)
	c.setDisksLow(false)
	c.RunFor(time.Minute)
	c.Objects.Faults.Lost = 0
	c.RunFor(time.Minute)

	failures := c.restoreArchive(c.Objects, beforeMs, "undo/")
	require.Len(t, failures, 1)
	_, suggested, _ := strings.Cut(failures[0], "deleted at seq 2, before the upload of its last changes: the archive has its states until ")
	lastTime, err := time.Parse(time.RFC3339, suggested)
	require.NoError(t, err, failures[0])
	c.requireRestored(lastTime.UnixMilli(), "a")
}

func TestSizeOfAMoveIncludesReplacedEditsUntilTheyAreArchived(t *testing.T) {
	const editBytes = 1 << 20
	c := newArchivingCluster(t, longRetention)
	getSizeBytes := func() (sizeBytes uint64) {
		for _, node := range c.listHolders() {
			node.Do(func() {
				sizeBytes = max(sizeBytes, getFabric(node).Engine().Load(location.DocumentKey(documentID)).StateMachine().SizeBytes())
			})
		}
		return sizeBytes
	}
	c.Objects.Faults.Lost = 1
	c.appendEdits(0, 1, strings.Repeat("a", editBytes))
	c.writeSnapshot(1, "")
	c.RunFor(time.Minute)
	require.InEpsilon(t, editBytes, getSizeBytes(), 0.01)
	c.Objects.Faults.Lost = 0
	c.RunFor(5 * time.Minute)
	require.Less(t, getSizeBytes(), uint64(1000))
}

func TestTombstoneOutlastsAnOutageAndRestarts(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Minute)
	c.Objects.Faults.Lost = 1
	holders := c.listHolders()
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error)
	c.RunFor(10 * time.Second)
	require.Empty(t, c.listHolders())
	for _, node := range holders {
		node.Crash()
		node.Start()
	}
	c.Objects.Faults.Lost = 0
	c.RunFor(30 * time.Second)

	next := startCluster(t)
	require.Empty(t, next.restoreArchive(c.Objects, history.Latest, ""))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, next.submitRead(0, 0).Error.GetCode())
}

func TestSlowlyGrowingDocumentIsReadFromFewObjects(t *testing.T) {
	t.Parallel()
	c := startSites(&cluster{t: t, archiveConfig: archive.Config{Interval: time.Second, HistoryRetention: longRetention, DeletedRetention: longRetention}}, 4, farRTT)
	for seq := range uint64(270) {
		c.appendEdits(0, seq+1, "a")
		c.RunFor(1200 * time.Millisecond)
	}
	c.Objects.ReadCount = 0
	_, contents := c.readRestored(history.Latest)
	require.Len(t, contents, 270)
	require.Less(t, c.Objects.ReadCount, 20)
}

func TestRevivedDocumentKeepsItsEarlierHistory(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	c.appendEdits(0, 1, "a", "b")
	c.writeSnapshot(2, "AB")
	c.RunFor(time.Minute)
	beforeMs := c.markTime()
	c.appendEdits(0, 3, "c")
	c.RunFor(time.Second)
	c.reviveDocument(c.listHolders()[:2])
	survivor := c.GetSiteIndex(c.listHolders()[0])
	c.appendEdits(survivor, 4, "d")
	c.RunFor(time.Minute)
	read := &wire.Request{Operation: &wire.Request_HistoryRead{HistoryRead: &wire.HistoryRead{AtSeq: new(uint64(1))}}}
	require.Equal(t, []string{"a"}, listContents(c.Submit(c.listHolders()[0], documentID, read).Page))

	for timeMs, expected := range map[int64][]string{beforeMs: {"AB"}, history.Latest: {"AB", "c", "d"}} {
		next := startCluster(t)
		require.Empty(t, next.restoreArchive(c.Objects, timeMs, ""))
		require.Equal(t, expected, next.readEdits(0, 0))
	}
}

func TestReplacementClusterRestoresItsOwnLaterState(t *testing.T) {
	destroyed := newArchivingCluster(t, longRetention)
	destroyed.appendEdits(0, 1, "a")
	destroyed.RunFor(time.Minute)
	c := startSites(&cluster{t: t, archiveConfig: destroyed.archiveConfig, seed: 2}, 2*sitesPerArea, farRTT)
	for _, key := range destroyed.Objects.ListKeys() {
		objects, err := destroyed.Objects.GetObjects([]string{key})
		require.NoError(t, err)
		require.NoError(t, c.Objects.PutObject(key, objects[0]))
	}
	require.Empty(t, c.restoreArchive(c.Objects, history.Latest, ""))
	require.Empty(t, c.restoreArchive(c.Objects, history.Latest, ""))
	c.appendEdits(0, 2, "b")
	c.RunFor(time.Minute)
	require.Empty(t, c.restoreArchive(c.Objects, history.Latest, ""))
	c.requireRestored(history.Latest, "a", "b")
}

// The snapshot of the edits up to a seq is their concatenation, so every version has one expected text.
func TestHistoryAndRestoreMatchTheEditsUnderFaults(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, random := newArchivingCluster(t, longRetention), rand.New(rand.NewPCG(seed, 0))
			c.Objects.Faults = world.ObjectFaults{Lost: 0.2, Unconfirmed: 0.2, Slow: 0.1, MaxDelay: 40 * time.Second}
			submitUntilFinal := func(build func() *wire.Request) {
				for c.submitRequest(random.IntN(2*sitesPerArea), build()).Error.IsRetryable() {
					c.RunFor(time.Second)
				}
			}
			var edits []string
			var timesMs []int64
			for len(edits) < 40 {
				edits = append(edits, fmt.Sprint(len(edits), ","))
				submitUntilFinal(func() *wire.Request { return newAppendRequest(newAppend(uint64(len(edits)), edits[len(edits)-1])) })
				timesMs = append(timesMs, c.getWallTimeMs())
				c.RunFor(time.Millisecond)
				switch random.IntN(6) {
				case 0, 1:
					seq := 1 + random.IntN(len(edits))
					submitUntilFinal(func() *wire.Request {
						return &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: uint64(seq), Data: []byte(strings.Join(edits[:seq], ""))}}}
					})
				case 2:
					c.submitRequest(0, &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: getSiteName(random.IntN(2 * sitesPerArea))}}})
				case 3:
					owner := c.findLastOwner()
					owner.Crash()
					c.RunFor(time.Duration(random.IntN(15)) * time.Second)
					owner.Start()
					c.RunFor(3 * time.Second)
				default:
					c.RunFor(time.Duration(random.IntN(30)) * time.Second)
				}
			}
			c.Objects.Faults = world.ObjectFaults{}
			c.RunFor(archiveInterval + 50*time.Second)
			id, contents := c.readRestored(history.Latest)
			require.Equal(t, strings.Join(edits, ""), strings.Join(contents, ""))
			for index, edit := range edits {
				expected, seq := strings.Join(edits[:index+1], ""), uint64(index+1)
				require.Equal(t, expected, strings.Join(c.readAtSeq(seq), ""))
				require.Equal(t, []string{edit}, c.readVersion(&wire.HistoryRead{AtSeq: &seq, After: seq - 1}))
				require.Equal(t, expected, strings.Join(c.readVersion(&wire.HistoryRead{AtTimeMs: timesMs[index]}), ""))
				require.Equal(t, seq, c.Submit(c.Nodes()[0], id, newAppendRequest(newAppend(seq, edit))).Acks[0].FirstSeq)
				if index%5 == 0 {
					_, contents := c.readRestored(timesMs[index])
					require.Equal(t, expected, strings.Join(contents, ""))
				}
			}
		})
	}
}

func TestOwnerWithAFastClockGivesEditsTheTimeOfItsPeers(t *testing.T) {
	for _, name := range []string{"step", "boot", "step after a boot"} {
		t.Run(name, func(t *testing.T) {
			c := newArchivingCluster(t, longRetention)
			c.appendEdits(0, 1, "a")
			for _, node := range c.getSiteNodes(0) {
				if name == "boot" {
					node.SetClockOffset(24 * time.Hour)
				}
				if name != "step" {
					node.Crash()
					node.Start()
				}
				node.SetClockOffset(24 * time.Hour)
			}
			for seq := uint64(2); seq <= 20; seq++ {
				c.appendEdits(0, seq, "b")
				c.RunFor(3 * time.Second)
			}
			require.Equal(t, getSiteName(0), c.findLastOwner().Self.Site)
			require.Len(t, c.readVersion(&wire.HistoryRead{AtTimeMs: c.getWallTimeMs()}), 20)
		})
	}
}

func TestRestartedOwnerIgnoresTheSlowClockOfOneVoter(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Second)
	earlierMs := c.getWallTimeMs()
	for _, node := range c.getSiteNodes(1) {
		node.SetClockOffset(-time.Hour)
	}
	for _, node := range c.getSiteNodes(0) {
		node.Crash()
		node.Start()
	}
	c.RunFor(time.Second)
	for _, node := range c.getSiteNodes(0) {
		require.Greater(t, node.Environment().Clock.AgreedTime().UnixMilli(), earlierMs)
	}
	c.appendEdits(0, 2, "b")
	require.Len(t, c.readVersion(&wire.HistoryRead{AtTimeMs: earlierMs}), 1)
}

func TestReadAtATimeWaitsForTheEditsThatHaveAnEarlierTime(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	c.appendEdits(0, 1, "a")
	owner := c.findLastOwner()
	var response *wire.Response
	owner.Do(func() {
		service := getFabric(owner).Service()
		service.Submit(documentID, &wire.Request{Operation: &wire.Request_Append{Append: newAppend(2, "b")}}, func(*wire.Response) {})
		read := &wire.HistoryRead{AtTimeMs: owner.Environment().Clock.WallTime().UnixMilli()}
		service.Submit(documentID, &wire.Request{Operation: &wire.Request_HistoryRead{HistoryRead: read}}, func(result *wire.Response) { response = result })
	})
	c.RunFor(time.Second)
	require.Equal(t, []string{"a", "b"}, listContents(response.Page))
}
