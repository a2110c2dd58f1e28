package recovery

import (
	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// maxDetachedCount bounds the surveys that wait for a home shard without a slot of the sweep. It lets
// a batch of reads have about 16 keys for each shard.
const maxDetachedCount = 16 * location.ShardCount

// concludeFullSurvey follows the last answer of a round, and a read of the home shard.
func (s *survey) concludeFullSurvey(required round) {
	answered, mayOmit := s.collectAnswered(required), s.mayOmitVoter(required)
	if !mayOmit && len(s.listOmittedIDs(required)) > 0 {
		s.repeated = nil // A first round that has omitted a voter does not count.
	}
	switch {
	case len(answered) < len(required) && !mayOmit:
		if s.retryNumber != s.retryCount {
			// The silent member may have returned since its query failed, and the pass for that skips a running survey.
			s.retryNumber, s.round, s.firstRound, s.repeated = s.retryCount, nil, nil, nil
			s.advanceSurvey()
			return
		}
		s.recordBlockReason(blockReason{cause: causeSilentMember, silent: required.listSilentPeers(), isUrgent: s.isUrgent})
		s.finishSurvey(false)
	case !s.engine.IsIntact(s.key, s.state):
		s.concludeRecovery(answered)
	case s.phase == phaseQuerying && s.mayHaveMissedRemoval(answered):
		s.readHomeShard()
	default:
		s.reconcileReplicas(answered)
	}
}

// mayHaveMissedRemoval reports whether only lost voters may have known of this replica's removal. A home
// shard reads itself, so while its other voters form a quorum, the read can add nothing to their election.
func (s *survey) mayHaveMissedRemoval(answers round) bool {
	newest := s.newest.Configuration
	if location.IsShardKey(s.key) {
		return s.hasLostQuorum()
	}
	return answers.selectVoters(newest).countLostDomains() > 0
}

// concludeRecovery applies rules 3 to 5 to the answers of all other members.
func (s *survey) concludeRecovery(answers round) {
	newest, isShard := s.newest.Configuration, location.IsShardKey(s.key)
	voters := answers.selectVoters(newest)
	// Each half of a configuration has at most one voter in a failure domain, so the others know what that one did.
	isShardInDoubt := isShard && (voters.countLostDomains() > 1 || s.isShardSuperseded(answers))
	// Intact voters may belong to a history that has a void disk's replica ID but not its log.
	needsHomeRead := isShardInDoubt || !isShard && (!voters.isIntact() || s.handler.IsVoid(s.key))
	switch {
	case (isShard || location.IsMoving(newest)) && s.repeated != newest:
		// The answers of one round are from different times. An outgoing owner may have committed with an
		// acknowledgement of this replica's last boot after the others answered, and then have answered as
		// a retired voter. The members of a home shard may have had old disks one after the other.
		s.firstRound, s.repeated, s.round = s.round, newest, nil
		s.advanceSurvey()
	case needsHomeRead && s.phase == phaseQuerying:
		s.recordBlockReason(blockReason{cause: causeHomeShard})
		s.readHomeShard()
	case isShardInDoubt:
		// A home shard reads itself only to find a newer configuration.
		s.finishSurvey(false)
	default:
		s.completeRecovery(voters)
		s.reconcileReplicas(answers)
	}
}

// isShardSuperseded reports whether the cluster state knows of a later configuration of a home shard than the survey does (rules 5 and 11).
func (s *survey) isShardSuperseded(answers round) bool {
	return s.shardIndexes.isSuperseded(s.key, s.newest.Configuration) || s.isBelowInheritedShard(answers)
}

// readHomeShard continues the survey with the registered record, or ends it if the read fails.
func (s *survey) readHomeShard() {
	s.phase = phaseReadingHome
	s.homeReadCount++
	readNumber := s.homeReadCount
	s.homeReader.readRecord(location.NewKnownConfiguration(s.key, s.newest.Configuration), func(record *wire.Record, failure *wire.Error) {
		switch {
		case s.phase != phaseReadingHome || s.homeReadCount != readNumber:
		case failure != nil:
			s.finishSurvey(false)
		default:
			s.phase = phaseHomeRead
			s.learnRecord(record, true)
			s.advanceSurvey()
		}
	})
	if s.isUrgent {
		s.homeReader.markUrgent(s.key)
	} else if readNumber == 1 && s.engine.Catalog().IsRecovering(s.state) && s.detachedCount < maxDetachedCount {
		s.detachFromSweep()
	}
}

// detachFromSweep frees the survey's slot. The sweep visits keys in their own order, so its window alone
// would hold about one key of each home shard.
func (s *survey) detachFromSweep() {
	s.detachedCount++
	s.done(true)
	s.done = func(isSettled bool) {
		s.detachedCount--
		s.retryUnlessSettled(isSettled)
	}
}

func (s *survey) completeRecovery(voters round) {
	var minimum raft.Position
	// A configuration that committed during the survey may postdate the reports of all its voters.
	if newest := s.newest.Configuration; s.hasNewerConfiguration() {
		minimum = raft.Position{Term: newest.Term, Index: newest.Index}
	}
	for _, voter := range voters {
		if minimum.IsBefore(voter.getLastPosition()) {
			minimum = voter.getLastPosition()
		}
		if voter.isLost() {
			s.engine.ForgetLostLeader(s.key, voter.member.ReplicaId)
		}
	}
	s.forgetRecovery(s.key)
	s.engine.CompleteRecovery(s.key, s.state, s.round.getHighestTerm(), minimum)
}
