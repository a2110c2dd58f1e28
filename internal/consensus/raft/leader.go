package raft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// Leader is the state of one term as leader. It must not be stepped once Core.Leader no longer returns it.
type Leader struct {
	core *Core
	progressList
	// isMoving is set if the applied configuration is part of a move.
	isMoving bool
	// firstIndex is that of the first entry of the term, or of the last one before ResumeTerm.
	firstIndex uint64
	// announcedIndex is the last entry whose commit followers must learn of at once.
	announcedIndex uint64
	// These count the read batches of the term. takenReadCount <= sentReadCount.
	sentReadCount, takenReadCount uint64
}

// becomeLeader starts the term with an empty entry. Until that commits, the leader cannot tell which
// entries of earlier terms are committed.
func (c *Core) becomeLeader() {
	c.assert(c.role == RoleCandidate && c.state.Vote == c.state.ReplicaId, "only a candidate becomes the leader")
	firstIndex := c.log.last.Index + 1
	leader := &Leader{core: c, isMoving: location.IsMoving(c.getConfiguration()), firstIndex: firstIndex, announcedIndex: firstIndex}
	leader.progressList = leader.matchMembers(c.getConfiguration().Members, newProbingFlow(firstIndex))
	c.role, c.leader, c.leaderID = RoleLeader, leader, c.state.ReplicaId
	if leader.appendLocally(&wire.Entry{}); !c.transport.HoldsFirstAppend() {
		leader.broadcastAppend(false)
	}
}

// CanSuspend reports whether the leader's log is synced and applied, as ResumeTerm requires.
func (l *Leader) CanSuspend() bool {
	c := l.core
	return c.log.applied == c.log.last && l.FindProgress(c.state.ReplicaId).flow.Match == c.log.last.Index
}

// ReadCount returns the number of the last read batch.
func (l *Leader) ReadCount() uint64 { return l.sentReadCount }

// ResumeTerm makes the replica lead its term again. The caller must know that it has led that term, and
// that its log has not changed since CanSuspend held.
//
// It counts on no earlier acknowledgement, because a member may have restarted with an old disk since.
// readCount is at least the last ReadCount of the term, or a late answer could confirm a new read (I3).
// storedMask has a bit for each member that had synced the whole log, by its index in the configuration.
func (c *Core) ResumeTerm(readCount, storedMask uint64) {
	last := c.log.last
	c.assert(c.role == RoleFollower && last.Term == c.state.Term && c.log.applied == last, "only a suspended leader resumes")
	leader := &Leader{
		core: c, isMoving: location.IsMoving(c.getConfiguration()), firstIndex: last.Index, sentReadCount: readCount, takenReadCount: readCount,
	}
	leader.progressList = leader.matchMembers(c.getConfiguration().Members, newProbingFlow(last.Index+1))
	for index := range leader.progressList {
		member := &leader.progressList[index]
		member.confirmedReadCount, member.wasCurrent = readCount, storedMask&(1<<index) != 0
	}
	leader.FindProgress(c.state.ReplicaId).flow.MaybeUpdate(last.Index)
	c.role, c.leader, c.leaderID = RoleLeader, leader, c.state.ReplicaId
}

// Propose appends a command to the log and returns its index.
func (l *Leader) Propose(command []byte) uint64 {
	l.appendEntry(&wire.Entry{Data: command})
	return l.core.log.last.Index
}

// appendEntry sends entry while the leader syncs its own copy. That is safe because the leader counts
// toward the quorum only after that sync, like any other voter.
func (l *Leader) appendEntry(entry *wire.Entry) {
	l.appendLocally(entry)
	l.broadcastAppend(false)
}

func (l *Leader) appendLocally(entry *wire.Entry) {
	c := l.core
	c.assert(c.leader == l, "only the current leader appends")
	entry.Term, entry.Index = c.state.Term, c.log.last.Index+1
	c.appendEntries([]*wire.Entry{entry})
	c.acknowledgeIndex(c.state.ReplicaId, entry.Index)
	c.outbox.AwaitsResponses = true
}

// HasPendingWork reports whether an entry or a read waits for a quorum.
func (l *Leader) HasPendingWork() bool { return len(l.core.log.unapplied) > 0 || l.HasPendingReads() }

// handleResponse processes a member's answer, in the leader's term, to an append or a heartbeat.
func (l *Leader) handleResponse(message *wire.RaftMessage) {
	sender := l.FindProgress(message.From)
	sender.flow.RecentActive = true
	switch {
	case raftpb.MessageType(message.Type) == raftpb.MsgHeartbeatResp:
		l.handleHeartbeatResponse(sender, message.Index, Position{message.LogTerm, message.RejectHint})
	case message.Reject:
		l.handleRejection(sender, message)
	default:
		l.handleAcknowledgement(sender, message.Index)
	}
	if l.isMoving {
		l.core.outbox.HasMemberChanged = true
	}
}

// handleRejection probes for the last entry that the sender's log shares with the leader's.
func (l *Leader) handleRejection(sender *Progress, rejection *wire.RaftMessage) {
	sender.wasCurrent = false
	probeIndex := rejection.RejectHint
	if rejection.LogTerm > 0 {
		probeIndex = l.core.log.findPossibleMatch(Position{rejection.LogTerm, rejection.RejectHint}).Index
	}
	// MaybeDecrTo ignores the rejection of any append but the one that the leader waits for.
	if sender.flow.MaybeDecrTo(rejection.Index, probeIndex) {
		sender.StopPipelining()
		l.sendAppend(sender, true)
	}
}

// handleAcknowledgement records that sender, which may be the leader, has synced the log up to index.
func (l *Leader) handleAcknowledgement(sender *Progress, index uint64) {
	c, flow := l.core, &sender.flow
	c.assert(index <= c.log.last.Index, "match <= last")
	hasAdvanced := flow.MaybeUpdate(index)
	endsProbe := flow.Match == index && sender.Phase() == PhaseProbing
	if !hasAdvanced && !endsProbe {
		return
	}
	if sender.Phase() == PhasePipelining {
		flow.Inflights.FreeLE(index)
	} else if sender.Phase() == PhaseProbing || index >= c.log.truncated.Index {
		flow.BecomeReplicate()
	}
	if l.commitAcknowledged() {
		if l.AnnouncesCommits() {
			l.broadcastAppend(true)
		}
	} else if flow.CanBumpCommit(c.state.Commit) && (index <= l.announcedIndex && !c.transport.IsBackground() || l.AnnouncesCommits()) {
		// The sender could not use the announcement of this commit, or was not sent one.
		l.sendAppend(sender, true)
	}
	l.reportBacklog(sender)
}

// commitAcknowledged raises the commit index to the last entry of the leader's term that a quorum has
// synced, and reports whether it rose. An entry of an earlier term can still be replaced after a quorum
// has it (figure 8 of the Raft paper), so it commits only together with a later one.
func (l *Leader) commitAcknowledged() bool {
	state := l.core.state
	previous := state.Commit
	for memberIndex := range l.progressList {
		candidate := &l.progressList[memberIndex]
		if index := candidate.flow.Match; candidate.isVoter && index > state.Commit && index >= l.firstIndex &&
			l.hasQuorum(func(voter *Progress) bool { return voter.flow.Match >= index }) {
			l.core.raiseCommit(index)
		}
	}
	return state.Commit > previous
}

// AnnounceCommit makes the followers learn at once of the commit of the last proposed entry.
func (l *Leader) AnnounceCommit() { l.announcedIndex = l.core.log.last.Index }

// OmitAnnouncement makes the followers learn of the term's first commit only with the next entry, a heartbeat or the close.
func (l *Leader) OmitAnnouncement() { l.announcedIndex = 0 }

// AnnouncesCommits reports whether followers must learn of a commit at once, as they must of a new owner
// or configuration. Otherwise the next append carries the commit index, which halves the messages of an edit.
func (l *Leader) AnnouncesCommits() bool {
	return (l.core.log.applied.Index < l.announcedIndex || l.isMoving) && !l.core.transport.IsBackground()
}
