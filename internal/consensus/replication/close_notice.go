package replication

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

// A leader that closes its group sends each member one signal, which gets no answer. It carries the last commit, which no
// later append would, so the follower applies its tail and closes too. A follower that misses it closes at followerIdleTimeout.
// It also carries the DutyProgress, which therefore needs no log entry.
// Most open documents are idle, so an owner that stays open for its subscribers lets its followers close in the same way.

const (
	// maxQueuedNoticeCount notices take about 50 MB.
	maxQueuedNoticeCount       = 256 << 10
	noticesPerStep, noticeCost = 32, 15 * time.Microsecond
)

func isNotice(kind wire.SignalKind) bool {
	return kind == wire.SignalKind_SIGNAL_KIND_CLOSED || kind == wire.SignalKind_SIGNAL_KIND_IDLE || kind == wire.SignalKind_SIGNAL_KIND_SETTLED
}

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

// noticeQueue holds the notices for closed replicas with a tail. Applying one frees no memory, and nothing waits for it, so that
// yields to requests. A step is deferred while the queue has any.
type noticeQueue struct {
	engine  *Engine
	notices []queuedNotice
}

type queuedNotice struct {
	from   *link.Peer
	key    string
	signal *wire.Signal
}

// addNotice takes a notice for a replica that is not loaded.
func (q *noticeQueue) addNotice(from *link.Peer, key string, notice *wire.Signal) {
	// Behind others, a notice needs no lookup yet.
	if len(q.notices) == 0 && !q.engine.catalog.HasTail(key) || len(q.notices) >= maxQueuedNoticeCount {
		q.engine.applyNotice(from, key, notice)
	} else if q.notices = append(q.notices, queuedNotice{from, key, notice}); len(q.notices) == 1 {
		q.deferStep()
	}
}

func (q *noticeQueue) deferStep() {
	count := min(len(q.notices), noticesPerStep)
	q.engine.env.Admission.Defer(admission.Background, time.Duration(count)*noticeCost, func() {
		for _, next := range q.notices[:count] {
			// A replica that has been loaded since has usually had a later message.
			if q.engine.replicas[next.key] == nil {
				q.engine.applyNotice(next.from, next.key, next.signal)
			}
		}
		clear(q.notices[:count])
		if q.notices = q.notices[count:]; len(q.notices) > 0 {
			q.deferStep()
		} else {
			q.notices = nil
		}
	})
}

// applyNotice loads the recipient of notice only if that may commit a part of its log.
func (e *Engine) applyNotice(from *link.Peer, key string, notice *wire.Signal) {
	state := e.catalog.FindState(key)
	if !isRecipient(state, notice) {
		return
	}
	if sender := location.FindMember(state.Record.Configuration, notice.From); sender == nil || e.links.GetPeer(sender.Node) != from {
		return
	}
	if !state.HasTail || e.catalog.IsRecovering(state) || notice.Kind == wire.SignalKind_SIGNAL_KIND_SETTLED {
		e.adoptProgress(key, notice)
	} else if replica := e.loadReplica(key, state); replica != nil {
		replica.signaler.handleClose(notice)
	}
}

func (s *signaler) handleClose(notice *wire.Signal) {
	r := s.replica
	if !r.IsRecovering() && notice.Term == r.Term() && r.core.LearnCommit(raft.Position{Term: notice.CommitTerm, Index: notice.Commit}) {
		r.core.LearnLeader(notice.From)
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
