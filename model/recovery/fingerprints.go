package main

// A closed replica first asks only whether the other voters have its fingerprint: its settled configuration, its term and the
// end of its log. If all do, it recovers with what it has stored, and only spends its vote (rule 15).

// hasEqualFingerprints reports whether the answers of all other members could have been those of such an exchange.
// It also accepts lower terms, which the fabric does not.
func (m *model) hasEqualFingerprints(s *state, asker int) bool {
	n := &s.nodes[asker]
	current, applied := &n.survey, &s.entries[n.applied]
	if !m.usesFingerprints || m.isShard || n.isRecovered || current.newest != n.applied || applied.kind != kindSettled ||
		s.getConfiguration(n.last) != n.applied || current.lost != 0 || applied.members&^current.answered != 0 {
		return false
	}
	for peer := range (applied.members &^ makeSingleton(asker)).iterateNodes {
		if reported := current.reportedLast[peer]; s.isBefore(reported, n.last) || s.isBefore(n.last, reported) {
			return false
		}
	}
	return current.highestTerm <= n.term || m.omitsTermInFingerprint
}

func (m *model) recoverByFingerprint(s *state, asker int) {
	n := &s.nodes[asker]
	last := &s.entries[n.last]
	if m.resumesAfterEqualAnswers && last.author == makeSingleton(asker) && last.term == n.term && s.containsEntry(s.committed, n.last) &&
		s.entries[n.applied].members&^n.survey.intact == makeSingleton(asker) {
		n.hasClosed = true
	}
	n.hasVoted = m.hasDetailedRaft
	n.minimum = noEntry
	n.markRecovered()
}

// listFingerprintExperiments covers rule 15, and disks with an entry that has been abandoned since.
func listFingerprintExperiments() (experiments []experiment) {
	addSearch := func(name, scopeText string, expected violation, prefix []string, modify func(*rules)) *experiment {
		selected := modifyRules(finalRules, modify)
		selected.usesFingerprints = true
		experiments = append(experiments, experiment{
			name: "fingerprints: " + name, scopeText: scopeText, rules: selected, scope: parseScope(scopeText), expected: expected, prefix: prefix,
		})
		return &experiments[len(experiments)-1]
	}
	keepRules, resumeTerm := func(*rules) {}, func(r *rules) { r.resumesAfterEqualAnswers = true }
	firstCommit := []string{
		"A campaigns", "B votes for A", "A wins", "A proposes #2", "A replicates up to #2.* to B", "A replicates up to #2.* to C", "A commits #2",
	}

	addSearch("ablation, equal answers need not be intact", "ABC>DEF rollbacks=3 no-crashes", obsoleteOwner, nil, func(r *rules) { r.trustsEqualAnswers = true })
	addSearch("ablation, without the term", "ABC terms=2 rollbacks=1", duplicateLeader, nil, func(r *rules) { r.omitsTermInFingerprint = true })
	addSearch("ablation, the owner resumes its term", "ABC branches terms=1 edits=2 rollbacks=2", obsoleteOwner, firstCommit, resumeTerm)
	addSearch("abandoned entries", "ABC branches closes terms=1 edits=2 rollbacks=2", "", firstCommit, keepRules)
	addSearch("two terms", "ABC branches terms=2 rollbacks=1", "", nil, keepRules)
	addSearch("a move", "ABC>DEF rollbacks=3 no-crashes no-home-lag narrow", "", nil, keepRules)
	for _, scopeText := range []string{
		"ABC branches closes terms=2 edits=1 rollbacks=2", "ABC branches terms=1 edits=1 rollbacks=1 surveys=2",
		"ABC branches terms=1 edits=1 rollbacks=1 stops=1", "ABC cloned=A clones=1 terms=1 edits=1", "ABC>ABD rollbacks=any wipes removals=1",
	} {
		addSearch("larger scope", scopeText, "", nil, keepRules).isLong = true
	}
	walks := addSearch("random", "ABC nodes=5 closes terms=30 surveys=7 edits=6 removals=2 stops=50 abandon rollbacks=any wipes", "", nil, keepRules)
	walks.walkCount, walks.isLong = 30_000, true
	return experiments
}
