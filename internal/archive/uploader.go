package archive

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/document/duty"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// maxPendingBytes of changes are uploaded before the interval ends.
	maxPendingBytes = 256 << 10
	// An object ends with the entry or the value that reaches maxObjectBytes. Reading that is one step of the event loop.
	maxObjectBytes     = 1 << 20
	entryOverheadBytes = 128
	// maxUploadCount bounds the documents whose uploads are in progress. Backfill starts only below maxBackfillCount.
	// Uploads that requests wait for have maxUploadCount slots of their own.
	maxUploadCount, maxBackfillCount = 32, 8
	stepCost                         = 100 * time.Microsecond
	// The log after the snapshot is uploaded again after minRewriteCount segments and one for each rewriteBytes of the
	// document, so that a read needs few objects however slowly the document has grown.
	minRewriteCount, rewriteBytes = 256, 128 << 10
)

// Uploader does the archive's duty for the documents that the node owns.
type Uploader struct {
	env        *host.Environment
	duties     *duty.Scheduler
	registry   *Registry
	statistics *Statistics
	// minRewriteCount is Config.MinRewriteCount.
	minRewriteCount uint64

	// An upload joins waitingAwaited without leaving its first queue.
	waiting, waitingBackfill, waitingAwaited []*waitingUpload
	runningCount, runningAwaitedCount        int
	// holdCounts has the number of deletions for which each replica refuses changes.
	holdCounts map[*replication.Replica]int
	// spoolRuns has an element only for replicas in holdCounts.
	spoolRuns map[*replication.Replica]*spoolRun
	spool     *spool
}

type waitingUpload struct {
	task      duty.SuspendedTask
	archiveID uint64
	done      func(*wire.DutyMark)
	isStarted bool
}

// GetPolicy implements duty.Worker.
func (u *Uploader) GetPolicy(residency string) duty.Policy {
	archivers := u.registry.getSet(residency)
	return duty.Policy{
		Interval: archivers.interval, MaxBytes: maxPendingBytes, IsBlocked: archivers.isBlocked(), BlockedSince: archivers.downSince,
		RefusesBackfill: archivers.refusesBackfill(),
	}
}

func (u *Uploader) getArchivers(replica *replication.Replica) *archiverSet {
	return u.registry.getSet(replica.Configuration().Residency)
}

// Run implements duty.Worker.
func (u *Uploader) Run(task duty.Task, done func(*wire.DutyMark)) {
	next := &waitingUpload{task: task.Suspend(), archiveID: u.getArchivers(task.Replica).getArchiveID(), done: done}
	if task.IsBackfill {
		u.waitingBackfill = append(u.waitingBackfill, next)
	} else {
		u.waiting = append(u.waiting, next)
	}
	task.NotifyWhenAwaited(func() {
		u.waitingAwaited = append(u.waitingAwaited, next)
		u.startWaiting()
	})
	u.startWaiting()
}

func (u *Uploader) startWaiting() {
	u.startUploads(&u.waitingAwaited, &u.runningAwaitedCount, maxUploadCount)
	u.startUploads(&u.waiting, &u.runningCount, maxUploadCount)
	u.startUploads(&u.waitingBackfill, &u.runningCount, maxBackfillCount)
}

func (u *Uploader) startUploads(queue *[]*waitingUpload, runningCount *int, maxRunningCount int) {
	for *runningCount < maxRunningCount && len(*queue) > 0 {
		next := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		if next.isStarted {
			continue
		}
		next.isStarted = true
		task, isOwned := next.task.Resume()
		if !isOwned {
			u.env.Clock.Schedule(0, func() { next.done(nil) })
			continue
		}
		*runningCount++
		started := &upload{
			Task: task, uploader: u, archivers: u.getArchivers(task.Replica), archiveID: next.archiveID, term: task.Replica.Term(),
			runningCount: runningCount, done: next.done,
		}
		started.scheduleStep(started.start)
	}
}

func (u *Uploader) newCall(replica *replication.Replica, kind wire.ObjectKind) *wire.ArchiveCall {
	historyID, generation := replica.History()
	call := u.getArchivers(replica).newCall(location.DocumentID(replica.Key()))
	call.Object = &wire.ArchiveObject{OwnerSite: u.env.Self.Site, Residency: call.Residency, OwnerTerm: replica.Term()}
	call.Name = &wire.ObjectName{Kind: kind, Generation: generation, HistoryId: historyID}
	return call
}

// readSegment returns the next segment of the log from firstIndex to lastIndex.
func (u *Uploader) readSegment(replica *replication.Replica, split *document.Split, firstIndex, lastIndex uint64) *wire.ArchiveCall {
	call, sizeBytes := u.newCall(replica, wire.ObjectKind_OBJECT_KIND_SEGMENT), 0
	name := call.Name
	name.FirstIndex, name.LastIndex = firstIndex, lastIndex
	replica.ScanCommands(firstIndex, func(entry *wire.Entry) bool {
		if entry.Index > lastIndex || sizeBytes >= maxObjectBytes {
			name.LastIndex = min(lastIndex, entry.Index-1)
			return false
		}
		call.Object.Entries, sizeBytes = append(call.Object.Entries, entry), sizeBytes+len(entry.Data)+entryOverheadBytes
		return true
	})
	if len(call.Object.Entries) == 0 {
		name.PreviousSeq, name.LastSeq, name.TimeMs = split.Seq(), split.Seq(), u.env.Clock.AgreedTime().UnixMilli()
	}
	return call
}

// upload is one task. It exports the values if a base is due, uploads the segments up to the end of that export, and then
// the base. So every base in the archive has its segments.
type upload struct {
	duty.Task
	uploader        *Uploader
	archivers       *archiverSet
	archiveID, term uint64
	// runningCount is the count of the uploader that includes this upload.
	runningCount *int
	done         func(*wire.DutyMark)
	// isSpooled sends the objects to the spools of the document's nodes instead of an archiver.
	isSpooled bool

	historyID uint64
	progress  *wire.ArchiveProgress
	nextIndex uint64
	export    *replication.Export
	base      *wire.ArchiveCall
	// mark is nil until the export has ended.
	mark *wire.DutyMark
}

// scheduleStep runs step at the pace of background work, or of reads if a request waits for it, as for every spooled upload.
// It ends a task that can no longer succeed.
func (p *upload) scheduleStep(step func()) {
	class := admission.Background
	if p.isSpooled || p.IsAwaited() {
		class, p.IsBackfill = admission.Read, false
	}
	p.uploader.env.Admission.Defer(class, stepCost, func() {
		historyID, _ := p.Replica.History()
		isCurrent := p.Replica.IsOwner() && p.Replica.Term() == p.term && (p.historyID == 0 || p.historyID == historyID) && !p.Split.IsRestoring()
		isRefused := p.archivers.isDown && !p.isSpooled || p.IsBackfill && p.archivers.refusesBackfill()
		if !isCurrent || isRefused || p.archivers.getArchiveID() != p.archiveID || !p.Replica.TryRead(step) {
			p.finish(nil)
		}
	})
}

func (p *upload) finish(mark *wire.DutyMark) {
	if p.export != nil {
		p.export.Close()
	}
	*p.runningCount--
	p.uploader.startWaiting()
	p.done(mark)
}

func (p *upload) sendObject(call *wire.ArchiveCall, next func()) {
	handleResult := func(isStored bool) {
		if isStored {
			next()
		} else {
			p.finish(nil)
		}
	}
	if p.isSpooled {
		p.uploader.spool.storeCopies(call, p.Replica.Record(), handleResult)
		return
	}
	// A large document would never finish if any of its objects could be refused.
	call.ArchiveId, call.IsBackfill, p.IsBackfill = p.archiveID, p.IsBackfill, false
	call.IsAwaited = p.IsAwaited()
	p.archivers.uploadObject(call, handleResult)
}

func (p *upload) start() {
	if needsBase := p.plan(); !needsBase {
		p.setMark()
		p.sendSegments()
		return
	}
	p.export, p.base = p.Replica.NewExport(0), p.uploader.newCall(p.Replica, wire.ObjectKind_OBJECT_KIND_BASE)
	_, p.base.Name.FirstIndex = p.Replica.AppliedRange()
	p.sendValues()
}

// plan sets the first index to upload.
func (p *upload) plan() (needsBase bool) {
	previous, split := p.Previous, p.Split
	firstIndex, _ := p.Split.Content().GetLogRange()
	historyID, generation := p.Replica.History()
	p.historyID, p.progress, p.nextIndex = historyID, &wire.ArchiveProgress{}, firstIndex
	if previous.HistoryId != historyID {
		if previous.HistoryId != 0 {
			p.progress.Ancestors = append(slices.Clone(previous.Archive.Ancestors), &wire.Ancestor{HistoryId: previous.HistoryId, LastIndex: previous.Index})
		}
		return generation > 0 || split.WasRestored() || split.SnapshotIndex() != 0
	}
	p.progress = previous.Archive.CloneVT()
	isCompacted := split.SnapshotIndex() > p.progress.BaseIndex
	switch {
	case previous.Index+1 < firstIndex:
		p.uploader.statistics.GapCount++
		p.uploader.env.Logger.Error("the history of a document has a gap, because a snapshot had to free the disk space of edits that the archive lacked",
			"document", location.DocumentID(p.Replica.Key()), "after_seq", p.progress.Seq)
		return true
	case uint64(p.progress.SegmentCount) >= cmp.Or(p.uploader.minRewriteCount, minRewriteCount)+split.SizeBytes()/rewriteBytes:
		// The log may have lost replaced snapshots, so the objects that have those must stay in use.
		p.progress.SegmentCount, p.nextIndex = 0, min(previous.Index, max(firstIndex-1, split.SnapshotIndex()))+1
		return isCompacted
	default:
		p.nextIndex = previous.Index + 1
		// What a snapshot replaces expires only behind a base. Those of a busy document must not outweigh its log.
		isBusy := !p.IsClosing && split.CountBytesAfter(previous) >= maxPendingBytes
		return isCompacted && (!isBusy || p.Split.NewMark(wire.Duty_DUTY_ARCHIVE).LoggedBytes >= p.progress.NextBaseBytes)
	}
}

func (p *upload) setMark() {
	p.mark = p.Split.NewMark(wire.Duty_DUTY_ARCHIVE)
	p.mark.Archive, p.mark.ArchiveId, p.progress.Seq = p.progress, p.archiveID, p.Split.Seq()
}

func (p *upload) sendValues() {
	values, isComplete := p.export.ReadValues(maxObjectBytes)
	name := p.base.Name
	if !isComplete {
		call := p.uploader.newCall(p.Replica, wire.ObjectKind_OBJECT_KIND_VALUES)
		call.Name.LastIndex, call.Name.UploadId, call.Object.Values = name.FirstIndex, p.uploader.env.NewID(), values
		p.base.Object.EarlierValues = append(p.base.Object.EarlierValues, call.Name)
		p.sendObject(call, func() { p.scheduleStep(p.sendValues) })
		return
	}
	p.export.Close()
	p.export, p.base.Object.Values = nil, values
	p.setMark()
	// The expiry keeps the objects from FirstIndex on, which must include those of the values.
	name.FirstIndex = max(object.FirstLogIndex, min(name.FirstIndex, p.Split.GetFirstNeededIndex()))
	name.LastIndex, name.LastSeq, name.TimeMs = p.mark.Index, p.Split.Seq(), p.Split.TimeMs()
	if name.Generation > 0 && p.progress.BaseIndex == 0 {
		name.TimeMs = max(name.TimeMs, p.mark.PendingSinceMs) // Nothing proves that the previous history had ended before now.
	}
	baseBytes := p.base.SizeVT() + maxObjectBytes*len(p.base.Object.EarlierValues)
	p.progress.BaseIndex, p.progress.NextBaseBytes = p.mark.Index, p.mark.LoggedBytes+uint64(baseBytes)
	p.sendSegments()
}

func (p *upload) sendSegments() {
	if firstIndex, _ := p.Split.Content().GetLogRange(); p.nextIndex < firstIndex {
		p.finish(nil) // A snapshot has truncated the log meanwhile, so the next task needs a base.
		return
	}
	call := p.uploader.readSegment(p.Replica, p.Split, p.nextIndex, p.mark.Index)
	p.nextIndex, call.Object.Ancestors = call.Name.LastIndex+1, p.progress.Ancestors
	p.progress.SegmentCount++
	p.sendObject(call, func() {
		switch {
		case p.nextIndex <= p.mark.Index:
			p.scheduleStep(p.sendSegments)
		case p.base != nil:
			p.sendObject(p.base, func() { p.finish(p.mark) })
		default:
			p.finish(p.mark)
		}
	})
}
