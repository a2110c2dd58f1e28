package main

// Rule 6 in the product's order: a node gives its token to one holder at a time while it still works,
// and halts later. Any step may come in between, including a crash of either node.

// tokenOffer is the token that a running boot has given out.
type tokenOffer struct {
	token   uint8
	holders nodeSet
}

func (m *model) emitEarlyTokenSteps(s *state, subject int, peers nodeSet) {
	offer := s.nodes[subject].offer
	for holder := range (peers &^ offer.holders).iterateNodes {
		next := m.beginStep(s)
		extended := &next.nodes[subject].offer
		if extended.token == 0 {
			next.stopCount++
			extended.token = next.stopCount
		}
		extended.holders |= makeSingleton(holder)
		next.nodes[holder].heldTokens[subject] = extended.token
		m.exchangeFences(next, subject, makeSingleton(holder))
		m.endStep(step{format: "%n gives its token to %s and keeps working", node: subject, set: makeSingleton(holder)})
	}
	// For a replica that is not intact, the halt is a crash.
	if offer.token != 0 && s.isIntact(subject) {
		next := m.beginStep(s)
		n := &next.nodes[subject]
		n.token, n.tokenHolders, n.unsynced = offer.token, offer.holders, unsyncedFences{}
		n.stoppedBoot = n.knownBoots[subject]
		m.restartNode(next, subject)
		n.copyStoppedDisk()
		m.endStep(step{format: "%n halts, stores the token that it gave to %s and restarts", node: subject, set: offer.holders})
	}
}
