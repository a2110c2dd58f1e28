package replication

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// endpoint is the address of another replica, or of this one, with what the node knows of its health. That
// replica is a member of the group, or a sender that a newer configuration must have added.
type endpoint struct {
	replicaID uint64
	peer      *link.Peer
	role      wire.Role
	isVoter   bool
	// isDraining is set if the member has asked the leader for its replacement, or has refused a transfer during a drain.
	isDraining bool
	// hasAckedInTime is set if the member took part in the last commit and that was not late.
	hasAckedInTime bool
	// isCatchUpQueued is set while the next batch for the member waits for its link.
	isCatchUpQueued bool
	// isWatched is set while the lagTracker follows the member.
	isWatched   bool
	queuedEvent linkEvent
	// absentBootID is the boot of the member's node that has started without it (I7), or 0.
	absentBootID uint64
	// responderBootID is the boot to which the member's vote or progress applies, or 0. In a document only a survey sets it.
	responderBootID uint64
	stall           stall
	// spareQueue is set if it may hold an append for the member.
	spareQueue *spareQueue
}

// isLost holds for one boot only, because the next may have the old disk again.
func (e *endpoint) isLost() bool { return e.absentBootID != 0 && e.absentBootID == e.peer.BootID() }

func (e *endpoint) isReachable() bool { return !e.isLost() && !e.peer.IsSuspected() }

// canAnswer reports whether the member is this replica, or is reachable on a node that has recovered
// and whose disk works.
func (e *endpoint) canAnswer() bool {
	return e.peer.IsSelf() || e.isReachable() && e.peer.IsAvailable() && !e.peer.IsRecovering()
}

// canTakeOwnership reports whether the member could take the ownership from this replica.
func (e *endpoint) canTakeOwnership() bool {
	return !e.peer.IsSelf() && !e.isLost() && e.peer.IsAvailable()
}

// canKeepOwnership reports whether the member could take the ownership, and has no fault for which it would pass it on.
func (e *endpoint) canKeepOwnership() bool { return e.canTakeOwnership() && !e.peer.IsAvoided() }

// endpointList starts with the members, in the order of the applied configuration. It holds values, because
// each pointer would cost an edit a cache miss. A pointer to an element must not be kept across a step.
type endpointList []endpoint

func (l endpointList) findByID(replicaID uint64) *endpoint {
	for index := range l {
		if l[index].replicaID == replicaID {
			return &l[index]
		}
	}
	return nil
}

// updateMembers matches the list to configuration, and keeps the senders that are newer than that.
func (l *endpointList) updateMembers(links *link.Manager, configuration *wire.Configuration) {
	// An empty list is that of a new replica, whose capacity is inline.
	updated := *l
	if len(updated) > 0 {
		updated = make(endpointList, 0, len(configuration.Members))
	}
	for _, member := range configuration.Members {
		known := l.findByID(member.ReplicaId)
		if known == nil || known.peer.Node().Name != member.Node.Name {
			known = &endpoint{replicaID: member.ReplicaId, peer: links.GetPeer(member.Node)}
		}
		// A node repeats its request while it drains, so one that is no longer draining is kept.
		known.isDraining = known.isDraining && location.IsMoving(configuration)
		known.role, known.isVoter = member.Role, location.IsVoter(member)
		updated = append(updated, *known)
	}
	for _, known := range *l {
		if known.replicaID >= configuration.NextReplicaId {
			updated = append(updated, known)
		}
	}
	*l = updated
}

// countOldVoters counts the voters that are not incoming.
func (l endpointList) countOldVoters() (count int) {
	for _, member := range l {
		if member.isVoter && member.role != wire.Role_ROLE_INCOMING {
			count++
		}
	}
	return count
}

// hasQuorum predicts whether a quorum can form. No commit or election relies on it (I1).
func (l endpointList) hasQuorum(counts func(*endpoint) bool) bool {
	var tally location.Tally
	for index := range l {
		if member := &l[index]; member.isVoter {
			tally.AddVoter(member.role, counts(member))
		}
	}
	return tally.HasQuorum()
}

// chooseSuccessor returns the target of a move if that voter can take the ownership, or else the first that can,
// or 0. A voter that is far behind would lose the election, so it is the last choice, after one that is stopping or avoided.
func (r *Replica) chooseSuccessor() (successorID uint64) {
	bestRank := 0
	for _, member := range r.endpoints {
		rank := 3
		if r.engine.IsLagging(r.key, member.replicaID) || r.MemberStatus(member.replicaID).NeedsState {
			rank = 1
		} else if member.peer.IsStopping() || member.peer.IsAvoided() {
			rank = 2
		} else if member.replicaID == r.Configuration().TargetOwnerId {
			rank = 4
		}
		if member.isVoter && member.canTakeOwnership() && rank > bestRank {
			successorID, bestRank = member.replicaID, rank
		}
	}
	return successorID
}

// getMaxRTT returns the longest RTT to a reachable member, with the delay that load adds to it.
func (l endpointList) getMaxRTT() time.Duration {
	const unmeasuredRTT = 300 * time.Millisecond
	var longest time.Duration
	for _, member := range l {
		if member.peer.IsSelf() || !member.isReachable() {
			continue
		}
		rtt, isMeasured := member.peer.RTT()
		if !isMeasured {
			rtt = unmeasuredRTT
		}
		longest = max(longest, rtt+member.peer.GetDelay())
	}
	return longest
}

// MemberStatus is the owner's view of one member.
type MemberStatus struct {
	Peer *link.Peer
	// IsLost is set if the member's node has restarted without it.
	IsLost     bool
	IsDraining bool
	// NeedsState is set if only a state transfer can bring the member up to date.
	NeedsState bool
	// IsCurrent is set if the member has state and every entry has been sent to it.
	IsCurrent bool
	// MatchIndex is the last index that the member has acknowledged in this term.
	MatchIndex uint64
}

// MemberStatus returns the owner's view of the member replicaID.
func (r *Replica) MemberStatus(replicaID uint64) MemberStatus {
	member := r.endpoints.findByID(replicaID)
	status := MemberStatus{Peer: member.peer, IsLost: member.isLost(), IsDraining: member.isDraining}
	if progress := r.findProgress(replicaID); progress != nil {
		status.MatchIndex = progress.MatchIndex()
		status.NeedsState = progress.Phase() == raft.PhaseAwaitingState
		status.IsCurrent = progress.Phase() == raft.PhasePipelining && progress.NextIndex() > r.log.Last().Index
	}
	return status
}

// HandleDrainRefusal records that the member replicaID has refused its state because its node is draining.
// Only the first refusal reports a change, because each change restarts the transfer.
func (r *Replica) HandleDrainRefusal(replicaID uint64) {
	if member := r.endpoints.findByID(replicaID); member != nil && !member.isDraining && r.leadership != nil {
		member.isDraining = true
		r.leadership.markChanged()
	}
}

// findProgress returns nil unless the replica leads and replicaID is a member.
func (r *Replica) findProgress(replicaID uint64) *raft.Progress {
	if leader := r.core.Leader(); leader != nil {
		return leader.FindProgress(replicaID)
	}
	return nil
}

// EstimateRoundTrip returns how long the slowest reachable member takes to answer, under the present load.
func (r *Replica) EstimateRoundTrip() time.Duration { return r.endpoints.getMaxRTT() }
