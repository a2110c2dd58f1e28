package raft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// campaign holds the answers in one round of pre-votes or votes.
type campaign struct {
	// round counts the rounds that the replica has started. Several rounds of pre-votes can share a term.
	round                   uint64
	grantedIDs, rejectedIDs []uint64
}

// recordVote keeps the first answer of each voter.
func (c *campaign) recordVote(voterID uint64, isGranted bool) {
	switch {
	case slices.Contains(c.grantedIDs, voterID) || slices.Contains(c.rejectedIDs, voterID):
	case isGranted:
		c.grantedIDs = append(c.grantedIDs, voterID)
	default:
		c.rejectedIDs = append(c.rejectedIDs, voterID)
	}
}

func (c *campaign) hasGranted(voter *wire.Member) bool {
	return slices.Contains(c.grantedIDs, voter.ReplicaId)
}

func (c *campaign) mayGrant(voter *wire.Member) bool {
	return !slices.Contains(c.rejectedIDs, voter.ReplicaId)
}

// CountsOn reports whether a vote of voterID, or its acknowledgement of an uncommitted entry, could still complete a quorum.
func (c *Core) CountsOn(voterID uint64) bool {
	if c.leader != nil {
		progress := c.leader.FindProgress(voterID)
		return progress != nil && progress.flow.Match > c.state.Commit
	}
	return c.role == RoleCandidate && slices.Contains(c.campaign.grantedIDs, voterID)
}

// StartPreVote asks the voters whether they would elect the replica. If a quorum would, the vote follows.
func (c *Core) StartPreVote() {
	if c.canCampaign() {
		c.requestVotes(RolePreCandidate, raftpb.MsgPreVote, c.state.Term+1)
	}
}

// StartVote starts the next term and asks for votes in it.
func (c *Core) StartVote() {
	if c.canCampaign() {
		c.enterTerm(c.state.Term + 1)
		c.castVote(c.state.ReplicaId)
		c.requestVotes(RoleCandidate, raftpb.MsgVote, c.state.Term)
	}
}

// canCampaign is false while a committed entry is unapplied, because that entry may change the voters.
func (c *Core) canCampaign() bool {
	c.assert(c.role != RoleLeader, "a leader steps down before it campaigns")
	return c.IsVoter() && !c.HasCommittedEntries()
}

func (c *Core) requestVotes(role Role, requestType raftpb.MessageType, term uint64) {
	c.role, c.campaign = role, campaign{round: c.campaign.round + 1}
	for _, member := range c.getConfiguration().Members {
		if location.IsVoter(member) && member.ReplicaId != c.state.ReplicaId {
			c.outbox.addMessage(Message{Type: requestType, To: member.ReplicaId, Term: term, LogTerm: c.log.last.Term, Index: c.log.last.Index})
		}
	}
	// A candidate that won with its own unsynced vote could crash, and then vote for another in that term.
	c.outbox.addResponse(Response{Type: raftpb.MsgVoteResp, To: c.state.ReplicaId, Term: term, Index: c.campaign.round})
}

func (c *Core) handleVoteResponse(response *wire.RaftMessage) {
	role := RoleCandidate
	if raftpb.MessageType(response.Type) == raftpb.MsgPreVoteResp {
		role = RolePreCandidate
	}
	switch {
	case !c.isMember(response.From) || response.Term < c.state.Term:
	case response.Term > c.state.Term && (response.Reject || role == RoleCandidate):
		// Only a granted pre-vote names a term that its sender has not reached.
		c.enterTerm(response.Term)
	case c.role == role:
		c.countVote(response.From, !response.Reject)
	}
}

// countVote records an answer, and ends the round if that decides it.
func (c *Core) countVote(voterID uint64, isGranted bool) {
	c.campaign.recordVote(voterID, isGranted)
	switch hasWon := location.HasQuorum(c.getConfiguration(), c.campaign.hasGranted); {
	case hasWon && c.role == RolePreCandidate:
		c.StartVote()
	case hasWon:
		c.becomeLeader()
	case !location.HasQuorum(c.getConfiguration(), c.campaign.mayGrant):
		c.BecomeFollower()
	}
}
