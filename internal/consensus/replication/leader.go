package replication

import (
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// Limits on one append, and on the unacknowledged appends to one member.
const (
	maxMessageBytes     = 512 << 10
	maxInflightMessages = 4096
	maxInflightBytes    = 16 << 20
)

// appendEntry adds entry to the leader's log, and sends it while the leader syncs its own copy.
func (r *Replica) appendEntry(entry *wire.Entry) {
	entry.Term, entry.Index = r.state.Term, r.log.last.Index+1
	r.writeEntries([]*wire.Entry{entry})
	r.respondAfterSync(appendResponse{to: r.ID(), index: entry.Index})
	r.monitorProgress()
	r.broadcastAppend(false)
}

func (r *Replica) broadcastAppend(allowsEmpty bool) {
	for _, recipient := range r.contacts {
		r.sendAppend(recipient, allowsEmpty)
	}
}

// replicatesTo reports whether the leader sends its log to recipient. A retired member needs none of
// the next owner's entries, which saves that owner the dials to the old region.
func (r *Replica) replicatesTo(recipient *contact) bool {
	return recipient.progress != nil && recipient.replicaID != r.ID() && !recipient.wasRetiredEarlier()
}

// wasRetiredEarlier reports whether the member is retired and has acknowledged nothing to this leader.
func (c *contact) wasRetiredEarlier() bool {
	return c.role == wire.Role_ROLE_RETIRED && c.progress.Match == 0
}

// sendAppend sends the next entries that flow control allows, and reports whether it sent any.
func (r *Replica) sendAppend(recipient *contact, allowsEmpty bool) bool {
	progress := recipient.progress
	if !r.replicatesTo(recipient) || progress.IsPaused() || progress.awaitsCapacity {
		return false
	}
	if progress.Next <= r.log.truncated.Index {
		if progress.RecentActive {
			progress.BecomeSnapshot(r.log.applied.Index)
			r.markChanged()
		}
		return false
	}
	hasEntries := progress.Next <= r.log.last.Index && !progress.Inflights.Full()
	if !hasEntries && !allowsEmpty {
		return false
	}
	message := newOutgoingMessage(raftpb.MsgApp, r.state.Term)
	message.Index = progress.Next - 1
	message.Commit = r.state.Commit
	var sizeBytes uint64
	readLog := func() {
		message.LogTerm = r.log.getTerm(progress.Next - 1)
		if hasEntries {
			message.Entries, sizeBytes = r.log.readEntries(message.Entries, progress.Next, r.log.last.Index+1, maxMessageBytes)
		}
	}
	if progress.Next > r.log.applied.Index {
		readLog()
	} else if !r.TryRead(readLog) {
		return false
	}
	if progress.State == tracker.StateProbe && link.IsLarge(int(sizeBytes)) {
		// A probe is repeated for each answered heartbeat, so it omits large entries. The library pauses
		// only after a probe with entries.
		message.Entries, sizeBytes, hasEntries = nil, 0, false
		progress.MsgAppFlowPaused = true
	} else if recipient.peer.IsSaturated(int(sizeBytes)) {
		r.awaitCapacity(recipient, int(sizeBytes))
		return false
	}
	progress.SentEntries(len(message.Entries), sizeBytes)
	progress.SentCommit(message.Commit)
	r.sendRaftMessage(recipient, message)
	return hasEntries
}

func (r *Replica) sendPendingAppends(recipient *contact) {
	for hasSent := true; hasSent; {
		hasSent = r.sendAppend(recipient, false)
	}
}

// awaitCapacity shares a link between groups, whose own flow control bounds only each one's bytes.
func (r *Replica) awaitCapacity(recipient *contact, sizeBytes int) {
	progress := recipient.progress
	progress.awaitsCapacity = true
	recipient.peer.AwaitCapacity(sizeBytes, func() {
		progress.awaitsCapacity = false
		if recipient.progress == progress && r.findContact(recipient.replicaID) == recipient {
			r.sendPendingAppends(recipient)
		}
	})
}

// handleFollowerMessage processes a member's answer to an append or a heartbeat.
func (r *Replica) handleFollowerMessage(sender *contact, message *wire.RaftMessage) {
	switch {
	case !sender.isMember:
		return
	case message.Term > r.state.Term:
		r.saveVote(message.Term, 0)
		r.becomeFollower()
	case message.Term < r.state.Term || r.leadership == nil:
		return
	case raftpb.MessageType(message.Type) == raftpb.MsgAppResp && message.Index > r.log.last.Index:
		// The sender has learned of a later term's commit through advanceCommit, which keeps its term.
		r.becomeFollower()
	default:
		sender.progress.RecentActive = true
		switch {
		case raftpb.MessageType(message.Type) == raftpb.MsgHeartbeatResp:
			r.handleHeartbeatResponse(sender, message.Index)
		case message.Reject:
			r.handleRejection(sender, message)
		default:
			r.handleAcknowledgement(sender, message.Index)
		}
		if r.isMoving() {
			r.markChanged()
		}
	}
	r.finishStep()
}

// handleRejection probes for the last entry that the sender's log shares with the leader's.
func (r *Replica) handleRejection(sender *contact, rejection *wire.RaftMessage) {
	probeIndex := rejection.RejectHint
	if rejection.LogTerm > 0 {
		r.TryRead(func() { probeIndex = r.log.findPossibleMatch(Position{rejection.LogTerm, rejection.RejectHint}).Index })
	}
	if progress := sender.progress; progress.MaybeDecrTo(rejection.Index, probeIndex) {
		if progress.State == tracker.StateReplicate {
			progress.BecomeProbe()
		}
		r.sendAppend(sender, true)
	}
}

// handleAcknowledgement records that sender, which may be the leader, has synced the log up to index.
func (r *Replica) handleAcknowledgement(sender *contact, index uint64) {
	progress, hasState := sender.progress, index >= r.log.truncated.Index
	hasAdvanced := progress.MaybeUpdate(index)
	endsProbe := progress.Match == index && progress.State == tracker.StateProbe
	if !hasAdvanced && !endsProbe {
		return
	}
	if progress.State == tracker.StateReplicate {
		progress.Inflights.FreeLE(index)
	} else if progress.State == tracker.StateProbe || hasState {
		progress.BecomeReplicate()
	}
	hasCommitted := r.commitAcknowledged()
	if hasCommitted && r.announcesCommits() {
		r.broadcastAppend(true)
	}
	if !hasCommitted && progress.CanBumpCommit(r.state.Commit) && (index <= r.leadership.announcedIndex || r.announcesCommits()) {
		r.sendAppend(sender, true)
	}
	r.sendPendingAppends(sender)
}

// commitAcknowledged raises the commit index to the last entry of the leader's term that a quorum has
// synced, and reports whether it rose.
func (r *Replica) commitAcknowledged() bool {
	previous := r.state.Commit
	for _, candidate := range r.contacts {
		if !candidate.isVoter {
			continue
		}
		if index := candidate.progress.Match; index > r.state.Commit && index >= r.leadership.firstIndex &&
			r.hasQuorum(func(voter *contact) bool { return voter.progress.Match >= index }) {
			r.state.Commit = index
		}
	}
	return r.state.Commit > previous
}

// AnnounceCommit makes the followers learn at once of the commit of the last proposed entry.
func (r *Replica) AnnounceCommit() { r.leadership.announcedIndex = r.log.last.Index }

// announcesCommits reports whether followers must learn of a commit at once. Otherwise the next append
// carries the commit index, which halves the messages of an edit.
func (r *Replica) announcesCommits() bool {
	return r.log.applied.Index < r.leadership.announcedIndex || r.isMoving()
}
