package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/quorum"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

func (r *Replica) startPreVote() { r.requestVotes(raft.StatePreCandidate, raftpb.MsgPreVote) }

func (r *Replica) startVote() { r.requestVotes(raft.StateCandidate, raftpb.MsgVote) }

// requestVotes starts a round of a campaign for the next term. The replica must not be the leader. One
// that has not applied a committed entry may not know the voters.
func (r *Replica) requestVotes(role raft.StateType, requestType raftpb.MessageType) {
	if !r.isVoter() || r.log.applied.Index < r.state.Commit {
		return
	}
	term := r.state.Term + 1
	r.role = role
	if role == raft.StateCandidate {
		r.saveVote(term, r.ID())
	}
	for _, voter := range r.contacts {
		voter.vote = quorum.VotePending
		if voter.isVoter && voter.replicaID != r.ID() {
			request := newOutgoingMessage(requestType, term)
			request.LogTerm, request.Index = r.log.last.Term, r.log.last.Index
			r.sendElectionMessage(voter.replicaID, request)
		}
	}
	r.election.roundCount++
	r.queueResponse(appendResponse{messageType: raftpb.MsgVoteResp, to: r.ID(), index: r.election.roundCount})
}

// saveVote stores the term and the vote in it.
func (r *Replica) saveVote(term, vote uint64) {
	if term != r.state.Term {
		r.election.leaderID = 0
	}
	mustSave := term != r.state.Term || vote != r.state.Vote
	r.state.Term, r.state.Vote = term, vote
	r.mustSaveState = r.mustSaveState || mustSave
}

// answerVoteRequest answers a request for a vote or a pre-vote, once the vote is durable.
func (r *Replica) answerVoteRequest(request *wire.RaftMessage) {
	isNewTerm, vote := request.Term > r.state.Term, r.state.Vote
	if isNewTerm {
		vote = 0
	}
	response := newOutgoingMessage(raftpb.MsgPreVoteResp, request.Term)
	response.Reject = request.Term < r.state.Term || vote != 0 && vote != request.From ||
		Position{request.LogTerm, request.Index}.IsBefore(r.log.last)
	if raftpb.MessageType(request.Type) == raftpb.MsgVote {
		if request.Term < r.state.Term {
			return
		}
		response.Type = int32(raftpb.MsgVoteResp)
		if !response.Reject {
			vote = request.From
		}
		r.saveVote(request.Term, vote)
		if isNewTerm {
			r.becomeFollower()
			r.notifyDeposedOwner(request.From)
		}
	} else if response.Reject {
		response.Term = r.state.Term
	}
	r.queueResponse(appendResponse{messageType: raftpb.MessageType(response.Type), to: request.From, term: response.Term, isRejection: response.Reject})
}

// notifyDeposedOwner sends the new term to the last owner. An idle owner sends nothing, and the
// candidate may not reach it, but any quorum that it still reaches includes a voter of the new term.
// If the message is lost, the link resets, and the owner then sends a heartbeat.
func (r *Replica) notifyDeposedOwner(candidateID uint64) {
	if ownerID := r.state.Record.OwnerId; ownerID != candidateID && ownerID != r.ID() {
		r.respondAfterSync(appendResponse{to: ownerID})
	}
}

func (r *Replica) handleVoteResponse(response *wire.RaftMessage) {
	voter := r.findContact(response.From)
	role := raft.StateCandidate
	vote := quorum.VoteWon
	if raftpb.MessageType(response.Type) == raftpb.MsgPreVoteResp {
		role = raft.StatePreCandidate
	}
	if response.Reject {
		vote = quorum.VoteLost
	}
	switch {
	case voter == nil || !voter.isMember || response.Term < r.state.Term:
	case response.Term > r.state.Term && (response.Reject || role == raft.StateCandidate):
		// Only a granted pre-vote names a term that its sender has not reached.
		r.saveVote(response.Term, 0)
		r.becomeFollower()
	case r.role == role:
		r.countVote(voter, vote)
	}
}

// countVote records the first answer of voter in the round, and ends the round if that decides it.
func (r *Replica) countVote(voter *contact, vote quorum.VoteResult) {
	if voter.vote == quorum.VotePending {
		voter.vote = vote
	}
	switch hasWon := r.hasQuorum(func(c *contact) bool { return c.vote == quorum.VoteWon }); {
	case hasWon && r.role == raft.StatePreCandidate:
		r.startVote()
	case hasWon:
		r.role = raft.StateLeader
		r.startLeading()
	case !r.hasQuorum(func(c *contact) bool { return c.vote != quorum.VoteLost }):
		r.becomeFollower()
	}
}

func (r *Replica) sendElectionMessage(recipientID uint64, message *outgoingMessage) {
	message.CommitTerm = r.Configuration().Term
	message.Commit = r.Configuration().Index
	message.Urgent = true
	r.sendRaftMessage(r.findContact(recipientID), message)
}
