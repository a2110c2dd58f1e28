package recovery

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// survey is one attempt to collect the reports of the other members of a replica's group.
type survey struct {
	*Recovery
	key   string
	state *wire.ReplicaState
	// comparedPeers restricts a comparison to these peers. It is nil in a full survey, which asks
	// every member and so can complete a recovery.
	comparedPeers []*link.Peer
	done          func(isSettled bool)

	phase surveyPhase
	// isUrgent is set once a request waits for the survey.
	isUrgent bool
	// hasAnnouncedBlockReason is set once the leader has been told what blocks the survey.
	hasAnnouncedBlockReason bool
	// last is the end of the log at the start of a full survey. A recovering replica does not change it.
	last raft.Position
	// newest holds the newest committed configuration that is known.
	newest *wire.Record
	round  round
	// firstRound is a complete earlier round, in which all members of repeated have answered (rule 3).
	firstRound round
	repeated   *wire.Configuration
	// retryNumber is Recovery.retryCount at the start.
	retryNumber int
	// homeReadCount identifies the last read of the home shard.
	homeReadCount int
}

// surveyPhase returns to phaseQuerying with each new query and each report, because the read of the home shard
// counts only if it has started after the last answer (rule 4).
type surveyPhase uint8

const (
	phaseQuerying surveyPhase = iota
	phaseReadingHome
	phaseHomeRead
	phaseEnded
)

func (r *Recovery) startSurvey(key string, comparedPeers []*link.Peer, done func(isSettled bool)) {
	state := r.engine.Catalog().FindState(key)
	// A replica can apply the entry that removes it and miss the Removal that follows.
	if configuration := state.GetRecord().GetConfiguration(); location.IsRemoved(configuration, state.GetReplicaId()) &&
		!configuration.Deleted {
		r.applyLateRemoval(key, state.Record)
		state = nil
	}
	if state == nil || r.surveys[key] != nil || !r.mayStartSurvey(key) {
		done(state == nil)
		return
	}
	s := &survey{
		Recovery: r, key: key, state: state, comparedPeers: comparedPeers, done: done, newest: state.Record, isUrgent: r.demanded[key],
		retryNumber: r.retryCount,
	}
	if s.isFull() {
		r.surveys[key] = s
		s.last, _ = r.engine.InspectLog(key, state)
	}
	s.advanceSurvey()
}

// mayStartSurvey is rules 6 and 11.
func (r *Recovery) mayStartSurvey(key string) bool {
	return r.lastStop.isErased && r.handler.DescribeUpgradeDelay(key) == ""
}

func (s *survey) isFull() bool { return s.comparedPeers == nil }

// advanceSurvey takes the next step after any event.
func (s *survey) advanceSurvey() {
	if s.phase == phaseEnded {
		return
	}
	s.env.Admission.NoteStep()
	state := s.engine.Catalog().FindState(s.key)
	if state.GetReplicaId() != s.state.ReplicaId || state.Record.Configuration.GroupId != s.newest.Configuration.GroupId {
		s.forgetRecovery(s.key)
		s.finishSurvey(true)
		return
	}
	s.state = state
	if s.round.isFenced(&s.fences) || s.firstRound.isFenced(&s.fences) || s.round.hasLossSince(s.firstRound) {
		s.round, s.firstRound, s.repeated = nil, nil, nil
	}
	required := s.queryMembers(s.newest.Configuration)
	if s.isFull() {
		s.querySender()
		s.resumeAfterCleanStop(required)
	}
	switch {
	case s.round.isAwaited() || s.phase == phaseReadingHome:
	case s.isFull():
		s.concludeFullSurvey(required)
	case s.hasNewerConfiguration():
		// The compared peers may have left the group, and know no more than the next configuration.
		s.restartAsFullSurvey()
	case s.hasLostQuorum():
		// No owner can tell this replica of its removal any more, but the home shard can.
		for _, asked := range required {
			if asked.isLost() {
				s.findings.markDeficient(s.key, asked.member.ReplicaId)
			}
		}
		s.restartAsFullSurvey()
	default:
		s.reconcileReplicas(s.collectAnswered(required))
	}
}

func (s *survey) isLost(member *wire.Member) bool {
	asked := s.round.findAnswer(member.ReplicaId)
	return asked != nil && asked.isLost() || s.membership.IsLost(member.Node)
}

func (s *survey) hasLostQuorum() bool {
	return !location.HasQuorum(s.newest.Configuration, func(voter *wire.Member) bool { return !s.isLost(voter) })
}

func (s *survey) hasNewerConfiguration() bool {
	return location.IsLaterConfiguration(s.newest.Configuration, s.state.Record.Configuration)
}

// queryMembers returns the answers of the other members of configuration, and asks those that the round
// lacks (rule 2). A learner may have become a voter without the knowledge of any old one. A retired voter
// may not know that it is, and may hold a vote of this replica's last boot.
func (s *survey) queryMembers(configuration *wire.Configuration) (answers round) {
	for _, member := range configuration.Members {
		if member.ReplicaId != s.state.ReplicaId && (s.isFull() || slices.Contains(s.comparedPeers, s.links.GetPeer(member.Node))) {
			answers = append(answers, s.queryMember(member))
		}
	}
	return answers
}

// querySender only looks for a newer configuration, which then decides whose answers are required.
func (s *survey) querySender() {
	if sender := s.senders[s.key]; sender != nil && sender.ReplicaId >= s.newest.Configuration.NextReplicaId {
		s.queryMember(sender)
	}
}

func (s *survey) queryMember(member *wire.Member) *answer {
	if known := s.round.findAnswer(member.ReplicaId); known != nil {
		return known
	}
	added := &answer{member: member, peer: s.links.GetPeer(member.Node)}
	s.round, s.phase = append(s.round, added), phaseQuerying
	if s.membership.IsLost(member.Node) {
		added.report, added.version = &wire.Report{Status: wire.ReplicaStatus_REPLICA_STATUS_LOST}, s.fences.getVersion(added.peer)
	} else {
		added.isAwaited, added.version = true, s.fences.getVersion(added.peer)
		s.sendQuery(added)
	}
	return added
}

// markUrgent repeats the unanswered queries, which may be waiting in a paced batch.
func (s *survey) markUrgent() {
	defer s.announceBlockReason()
	if s.isUrgent {
		return
	}
	s.isUrgent = true
	for _, asked := range s.round {
		if asked.isAwaited {
			s.sendQuery(asked)
		}
	}
	if s.phase == phaseReadingHome {
		s.homeReader.markUrgent(s.key)
	}
}

func (s *survey) sendQuery(asked *answer) {
	newest := s.newest.Configuration
	query := &wire.Query{
		Key: s.key, GroupId: newest.GroupId, ReplicaId: asked.member.ReplicaId, Generation: newest.Generation,
		ConfigurationTerm: newest.Term, ConfigurationIndex: newest.Index, Recovering: s.engine.Catalog().IsRecovering(s.state),
		AskerId: s.state.ReplicaId, LastTerm: s.last.Term, LastIndex: s.last.Index,
	}
	// The cluster state settles a fork of a home shard.
	if !location.IsShardKey(s.key) {
		query.Lineage = newest.Lineage
	}
	if s.isUrgent && query.Recovering {
		query.Obstacle = s.describeOwnBlockReason(s.key)
	}
	s.batcher.sendQuery(asked.peer, s.isUrgent, query, func(report *wire.Report) {
		version := s.fences.getVersion(asked.peer)
		// The fences that came with the report must outlast a crash before this replica counts as repaired (rule 9).
		s.links.State().RunWhenDurable(func() { s.handleReport(asked, report, version) })
	})
}

func (s *survey) handleReport(asked *answer, report *wire.Report, version fenceVersion) {
	if !asked.isAwaited {
		return
	}
	asked.report, asked.version, asked.isAwaited = report, version, false
	if report != nil && s.phase != phaseEnded {
		s.phase = phaseQuerying
	}
	s.membership.LazyState().MergeEntries(report.GetShardIndex())
	s.learnRecord(report.GetRecord(), report.GetStatus() == wire.ReplicaStatus_REPLICA_STATUS_REMOVED)
	// A replica that the record has removed has nothing to catch up on.
	if catalog := s.engine.Catalog(); s.isFull() && catalog.IsRecovering(s.state) && report.GetLastIndex() > s.last.Index && catalog.HasState(s.key) {
		s.engine.MarkBehind(s.key, s.state.ReplicaId, report.LastIndex)
	}
	s.advanceSurvey()
}

// learnRecord takes a committed record. isFinal says that the home shard has any deletion in it.
func (s *survey) learnRecord(record *wire.Record, isFinal bool) {
	if record == nil {
		return
	}
	learned, newest := record.Configuration, s.newest.Configuration
	if isFinal || !learned.Deleted {
		s.applyLateRemoval(s.key, record)
	}
	if learned.GroupId == newest.GroupId && location.IsLaterConfiguration(learned, newest) {
		s.newest = record
	}
}

// collectAnswered returns the answers that have a report, and schedules a comparison with each other peer.
func (s *survey) collectAnswered(answers round) (answered round) {
	for _, answer := range answers {
		if answer.isMissing() {
			s.noteMissedQuery(answer.peer)
		} else {
			answered = append(answered, answer)
		}
	}
	return answered
}

// noteMissedQuery schedules a comparison with peer, for its return if it is suspected.
func (r *Recovery) noteMissedQuery(peer *link.Peer) {
	if peer.IsSuspected() {
		r.getAbsence(peer).hasMissedQuery = true
	} else {
		r.VerifyAgain(peer)
	}
}

func (s *survey) restartAsFullSurvey() {
	s.phase = phaseEnded
	s.startSurvey(s.key, nil, func(isSettled bool) {
		if !isSettled {
			for _, peer := range s.comparedPeers {
				s.compareAgain(s.key, peer)
			}
		}
		s.done(isSettled)
	})
}

func (s *survey) finishSurvey(isSettled bool) {
	s.unregisterSurvey()
	s.done(isSettled)
}

func (s *survey) unregisterSurvey() {
	s.phase = phaseEnded
	if s.isFull() {
		delete(s.surveys, s.key)
	}
}
