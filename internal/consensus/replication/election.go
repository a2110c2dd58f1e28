package replication

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	attemptMargin = 100 * time.Millisecond
	// A group that has had a message within activePeriod before its leader failed is about to get a request.
	activePeriod = 2 * time.Second
)

// electionPhase is the state of a replica's search for an owner.
type electionPhase uint8

const (
	// electionIdle lasts until a request, a signal or another replica's campaign starts an attempt.
	electionIdle electionPhase = iota
	// electionActive checks the leader, campaigns, or waits for the replica's recovery.
	electionActive
	// electionDeferred waits for the campaign of another replica, because a second one could split the vote.
	electionDeferred
)

// election decides when a replica campaigns, in place of Raft's election timeout. It runs in attempts,
// each started by a demand. An attempt ends when an owner is known, or at its timeout.
type election struct {
	replica *Replica
	phase   electionPhase
	// timer is pending unless the phase is electionIdle.
	timer *host.Timer
	// awaitedID is the candidate in electionDeferred.
	awaitedID uint64
	waiters   []func()
	// earlyWaiterCount is the number of waiters that arrived before the leader's first entry was sent.
	earlyWaiterCount int
	// isFirstWaiterAppend is set if waiters starts with an append that AwaitOwnerForRequest has added.
	isFirstWaiterAppend bool
	// awaitedOwnerTerm is the last term in which an attempt waited for the expected owner.
	awaitedOwnerTerm uint64
	// foundingTerm is a term that the replica may lead without votes, or 0. It is never stored.
	foundingTerm uint64
	// nextWakeAt paces the signals of a replica that cannot campaign.
	nextWakeAt time.Duration
}

// AwaitOwner looks for an owner, by an election if needed. It calls done when this replica or
// another is known to be the owner, or when the attempt has failed.
func (r *Replica) AwaitOwner(done func()) {
	r.isBackground = false
	r.AwaitOwnerForSweep(done)
}

// AwaitOwnerForSweep is AwaitOwner that leaves the group in the background.
func (r *Replica) AwaitOwnerForSweep(done func()) {
	if r.IsOwner() {
		done()
		return
	}
	r.election.waiters = append(r.election.waiters, done)
	r.election.startAttempt()
}

// IsExpectedOwner reports whether the replica was the last owner, and nothing is known that would keep it from being the next.
func (r *Replica) IsExpectedOwner() bool {
	isCampaigning := r.core.Role() != raft.RoleFollower
	return r.Record().OwnerId == r.ID() && (r.Record().Epoch == r.Term() || isCampaigning) && r.Configuration().TargetOwnerId == 0 &&
		!r.election.isUnableToWin() && r.endpoints.hasQuorum((*endpoint).canAnswer)
}

// HasLiveLeader reports whether the replica leads or follows a leader that is not suspected.
func (r *Replica) HasLiveLeader() bool {
	leader := r.endpoints.findByID(r.core.LeaderID())
	return leader != nil && leader.isReachable()
}

// startAttempt starts an attempt, unless one is running.
func (e *election) startAttempt() {
	if e.phase == electionIdle {
		e.continueAttempt()
	}
	e.probeAwaited()
}

func (e *election) continueAttempt() {
	r := e.replica
	r.markUsed()
	switch {
	case r.IsRecovering():
		e.extendAttempt(timeouts.LeaderCheck)
		r.engine.handler.HandleRecoveryDemand(r.key)
	case r.IsLeader() || r.isUnloaded:
		// A leader waits for its first commit, and a replica that is being unloaded must write no vote.
		e.extendAttempt(attemptMargin)
	case r.HasLiveLeader():
		e.extendAttempt(timeouts.LeaderCheck)
		r.signaler.checkLeader()
	case r.core.IsBehindMinimum(r.log.Last()):
		e.extendAttempt(attemptMargin)
		r.signaler.broadcastSignal(wire.SignalKind_SIGNAL_KIND_WAKE)
		r.engine.handler.HandleRecoveryDemand(r.key)
	case !r.core.IsVoter():
		// Any one member may believe that it is no voter either, and wake this replica in turn.
		if now := r.engine.getTime(); now >= e.nextWakeAt {
			e.nextWakeAt = now + wakeInterval + 2*r.endpoints.getMaxRTT()
			r.signaler.broadcastSignal(wire.SignalKind_SIGNAL_KIND_WAKE)
		}
		e.endAttempt()
	case e.shouldAvoidOwnership():
		e.endAttempt()
	case e.awaitedOwnerTerm < r.Term() && e.findExpectedOwner() != nil:
		e.awaitedOwnerTerm = r.Term()
		e.extendAttempt(timeouts.LeaderCheck)
		e.phase, e.awaitedID = electionDeferred, e.findExpectedOwner().replicaID
		r.signaler.sendSignal(r.endpoints.findByID(e.awaitedID), wire.SignalKind_SIGNAL_KIND_WAKE)
		e.probeAwaited()
	default:
		e.startCampaign()
	}
}

// shouldAvoidOwnership reports whether this node is stopping or has a stalled disk, and the other
// voters can commit without it. If they are all stopping too, some owner must first end the group's move.
func (e *election) shouldAvoidOwnership() bool {
	r := e.replica
	return (r.engine.isStopping || r.engine.links.IsDiskStalled()) && r.endpoints.hasQuorum((*endpoint).canTakeOwnership) &&
		!r.mustEndMoveBeforeStop()
}

// findExpectedOwner returns the other, healthy replica that should campaign first, or nil. A group has no
// leader without any failure if it is closed, or if its owner has stepped down for the target of a move. A
// campaign here would take it from a replica that is at most slow (I10).
func (e *election) findExpectedOwner() *endpoint {
	r := e.replica
	owner := r.endpoints.findByID(r.Record().OwnerId)
	target := r.endpoints.findByID(r.Configuration().TargetOwnerId)
	switch {
	case owner == nil || !owner.canKeepOwnership():
		return nil
	case target != nil && target != owner:
		if target.canTakeOwnership() {
			return target
		}
	case owner.isVoter && owner.canAnswer():
		return owner
	}
	return nil
}

// shouldAnticipateDemand reports whether the replica campaigns before the clients of a failed owner arrive, which hides the
// election behind their reconnection. Only the voter that routers will try first does so, and not while its node is busy (I10).
func (e *election) shouldAnticipateDemand() bool {
	r := e.replica
	if r.isUnloaded || !r.IsInService() || e.isUnableToWin() || r.engine.env.Admission.IsBusy() {
		return false
	}
	ranked := location.RankMembers(r.Record())
	first := slices.IndexFunc(ranked, func(member *wire.Member) bool { return r.endpoints.findByID(member.ReplicaId).isReachable() })
	return ranked[first].ReplicaId == r.ID()
}

// isUnableToWin reports whether a replica that waits for this one's campaign would wait in vain.
func (e *election) isUnableToWin() bool {
	r := e.replica
	return !r.core.IsVoter() || r.IsRecovering() || r.core.IsBehindMinimum(r.log.Last()) || !r.HasReachableQuorum() || e.shouldAvoidOwnership()
}

func (e *election) startCampaign() {
	r := e.replica
	if e.foundingTerm == r.Term() {
		e.foundingTerm = 0
		e.extendAttempt(attemptMargin)
		r.core.LeadFoundingTerm()
		r.finishStep()
		return
	}
	// The last owner skips the pre-vote. Any later leader already has the next term or a higher
	// one, so this cannot depose it. A voter that recovered later would find its vote in that term spent (I8).
	if !r.hasLedTerm() || r.core.Role() != raft.RoleFollower || !r.endpoints.hasQuorum((*endpoint).canAnswer) {
		e.extendAttempt(attemptMargin)
		e.startPreVote()
	} else if !r.resumeTerm() {
		e.campaignWithoutPreVote()
	}
}

// hasLedTerm reports whether the replica is the last owner, and no other can lead its present term. The stored record of a
// new document has the epoch before its founding term until the first checkpoint.
func (r *Replica) hasLedTerm() bool {
	record := r.Record()
	isFounder := record.Epoch == location.GetFirstEpoch(record.Configuration) && getFoundingTerm(r.key, record) == r.Term()
	return record.OwnerId == r.ID() && (record.Epoch == r.Term() || isFounder)
}

func (e *election) startPreVote() {
	e.replica.core.StartPreVote()
	e.replica.finishStep()
}

func (e *election) campaignWithoutPreVote() {
	r := e.replica
	e.extendAttempt(attemptMargin)
	if r.core.Role() != raft.RoleFollower {
		r.stepDown()
	}
	r.core.StartVote()
	r.finishStep()
}

// extendAttempt allows for a pre-vote, a vote, a commit and its notice. Jitter separates concurrent candidates.
func (e *election) extendAttempt(margin time.Duration) {
	r, env := e.replica, e.replica.engine.env
	if e.timer == nil {
		e.timer = env.Clock.NewTimer(e.endAttempt)
	}
	jitter := time.Duration(env.Random.Int64N(int64(attemptMargin)))
	roundDuration := r.endpoints.getMaxRTT() + env.Disk.SyncDuration()
	e.timer.Reset(min(4*roundDuration, timeouts.MaxElection) + margin + jitter)
	e.phase = electionActive
}

// deferCampaign keeps the replica from campaigning while candidateID does. With 0 it only starts the timeout.
func (e *election) deferCampaign(candidateID uint64) {
	// A series of candidates must not extend the attempt without end.
	if e.phase != electionDeferred {
		e.extendAttempt(attemptMargin)
	}
	e.phase, e.awaitedID = electionDeferred, candidateID
	if candidateID == 0 {
		e.phase = electionActive
	}
}

// probeAwaited makes the link notice soon if the awaited candidate has failed.
func (e *election) probeAwaited() {
	if awaited := e.replica.endpoints.findByID(e.awaitedID); e.phase == electionDeferred && awaited != nil {
		awaited.peer.Probe()
	}
}

// stopAwaiting resumes an attempt that waits for candidateID, which cannot win.
func (e *election) stopAwaiting(candidateID uint64) {
	if e.phase == electionDeferred && e.awaitedID == candidateID {
		e.phase = electionActive
		e.resumeAttempt()
	}
}

// resumeAttempt continues an attempt whose obstacle is gone.
func (e *election) resumeAttempt() {
	if e.phase == electionActive && !e.replica.isUnloaded && e.replica.core.Role() == raft.RoleFollower {
		e.continueAttempt()
	}
}

// endIfUnneeded ends an attempt without waiters whose candidate has won.
func (e *election) endIfUnneeded() {
	if e.phase == electionDeferred && len(e.waiters) == 0 && e.awaitedID == e.replica.core.LeaderID() {
		e.endAttempt()
	}
}

// takeEarlyWaiters removes the waiters whose reads the leader's first commit has confirmed.
func (e *election) takeEarlyWaiters() []func() {
	early := e.waiters[:e.earlyWaiterCount]
	e.waiters, e.earlyWaiterCount, e.isFirstWaiterAppend = e.waiters[e.earlyWaiterCount:], 0, false
	return early
}

func (e *election) endAttempt() {
	e.timer.Stop()
	waiters := e.waiters
	e.phase, e.waiters, e.earlyWaiterCount, e.isFirstWaiterAppend = electionIdle, nil, 0, false
	for _, done := range waiters {
		done()
	}
}
