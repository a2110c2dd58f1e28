package raft

// LeadFoundingTerm makes a follower the leader of its term without asking for votes. The caller ensures that
// every voter was created with its vote in that term cast for this replica, and that this is the term's first call.
func (c *Core) LeadFoundingTerm() {
	c.assert(c.role == RoleFollower && c.log.last.Term < c.state.Term, "a term is led only once")
	c.role = RoleCandidate
	c.becomeLeader()
}
