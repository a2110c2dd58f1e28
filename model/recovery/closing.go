package main

// An owner whose log is committed may close the group. It then forgets every acknowledgement, and starts no
// new term for a survey. In the same boot and term, it may own the group again without an election (rule 14).

func (m *model) emitClosing(s *state, owner int) {
	switch n := &s.nodes[owner]; {
	case m.allowsClosing && n.isOwner && s.containsEntry(s.committed, n.last):
		next := &m.beginStep(s).nodes[owner]
		next.stepDown()
		next.hasClosed = true
		m.endStep(step{format: "%n closes the group", node: owner})
	case n.hasClosed && n.isRecovered:
		next := &m.beginStep(s).nodes[owner]
		next.hasClosed, next.isLeader, next.isOwner, next.supporters = false, true, true, makeSingleton(owner)
		m.endStep(step{format: "%n resumes its term", node: owner})
	}
}
