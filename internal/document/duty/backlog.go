package duty

import (
	"math"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// passInterval separates two passes over the catalog. One takes about 2 ms for 200,000 replicas.
	passInterval = 4 * time.Second
	// followerDelay is how long a follower leaves a closed document to its last owner, while that is available. It doubles
	// with each attempt, because the follower may not know that the duty is blocked.
	followerDelay, maxDoublingCount = time.Minute, 6
	// A step starts up to stepSize attempts.
	stepSize                     = 32
	scanCost, checkpointTaskCost = 100 * time.Microsecond, 10 * time.Microsecond
	// maxCheckpointTaskCount bounds the running tasks of CheckpointWorkers, which take about 2 s each.
	maxCheckpointTaskCount = 16 << 10
	// maxWakeCount bounds the groups that are woken in a second.
	maxWakeCount = 256
	wakeCost     = 300 * time.Microsecond
	// reviewStepSize replicas take reviewCost to decode.
	reviewStepSize, reviewCost = 256, 300 * time.Microsecond
	// retryAtRunning is catalog.Duties.RetryAt during a task.
	retryAtRunning = math.MaxInt32
)

// backlog does the pending duties of the replicas that are not owned. It finds them in passes over the catalog, which is in the
// order of the home shards, so a large backlog is published in full batches. A pass pauses at the bounds on its attempts.
type backlog struct {
	scheduler *Scheduler
	timer     *host.Timer
	backfill  backfill
	phase     passPhase
	cursor    catalog.Cursor
	// reviewCursor is nil unless a review is running.
	reviewCursor *catalog.Cursor
	// needsPass is set if a replica may be pending after the running pass.
	needsPass                      bool
	wakeCount, checkpointTaskCount int
	totals, lastTotals             [document.DutyCount]total
}

// attempt has the duties of a replica that are due.
type attempt struct {
	key  string
	mask uint32
}

type passPhase uint8

const (
	passIdle passPhase = iota
	// passRunning has a deferred step.
	passRunning
	// passPaused lasts until an attempt ends.
	passPaused
)

// total describes the closed documents with one pending duty whose last owner is on this node.
type total struct {
	documentCount int
	pendingSince  time.Duration
}

// toSeconds returns a positive time for catalog.Duties.
func toSeconds(clockTime time.Duration) int32 { return int32(max(0, clockTime)/time.Second) + 1 }

func (b *backlog) start(scheduler *Scheduler) {
	b.scheduler, b.timer = scheduler, scheduler.env.Clock.NewTimer(b.startPass)
	b.backfill = backfill{scheduler: scheduler, timer: scheduler.env.Clock.NewTimer(b.backfill.wakeNext)}
	scheduler.engine.Catalog().OnWrite = func(key string, state *wire.ReplicaState) {
		if !b.needsPass && b.selectEnabled(scheduler.engine.Catalog().GetOpenDuties(key, state)) != 0 {
			b.requestPass()
		}
	}
}

// selectEnabled takes a result of catalog.GetOpenDuties.
func (b *backlog) selectEnabled(openDuties uint8) uint32 {
	return b.scheduler.enabledMask & uint32(openDuties)
}

// notePending gives the statistics the age of a change that an ownership has left.
func (b *backlog) notePending(key string, pendingSince time.Duration) {
	if duties := b.scheduler.engine.Catalog().FindDuties(key); duties != nil {
		if since := toSeconds(pendingSince); duties.PendingSince == 0 || since < duties.PendingSince {
			duties.PendingSince = since
		}
	}
}

func (b *backlog) requestPass() {
	if b.needsPass = true; b.phase == passIdle {
		b.timer.RunWithin(passInterval)
	}
}

func (b *backlog) startPass() {
	b.cursor, b.needsPass, b.totals = catalog.Cursor{}, false, [document.DutyCount]total{}
	b.deferStep(0)
}

func (b *backlog) deferStep(attemptCount int) {
	b.phase = passRunning
	b.scheduler.env.Admission.Defer(admission.Background, scanCost+time.Duration(attemptCount)*checkpointTaskCost, b.runStep)
}

func (b *backlog) isFull() bool {
	return b.wakeCount >= maxWakeCount || b.checkpointTaskCount >= maxCheckpointTaskCount
}

// endAttempt takes the counter of the attempt's kind.
func (b *backlog) endAttempt(count *int) {
	if *count--; b.phase == passPaused && !b.isFull() {
		b.deferStep(0)
	}
}

func (b *backlog) runStep() {
	var attempts []attempt
	isComplete := b.scheduler.engine.Catalog().ScanDuties(&b.cursor, uint8(b.scheduler.enabledMask),
		func(key string, duties *catalog.Duties, owner *link.Peer, isLoaded bool) bool {
			b.needsPass = true
			if dueMask := b.visitReplica(key, duties, owner, isLoaded); dueMask != 0 {
				attempts = append(attempts, attempt{key, dueMask})
			}
			return len(attempts) < stepSize
		})
	for _, due := range attempts {
		b.startAttempt(due)
	}
	switch {
	case isComplete:
		b.backfill.finishPass()
		if b.phase, b.lastTotals = passIdle, b.totals; b.needsPass {
			b.requestPass()
		}
	case b.isFull():
		b.phase = passPaused
	default:
		b.deferStep(len(attempts))
	}
}

// visitReplica returns the duties that are due, except for backfill.
func (b *backlog) visitReplica(key string, duties *catalog.Duties, owner *link.Peer, isLoaded bool) uint32 {
	now := toSeconds(b.scheduler.env.Clock.Now())
	isLastOwner := owner != nil && owner.IsSelf()
	hasOtherOwner := owner != nil && !isLastOwner && owner.IsAvailable()
	// A loaded replica whose stored owner is itself either leads, or follows a later owner, or is about to be unloaded.
	isInUse := isLoaded && (isLastOwner || hasOtherOwner)
	if duties.PendingSince == 0 || isInUse {
		duties.PendingSince = now
	}
	if duties.RetryAt == 0 || isInUse && duties.RetryAt != retryAtRunning {
		duties.RetryAt = now + int32(followerDelay/time.Second)<<duties.AttemptCount
	}
	if isInUse {
		return 0
	}
	pendingMask := b.selectEnabled(duties.OpenMask)
	for duty := range b.totals {
		if sum, since := &b.totals[duty], time.Duration(duties.PendingSince-1)*time.Second; isLastOwner && pendingMask&(1<<duty) != 0 {
			if sum.documentCount++; sum.documentCount == 1 || since < sum.pendingSince {
				sum.pendingSince = since
			}
		}
	}
	if duties.RetryAt == retryAtRunning || hasOtherOwner && now < duties.RetryAt {
		return 0
	}
	residency := b.scheduler.engine.Catalog().GetResidency(duties)
	dueMask := b.selectUnblocked(pendingMask, residency)
	if dueMask&archiveMask != 0 {
		// An owner uploads before it closes a document if it can, so only the loss of the owner leaves changes that are not overdue.
		age := time.Duration(now-duties.PendingSince) * time.Second
		if isLastOwner || hasOtherOwner || age > b.scheduler.workers[wire.Duty_DUTY_ARCHIVE].GetPolicy(residency).Interval+overdueMargin {
			dueMask &^= archiveMask
			b.backfill.offerKey(key, hasOtherOwner)
		}
	}
	if dueMask != 0 {
		recordAttempt(duties)
	}
	return dueMask
}

func recordAttempt(duties *catalog.Duties) {
	duties.RetryAt, duties.AttemptCount = 0, min(duties.AttemptCount+1, maxDoublingCount)
}

func (b *backlog) selectUnblocked(mask uint32, residency string) uint32 {
	for duty, worker := range b.scheduler.workers {
		if mask&(1<<duty) != 0 && worker.GetPolicy(residency).IsBlocked {
			mask &^= 1 << duty
		}
	}
	return mask
}

// findStartable returns the duties that may be pending and are not blocked. state may be nil.
func (b *backlog) findStartable(key string, state *wire.ReplicaState) uint32 {
	pendingMask := b.selectEnabled(b.scheduler.engine.Catalog().GetOpenDuties(key, state))
	return b.selectUnblocked(pendingMask, state.GetRecord().GetConfiguration().GetResidency())
}

// reviewCatalog continues the review of all replicas, which a pass follows.
func (b *backlog) reviewCatalog() {
	b.scheduler.env.Admission.Defer(admission.Background, reviewCost, func() {
		if b.scheduler.engine.Catalog().ReviewDuties(b.reviewCursor, reviewStepSize) {
			b.reviewCursor = nil
			b.requestPass()
		} else {
			b.reviewCatalog()
		}
	})
}

// startReview starts again if a review is running.
func (b *backlog) startReview() {
	if b.reviewCursor == nil {
		defer b.reviewCatalog()
	}
	b.reviewCursor = &catalog.Cursor{}
}

// startAttempt needs an owner if the checkpoint may lack a change, or if a duty needs more than the checkpoint.
func (b *backlog) startAttempt(due attempt) {
	key, engine := due.key, b.scheduler.engine
	state := engine.Catalog().FindState(key)
	// A load or a write would take the document out of its batch of moves.
	if state == nil || engine.Catalog().IsClaimed(key) {
		return
	}
	pendingMask := due.mask & b.findStartable(key, state)
	// A revived group is in service once it has more than one voter.
	isSettledGroup := !location.IsMoving(state.Record.Configuration) && len(state.Record.Configuration.Members) > 1
	for duty, worker := range b.scheduler.workers {
		if worker, needsNoOwner := worker.(CheckpointWorker); needsNoOwner && pendingMask == 1<<duty && isSettledGroup && !state.HasTail && engine.Find(key) == nil {
			b.runOnCheckpoint(key, state, worker, pendingMask)
			return
		}
	}
	b.deferWake(key)
}

func (b *backlog) runOnCheckpoint(key string, state *wire.ReplicaState, worker CheckpointWorker, mask uint32) {
	engine := b.scheduler.engine
	historyID, checkpointIndex := location.GetHistoryID(state.Record.Configuration), state.CheckpointIndex
	b.checkpointTaskCount++
	engine.Catalog().FindDuties(key).RetryAt = retryAtRunning
	worker.RunOnCheckpoint(key, state, func(outcome Outcome) {
		defer b.endAttempt(&b.checkpointTaskCount)
		current := engine.Catalog().FindState(key)
		if current == nil {
			return
		}
		engine.Catalog().FindDuties(key).RetryAt = 0
		switch {
		case current.CheckpointIndex != checkpointIndex || location.GetHistoryID(current.Record.Configuration) != historyID:
		case outcome == OutcomeDone:
			engine.SettleDuties(key, current, mask)
		case outcome == OutcomeNeedsOwner && b.wakeCount < maxWakeCount:
			b.deferWake(key)
		}
	})
}

func (b *backlog) deferWake(key string) {
	b.wakeCount++
	b.scheduler.env.Admission.Defer(admission.Background, wakeCost, func() { b.wakeGroup(key, func() { b.endAttempt(&b.wakeCount) }) })
}

// wakeGroup first looks for the marks in the replica's own log, which costs no message.
func (b *backlog) wakeGroup(key string, done func()) {
	engine := b.scheduler.engine
	if engine.Catalog().IsClaimed(key) {
		done()
		return
	}
	if duties := engine.Catalog().FindDuties(key); duties != nil && b.selectEnabled(duties.OpenMask) != 0 {
		if replica := engine.Load(key); replica != nil {
			replica.UpdateSettledDuties()
		}
	}
	if state := engine.Catalog().FindState(key); b.findStartable(key, state) != 0 {
		engine.Wake(key, state, state.Record, func(*wire.Member) bool { return false }, done)
	} else {
		done()
	}
}
