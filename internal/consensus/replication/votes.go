package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// votePolicy decides when Raft sees an election message, and what the message means for the replica's own
// attempt. It keeps a group with a working leader, and lets one of several concurrent candidates win.
type votePolicy struct {
	replica *Replica
	// deferredPreVote waits for the result of a check of the leader.
	deferredPreVote *wire.RaftMessage
}

func (v *votePolicy) handleMessage(message *wire.RaftMessage) {
	r := v.replica
	hasAdvanced := r.core.LearnCommit(raft.Position{Term: message.CommitTerm, Index: message.Commit})
	if hasAdvanced {
		r.finishStep()
	}
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		v.handleVoteRequest(message)
	case raftpb.MsgTimeoutNow:
		if message.Term != r.Term() {
			return
		}
		r.core.ForgetLeader()
		if r.core.IsVoter() && !r.core.IsBehindMinimum(r.log.Last()) {
			r.election.campaignWithoutPreVote()
		}
	default:
		term := r.Term()
		r.stepMessage(message)
		hasAdvanced = hasAdvanced || r.Term() > term
	}
	if hasAdvanced {
		r.election.resumeAttempt()
	}
}

func getLastPosition(request *wire.RaftMessage) raft.Position {
	return raft.Position{Term: request.LogTerm, Index: request.Index}
}

func (v *votePolicy) handleVoteRequest(request *wire.RaftMessage) {
	r := v.replica
	candidate := r.endpoints.findByID(request.From)
	if candidate == nil {
		return
	}
	if r.core.IsBehindMinimum(getLastPosition(request)) {
		r.engine.handler.HandleRecoveryDemand(r.key)
		return
	}
	isNewTerm := request.Term > r.Term()
	if raftpb.MessageType(request.Type) == raftpb.MsgPreVote && !v.admitPreVote(candidate, request) {
		return
	}
	wasLeading := r.IsLeader()
	r.stepMessage(request)
	if r.isUnloaded {
		return
	}
	v.offerLog(request)
	if !isNewTerm {
		return
	}
	// A candidate that lacks only a new leader's first entry can still win. If that leader campaigned
	// at once, the two could depose each other indefinitely.
	if (getLastPosition(request).IsBefore(r.log.Last()) || v.canWinInstead(request)) && !wasLeading {
		r.election.stopAwaiting(request.From)
		r.election.startAttempt()
	} else {
		r.election.deferCampaign(request.From)
	}
}

// admitPreVote reports whether request is answered now. A live leader or this replica's own campaign
// may take precedence.
func (v *votePolicy) admitPreVote(candidate *endpoint, request *wire.RaftMessage) bool {
	r, candidateLast := v.replica, getLastPosition(request)
	switch {
	case r.HasLiveLeader() && request.LogTerm > r.Term():
		// A later leader wrote that entry, so this one is deposed, even if none of its members can tell it.
	case r.IsLeader():
		r.signaler.announceLeadership(candidate)
		return false
	case r.HasLiveLeader() && r.core.LeaderID() != request.From && !v.isLeaderOverdue():
		r.engine.preVoters.addReplica(r)
		v.deferredPreVote = request
		r.signaler.checkLeader()
		return false
	case request.Term > r.Term() && r.core.Role() == raft.RolePreCandidate && !candidateLast.IsBefore(r.log.Last()):
		if candidateLast == r.log.Last() && r.election.phase != electionIdle && v.hasPrecedence(request) {
			// The other candidate may have missed this replica's request, for example while it recovered.
			r.election.startPreVote()
			return false
		}
		r.stepDown()
	}
	return true
}

// offerLog lets the sender of request win in place of this replica, whose log may be the only one that a quorum accepts.
func (v *votePolicy) offerLog(request *wire.RaftMessage) {
	r := v.replica
	if raftpb.MessageType(request.Type) == raftpb.MsgPreVote && !request.LacksQuorum && r.engine.env.ClusterVersion.IsFinalized() &&
		!r.HasLiveLeader() && r.election.isUnableToWin() {
		r.core.OfferLog(request)
		r.drainOutbox()
	}
}

// handleOffer repeats the campaign that the offered entries let the replica win.
func (v *votePolicy) handleOffer(offer *wire.RaftMessage) {
	r, previousLast := v.replica, v.replica.log.Last()
	if r.HasLiveLeader() {
		return
	}
	if r.stepMessage(offer); !r.isUnloaded && r.log.Last() != previousLast {
		r.election.stopAwaiting(offer.From)
		r.election.resumeAttempt()
	}
}

// isLeaderOverdue is enough to confirm a candidate's suspicion. This replica is usually farther from the leader, so its
// own suspicion would come up to a probe's timeout later.
func (v *votePolicy) isLeaderOverdue() bool {
	leader := v.replica.endpoints.findByID(v.replica.core.LeaderID())
	return leader != nil && leader.peer.IsInexplicablyOverdue()
}

// canWinInstead reports whether the sender of request reaches no quorum, while this replica does and can get its vote.
func (v *votePolicy) canWinInstead(request *wire.RaftMessage) bool {
	r := v.replica
	return request.LacksQuorum && !r.log.Last().IsBefore(getLastPosition(request)) && !r.election.isUnableToWin()
}

// hasPrecedence decides between pre-candidates with equal logs: one that reaches a quorum goes first, and then the higher rank.
func (v *votePolicy) hasPrecedence(request *wire.RaftMessage) bool {
	if lacksQuorum := !v.replica.HasReachableQuorum(); lacksQuorum != request.LacksQuorum {
		return request.LacksQuorum
	}
	return v.hasHigherRank(request.From)
}

// hasHigherRank reports whether this replica comes before otherID in the election order.
func (v *votePolicy) hasHigherRank(otherID uint64) bool {
	ranked, ownID := location.RankMembers(v.replica.Record()), v.replica.ID()
	first := slices.IndexFunc(ranked, func(member *wire.Member) bool {
		return member.ReplicaId == otherID || member.ReplicaId == ownID
	})
	return first >= 0 && ranked[first].ReplicaId == ownID
}

// handleLeaderLoss answers the pre-vote that waited for the check of the leader.
func (v *votePolicy) handleLeaderLoss() {
	v.replica.core.ForgetLeader()
	v.answerDeferredPreVote()
	v.replica.election.resumeAttempt()
}

func (v *votePolicy) answerDeferredPreVote() {
	if preVote := v.deferredPreVote; preVote != nil {
		v.deferredPreVote = nil
		v.handleVoteRequest(preVote)
	}
}

// handleLeaderAlive passes the result of a check of the leader to the candidate that caused it.
func (v *votePolicy) handleLeaderAlive() {
	r := v.replica
	if preVote := v.deferredPreVote; preVote != nil {
		v.deferredPreVote = nil
		if candidate := r.endpoints.findByID(preVote.From); candidate != nil {
			r.signaler.sendSignal(candidate, wire.SignalKind_SIGNAL_KIND_LEADER_ALIVE)
		}
	}
	if r.Record().Epoch == r.Term() {
		r.election.endAttempt()
	}
}
