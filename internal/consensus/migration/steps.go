package migration

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// formerOwnerCount is how many former owners a configuration remembers.
const formerOwnerCount = 4

// HandleOwnerChange starts the transfers that members need, and takes the next step of a move.
func (m *Migrator) HandleOwnerChange(replica *replication.Replica) {
	m.UpdateTransfers(replica)
	m.wakeWaiters(replica)
	configuration, own := replica.Configuration(), m.moves[replica]
	if own != nil {
		own.reviewTimer.RunWithin(reviewInterval)
	}
	switch {
	case !replica.CanReconfigure():
	case !location.IsMoving(configuration):
		if own != nil && m.isPreempted(replica) {
			m.endMove(replica, ErrPreempted)
		} else if own != nil && own.isProposed {
			m.endMove(replica, ErrAbandoned)
		} else if own == nil {
			m.guardShard(replica)
		}
	case location.IsJoint(configuration):
		// The old owner commits this, so that the new one is elected by its own nearby voters. If
		// the old owner is outgoing, the engine offers the ownership when it applies the result.
		replica.ProposeConfiguration(leaveJoint, nil)
	case location.AwaitsJointConfiguration(configuration):
		m.promoteLearners(replica, own)
	default:
		m.completeMove(replica, own)
	}
}

// promoteLearners enters the joint configuration when the learners are ready. It abandons the move as
// soon as a learner is unavailable or stopping, because a voter that restarts needs that learner's answer (I8).
func (m *Migrator) promoteLearners(replica *replication.Replica, own *move) {
	if m.isBlockingWaiter(replica) {
		replica.ProposeConfiguration(removeNonVoters, nil)
		return
	}
	isReady := true
	for _, member := range replica.Configuration().Members {
		if member.Role != wire.Role_ROLE_LEARNER {
			continue
		}
		status := replica.MemberStatus(member.ReplicaId)
		if status.IsDraining || status.IsLost || !status.Peer.IsAvailable() || status.Peer.IsStopping() ||
			isNodeOccupied(replica, member) || own.isObsolete() {
			replica.ProposeConfiguration(removeNonVoters, nil)
			return
		}
		isReady = isReady && status.IsCurrent
	}
	if !isReady {
		return
	}
	// The old voters may all forget this move, so the home shard must know of it first (I9).
	// MarkPublished reports a change, which continues the move.
	if !location.IsShardKey(replica.Key()) && !replica.IsPublished() {
		own.reportRegistrationWait()
		return
	}
	if replica.Configuration().ShardGuard != nil {
		m.enterGuardedJoint(replica, own)
		return
	}
	own.markDecided()
	replica.ProposeConfiguration(enterJoint, nil)
}

// isNodeOccupied reports whether the node of learner holds another member, which was believed lost.
func isNodeOccupied(replica *replication.Replica, learner *wire.Member) bool {
	return slices.ContainsFunc(replica.Configuration().Members, func(other *wire.Member) bool {
		if other == learner || other.Node.Name != learner.Node.Name {
			return false
		}
		status := replica.MemberStatus(other.ReplicaId)
		return status.IsCurrent && !status.IsLost
	})
}

// completeMove hands over to the target of the node's own move, or else ends the move.
func (m *Migrator) completeMove(replica *replication.Replica, own *move) {
	targetID := replica.Configuration().TargetOwnerId
	if own != nil {
		target := replica.MemberStatus(targetID)
		isUsable := !target.IsLost && target.Peer.IsAvailable() && (targetID == replica.ID() || !target.Peer.IsAvoided())
		own.isDecided = isUsable
		if isUsable && targetID != replica.ID() {
			if target.IsCurrent {
				replica.HandOver(targetID)
			}
			return
		}
	}
	replica.ProposeConfiguration(removeNonVoters, nil)
}

// addLearners starts a move to voters. A node keeps the replica that it has unless that is lost.
func addLearners(replica replication.View, next *wire.Configuration, voters []*wire.Member, plan Plan, now time.Time) {
	leaving := next.Members
	next.Members = nil
	for _, voter := range voters {
		index := slices.IndexFunc(leaving, func(member *wire.Member) bool {
			return member.Node.Name == voter.Node.Name && !replica.MemberStatus(member.ReplicaId).IsLost
		})
		if index >= 0 {
			next.Members = append(next.Members, leaving[index])
			leaving = slices.Delete(leaving, index, index+1)
			continue
		}
		next.Members = append(next.Members, &wire.Member{
			ReplicaId: next.NextReplicaId, Node: voter.Node, BootId: voter.BootId, Role: wire.Role_ROLE_LEARNER, AllocationUnixMs: now.UnixMilli(),
		})
		next.NextReplicaId++
	}
	for _, member := range leaving {
		member.Leaving = true
	}
	next.Members = append(next.Members, leaving...)
	next.TargetOwnerId = next.Members[0].ReplicaId
	if plan.History != nil {
		next.PlacementHistory = plan.History
	}
	if plan.Configure != nil {
		plan.Configure(next)
	} else {
		next.HomeSites, next.CopyHolders = nil, slices.DeleteFunc(next.CopyHolders, func(holder *wire.Node) bool {
			return !slices.ContainsFunc(voters, func(voter *wire.Member) bool { return voter.Node.Name == holder.Name })
		})
	}
	if owner := location.FindMember(next, replica.ID()); owner.Leaving {
		others := slices.DeleteFunc(next.FormerOwners, func(node *wire.Node) bool { return node.Name == owner.Node.Name })
		next.FormerOwners = append([]*wire.Node{owner.Node}, others[:min(len(others), formerOwnerCount-1)]...)
	}
}

func enterJoint(next *wire.Configuration) {
	for _, member := range next.Members {
		if member.Role == wire.Role_ROLE_LEARNER {
			member.Role = wire.Role_ROLE_INCOMING
		} else if member.Leaving {
			member.Role = wire.Role_ROLE_OUTGOING
		}
	}
}

func leaveJoint(next *wire.Configuration) {
	for _, member := range next.Members {
		switch member.Role {
		case wire.Role_ROLE_INCOMING:
			member.Role = wire.Role_ROLE_VOTER
		case wire.Role_ROLE_OUTGOING:
			member.Role = wire.Role_ROLE_RETIRED
		}
	}
}

// removeNonVoters ends a move: it abandons one before the joint configuration and finishes one after it.
func removeNonVoters(next *wire.Configuration) {
	next.Members = slices.DeleteFunc(next.Members, func(member *wire.Member) bool { return !location.IsVoter(member) })
	for _, member := range next.Members {
		member.Leaving = false
	}
	next.TargetOwnerId = 0
}
