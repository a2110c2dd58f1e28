package main

import "math/bits"

// Liveness is checked from every reachable state, by running a fault-free schedule to its fixed point.

// advanceRecovery takes the recovery steps that member can take, and reports whether its state changed.
func (m *model) advanceRecovery(s *state, member int) bool {
	n := &s.nodes[member]
	previous := *n
	if n.isUnconfirmed && !n.isRemoved && m.isConfirmed(s, member) {
		n.isUnconfirmed = false
	}
	if s.needsSurvey(member) && (!m.usesWitnesses || !m.resumeByProposedToken(s, member)) {
		newestSenderRecord := entryID(bits.Len32(m.listSenderRecords(s, member) >> 1))
		m.runSurvey(s, member, m.reachable|s.listRemovedNodes(), newestSenderRecord)
	}
	if m.canLearnCommit(s, member) {
		m.learnCommit(s, member)
	}
	return *n != previous
}

// canBecomeWritable reports whether the nodes in reachable can recover and elect an owner. It modifies s.
func (m *model) canBecomeWritable(s *state, reachable nodeSet, isHomeReachable bool) bool {
	previousReachable, wasHomeReachable := m.reachable, m.isHomeReachable
	m.reachable, m.isHomeReachable = reachable, isHomeReachable
	defer func() { m.reachable, m.isHomeReachable = previousReachable, wasHomeReachable }()
	for member := range s.unpublished.iterateNodes {
		m.publishInherited(s, member)
	}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for leader := range reachable.iterateNodes {
			if !m.isElectable(s, leader, reachable) {
				continue
			}
			n := &s.nodes[leader]
			if n.applied == s.getConfiguration(n.last) {
				return true
			}
			first := s.addEntry(s.makeEmptyEntry(n.last, m.termLimit+uint8(s.entryCount)))
			for follower := range (s.listActiveMembers(n.applied) & reachable).iterateNodes {
				m.storeLog(s, follower, first)
				m.learnCommit(s, follower)
			}
			hasChanged = true
		}
		for member := range reachable.iterateNodes {
			hasChanged = m.advanceRecovery(s, member) || hasChanged
		}
	}
	return false
}

func (m *model) checkLiveness(s *state) violation {
	if s.isFirstRelease {
		return ""
	}
	s = m.stopFencedProcesses(s)
	current := s.getCurrentConfiguration()
	voters := current.getVoters()
	// Until the new voters know that the joint configuration has ended, they need the retired ones.
	needed := voters
	if current.kind == kindRetired {
		needed = current.members
	}
	// A joint configuration that is logged may commit, so its incoming voters count too.
	for id := s.committed + 1; id < s.entryCount; id++ {
		needed |= s.entries[id].getVoters() & current.members
	}
	if current.kind == kindDeleted || m.countDomains(s.listDamagedNodes()&needed) > 1 {
		return ""
	}
	// Restarts are unlimited, so this includes a power cycle of the whole cluster in every state.
	if m.scratch = *s; !m.canBecomeWritable(&m.scratch, m.listAllNodes(), true) {
		return blockedAfterHeal
	}

	var upToDate nodeSet
	for member := range current.members.iterateNodes {
		if n := &s.nodes[member]; s.isIntact(member) && n.last == s.committed && s.entries[n.applied].members == current.members {
			upToDate |= makeSingleton(member)
		}
	}
	if upToDate == current.members && m.isBlockedAfterFullStop(s, voters) {
		return blockedAfterFullStop
	}
	if upToDate == current.members && m.isBlockedAfterPowerFailure(s, voters) {
		return blockedAfterCrashes
	}
	for failed := range voters.iterateNodes {
		survivors := current.members &^ makeSingleton(failed)
		if survivors&^upToDate != 0 {
			continue
		}
		for restarted := range (voters & survivors).iterateNodes {
			// Without the home shard, one voter crashes and recovers, and then another one fails.
			if upToDate == current.members {
				m.scratch = *s
				m.restartNode(&m.scratch, restarted)
				wasHomeReachable := m.isHomeReachable
				m.isHomeReachable = false
				m.runSurvey(&m.scratch, restarted, current.members, noEntry)
				m.isHomeReachable = wasHomeReachable
				if !m.canBecomeWritable(&m.scratch, survivors, false) {
					return blockedInRegion
				}
			}
			// One voter is down while another one has a planned restart.
			m.scratch = *s
			m.performCleanStop(&m.scratch, restarted, survivors&^makeSingleton(restarted))
			if !m.canBecomeWritable(&m.scratch, survivors, true) {
				return blockedAfterStop
			}
		}
	}
	return ""
}
