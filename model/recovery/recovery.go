package main

import "math/bits"

// The survey of a restarted replica: I8, and rules 2 to 7 of README.md.

func (m *model) startSurvey(s *state, asker int) {
	n := &s.nodes[asker]
	n.survey = survey{newest: n.applied, answered: makeSingleton(asker)}
	m.notePendingJoint(s, asker, n.last)
	if m.readsHomeShardFirst {
		m.learnRecord(s, asker, s.homeRecord, true)
	}
}

// notePendingJoint records an unapplied joint configuration in the log that ends at last.
func (m *model) notePendingJoint(s *state, asker int, last entryID) {
	if logged := s.getConfiguration(last); !m.queriesLearners && s.entries[logged].kind == kindJoint {
		current := &s.nodes[asker].survey
		current.pendingJointParent = max(current.pendingJointParent, s.getImpliedConfiguration(logged))
	}
}

// learnRecord takes a committed configuration. isFinal says that the home shard has any deletion in it.
func (m *model) learnRecord(s *state, asker int, record entryID, isFinal bool) {
	n := &s.nodes[asker]
	current := &n.survey
	if s.isRemovedBy(record, asker, n.replicaID) || isFinal && s.entries[record].kind == kindDeleted {
		s.discardReplica(asker, record)
		return
	}
	if s.getIndex(record) <= s.getIndex(current.newest) {
		return
	}
	// An answer is about one replica ID, so a node that has rejoined is asked again.
	for peer := range (current.answered & s.entries[record].members).iterateNodes {
		if s.getReplicaID(record, peer) != s.getReplicaID(current.newest, peer) {
			current.discardAnswer(peer)
		}
	}
	current.newest, current.intended = record, 0
}

// listRequiredPeers is rule 2.
func (m *model) listRequiredPeers(s *state, asker int) nodeSet {
	current := &s.nodes[asker].survey
	newest := &s.entries[current.newest]
	if m.usesWitnesses && current.lost&newest.getVoters() != 0 {
		return newest.members | s.entries[s.findNewestLearners(asker)].members
	}
	if newest.kind != kindLearners || m.queriesLearners || current.pendingJointParent == current.newest {
		return newest.members | current.intended
	}
	return newest.getVoters()
}

// listTokenHolders returns the token holders among the members of the asker's stored configuration.
func (s *state) listTokenHolders(asker int) nodeSet {
	n := &s.nodes[asker]
	return n.tokenHolders & s.entries[n.applied].members
}

func (m *model) listUnansweredPeers(s *state, asker int) nodeSet {
	current := &s.nodes[asker].survey
	if current.newest == noEntry {
		return 0
	}
	return (m.listRequiredPeers(s, asker) | s.listTokenHolders(asker)) &^ current.answered
}

// listAnswerablePeers returns the unanswered peers that asker has a link to or knows to be removed.
func (m *model) listAnswerablePeers(s *state, asker int) nodeSet {
	return m.listUnansweredPeers(s, asker) & (m.listLinkedPeers(s, asker) | s.nodes[asker].knownRemovals) &^ s.listSilentNodes()
}

// presentToken reports whether holder accepts the token of asker. The holder has then seen this
// boot of asker, and discards the token at the next one (rule 6).
func (s *state) presentToken(asker, holder int) bool {
	held := &s.nodes[holder].heldTokens[asker]
	if *held == 0 || *held == s.nodes[asker].offer.token {
		return false
	}
	*held |= tokenBoundFlag
	return *held&^tokenBoundFlag == s.nodes[asker].token
}

func (m *model) queryPeer(s *state, asker, peer int) {
	n, p, peerSet := &s.nodes[asker], &s.nodes[peer], makeSingleton(peer)
	current := &n.survey
	isKnownRemoved := n.knownRemovals.containsNode(peer)
	if !isKnownRemoved && !p.isRemoved {
		m.deliverFences(s, n.fences, asker, peer, !m.omitsFencesInQueries)
		m.deliverFences(s, p.fences, peer, asker, !m.omitsFencesInAnswers)
		if !m.omitsSyncBeforeAnswer {
			p.unsynced = unsyncedFences{}
		}
		if !m.omitsSyncAfterAnswer {
			n.unsynced = unsyncedFences{}
		}
	}
	if current.restarted.containsNode(peer) {
		current.restartRounds(asker)
	}
	current.answered |= peerSet
	if isKnownRemoved {
		current.lost |= peerSet
		return
	}
	if s.presentToken(asker, peer) {
		current.acceptors |= peerSet
	}
	if m.confirmsLastBoot(s, asker, peer) {
		current.confirmers |= peerSet
	}
	if m.checksShardIndex && (p.isRemoved || !m.omitsShardIndexInAnswers) {
		n.shardIndex = max(n.shardIndex, p.shardIndex)
	}
	replicaID := s.getReplicaID(current.newest, peer)
	if replicaID == noEntry {
		replicaID = s.getReplicaID(n.applied, peer)
	}
	if replicaID == noEntry {
		replicaID = s.getReplicaID(s.findNewestLearners(asker), peer)
	}
	switch record := m.getStoredRecord(s, peer); {
	case (current.intended &^ s.entries[current.newest].members).containsNode(peer):
		m.learnRecord(s, asker, record, p.replicaID == noEntry)
	case s.isRemovedBy(record, peer, replicaID) || s.entries[p.pointer].kind == kindDeleted:
		m.learnRecord(s, asker, record, p.replicaID == noEntry)
	case p.replicaID != replicaID:
		current.lost |= peerSet
	default:
		if m.startsNewTerm && p.isLeader && !n.isRecovered && p.supporters.containsNode(asker) && !s.containsEntry(n.last, p.last) {
			p.stepDown()
		}
		current.highestTerm = max(current.highestTerm, p.term)
		current.reportedLast[peer] = p.last
		if s.isIntact(peer) || m.ignoresMinimumForIntact && p.isRecovered {
			current.intact |= peerSet
		}
		m.notePendingJoint(s, asker, p.last)
		m.learnRecord(s, asker, record, false)
	}
	// A home shard without a token uses nothing else from its first round, so this only merges equivalent states.
	if m.isShard && m.comparesBoots && n.token == 0 && m.needsSecondRound(s, asker) {
		current.intact, current.highestTerm, current.reportedLast[peer] = 0, 0, noEntry
	}
}

// isTokenConfirmed is the part of rule 7 that the holders decide.
func (m *model) isTokenConfirmed(s *state, asker int) bool {
	n, holders := &s.nodes[asker], s.listTokenHolders(asker)
	current := &n.survey
	acceptors := holders & current.acceptors
	if m.usesWitnesses || n.token == 0 || acceptors == 0 && !m.acceptsNoTokenHolder || acceptors != holders && !m.acceptsAnyTokenHolder {
		return false
	}
	if m.acceptsRecoveringHolder {
		acceptors &^= current.lost
	} else {
		acceptors &= current.intact
	}
	for holder := range (acceptors & s.entries[current.newest].members).iterateNodes {
		if s.getReplicaID(current.newest, holder) != s.getReplicaID(n.applied, holder) && !m.countsRejoinedHolders {
			acceptors &^= makeSingleton(holder)
		}
	}
	acceptors |= makeSingleton(asker)
	return (m.omitsStoredQuorum || s.entries[n.applied].hasQuorum(acceptors)) &&
		(m.omitsNewestQuorum || s.entries[current.newest].hasQuorum(acceptors))
}

// canResumeByToken is rule 7. It reads the home shard if the holders may all be removed or superseded processes.
func (m *model) canResumeByToken(s *state, asker int) bool {
	current := &s.nodes[asker].survey
	if !m.isTokenConfirmed(s, asker) {
		return false
	}
	newest := &s.entries[current.newest]
	unconfirmed := newest.members &^ current.intact &^ makeSingleton(asker)
	// A boot that resumed by rule 17 may have done without the only holder.
	if !m.trustsIntactNonHolders {
		unconfirmed |= newest.members &^ s.listTokenHolders(asker) &^ makeSingleton(asker)
	}
	switch {
	case m.isShard && m.needsTwoShardHolders:
		return (s.listTokenHolders(asker) & s.entries[s.nodes[asker].applied].oldVoters).countNodes() >= 2
	case unconfirmed == 0 || m.isShard || m.trustsTokenHolders:
		return true
	case !m.isHomeReachable || m.mayHaveMissedMoveEnd(s, asker):
		return false
	}
	m.learnRecord(s, asker, s.homeRecord, true)
	return s.nodes[asker].replicaID != noEntry && m.isTokenConfirmed(s, asker) && !m.mayHaveMissedMoveEnd(s, asker) &&
		(m.tokenOmitsRegistration || m.registerStop(s, asker))
}

// mayHaveMissedMoveEnd reports whether an earlier boot of asker could have finished the move in the newest configuration
// with the unconfirmed voters alone. The home shard need not know of that, but a joining token holder has seen that boot.
func (m *model) mayHaveMissedMoveEnd(s *state, asker int) bool {
	current := &s.nodes[asker].survey
	newest := &s.entries[current.newest]
	joining := newest.members &^ newest.oldVoters &^ makeSingleton(asker)
	return !m.omitsJoiningHolders && newest.kind != kindRetired && joining&^s.listTokenHolders(asker) != 0 &&
		newest.oldVoters&^current.intact&^makeSingleton(asker) != 0
}

func (m *model) hasRequiredAnswers(s *state, asker int) bool {
	current := &s.nodes[asker].survey
	required := m.listRequiredPeers(s, asker)
	if m.rejectsLostAnswers && required&current.lost != 0 {
		return false
	}
	if n := &s.nodes[asker]; m.awaitsSoleHolder && n.token != 0 && n.tokenHolders.countNodes() == 1 && n.tokenHolders&current.lost != 0 {
		return false
	}
	if m.acceptsQuorumOfAnswers {
		return s.entries[current.newest].hasQuorum(current.answered)
	}
	if m.clonedNode.containsNode(asker) && s.entries[current.newest].kind == kindSettled && current.lost == 0 {
		return (required &^ current.answered).countNodes() <= m.missingAnswerLimit
	}
	omitted := required &^ current.answered
	if current.fenced == current.newest {
		omitted |= current.omitted
	}
	return omitted == 0 || m.mayOmitAnswers(s, asker, omitted)
}

// needsSecondRound is rule 3. In a survey that is one step, a second round would get the same answers.
func (m *model) needsSecondRound(s *state, asker int) bool {
	current := &s.nodes[asker].survey
	return m.hasSurveySteps(asker) && m.needsTwoRounds(s, current) && current.fenced != current.newest
}

func (m *model) hasSurveySteps(asker int) bool {
	return m.concurrentSurveyLimit > 0 || m.slowAskers.containsNode(asker)
}

func (m *model) needsTwoRounds(s *state, current *survey) bool {
	kind := s.entries[current.newest].kind
	isMoving := kind != kindSettled && kind != kindDeleted || current.intended != 0 && !m.queriesIntendedOnce
	return m.repeatsQueries && (isMoving || m.isShard && m.comparesBoots)
}

// noteBootChange records in the survey of asker that the boot of subject has ended. The asker
// sees that in the next answer of subject. A document that never moves asks only once.
func (m *model) noteBootChange(s *state, asker, subject int) {
	current := &s.nodes[asker].survey
	if m.comparesBoots && (len(m.plan) > 1 || m.isShard) && current.dependsOnPeer(subject) {
		current.restarted |= makeSingleton(subject)
	}
}

// needsHomeShardRead is rule 4, or the first release's rule about lost answers.
func (m *model) needsHomeShardRead(s *state, asker int) bool {
	current := &s.nodes[asker].survey
	newest := &s.entries[current.newest]
	switch {
	case m.isShard || m.readsHomeShardFirst, m.trustsEqualAnswers && m.hasEqualFingerprints(s, asker):
		return false
	case m.alwaysReadsHomeShard, m.usesWitnesses && (s.isOldStore(asker) || !m.hasContinuousWitnesses(s, asker)):
		return true
	case !m.readsHomeShard:
		return current.lost&m.listRequiredPeers(s, asker) != 0
	case newest.getVoters() == makeSingleton(asker):
		return !m.omitsSoleVoterRead
	case m.acceptsOneIntactAnswer:
		return current.intact&newest.getVoters() == 0 || current.lost&newest.members != 0
	}
	return newest.getVoters()&^current.intact&^makeSingleton(asker) != 0
}

// concludeSurvey takes the step that follows the answers, and returns its label, or "" if there is none.
// Afterwards the replica has recovered, has been discarded, or has more members to ask.
func (m *model) concludeSurvey(s *state, asker int) string {
	n := &s.nodes[asker]
	current := &n.survey
	known := current.newest
	if m.canResumeByToken(s, asker) {
		token, holders := n.token, n.tokenHolders
		if n.markRecovered(); m.keepsStoredToken {
			n.token, n.tokenHolders = token, holders
		}
		return "%n resumes by its token with answers from %s"
	}
	if current.newest == known && m.canResumeByLastBoot(s, asker) {
		n.markRecovered()
		return "%n resumes by its last boot with answers from %s"
	}
	if current.newest != known {
		return "%n learns a newer configuration from the home shard"
	}
	if !m.hasRequiredAnswers(s, asker) {
		return ""
	}
	if m.waitsOnlyAfterLostAnswer && s.isUpgradeUnfinished() && current.intact == 0 && current.lost != 0 {
		return ""
	}
	if m.needsSecondRound(s, asker) {
		*current = survey{
			newest: current.newest, fenced: current.newest, answered: makeSingleton(asker), omitted: m.listRequiredPeers(s, asker) &^ current.answered,
			pendingJointParent: current.pendingJointParent, intended: current.intended, restarted: current.restarted,
		}
		return "%n starts another round"
	}
	format := "%n recovers with answers from %s"
	if m.needsHomeShardRead(s, asker) {
		if !m.isHomeReachable {
			return ""
		}
		m.learnRecord(s, asker, s.homeRecord, true)
		m.learnIntent(s, asker)
		if n.replicaID == noEntry || !m.hasRequiredAnswers(s, asker) || m.needsSecondRound(s, asker) {
			return "%n learns a newer configuration or an intent from the home shard"
		}
		format = "%n recovers with answers from %s and a home shard read"
	}
	newest := &s.entries[current.newest]
	lostCount := m.countDomains(current.lost & newest.getVoters())
	if m.countsLostReplicas {
		lostCount = (current.lost & newest.getVoters()).countNodes()
	}
	if m.isShard && (lostCount > 1 || m.checksShardIndex && newest.index < n.shardIndex || m.isBelowInheritedShard(s, asker)) ||
		m.usesWitnesses && !m.isAdmittedByWitnesses(s, asker) {
		return ""
	}
	if m.hasEqualFingerprints(s, asker) {
		m.recoverByFingerprint(s, asker)
		return format + ", by its fingerprint"
	}
	m.completeRecovery(s, asker)
	return format
}

// completeRecovery spends the vote and sets the minimum, as the product does.
func (m *model) completeRecovery(s *state, asker int) {
	n := &s.nodes[asker]
	current := &n.survey
	n.minimum = current.newest
	for voter := range s.entries[current.newest].getVoters().iterateNodes {
		n.minimum = s.getLater(n.minimum, current.reportedLast[voter])
	}
	if m.omitsMinimum || n.minimum == n.applied || !m.hasDetailedRaft && !s.isBefore(n.last, n.minimum) {
		n.minimum = noEntry
	}
	if m.hasDetailedRaft && !n.isRecovered && !m.omitsSpentVote {
		n.term, n.hasVoted = max(n.term, current.highestTerm), true
	}
	n.markRecovered()
}

func (n *node) markRecovered() {
	n.isRecovered, n.token, n.tokenHolders, n.stoppedBoot, n.survey = true, 0, 0, 0, survey{}
}

// needsSurvey includes a recovered replica behind its minimum, which a new survey may lower.
func (s *state) needsSurvey(asker int) bool {
	return s.nodes[asker].replicaID != noEntry && !s.isIntact(asker)
}

func (s *state) listRemovedNodes() (removed nodeSet) {
	for member := range s.nodes {
		if s.nodes[member].isRemoved {
			removed |= makeSingleton(member)
		}
	}
	return removed
}

// listSenderRecords returns one bit for each newer committed configuration of a reachable replica that
// has asker as a member, and so sends it messages.
func (m *model) listSenderRecords(s *state, asker int) (records uint32) {
	n := &s.nodes[asker]
	for peer := range m.reachable.iterateNodes {
		if record := s.nodes[peer].applied; m.queriesSenders && record > max(n.applied, n.survey.newest) && s.getReplicaID(record, asker) == n.replicaID {
			records |= 1 << record
		}
	}
	return records
}

// runSurvey runs a whole survey in which only peers answer. senderRecord may be noEntry. The label is
// empty if the survey is blocked.
func (m *model) runSurvey(s *state, asker int, peers nodeSet, senderRecord entryID) (label step, hasLearnedRecord bool) {
	n := &s.nodes[asker]
	applied := max(n.applied, senderRecord)
	label = step{format: "%n discards its replica after answers from %s", node: asker}
	m.startSurvey(s, asker)
	m.learnRecord(s, asker, senderRecord, false)
	for n.survey.newest != noEntry {
		hasLearnedRecord = n.survey.newest != applied
		if unanswered := m.listAnswerablePeers(s, asker) & peers; unanswered != 0 {
			for peer := range unanswered.iterateNodes {
				label.set |= makeSingleton(peer)
				m.queryPeer(s, asker, peer)
				break
			}
		} else if format := m.concludeSurvey(s, asker); format == "" {
			n.survey = survey{}
			return step{}, hasLearnedRecord
		} else if n.isRecovered {
			label.format = format
		}
	}
	return label, hasLearnedRecord || n.replicaID == noEntry
}

func (m *model) emitRecoverySteps(s *state, asker int) {
	if !m.mayStartSurvey(s) {
		return
	}
	if m.usesWitnesses {
		m.emitProposedTokenResume(s, asker)
	}
	if m.hasSurveySteps(asker) {
		m.emitSurveySteps(s, asker)
	} else if s.needsSurvey(asker) {
		for records := m.listSenderRecords(s, asker) | 1<<noEntry; records != 0; records &= records - 1 {
			m.emitAtomicSurveys(s, asker, entryID(bits.TrailingZeros32(records)))
		}
	}
}

func (m *model) emitAtomicSurveys(s *state, asker int, senderRecord entryID) {
	others := m.reachable &^ makeSingleton(asker)
	for peers := others; peers != 0; peers = (peers - 1) & others {
		label, hasLearnedRecord := m.runSurvey(m.beginStep(s), asker, peers, senderRecord)
		if label.format != "" && (peers == others || peers == label.set) {
			m.endStep(label)
		}
		// With fewer peers, only a token or a newer configuration can give another result.
		if peers == others && !hasLearnedRecord && s.nodes[asker].token == 0 && !m.acceptsQuorumOfAnswers && m.missingAnswerLimit == 0 && !m.isGuarded {
			return
		}
	}
}

func (m *model) emitSurveySteps(s *state, asker int) {
	current := &s.nodes[asker].survey
	if current.newest == noEntry {
		surveyCount := 0
		for member := range m.nodeCount {
			if s.nodes[member].survey.newest != noEntry {
				surveyCount++
			}
		}
		if s.needsSurvey(asker) && (surveyCount < m.concurrentSurveyLimit || m.slowAskers.containsNode(asker)) {
			m.startSurvey(m.beginStep(s), asker)
			m.endStep(step{format: "%n starts a survey", node: asker})
		}
		return
	}
	for records := m.listSenderRecords(s, asker); records != 0; records &= records - 1 {
		record := entryID(bits.TrailingZeros32(records))
		m.learnRecord(m.beginStep(s), asker, record, false)
		m.endStep(step{format: "%n learns %e from a node that contacts it", node: asker, entry: record})
	}
	unanswered := m.listUnansweredPeers(s, asker)
	for peer := range (m.listAnswerablePeers(s, asker) & (m.reachable | s.listRemovedNodes())).iterateNodes {
		m.queryPeer(m.beginStep(s), asker, peer)
		m.endStep(step{format: "%n gets the answer of %s", node: asker, set: makeSingleton(peer)})
	}
	if format := m.concludeSurvey(m.beginStep(s), asker); format != "" {
		m.endStep(step{format: format, node: asker, set: current.answered &^ makeSingleton(asker)})
	} else if unanswered == 0 || current.omitted != 0 {
		m.beginStep(s).nodes[asker].survey = survey{}
		m.endStep(step{format: "%n abandons its survey", node: asker})
	}
}
