package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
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
	if !isCurrent {
		r.leadership.retryHandOver(handOverRetryDelay)
	}
	return isCurrent
}

// tryHandOver gives up the ownership, unless the only successor that would keep it is still catching up. A stopping node
// chooses no successor that is stopping too, which would return the ownership.
func (r *Replica) tryHandOver() bool {
	successorID := r.chooseSuccessor()
	if successor := r.endpoints.findByID(successorID); r.engine.isStopping && successor != nil && successor.peer.IsStopping() {
		if r.hasRemainingSuccessor() {
			return false
		}
		// No later owner would tell the voters that the last configuration has committed.
		if slices.ContainsFunc(r.endpoints, func(member endpoint) bool {
			return member.isVoter && member.canTakeOwnership() && r.MemberStatus(member.replicaID).MatchIndex < r.Configuration().Index
		}) {
			r.leadership.retryHandOver(busyGracePeriod)
			return false
		}
		r.sender.broadcastHeartbeat()
		successorID = 0
	}
	r.HandOver(successorID)
	return true
}

// hasRemainingSuccessor reports whether another voter can take the ownership, and is not stopping.
func (r *Replica) hasRemainingSuccessor() bool {
	return slices.ContainsFunc(r.endpoints, func(member endpoint) bool {
		return member.isVoter && member.canTakeOwnership() && !member.peer.IsStopping()
	})
}

// mustEndMoveBeforeStop reports whether all voters are stopping during a change of the configuration. Each would then need
// the answer of every member at its next start, and one node that stays down would block the group (rule 13).
func (r *Replica) mustEndMoveBeforeStop() bool {
	return r.engine.isStopping && !r.hasRemainingSuccessor() &&
		(location.IsMoving(r.Configuration()) || slices.ContainsFunc(r.log.Unapplied(), (*wire.Entry).GetIsConfiguration))
}

// retryHandOver has the owner evaluate shouldHandOver again, unless that is scheduled already.
func (l *leadership) retryHandOver(delay time.Duration) {
	if !l.handOverTimer.IsPending() {
		l.handOverTimer = l.replica.engine.env.Clock.AfterFunc(delay, func() {
			if l.isCurrent() {
				l.markChanged()
			}
		})
	}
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
