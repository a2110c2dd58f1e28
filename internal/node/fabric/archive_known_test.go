package fabric_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/operations/backup"
)

// checkRestorable returns the failure of a restore at timeMs, or nil.
func (c *cluster) checkRestorable(timeMs int64) error {
	if failures := c.restoreArchive(c.Objects, timeMs, "undo/"); len(failures) > 0 {
		return errors.New(strings.Join(failures, "; "))
	}
	return nil
}

func TestDeletionOnLowDisksDuringALongOutageCanBeUndone(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	beforeMs := c.deleteInOutage()
	c.setDisksLow(true)
	c.RunFor(longOutage)
	c.setDisksLow(false)
	c.Objects.Faults.Lost = 0
	c.RunFor(time.Minute)
	knownbug.ExpectFailure(t, c.checkRestorable(beforeMs))
}

func TestRestoreFailsAtTheTimeOfADiscardedEditThatWasNeverUploaded(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	c.appendEdits(0, 1, "a")
	c.flushArchive()
	c.RunFor(time.Second)
	holders := c.listHolders()
	survivor := holders[(slices.Index(holders, c.findLastOwner())+1)%len(holders)]
	lost := slices.DeleteFunc(holders, func(node *world.Node) bool { return node == survivor })
	survivor.Crash()
	c.appendEdits(0, 2, "discarded")
	beforeMs := c.markTime()
	for _, node := range lost {
		node.Crash()
	}
	survivor.Start()
	c.reviveDocument(lost)
	var err error
	if next := startCluster(t); len(next.restoreArchive(c.Objects, beforeMs, "")) == 0 {
		err = fmt.Errorf("the restore has succeeded with the edits %q, expected two or a failure", next.readEdits(0, 0))
	}
	knownbug.ExpectFailure(t, err)
}

func TestLowDiskDuringALongOutageOfTheArchiveLosesNoVersion(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	c.Objects.Faults.Lost = 1
	c.appendEdits(0, 1, "a")
	beforeMs := c.markTime()
	c.RunFor(longOutage)
	c.appendEdits(0, 2, "b")
	c.writeSnapshotOnLowDisk(2, "AB")
	c.Objects.Faults.Lost = 0
	c.RunFor(time.Minute)
	knownbug.ExpectFailure(t, c.checkRestorable(beforeMs))
}

func TestSnapshotWhileTheClusterHasNoArchiverLosesNoVersion(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	config := c.archiveConfig
	c.archiveConfig.Interval = 0
	archivers := slices.Concat(c.getSiteNodes(archiverSiteIndexes[0]), c.getSiteNodes(archiverSiteIndexes[1]))
	c.restartNodes(archivers)
	c.appendEdits(0, 1, "a")
	beforeMs := c.markTime()
	c.appendEdits(0, 2, "b")
	c.writeSnapshot(2, "AB")
	c.archiveConfig = config
	c.restartNodes(archivers)
	c.RunFor(time.Minute)
	knownbug.ExpectFailure(t, c.checkRestorable(beforeMs))
}

func TestUndoFromAFormerBucketRestoresADocumentThatHasChangedSince(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	c.appendEdits(0, 1, "a")
	c.flushArchive()
	beforeMs, former := c.markTime(), c.Objects
	c.Objects = c.NewObjectStore(2)
	c.restartNodes(slices.Concat(c.getSiteNodes(archiverSiteIndexes[0]), c.getSiteNodes(archiverSiteIndexes[1])))
	c.RunFor(time.Minute)
	c.appendEdits(0, 2, "b")
	c.flushArchive()
	c.Objects = former
	knownbug.ExpectFailure(t, c.checkRestorable(beforeMs))
}

func TestDeletionDuringAnOutageCanBeUndoneAfterAChangeOfTheBucket(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	beforeMs := c.deleteInOutage()
	c.Objects = c.NewObjectStore(2)
	c.restartNodes(slices.Concat(c.getSiteNodes(archiverSiteIndexes[0]), c.getSiteNodes(archiverSiteIndexes[1])))
	c.RunFor(2 * time.Minute)
	require.Empty(t, c.listSpoolHolders())
	knownbug.ExpectFailure(t, c.checkRestorable(beforeMs))
}

func TestUndoRestoresADocumentThatWasEmptyAtThatTime(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	c.createEmptyDocument()
	beforeMs := c.markTime()
	c.appendEdits(0, 1, "a")
	knownbug.ExpectFailure(t, c.checkRestorable(beforeMs))
}

func TestRepeatedRestoreUnderItsOwnPrefixRestoresNoCopy(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	require.Nil(t, c.Submit(c.Nodes()[0], "team/notes", newAppendRequest(newAppend(1, "a"))).Error)
	options := backup.RestoreOptions{Prefixes: []string{"team/"}, AddedPrefix: "team/restored/"}
	for range 2 {
		require.NoError(t, c.newCommandTarget().RestoreArchive(t.Context(), backup.ArchiveSource{Store: c.Objects, TimeMs: history.Latest}, options, &backup.ArchiveOutcome{}))
	}
	var err error
	if c.Submit(c.Nodes()[0], "team/restored/team/restored/team/notes", &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}).Error == nil {
		err = errors.New("the second restore has copied the result of the first")
	}
	knownbug.ExpectFailure(t, err)
}

// checkEditTime returns an error if the edit seq has a later time than the clock of reference.
func (c *cluster) checkEditTime(seq uint64, reference *world.Node) error {
	response := c.submitRead(0, seq-1)
	require.Nil(c.t, response.Error)
	reference.Do(func() {})
	if aheadMs := response.Page.Edits[0].TimeMs - reference.Environment().Clock.WallTime().UnixMilli(); aheadMs > 0 {
		return fmt.Errorf("the time of seq %d is %d ms in the future", seq, aheadMs)
	}
	return nil
}

func TestOwnerWhoseClockIsSecondsFastGivesAnEditTheRightTime(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	for _, node := range c.getSiteNodes(0) {
		node.SetClockOffset(8 * time.Second)
	}
	c.RunFor(time.Minute)
	c.appendEdits(0, 1, "a")
	knownbug.ExpectFailure(t, c.checkEditTime(1, c.getSiteNodes(1)[0]))
}

func TestOwnerThatStartsWithAWrongClockAndReachesOneSiteGivesAnEditTheRightTime(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Minute)
	// Only after a planned stop does a replica serve without an answer of every member.
	for _, node := range c.getSiteNodes(0) {
		isHalted := false
		node.Do(func() { getFabric(node).Halt(func() { isHalted = true }) })
		require.True(t, c.RunUntil(time.Minute, func() bool { return isHalted }))
		node.Crash()
		node.SetClockOffset(24 * time.Hour)
	}
	c.Block(func(from, to *world.Node) bool {
		return c.GetSiteIndex(from)+c.GetSiteIndex(to) == 2 && from.Self.Site != to.Self.Site
	})
	for _, node := range c.getSiteNodes(0) {
		node.Start()
	}
	c.RunFor(10 * time.Second)
	c.moveDocument(0)
	c.appendEdits(0, 2, "b")
	knownbug.ExpectFailure(t, c.checkEditTime(2, c.getSiteNodes(1)[0]))
}

func TestRestoreWithoutClientWindowsAppliesNoEditTwice(t *testing.T) {
	c := newCluster(t)
	request := newRestoreRequest(1, "")
	request.GetRestore().Part = &wire.DocumentPart{Snapshot: &wire.Snapshot{Seq: 1, Data: []byte("A")}}
	require.Nil(t, c.submitRequest(0, request).Error)
	var symptom error
	if c.submitAppend(0, newAppend(1, "a")); len(c.readEdits(0, 0)) > 1 {
		symptom = errors.New("the edit that the snapshot has replaced was applied again")
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestRestoreOfALabelledDocumentFillsAnEmptyOneWithoutALabel(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: secondArea})
	c.createEmptyDocument()
	request := newRestoreRequest(1, "a")
	request.Residency = &wire.Residency{Label: insideLabel, IsRequired: true}
	var symptom error
	if failure := c.submitRequest(0, request).Error; failure != nil {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_RESIDENCY_CONFLICT, failure.Code)
		symptom = errors.New(failure.Message)
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestBacklogOfUploadsDelaysNoEditAtAnArchiver(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	archiverSite := archiverSiteIndexes[0]
	c.appendEdits(archiverSite, 1, "a")
	for _, node := range c.getSiteNodes(archiverSite) {
		node.Downlink = &world.Downlink{BytesPerSecond: 200_000}
	}
	// Each of these edits needs a quarter of a second of the downlink.
	edit, gatewaySite := strings.Repeat("a", 50_000), archiverSite^1
	measureAck := func(clientSeq uint64) time.Duration {
		startedAt := c.Now()
		c.submitAppend(gatewaySite, newAppend(clientSeq, edit))
		return c.Now() - startedAt
	}
	const maxLatency = 600 * time.Millisecond
	require.Less(t, measureAck(2), maxLatency, "without uploads")
	for site := range 2 * sitesPerArea {
		for index := range 16 {
			if !slices.Contains(archiverSiteIndexes, site) {
				request := newAppendRequest(newAppend(1, strings.Repeat("a", 300_000)))
				gateway, id := c.getSiteNodes(site)[0], fmt.Sprint(site, "/", index)
				gateway.Do(func() { getFabric(gateway).Service().Submit(id, request, func(*wire.Response) {}) })
			}
		}
	}
	c.RunFor(5 * time.Second)
	var err error
	if latency := measureAck(3); latency >= maxLatency {
		err = fmt.Errorf("the ack took %v", latency)
	}
	knownbug.ExpectFailure(t, err)
}
