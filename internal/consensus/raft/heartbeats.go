package raft

import "go.etcd.io/raft/v3/raftpb"

// A heartbeat makes a member answer, which restarts replication after a lost message and confirms reads.
//
// A read is linearizable if a quorum was still in the leader's term after the read arrived, because no
// later leader can have committed anything by then (I3). A heartbeat carries the number of read batches
// that the leader has started in its term, and the answer repeats that number. One answer therefore
// confirms every earlier batch too, and the answer to an earlier heartbeat confirms no later batch.

// BroadcastHeartbeat sends a heartbeat to every member.
func (l *Leader) BroadcastHeartbeat() {
	for index := range l.progressList {
		l.SendHeartbeat(&l.progressList[index])
	}
}

// SendHeartbeat sends a heartbeat to one member, so that trouble on one link loads no other.
func (l *Leader) SendHeartbeat(recipient *Progress) {
	c := l.core
	if !l.replicatesTo(recipient) {
		return
	}
	c.outbox.AwaitsResponses = true
	if recipient.Phase() == PhaseAwaitingState {
		return
	}
	// Beyond Match, the member's log may hold entries of a deposed leader.
	commit := min(recipient.flow.Match, c.state.Commit)
	recipient.flow.SentCommit(commit)
	c.outbox.addMessage(Message{Type: raftpb.MsgHeartbeat, To: recipient.replicaID, Term: c.state.Term, Index: l.sentReadCount, Commit: commit})
}

// handleHeartbeatResponse takes the answer of a member whose log ends at last. That is zero in release 0.3.0.
func (l *Leader) handleHeartbeatResponse(sender *Progress, readCount uint64, last Position) {
	isForRead := readCount > sender.confirmedReadCount
	sender.confirmedReadCount = max(sender.confirmedReadCount, readCount)
	if sender.wasCurrent && !sender.flow.MsgAppFlowPaused && last == (Position{l.core.state.Term, l.firstIndex}) {
		// An empty append would get this acknowledgement. Its entry is committed, so no commit counts it.
		sender.wasCurrent = false
		l.handleAcknowledgement(sender, last.Index)
		return
	}
	if isForRead && (sender.flow.MsgAppFlowPaused || sender.Phase() == PhasePipelining) {
		// This answer needs no sync, so it overtakes those to the appends in flight and says nothing about them.
		return
	}
	sender.flow.MsgAppFlowPaused = false
	if sender.flow.Match < l.core.log.last.Index || sender.Phase() == PhaseProbing {
		l.sendAppend(sender, true)
	}
}

// StartReadBatch asks a quorum to confirm the reads that have arrived so far.
func (l *Leader) StartReadBatch() {
	l.core.assert(l.core.log.applied.Index >= l.firstIndex, "a leader reads only after it has applied every earlier term")
	l.sentReadCount++
	l.FindProgress(l.core.state.ReplicaId).confirmedReadCount = l.sentReadCount
	l.BroadcastHeartbeat()
}

// HasPendingReads reports whether a read batch has been started and not taken.
func (l *Leader) HasPendingReads() bool { return l.takenReadCount < l.sentReadCount }

// TakeConfirmedReadBatch removes the oldest pending read batch if a quorum has confirmed it, and reports whether it did.
func (l *Leader) TakeConfirmedReadBatch() bool {
	if !l.HasPendingReads() || !l.hasQuorum(func(voter *Progress) bool { return voter.confirmedReadCount > l.takenReadCount }) {
		return false
	}
	l.takenReadCount++
	return true
}
