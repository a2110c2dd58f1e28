package replication

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	attemptMargin = 100 * time.Millisecond
	// maxAttemptDuration keeps estimates from a slow period that has ended from breaking P5.
	maxAttemptDuration = 4 * time.Second
	// leaderCheckMargin covers the time that a link needs to suspect a silent peer.
	leaderCheckMargin = 400 * time.Millisecond
)

// election is a replica's search for an owner. It runs in attempts, each started by a demand.
type election struct {
	// leaderID is the replica that leads the current term, or 0 if none is known to.
	leaderID uint64
	// roundCount is the number of pre-votes and votes that the replica has started.
	roundCount uint64
	// timer is pending during an attempt.
	timer   *host.Timer
	waiters []func()
	// deferredPreVote waits for the result of a check of the leader.
	deferredPreVote *wire.RaftMessage
	// awaitedID is the replica for whose campaign the attempt waits, or 0.
	awaitedID uint64
	// awaitedTargetTerm is the last term in which an attempt waited for the target of a move.
	awaitedTargetTerm uint64
	// nextWakeAt paces the signals of a replica that cannot campaign.
	nextWakeAt time.Duration
}

// AwaitOwner looks for an owner, by an election if needed. It calls done when this replica or
// another is known to be the owner, or when the attempt has failed.
func (r *Replica) AwaitOwner(done func()) {
	if r.IsOwner() {
		done()
		return
	}
	r.election.waiters = append(r.election.waiters, done)
	r.seekOwner()
}

// HasLiveLeader reports whether the replica leads or follows a leader that is not suspected.
func (r *Replica) HasLiveLeader() bool {
	leader := r.findContact(r.election.leaderID)
	return leader != nil && leader.isReachable()
}

func (r *Replica) seekOwner() {
	if !r.election.timer.IsPending() {
		r.continueAttempt()
	}
	r.probeAwaited()
}

func (r *Replica) continueAttempt() {
	r.lastUsedAt = r.engine.getTime()
	switch {
	case r.IsRecovering():
		r.extendAttempt(leaderCheckMargin)
		r.engine.handler.HandleRecoveryDemand(r.key)
	case r.leadership != nil || !r.isLoaded():
		r.extendAttempt(attemptMargin)
	case r.HasLiveLeader():
		r.extendAttempt(leaderCheckMargin)
		r.sendSignal(r.findContact(r.election.leaderID), wire.SignalKind_SIGNAL_KIND_CHECK_LEADER)
	case r.isBehindMinimum(r.log.last):
		r.extendAttempt(attemptMargin)
		r.broadcastSignal(wire.SignalKind_SIGNAL_KIND_WAKE)
		r.engine.handler.HandleRecoveryDemand(r.key)
	case !r.isVoter():
		// Any one member may believe that it is no voter either, and wake this replica in turn.
		if now := r.engine.getTime(); now >= r.election.nextWakeAt {
			r.election.nextWakeAt = now + wakeInterval + 2*r.getMaxRTT()
			r.broadcastSignal(wire.SignalKind_SIGNAL_KIND_WAKE)
		}
		r.endAttempt()
	case r.shouldAvoidOwnership():
		r.endAttempt()
	case r.election.awaitedTargetTerm < r.state.Term && r.mayBeHandingOver():
		r.election.awaitedTargetTerm = r.state.Term
		r.extendAttempt(leaderCheckMargin)
		r.election.awaitedID = r.Configuration().TargetOwnerId
		r.sendSignal(r.findContact(r.election.awaitedID), wire.SignalKind_SIGNAL_KIND_WAKE)
		r.probeAwaited()
	default:
		r.startCampaign()
	}
}

// mayBeHandingOver reports whether the group moves between two other, healthy replicas. It then has no
// leader because the owner has stepped down for the target, and a campaign would race the target's.
func (r *Replica) mayBeHandingOver() bool {
	owner := r.findContact(r.state.Record.OwnerId)
	target := r.findContact(r.Configuration().TargetOwnerId)
	return owner != nil && target != nil && owner != target && owner.canTakeOwnership() && target.canTakeOwnership()
}

func (r *Replica) startCampaign() {
	r.extendAttempt(attemptMargin)
	// The last owner skips the pre-vote. Any later leader already has the next term or a higher
	// one, so this cannot depose it. A voter that recovered later would find its vote in that term spent (I8).
	isLastOwner := r.state.Record.OwnerId == r.ID() && r.state.Record.Epoch == r.state.Term
	if isLastOwner && r.role == raft.StateFollower && r.hasQuorum((*contact).canAnswer) {
		r.campaignWithoutPreVote()
		return
	}
	r.startPreVote()
	r.finishStep()
}

func (r *Replica) campaignWithoutPreVote() {
	r.extendAttempt(attemptMargin)
	if r.role != raft.StateFollower {
		r.stepDown()
	}
	r.startVote()
	r.finishStep()
}

// extendAttempt allows for a pre-vote, a vote, a commit and its notice. Jitter separates rivals.
func (r *Replica) extendAttempt(margin time.Duration) {
	if r.election.timer == nil {
		r.election.timer = r.engine.env.Clock.NewTimer(r.endAttempt)
	}
	jitter := time.Duration(r.engine.env.Random.Int64N(int64(attemptMargin)))
	roundDuration := r.getMaxRTT() + r.engine.env.Disk.SyncDuration() + r.engine.env.Clock.Backoff()
	r.election.timer.Reset(min(4*roundDuration, maxAttemptDuration) + margin + jitter)
	r.election.awaitedID = 0
}

// deferCampaign keeps the replica from campaigning while candidateID does.
func (r *Replica) deferCampaign(candidateID uint64) {
	if r.election.awaitedID == 0 {
		r.extendAttempt(attemptMargin)
	}
	r.election.awaitedID = candidateID
}

func (r *Replica) probeAwaited() {
	if awaited := r.findContact(r.election.awaitedID); awaited != nil {
		awaited.peer.Probe()
	}
}

// stopAwaiting resumes an attempt that waits for candidateID, which cannot win.
func (r *Replica) stopAwaiting(candidateID uint64) {
	if r.election.awaitedID == candidateID {
		r.election.awaitedID = 0
		r.resumeAttempt()
	}
}

func (r *Replica) endAttempt() {
	r.election.timer.Stop()
	waiters := r.election.waiters
	r.election.waiters, r.election.awaitedID = nil, 0
	if r.leadership != nil {
		r.leadership.earlyWaiterCount = 0
	}
	for _, done := range waiters {
		done()
	}
}

// resumeAttempt continues an attempt whose obstacle is gone.
func (r *Replica) resumeAttempt() {
	if r.isLoaded() && r.election.timer.IsPending() && r.election.awaitedID == 0 && r.role == raft.StateFollower {
		r.continueAttempt()
	}
}

func (r *Replica) forgetLeader() {
	r.election.leaderID = 0
	if preVote := r.election.deferredPreVote; preVote != nil {
		r.election.deferredPreVote = nil
		r.handleVoteRequest(preVote)
	}
	r.resumeAttempt()
}

func (r *Replica) handleLeaderAlive() {
	if preVote := r.election.deferredPreVote; preVote != nil {
		r.election.deferredPreVote = nil
		if candidate := r.findContact(preVote.From); candidate != nil {
			r.sendSignal(candidate, wire.SignalKind_SIGNAL_KIND_LEADER_ALIVE)
		}
	}
	if r.state.Record.Epoch == r.state.Term {
		r.endAttempt()
	}
}
