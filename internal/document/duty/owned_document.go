package duty

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	retryDelay = 2 * time.Second
	// markSaveDelay is how long a mark that truncates the log waits for an entry to carry it, before it gets one of its own.
	markSaveDelay = 30 * time.Second
	// maxUnarchivedBytes bounds what snapshots leave in the log of one document while the archive is down.
	maxUnarchivedBytes = 512 << 20
	// minDiscardingOutage is how long uploads must have failed before a low disk costs history. A shorter failure is
	// usually the owner's own partition, which ends with a failover.
	minDiscardingOutage = 5 * time.Minute
)

type phase uint8

const (
	phaseSettled phase = iota
	// phasePending lasts until the policy makes the duty due.
	phasePending
	phaseRunning
	// phaseFailed lasts until retryAt.
	phaseFailed
)

type dutyState struct {
	phase phase
	// mark is the newest one, which may not be committed.
	mark *wire.DutyMark
	// pendingSince is the time of the first change after mark. It may precede the boot.
	pendingSince, retryAt time.Duration
	// waiters need a task that starts after their arrival.
	waiters []func(*wire.DutyMark)
	// isAwaited is set while the running task has waiters, or precedes the task of waiters. notifyAwaited is nil outside a task.
	isAwaited     bool
	notifyAwaited func()
}

// ownedDocument runs the duties of one ownership. It implements document.Observer.
type ownedDocument struct {
	scheduler *Scheduler
	replica   *replication.Replica
	split     *document.Split
	residency string
	duties    [document.DutyCount]dutyState
	timer     *host.Timer
	// initialChangedIndex is Split.ChangedIndex at the start of the ownership.
	initialChangedIndex uint64
	// saveAt is the time of the next Split.SaveMarks, or 0.
	saveAt time.Duration
	// isClosing is set from PrepareClose until a task ends with no other running.
	isClosing bool
	reference *documentReference
}

// documentReference is all that a task's callback has of its document. A task may wait in its worker's queue for long after
// the ownership has ended, and would otherwise keep the unloaded replica in memory.
type documentReference struct {
	// document is nil once it has stopped.
	document *ownedDocument
}

func newOwnedDocument(s *Scheduler, replica *replication.Replica, split *document.Split) *ownedDocument {
	d := &ownedDocument{scheduler: s, replica: replica, split: split, residency: replica.Configuration().Residency}
	d.timer, d.initialChangedIndex = s.env.Clock.NewTimer(d.startDueTasks), split.ChangedIndex()
	d.reference = &documentReference{d}
	if replica.HasFirstEdit() {
		d.initialChangedIndex = 0 // The edit may be applied already.
	}
	for duty := range d.duties {
		state := &d.duties[duty]
		state.mark = split.GetMark(wire.Duty(duty))
		if sinceMs := state.mark.PendingSinceMs; sinceMs != 0 && !split.IsCovered(state.mark) {
			// A document that keeps moving must not keep postponing its duties.
			state.phase, state.pendingSince = phasePending, s.env.Clock.Now()-max(0, s.env.Clock.AgreedTime().Sub(time.UnixMilli(sinceMs)))
			d.timer.RunWithin(0)
		}
	}
	split.SetObserver(d)
	return d
}

func (d *ownedDocument) isEnabled(duty wire.Duty) bool {
	return d.scheduler.isEnabled(duty) && d.scheduler.workers[duty].GetPolicy(d.residency).Interval > 0
}

// discardObsoleteMark makes a new bucket get the document as if it had never been archived.
func (d *ownedDocument) discardObsoleteMark() {
	if state := &d.duties[wire.Duty_DUTY_ARCHIVE]; state.mark.HistoryId != 0 && state.mark.ArchiveId < d.scheduler.env.ArchiveIDs[d.residency] {
		state.mark = &wire.DutyMark{Duty: wire.Duty_DUTY_ARCHIVE}
	}
}

func (d *ownedDocument) isStopped() bool { return d.scheduler.owned[d.replica] != d }

func (d *ownedDocument) stop() {
	d.reference.document = nil
	d.timer.Stop()
	d.split.SetObserver(nil)
	for duty := range d.duties {
		state := &d.duties[duty]
		if state.phase != phaseSettled && d.isEnabled(wire.Duty(duty)) {
			d.scheduler.backlog.notePending(d.replica.Key(), state.pendingSince)
		}
		notifyWaiters(state.waiters, nil)
	}
}

func notifyWaiters(waiters []func(*wire.DutyMark), mark *wire.DutyMark) {
	for _, done := range waiters {
		done(mark)
	}
}

// HandleChange implements document.Observer.
func (d *ownedDocument) HandleChange() {
	d.discardObsoleteMark()
	for duty, worker := range d.scheduler.workers {
		state := &d.duties[duty]
		if !d.isEnabled(wire.Duty(duty)) {
			continue
		}
		if state.phase == phaseSettled && !d.split.IsCovered(state.mark) {
			state.phase, state.pendingSince = phasePending, d.scheduler.env.Clock.Now()
		}
		if state.phase == phasePending {
			d.timer.RunWithin(d.getDelay(state, worker.GetPolicy(d.residency)))
		}
	}
}

// getDelay returns the time until a pending duty is due.
func (d *ownedDocument) getDelay(state *dutyState, policy Policy) time.Duration {
	if d.isClosing || len(state.waiters) > 0 || policy.MaxBytes > 0 && d.split.CountBytesAfter(state.mark) >= policy.MaxBytes {
		return 0
	}
	return max(0, state.pendingSince+policy.Interval-d.scheduler.env.Clock.Now())
}

func (d *ownedDocument) startDueTasks() {
	now := d.scheduler.env.Clock.Now()
	for duty, worker := range d.scheduler.workers {
		state := &d.duties[duty]
		if state.phase == phaseFailed && now >= state.retryAt {
			state.phase = phasePending
		}
		switch {
		case d.isStopped():
			return
		case !d.isEnabled(wire.Duty(duty)):
		case state.phase == phaseFailed:
			d.timer.RunWithin(state.retryAt - now)
		case state.phase == phasePending && d.getDelay(state, worker.GetPolicy(d.residency)) == 0:
			d.startTask(wire.Duty(duty), worker)
		}
	}
	if d.saveAt > now {
		d.timer.RunWithin(d.saveAt - now)
	} else if d.saveAt != 0 && !d.isStopped() {
		d.saveAt = 0
		d.split.SaveMarks()
	}
	if !d.isStopped() {
		d.HandleChange()
	}
}

func (d *ownedDocument) startTask(duty wire.Duty, worker Worker) {
	state, policy, isBackfill := &d.duties[duty], worker.GetPolicy(d.residency), d.isBackfill(duty)
	waiters, startedAt, reference := state.waiters, d.scheduler.env.Clock.Now(), d.reference
	state.phase, state.waiters, state.isAwaited = phaseRunning, nil, len(waiters) > 0
	finish := func(mark *wire.DutyMark) {
		if owned := reference.document; owned != nil {
			owned.finishTask(&owned.duties[duty], mark, startedAt)
		}
		notifyWaiters(waiters, mark)
	}
	if policy.IsBlocked || isBackfill && policy.RefusesBackfill || !d.replica.IsInService() || d.split.IsRestoring() {
		finish(nil)
		return
	}
	worker.Run(Task{Replica: d.replica, Split: d.split, Previous: state.mark, IsClosing: d.isClosing, IsBackfill: isBackfill, duty: duty, reference: reference}, finish)
}

func (d *ownedDocument) finishTask(state *dutyState, mark *wire.DutyMark, startedAt time.Duration) {
	now := d.scheduler.env.Clock.Now()
	state.isAwaited, state.notifyAwaited = false, nil
	if mark == nil {
		state.phase, state.retryAt = phaseFailed, now+retryDelay
		d.timer.RunWithin(retryDelay)
	} else {
		state.phase, state.mark = phaseSettled, mark
		if !d.split.IsCovered(mark) {
			state.phase, state.pendingSince = phasePending, startedAt
		}
		d.split.AddMark(mark)
		if mark.Duty == wire.Duty_DUTY_ARCHIVE {
			d.saveAt = now + markSaveDelay
			d.timer.RunWithin(markSaveDelay)
		}
	}
	if d.isClosing && !d.hasDutyIn(phaseRunning) {
		d.isClosing = false
		d.split.SaveMarks()
	}
	if waiters := state.waiters; state.phase != phasePending {
		state.waiters = nil
		notifyWaiters(waiters, mark)
	}
	d.HandleChange()
}

func (d *ownedDocument) hasDutyIn(expected phase) bool {
	for duty := range d.duties {
		if d.duties[duty].phase == expected && d.isEnabled(wire.Duty(duty)) {
			return true
		}
	}
	return false
}

func (d *ownedDocument) runNow(duty wire.Duty, done func(*wire.DutyMark)) {
	d.HandleChange()
	state := &d.duties[duty]
	if state.phase == phaseFailed && d.isBackfill(duty) {
		state.phase = phasePending
	}
	switch state.phase {
	case phaseSettled:
		done(state.mark)
	case phaseFailed:
		done(nil)
	default:
		state.waiters = append(state.waiters, done)
		d.replica.MarkBusy(timeouts.Request)
		state.isAwaited = state.phase == phaseRunning
		if notify := state.notifyAwaited; notify != nil {
			state.notifyAwaited = nil
			notify()
		}
		d.HandleChange()
	}
}

// PrepareClose implements document.Observer. A duty that has failed does not delay the close.
func (d *ownedDocument) PrepareClose() bool {
	for duty, worker := range d.scheduler.workers {
		state := &d.duties[duty]
		if state.phase == phasePending && d.isEnabled(wire.Duty(duty)) && !worker.GetPolicy(d.residency).IsBlocked && !state.hasFailed() {
			d.isClosing = true
			d.timer.RunWithin(0)
		}
	}
	return !d.isClosing && !d.hasDutyIn(phaseRunning) && d.split.SaveMarks()
}

// CanDeferDuties implements document.Observer.
func (d *ownedDocument) CanDeferDuties() bool {
	for duty, worker := range d.scheduler.workers {
		_, needsNoOwner := worker.(CheckpointWorker)
		if phase := d.duties[duty].phase; d.isEnabled(wire.Duty(duty)) && phase != phaseSettled && (phase != phasePending || !needsNoOwner) {
			return false
		}
	}
	return true
}

// hasFailed reports whether a task for the pending changes has failed.
func (s *dutyState) hasFailed() bool { return s.retryAt > max(s.pendingSince, 0) }

// KeepsUnarchived implements document.Observer.
func (d *ownedDocument) KeepsUnarchived() bool {
	s := d.scheduler
	if !d.isEnabled(wire.Duty_DUTY_ARCHIVE) {
		return false
	}
	policy, state := s.workers[wire.Duty_DUTY_ARCHIVE].GetPolicy(d.residency), &d.duties[wire.Duty_DUTY_ARCHIVE]
	if !s.NeedsDiskSpace(policy) && d.split.CountBytesAfter(state.mark) < maxUnarchivedBytes {
		return true
	}
	if state.mark.HistoryId == 0 {
		// Without a mark of this history, the first upload would take the snapshot for one that precedes the archive, and report no gap.
		state.mark = state.mark.CloneVT()
		state.mark.HistoryId, _ = d.replica.History()
		state.mark.Archive, state.mark.ArchiveId = &wire.ArchiveProgress{}, s.env.ArchiveIDs[d.residency]
		d.split.AddMark(state.mark)
	}
	return false
}

// NeedsDiskSpace reports whether the node frees what an archive with policy lacks, instead of keeping it until the outage ends.
func (s *Scheduler) NeedsDiskSpace(policy Policy) bool {
	return s.isDiskLow() && policy.IsBlocked && s.env.Clock.Now()-policy.BlockedSince >= minDiscardingOutage
}

// IsDiskLow reports whether the node is short of disk space.
func (s *Scheduler) IsDiskLow() bool { return s.isDiskLow() }
