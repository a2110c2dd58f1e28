package main

import "slices"

// After a clean stop of all nodes no token is left in memory. A replica still resumes without one member if it can
// prove that no boot has used it since its stop (rule 17).
//
// Boots have numbers only in a scope with boots=N. They grow with time, and a node that knows none knows boot 0.

// stopRegistration is what a document's home shard knows of one node's stops.
type stopRegistration struct {
	// stoppedBoot is 1 plus the last stopped boot that has been presented, and successorBoot the boot that presented it first.
	stoppedBoot, successorBoot uint8
}

func (m *model) startBoot(s *state, subject int) {
	if n := &s.nodes[subject]; m.bootLimit > 0 {
		n.bootCount++
		n.knownBoots[subject] = n.bootCount
	}
}

func (m *model) exceedsBootLimit(s *state) bool {
	for subject := range m.nodeCount {
		if s.nodes[subject].bootCount > m.bootLimit {
			return true
		}
	}
	return false
}

// learnBoots is the part of rule 9 that rule 17 uses.
func (m *model) learnBoots(s *state, sent fences, sender, receiver int, isRelayed bool) {
	r := &s.nodes[receiver]
	for subject, boot := range sent.knownBoots {
		// Of two processes of one node, the one that started earlier may supersede the other.
		if subject != receiver && (isRelayed && boot > r.knownBoots[subject] || subject == sender && boot != r.knownBoots[subject]) {
			r.previousBoots[subject], r.knownBoots[subject] = r.knownBoots[subject]+1, boot
			m.discardSupport(r, subject)
		}
	}
}

// confirmsLastBoot reports whether peer knows of no boot of asker between the stopped one and the current one.
// The fabric also requires it to know the stopped one.
func (m *model) confirmsLastBoot(s *state, asker, peer int) bool {
	previous := s.nodes[peer].previousBoots[asker]
	return m.bootLimit > 0 && s.nodes[asker].token != 0 && (previous != 0 && previous-1 <= s.nodes[asker].stoppedBoot || m.omitsBootConfirmation)
}

// registerStop reports whether the current boot of asker is the first to present its stop, or a later one, to the home shard.
func (m *model) registerStop(s *state, asker int) bool {
	n, registered := &s.nodes[asker], &s.registrations[asker]
	presented := stopRegistration{n.stoppedBoot + 1, n.knownBoots[asker]}
	if m.bootLimit > 0 && presented.stoppedBoot > registered.stoppedBoot {
		*registered = presented
	}
	return m.bootLimit == 0 || *registered == presented || m.omitsStopRegistration
}

// canResumeByLastBoot is rule 17.
func (m *model) canResumeByLastBoot(s *state, asker int) bool {
	n := &s.nodes[asker]
	current, applied := &n.survey, &s.entries[n.applied]
	unconfirmed := applied.members &^ (current.confirmers &^ current.lost) &^ makeSingleton(asker)
	maxUnconfirmedCount, minHolderCount := 1+m.extraUnconfirmedCount, 2
	if m.isShard && unconfirmed&(s.listRemovedNodes()|n.knownRemovals) != 0 && m.omitsRemovedVoter {
		maxUnconfirmedCount++
		if m.acceptsOneHolderAfterRemoval {
			minHolderCount--
		}
	}
	if m.bootLimit == 0 || n.token == 0 || current.newest != n.applied || applied.kind != kindSettled || applied.members.countNodes() < 3 ||
		unconfirmed.countNodes() > maxUnconfirmedCount {
		return false
	}
	if !m.isShard {
		if !m.isHomeReachable {
			return false
		}
		m.learnRecord(s, asker, s.homeRecord, true)
		return n.replicaID != noEntry && current.newest == n.applied && m.registerStop(s, asker)
	}
	// Each way to recover must have been seen by two of the confirmers, because one may have an old disk too.
	holders := s.listTokenHolders(asker)
	hasUnseenToken := applied.hasQuorum(holders|makeSingleton(asker)) && (holders&^unconfirmed).countNodes() < minHolderCount
	hasPendingMove := s.getConfiguration(n.last) != n.applied
	for peer := range current.confirmers.iterateNodes {
		hasPendingMove = hasPendingMove || s.getIndex(s.getConfiguration(current.reportedLast[peer])) > applied.index
	}
	return (applied.members.countNodes() >= 5 || m.resumesSmallShards) && (!hasUnseenToken || m.ignoresUnseenToken) &&
		!hasPendingMove && applied.index >= n.shardIndex
}

// isBlockedAfterFullStop reports whether the group stays unavailable if all its voters, which are up to date, stop cleanly and one stays down.
func (m *model) isBlockedAfterFullStop(s *state, voters nodeSet) bool {
	if m.bootLimit == 0 || s.getCurrentConfiguration().kind != kindSettled || m.isShard && voters.countNodes() < 5 {
		return false
	}
	for voter := range voters.iterateNodes {
		if s.nodes[voter].applied != s.getConfiguration(s.committed) {
			return false
		}
	}
	for absent := range voters.iterateNodes {
		// The voters that stop in turn leave their tokens with those that still run.
		for _, running := range []nodeSet{0, voters} {
			m.scratch = *s
			for voter := range voters.iterateNodes {
				m.exchangeFences(&m.scratch, voter, voters)
			}
			for voter := range voters.iterateNodes {
				running &^= makeSingleton(voter)
				m.performCleanStop(&m.scratch, voter, running)
			}
			if !m.canBecomeWritable(&m.scratch, voters&^makeSingleton(absent), true) {
				return true
			}
		}
	}
	return false
}

func listLastBootExperiments() (experiments []experiment) {
	addSearch := func(name, scopeText string, expected violation, prefix []string, modify func(*rules)) *experiment {
		experiments = append(experiments, experiment{
			name: "last boot: " + name, scopeText: scopeText, rules: modifyRules(finalRules, modify), scope: parseScope(scopeText),
			expected: expected, prefix: prefix,
		})
		return &experiments[len(experiments)-1]
	}
	keepRules := func(*rules) {}
	stopAll := func(names string) (prefix []string) {
		for _, name := range names {
			prefix = append(prefix, string(name)+" stops cleanly, leaves its token with  and")
		}
		return prefix
	}
	const documentScope, shardScope = "ABC boots=2 stops=1 rollbacks=2 edits=1 no-crashes", "ABCDE shard boots=2 stops=5 rollbacks=2 edits=1 no-crashes"
	const shardMoveScope = "ABCDE>ABCDF shard boots=2 stops=1 rollbacks=2 no-crashes narrow"
	tokenStop := []string{"A stops cleanly, leaves its token with BE and"}
	fullStopPrefix := append(stopAll("ABCDE"),
		"A resumes by its last boot with answers from BCE$", "B resumes by its last boot with answers from ACE$", "E resumes by its last boot with answers from ABC$")
	shardMove := []string{"B commits #2.* on ABE$", "B commits #3.* on ABE$", "B commits #4.* on ABEF$", "FAULT: A restarts from a copy"}
	addSearch("ablation, no registration", documentScope, obsoleteOwner, nil, func(r *rules) { r.omitsStopRegistration = true })
	addSearch("ablation, a token needs no registration", documentScope, obsoleteOwner, nil, func(r *rules) { r.tokenOmitsRegistration = true })
	addSearch("ablation, a token trusts intact members", documentScope, obsoleteOwner, nil, func(r *rules) { r.trustsIntactNonHolders = true })
	addSearch("ablation, no confirmation", documentScope, obsoleteOwner, nil, func(r *rules) { r.omitsBootConfirmation = true })
	addSearch("ablation, a home shard of three", documentScope+" shard", obsoleteOwner, nil, func(r *rules) { r.resumesSmallShards = true })
	addSearch("ablation, two voters of a home shard missing", "ABCDE shard boots=2 stops=1 rollbacks=1 edits=1 no-crashes", obsoleteOwner, stopAll("A"), func(r *rules) { r.extraUnconfirmedCount = 1 })
	addSearch("ablation, a token that one confirmer holds", shardMoveScope, obsoleteOwner, tokenStop, func(r *rules) { r.ignoresUnseenToken = true })
	// A, B and D resume without C, and replace B and the removed E. A and B then return on their stopped disks.
	const replacementScope = "ABCDE>ACDFG shard guarded boots=2 stops=4 removals=1 rollbacks=2 no-crashes narrow"
	removal := []string{"FAULT: E is destroyed"}
	stopInTurn := []string{"C stops.* with ABD and", "A stops.* with BD and", "B stops.* with D and", "D stops.* with  and"}
	replacement := []string{
		"A resumes by its last boot with answers from BDE$", "B resumes by its last boot with answers from ADE$", "D resumes by its last boot with answers from ABE$",
		"D commits #2.* on ABD$", "D commits #3.* on ABD$", "D commits #4.* on ABDFG$", "D commits #5.* on ADFG$",
		"FAULT: A restarts from a copy", "FAULT: B restarts from a copy",
	}
	addSearch("rejected: a removed voter and an absent one", replacementScope, obsoleteOwner, slices.Concat(removal, stopAll("ABCD"), replacement),
		func(r *rules) { r.omitsRemovedVoter = true })
	addSearch("rejected: one holder beside a removed voter", replacementScope, obsoleteOwner, slices.Concat(removal, stopInTurn, replacement),
		func(r *rules) { r.omitsRemovedVoter, r.acceptsOneHolderAfterRemoval = true, true })
	addSearch("a document", documentScope, "", nil, keepRules)
	addSearch("a document after a full stop", "ABC boots=2 stops=3 rollbacks=2 wipes edits=1", "", stopAll("ABC"), keepRules)
	for _, larger := range []struct {
		scopeText string
		prefix    []string
	}{
		{"ABC boots=2 stops=3 rollbacks=2 edits=1 no-crashes", nil},
		{"ABC boots=2 stops=3 rollbacks=1 terms=2 no-crashes", stopAll("ABC")},
		{"ABC boots=2 stops=2 rollbacks=1 edits=1 surveys=2 no-crashes", stopAll("AB")},
		{"ABC boots=2 stops=1 rollbacks=1 removals=1 removed-runs edits=1 no-crashes", nil},
		{"ABC>ABD boots=2 stops=2 rollbacks=2 edits=1 no-crashes narrow", stopAll("AC")},
		{"ABCDE shard boots=2 stops=1 rollbacks=2 edits=1 no-crashes", nil},
		{shardScope, stopAll("ABCDE")},
		{"ABCDE shard boots=2 stops=4 removals=1 rollbacks=2 edits=1 no-crashes", append([]string{"FAULT: E is destroyed"}, stopAll("ABCD")...)},
		{"ABCDE shard boots=2 stops=1 removals=1 removed-runs rollbacks=1 edits=1 no-crashes", stopAll("A")},
		{"ABCDE>ABCDF shard boots=2 stops=5 removals=1 rollbacks=2 no-crashes narrow", slices.Concat(fullStopPrefix, shardMove[:3], removal)},
		{"ABCDE shard boots=2 stops=1 removals=1 removed-runs rollbacks=2 edits=1 no-crashes", tokenStop},
		{shardMoveScope, slices.Concat(tokenStop, []string{"A resumes by its token with answers from BE$"}, shardMove)},
		{"ABCDE>ABCDF shard boots=2 stops=5 rollbacks=2 no-crashes narrow", slices.Concat(fullStopPrefix, shardMove)},
	} {
		added := addSearch("larger scope", larger.scopeText, "", larger.prefix, keepRules)
		added.isLong, added.checksOnlySafety = true, true
	}
	for _, scopeText := range []string{
		"ABC nodes=5", "ABC nodes=4 removed-runs early-tokens", "ABC nodes=4 cloned=A clones=any", "ABCDE nodes=7", "ABCDE nodes=7 shard",
		"ABCDE nodes=7 shard guarded", "ABCDE nodes=6 shard guarded removed-runs early-tokens",
	} {
		added := addSearch("random", scopeText+" boots=200 terms=30 surveys=7 edits=6 removals=2 stops=60 abandon rollbacks=any wipes", "", nil, keepRules)
		added.walkCount, added.isLong = 100_000, true
	}
	return experiments
}
