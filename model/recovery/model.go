package main

// rules selects a protocol, as changes to the rules of the first release.
type rules struct {
	// registersLearners: the joint configuration waits until the home shard has the learner configuration.
	registersLearners bool
	// queriesLearners: a survey asks every member, not only voters and retired voters.
	queriesLearners bool
	// queriesSenders: a survey also takes the committed configuration of any node that contacts the replica.
	queriesSenders bool
	// repeatsQueries: during a move, a first round of queries fences and a second one collects the logs.
	repeatsQueries bool
	// comparesBoots: the last two rounds must reach the same boots, and a home shard always has two rounds.
	comparesBoots bool
	// readsHomeShard: unless all other voters are intact, a survey ends with a home shard read.
	readsHomeShard bool
	// checksShardIndex: a home shard replica does not recover below the gossiped configuration index.
	checksShardIndex bool
	// usesTokens: a clean stop leaves a token with the reachable peers.
	usesTokens bool

	// startsNewTerm: a leader that counts on an entry which a recovering asker lacks ends its term.
	startsNewTerm bool
	// resumesInLaterBoot: an owner remembers across a restart that it has closed its group.
	resumesInLaterBoot bool
	// adoptsAnyLog: a replica also takes entries from a log that is not more up to date than its own.
	adoptsAnyLog bool
	// startsTermWithMove: a new leader may propose learners as its first entry. startsTermWithAnyStep breaks that.
	startsTermWithMove, startsTermWithAnyStep bool
	// usesFingerprints: a replica that equals all other voters recovers without a write. The others each break one clause of that.
	usesFingerprints, omitsTermInFingerprint, trustsEqualAnswers, resumesAfterEqualAnswers bool

	// These are stricter rules for a home shard, which the fabric does not use: journal/bugs/small-home-shard-has-two-owners.md.
	needsTwoShardHolders, awaitsSoleHolder bool

	// Each of these breaks one clause of rule 17, which applies in a scope that numbers the boots.
	omitsStopRegistration, tokenOmitsRegistration, omitsBootConfirmation, resumesSmallShards, ignoresUnseenToken bool
	trustsIntactNonHolders, omitsRemovedVoter, acceptsOneHolderAfterRemoval                                      bool
	extraUnconfirmedCount                                                                                        int

	// Each of these breaks one clause of rules 19 to 21, which apply to a guarded shard.
	omitsBesideLostVoter, omitsDespitePendingMove, omitsMoveGuard, forgetsDebt bool
	keepsVotesOfEndedBoot, keepsAcksOfEndedBoot                                bool
	extraOmittedCount                                                          int

	// Each of these weakens or replaces one clause of the final rules.
	registersAfterJoint, exemptsSingleReplacement                                             bool
	acceptsOneIntactAnswer, ignoresMinimumForIntact, alwaysReadsHomeShard                     bool
	readsHomeShardFirst, rejectsLostAnswers, acceptsQuorumOfAnswers                           bool
	omitsMinimum, omitsSpentVote, gossipsAppliedIndex, omitsShardIndexInAnswers               bool
	acceptsAnyTokenHolder, acceptsRecoveringHolder                                            bool
	trustsTokenHolders, omitsJoiningHolders                                                   bool
	omitsStoredQuorum, omitsNewestQuorum                                                      bool
	omitsTokenBinding, issuesTokenBeforeRecovery                                              bool
	omitsSoleVoterRead, acceptsNoTokenHolder, keepsStoredToken, countsRejoinedHolders         bool
	forgetsFences, keepsSupersededAnswers, keepsAnswersAtRemoval                              bool
	omitsFencesInQueries, omitsFencesInAnswers, omitsFencesInRaft                             bool
	reusesReplicaID, countsLostReplicas                                                       bool
	ignoresIntents, expiresIntents, acceptsAnyProof, registersOnlyTarget, queriesIntendedOnce bool
	exposesOlderLog, exposesOlderVote, recreatesQuarantinedReplica, hidesQuarantinedReplica   bool
	ignoresLossBetweenRounds                                                                  bool
	omitsUpgradeBarrier, waitsOnlyAfterLostAnswer, publishesOnlySettled                       bool
	toleratesOneMissingNode, omitsInheritedShard, ignoresLoggedInheritedShard                 bool

	// defersFenceSync: a crash loses the fences that a node has learned since it last gave an answer, received
	// one or changed its log. The other two each leave out one of those syncs.
	defersFenceSync, omitsSyncBeforeAnswer, omitsSyncAfterAnswer bool

	// missingAnswerLimit is the number of voters of a settled configuration that clonedNode may omit from a survey.
	missingAnswerLimit int
	// discardsSupersededSupport: a candidate or leader that counts on a superseded boot ends its term.
	discardsSupersededSupport bool

	// usesWitnesses selects the witness proposal, in witnesses.go.
	usesWitnesses bool
	// discardsOldStores turns a store that the witnesses find old into an empty one.
	discardsOldStores bool
}

// scope bounds a search.
type scope struct {
	nodeCount int
	// plan holds the initial voters, and the voters that each successive move aims at.
	plan []nodeSet
	// isShard makes the group a home shard, which has no home shard of its own.
	isShard bool
	// isGuarded enables rules 19 to 21 for a home shard. With terms it needs bootLimit.
	isGuarded bool
	// hasDetailedRaft replaces the atomic commit step with terms, votes and single appends.
	hasDetailedRaft bool
	// concurrentSurveyLimit is 0 if a survey is one step. Otherwise each answer is a step.
	concurrentSurveyLimit                                        int
	editLimit, termLimit, rollbackLimit, removalLimit, stopLimit uint8
	allowsWipes, allowsDeletion, allowsAbandonment               bool
	// quarantineLimit bounds the replicas that a running node loses to a damaged block.
	quarantineLimit uint8
	// Restarts with an intact disk are unlimited unless excludesCrashes is set.
	excludesCrashes bool
	// isNarrow prunes the search for a deep counterexample: edits only after the last move, and
	// rollbacks only to the oldest log or to the copy of a stopped disk.
	isNarrow bool
	// requiresDrain allows the removal only of a node that is no member and has no replica.
	requiresDrain bool
	// reusesTokens forgets a token that no node holds, so that stopLimit bounds only the outstanding ones.
	reusesTokens bool
	// hasCurrentHomeRecord publishes each settled configuration in the step that commits it.
	hasCurrentHomeRecord bool
	// exceedsVoterBound allows a second damaged voter, and exceedsShardBound lifts the bound for home shards.
	exceedsVoterBound, exceedsShardBound bool
	// needsOneSurvivor allows any number of damaged voters while an undamaged one, in both halves of a
	// joint configuration, has the committed log.
	needsOneSurvivor bool
	// hasStrictShardBound allows only one damaged node without the superseding index in a superseded voter set.
	hasStrictShardBound bool
	// clonedNode holds the node that has generations and may run two processes, cloneLimit times.
	clonedNode nodeSet
	cloneLimit uint8
	// colocated holds two members on one node, and sameDomain two in one failure domain. At most one is set.
	colocated, sameDomain nodeSet
	// slowAskers holds the nodes for which each answer is a step, whatever concurrentSurveyLimit is.
	slowAskers nodeSet
	// keepsRemovedRunning leaves a removed node running. Each other node learns the removal in its own step.
	keepsRemovedRunning bool
	// allowsForeignHolders leaves tokens with nodes outside the group too, as the node's other groups do.
	allowsForeignHolders, allowsIntents bool
	// exceedsTokenBound restores a stopped disk of a home shard of three although only fenced processes hold its token.
	// exemptsEarlyRemoval does not count a node that was removed before a move, even if it took part in it.
	exceedsTokenBound, exemptsEarlyRemoval bool
	// startsInFirstRelease begins with the moves of the first release, and allows one upgrade unless postponesUpgrade is set.
	startsInFirstRelease, postponesUpgrade bool
	// offersTokensEarly lets a node keep working between giving out its token and halting.
	offersTokensEarly bool
	// allowsClosing lets an owner close its group and resume its term.
	allowsClosing bool
	// allowsAdoption lets a replica take entries from one that does not lead.
	allowsAdoption bool
	// restoresBranches lets an old disk end in an entry that its node proposed, and that no log has any more.
	restoresBranches bool
	// bootLimit bounds the restarts of each node. If it is 0, they are unlimited and boots have no numbers.
	bootLimit uint8
}

const unlimited = 255

// violation names a failed property. The empty string is none.
type violation string

const (
	obsoleteOwner        violation = "obsolete owner"
	revivedDocument      violation = "deleted document revived"
	duplicateLeader      violation = "two leaders in one term"
	blockedAfterHeal     violation = "blocked after heal"
	blockedInRegion      violation = "blocked in cut-off region"
	blockedAfterFullStop violation = "blocked after a stop of all nodes"
	blockedAfterCrashes  violation = "blocked after a power failure"
	blockedAfterStop     violation = "blocked after planned restart"
)

// step labels a transition for a trace. In format, %n is node, %s is set and %e is entry.
type step struct {
	format string
	node   int
	set    nodeSet
	entry  entryID
}

// model generates transitions. Each worker has its own.
type model struct {
	rules
	scope
	// reachable holds the nodes that may take part in a step. An exhaustive search needs no partition
	// state, because it also tries every schedule in which a node takes no step.
	reachable       nodeSet
	isHomeReachable bool
	// next is the successor under construction, and failure is a violation that its step caused.
	next    state
	failure violation
	// previous is the state from which next is built.
	previous *state
	// healed and scratch are the states of the liveness checks.
	healed, scratch state
	visitSuccessor  func(next *state, label step, failure violation)
}

func newModel(selected rules, bounds scope) *model {
	m := &model{rules: selected, scope: bounds, isHomeReachable: true}
	m.reachable = m.listAllNodes()
	return m
}

func (m *model) listAllNodes() nodeSet { return 1<<m.nodeCount - 1 }

// action emits the transitions of one kind that actor can take in s.
type action func(m *model, s *state, actor int)

func (m *model) listActions() []action {
	actions := []action{
		(*model).emitRestartsAndQuarantines, (*model).emitDiskFaults, (*model).emitRemovals, (*model).emitCleanStops, (*model).emitTwinFaults,
		(*model).emitCommitNotice, (*model).emitPublication, (*model).emitReplicaRemoval, (*model).emitGossip,
		(*model).emitRecoverySteps, (*model).emitConfirmation, (*model).emitProcessSwap, (*model).emitRemovalNotices, (*model).emitIntents,
	}
	if m.startsInFirstRelease {
		actions = append(actions, (*model).emitUpgradeSteps)
	}
	if m.hasDetailedRaft {
		return append(actions, (*model).emitCampaign, (*model).emitVotes, (*model).emitProposals, (*model).emitAppends, (*model).emitCommit,
			(*model).emitClosing, (*model).emitAdoptions)
	}
	return append(actions, (*model).emitAtomicCommits, (*model).emitCatchUps)
}

func (m *model) beginStep(s *state) *state {
	m.previous, m.next, m.failure = s, *s, ""
	return &m.next
}

// endStep emits m.next, unless it is outside the fault bound.
func (m *model) endStep(label step) {
	if m.next.hasTwin && m.next.nodes[m.clonedNode.getFirstNode()].generation == unorderedGeneration {
		unordered := m.next
		for _, generation := range [...]uint8{m.getTwin(&unordered).generation - 1, newestGeneration} {
			m.next = unordered
			m.next.nodes[m.clonedNode.getFirstNode()].generation = generation
			m.endStep(label)
		}
		return
	}
	m.syncFencesWithLogs(m.previous, &m.next)
	m.normalizeGenerations(&m.next)
	m.shareClusterState(&m.next)
	m.clearRepairedDamage(&m.next)
	m.clearUnheldTokens(&m.next)
	if m.isWithinFaultBound(&m.next) && !m.exceedsBootLimit(&m.next) {
		m.visitSuccessor(&m.next, label, m.failure)
	}
}
