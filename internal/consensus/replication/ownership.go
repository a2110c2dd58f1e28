package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// leadershipPhase is the progress of a leader toward the ownership.
type leadershipPhase uint8

const (
	// leadershipElected lasts until the term's first commit. The leader may not have applied every committed entry.
	leadershipElected leadershipPhase = iota
	// leadershipConfirmed lasts while the requests run that arrived before the term's first entry was
	// sent. A quorum has acknowledged that entry since, so their reads need no further round trip.
	leadershipConfirmed
	leadershipOwning
)

// leadership is what the node adds to raft.Leader in one term: the ownership, and the callbacks that wait on it.
type leadership struct {
	replica    *Replica
	leader     *raft.Leader
	phase      leadershipPhase
	firstEdit  firstEditPhase
	reads      readQueue
	lastCommit lastCommit
	// configurationDone is not nil from the proposal of the entry at configurationIndex until it has been called.
	configurationDone  func(isApplied bool)
	configurationIndex uint64
	// released describes the last releaseFollowers, or the close before the resumption of the term.
	released noticeContent
	// retainUntilSecond is for the wire.ClosedTerm of an early close.
	retainUntilSecond uint32
	// hasChanged is set from markChanged until the end of the turn.
	hasChanged bool
	// handOverTimer is pending while an avoided owner waits for its successor.
	handOverTimer *host.Timer
	// pressuredWriteAt is the time of a recent AdmitWrite, or 0 if there was none.
	pressuredWriteAt time.Duration
	// idleHeartbeatAt is the time of the next sendIdleHeartbeats, or 0 while every voter can answer.
	idleHeartbeatAt time.Duration
	startedAt       time.Duration
}

// IsOwner reports whether the replica leads the group and has committed in its epoch.
func (r *Replica) IsOwner() bool {
	return r.leadership != nil && r.leadership.phase != leadershipElected
}

// IsLeader reports whether the replica leads the group, as its owner or before its first commit.
func (r *Replica) IsLeader() bool { return r.leadership != nil }

// Propose appends a command to the owner's log and returns its index.
func (r *Replica) Propose(command []byte) uint64 {
	if r.leadership == nil {
		panic(fmt.Sprintf("replica %q: Propose on a replica that does not lead", r.key))
	}
	index := r.leadership.leader.Propose(command)
	r.drainOutbox()
	return index
}

// AnnounceCommit makes the followers learn at once of the commit of the last proposed entry.
func (r *Replica) AnnounceCommit() { r.leadership.leader.AnnounceCommit() }

// StoredAt returns the sites at which the owner knows every applied entry to be synced.
func (r *Replica) StoredAt() []string { return r.leadership.lastCommit.sites }

// ScheduleFlush asks for StateMachine.Flush at the end of the turn.
func (r *Replica) ScheduleFlush() {
	if !r.isFlushDue {
		r.isFlushDue = true
		r.engine.flushQueue = append(r.engine.flushQueue, r)
	}
}

// NewRedirect returns the response to a request that the owner did not finish before its ownership ended.
func NewRedirect() *wire.Response {
	return wire.NewFailure(wire.ErrorCode_ERROR_CODE_REDIRECT, "the node is not the owner")
}

func newLeadership(r *Replica, leader *raft.Leader) *leadership {
	return &leadership{replica: r, leader: leader, startedAt: r.engine.getTime(), reads: readQueue{replica: r, leader: leader}}
}

// isCurrent reports whether the leadership has outlasted a callback or a timer.
func (l *leadership) isCurrent() bool { return l.replica.leadership == l }

// markChanged asks for Handler.HandleOwnerChange at the end of the turn.
func (l *leadership) markChanged() {
	l.hasChanged = true
	l.replica.ScheduleFlush()
}

// flushBatches runs the work that the leader has collected in this turn.
func (l *leadership) flushBatches() {
	r := l.replica
	if l.phase == leadershipElected {
		if l.proposeFirstEdit(); !l.isCurrent() || r.isDamaged {
			return
		}
		r.engine.lag.watchTransfers(r)
		r.engine.handler.HandleLeaderChange(r)
		return
	}
	if !r.TryRead(r.StateMachine().Flush) {
		return
	}
	l.announceUnlessProposed()
	l.reads.startBatch()
	if !l.hasChanged {
		return
	}
	l.hasChanged = false
	r.engine.lag.watchTransfers(r)
	if !r.shouldHandOver() || !r.tryHandOver() {
		r.engine.handler.HandleOwnerChange(r)
	}
	switch {
	case !l.isCurrent() || !l.hasFinishedInBackground():
	case !r.hasServed && r.prepareClose():
		r.closeIdle()
	default:
		// The followers have yet to learn of the last commit.
		r.isBackground = false
		r.sender.broadcastHeartbeat()
	}
}

// hasFinishedInBackground reports whether a move that no client has waited for is complete, published, and stored by every
// member. A group that has served no request closes then, or thousands would stay loaded for minimumIdleTimeout.
func (l *leadership) hasFinishedInBackground() bool {
	r := l.replica
	return r.isBackground && l.configurationIndex != 0 && !r.isInUse() && !catalog.HasOwnerDuties(r.state) &&
		!slices.ContainsFunc(r.Configuration().Members, func(member *wire.Member) bool {
			return l.leader.FindProgress(member.ReplicaId).MatchIndex() < r.log.Last().Index
		})
}

func (l *leadership) reportStart() {
	r := l.replica
	r.engine.statistics.Elections++
	r.election.earlyWaiterCount, r.votes.deferredPreVote = len(r.election.waiters), nil
	// The packages above use a leader's state machine freely, so its load must not fail there.
	r.TryRead(func() { r.StateMachine() })
	r.engine.handler.HandleElected(r.key, r.state)
	l.planFirstEdit()
}

func (l *leadership) startOwnership(previous *wire.Record) {
	r := l.replica
	l.phase = leadershipOwning
	r.engine.statistics.OwnedGroups++
	r.markUsed()
	l.markChanged()
	r.engine.newOwners.addReplica(r)
	r.engine.handler.HandleOwnershipStart(r, previous)
	if l.firstEdit == firstEditServed && l.isCurrent() {
		l.notifyApplied()
	}

	l.phase = leadershipConfirmed
	for _, done := range r.election.takeEarlyWaiters() {
		done()
	}
	l.phase = leadershipOwning
}

// notifyApplied answers the owner's applied proposals. The commands come first, so that no request
// learns of a deletion before the edits that preceded it are acknowledged.
func (l *leadership) notifyApplied() {
	r := l.replica
	if !r.TryRead(r.applier.machine.NotifyApplied) {
		return
	}
	if done := l.configurationDone; done != nil && l.isCurrent() && r.log.Applied().Index >= l.configurationIndex {
		l.configurationDone = nil
		done(true)
	}
}

// reportEnd fails everything that waits on the leadership.
func (l *leadership) reportEnd() {
	r := l.replica
	r.markUsed()
	r.engine.maxReadCount = max(r.engine.maxReadCount, l.leader.ReadCount())
	for index := range r.endpoints {
		member := &r.endpoints[index]
		member.isDraining, member.isWatched, member.stall = false, false, stall{}
		if member.isLost() {
			r.engine.handler.HandleUnrepairedLoss(r.key, member.peer, member.replicaID)
		}
	}
	if l.phase == leadershipElected {
		l.failFirstEdit()
		return
	}
	r.engine.statistics.OwnedGroups--
	r.StateMachine().StopOwnership()
	l.reads.failPending()
	if l.configurationDone != nil {
		l.configurationDone(false)
	}
	r.engine.handler.HandleOwnershipStop(r)
}
