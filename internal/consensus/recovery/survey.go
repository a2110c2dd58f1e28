package recovery

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// survey is one attempt to collect the reports of the other voters of a replica's group.
type survey struct {
	*Recovery
	key   string
	state *wire.ReplicaState
	// comparedPeers restricts a comparison to these peers. It is nil in a full survey, which asks
	// every voter and so can complete a recovery.
	comparedPeers []*link.Peer
	done          func(isSettled bool)

	// isUrgent is set once a request waits for the survey.
	isUrgent bool
	// last is the end of the log at the start of a full survey. A recovering replica does not change it.
	last replication.Position
	// newest holds the newest committed configuration that is known.
	newest  *wire.Record
	pending []*wire.Configuration
	answers []*answer
	// outstandingCount is the number of unanswered queries and home shard reads.
	outstandingCount int
	// confirmedLostCount is the number of "lost" answers that preceded the last home shard read.
	confirmedLostCount int
}

type answer struct {
	member *wire.Member
	peer   *link.Peer
	// report is nil until it arrives, and after a failed query.
	report    *wire.Report
	isAwaited bool
}

func (a *answer) isLost() bool { return a.report.GetStatus() == wire.ReplicaStatus_REPLICA_STATUS_LOST }

func (a *answer) getLastPosition() replication.Position {
	return replication.Position{Term: a.report.LastTerm, Index: a.report.LastIndex}
}

func (r *Recovery) startSurvey(key string, comparedPeers []*link.Peer, done func(isSettled bool)) {
	state := r.engine.FindState(key)
	// A replica can apply the entry that removes it and miss the Removal that follows.
	if configuration := state.GetRecord().GetConfiguration(); location.IsRemoved(configuration, state.GetReplicaId()) &&
		!configuration.Deleted {
		r.engine.HandleRemoval(key, state.Record)
		state = nil
	}
	if state == nil || r.surveys[key] != nil {
		done(state == nil)
		return
	}
	s := &survey{
		Recovery: r, key: key, state: state, comparedPeers: comparedPeers, done: done, newest: state.Record, isUrgent: r.demanded[key],
	}
	if s.isFull() {
		r.surveys[key] = s
		s.last, s.pending = r.engine.InspectLog(key, state)
	}
	s.queryVoters()
}

func (s *survey) isFull() bool { return s.comparedPeers == nil }

// queryVoters queries the voters of the newest and the pending configurations that it has not asked yet.
func (s *survey) queryVoters() {
	var required []*answer
	for _, configuration := range location.ListCurrentConfigurations(s.newest.Configuration, s.pending) {
		for _, member := range configuration.Members {
			// A retired voter may not know that it is, and may hold a vote of this replica's last boot.
			if member.Role == wire.Role_ROLE_LEARNER || member.ReplicaId == s.state.ReplicaId {
				continue
			}
			if found := s.requireAnswer(member); found != nil && !slices.Contains(required, found) {
				required = append(required, found)
			}
		}
	}
	if s.outstandingCount == 0 {
		s.evaluateAnswers(required)
	}
}

func (s *survey) requireAnswer(member *wire.Member) *answer {
	// Uncommitted configurations of different terms may give one replica ID to different nodes.
	peer := s.links.GetPeer(member.Node)
	for _, known := range s.answers {
		if known.member.ReplicaId == member.ReplicaId && known.peer == peer {
			return known
		}
	}
	if !s.isFull() && !slices.Contains(s.comparedPeers, peer) {
		return nil
	}
	added := &answer{member: member, peer: peer}
	s.answers = append(s.answers, added)
	if s.handler.IsLost(member.Node) {
		added.report = &wire.Report{Status: wire.ReplicaStatus_REPLICA_STATUS_LOST}
		return added
	}
	s.outstandingCount++
	added.isAwaited = true
	s.sendQuery(added)
	return added
}

// markUrgent repeats the unanswered queries, which may be waiting in a paced batch.
func (s *survey) markUrgent() {
	if s.isUrgent {
		return
	}
	s.isUrgent = true
	for _, asked := range s.answers {
		if asked.isAwaited {
			s.sendQuery(asked)
		}
	}
}

func (s *survey) sendQuery(asked *answer) {
	s.batcher.sendQuery(asked.peer, s.isUrgent, &wire.Query{
		Key: s.key, GroupId: s.newest.Configuration.GroupId, ReplicaId: asked.member.ReplicaId,
		ConfigurationIndex: s.newest.Configuration.Index, Recovering: s.engine.IsRecovering(s.state),
		AskerId: s.state.ReplicaId, LastTerm: s.last.Term, LastIndex: s.last.Index,
	}, func(report *wire.Report) {
		if !asked.isAwaited {
			return
		}
		s.outstandingCount--
		asked.report, asked.isAwaited = report, false
		s.pending = append(s.pending, report.GetPending()...)
		s.learnRecord(report.GetRecord(), report.GetStatus() == wire.ReplicaStatus_REPLICA_STATUS_REMOVED)
		s.queryVoters()
	})
}

// learnRecord takes a committed record. isFinal says that the home shard has any deletion in it.
func (s *survey) learnRecord(record *wire.Record, isFinal bool) {
	if record == nil {
		return
	}
	if isFinal || !record.Configuration.Deleted {
		s.engine.HandleRemoval(s.key, record)
	}
	if record.Configuration.GroupId == s.newest.Configuration.GroupId && record.Configuration.Index > s.newest.Configuration.Index {
		s.newest = record
	}
}

func (s *survey) evaluateAnswers(answers []*answer) {
	state := s.engine.FindState(s.key)
	if state.GetReplicaId() != s.state.ReplicaId {
		s.finishSurvey(true)
		return
	}
	s.state = state
	answered := s.collectAnswered(answers)
	switch {
	case s.isFull():
		s.concludeFullSurvey(answers, answered)
	case s.newest.Configuration.Index > state.Record.Configuration.Index:
		// The compared peers may have left the group, and know no more than the next configuration.
		s.restartAsFullSurvey()
	default:
		s.reconcileReplicas(answered)
	}
}

// collectAnswered returns the answers that have a report, and schedules a comparison with each other peer.
func (s *survey) collectAnswered(answers []*answer) (answered []*answer) {
	for _, answer := range answers {
		switch {
		case answer.report != nil:
			answered = append(answered, answer)
		case answer.peer.IsSuspected():
			s.getAbsence(answer.peer).hasMissedQuery = true
		default:
			s.VerifyAgain(answer.peer)
		}
	}
	return answered
}

// concludeFullSurvey completes the recovery only if every voter has answered (I8).
func (s *survey) concludeFullSurvey(answers, answered []*answer) {
	if len(answered) < len(answers) {
		s.finishSurvey(false)
		return
	}
	if s.confirmLosses(answers) {
		s.completeRecovery(answers)
		s.reconcileReplicas(answers)
	}
}

func (s *survey) restartAsFullSurvey() {
	s.startSurvey(s.key, nil, func(isSettled bool) {
		if !isSettled {
			for _, peer := range s.comparedPeers {
				s.compareAgain(s.key, peer)
			}
		}
		s.done(isSettled)
	})
}

// confirmLosses reports whether every "lost" answer counts. If not, it reads the home shard, which
// knows of a newer configuration that a lost replica has forgotten, or it ends the survey.
func (s *survey) confirmLosses(answers []*answer) bool {
	// A home shard is its own home, and the read may need this replica's vote. Each half of a
	// configuration has at most one voter in a failure domain, so the others know what that one did.
	if location.IsShardKey(s.key) && s.countLostDomains(answers) <= 1 {
		return true
	}
	lostCount := countLost(s.answers)
	if countLost(answers) == 0 || lostCount == s.confirmedLostCount {
		return true
	}
	s.outstandingCount++
	s.handler.ReadHomeShard(s.key, func(record *wire.Record, failure *wire.Error) {
		if failure != nil {
			s.finishSurvey(false)
			return
		}
		s.outstandingCount--
		s.confirmedLostCount = lostCount
		s.learnRecord(record, true)
		s.queryVoters()
	})
	return false
}

func countLost(answers []*answer) (count int) {
	for _, answer := range answers {
		if answer.isLost() {
			count++
		}
	}
	return count
}

// countLostDomains counts the failure domains with a lost voter that has not been replaced.
func (s *survey) countLostDomains(answers []*answer) int {
	domains := map[string]bool{}
	for _, answer := range answers {
		if answer.isLost() && location.FindMember(s.newest.Configuration, answer.member.ReplicaId).GetRole() != wire.Role_ROLE_RETIRED {
			domains[answer.member.Node.FailureDomain] = true
		}
	}
	return len(domains)
}

func (s *survey) completeRecovery(answers []*answer) {
	var term uint64
	for _, answer := range s.answers {
		term = max(term, answer.report.GetTerm())
	}
	var minimum replication.Position
	// A configuration that committed during the survey may postdate the reports of all its voters.
	if newest := s.newest.Configuration; newest.Index > s.state.Record.Configuration.Index {
		minimum = replication.Position{Term: newest.Term, Index: newest.Index}
	}
	for _, answer := range answers {
		isVoter := location.HasVoter(s.newest.Configuration, answer.member.ReplicaId)
		if isVoter && minimum.IsBefore(answer.getLastPosition()) {
			minimum = answer.getLastPosition()
		}
	}
	s.engine.CompleteRecovery(s.key, s.state, term, minimum)
}

func (s *survey) finishSurvey(isSettled bool) {
	s.unregisterSurvey()
	s.done(isSettled)
}

func (s *survey) unregisterSurvey() {
	if s.isFull() {
		delete(s.surveys, s.key)
	}
}
