package archive

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/document"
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

// PrepareDeletion calls done with nil once the archive has every change of split, so that an operator can undo a mistake. done must propose
// the deletion in the same event. In an outage of the archive it does not wait, and the tombstone tells a restore of the gap.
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
	return mark == nil || d.isOutageCurrent && d.getArchivers(d.replica).isBlocked() || d.split.IsRestoring() || d.split.IsCovered(mark) && d.split.IsIdle()
}

func (d *deletionUpload) runStep() {
	switch {
	case !d.deadline.IsPending():
	case d.replica.Term() != d.term || !d.replica.IsInService():
		d.finish(replication.NewRedirect().Error)
	case d.canProceed():
		d.finish(nil)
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
	}
}

func (d *deletionUpload) finish(failure *wire.Error) {
	if d.deadline.Stop(); d.isHolding {
		d.releaseHold(d.replica)
	}
	d.done(failure)
}
