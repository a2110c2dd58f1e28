package recovery

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// reconcileReplicas asks for an owner if a replica is lost or behind, or if a move or a deletion may have
// committed. Only an owner can repair or finish that.
func (s *survey) reconcileReplicas(answers round) {
	// A learner has no state until its transfer ends, and the move's owner tracks it.
	answers = slices.DeleteFunc(answers, func(a *answer) bool {
		return location.FindMember(s.newest.Configuration, a.member.ReplicaId).Role == wire.Role_ROLE_LEARNER
	})
	if s.recordMissingVoter(answers) {
		s.finishSurvey(true)
		return
	}
	last, pending := s.engine.InspectLog(s.key, s.state)
	replica := s.engine.Find(s.key)
	hasLeader := replica != nil && replica.HasLiveLeader()
	isSettled, isTracked := true, hasLeader
	for _, answer := range answers {
		if answer.isLost() || answer.getLastPosition() != last || len(pending) > 0 {
			isSettled = false
			// The logs of an active group differ at any moment, and its owner tracks them.
			if answer.isLost() || !hasLeader || s.newest.Configuration.Deleted {
				isTracked = false
				s.compareAgain(s.key, answer.peer)
				s.watchDiskSpace(answer.peer)
				s.watchDiskSpace(s.links.Self())
			}
			if answer.isLost() {
				s.findings.markDeficient(s.key, answer.member.ReplicaId)
			} else if !hasLeader && answer.getLastPosition().IsBefore(last) {
				s.findings.markBehind(s.key, answer.member.ReplicaId, max(1, s.state.Record.Epoch))
			}
		}
	}
	if isSettled || len(pending) == 0 && (s.isLeaderReplicating(answers) || s.awaitsDiskSpace(answers, last)) {
		s.finishSurvey(isSettled || isTracked)
		return
	}
	s.engine.Wake(s.key, s.state, s.newest, func(member *wire.Member) bool {
		return slices.ContainsFunc(answers, func(a *answer) bool { return a.member.ReplicaId == member.ReplicaId && a.isLost() })
	}, func() { s.done(isTracked) })
	s.unregisterSurvey()
}

// awaitsDiskSpace reports whether each member that differs from this replica, whose log ends at last, can only catch up
// on a disk that takes no appends. An owner would wait for that in memory.
func (s *survey) awaitsDiskSpace(answers round, last raft.Position) bool {
	return !s.newest.Configuration.Deleted && !location.IsShardKey(s.key) && !slices.ContainsFunc(answers, func(a *answer) bool {
		lagging := a.peer
		if last.IsBefore(a.getLastPosition()) {
			lagging = s.links.Self()
		}
		return a.isLost() || a.getLastPosition() != last && lagging.GetDiskPressure() <= host.GetGrowthLimit(0)
	})
}

// isLeaderReplicating reports whether the leader of the newest known term has answered, and ordinary
// replication is all that the group needs from it.
func (s *survey) isLeaderReplicating(answers round) bool {
	var leaderTerm uint64
	highestTerm := s.state.Term
	for _, answer := range answers {
		highestTerm = max(highestTerm, answer.report.Term)
		if answer.report.Leading {
			leaderTerm = max(leaderTerm, answer.report.Term)
		}
	}
	return leaderTerm == highestTerm && !slices.ContainsFunc(answers, (*answer).isLost) && !s.newest.Configuration.Deleted
}
