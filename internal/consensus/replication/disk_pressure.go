package replication

import (
	"fmt"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

// All replicas of a document store the same bytes, so its owner decides for all of them, from the host.DiskPressure
// that each node reports on its links. These rules only delay appends, so safety does not depend on them (I1).

const (
	// fullDiskRetryDelay follows a refusal. handoverRetryDelay applies instead if another voter takes over.
	fullDiskRetryDelay = 500 * time.Millisecond
	handoverRetryDelay = 10 * time.Millisecond
	// heldAppendInterval is how often a leader checks whether a member without space needs its appends after all.
	heldAppendInterval = 250 * time.Millisecond
	// For newLeaderDuration, no small append is held. The former owner redirects its requests only once it has the new record.
	newLeaderDuration = time.Second
)

// HasDiskPressure reports whether the disk of any member is low. Otherwise AdmitWrite admits everything.
func (r *Replica) HasDiskPressure() bool {
	for index := range r.endpoints {
		if r.endpoints[index].peer.GetDiskPressure() != host.PressureNone {
			return true
		}
	}
	return false
}

// AdmitWrite returns a retryable error unless the owner and a quorum have a pressure of at most limit. If only
// the owner lacks the space, it hands the ownership over.
func (r *Replica) AdmitWrite(limit host.DiskPressure) *wire.Error {
	l, self := r.leadership, r.endpoints.findByID(r.ID())
	if l == nil {
		return NewRedirect().Error
	}
	if now := r.engine.getTime(); l.pressuredWriteAt == 0 || now-l.pressuredWriteAt >= fullDiskRetryDelay {
		// The repairer replaces the members for which ShouldLeaveDisk holds.
		l.pressuredWriteAt = max(now, 1)
		l.markChanged()
		for _, member := range r.endpoints {
			// Only an open link reports that the pressure has fallen.
			if !member.hasSpace(limit) && !member.peer.IsSelf() && !member.peer.IsConnected() {
				member.peer.Probe()
			}
		}
	}
	switch {
	case !r.hasQuorumWithSpace(limit):
		return r.newFullDiskError(limit, fullDiskRetryDelay)
	case self.hasSpace(limit):
		return nil
	case r.chooseSuccessorWithSpace(limit) == 0:
		return r.newFullDiskError(limit, fullDiskRetryDelay)
	default:
		// The caller is inside the state machine.
		r.engine.env.Clock.Schedule(0, func() {
			if successorID := r.chooseSuccessorWithSpace(limit); l.isCurrent() && successorID != 0 {
				r.HandOver(successorID)
			}
		})
		return r.newFullDiskError(limit, handoverRetryDelay)
	}
}

// ShouldLeaveDisk reports whether the document is being written, and is too large for the disk of member.
func (r *Replica) ShouldLeaveDisk(member *link.Peer) bool {
	pressure := member.GetDiskPressure()
	return pressure != host.PressureNone && r.leadership != nil && r.leadership.pressuredWriteAt != 0 &&
		pressure > host.GetDepartureLimit(r.StateMachine().SizeBytes())
}

func (e *endpoint) hasSpace(limit host.DiskPressure) bool { return e.peer.GetDiskPressure() <= limit }

func (r *Replica) hasQuorumWithSpace(limit host.DiskPressure) bool {
	return r.endpoints.hasQuorum(func(voter *endpoint) bool {
		return voter.hasSpace(limit) && (voter.peer.IsSelf() || voter.isReachable())
	})
}

// chooseSuccessorWithSpace returns the first voter with space that would win an election, or 0.
func (r *Replica) chooseSuccessorWithSpace(limit host.DiskPressure) uint64 {
	for _, member := range r.endpoints {
		if member.isVoter && member.hasSpace(limit) && member.canTakeOwnership() && r.MemberStatus(member.replicaID).IsCurrent {
			return member.replicaID
		}
	}
	return 0
}

func (r *Replica) newFullDiskError(limit host.DiskPressure, retryDelay time.Duration) *wire.Error {
	var names []string
	for _, member := range r.endpoints {
		if member.isVoter && !member.hasSpace(limit) {
			names = append(names, member.peer.Node().Name)
		}
	}
	return &wire.Error{
		Code: wire.ErrorCode_ERROR_CODE_OVERLOADED, IsDiskFull: true, RetryAfterMs: uint32(retryDelay.Milliseconds()),
		Message: fmt.Sprintf("the document cannot grow, because these nodes have too little disk space for it: %s", strings.Join(names, ", ")),
	}
}

// isHeldForDisk reports whether an append of sizeBytes to recipient waits until that has more space. It does so
// while the group can grow without recipient. Otherwise no growth is admitted, and only a large backlog waits.
func (s *sender) isHeldForDisk(recipient *endpoint, sizeBytes int) bool {
	r, pressure := s.replica, recipient.peer.GetDiskPressure()
	if pressure == host.PressureNone || r.applier.machine == nil || location.IsShardKey(r.key) {
		return false
	}
	limit := host.GetGrowthLimit(r.applier.machine.SizeBytes())
	isNewLeader := r.leadership == nil || r.engine.getTime()-r.leadership.startedAt < newLeaderDuration
	if pressure <= limit || isNewLeader && !link.IsLarge(sizeBytes) {
		return false
	}
	if r.endpoints.hasQuorum(func(voter *endpoint) bool { return voter.hasSpace(limit) && voter.canAnswer() }) {
		return true
	}
	progress := r.findProgress(recipient.replicaID)
	isBehind := progress != nil && progress.NextIndex() <= r.state.Commit
	return link.IsLarge(sizeBytes) && isBehind && (pressure == host.PressureCritical || s.isCatchingUp(recipient))
}
