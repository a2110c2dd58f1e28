package main

// The upgrade from the first release: rule 11 of README.md. Before it, moves are not registered and raise
// no shard index. Disks are lost only afterwards, but the old copies may be from any time.

// upgradeProgress is global, because a node that knows of all publications has every entry that preceded them.
type upgradeProgress struct {
	isFirstRelease bool
	// inheritedCommit is the last entry that the first release committed.
	inheritedCommit entryID
	// unpublished holds the nodes that have not published the configuration that they took over.
	unpublished nodeSet
	// inheritedShard is the newest configuration of a home shard that a node has published.
	inheritedShard entryID
}

func (m *model) emitUpgradeSteps(s *state, actor int) {
	switch {
	case s.isFirstRelease && actor == 0 && !m.postponesUpgrade:
		next := m.beginStep(s)
		next.upgradeProgress = upgradeProgress{inheritedCommit: s.committed, unpublished: m.listAllNodes() &^ s.listRemovedNodes()}
		for subject := range m.nodeCount {
			m.restartNode(next, subject)
		}
		m.endStep(step{format: "all nodes stop and are upgraded"})
	case s.unpublished.containsNode(actor) && m.isHomeReachable:
		m.publishInherited(m.beginStep(s), actor)
		m.endStep(step{format: "%n publishes what it took over", node: actor})
	}
}

// publishInherited needs no recovery, because even an old disk has only committed configurations applied.
func (m *model) publishInherited(s *state, member int) {
	s.unpublished &^= makeSingleton(member)
	applied := s.nodes[member].applied
	switch {
	case m.publishesOnlySettled && s.entries[applied].kind != kindSettled:
	case m.isShard:
		s.inheritedShard = max(s.inheritedShard, applied)
	case s.getIndex(applied) > s.getIndex(s.homeRecord):
		s.storeHomeRecord(applied)
	}
}

func (s *state) isUpgradeUnfinished() bool { return s.unpublished&^s.listRemovedNodes() != 0 }

func (m *model) mayStartSurvey(s *state) bool {
	return !s.isUpgradeUnfinished() || m.omitsUpgradeBarrier || m.waitsOnlyAfterLostAnswer || m.toleratesOneMissingNode && s.unpublished.countNodes() == 1
}

// isBelowInheritedShard reports whether the survey of asker has found inheritedShard neither applied nor in a log.
func (m *model) isBelowInheritedShard(s *state, asker int) bool {
	n := &s.nodes[asker]
	if m.omitsInheritedShard || n.survey.newest >= s.inheritedShard {
		return false
	}
	for _, last := range append(n.survey.reportedLast[:], n.last) {
		if s.containsEntry(last, s.inheritedShard) && !m.ignoresLoggedInheritedShard {
			return false
		}
	}
	return true
}
