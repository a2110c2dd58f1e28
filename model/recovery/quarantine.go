package main

// Rule 12: a running node finds a damaged block in a replica. Damage to the tables that list the replicas ends the
// boot, and the next boot lacks their keys. That is a wipe which keeps the cluster state, so it needs no step of its own.

// emitRestartsAndQuarantines is one action, so that a walk without quarantines draws the same random numbers.
func (m *model) emitRestartsAndQuarantines(s *state, subject int) {
	m.emitRestarts(s, subject)
	n := &s.nodes[subject]
	if n.replicaID == noEntry || s.quarantineCount >= m.quarantineLimit {
		return
	}
	next := m.beginStep(s)
	if m.quarantineLimit != unlimited {
		next.quarantineCount++
	}
	damaged := &next.nodes[subject]
	switch {
	case m.exposesOlderVote:
		damaged.hasVoted = false
	case m.exposesOlderLog:
		damaged.last = n.applied
	default:
		next.discardReplica(subject, noEntry)
		damaged.isSilent = m.hidesQuarantinedReplica
		if m.recreatesQuarantinedReplica {
			damaged.reservedID = n.replicaID
		}
		for asker := range m.countSlots() {
			if !m.ignoresLossBetweenRounds {
				m.noteBootChange(next, asker, subject)
			}
		}
	}
	damaged.isDamaged = true
	m.endStep(step{format: "FAULT: %n finds a damaged block in its replica and keeps running", node: subject})
}

func (s *state) listSilentNodes() (silent nodeSet) {
	for member := range s.nodes {
		if s.nodes[member].isSilent {
			silent |= makeSingleton(member)
		}
	}
	return silent
}

func listQuarantineExperiments() (experiments []experiment) {
	addSearch := func(name, scopeText string, expected violation, modify func(*rules), prefix ...string) *experiment {
		experiments = append(experiments, experiment{
			name: name, scopeText: scopeText, rules: modifyRules(finalRules, modify), scope: parseScope(scopeText), expected: expected, prefix: prefix,
		})
		return &experiments[len(experiments)-1]
	}
	addSearch("ablation: rule 12, damaged entries read as absent", "ABC quarantines=1 edits=1", obsoleteOwner, func(r *rules) { r.exposesOlderLog = true })
	addSearch("ablation: rule 12, an older state shows through", "ABC quarantines=1 terms=1", duplicateLeader, func(r *rules) { r.exposesOlderVote = true })
	addSearch("ablation: rule 12, the boot creates the replica again", "ABC quarantines=1 terms=2 no-crashes", obsoleteOwner,
		func(r *rules) { r.recreatesQuarantinedReplica = true })
	addSearch("ablation: rule 12, no answer instead of lost", "ABC quarantines=1", blockedAfterHeal, func(r *rules) { r.hidesQuarantinedReplica = true })
	const slowScope = "ABC>ADE slow=B rollbacks=3 quarantines=2 no-crashes narrow"
	addSearch("ablation: rule 12, a quarantine between two rounds is ignored", slowScope, obsoleteOwner,
		func(r *rules) { r.ignoresLossBetweenRounds = true }, successiveRollbackPrefix...)

	keepRules := func(*rules) {}
	addSearch("final, quarantine", slowScope, "", keepRules, successiveRollbackPrefix...)
	addSearch("final, quarantine", "ABC>ABD terms=1 surveys=1 edits=1 rollbacks=1 quarantines=1 no-crashes no-home-lag", "", keepRules, outgoingLeaderPrefix...)
	for _, scopeText := range []string{
		"ABC terms=2 edits=1 quarantines=1 rollbacks=1",
		"ABC stops=2 edits=1 quarantines=1 rollbacks=1",
		"ABC>ABD quarantines=any rollbacks=1 delete abandon",
		"ABC>ABD same-node=CD quarantines=any rollbacks=1",
		"ABC>ABD shard quarantines=any rollbacks=1",
	} {
		addSearch("final, quarantine", scopeText, "", keepRules)
	}
	for _, scopeText := range []string{"ABC nodes=5", "ABCDE nodes=6 shard"} {
		walks := addSearch("final, random, quarantine", scopeText+" quarantines=4 terms=30 surveys=7 edits=6 stops=50 abandon rollbacks=any wipes", "", keepRules)
		walks.walkCount, walks.isLong = 100_000, true
	}
	return experiments
}
