package main

import (
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"
)

var (
	firstReleaseRules = rules{startsNewTerm: true}
	proposedRules     = rules{startsNewTerm: true, usesWitnesses: true, usesTokens: true}
	finalRules        = rules{
		registersLearners: true, queriesLearners: true, queriesSenders: true, repeatsQueries: true, comparesBoots: true,
		startsNewTerm: true, readsHomeShard: true, checksShardIndex: true, usesTokens: true,
	}
)

// parseScope reads a plan such as ABC>ABD, followed by the options that README.md explains.
func parseScope(text string) (bounds scope) {
	fields := strings.Fields(text)
	for _, names := range strings.Split(fields[0], ">") {
		voters := parseNodeSet(names)
		bounds.plan = append(bounds.plan, voters)
		bounds.nodeCount = max(bounds.nodeCount, bits.Len8(uint8(voters)))
	}
	var nodeCount, surveyLimit uint8
	flags := map[string]*bool{
		"shard": &bounds.isShard, "wipes": &bounds.allowsWipes, "delete": &bounds.allowsDeletion,
		"abandon": &bounds.allowsAbandonment, "no-home-lag": &bounds.hasCurrentHomeRecord,
		"no-crashes": &bounds.excludesCrashes, "one-survivor": &bounds.needsOneSurvivor, "narrow": &bounds.isNarrow, "drain": &bounds.requiresDrain,
		"exceed-voter-bound": &bounds.exceedsVoterBound, "exceed-shard-bound": &bounds.exceedsShardBound,
		"exceed-token-bound": &bounds.exceedsTokenBound, "exceed-removal-bound": &bounds.exemptsEarlyRemoval,
		"upgrade": &bounds.startsInFirstRelease, "early-tokens": &bounds.offersTokensEarly,
		"strict-shard-bound": &bounds.hasStrictShardBound, "closes": &bounds.allowsClosing, "branches": &bounds.restoresBranches,
		"adopts": &bounds.allowsAdoption, "guarded": &bounds.isGuarded,
		"removed-runs": &bounds.keepsRemovedRunning, "foreign-holders": &bounds.allowsForeignHolders, "intents": &bounds.allowsIntents,
	}
	sets := map[string]*nodeSet{"cloned": &bounds.clonedNode, "same-node": &bounds.colocated, "same-domain": &bounds.sameDomain, "slow": &bounds.slowAskers}
	limits := map[string]*uint8{
		"nodes": &nodeCount, "surveys": &surveyLimit, "terms": &bounds.termLimit, "edits": &bounds.editLimit,
		"rollbacks": &bounds.rollbackLimit, "removals": &bounds.removalLimit, "stops": &bounds.stopLimit, "clones": &bounds.cloneLimit,
		"quarantines": &bounds.quarantineLimit, "boots": &bounds.bootLimit,
	}
	for _, field := range fields[1:] {
		name, value, _ := strings.Cut(field, "=")
		limit, err := strconv.ParseUint(value, 10, 8)
		switch {
		case flags[field] != nil:
			*flags[field] = true
		case sets[name] != nil:
			*sets[name] = parseNodeSet(value)
		case limits[name] != nil && value == "any":
			*limits[name] = unlimited
		case limits[name] != nil && err == nil:
			*limits[name] = uint8(limit)
		default:
			panic(fmt.Sprintf("scope %q has the invalid option %q", text, field))
		}
	}
	bounds.nodeCount = max(bounds.nodeCount, int(nodeCount))
	if bounds.countSlots() > maxNodeCount || bounds.clonedNode.countNodes() > 1 || len(bounds.plan) > maxMoveCount+1 {
		panic(fmt.Sprintf("scope %q exceeds %d processes, 1 cloned node or %d moves", text, maxNodeCount, maxMoveCount))
	}
	bounds.concurrentSurveyLimit, bounds.hasDetailedRaft = int(surveyLimit), bounds.termLimit > 0
	if bounds.stopLimit == unlimited {
		bounds.stopLimit, bounds.reusesTokens = 1, true
	}
	return bounds
}

func modifyRules(base rules, modify func(*rules)) rules {
	modify(&base)
	return base
}

// slowSurveyPrefix completes a second move while the surveys of two old disks are running.
var slowSurveyPrefix = []string{
	"A commits #2.* on ABC", "A publishes #2", "A commits #3.* on ABC", "A commits #4.* on ABCD", "A commits #5.* on ABD", "B applies #5",
	"FAULT: A.* ends at #2", "FAULT: C.* ends at #2", "A starts a survey", "C starts a survey",
	"B commits #6", "B publishes #6", "B commits #7", "B commits #8.* on BDEF", "FAULT: B.* ends at #2", "FAULT: D.* empty disk",
	"A gets the answer of B", "A gets the answer of C", "A gets the answer of D", "C gets the answer of A", "C gets the answer of B", "C gets the answer of D",
}

// makeJointPrefix has leader commit the joint configuration of ABC>ABD, which all four nodes apply.
func makeJointPrefix(leader, follower string) []string {
	script := "X campaigns; Y votes for X; X wins; X proposes #2; X replicates up to #2.* to Y; X commits #2; " +
		"X proposes #3.*learners; X replicates up to #3.* to Y; X commits #3; X creates the replica on D; X proposes #4.*joint; " +
		"X replicates up to #4.* to Y; X replicates up to #4.* to B; X replicates up to #4.* to D; X commits #4; " +
		"Y applies #4; B applies #4; D applies #4"
	return strings.Split(strings.NewReplacer("X", leader, "Y", follower).Replace(script), "; ")
}

var outgoingLeaderPrefix, stayingLeaderPrefix = makeJointPrefix("C", "A"), makeJointPrefix("A", "C")

func listExperiments() (experiments []experiment) {
	addSearch := func(name string, selected rules, scopeText string, expected violation) *experiment {
		added := experiment{name: name, scopeText: scopeText, rules: selected, scope: parseScope(scopeText), expected: expected}
		experiments = append(experiments, added)
		return &experiments[len(experiments)-1]
	}
	addWalks := func(name string, selected rules, scopeText string, expected violation, walkCount int) *experiment {
		added := addSearch(name, selected, scopeText, expected)
		added.walkCount = walkCount
		return added
	}
	const (
		anyDisk      = " rollbacks=any wipes"
		jointScope   = "ABC>ABD terms=1 surveys=1 edits=1 rollbacks=1 no-crashes no-home-lag"
		randomLimits = " terms=30 surveys=7 edits=6 removals=2 stops=50 abandon" + anyDisk
	)

	addSearch("first release: control, one old disk and no removal", firstReleaseRules, "ABC>ABD rollbacks=1", "").checksOnlySafety = true
	addSearch("first release: one old disk after node removal", firstReleaseRules, "ABC>ABD shard rollbacks=1 removals=1 drain", obsoleteOwner)
	addSearch("first release: one old disk with unpublished record", firstReleaseRules, "ABC>ABD rollbacks=1 removals=1 drain", obsoleteOwner)
	addSearch("first release: former replicas form a second group", firstReleaseRules, "ABC>DEF rollbacks=2 no-home-lag", obsoleteOwner)
	addSearch("first release: former replicas revive a deleted document", firstReleaseRules, "ABC>DEF rollbacks=2 no-home-lag delete no-crashes", revivedDocument)
	addSearch("first release: a retiring owner commits during a survey", firstReleaseRules, jointScope, obsoleteOwner).prefix = outgoingLeaderPrefix
	addSearch("first release: planned restart during an outage", firstReleaseRules, "ABC", blockedAfterStop)

	addSearch("witnesses: token", proposedRules, "ABC>ABD rollbacks=1 stops=1 edits=1 no-crashes narrow", obsoleteOwner)
	addSearch("witnesses: copies after the witnessed write", proposedRules, "ABC>DEF rollbacks=2 no-home-lag delete no-crashes", revivedDocument)
	addSearch("witnesses: detected old disks, lagging home record", proposedRules, "ABC>DEF rollbacks=2 no-crashes", obsoleteOwner)
	addSearch("witnesses: destroyed witness, document", proposedRules, "ABC nodes=4 removals=1", blockedAfterHeal)
	addSearch("witnesses: destroyed witness, home shard", proposedRules, "ABC nodes=4 shard removals=1", blockedAfterHeal)
	addSearch("witnesses: one old disk after node removal", proposedRules, "ABC>ABD shard rollbacks=1 removals=1 drain no-crashes", "").checksOnlySafety = true
	addSearch("witnesses: one old disk with unpublished record", proposedRules, "ABC>ABD rollbacks=1 removals=1 drain no-crashes", "").checksOnlySafety = true

	addAblation := func(name, scopeText string, expected violation, modify func(*rules), prefix ...string) {
		addSearch("ablation: "+name, modifyRules(finalRules, modify), scopeText, expected).prefix = prefix
		// The same defect measures the sensitivity of the random search.
		bounds := parseScope(scopeText)
		randomScope := fmt.Sprintf("ABC nodes=%d", max(4, bounds.nodeCount))
		if bounds.isShard {
			randomScope += " shard"
		}
		calibration := addWalks("sensitivity: "+name, modifyRules(finalRules, modify), randomScope+randomLimits, expected, 50_000)
		calibration.isLong, calibration.mayMissViolation = true, true
	}
	addAblation("rule 1, no registration", "ABC>ADE rollbacks=2", obsoleteOwner, func(r *rules) { r.registersLearners = false })
	addAblation("rule 1, registration after the joint configuration", "ABC>ADE rollbacks=2", obsoleteOwner, func(r *rules) { r.registersLearners, r.registersAfterJoint = false, true })
	addAblation("rule 2, learners not queried", "ABC>ADE rollbacks=2", obsoleteOwner, func(r *rules) { r.queriesLearners = false })
	addAblation("rule 2, a quorum of answers suffices", "ABC rollbacks=1 edits=1", obsoleteOwner, func(r *rules) { r.acceptsQuorumOfAnswers = true })
	addAblation("rule 2, senders not queried", "ABC>ADE shard wipes", blockedAfterHeal, func(r *rules) { r.queriesSenders = false })
	addAblation("rule 2, lost is no answer", "ABC wipes", blockedAfterHeal, func(r *rules) { r.rejectsLostAnswers = true })
	addAblation("rule 2, no minimum", "ABC rollbacks=1 edits=1", obsoleteOwner, func(r *rules) { r.omitsMinimum = true })
	addAblation("rule 2, vote not spent", "ABC terms=1 rollbacks=1", duplicateLeader, func(r *rules) { r.omitsSpentVote = true })
	addAblation("rule 2, no new term", "ABC>ABD terms=2 rollbacks=1 no-crashes no-home-lag narrow", obsoleteOwner, func(r *rules) { r.startsNewTerm = false })
	addAblation("rule 3, one round", jointScope, obsoleteOwner, func(r *rules) { r.repeatsQueries = false }, outgoingLeaderPrefix...)
	addAblation("rule 4, intact behind the minimum", "ABC>ADE rollbacks=2 no-crashes", obsoleteOwner, func(r *rules) { r.ignoresMinimumForIntact = true })
	addAblation("rule 4, read only after a lost answer", "ABC>ADE rollbacks=2", obsoleteOwner, func(r *rules) { r.readsHomeShard = false })
	addAblation("rule 4, one intact answer suffices", "ABC>ADE rollbacks=2", obsoleteOwner, func(r *rules) { r.acceptsOneIntactAnswer = true })
	addAblation("rule 4, read before the answers", "ABC>ABD>DEF rollbacks=3 wipes surveys=2 no-crashes", obsoleteOwner, func(r *rules) { r.readsHomeShardFirst = true },
		slowSurveyPrefix...)
	addAblation("rule 4, always read", "ABC", blockedInRegion, func(r *rules) { r.alwaysReadsHomeShard = true })
	addAblation("rule 5, no shard index", "ABC>ABD shard rollbacks=1 removals=1 drain", obsoleteOwner, func(r *rules) { r.checksShardIndex = false })
	addAblation("rule 5, index not in answers", "ABC>ABD shard rollbacks=1 wipes", obsoleteOwner, func(r *rules) { r.omitsShardIndexInAnswers = true })
	addAblation("rule 5, index of the applied configuration", "ABC>ABD shard wipes", blockedAfterHeal, func(r *rules) { r.gossipsAppliedIndex = true })
	addAblation("rule 6, no token", "ABC", blockedAfterStop, func(r *rules) { r.usesTokens = false })
	addAblation("rule 6, token valid for several boots", "ABC rollbacks=1 stops=1 edits=1", obsoleteOwner, func(r *rules) { r.omitsTokenBinding = true })
	addAblation("rule 7, not intact at the stop", "ABC rollbacks=1 stops=1 edits=1", obsoleteOwner, func(r *rules) { r.issuesTokenBeforeRecovery = true })
	addAblation("rule 7, one holder suffices", "ABC rollbacks=1 stops=1 edits=1", obsoleteOwner, func(r *rules) { r.acceptsAnyTokenHolder = true })
	addAblation("rule 7, no quorum of the stored configuration", "ABC>ABD rollbacks=2 stops=1 no-crashes narrow no-home-lag", obsoleteOwner, func(r *rules) { r.omitsStoredQuorum = true })
	addAblation("rule 7, no quorum of the newest configuration", "ABC>ABD rollbacks=1 stops=1 edits=1 no-crashes narrow no-home-lag", obsoleteOwner, func(r *rules) { r.omitsNewestQuorum = true })
	addAblation("rule 7, holders need not be intact", "ABC>ABD shard rollbacks=2 stops=1 edits=1 no-crashes narrow no-home-lag", obsoleteOwner, func(r *rules) { r.acceptsRecoveringHolder = true })

	withoutLostAnswers := rules{rejectsLostAnswers: true}
	withIncarnations := modifyRules(proposedRules, func(r *rules) { r.discardsOldStores = true })
	withExemption := modifyRules(finalRules, func(r *rules) { r.exemptsSingleReplacement = true })
	addSearch("alternative: first release, a lost voter is no answer", withoutLostAnswers, "ABC>ADE rollbacks=2 no-home-lag", obsoleteOwner)
	addSearch("alternative: a detected old store becomes empty", withIncarnations, "ABC>ADE rollbacks=2 no-home-lag no-crashes", obsoleteOwner)
	addSearch("alternative: one replacement needs no registration", withExemption, "ABC>ABD rollbacks=1 removals=1 drain", obsoleteOwner)

	addSearch("beyond the bound: two damaged voters", finalRules, "ABC edits=1 rollbacks=1 removals=1 exceed-voter-bound", obsoleteOwner)
	addSearch("beyond the bound: a majority of former shard voters", finalRules, "ABC>ADE shard rollbacks=2 exceed-shard-bound", obsoleteOwner)
	for _, scopeText := range []string{"ABC>ABD one-survivor" + anyDisk, "ABCDE shard edits=2 one-survivor" + anyDisk} {
		addSearch("beyond the bound: one voter keeps the log", finalRules, scopeText, "").checksOnlySafety = true
	}

	for _, scopeText := range []string{
		"ABC>ABD removals=2 delete abandon" + anyDisk,
		"ABC>ADE" + anyDisk,
		"ABC>ABD shard removals=1 abandon" + anyDisk,
		"ABC stops=3 edits=2" + anyDisk,
		"ABC>ABD rollbacks=2 stops=1 edits=1 no-crashes narrow no-home-lag",
		"ABC surveys=3 edits=2" + anyDisk,
		"ABC terms=2 edits=1" + anyDisk,
		"ABC terms=1 surveys=3" + anyDisk,
		"ABC>ABD terms=1 rollbacks=2 no-crashes",
	} {
		addSearch("final", finalRules, scopeText, "")
	}
	for _, scopeText := range []string{jointScope, "ABC>ABD terms=2 rollbacks=1 no-crashes no-home-lag"} {
		addSearch("final, outgoing leader", finalRules, scopeText, "").prefix = outgoingLeaderPrefix
		addSearch("final, staying leader", finalRules, scopeText, "").prefix = stayingLeaderPrefix
	}
	for _, scopeText := range []string{
		"ABC>ABD terms=1 surveys=2 edits=1 rollbacks=2 no-crashes no-home-lag narrow",
		"ABC>ABD terms=1 surveys=1 edits=1 rollbacks=2 no-crashes no-home-lag",
		"ABC>ABD shard terms=1 surveys=1 edits=1 rollbacks=1 removals=1 no-crashes",
	} {
		added := addSearch("final, outgoing leader", finalRules, scopeText, "")
		added.prefix, added.isLong = outgoingLeaderPrefix, added.isShard
	}
	for _, scopeText := range []string{
		"ABC>ABD>ACD" + anyDisk,
		"ABC>ABD edits=1 delete abandon" + anyDisk,
		"ABC>ABD stops=any no-home-lag" + anyDisk,
		"ABC>ABD terms=2 rollbacks=1 no-crashes no-home-lag narrow",
		"ABCDE>ABCDF shard rollbacks=2 no-crashes",
		"ABC>DEF rollbacks=3 no-crashes",
	} {
		addSearch("final, long", finalRules, scopeText, "").isLong = true
	}
	for _, scopeText := range []string{"ABC nodes=4", "ABC nodes=6 delete", "ABC nodes=5 shard", "ABCDE nodes=7", "ABCDE nodes=7 shard"} {
		addWalks("final, random", finalRules, scopeText+randomLimits, "", 10_000)
		addWalks("final, random, long", finalRules, scopeText+randomLimits, "", 100_000).isLong = true
	}

	for _, scopeText := range []string{
		"ABC nodes=4 cloned=A clones=any", "ABC nodes=5 removed-runs", "ABC nodes=5 cloned=A clones=any removed-runs intents delete",
		"ABCDE nodes=6 shard cloned=A clones=any removed-runs",
	} {
		addWalks("final, random, fences", finalRules, scopeText+randomLimits, "", 100_000).isLong = true
		deferredSync := modifyRules(finalRules, func(r *rules) { r.defersFenceSync = true })
		addWalks("final, random, unsynced fences", deferredSync, scopeText+randomLimits, "", 100_000).isLong = true
	}

	if *customScope != "" {
		custom := addWalks("final, custom", finalRules, *customScope, "", *customWalkCount)
		custom.checksOnlySafety = *customChecksOnlySafety
		return []experiment{*custom}
	}
	return slices.Concat(experiments, listProcessExperiments(), listQuarantineExperiments(), listRestartExperiments(), listFingerprintExperiments(), listClosedMoveExperiments(),
		listAdoptionExperiments(), listLastBootExperiments(), listAbsentVoterExperiments())
}
