package main

// Faults and the fault bound. A node that is down or cut off is one that takes no step.

func (m *model) restartNode(s *state, subject int) {
	for member := range (makeSingleton(subject) | m.listSiblings(subject)).iterateNodes {
		m.restartMember(s, member)
	}
}

func (m *model) restartMember(s *state, subject int) {
	n := &s.nodes[subject]
	n.loseUnsyncedFences()
	m.assignGeneration(s, subject)
	m.startBoot(s, subject)
	n.memory, n.isUnconfirmed = memory{hasClosed: n.hasClosed && m.resumesInLaterBoot}, m.usesWitnesses
	if n.token == 0 {
		n.minimum = noEntry // The next survey replaces it.
	}
	for peer := range m.countSlots() {
		if held := &s.nodes[peer].heldTokens[subject]; *held&(tokenBoundFlag|tokenTwinFlag) == tokenBoundFlag && !m.omitsTokenBinding {
			*held = 0
		}
		m.noteBootChange(s, peer, subject)
	}
}

func (m *model) emitRestarts(s *state, subject int) {
	if !s.nodes[subject].isRemoved && !m.excludesCrashes && !s.isFirstRelease {
		m.restartNode(m.beginStep(s), subject)
		m.endStep(step{format: "%n crashes and restarts with its own disk", node: subject})
	}
}

func (m *model) exchangeFences(s *state, subject int, peers nodeSet) {
	sent := s.nodes[subject].fences
	for peer := range peers.iterateNodes {
		m.deliverFences(s, sent, subject, peer, true)
		m.deliverFences(s, s.nodes[peer].fences, peer, subject, true)
	}
}

// copyStoppedDisk keeps the copy of the first clean stop, whose token is exposed to the most later boots.
func (n *node) copyStoppedDisk() {
	if n.stoppedCopy.token == 0 {
		n.stoppedCopy = n.disk
		n.stoppedCopy.generation = 0
	}
}

// performCleanStop is rule 6, followed by the restart.
func (m *model) performCleanStop(s *state, subject int, holders nodeSet) {
	n := &s.nodes[subject]
	mayUseToken := s.isIntact(subject) || m.usesWitnesses && n.isRecovered || m.issuesTokenBeforeRecovery
	s.stopCount++
	m.exchangeFences(s, subject, holders)
	n.token, n.tokenHolders, n.unsynced = 0, 0, unsyncedFences{}
	if m.usesTokens && mayUseToken {
		n.token, n.tokenHolders, n.stoppedBoot = s.stopCount, holders, n.knownBoots[subject]
	}
	m.restartNode(s, subject)
	for holder := range holders.iterateNodes {
		s.nodes[holder].heldTokens[subject] = n.token
	}
}

func (m *model) emitCleanStops(s *state, subject int) {
	if n := &s.nodes[subject]; m.keepsStoredToken && n.token != 0 {
		m.beginStep(s).nodes[subject].stoppedCopy = n.disk
		m.endStep(step{format: "the disk of %n, which still has the token, is copied", node: subject})
	}
	if s.stopCount >= m.stopLimit && s.nodes[subject].offer.token == 0 || s.nodes[subject].replicaID == noEntry || s.isFirstRelease {
		return
	}
	peers := m.reachable &^ s.listRemovedNodes() &^ makeSingleton(subject) & m.listLinkedPeers(s, subject)
	if !m.allowsForeignHolders {
		peers &= s.entries[s.nodes[subject].applied].members
	}
	if m.offersTokensEarly {
		m.emitEarlyTokenSteps(s, subject, peers)
		return
	}
	// Without rule 17, a stop without a holder is a crash.
	for holders := peers; holders != 0 || m.bootLimit > 0; holders = (holders - 1) & peers {
		next := m.beginStep(s)
		m.performCleanStop(next, subject, holders)
		if n := &next.nodes[subject]; n.token != 0 {
			n.copyStoppedDisk()
			m.endStep(step{format: "%n stops cleanly, leaves its token with %s and restarts", node: subject, set: holders})
		}
		if holders == 0 {
			return
		}
	}
}

func (m *model) clearUnheldTokens(s *state) {
	if !m.reusesTokens || s.stopCount == 0 {
		return
	}
	for holder := range m.countSlots() {
		if s.nodes[holder].heldTokens != [maxNodeCount]uint8{} {
			return
		}
	}
	s.stopCount = 0
	for subject := range m.countSlots() {
		n := &s.nodes[subject]
		n.token, n.tokenHolders, n.stoppedCopy, n.offer = 0, 0, disk{}, tokenOffer{}
	}
}

func (m *model) replaceDisk(s *state, subject int, replacement disk) {
	replacement.generation, s.nodes[subject].unsynced = 0, unsyncedFences{}
	s.nodes[subject].disk, s.nodes[subject].isDamaged = replacement, true
	for sibling := range m.listSiblings(subject).iterateNodes {
		s.nodes[sibling].disk, s.nodes[sibling].isDamaged = disk{}, true
	}
	if m.discardsOldStores && s.nodes[subject].replicaID != noEntry && s.isOldStore(subject) {
		s.nodes[subject].disk = disk{}
	}
	m.restartNode(s, subject)
	for other := range m.nodeCount {
		s.nodes[other].witnesses &^= makeSingleton(subject)
	}
}

// emitDiskFaults needs no stored copies. It builds a disk for every prefix of the node's log or of the
// committed log in which the node is a member, for every entry of which it is the author, and for every forwarding pointer that it could have had.
// Each has the lowest possible term and shard index. The random search restores real copies instead.
func (m *model) emitDiskFaults(s *state, subject int) {
	n := &s.nodes[subject]
	if n.isRemoved || s.isFirstRelease {
		return
	}
	if m.allowsWipes {
		m.replaceDisk(m.beginStep(s), subject, disk{})
		m.endStep(step{format: "FAULT: %n restarts with an empty disk", node: subject})
	}
	// A wipe and then a rollback reach the same state as the rollback alone, with far fewer transitions.
	if s.rollbackCount >= m.rollbackLimit || m.rollbackLimit == unlimited && m.allowsWipes && n.disk != (disk{fences: n.fences}) {
		return
	}
	emitRollback := func(format string, replacement disk) {
		next := m.beginStep(s)
		if m.rollbackLimit != unlimited {
			next.rollbackCount++
		}
		m.replaceDisk(next, subject, replacement)
		m.endStep(step{format: format, node: subject, entry: max(replacement.last, replacement.pointer)})
	}
	wasMember := false
	for last := initialEntry; last < s.entryCount && (!wasMember || !m.isNarrow); last++ {
		isCommitted, logged := s.containsEntry(s.committed, last), s.getConfiguration(last)
		if replicaID := s.getReplicaID(last, subject); replicaID == noEntry {
			if wasMember && isCommitted && logged == last && s.entries[last].kind != kindDeleted {
				emitRollback("FAULT: %n restarts from an old disk with a forwarding pointer to %e", disk{pointer: last})
			}
		} else if isCommitted || s.containsEntry(n.last, last) || s.entries[last].author.containsNode(subject) {
			wasMember = true
			emitLogRollback := func(applied entryID) {
				emitRollback("FAULT: %n restarts from an old disk whose log ends at %e", disk{
					replicaID: replicaID, last: last, applied: applied, term: s.entries[last].term, shardIndex: m.getShardIndex(s, applied),
				})
			}
			// A replica is created with the configuration that added it.
			if implied := s.getImpliedConfiguration(last); implied >= replicaID {
				emitLogRollback(implied)
			}
			if logged != initialEntry && s.containsEntry(s.committed, logged) {
				emitLogRollback(logged)
			}
		}
	}
	if n.stoppedCopy.token != 0 && m.isWithinTokenBound(s, &n.stoppedCopy) {
		emitRollback("FAULT: %n restarts from a copy of its disk with the token, whose log ends at %e", n.stoppedCopy)
	}
}

// isWithinTokenBound is false if restored is of a home shard with three voters, and all holders of its token,
// among its members, are fenced nodes. It then sees exactly what a planned restart during an outage shows.
func (m *model) isWithinTokenBound(s *state, restored *disk) bool {
	holders := restored.tokenHolders & s.entries[restored.applied].members
	hasThreeShardVoters := m.isShard && s.entries[restored.applied].oldVoters.countNodes() <= 3
	return !hasThreeShardVoters || m.exceedsTokenBound || holders == 0 || holders&^m.listFencedNodes(s) != 0
}

// emitRemovals removes subject from the cluster, drained or not. From then on any survey counts it as
// lost. The removal travels with the shard index of the node that declared it.
func (m *model) emitRemovals(s *state, subject int) {
	if s.removalCount >= m.removalLimit || s.nodes[subject].isRemoved || m.listFencedNodes(s).containsNode(subject) {
		return
	}
	format, remainingDisk := "FAULT: %n is destroyed and removed with --lost", disk{}
	if m.requiresDrain {
		if s.nodes[subject].replicaID != noEntry || s.getCurrentConfiguration().members.containsNode(subject) {
			return
		}
		format = "%n, which is drained, is removed from the cluster"
		if m.usesWitnesses {
			remainingDisk.pointer = s.nodes[subject].pointer
		}
	}
	var emittedIndexes uint64
	for declarer := range (m.reachable &^ s.listRemovedNodes()).iterateNodes {
		index := s.nodes[declarer].shardIndex
		if emittedIndexes>>index&1 != 0 {
			continue
		}
		emittedIndexes |= 1 << index
		next := m.beginStep(s)
		if n := &next.nodes[subject]; m.keepsRemovedRunning {
			format, n.isDeclaredLost, n.declaredIndex = "FAULT: %n is removed with --lost and keeps running", true, index
		} else {
			remainingDisk.shardIndex = index
			m.replaceDisk(next, subject, remainingDisk)
			n.isRemoved, n.stoppedCopy = true, disk{}
		}
		if m.isShard {
			next.nodes[subject].removalIndex = s.getIndex(s.committed)
		}
		next.removalCount++
		m.endStep(step{format: format, node: subject})
	}
}

// clearRepairedDamage ends the damage of a member that is intact and has the committed log, and of a
// node that is not a member and, in a home shard, has the current shard index.
func (m *model) clearRepairedDamage(s *state) {
	current, fenced := s.getCurrentConfiguration(), m.listFencedNodes(s)
	for subject := range m.nodeCount {
		switch n := &s.nodes[subject]; {
		case fenced.containsNode(subject):
			n.isDamaged = true
			if m.isShard && n.isDeclaredLost && !m.exemptsEarlyRemoval {
				n.removalIndex = max(n.removalIndex, s.getIndex(n.last))
			}
			// Rule 20 needs the documented bound, in which a removed node counts for as long as it runs.
			if m.isGuarded && n.isDeclaredLost {
				n.removalIndex = unlimited
			}
		case current.members.containsNode(subject):
			n.isDamaged = n.isRemoved || n.isDamaged && (!s.isIntact(subject) || !s.containsEntry(n.last, s.committed)) ||
				m.hasDetailedRaft && n.replicaID != s.getReplicaID(s.committed, subject)
		case n.isDamaged:
			n.isDamaged = n.shardIndex < m.getShardIndex(s, s.committed)
		}
	}
}

func (s *state) listDamagedNodes() (damaged nodeSet) {
	for subject := range s.nodes {
		if s.nodes[subject].isDamaged {
			damaged |= makeSingleton(subject)
		}
	}
	return damaged
}

// isWithinFaultBound requires the damaged voters of the committed configuration to be in one failure domain. For a home
// shard, the damaged nodes that lack the index which superseded a voter set must also be a minority of it.
// A node that was removed before that move began, and took no part in it, does not count.
func (m *model) isWithinFaultBound(s *state) bool {
	damaged, voterLimit := s.listDamagedNodes(), 1
	if m.exceedsVoterBound {
		voterLimit++
	}
	current := s.getCurrentConfiguration()
	for voter := range (current.oldVoters & current.newVoters &^ damaged).iterateNodes {
		if m.needsOneSurvivor && s.containsEntry(s.nodes[voter].last, s.committed) {
			voterLimit = maxNodeCount
		}
	}
	if m.countDomains(damaged&current.getVoters()) > voterLimit || current.oldVoters&^damaged == 0 {
		return false
	}
	for id := s.committed; m.isShard && !m.exceedsShardBound && !s.isFirstRelease && id > s.inheritedCommit; id = s.entries[id].parent {
		if s.entries[id].kind != kindRetired {
			continue
		}
		joint := &s.entries[s.getConfiguration(s.entries[id].parent)]
		learnerIndex := s.getIndex(s.getConfiguration(joint.parent))
		var uninformed nodeSet
		for subject := range damaged.iterateNodes {
			n := &s.nodes[subject]
			index := n.shardIndex
			if n.isDeclaredLost {
				index = min(index, n.declaredIndex)
			}
			if s.hasTwin && m.clonedNode.containsNode(subject) {
				index = min(index, m.getTwin(s).shardIndex)
			}
			if index < joint.index && (!n.isRemoved && !n.isDeclaredLost || n.removalIndex >= learnerIndex) {
				uninformed |= makeSingleton(subject)
			}
		}
		if uninformed.isMajorityOf(joint.oldVoters) || m.hasStrictShardBound && (uninformed&joint.oldVoters).countNodes() > 1 {
			return false
		}
	}
	return true
}
