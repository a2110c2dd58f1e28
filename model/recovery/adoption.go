package main

// A replica that does not lead may take entries from any log that is more up to date than its own, without a leader (rule 16). The
// offer may be arbitrarily old, so every entry that was ever proposed counts as the end of such a log.

func (m *model) emitAdoptions(s *state, adopter int) {
	n := &s.nodes[adopter]
	if !m.allowsAdoption || !n.isRecovered || n.isLeader {
		return
	}
	for offered := range s.entryCount {
		if offered == noEntry || !s.isBefore(n.last, offered) && !m.adoptsAnyLog || s.getReplicaID(s.getConfiguration(offered), adopter) != n.replicaID {
			continue
		}
		// An offer may hold only the first of the missing entries.
		for last := offered; !s.containsEntry(n.last, last) && s.containsEntry(last, n.applied); last = s.entries[last].parent {
			next := m.beginStep(s)
			next.nodes[adopter].observeTerm(s.entries[offered].term)
			next.nodes[adopter].stepDown()
			m.storeLog(next, adopter, last)
			m.endStep(step{format: "%n adopts a log up to %e", node: adopter, entry: last})
		}
	}
}

func listAdoptionExperiments() (experiments []experiment) {
	addSearch := func(name, scopeText string, expected violation, modify func(*rules)) *experiment {
		scopeText += " adopts"
		experiments = append(experiments, experiment{
			name: "adoption: " + name, scopeText: scopeText, rules: modifyRules(finalRules, modify), scope: parseScope(scopeText), expected: expected,
		})
		return &experiments[len(experiments)-1]
	}
	keepRules := func(*rules) {}
	addSearch("ablation, of any log", "ABC terms=3 no-crashes", obsoleteOwner, func(r *rules) { r.adoptsAnyLog = true })
	addSearch("three terms", "ABC terms=3 no-crashes", "", keepRules)
	for _, scopeText := range []string{"ABC terms=3 edits=1 no-crashes", "ABC terms=2 edits=1 rollbacks=1 branches", "ABC>ABD terms=2 no-crashes no-home-lag narrow"} {
		addSearch("larger scope", scopeText, "", keepRules).isLong = true
	}
	for _, scopeText := range []string{"ABC nodes=5", "ABCDE nodes=6 shard"} {
		walks := addSearch("random", scopeText+" closes terms=30 surveys=7 edits=6 removals=2 stops=50 abandon rollbacks=any wipes", "", keepRules)
		walks.walkCount, walks.isLong = 30_000, true
	}
	return experiments
}
