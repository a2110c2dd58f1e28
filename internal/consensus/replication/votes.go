package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

func (r *Replica) handleElectionMessage(message *wire.RaftMessage) {
	hasAdvanced := r.advanceCommit(Position{message.CommitTerm, message.Commit})
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		r.handleVoteRequest(message)
	case raftpb.MsgTimeoutNow:
		if message.Term != r.state.Term {
			return
		}
		r.election.leaderID = 0
		if r.isVoter() && !r.isBehindMinimum(r.log.last) {
			r.campaignWithoutPreVote()
		}
	default:
		term := r.state.Term
		r.handleVoteResponse(message)
		r.finishStep()
		hasAdvanced = hasAdvanced || r.state.Term > term
	}
	if hasAdvanced {
		r.resumeAttempt()
	}
}

// advanceCommit commits up to a position that another replica knows to be committed. Without it,
// new voters that missed the end of a joint configuration would wait for the old ones for ever.
//
// Unlike in Raft, the commit may be of a term above the replica's own (journal/library-assumptions.md).
func (r *Replica) advanceCommit(committed Position) bool {
	if r.leadership != nil || !r.log.hasUnapplied(committed) {
		return false
	}
	r.state.Commit = committed.Index
	r.stepDown()
	return true
}

func (r *Replica) handleVoteRequest(request *wire.RaftMessage) {
	candidate := r.findContact(request.From)
	candidateLast := Position{request.LogTerm, request.Index}
	if candidate == nil {
		return
	}
	if r.isBehindMinimum(candidateLast) {
		r.engine.handler.HandleRecoveryDemand(r.key)
		return
	}
	isNewTerm := request.Term > r.state.Term
	if raftpb.MessageType(request.Type) == raftpb.MsgPreVote && !r.admitPreVote(candidate, request) {
		return
	}
	wasLeading := r.leadership != nil
	r.answerVoteRequest(request)
	r.finishStep()
	if !isNewTerm || !r.isLoaded() {
		return
	}
	// A candidate that lacks only a new leader's first entry can still win. If that leader campaigned
	// at once, the two could depose each other for ever.
	if candidateLast.IsBefore(r.log.last) && !wasLeading {
		r.stopAwaiting(request.From)
		r.seekOwner()
	} else {
		r.deferCampaign(request.From)
	}
}

// admitPreVote reports whether request is answered now. A live leader or this replica's own campaign
// may take precedence.
func (r *Replica) admitPreVote(candidate *contact, request *wire.RaftMessage) bool {
	candidateLast := Position{request.LogTerm, request.Index}
	switch {
	case r.HasLiveLeader() && request.LogTerm > r.state.Term:
		// A later leader wrote that entry, so this one is deposed, even if none of its members can tell it.
	case r.leadership != nil:
		r.announceLeadership(candidate)
		return false
	case r.HasLiveLeader() && r.election.leaderID != request.From:
		r.election.deferredPreVote = request
		r.sendSignal(r.findContact(r.election.leaderID), wire.SignalKind_SIGNAL_KIND_CHECK_LEADER)
		return false
	case request.Term > r.state.Term && r.role == raft.StatePreCandidate && !candidateLast.IsBefore(r.log.last):
		if candidateLast == r.log.last && r.election.timer.IsPending() && r.outranksRival(request.From) {
			// The rival may have missed this replica's request, for example while it recovered.
			r.startPreVote()
			return false
		}
		r.stepDown()
	}
	return true
}

func (r *Replica) outranksRival(rivalID uint64) bool {
	ranked := location.RankMembers(r.state.Record)
	first := slices.IndexFunc(ranked, func(member *wire.Member) bool {
		return member.ReplicaId == rivalID || member.ReplicaId == r.ID()
	})
	return first >= 0 && ranked[first].ReplicaId == r.ID()
}
