package archive

import (
	"cmp"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/document/duty"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	// deletionUploadDeadline is the age of a request until which it waits for an upload. It leaves time for the commit.
	deletionUploadDeadline = timeouts.RequestDeadline - time.Second
	deletionRetryDelay     = 250 * time.Millisecond
	// deletionHoldExtension is how long changes stay refused after a deletion has timed out. A repetition within it continues the hold,
	// without which edits would overtake every upload to a slow bucket.
	deletionHoldExtension = 5 * time.Second
)

// deletionUpload is one attempt of a deletion, while it waits for the archive.
type deletionUpload struct {
	*Uploader
	replica *replication.Replica
	split   *document.Split
	term    uint64
	// deadline is pending until done has been called.
	deadline *host.Timer
	done     func(*wire.Error)
	// isOutageCurrent is set once the attempt has had the archivers probed.
	isHolding, isOutageCurrent bool
}

// spoolRun is what the attempts of a deletion have written to the spools.
type spoolRun struct {
	// mark covers the changes that the spools have synced, or is nil.
	mark      *wire.DutyMark
	isRunning bool
}

// PrepareDeletion calls done with nil once the archive has every change of split, so that an operator can undo a mistake. done must propose
// the deletion in the same event. In an outage of the archive it waits only until the spools of the document's nodes have those changes.
// elapsed is the request's age. If the upload outlasts the request, done gets a retryable error, and the upload continues.
func (u *Uploader) PrepareDeletion(replica *replication.Replica, split *document.Split, elapsed time.Duration, done func(*wire.Error)) {
	d := &deletionUpload{Uploader: u, replica: replica, split: split, term: replica.Term(), done: done}
	d.deadline = u.env.Clock.AfterFunc(max(0, deletionUploadDeadline-elapsed), func() {
		if d.canProceed() {
			d.finish(nil)
		} else {
			u.holdCounts[replica]++
			u.env.Clock.Schedule(deletionHoldExtension, func() { u.releaseHold(replica) })
			d.finish(wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document is not deleted yet, because its last changes are being uploaded to the archive"))
		}
	})
	if u.holdCounts[replica] > 0 {
		d.startHold()
	}
	d.runStep()
}

// CheckChange returns a retryable error while a deletion waits for the last upload of replica.
func (u *Uploader) CheckChange(replica *replication.Replica) *wire.Error {
	if u.holdCounts[replica] == 0 {
		return nil
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document is being deleted")
}

func (d *deletionUpload) canProceed() bool {
	mark := d.duties.FindMark(d.replica, wire.Duty_DUTY_ARCHIVE)
	if mark == nil || d.split.IsRestoring() || d.isInOutage() && !d.env.ClusterVersion.IsAtLeast(version.Cluster6) {
		return true
	}
	run := d.spoolRuns[d.replica]
	return (d.split.IsCovered(mark) || run != nil && run.mark != nil && d.split.IsCovered(run.mark)) && d.split.IsIdle()
}

func (d *deletionUpload) isInOutage() bool {
	return d.isOutageCurrent && d.getArchivers(d.replica).isBlocked()
}

// spoolChanges continues after what the spools have from earlier attempts, so that a repeated deletion makes progress.
func (d *deletionUpload) spoolChanges() {
	if !d.deadline.IsPending() {
		return
	}
	run, previous := d.spoolRuns[d.replica], d.duties.FindMark(d.replica, wire.Duty_DUTY_ARCHIVE)
	if run == nil {
		run = &spoolRun{}
		d.spoolRuns[d.replica] = run
	}
	if run.isRunning || previous == nil || d.split.IsCovered(cmp.Or(run.mark, previous)) {
		d.env.Clock.Schedule(deletionRetryDelay, d.runStep)
		return
	}
	archivers := d.getArchivers(d.replica)
	started := &upload{
		Task:     duty.Task{Replica: d.replica, Split: d.split, Previous: cmp.Or(run.mark, previous)},
		uploader: d.Uploader, archivers: archivers, archiveID: archivers.getArchiveID(), term: d.term, isSpooled: true,
		runningCount: &d.runningAwaitedCount,
		done: func(mark *wire.DutyMark) {
			run.mark, run.isRunning = cmp.Or(mark, run.mark), false
			d.handleUpload(mark)
		},
	}
	run.isRunning = true
	d.runningAwaitedCount++
	started.scheduleStep(started.start)
}

func (d *deletionUpload) runStep() {
	switch {
	case !d.deadline.IsPending():
	case d.replica.Term() != d.term || !d.replica.IsInService():
		d.finish(replication.NewRedirect().Error)
	case d.canProceed():
		d.finish(nil)
	case d.isInOutage():
		d.startHold()
		d.split.AwaitAccepted(func(bool) { d.spoolChanges() })
	case d.getArchivers(d.replica).isBlocked():
		d.getArchivers(d.replica).confirmOutage(func() {
			d.isOutageCurrent = true
			d.runStep()
		})
	default:
		d.split.AwaitAccepted(func(bool) { d.duties.RunNow(d.replica, wire.Duty_DUTY_ARCHIVE, d.handleUpload) })
	}
}

// handleUpload refuses further changes if some have overtaken an upload. The next upload has only those, and so is short.
func (d *deletionUpload) handleUpload(mark *wire.DutyMark) {
	if mark == nil {
		d.env.Clock.Schedule(deletionRetryDelay, d.runStep)
		return
	}
	d.startHold()
	d.env.Clock.Schedule(0, d.runStep)
}

func (d *deletionUpload) startHold() {
	if d.deadline.IsPending() && !d.isHolding {
		d.isHolding = true
		d.holdCounts[d.replica]++
	}
}

func (u *Uploader) releaseHold(replica *replication.Replica) {
	if u.holdCounts[replica]--; u.holdCounts[replica] == 0 {
		delete(u.holdCounts, replica)
		delete(u.spoolRuns, replica)
	}
}

func (d *deletionUpload) finish(failure *wire.Error) {
	if d.deadline.Stop(); d.isHolding {
		d.releaseHold(d.replica)
	}
	d.done(failure)
}
