package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/raft"
)

const (
	// quorumGracePeriod keeps a brief false suspicion from costing an election for every owned group.
	quorumGracePeriod = 400 * time.Millisecond
	// handOverRetryDelay separates the checks of a successor that is catching up.
	handOverRetryDelay = 500 * time.Millisecond
	// busyGracePeriod applies instead while an entry waits for its commit.
	busyGracePeriod = 100 * time.Millisecond
)

// HandOver steps down and asks the voter successorID to campaign at once.
//
// Raft's own transfer first waits a round trip for the successor's last acknowledgement. The link
// keeps the offer behind the last append instead, and the successor commits what is in flight.
func (r *Replica) HandOver(successorID uint64) {
	r.stepDown()
	r.election.deferCampaign(successorID)
	r.sender.sendMessage(&raft.Message{Type: raftpb.MsgTimeoutNow, To: successorID, Term: r.Term()})
}

// shouldHandOver also holds for an avoided node, once a healthy successor is current. Such a node still campaigns,
// because it may have the only complete log.
func (r *Replica) shouldHandOver() bool {
	if shouldAvoid := r.election.shouldAvoidOwnership(); shouldAvoid || !r.engine.links.Self().IsAvoided() {
		return shouldAvoid
	}
	successor := r.endpoints.findByID(r.chooseSuccessor())
	if successor == nil || !successor.canKeepOwnership() || successor.peer.IsStopping() {
		return false
	}
	isCurrent := r.MemberStatus(successor.replicaID).IsCurrent
	if l := r.leadership; !isCurrent && !l.handOverTimer.IsPending() {
		l.handOverTimer = r.engine.env.Clock.AfterFunc(handOverRetryDelay, func() {
			if l.isCurrent() {
				l.markChanged()
			}
		})
	}
	return isCurrent
}

// tryHandOver gives up the ownership, unless the only successor that would keep it is still catching up. A stopping node
// chooses no successor that is stopping too, which would return the ownership.
func (r *Replica) tryHandOver() bool {
	successorID := r.chooseSuccessor()
	if successor := r.endpoints.findByID(successorID); r.engine.isStopping && successor != nil && successor.peer.IsStopping() {
		if slices.ContainsFunc(r.endpoints, func(member endpoint) bool {
			return member.isVoter && member.canTakeOwnership() && !member.peer.IsStopping()
		}) {
			return false
		}
		successorID = 0
	}
	r.HandOver(successorID)
	return true
}

// handleHealthChange reacts to a member that has become reachable or unreachable.
func (l *leadership) handleHealthChange(changed *endpoint) {
	l.checkQuorum()
	if changed.isReachable() {
		if !changed.peer.IsSelf() {
			l.replica.sender.sendHeartbeat(changed)
		}
	} else if progress := l.leader.FindProgress(changed.replicaID); progress != nil {
		progress.StopPipelining()
	}
	l.markChanged()
}

// checkQuorum makes the leader step down if it has no reachable quorum now and after a grace period.
func (l *leadership) checkQuorum() {
	r := l.replica
	if r.HasReachableQuorum() {
		return
	}
	gracePeriod := quorumGracePeriod
	if len(r.log.Unapplied()) > 0 {
		gracePeriod = busyGracePeriod
	}
	r.engine.env.Clock.AfterFunc(gracePeriod, func() {
		if l.isCurrent() && !r.HasReachableQuorum() {
			r.stepDown()
		}
	})
}
