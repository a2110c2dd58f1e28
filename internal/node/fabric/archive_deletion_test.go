package fabric_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/operations"
	"github.com/bivane/fabric/internal/operations/backup"
	"github.com/bivane/fabric/internal/serving/service"
)

// submitUntilFinal repeats the request that build returns after each retryable error.
func (c *cluster) submitUntilFinal(node *world.Node, id string, build func() *wire.Request, done func(*wire.Response)) {
	getFabric(node).Service().Submit(id, build(), func(response *wire.Response) {
		if response.Error.IsRetryable() {
			node.Environment().Clock.Schedule(100*time.Millisecond, func() { c.submitUntilFinal(node, id, build, done) })
		} else {
			done(response)
		}
	})
}

// listLowerHalfIDs returns count IDs in the lower half of the ring, which a site's first node owns.
func listLowerHalfIDs(count int) (ids []string) {
	for index := 0; len(ids) < count; index++ {
		if id := fmt.Sprint(index); location.Position(location.DocumentKey(id)) < 1<<63 {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestConcurrentDeletionsWaitForASlowArchive(t *testing.T) {
	const documentCount = 200
	c, edit := newSlowlyArchivingCluster(t), strings.Repeat("a", 200_000)
	gateway, ids := c.getSiteNodes(0)[0], listLowerHalfIDs(documentCount)
	for _, id := range ids {
		require.Nil(t, c.Submit(gateway, id, newAppendRequest(newAppend(1, edit))).Error)
	}
	beforeMs, deletedCount := c.markTime(), 0
	c.Objects.Faults = world.ObjectFaults{Slow: 1, MaxDelay: 3 * time.Second}
	gateway.Do(func() {
		for _, id := range ids {
			c.submitUntilFinal(gateway, id, newDeleteRequest, func(*wire.Response) { deletedCount++ })
		}
	})
	require.True(t, c.RunUntil(2*time.Minute, func() bool { return deletedCount == documentCount }))
	c.RunFor(20 * time.Second)
	for _, id := range ids {
		listing, err := history.ListDocument(c.Objects, getFabric(gateway).Membership().ClusterID(), id)
		require.NoError(t, err)
		_, err = listing.ReadState(beforeMs)
		require.NoError(t, err, id)
	}
}

func TestDeletionDoesNotWaitForTheUploadsOfOtherDocuments(t *testing.T) {
	const documentCount = 1000
	t.Parallel()
	config := archive.Config{Interval: 10 * time.Second, HistoryRetention: longRetention, DeletedRetention: longRetention}
	c := startSites(&cluster{t: t, archiveConfig: config}, 2*sitesPerArea, farRTT)
	gateway, ids, acknowledgedCount := c.getSiteNodes(0)[0], listLowerHalfIDs(documentCount+1), 0
	gateway.Do(func() {
		for _, id := range ids[:documentCount] {
			c.submitUntilFinal(gateway, id, func() *wire.Request { return newAppendRequest(newAppend(1, "a")) }, func(*wire.Response) { acknowledgedCount++ })
		}
	})
	require.True(t, c.RunUntil(config.Interval, func() bool { return acknowledgedCount == documentCount }))
	// The uploads become due together, and take about 30 s.
	c.Objects.Faults = world.ObjectFaults{Slow: 1, MaxDelay: 2 * time.Second}
	c.RunFor(config.Interval)
	require.Nil(t, c.Submit(gateway, ids[documentCount-1], newDeleteRequest()).Error, "a document whose upload is queued")
	require.Nil(t, c.Submit(gateway, ids[documentCount], newAppendRequest(newAppend(1, "a"))).Error)
	require.Nil(t, c.Submit(gateway, ids[documentCount], newDeleteRequest()).Error, "a document whose upload is not due")
}

func TestConcurrentDeletionsLeaveTheArchiverMemoryForReads(t *testing.T) {
	const documentCount, capacityBytes = 40, 12 << 20
	c, edit := newSlowlyArchivingCluster(t), strings.Repeat("a", 200_000)
	gateway, ids, deletedCount := c.getSiteNodes(0)[0], listLowerHalfIDs(documentCount), 0
	for _, id := range ids {
		require.Nil(t, c.Submit(gateway, id, newAppendRequest(newAppend(1, edit))).Error)
	}
	for _, node := range c.Nodes() {
		node.Environment().Admission.SetMemory(capacityBytes, 0)
	}
	c.Objects.Faults = world.ObjectFaults{Slow: 1, MaxDelay: 3 * time.Second}
	gateway.Do(func() {
		for _, id := range ids {
			c.submitUntilFinal(gateway, id, newDeleteRequest, func(*wire.Response) { deletedCount++ })
		}
	})
	minFreeBytes := capacityBytes
	require.True(t, c.RunUntil(time.Minute, func() bool {
		for _, node := range c.Nodes() {
			minFreeBytes = min(minFreeBytes, node.Environment().Admission.GetFreeBytes(admission.Read))
		}
		return deletedCount == documentCount
	}))
	require.Less(t, minFreeBytes, capacityBytes/4, "the uploads must reach their limit")
	require.Greater(t, minFreeBytes, capacityBytes/16)
}

func TestDeletionOfABusyDocumentArchivesEveryAcknowledgedEdit(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	c.appendEdits(0, 1, "a")
	c.Objects.Faults = world.ObjectFaults{Slow: 1, MaxDelay: time.Second}
	gateway, expected, lastAckMs := c.getSiteNodes(0)[0], []string{"a"}, int64(0)
	var appendNext func()
	appendNext = func() {
		c.submitUntilFinal(gateway, documentID, func() *wire.Request { return newAppendRequest(newAppend(uint64(len(expected))+1, "a")) }, func(response *wire.Response) {
			if response.Error == nil {
				expected, lastAckMs = append(expected, "a"), gateway.Environment().Clock.WallTime().UnixMilli()-1
				appendNext()
			}
		})
	}
	gateway.Do(appendNext)
	require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
	c.RunFor(10 * time.Second)
	require.Greater(t, len(expected), 2)
	c.requireRestored(lastAckMs, expected...)
}

func TestRepeatedDeletionOfABusyDocumentSucceedsWhenUploadsOutlastARequest(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	c.appendEdits(0, 1, "a")
	c.Objects.Faults = world.ObjectFaults{Slow: 1, MinDelay: 5 * time.Second, MaxDelay: 5 * time.Second}
	gateway, expected, lastAckMs := c.getSiteNodes(0)[0], []string{"a"}, int64(0)
	var appendNext func()
	appendNext = func() {
		c.submitUntilFinal(gateway, documentID, func() *wire.Request { return newAppendRequest(newAppend(uint64(len(expected))+1, "a")) }, func(response *wire.Response) {
			if response.Error == nil {
				expected, lastAckMs = append(expected, "a"), gateway.Environment().Clock.WallTime().UnixMilli()-1
				gateway.Environment().Clock.Schedule(100*time.Millisecond, appendNext)
			}
		})
	}
	gateway.Do(appendNext)
	require.True(t, c.submitRequest(0, newDeleteRequest()).Error.IsRetryable())
	editCount := len(expected)
	require.True(t, c.RunUntil(10*time.Second, func() bool { return len(expected) > editCount+1 }), "edits resume unless the deletion is repeated")

	var deleted *wire.Response
	gateway.Do(func() {
		c.submitUntilFinal(gateway, documentID, newDeleteRequest, func(response *wire.Response) { deleted = response })
	})
	require.True(t, c.RunUntil(30*time.Second, func() bool { return deleted != nil }))
	require.Nil(t, deleted.Error)
	c.requireRestored(lastAckMs, expected...)
}

func TestDeletedHistoryThatWasNeverUploadedIsRestorable(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	c.createEmptyDocument()
	c.flushArchive()
	c.writeCopy("AB")
	beforeMs := c.markTime()
	require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
	c.RunFor(10 * time.Second)
	c.requireRestored(beforeMs, "AB", "c")
}

// deleteInOutage returns a time at which the document had an edit that the archive lacks.
func (c *cluster) deleteInOutage() int64 {
	c.appendEdits(0, 1, "a")
	c.flushArchive()
	c.Objects.Faults.Lost = 1
	c.appendEdits(0, 2, "b")
	beforeMs := c.markTime()
	require.Nil(c.t, c.submitRequest(0, newDeleteRequest()).Error)
	c.RunFor(5 * time.Second)
	return beforeMs
}

func TestTombstoneNamesTheLastChangeAfterTheLossOfEverySpool(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	beforeMs := c.deleteInOutage()
	for _, node := range c.listSpoolHolders() {
		node.Crash()
	}
	c.Objects.Faults.Lost = 0
	c.RunFor(30 * time.Second)
	require.Contains(t, strings.Join(startCluster(t).restoreArchive(c.Objects, beforeMs, ""), ""), "deleted at seq 2, before the upload of its last changes")
}

func TestTombstoneReachesAnArchiveThatWasOffAndEachLaterBucket(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	c.appendEdits(0, 1, "a")
	c.flushArchive()
	config, first := c.archiveConfig, c.Objects
	restartArchivers := func() {
		for _, siteIndex := range archiverSiteIndexes {
			c.restartNodes(c.getSiteNodes(siteIndex))
		}
		c.RunFor(10 * time.Second)
	}
	c.archiveConfig.Interval = 0
	restartArchivers()
	require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
	c.RunFor(5 * time.Second)
	c.archiveConfig = config
	for _, store := range []*world.ObjectStore{c.NewObjectStore(2), first} {
		c.Objects = store
		restartArchivers()
		require.Equal(t, 1, c.countObjects(".tombstone"))
	}
}

func TestDeletionBeforeAnUpgradeReachesTheFeedAndTheArchive(t *testing.T) {
	t.Parallel()
	c := startSites(&cluster{t: t, archiveConfig: newArchiveConfig(longRetention), startsUnfinalized: true}, 2*sitesPerArea, farRTT)
	c.appendEdits(0, 1, "a")
	require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
	require.NoError(t, runOperation(c, func(manager *operations.Manager, done func(error)) { manager.FinalizeUpgrade(done) }))
	c.RunFor(20 * time.Second)
	response := c.Submit(c.Nodes()[0], "", &wire.Request{Operation: &wire.Request_ReadChanges{ReadChanges: &wire.ReadChanges{}}})
	require.Nil(t, response.Error)
	changes := response.SummaryPage.Summaries
	require.Len(t, changes, 1)
	require.True(t, changes[0].Deleted)
	outcome := &backup.ArchiveOutcome{}
	require.NoError(t, startCluster(t).newCommandTarget().RestoreArchive(t.Context(), backup.ArchiveSource{Store: c.Objects, TimeMs: history.Latest}, backup.RestoreOptions{}, outcome))
	require.EqualValues(t, 1, outcome.DeletedCount.Load())
}

func TestTombstonesThatTheFormerReleaseHasQueuedAreUploaded(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	node := c.Nodes()[0]
	node.Do(func() {
		for index := range 20 {
			// The first ones are of a label without an archive.
			name := &wire.ObjectName{Kind: wire.ObjectKind_OBJECT_KIND_TOMBSTONE, TimeMs: 1, Residency: "gone"}
			node.Environment().Disk.Set(disk.TableUnarchivedTombstone.Key(location.DocumentKey(fmt.Sprint(index))), disk.Encode(name))
		}
		name := &wire.ObjectName{Kind: wire.ObjectKind_OBJECT_KIND_TOMBSTONE, TimeMs: 1}
		node.Environment().Disk.Set(disk.TableUnarchivedTombstone.Key(location.DocumentKey(documentID)), disk.Encode(name))
	})
	c.appendEdits(0, 1, "a") // It syncs the store.
	c.RunFor(time.Second)
	c.restartNodes([]*world.Node{node})
	c.RunFor(30 * time.Second)
	require.Equal(t, 1, c.countObjects(".tombstone"))
}

func TestDeletionJustAfterAnOutageUploadsFirst(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	c.openSession(0, service.OpenOptions{Editor: true})
	c.Objects.Faults.Lost = 1
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Minute)
	beforeMs := c.markTime()
	c.Objects.Faults.Lost = 0
	require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
	c.requireRestored(beforeMs, "a")
}

func TestFollowerWithASlowClockDoesNotBackdateADeletion(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	c.appendEdits(0, 1, "a")
	for _, node := range c.listHolders() {
		if node != c.findLastOwner() {
			node.SetClockOffset(-8 * time.Second)
		}
	}
	c.RunFor(10 * time.Second)
	c.appendEdits(0, 2, "b")
	beforeMs := c.markTime()
	require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
	c.RunFor(10 * time.Second)
	c.requireRestored(beforeMs, "a", "b")

	// Release 0.4.0 has left such tombstones.
	name := &wire.ObjectName{Kind: wire.ObjectKind_OBJECT_KIND_TOMBSTONE, TimeMs: beforeMs - 8000}
	key := object.FormatDocumentPrefix(getFabric(c.Nodes()[0]).Membership().ClusterID(), documentID) + object.FormatName(name)
	require.NoError(t, c.Objects.PutObject(key, object.Encode(key, &wire.ArchiveObject{})))
	next := startCluster(t)
	require.Empty(t, next.restoreArchive(c.Objects, beforeMs, ""))
	require.Equal(t, []string{"a", "b"}, next.readEdits(0, 0))
}

func TestRestoredDeletionKeepsItsResidency(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: secondArea, archiveConfig: newArchiveConfig(longRetention)})
	inside := c.NewObjectStore(2)
	c.archiveConfig.ResidencyStores = map[string]host.ObjectStore{insideLabel: inside}
	c.restartNodes(c.getSiteNodes(7))
	c.createResident()
	require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
	c.RunFor(10 * time.Second)

	next := startSites(&cluster{t: t, labelledSiteIndexes: secondArea, seed: 2}, 2*sitesPerArea, farRTT)
	require.Empty(t, next.restoreArchive(inside, history.Latest, ""))
	require.Equal(t, insideLabel, next.listHomeShard()[0].Record.Configuration.Residency)
}

func (c *cluster) listSpoolHolders() (holders []*world.Node) {
	start, end := disk.TableSpooledObject.Bounds()
	for _, node := range c.Nodes() {
		node.Disk.Written().Scan(start, end, func(_, _ []byte) bool {
			holders = append(holders, node)
			return false
		})
	}
	return holders
}

func (c *cluster) setDisksLow(isLow bool) {
	for _, node := range c.Nodes() {
		node.Do(func() { getFabric(node).SetDiskLow(isLow) })
	}
}

func TestDeletionDuringAnOutageOutlastsTheLossOfTheOwner(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	beforeMs := c.deleteInOutage()
	require.Len(t, c.listSpoolHolders(), 2)
	for _, node := range c.getSiteNodes(0) {
		node.Crash()
	}
	c.Objects.Faults.Lost = 0
	c.RunFor(30 * time.Second)
	next := startCluster(t)
	require.Empty(t, next.restoreArchive(c.Objects, beforeMs, ""))
	require.Equal(t, []string{"a", "b"}, next.readEdits(0, 0))
}

func TestDeletionDuringAnOutageOfTheArchiveCanBeUndone(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	beforeMs := c.deleteInOutage()
	require.Empty(t, c.listHolders())
	for _, node := range c.listSpoolHolders() {
		node.CutPower()
		node.Start()
	}
	c.RunFor(time.Minute)
	c.Objects.Faults.Lost = 0
	c.RunFor(30 * time.Second)
	c.requireRestored(beforeMs, "a", "b")
	require.Empty(t, c.listSpoolHolders())
}

func TestBusyCopyThatIsDeletedDuringAnOutageKeepsEveryAcknowledgedEdit(t *testing.T) {
	c, snapshot := newSlowlyArchivingCluster(t), strings.Repeat("S", 3<<20)
	c.Objects.Faults.Lost = 1
	c.writeCopy(snapshot)
	gateway, expected, lastAckMs := c.getSiteNodes(0)[0], []string{snapshot, "c"}, int64(0)
	build := func() *wire.Request {
		return newAppendRequest(&wire.Append{ClientId: "typist", FirstClientSeq: uint64(len(expected)) - 1, Edits: [][]byte{[]byte("a")}})
	}
	var appendNext func()
	appendNext = func() {
		c.submitUntilFinal(gateway, documentID, build, func(response *wire.Response) {
			if response.Error == nil {
				expected, lastAckMs = append(expected, "a"), gateway.Environment().Clock.WallTime().UnixMilli()-1
				appendNext()
			}
		})
	}
	gateway.Do(appendNext)
	require.True(t, c.RunUntil(time.Minute, func() bool { return len(expected) > 3 }))
	require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
	c.Objects.Faults.Lost = 0
	c.RunFor(30 * time.Second)
	c.requireRestored(lastAckMs, expected...)
}

func TestLowDiskFreesTheSpoolDuringALongOutage(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	c.deleteInOutage()
	c.setDisksLow(true)
	c.RunFor(time.Minute)
	require.NotEmpty(t, c.listSpoolHolders())
	c.RunFor(longOutage)
	require.Empty(t, c.listSpoolHolders())
}
