package main

// A batch moves closed documents by the ordinary steps of Raft, with one exception: the configuration that adds the learners
// takes the place of a new leader's empty entry. It changes no voter, and the leader has applied the last configuration of its log.

// forEachFirstConfiguration calls visit with each configuration that leader may propose before it has committed in its term.
func (m *model) forEachFirstConfiguration(s *state, leader int, visit func(entry)) {
	n := &s.nodes[leader]
	if !m.startsTermWithMove || n.applied != s.getConfiguration(n.last) && !m.startsTermWithAnyStep {
		return
	}
	m.forEachProposal(s, n.last, true, func(proposed entry) {
		if proposed.kind == kindLearners || m.startsTermWithAnyStep && proposed.kind != kindEdit {
			visit(proposed)
		}
	})
}

func listClosedMoveExperiments() (experiments []experiment) {
	addSearch := func(name, scopeText string, expected violation, modify func(*rules)) *experiment {
		selected := modifyRules(finalRules, modify)
		selected.startsTermWithMove = true
		experiments = append(experiments, experiment{
			name: "closed moves: " + name, scopeText: scopeText, rules: selected, scope: parseScope(scopeText), expected: expected,
		})
		return &experiments[len(experiments)-1]
	}
	keepRules := func(*rules) {}
	ablation := addSearch("ablation, any step starts a term", "ABC nodes=5 terms=30 edits=6", obsoleteOwner, func(r *rules) { r.startsTermWithAnyStep = true })
	ablation.walkCount, ablation.isLong = 30_000, true
	addSearch("one term", "ABC>ABD closes terms=1 rollbacks=1 no-crashes no-home-lag narrow", "", keepRules)
	addSearch("two terms", "ABC>ABD closes terms=2 rollbacks=1 no-crashes no-home-lag narrow", "", keepRules).isLong = true
	walks := addSearch("random", "ABC nodes=5 closes terms=30 surveys=7 edits=6 removals=2 stops=50 abandon rollbacks=any wipes", "", keepRules)
	walks.walkCount, walks.isLong = 30_000, true
	return experiments
}
