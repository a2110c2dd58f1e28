package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

// leadership is the state of one term as leader.
type leadership struct {
	// firstIndex is that of the first entry of the term.
	firstIndex uint64
	// isOwner is set once the leader has committed in its term.
	isOwner bool
	// earlyWaiterCount is the number of election waiters that arrived before the term's first entry
	// was sent. Its commit confirms their reads.
	earlyWaiterCount int
	// isConfirmed is set while those waiters run.
	isConfirmed bool

	// queuedReads are sent as one batch at the end of the turn. A heartbeat carries the number of
	// batches sent in the term, and its answer confirms them all.
	queuedReads        []func(isOwner bool)
	sentReads          [][]func(isOwner bool)
	completedReadCount uint64

	// announcedIndex is the last entry whose commit followers must learn at once: the first of the
	// term, or a configuration.
	announcedIndex uint64
	// configurationDone is not nil while a configuration is proposed and not applied.
	configurationDone  func(isApplied bool)
	configurationIndex uint64
	// hasChanged is set from markChanged until the end of the turn.
	hasChanged bool

	storedAt []string
	// storedAtMask has a bit for each member in storedAt, by its index in the configuration.
	storedAtMask uint64

	// commitDeadline is when a spare voter would have committed the last delayed append, or 0.
	commitDeadline time.Duration
}

// IsOwner reports whether the replica leads the group and has committed in its epoch.
func (r *Replica) IsOwner() bool { return r.leadership != nil && r.leadership.isOwner }

// IsLeader reports whether the replica leads the group, as its owner or before its first commit.
func (r *Replica) IsLeader() bool { return r.leadership != nil }

// Propose appends a command to the owner's log and returns its index.
func (r *Replica) Propose(command []byte) uint64 {
	if r.leadership == nil {
		panic(fmt.Sprintf("replica %q: Propose in role %s", r.key, r.role))
	}
	r.appendEntry(&wire.Entry{Data: command})
	return r.log.last.Index
}

// StoredAt returns the sites at which the owner knows every applied entry to be synced.
func (r *Replica) StoredAt() []string { return r.leadership.storedAt }

// ScheduleFlush asks for StateMachine.Flush at the end of the turn.
func (r *Replica) ScheduleFlush() {
	if !r.isFlushDue {
		r.isFlushDue = true
		r.engine.flushQueue = append(r.engine.flushQueue, r)
	}
}

// markChanged asks for Handler.HandleOwnerChange at the end of the turn.
func (r *Replica) markChanged() {
	if r.leadership != nil {
		r.leadership.hasChanged = true
		r.ScheduleFlush()
	}
}

func (r *Replica) flushBatches() {
	r.isFlushDue = false
	if r.isDamaged {
		return
	}
	if !r.IsOwner() {
		if r.IsLeader() {
			r.engine.handler.HandleLeaderChange(r)
		}
		return
	}
	leadership := r.leadership
	if !r.TryRead(r.StateMachine().Flush) {
		return
	}
	if len(leadership.queuedReads) > 0 {
		r.sendQueuedReads(leadership)
	}
	if !leadership.hasChanged {
		return
	}
	leadership.hasChanged = false
	if r.shouldAvoidOwnership() {
		r.HandOver(r.chooseSuccessor())
	} else {
		r.engine.handler.HandleOwnerChange(r)
	}
}

func (r *Replica) startLeading() {
	firstIndex := r.log.last.Index + 1
	r.leadership = &leadership{firstIndex: firstIndex, announcedIndex: firstIndex, earlyWaiterCount: len(r.election.waiters)}
	r.election.leaderID, r.election.deferredPreVote = r.ID(), nil
	r.engine.statistics.Elections++
	for _, contact := range r.contacts {
		if contact.isMember {
			contact.progress = newProgress(r.log.last.Index + 1)
		}
	}
	r.appendEntry(&wire.Entry{})
	r.hasWon = true
}

func (r *Replica) startOwnership(previous *wire.Record) {
	leadership := r.leadership
	leadership.isOwner = true
	r.engine.statistics.OwnedGroups++
	r.lastUsedAt = r.engine.getTime()
	r.markChanged()
	r.engine.handler.HandleOwnershipStart(r, previous)

	earlyWaiters := r.election.waiters[:leadership.earlyWaiterCount]
	r.election.waiters = r.election.waiters[leadership.earlyWaiterCount:]
	leadership.isConfirmed = true
	for _, done := range earlyWaiters {
		done()
	}
	leadership.isConfirmed = false
}

func (r *Replica) stopLeading() {
	leadership := r.leadership
	if leadership == nil {
		return
	}
	r.leadership = nil
	r.lastUsedAt = r.engine.getTime()
	for _, contact := range r.contacts {
		contact.progress = nil
		contact.isDraining = false
		if contact.isLost() {
			r.engine.handler.HandleUnrepairedLoss(contact.peer)
		}
	}
	if !leadership.isOwner {
		return
	}
	r.engine.statistics.OwnedGroups--
	r.StateMachine().StopOwnership()
	for _, done := range slices.Concat(append(leadership.sentReads, leadership.queuedReads)...) {
		done(false)
	}
	if leadership.configurationDone != nil {
		leadership.configurationDone(false)
	}
	r.engine.handler.HandleOwnershipStop(r)
}

// updateStoredAt finds the voters that have synced the log up to the committed index.
func (r *Replica) updateStoredAt(index uint64) {
	isLate := r.leadership.commitDeadline != 0 && r.engine.getTime() > r.leadership.commitDeadline
	r.leadership.commitDeadline = 0
	var mask uint64
	for memberIndex, contact := range r.contacts {
		isStored := contact.isVoter && contact.progress.Match >= index
		contact.isPrompt = isStored && !isLate
		if isStored {
			mask |= 1 << memberIndex
		}
	}
	if mask == r.leadership.storedAtMask {
		return
	}
	var sites []string
	for memberIndex, member := range r.Configuration().Members {
		if mask&(1<<memberIndex) != 0 && !slices.Contains(sites, member.Node.Site) {
			sites = append(sites, member.Node.Site)
		}
	}
	r.leadership.storedAt, r.leadership.storedAtMask = sites, mask
}

// NewRedirect returns the response to a request that the owner did not finish before its ownership ended.
func NewRedirect() *wire.Response {
	return wire.NewFailure(wire.ErrorCode_ERROR_CODE_REDIRECT, "the node is not the owner")
}
