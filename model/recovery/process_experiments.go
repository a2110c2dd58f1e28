package main

import "slices"

// successiveRollbackPrefix completes the first round of the retired voter B, which A and then D answer from an old disk.
var successiveRollbackPrefix = []string{
	"A commits #2.* on ABC$", "A publishes #2", "A commits #3.* on AB$", "A commits #4.* on ABD$", "FAULT: B.* ends at #1", "FAULT: A.* ends at #1",
	"B starts a survey", "B gets the answer of A", "B gets the answer of C", "B learns a newer", "A recovers", "A catches up to #4",
	"FAULT: D.* ends at #2", "B gets the answer of D", "B gets the answer of E", "B starts another round",
}

// intentPrefix moves with a proof while C lags. A answers B from an old disk and is then repaired.
var intentPrefix = []string{
	"registers the intent", "A commits #2.* on AB$", "A commits #3.* on AB$", "A commits #4.* on ABDE$", "FAULT: B.* ends at #1", "FAULT: A.* ends at #1",
	"B starts a survey", "B gets the answer of A", "B gets the answer of C", "B learns a newer", "A recovers", "A catches up to #4",
}

// shardMovePrefix replaces E while C and D lag. A answers E from an old disk and is then repaired.
var shardMovePrefix = []string{
	"A commits #2.* on ABE$", "A commits #3.* on ABE$", "A commits #4.* on ABEF$", "A commits #5.* on ABF$", "FAULT: E.* ends at #1",
	"FAULT: A.* ends at #1", "E starts a survey", "E gets the answer of A", "A recovers", "A catches up to #5",
}

// removedCandidatePrefix removes the outgoing voter C while it campaigns with the end of the joint configuration in its log.
var removedCandidatePrefix = slices.Concat(stayingLeaderPrefix, []string{"A proposes #5", "A replicates up to #5.* to C", "C campaigns", "FAULT: C is removed"})

// These leave the token of A, or of C, only with processes that are then removed or superseded and keep running.
var (
	removedHolderPrefix       = []string{"A stops cleanly.* with C and", "FAULT: C is removed"}
	clonedHolderPrefix        = []string{"A stops cleanly.* with C and", "FAULT: a second process of C"}
	removedShardHoldersPrefix = []string{"C stops cleanly.* with AB and", "FAULT: A is removed", "C learns the removal of A", "C recovers", "FAULT: B is removed"}
)

// listProcessExperiments returns the experiments on slow surveys, sole voters, two processes of one node,
// removed nodes that keep running, replacement on the same node, intents, and surveys with fewer answers.
func listProcessExperiments() (experiments []experiment) {
	addSearch := func(name, scopeText string, expected violation, modify func(*rules), prefix ...string) *experiment {
		experiments = append(experiments, experiment{
			name: name, scopeText: scopeText, rules: modifyRules(finalRules, modify), scope: parseScope(scopeText), expected: expected, prefix: prefix,
		})
		return &experiments[len(experiments)-1]
	}
	keepRules := func(*rules) {}
	omitBootComparison := func(r *rules) { r.comparesBoots = false }
	const documentScope, shardScope = "ABC>ADE slow=B rollbacks=4 no-crashes narrow", "ABCDE>ABCDF shard slow=E rollbacks=3 no-crashes narrow"
	addSearch("ablation: rule 3, boots not compared", documentScope, obsoleteOwner, omitBootComparison, successiveRollbackPrefix...)
	addSearch("ablation: rule 3, a home shard has one round", shardScope, obsoleteOwner, omitBootComparison, shardMovePrefix...)
	addSearch("final, slow survey", documentScope, "", keepRules, successiveRollbackPrefix...)
	addSearch("final, slow survey", shardScope, "", keepRules, shardMovePrefix...).isLong = true

	addSearch("ablation: rule 4, a sole voter does not read", "A>ABC rollbacks=1", obsoleteOwner, func(r *rules) { r.omitsSoleVoterRead = true })
	addSearch("ablation: rule 7, no holder is needed", "A>ABC rollbacks=1 stops=1 foreign-holders", obsoleteOwner, func(r *rules) { r.acceptsNoTokenHolder = true })
	addSearch("ablation: rule 6, stored token not erased", "ABC>ABD rollbacks=1 stops=1 edits=1 foreign-holders no-crashes narrow no-home-lag", obsoleteOwner, func(r *rules) { r.keepsStoredToken = true }, "A stops cleanly.* with CD")

	const rejoinScope = "ABC>ABD>ABC rollbacks=1 stops=1 no-crashes narrow no-home-lag"
	addSearch("ablation: rule 7, a holder that rejoined counts", rejoinScope, obsoleteOwner, func(r *rules) { r.countsRejoinedHolders = true }, "A stops cleanly.* with C and")
	addSearch("final, holder rejoins", rejoinScope, "", keepRules, "A stops cleanly.* with C and")

	const cloneScope = "ABC cloned=A clones=1 edits=1"
	const cloneMoveScope = "ABC>ABD cloned=A clones=1 edits=1 no-crashes no-home-lag"
	omitRelay := func(r *rules) {
		r.omitsFencesInQueries, r.omitsFencesInAnswers, r.omitsFencesInRaft = true, true, true
	}
	addSearch("first release: cloned node after a peer's restart", cloneScope, obsoleteOwner, func(r *rules) { *r = firstReleaseRules; r.forgetsFences = true; omitRelay(r) })
	addSearch("ablation: rule 8, generations only in memory", cloneScope, obsoleteOwner, func(r *rules) { r.forgetsFences = true })
	addSearch("ablation: rule 9, generations not relayed", cloneMoveScope, obsoleteOwner, omitRelay)
	addSearch("ablation: rule 9, generations not ahead of Raft messages", cloneMoveScope, obsoleteOwner, func(r *rules) { r.omitsFencesInRaft = true })
	addSearch("ablation: rule 9, generations not ahead of answers", "ABC>BCD cloned=A clones=1 rollbacks=1 no-crashes", obsoleteOwner, func(r *rules) { r.omitsFencesInAnswers = true })
	addSearch("ablation: rule 9, superseded answers kept", "ABC>BCD cloned=A clones=1 rollbacks=1 no-crashes", obsoleteOwner, func(r *rules) { r.keepsSupersededAnswers = true })

	deferSync := func(r *rules) { r.defersFenceSync = true }
	addSearch("ablation: rule 9, fences not synced before an answer", cloneScope, obsoleteOwner, func(r *rules) {
		r.defersFenceSync, r.omitsSyncBeforeAnswer = true, true
	})
	addSearch("ablation: rule 9, fences not synced after an answer", cloneScope+" stops=1 rollbacks=any wipes", obsoleteOwner, func(r *rules) {
		r.defersFenceSync, r.omitsSyncAfterAnswer = true, true
	})
	for _, scopeText := range []string{
		"ABC cloned=A clones=any edits=1 stops=1 rollbacks=any wipes",
		"ABC cloned=A clones=1 terms=1 rollbacks=any wipes",
		"ABC terms=1 edits=1 removals=1 removed-runs rollbacks=any wipes",
	} {
		addSearch("final, unsynced fences", scopeText, "", deferSync)
	}
	for _, scopeText := range []string{
		"ABC cloned=A clones=1 terms=2",
		"ABC terms=2 edits=1 removals=1 removed-runs",
		"ABC>ABD cloned=A clones=1 edits=1 no-home-lag narrow",
		"ABC>ABD cloned=C clones=1 no-home-lag",
		"ABC>ABD cloned=D clones=1 no-home-lag",
		"ABC>ABD removals=1 removed-runs rollbacks=1",
		"ABC>ABD shard removals=1 removed-runs",
	} {
		addSearch("final, unsynced fences", scopeText, "", deferSync).isLong = true
	}

	const removedScope = "ABC>ABD terms=2 removals=1 removed-runs rollbacks=1 no-crashes no-home-lag"
	addSearch("ablation: rule 9, removals not ahead of queries", removedScope, obsoleteOwner, func(r *rules) { r.omitsFencesInQueries = true }, removedCandidatePrefix...)
	addSearch("ablation: rule 9, a removal does not restart a survey", removedScope, duplicateLeader, func(r *rules) { r.keepsAnswersAtRemoval = true }, removedCandidatePrefix...)
	addSearch("final, removed node runs", removedScope, "", keepRules, removedCandidatePrefix...)
	const tokenScope = " rollbacks=1 stops=1 no-crashes narrow no-home-lag"
	const removedHolderScope = "ABC>ABD removals=1 removed-runs rollbacks=1 stops=1 no-crashes narrow"
	const clonedHolderScope = "ABC>ABD cloned=C clones=1 rollbacks=1 stops=1 no-crashes narrow"
	const removedShardHoldersScope = "ABCDE>CDE shard removals=2 removed-runs exceed-voter-bound" + tokenScope
	trustHolders := func(r *rules) { r.trustsTokenHolders = true }
	for index, scopeText := range []string{removedHolderScope, clonedHolderScope} {
		prefix := [][]string{removedHolderPrefix, clonedHolderPrefix}[index]
		addSearch("ablation: rule 7, the holders suffice", scopeText, obsoleteOwner, trustHolders, prefix...)
		addSearch("ablation: rule 7, joining members need not be holders", scopeText, obsoleteOwner, func(r *rules) { r.omitsJoiningHolders = true }, prefix...)
		addSearch("final, fenced token holder runs", scopeText, "", keepRules, prefix...)
	}
	shardSearch := addSearch("final, removed token holders of a home shard run", removedShardHoldersScope, "", keepRules, removedShardHoldersPrefix...)
	shardSearch.checksOnlySafety, shardSearch.isLong = true, true
	addSearch("beyond the bound: a removed token holder of a home shard of three runs", "ABC>ABD shard removals=1 removed-runs exceed-token-bound"+tokenScope,
		obsoleteOwner, keepRules, removedHolderPrefix...)
	requireTwoHolders := func(r *rules) { r.needsTwoShardHolders = true }
	addSearch("rejected: two holders for a home shard, safety", "ABC>ABD shard removals=1 removed-runs exceed-token-bound"+tokenScope,
		"", requireTwoHolders, removedHolderPrefix...).checksOnlySafety = true
	addSearch("rejected: two holders for a home shard, liveness", "ABC shard stops=1", blockedAfterStop, requireTwoHolders)
	awaitSoleHolder := func(r *rules) { r.awaitsSoleHolder = true }
	addSearch("rejected: a survey waits for a removed holder, safety", "ABC>ABD shard removals=1 removed-runs exceed-token-bound"+tokenScope,
		"", awaitSoleHolder, removedHolderPrefix...).checksOnlySafety = true
	addSearch("rejected: a survey waits for a removed holder, a cloned one", "ABC>ABD shard cloned=C clones=1 exceed-token-bound"+tokenScope,
		obsoleteOwner, awaitSoleHolder, clonedHolderPrefix...)
	addSearch("rejected: a survey waits for a removed holder, liveness", "ABC shard stops=1 removals=1", blockedAfterHeal, awaitSoleHolder)
	addSearch("beyond the bound: an old disk while a removed voter runs", "ABC one-survivor terms=1 removals=1 removed-runs rollbacks=1", obsoleteOwner, keepRules)
	addSearch("beyond the bound: a removed node takes part in a shard's move", "ABC>ABD shard removals=1 removed-runs rollbacks=1 no-crashes exceed-removal-bound", obsoleteOwner, keepRules)

	addSearch("ablation: rule 10, replica ID reused", "ABC terms=2 wipes", obsoleteOwner, func(r *rules) { r.reusesReplicaID = true })
	addSearch("ablation: rule 5, lost replicas counted instead of failure domains", "ABC>ABD same-node=CD shard wipes", blockedAfterHeal, func(r *rules) { r.countsLostReplicas = true })

	const intentScope = "ABC>ADE intents rollbacks=2 no-crashes"
	addSearch("ablation: rule 13, intended nodes not queried", intentScope, obsoleteOwner, func(r *rules) { r.ignoresIntents = true })
	addSearch("ablation: rule 13, intents expire", intentScope, obsoleteOwner, func(r *rules) { r.expiresIntents = true })
	addSearch("ablation: rule 13, only the target is registered", intentScope+" wipes", obsoleteOwner, func(r *rules) { r.registersOnlyTarget = true })
	addSearch("ablation: rule 13, proof for another configuration", "ABD>ABC>ABD intents rollbacks=2 no-crashes", obsoleteOwner, func(r *rules) { r.acceptsAnyProof = true })

	const slowIntentScope = "ABC>ADE intents slow=B rollbacks=3 wipes no-crashes narrow"
	addSearch("ablation: rule 13, one round", slowIntentScope, obsoleteOwner, func(r *rules) { r.queriesIntendedOnce = true }, intentPrefix...)
	addSearch("final, intents", slowIntentScope, "", keepRules, intentPrefix...)

	addSearch("final, sole voter", "A>ABC stops=1 foreign-holders rollbacks=any wipes", "", keepRules).checksOnlySafety = true
	addFinalSearches := func(name string, isLong bool, scopeTexts ...string) {
		for _, scopeText := range scopeTexts {
			addSearch("final, "+name, scopeText, "", keepRules).isLong = isLong
		}
	}
	addFinalSearches("tokens", false,
		"ABC>ABD shard stops=1 rollbacks=1 no-crashes narrow",
		"ABC surveys=2 stops=1 edits=1 rollbacks=any wipes",
		"ABC terms=2 stops=1 rollbacks=1")
	addFinalSearches("replica count", false, "ABC>ABCDE shard rollbacks=2 no-crashes", "ABCDE>ABC shard rollbacks=2 no-crashes")
	addFinalSearches("two processes", false,
		"ABC cloned=A clones=any edits=1 stops=1 rollbacks=any wipes",
		"ABC cloned=A clones=1 terms=2 rollbacks=any wipes",
		"ABC cloned=A clones=1 terms=1 slow=A rollbacks=1",
		cloneMoveScope,
		"ABC>ABD cloned=C clones=1 rollbacks=1 wipes no-crashes",
		"ABC>ABD cloned=D clones=1 rollbacks=1 wipes no-crashes",
		"ABC>ABD cloned=A clones=1 terms=1 no-crashes no-home-lag",
		"ABC>ABD cloned=C clones=1 terms=1 no-crashes no-home-lag")
	addFinalSearches("two processes", true,
		"ABC>ABD cloned=A clones=1 rollbacks=1 no-crashes",
		"ABC>ABD shard cloned=C clones=1 rollbacks=1 wipes no-crashes")
	addFinalSearches("removed node runs", false,
		"ABC terms=2 edits=1 removals=1 removed-runs rollbacks=any wipes",
		"ABC>ABD removals=1 removed-runs rollbacks=2 no-crashes")
	addFinalSearches("removed node runs", true,
		"ABC>ABD removals=1 removed-runs rollbacks=any wipes",
		"ABC>ABD shard removals=1 removed-runs rollbacks=2 no-crashes")
	addSearch("final, removed token holder runs", "ABC>ABD removals=1 removed-runs"+tokenScope, "", keepRules, "A stops cleanly.* with BC and")
	addFinalSearches("same node", false,
		"ABC>ABD same-node=CD abandon edits=1 rollbacks=any wipes",
		"ABC>ABD>ABC same-node=CD shard abandon rollbacks=any wipes",
		"ABC>ABD same-node=CD stops=1 rollbacks=any wipes",
		"ABC>ABD same-node=CD terms=2 rollbacks=1 wipes no-crashes no-home-lag")
	addFinalSearches("same failure domain", false,
		"ABC>ABD same-domain=CD removals=2 rollbacks=any wipes",
		"ABC>ABD same-domain=CD shard rollbacks=any wipes",
		"ABC>ABD same-domain=CD terms=1 rollbacks=2 no-crashes")
	addFinalSearches("intents", false,
		intentScope+" wipes",
		"ABD>ABC>ABD intents rollbacks=2 no-crashes",
		"ABC>ABD intents abandon delete rollbacks=any wipes")

	omitOneAnswer := func(r *rules) { r.missingAnswerLimit, r.discardsSupersededSupport = 1, true }
	const fiveVoterScope, fiveVoterMoveScope = "ABCDE shard cloned=A terms=1 rollbacks=any wipes", "ABCDE>ABCDF shard cloned=A rollbacks=2 no-crashes narrow"
	addSearch("fewer answers: one missing, votes of a superseded boot kept", fiveVoterScope, duplicateLeader, func(r *rules) { r.missingAnswerLimit = 1 })
	addSearch("fewer answers: two missing", fiveVoterScope, obsoleteOwner, func(r *rules) { omitOneAnswer(r); r.missingAnswerLimit = 2 })
	addSearch("fewer answers: one missing", fiveVoterScope, "", omitOneAnswer)
	addSearch("fewer answers: one missing", fiveVoterMoveScope, obsoleteOwner, omitOneAnswer)
	addSearch("fewer answers: one missing", fiveVoterMoveScope+" strict-shard-bound", "", omitOneAnswer).isLong = true
	addSearch("fewer answers: one missing", "ABCDE shard cloned=A slow=A terms=1 rollbacks=1 no-crashes", "", omitOneAnswer)
	addSearch("fewer answers: one missing", "ABCDE shard cloned=A terms=2 rollbacks=1 no-crashes", "", omitOneAnswer)
	return experiments
}
