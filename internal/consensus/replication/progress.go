package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/bivane/fabric/internal/network/link"
)

const (
	retransmitInterval = 200 * time.Millisecond
	// maxBackoffCount is how often the interval between the retries of a stalled member doubles.
	maxBackoffCount = 4
)

// progress is the leader's view of one member's log, with the library's flow control.
type progress struct {
	tracker.Progress
	inflights tracker.Inflights
	// awaitsCapacity is set while the next append waits for a saturated link.
	awaitsCapacity bool
	// confirmedReadCount is the number of the term's read batches that the member has confirmed.
	confirmedReadCount uint64
	stall              stall
}

// stall is a period in which the leader waits for a member whose Match does not change.
type stall struct {
	match uint64
	// waitingSince is the time of the last retry or of the period's start, or 0 outside a period.
	waitingSince time.Duration
	retryCount   int
}

// newProgress returns the progress of a member that is probed with the entry at nextIndex.
func newProgress(nextIndex uint64) *progress {
	created := &progress{inflights: *tracker.NewInflights(maxInflightMessages, maxInflightBytes)}
	created.Next, created.Inflights = nextIndex, &created.inflights
	return created
}

// stopPipelining makes the leader wait for the answer to each append.
func (c *contact) stopPipelining() {
	if c.progress != nil && c.progress.State == tracker.StateReplicate {
		c.progress.BecomeProbe()
	}
}

// needsState reports whether only a state transfer can bring the member up to date.
func (c *contact) needsState() bool {
	return c.progress != nil && c.progress.State == tracker.StateSnapshot
}

// MemberStatus is the owner's view of one member.
type MemberStatus struct {
	Peer *link.Peer
	// IsLost is set if the member's node has restarted without it.
	IsLost     bool
	IsDraining bool
	// NeedsState is set if only a state transfer can bring the member up to date.
	NeedsState bool
	// IsCurrent is set if the member has state and every entry has been sent to it.
	IsCurrent bool
}

// MemberStatus returns the owner's view of the member replicaID.
func (r *Replica) MemberStatus(replicaID uint64) MemberStatus {
	contact, progress := r.findContact(replicaID), r.getProgress(replicaID)
	return MemberStatus{
		Peer: contact.peer, IsLost: contact.isLost(), IsDraining: contact.isDraining, NeedsState: contact.needsState(),
		IsCurrent: progress.State == tracker.StateReplicate && progress.Next > r.log.last.Index,
	}
}

func (r *Replica) getProgress(replicaID uint64) tracker.Progress {
	if contact := r.findContact(replicaID); contact != nil && contact.progress != nil {
		return contact.progress.Progress
	}
	return tracker.Progress{}
}

// sendHeartbeat makes every member answer, which restarts replication after a lost message and
// confirms the reads that were sent.
func (r *Replica) sendHeartbeat() {
	for _, recipient := range r.contacts {
		r.sendHeartbeatTo(recipient)
	}
}

// sendHeartbeatTo is sendHeartbeat for one member, so that trouble on one link loads no other.
func (r *Replica) sendHeartbeatTo(recipient *contact) {
	if r.leadership == nil || !r.replicatesTo(recipient) {
		return
	}
	r.monitorProgress()
	if recipient.needsState() {
		return
	}
	heartbeat := newOutgoingMessage(raftpb.MsgHeartbeat, r.state.Term)
	heartbeat.Commit = min(recipient.progress.Match, r.state.Commit)
	heartbeat.Index = r.leadership.completedReadCount + uint64(len(r.leadership.sentReads))
	recipient.progress.SentCommit(heartbeat.Commit)
	r.sendRaftMessage(recipient, heartbeat)
}

func (r *Replica) handleHeartbeatResponse(sender *contact, readCount uint64) {
	progress := sender.progress
	progress.MsgAppFlowPaused = false
	progress.confirmedReadCount = max(progress.confirmedReadCount, readCount)
	if progress.Match < r.log.last.Index || progress.State == tracker.StateProbe {
		r.sendAppend(sender, true)
	}
}

// monitorProgress checks the leader's progress periodically until it waits for no reachable member.
func (r *Replica) monitorProgress() {
	if !r.isMonitored {
		r.isMonitored = true
		r.engine.monitored = append(r.engine.monitored, r)
		r.engine.retransmitTimer.RunWithin(retransmitInterval)
	}
}

func (e *Engine) retryStalledMembers() {
	monitored := e.monitored
	e.monitored = nil
	for _, replica := range monitored {
		if replica.leadership != nil && replica.checkProgress() {
			e.monitored = append(e.monitored, replica)
			e.retransmitTimer.RunWithin(retransmitInterval)
		} else {
			replica.isMonitored = false
		}
	}
}

// checkProgress sends a heartbeat to each member that has stalled, and reports whether the leader
// still waits for a member.
func (r *Replica) checkProgress() (isWaiting bool) {
	for _, member := range r.contacts {
		if !member.isMember || member.wasRetiredEarlier() {
			continue
		}
		if member.isReachable() && (member.progress.Match < r.log.last.Index || len(r.leadership.sentReads) > 0) {
			isWaiting = true
			r.retryIfStalled(member)
		} else {
			member.progress.stall = stall{}
		}
	}
	return isWaiting
}

// retryIfStalled backs off while no commit needs member: a node that recovers or is short of CPU
// stalls thousands of groups at once.
func (r *Replica) retryIfStalled(member *contact) {
	progress, now := member.progress, r.engine.getTime()
	if progress.stall.waitingSince == 0 || progress.stall.match != progress.Match {
		progress.stall = stall{match: progress.Match, waitingSince: now}
		return
	}
	interval := max(retransmitInterval, 2*(r.getMaxRTT()+r.engine.env.Clock.Backoff()))
	if len(r.leadership.sentReads) == 0 && !r.isWaitingFor(member) {
		interval = min(interval<<progress.stall.retryCount, retransmitInterval<<maxBackoffCount)
	}
	if now-progress.stall.waitingSince >= interval {
		progress.stall.waitingSince = now
		progress.stall.retryCount = min(progress.stall.retryCount+1, maxBackoffCount)
		r.sendHeartbeatTo(member)
	}
}
