package archive

import (
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/document/duty"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// Up to maxRunningShardCount home shards upload about tombstoneBatchSize tombstones each at a time.
	maxRunningShardCount, tombstoneBatchSize = 16, 8
	tombstoneRetryDelay                      = 5 * time.Second
	deletionMarkPrefix                       = "archive/"
)

// Tombstones uploads the deletions of the home shards that the node owns. Each archive has a mark in the shard, which names the archive's
// ID. So a deletion is repeated until the present archive has it, whatever happens to the document's nodes, the archivers or the bucket.
type Tombstones struct {
	env      *host.Environment
	registry *Registry
	// owned is keyed by the key of a home shard.
	owned map[string]*ownedShard
	// archiveIDs is a copy of host.Environment.ArchiveIDs at the last review.
	archiveIDs   map[string]uint64
	waiting      []*ownedShard
	runningCount int
}

type ownedShard struct {
	replica *replication.Replica
	shard   *directory.Shard
	// No deletion has a position after endPosition.
	endPosition uint64
	// progress is keyed by residency.
	progress map[string]*shardProgress
	// isQueued is set while the shard waits for a step or runs one.
	isQueued   bool
	retryTimer *host.Timer
}

type shardProgress struct {
	// mark may be newer than the logged one, by unsavedCount documents.
	mark         *wire.DeletionMark
	unsavedCount int
	// pendingCount tombstones follow mark, since pendingSince. The next attempt starts at retryAt.
	pendingCount          int
	pendingSince, retryAt time.Duration
}

// HandleOwnershipStart takes a replica that has become the owner of a home shard.
func (t *Tombstones) HandleOwnershipStart(replica *replication.Replica) {
	replica.TryRead(func() {
		owned := &ownedShard{replica: replica, shard: replica.StateMachine().(*directory.Shard), progress: map[string]*shardProgress{}}
		owned.retryTimer, t.owned[replica.Key()] = t.env.Clock.NewTimer(func() { t.queueShard(owned) }), owned
		handleDeletion := func() {
			_, owned.endPosition = replica.AppliedRange()
			t.queueShard(owned)
		}
		if owned.shard.SetDeletionObserver(handleDeletion); owned.shard.RecordCount() > 0 {
			handleDeletion()
		}
	})
}

// HandleOwnershipStop leaves the pending deletions to the next owner.
func (t *Tombstones) HandleOwnershipStop(replica *replication.Replica) {
	if owned := t.owned[replica.Key()]; owned != nil {
		delete(t.owned, replica.Key())
		owned.shard.SetDeletionObserver(nil)
		owned.retryTimer.Stop()
	}
}

func (t *Tombstones) reviewArchiveIDs() {
	if !maps.Equal(t.archiveIDs, t.env.ArchiveIDs) {
		t.archiveIDs = maps.Clone(t.env.ArchiveIDs)
		for _, key := range slices.Sorted(maps.Keys(t.owned)) {
			t.queueShard(t.owned[key])
		}
	}
}

func (t *Tombstones) isCurrent(owned *ownedShard) bool { return t.owned[owned.replica.Key()] == owned }

func (t *Tombstones) queueShard(owned *ownedShard) {
	if !owned.isQueued && owned.endPosition > 0 && len(t.archiveIDs) > 0 && t.isCurrent(owned) {
		owned.isQueued, t.waiting = true, append(t.waiting, owned)
		t.startWaiting()
	}
}

func (t *Tombstones) startWaiting() {
	for ; t.runningCount < maxRunningShardCount && len(t.waiting) > 0; t.runningCount++ {
		next := t.waiting[0]
		t.waiting[0], t.waiting = nil, t.waiting[1:]
		t.env.Admission.Defer(admission.Background, stepCost, func() { t.runStep(next) })
	}
}

// runStep advances the mark of one archive, and then queues the shard again.
func (t *Tombstones) runStep(owned *ownedShard) {
	finish := func() {
		owned.isQueued = false
		t.runningCount--
		t.startWaiting()
	}
	var progress *shardProgress
	var residency string
	var deletions []directory.Deletion
	var lastPosition uint64
	var scanCount int
	if !t.isCurrent(owned) || !owned.replica.TryRead(func() {
		if residency, progress = t.selectArchive(owned); progress != nil {
			deletions, lastPosition, scanCount = owned.shard.ListDeletions(residency, progress.mark.Position, tombstoneBatchSize)
		}
	}) || progress == nil {
		finish()
		return
	}
	if progress.pendingCount == 0 {
		progress.pendingSince = t.env.Clock.Now()
	}
	progress.pendingCount = len(deletions)
	t.uploadDeletions(residency, deletions, func(isStored bool) {
		if isStored {
			progress.mark.Position, progress.pendingCount = lastPosition, 0
			progress.unsavedCount += scanCount + len(deletions)*directory.DeletionScanCount/tombstoneBatchSize
		} else {
			progress.retryAt = t.env.Clock.Now() + tombstoneRetryDelay
		}
		if progress.unsavedCount >= directory.DeletionScanCount && t.isCurrent(owned) && owned.replica.IsInService() {
			progress.unsavedCount = 0
			owned.shard.SaveDeletionMark(progress.mark, &t.env.ClusterVersion)
		}
		finish()
		t.queueShard(owned)
	})
}

// selectArchive returns an archive whose mark can advance now, or a nil progress.
func (t *Tombstones) selectArchive(owned *ownedShard) (string, *shardProgress) {
	now := t.env.Clock.Now()
	for _, residency := range listResidencies(t.archiveIDs) {
		progress, archiveID := owned.progress[residency], t.archiveIDs[residency]
		if progress == nil || progress.mark.ArchiveId != archiveID {
			progress = &shardProgress{mark: owned.shard.FindDeletionMark(deletionMarkPrefix + residency)}
			if owned.progress[residency] = progress; progress.mark.GetArchiveId() != archiveID {
				progress.mark = &wire.DeletionMark{Name: deletionMarkPrefix + residency, ArchiveId: archiveID}
			}
		}
		switch {
		case progress.mark.Position >= owned.endPosition:
		case now < progress.retryAt:
			owned.retryTimer.RunWithin(progress.retryAt - now)
		case progress.pendingCount > 0 && t.registry.getSet(residency).isBlocked():
			owned.retryTimer.RunWithin(tombstoneRetryDelay)
		default:
			return residency, progress
		}
	}
	return "", nil
}

func (t *Tombstones) uploadDeletions(residency string, deletions []directory.Deletion, done func(isStored bool)) {
	archivers := t.registry.getSet(residency)
	if len(deletions) > 0 && archivers.isBlocked() {
		done(false)
		return
	}
	areAllStored := true
	host.RunForEach(deletions, func(deletion directory.Deletion, finish func()) {
		call := archivers.newCall(deletion.Summary.DocumentId)
		call.Name, call.Object = object.NewTombstoneName(deletion.Configuration), &wire.ArchiveObject{OwnerSite: t.env.Self.Site, Residency: residency}
		if deletion.Configuration.Deletion == nil {
			// The summary's seq may be behind the document's, but is never ahead of it.
			call.Name.TimeMs, call.Name.LastSeq = deletion.Summary.UpdatedMs, deletion.Summary.Seq
		}
		archivers.uploadObject(call, func(isStored bool) {
			areAllStored = areAllStored && isStored
			finish()
		})
	}, func() { done(areAllStored) })
}

// addPending counts the tombstones that each shard has found so far.
func (t *Tombstones) addPending(statistics *duty.Statistics) {
	for _, owned := range t.owned {
		for residency, progress := range owned.progress {
			if progress.pendingCount > 0 && t.archiveIDs[residency] != 0 {
				statistics.DocumentCount += progress.pendingCount
				statistics.MaxAge = max(statistics.MaxAge, t.env.Clock.Now()-progress.pendingSince)
			}
		}
	}
}
