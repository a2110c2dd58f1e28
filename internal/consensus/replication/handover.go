package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/location"
)

const (
	// quorumGracePeriod keeps a brief false suspicion from costing an election for every owned group.
	quorumGracePeriod = 400 * time.Millisecond
	// busyGracePeriod applies instead while an entry waits for its commit.
	busyGracePeriod = 100 * time.Millisecond
)

// HandOver steps down and asks the voter successorID to campaign at once.
//
// Raft's own transfer first waits a round trip for the successor's last acknowledgement. The link
// keeps the offer behind the last append instead, and the successor commits what is in flight.
func (r *Replica) HandOver(successorID uint64) {
	r.stepDown()
	r.offerOwnership(successorID)
}

func (r *Replica) offerOwnership(successorID uint64) {
	r.deferCampaign(successorID)
	r.sendElectionMessage(successorID, newOutgoingMessage(raftpb.MsgTimeoutNow, r.state.Term))
}

// chooseSuccessor returns the target of the move if it is available, or else the first such voter.
func (r *Replica) chooseSuccessor() uint64 {
	var successorID uint64
	for _, member := range r.Configuration().Members {
		if location.IsVoter(member) && r.findContact(member.ReplicaId).canTakeOwnership() &&
			(successorID == 0 || member.ReplicaId == r.Configuration().TargetOwnerId) {
			successorID = member.ReplicaId
		}
	}
	return successorID
}

// canTakeOwnership reports whether the member could take the ownership from this replica.
func (c *contact) canTakeOwnership() bool {
	return !c.peer.IsSelf() && !c.isLost() && c.peer.IsAvailable()
}

// shouldAvoidOwnership reports whether this node is stopping or has a stalled disk, and the other
// voters can commit without it.
func (r *Replica) shouldAvoidOwnership() bool {
	return (r.engine.isStopping || r.engine.links.IsDiskStalled()) && r.hasQuorum((*contact).canTakeOwnership)
}

func (r *Replica) handleHealthChange(changed *contact) {
	switch {
	case r.leadership != nil:
		r.checkQuorum()
		if !changed.isReachable() {
			changed.stopPipelining()
		} else if !changed.peer.IsSelf() {
			r.sendHeartbeatTo(changed)
		}
		r.markChanged()
	case !changed.isReachable():
		if changed.replicaID == r.election.leaderID {
			r.forgetLeader()
		}
		r.stopAwaiting(changed.replicaID)
	case r.state.Record.OwnerId == r.ID() && r.election.leaderID == 0 && !changed.peer.IsSelf():
		// An owner that lost its quorum may have left a voter behind.
		r.seekOwner()
	}
}

// checkQuorum makes a leader step down if it has no reachable quorum now and after a grace period.
func (r *Replica) checkQuorum() {
	if leadership := r.leadership; !r.HasReachableQuorum() {
		gracePeriod := quorumGracePeriod
		if r.log.last != r.log.applied {
			gracePeriod = busyGracePeriod
		}
		r.engine.env.Clock.AfterFunc(gracePeriod, func() {
			if r.leadership == leadership && !r.HasReachableQuorum() {
				r.stepDown()
			}
		})
	}
}
