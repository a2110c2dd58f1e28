package replication

import (
	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// A leader that closes its group sends each member one signal, which gets no answer. It carries the last commit, which no
// later append would, so the follower applies its tail and closes too. A follower that misses it closes at followerIdleTimeout.
// It also carries the DutyProgress, which therefore needs no log entry.
// Most open documents are idle, so an owner that stays open for its subscribers lets its followers close in the same way.

func (s *signaler) announceClose() {
	r := s.replica
	if !r.engine.env.ClusterVersion.IsFinalized() {
		r.sender.broadcastHeartbeat()
		s.broadcastSignal(wire.SignalKind_SIGNAL_KIND_NOT_LEADING)
		return
	}
	s.broadcastCommit(wire.SignalKind_SIGNAL_KIND_CLOSED)
}

// releaseFollowers sends an idle owner's last commit and DutyProgress once, and reports whether it did.
func (r *Replica) releaseFollowers() bool {
	if !r.IsOwner() || r.engine.getTime()-r.lastUsedAt < releaseTimeout || r.isMonitored {
		return false
	}
	// The followers of a home shard answer lookups.
	notice := r.describeNotice()
	if r.leadership.released == notice || !r.engine.env.ClusterVersion.IsFinalized() || location.IsShardKey(r.key) || catalog.HasOwnerDuties(r.state) {
		return false
	}
	r.leadership.released = notice
	r.signaler.broadcastCommit(wire.SignalKind_SIGNAL_KIND_IDLE)
	return true
}

// noticeContent tells whether a notice would differ from an earlier one.
type noticeContent struct {
	lastIndex   uint64
	settledMask uint32
}

func (r *Replica) describeNotice() noticeContent {
	return noticeContent{r.log.Last().Index, r.getDutyProgress().SettledMask}
}

func (s *signaler) broadcastCommit(kind wire.SignalKind) {
	r := s.replica
	progress := r.getDutyProgress()
	for index := range r.endpoints {
		if recipient := &r.endpoints[index]; recipient.replicaID != r.ID() && recipient.isReachable() {
			message := newSignal(r.key, r.state, recipient.replicaID, kind)
			notice := message.GetSignal()
			notice.CommitTerm, notice.Commit, notice.IsBackground = r.log.Applied().Term, r.log.Applied().Index, r.isBackground
			notice.SettledDuties, notice.UnloggedMark, notice.HistoryId = progress.SettledMask, progress.UnloggedMark, r.historyID
			notice.SettledArchiveId = progress.SettledArchiveID
			recipient.flushSpareAppends()
			recipient.peer.Send(message)
		}
	}
}

// loadIfUnapplied loads the recipient of notice if that may commit a part of its log. Otherwise it returns nil.
func (e *Engine) loadIfUnapplied(key string, notice *wire.Signal) *Replica {
	state := e.catalog.FindState(key)
	if !isRecipient(state, notice) || !state.HasTail || e.catalog.IsRecovering(state) {
		return nil
	}
	return e.loadReplica(key, state)
}

func (s *signaler) handleClose(notice *wire.Signal) {
	r := s.replica
	if !r.IsRecovering() && notice.Term == r.Term() && r.core.LearnCommit(raft.Position{Term: notice.CommitTerm, Index: notice.Commit}) {
		r.finishStep()
	}
	if r.isUnloaded {
		return
	}
	r.engine.adoptProgress(r.key, notice)
	wasFollowing := notice.Term == r.Term() && notice.From == r.core.LeaderID()
	if notice.Kind == wire.SignalKind_SIGNAL_KIND_CLOSED {
		s.handleDenial(notice)
	}
	if wasFollowing && !r.isUnloaded && r.leadership == nil && !r.isInUse() {
		r.closeIdle()
	}
}
