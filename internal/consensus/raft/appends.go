package raft

import "go.etcd.io/raft/v3/raftpb"

// Transport describes the links to the members. Flow control bounds only the bytes of one group, whereas
// thousands of groups share a link, so a leader asks before each append. The methods have no effects.
type Transport interface {
	// IsLarge reports whether an append of sizeBytes is too costly to send on speculation.
	IsLarge(sizeBytes int) bool
	// IsSaturated reports whether an append of sizeBytes to the member replicaID must wait.
	IsSaturated(replicaID uint64, sizeBytes int) bool
	// IsBackground reports whether no client waits for the group. The followers then learn of each commit only with the
	// next entry or the close, which saves each of them a message and a write.
	IsBackground() bool
	// HoldsFirstAppend reports whether a new leader leaves its first appends to Propose or SendFirstAppends, so that a
	// waiting command can share them.
	HoldsFirstAppend() bool
}

func (l *Leader) broadcastAppend(allowsEmpty bool) {
	for index := range l.progressList {
		l.sendAppend(&l.progressList[index], allowsEmpty)
	}
}

// SendFirstAppends sends what Transport.HoldsFirstAppend has held back, unless Propose has.
func (l *Leader) SendFirstAppends() { l.broadcastAppend(false) }

func (l *Leader) replicatesTo(recipient *Progress) bool {
	return recipient.replicaID != l.core.state.ReplicaId && !recipient.WasRetiredEarlier()
}

// sendAppend sends the next entries that flow control allows, and reports whether it sent any. An append
// without entries still carries the commit index, and its answer shows whether earlier ones were lost.
func (l *Leader) sendAppend(recipient *Progress, allowsEmpty bool) bool {
	c, flow := l.core, &recipient.flow
	if !l.replicatesTo(recipient) || flow.IsPaused() || recipient.isThrottled {
		return false
	}
	c.assert(flow.Match < flow.Next && flow.Next <= c.log.last.Index+1, "match < next <= last + 1")
	if flow.Next <= c.log.truncated.Index {
		// A transfer is costly, so it starts only for a member that has answered in this term.
		if flow.RecentActive {
			l.RequireState(recipient)
		}
		return false
	}
	hasEntries := flow.Next <= c.log.last.Index && !flow.Inflights.Full()
	if !hasEntries && !allowsEmpty {
		return false
	}
	previousTerm, isReadable := c.log.readTerm(flow.Next - 1)
	message := Message{
		Type: raftpb.MsgApp, To: recipient.replicaID, Term: c.state.Term, LogTerm: previousTerm, Index: flow.Next - 1, Commit: c.state.Commit,
	}
	sizeBytes := 0
	if isReadable && hasEntries {
		message.Entries, sizeBytes, isReadable = c.log.readBatch(flow.Next)
	}
	switch {
	case !isReadable:
		return false
	case recipient.Phase() == PhaseProbing && c.transport.IsLarge(sizeBytes):
		// A probe is repeated for each answered heartbeat, so it omits large entries. The library pauses
		// only after a probe with entries.
		message.Entries, sizeBytes = nil, 0
		flow.MsgAppFlowPaused = true
	case c.transport.IsSaturated(recipient.replicaID, sizeBytes):
		recipient.isThrottled = true
		c.outbox.Throttled = append(c.outbox.Throttled, ThrottledAppend{recipient.replicaID, sizeBytes})
		return false
	}
	flow.SentEntries(len(message.Entries), uint64(sizeBytes))
	flow.SentCommit(message.Commit)
	c.outbox.addMessage(message)
	return len(message.Entries) > 0
}

func (l *Leader) reportBacklog(recipient *Progress) {
	if recipient.flow.Next <= l.core.log.last.Index && l.replicatesTo(recipient) {
		l.core.outbox.BackloggedID = recipient.replicaID
	}
}

// SendBacklog sends the next append to the member that Outbox.BackloggedID named.
func (l *Leader) SendBacklog(recipient *Progress) {
	if l.sendAppend(recipient, false) {
		l.reportBacklog(recipient)
	}
}

// EndThrottle resumes the appends to a member after a ThrottledAppend.
func (l *Leader) EndThrottle(recipient *Progress) {
	recipient.isThrottled = false
	l.SendBacklog(recipient)
}

// RequireState puts a member in PhaseAwaitingState.
func (l *Leader) RequireState(member *Progress) {
	member.flow.BecomeSnapshot(l.core.log.applied.Index)
	l.core.outbox.HasMemberChanged = true
}

// EndTransfer ends PhaseAwaitingState, unless the member's acknowledgement has. The transfer may have
// failed because the member is down, so the probe waits until the member answers a heartbeat.
func (l *Leader) EndTransfer(member *Progress) {
	if member.Phase() == PhaseAwaitingState {
		member.flow.BecomeProbe()
		member.flow.MsgAppFlowPaused = true
		l.core.outbox.AwaitsResponses = true
	}
}
