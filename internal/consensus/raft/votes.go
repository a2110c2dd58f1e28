package raft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

// IsBehindMinimum reports whether the replica must not support a candidate, itself included, whose log
// ends at last. The disk of a restarted replica may lack entries that it acknowledged, so until its log
// has reached the minimum of its recovery, that minimum stands in for its log (I8). The caller checks
// this before it starts a campaign or passes a request for a vote to Step.
func (c *Core) IsBehindMinimum(last Position) bool {
	minimum := Position{c.state.MinimumTerm, c.state.MinimumIndex}
	return c.log.last.IsBefore(minimum) && last.IsBefore(minimum)
}

// handleVoteRequest answers a request for a vote or a pre-vote.
func (c *Core) handleVoteRequest(request *wire.RaftMessage) {
	response := Response{Type: raftpb.MsgVoteResp, To: request.From, Term: request.Term, IsRejection: c.mustReject(request)}
	switch {
	case raftpb.MessageType(request.Type) == raftpb.MsgPreVote:
		// A pre-vote changes nothing here. A rejection tells a candidate that is behind of the current term.
		response.Type = raftpb.MsgPreVoteResp
		if response.IsRejection {
			response.Term = c.state.Term
		}
	case request.Term < c.state.Term:
		return
	default:
		if request.Term > c.state.Term {
			c.enterTerm(request.Term)
			c.notifyDeposedOwner(request.From)
		}
		if !response.IsRejection {
			c.castVote(request.From)
		}
	}
	c.outbox.addResponse(response)
}

// VoteWithoutCore changes state as a Core would for request, and returns its response, if that step would only grant a vote in a new
// term. Otherwise it changes nothing and returns false. The log must end at the checkpoint, and have reached its minimum.
// That covers the recorded owner after its restart. The caller stores state before it sends the response.
func VoteWithoutCore(state *wire.ReplicaState, request *wire.RaftMessage) (response Response, isGranted bool) {
	if raftpb.MessageType(request.Type) != raftpb.MsgVote || request.Term <= state.Term || request.From != state.Record.OwnerId ||
		request.LogTerm != state.CheckpointTerm || request.Index != state.CheckpointIndex {
		return Response{}, false
	}
	state.Term, state.Vote = request.Term, request.From
	return Response{Type: raftpb.MsgVoteResp, To: request.From, Term: request.Term}, true
}

// mustReject holds the two rules that make elections safe. One vote in each term allows only one leader
// in it. No vote for a log that is behind gives that leader every committed entry, because its quorum
// intersects the quorum of each commit.
func (c *Core) mustReject(request *wire.RaftMessage) bool {
	hasVotedForAnother := request.Term == c.state.Term && c.state.Vote != 0 && c.state.Vote != request.From
	return request.Term < c.state.Term || hasVotedForAnother || Position{request.LogTerm, request.Index}.IsBefore(c.log.last)
}

func (c *Core) castVote(candidateID uint64) {
	if c.state.Vote != candidateID {
		c.assert(c.state.Vote == 0, "a replica votes once in each term")
		c.state.Vote = candidateID
		c.outbox.MustSaveState = true
	}
}

// notifyDeposedOwner sends the new term to the last owner. An idle owner sends nothing, and the
// candidate may not reach it, but any quorum that it still reaches includes a voter of the new term.
// If the message is lost, the link resets, and the owner then sends a heartbeat.
func (c *Core) notifyDeposedOwner(candidateID uint64) {
	if ownerID := c.state.Record.OwnerId; ownerID != candidateID && ownerID != c.state.ReplicaId {
		c.sendTerm(ownerID)
	}
}
