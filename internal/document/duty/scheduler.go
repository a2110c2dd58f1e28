// Package duty schedules the work that follows each change of a document: its upload to the archive and its entry in the change feed.
//
// The owner does that work, beside the path of an ack, and then passes a mark to the other replicas (document/marks.go). Each
// compares its log with the marks, so the work that a closed document has left is done even if its last owner is lost.
// Work may be done twice, and is never skipped.
package duty

import (
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// Worker does one duty.
type Worker interface {
	// GetPolicy returns the policy for the documents with residency. It is called for each applied entry, so it only returns stored values.
	GetPolicy(residency string) Policy
	// Run does the work for task, and calls done once, in a later event. It passes a mark that Split.NewMark returned before the work read the
	// document, or nil after a failure. Tasks of one document do not overlap, unless its ownership has ended in between.
	Run(task Task, done func(*wire.DutyMark))
}

// CheckpointWorker is a Worker that needs only a replica's checkpoint, so it loads no closed document. Its marks have no content.
type CheckpointWorker interface {
	Worker
	// RunOnCheckpoint does the work for the checkpoint in state, and calls done once. Several replicas may do that at once.
	RunOnCheckpoint(key string, state *wire.ReplicaState, done func(Outcome))
}

// Outcome is the result of RunOnCheckpoint.
type Outcome uint8

const (
	// OutcomeDone settles the duty.
	OutcomeDone Outcome = iota
	// OutcomeFailed is followed by another attempt.
	OutcomeFailed
	// OutcomeNeedsOwner says that the checkpoint is unusable, or is not of the registered history.
	OutcomeNeedsOwner
)

// Policy says when a duty is due. It is also due when its document closes.
type Policy struct {
	// Interval is the age of the oldest pending change at which the duty is due. 0 disables the duty.
	Interval time.Duration
	// MaxBytes, unless it is 0, is the size of the pending changes at which the duty is due.
	MaxBytes uint64
	// IsBlocked says that tasks would fail. None starts, and documents close with the duty pending.
	IsBlocked bool
	// BlockedSince is the time at which IsBlocked was last set.
	BlockedSince time.Duration
	// RefusesBackfill is IsBlocked for the tasks with IsBackfill.
	RefusesBackfill bool
}

// Task is one run of a duty. The replica owns its document at the start, and is not being restored.
type Task struct {
	Replica *replication.Replica
	Split   *document.Split
	// Previous is the last mark, which may be of another history. The worker does not modify it.
	Previous *wire.DutyMark
	// IsClosing is set if the document closes afterwards.
	IsClosing bool
	// IsBackfill is set if the task has no deadline left to meet, and so yields to all others.
	IsBackfill bool
	duty       wire.Duty
	reference  *documentReference
}

// IsAwaited reports whether a caller of RunNow waits for the task. Its worker then ranks it as a request.
func (t Task) IsAwaited() bool {
	owned := t.reference.document
	return owned != nil && owned.duties[t.duty].isAwaited
}

// NotifyWhenAwaited calls notify once if the task is awaited, now or before its end.
func (t Task) NotifyWhenAwaited(notify func()) {
	if t.IsAwaited() {
		notify()
	} else {
		t.reference.document.duties[t.duty].notifyAwaited = notify
	}
}

// SuspendedTask is a Task that waits in a queue. It does not keep the replica in memory once that is unloaded.
type SuspendedTask struct{ task Task }

// Suspend returns the form of t that may wait for any time.
func (t Task) Suspend() SuspendedTask {
	t.Replica, t.Split = nil, nil
	return SuspendedTask{t}
}

// Resume returns the task, or false if its ownership has ended.
func (s SuspendedTask) Resume() (task Task, isOwned bool) {
	owned := s.task.reference.document
	if owned == nil {
		return task, false
	}
	s.task.Replica, s.task.Split = owned.replica, owned.split
	return s.task, true
}

// Scheduler runs the duties of one node's documents.
type Scheduler struct {
	env       *host.Environment
	engine    *replication.Engine
	isDiskLow func() bool
	workers   [document.DutyCount]Worker
	// enabledMask has a bit for each duty with an interval for some document.
	enabledMask uint32
	// archiveIDs is a copy of host.Environment.ArchiveIDs at the last review.
	archiveIDs map[string]uint64
	owned      map[*replication.Replica]*ownedDocument
	backlog    backlog
}

// NewScheduler returns a scheduler without workers.
func NewScheduler(env *host.Environment, engine *replication.Engine, isDiskLow func() bool) *Scheduler {
	s := &Scheduler{env: env, engine: engine, isDiskLow: isDiskLow, owned: map[*replication.Replica]*ownedDocument{}}
	s.archiveIDs = maps.Clone(env.ArchiveIDs)
	s.backlog.start(s)
	return s
}

// SetWorker must precede the first ownership.
func (s *Scheduler) SetWorker(duty wire.Duty, worker Worker) {
	s.workers[duty] = worker
	s.ReviewPolicies()
}

// ReviewPolicies must follow a change of a worker's Policy.Interval or of an archive's ID, and the finalization of the cluster version, before
// which no duty is enabled.
func (s *Scheduler) ReviewPolicies() {
	previousMask := s.enabledMask
	s.enabledMask = 0
	for duty, worker := range s.workers {
		hasInterval := func(residency string) bool { return worker.GetPolicy(residency).Interval > 0 }
		if worker != nil && (hasInterval("") || slices.ContainsFunc(s.env.Labels, hasInterval)) && s.env.ClusterVersion.IsFinalized() {
			s.enabledMask |= 1 << duty
		}
	}
	hasOtherID := func(residency string) bool { return s.archiveIDs[residency] != s.env.ArchiveIDs[residency] }
	if hasOtherID("") || slices.ContainsFunc(s.env.Labels, hasOtherID) {
		s.archiveIDs = maps.Clone(s.env.ArchiveIDs)
		s.backlog.startReview()
	} else if s.enabledMask&^previousMask == 0 {
		return
	}
	s.backlog.requestPass()
	for _, replica := range s.engine.ListLoaded() {
		s.HandleOwnershipStart(replica)
	}
}

func (s *Scheduler) isEnabled(duty wire.Duty) bool { return s.enabledMask&(1<<duty) != 0 }

// HandleOwnershipStart does nothing for a replica that does not own a document.
func (s *Scheduler) HandleOwnershipStart(replica *replication.Replica) {
	if s.enabledMask == 0 || !replica.IsOwner() {
		return
	}
	if split, isDocument := replica.StateMachine().(*document.Split); isDocument && s.owned[replica] == nil {
		s.owned[replica] = newOwnedDocument(s, replica, split)
	}
	s.HandleOwnerChange(replica)
}

// HandleOwnerChange notices a new generation.
func (s *Scheduler) HandleOwnerChange(replica *replication.Replica) {
	if owned := s.owned[replica]; owned != nil {
		owned.HandleChange()
	}
}

// HandleOwnershipStop leaves the pending duties to the next owner.
func (s *Scheduler) HandleOwnershipStop(replica *replication.Replica) {
	if owned := s.owned[replica]; owned != nil {
		delete(s.owned, replica)
		owned.stop()
	}
}

// FindMark returns the newest mark of duty, committed or not, or nil unless the duty is enabled and replica is an owner.
func (s *Scheduler) FindMark(replica *replication.Replica, duty wire.Duty) *wire.DutyMark {
	if owned := s.owned[replica]; owned != nil && owned.isEnabled(duty) {
		return owned.duties[duty].mark
	}
	return nil
}

// RunNow does duty for the changes that replica has applied. done receives the mark that covers them, or nil.
func (s *Scheduler) RunNow(replica *replication.Replica, duty wire.Duty, done func(*wire.DutyMark)) {
	if owned := s.owned[replica]; owned != nil && owned.isEnabled(duty) {
		owned.runNow(duty, done)
	} else {
		done(nil)
	}
}

// Statistics describes the pending work of one duty, in the documents whose last owner is on this node.
type Statistics struct {
	DocumentCount int
	// MaxAge is the age of the oldest pending change. For a closed document it starts no earlier than this boot.
	MaxAge time.Duration
}

// GetStatistics takes time in proportion to the owned documents. It has the closed ones from the backlog's last pass.
func (s *Scheduler) GetStatistics(duty wire.Duty) (statistics Statistics) {
	if !s.isEnabled(duty) {
		return statistics
	}
	addDocument := func(pendingSince time.Duration) {
		statistics.DocumentCount++
		statistics.MaxAge = max(statistics.MaxAge, s.env.Clock.Now()-pendingSince)
	}
	for _, owned := range s.owned {
		if state := &owned.duties[duty]; state.phase != phaseSettled && owned.isEnabled(duty) {
			addDocument(state.pendingSince)
		}
	}
	if closed := s.backlog.lastTotals[duty]; closed.documentCount > 0 {
		addDocument(closed.pendingSince)
		statistics.DocumentCount += closed.documentCount - 1
	}
	return statistics
}
