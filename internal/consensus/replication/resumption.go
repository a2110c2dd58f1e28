package replication

import "github.com/bivane/fabric/internal/format/wire"

// An owner that closes an idle group continues its term when the group is needed again, which saves the
// commonest open an election and a commit. To the other members, it was idle all along.
//
// Only the same boot may do so, because a later one may have an old disk, and would then write other
// entries at positions that it has already sent (rule 14 of model/recovery).

// recordClosedTerm notes in the state what resumeTerm needs, if the log is committed and synced. It reports whether
// that has to be stored, which it need not after a resumption without a write.
func (r *Replica) recordClosedTerm() (isNew bool) {
	if r.storedMark != nil {
		r.state.ClosedTerm = r.storedMark
		return false
	}
	if !r.IsOwner() || !r.core.Leader().CanSuspend() {
		return false
	}
	// If the last entry was a configuration, its commit was by the previous voters.
	commit := &r.leadership.lastCommit
	if commit.updateVoters(r); 2*len(commit.sites) > r.endpoints.countOldVoters() {
		r.state.ClosedTerm = &wire.ClosedTerm{BootId: r.engine.env.BootID, Term: r.Term(), StoredMask: commit.memberMask}
		r.state.ClosedTerm.RetainUntilSecond = r.leadership.retainUntilSecond
		return true
	}
	return false
}

// resumeTerm makes the replica the owner if it has closed the group in its present term, and reports whether it did.
func (r *Replica) resumeTerm() bool {
	closed := r.state.ClosedTerm
	if closed.GetBootId() != r.engine.env.BootID || closed.Term != r.Term() {
		return false
	}
	// The first new entry stores the state. Until then, the stored mark still holds.
	r.state.ClosedTerm, r.storedMark = nil, closed
	r.core.ResumeTerm(r.engine.maxReadCount, closed.StoredMask)
	r.leadership = newLeadership(r, r.core.Leader())
	r.leadership.released = r.describeNotice()
	r.leadership.lastCommit.setVoters(r.Configuration(), closed.StoredMask)
	r.votes.deferredPreVote = nil
	// A member that is behind, lost or in a later term shows that in its answer. A request sends its own message.
	if r.engine.retransmitter.monitorLeader(r); len(r.election.waiters) == 0 {
		r.sender.broadcastHeartbeat()
	}
	if r.TryRead(func() { r.StateMachine() }) {
		r.leadership.startOwnership(r.Record())
	}
	r.election.endAttempt()
	return true
}
