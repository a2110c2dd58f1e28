package replication

import (
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// After a restart, each closed document that the node owned needs an election. Its whole log is applied, so the winner's state
// machine is current before the term's first commit. The append that started the election is therefore ordered at once,
// and is sent with the term's empty entry, which saves a round trip. Its answer still waits for a quorum in that term (I2, I11).

// maxFirstEditBytes keeps the first append small enough to serve as the probe of each follower.
const maxFirstEditBytes = 4 << 10

// firstEditPhase is the progress of an append that shares a leader's first commit.
type firstEditPhase uint8

const (
	firstEditNone firstEditPhase = iota
	// firstEditFollowing is that of a log with a tail. The append waits for the first commit, and then announces it.
	firstEditFollowing
	// firstEditDue lasts until the end of the turn of the election. No entry of the term has been sent.
	firstEditDue
	// firstEditServing lasts while the append's waiter runs.
	firstEditServing
	firstEditServed
)

// AwaitOwnerForRequest is AwaitOwner for request. done checks CanServe, which may hold before the replica is the owner.
func (r *Replica) AwaitOwnerForRequest(request *wire.Request, done func()) {
	if edits := request.GetAppend(); edits != nil && !r.IsLeader() && len(r.election.waiters) == 0 {
		r.election.isFirstWaiterAppend = len(edits.Edits) == 1 && len(edits.Edits[0]) <= maxFirstEditBytes && !request.HasAbandonedAttempt
	}
	r.AwaitOwner(done)
}

// CanServe reports whether the replica is the owner, or takes the append that shares its first commit.
func (r *Replica) CanServe() bool {
	return r.IsOwner() || r.leadership != nil && r.leadership.firstEdit == firstEditServing
}

// HasFirstEdit reports whether the replica leads, and has taken an append before its first commit.
func (r *Replica) HasFirstEdit() bool {
	return r.leadership != nil && r.leadership.firstEdit >= firstEditServing
}

// isReopenedByAppend reports whether the last owner has been elected for an append.
func (r *Replica) isReopenedByAppend() bool {
	isFounding := r.Term() == location.GetFirstEpoch(r.Configuration())+1
	return r.election.isFirstWaiterAppend && r.Record().OwnerId == r.ID() && r.isInService && !isFounding &&
		!location.IsMoving(r.Configuration()) && r.engine.env.ClusterVersion.IsFinalized()
}

// canShareFirstCommit is for a leader that has just appended its empty entry.
func (r *Replica) canShareFirstCommit() bool {
	return r.isReopenedByAppend() && len(r.log.Unapplied()) == 1
}

// planFirstEdit runs at the start of the leadership.
func (l *leadership) planFirstEdit() {
	switch r := l.replica; {
	case r.canShareFirstCommit():
		l.firstEdit = firstEditDue
		r.ScheduleFlush()
	case r.isReopenedByAppend():
		l.firstEdit = firstEditFollowing
		l.leader.OmitAnnouncement()
	}
}

// announceUnlessProposed runs in each flush of the ownership, after the proposals.
func (l *leadership) announceUnlessProposed() {
	if l.firstEdit != firstEditFollowing {
		return
	}
	if l.firstEdit = firstEditNone; len(l.replica.log.Unapplied()) == 0 {
		l.leader.AnnounceCommit()
		l.replica.sender.broadcastHeartbeat()
	}
}

// HoldsFirstAppend implements raft.Transport.
func (s *sender) HoldsFirstAppend() bool { return s.replica.canShareFirstCommit() }

// proposeFirstEdit runs in each flush before the ownership.
func (l *leadership) proposeFirstEdit() {
	r, wasDue := l.replica, l.firstEdit == firstEditDue
	if e := &r.election; wasDue && e.isFirstWaiterAppend {
		done := e.waiters[0]
		e.waiters, e.earlyWaiterCount, e.isFirstWaiterAppend = e.waiters[1:], e.earlyWaiterCount-1, false
		l.firstEdit = firstEditServing
		done()
	}
	if l.firstEdit < firstEditDue {
		return
	}
	l.firstEdit = firstEditServed
	if l.isCurrent() && r.TryRead(r.StateMachine().Flush) && wasDue {
		if len(r.log.Unapplied()) > 1 && r.engine.shouldEvict() {
			l.leader.OmitAnnouncement() // It would load the followers again, right after their eviction.
		}
		l.leader.SendFirstAppends()
		r.drainOutbox()
	}
}

// failFirstEdit is for a leadership that ends before the ownership.
func (l *leadership) failFirstEdit() {
	if l.firstEdit >= firstEditServing {
		l.replica.StateMachine().StopOwnership()
		l.reads.failPending()
	}
}
