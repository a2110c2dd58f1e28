package main

// A guarded home shard of five recovers from a crash without one voter (rule 19). That needs two further rules: a
// move must be known to a voter that such a survey reaches (rule 20), and no vote or acknowledgement outlasts its boot (rule 21).

const guardedVoterCount = 5

// moveDebt is a superseded set of voters of which only three know that. It is part of a configuration.
type moveDebt struct {
	// pinned remain voters until one of unaware has the shard index jointIndex.
	pinned, unaware nodeSet
	jointIndex      uint8
}

// mayOmitAnswers is rule 19.
func (m *model) mayOmitAnswers(s *state, asker int, omitted nodeSet) bool {
	n := &s.nodes[asker]
	current, newest := &n.survey, &s.entries[n.survey.newest]
	if !m.isGuarded || newest.kind != kindSettled || newest.members.countNodes() < guardedVoterCount || omitted.countNodes() > 1+m.extraOmittedCount ||
		current.lost&newest.members != 0 && !m.omitsBesideLostVoter {
		return false
	}
	hasPendingMove := s.getIndex(s.getConfiguration(n.last)) > newest.index
	for peer := range (current.answered & newest.members).iterateNodes {
		hasPendingMove = hasPendingMove || s.getIndex(s.getConfiguration(current.reportedLast[peer])) > newest.index
	}
	return !hasPendingMove || m.omitsDespitePendingMove
}

// listDoubtfulNodes returns those whose knowledge the owner may overrate. It counts on an answer of a disk that has been lost since.
func (m *model) listDoubtfulNodes(s *state) nodeSet {
	return s.listDamagedNodes() | s.listRemovedNodes() | s.listDeclaredNodes()
}

// evaluateMove is rule 20. It returns the debt of the joint configuration that follows learners, or false if the move must wait.
func (m *model) evaluateMove(s *state, learners *entry) (debt moveDebt, isAllowed bool) {
	if !m.isGuarded || m.omitsMoveGuard {
		return moveDebt{}, true
	}
	debt, target, aware := learners.debt, m.plan[learners.changeCount], m.listDoubtfulNodes(s)
	for subject := range m.nodeCount {
		if debt.unaware.containsNode(subject) && (aware.containsNode(subject) || s.nodes[subject].shardIndex >= debt.jointIndex) {
			debt = moveDebt{}
		}
	}
	for voter := range learners.oldVoters.iterateNodes {
		if s.containsEntry(s.nodes[voter].last, learners.configuration) {
			aware |= makeSingleton(voter)
		}
	}
	if unaware := learners.oldVoters &^ aware; unaware.countNodes() > 1 {
		if debt.pinned != 0 {
			return debt, false
		}
		debt = moveDebt{pinned: learners.oldVoters & aware, unaware: unaware, jointIndex: learners.index}
	}
	isAllowed = debt.pinned&^target == 0
	if m.forgetsDebt {
		debt = moveDebt{}
	}
	return debt, isAllowed
}

// discardSupport is rule 21.
func (m *model) discardSupport(r *node, restarted int) {
	if m.isGuarded && (r.isCandidate && !m.keepsVotesOfEndedBoot || r.isLeader && !m.keepsAcksOfEndedBoot) {
		r.supporters &^= makeSingleton(restarted)
	}
}

// isBlockedAfterPowerFailure reports whether a guarded shard stays unavailable if all its voters, which are up to date, crash and one stays down.
func (m *model) isBlockedAfterPowerFailure(s *state, voters nodeSet) bool {
	if !m.isGuarded || s.getCurrentConfiguration().kind != kindSettled || m.hasDetailedRaft {
		return false
	}
	for absent := range voters.iterateNodes {
		m.scratch = *s
		for voter := range voters.iterateNodes {
			m.restartNode(&m.scratch, voter)
		}
		if !m.canBecomeWritable(&m.scratch, voters&^makeSingleton(absent), true) {
			return true
		}
	}
	return false
}

func listAbsentVoterExperiments() (experiments []experiment) {
	addSearch := func(name, scopeText string, expected violation, modify func(*rules), prefix ...string) *experiment {
		scopeText += " shard guarded"
		experiments = append(experiments, experiment{
			name: "absent voter: " + name, scopeText: scopeText, rules: modifyRules(finalRules, modify), scope: parseScope(scopeText),
			expected: expected, prefix: prefix,
		})
		return &experiments[len(experiments)-1]
	}
	keepRules := func(*rules) {}
	const termScope, editScope = "ABCDE boots=1 terms=1 rollbacks=1 no-crashes", "ABCDE rollbacks=any wipes edits=2"
	const moveScope, secondMoveScope = "ABCDE>ABCDF rollbacks=2 no-crashes narrow", "ABCDE>ABEFD>BDEFG rollbacks=2 no-crashes narrow"
	firstMove := []string{"B commits #2.* on ABE$", "B commits #3.* on ABE$", "B commits #4.* on ABE$", "B commits #5.* on ABE$"}
	firstEntry := []string{"E campaigns", "C votes for E", "D votes for E", "E wins", "E proposes #2"}
	addSearch("ablation, votes outlast their boot", termScope, duplicateLeader, func(r *rules) { r.keepsVotesOfEndedBoot = true })
	addSearch("ablation, acknowledgements outlast their boot", termScope, obsoleteOwner, func(r *rules) { r.keepsAcksOfEndedBoot = true }, firstEntry...)
	addSearch("ablation, two voters omitted", editScope, obsoleteOwner, func(r *rules) { r.extraOmittedCount = 1 })
	addSearch("ablation, one omitted and one lost", "ABCDE>BDEFG rollbacks=2 removals=1 no-crashes narrow", obsoleteOwner,
		func(r *rules) { r.omitsBesideLostVoter = true }, "FAULT: C is destroyed", "B commits #2.* on ABE$", "B commits #3.* on ABE$")
	addSearch("ablation, a logged move is ignored", moveScope, obsoleteOwner, func(r *rules) { r.omitsDespitePendingMove = true })
	addSearch("ablation, any three voters move the shard", moveScope, obsoleteOwner, func(r *rules) { r.omitsMoveGuard = true })
	addSearch("ablation, a pinned voter leaves later", secondMoveScope, obsoleteOwner, func(r *rules) { r.forgetsDebt = true }, firstMove...)
	addSearch("one configuration", editScope, "", keepRules)
	addSearch("terms", termScope, "", keepRules)
	for _, larger := range []struct {
		scopeText string
		prefix    []string
	}{
		{"ABCDE boots=1 terms=2 rollbacks=1 no-crashes", nil},
		{"ABCDE rollbacks=2 edits=1 slow=A no-crashes", nil},
		{"ABCDE boots=2 stops=1 rollbacks=2 edits=1 no-crashes", nil},
		{moveScope, []string{"B commits #2.* on ABCE$", "B commits #3.* on ABE$"}},
		{"ABCDE>ABEFD rollbacks=2 no-crashes narrow", firstMove[:2]},
	} {
		added := addSearch("larger scope", larger.scopeText, "", keepRules, larger.prefix...)
		added.isLong, added.checksOnlySafety = true, true
	}
	for _, scopeText := range []string{"ABCDE nodes=7", "ABCDE nodes=7 removed-runs", "ABCDE nodes=6 cloned=A clones=any", "ABCDE nodes=7 quarantines=3"} {
		added := addSearch("random", scopeText+" boots=200 terms=30 surveys=7 edits=6 removals=2 stops=60 abandon rollbacks=any wipes", "", keepRules)
		added.walkCount, added.isLong = 20_000, true
	}
	return experiments
}
