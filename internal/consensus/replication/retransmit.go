package replication

import (
	"time"

	"github.com/bivane/fabric/internal/format/prefetch"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// maxBackoffCount is how often the interval between the retries of a stalled member doubles.
const maxBackoffCount = 4

// retransmitter sends a heartbeat to each member for which a leader waits too long. It stands in for
// Raft's periodic heartbeat, with one timer for the node that runs only while some leader waits.
type retransmitter struct {
	timer     *host.Timer
	monitored []*Replica
}

// stall is a period in which the leader waits for a member whose match index does not change.
type stall struct {
	matchIndex uint64
	// waitingSince is the time of the last retry or of the period's start, or 0 outside a period.
	waitingSince time.Duration
	retryCount   int
}

// monitorLeader checks the members of r periodically until it waits for no reachable one.
func (t *retransmitter) monitorLeader(r *Replica) {
	if !r.isMonitored {
		r.isMonitored = true
		t.monitored = append(t.monitored, r)
		t.timer.RunWithin(timeouts.Retransmission)
	}
}

func (t *retransmitter) checkLeaders() {
	monitored := t.monitored
	t.monitored = nil
	for index, r := range monitored {
		if index%prefetch.MaxBatchSize == 0 {
			prefetchReplicas(monitored[index:min(len(monitored), index+prefetch.MaxBatchSize)])
		}
		isWaiting := r.IsLeader() && checkMembers(r)
		r.isMonitored = false
		if isWaiting {
			t.monitorLeader(r)
		}
	}
}

// checkMembers sends a heartbeat to each member that has stalled, and reports whether the leader r
// still waits for a member.
func checkMembers(r *Replica) (isWaiting bool) {
	leader := r.core.Leader()
	for index := range r.endpoints {
		member := &r.endpoints[index]
		progress := leader.FindProgress(member.replicaID)
		if progress == nil || progress.WasRetiredEarlier() {
			continue
		}
		if member.isReachable() && (progress.MatchIndex() < r.log.Last().Index || leader.HasPendingReads()) {
			isWaiting = true
			retryIfStalled(r, member, progress.MatchIndex())
		} else {
			member.stall = stall{}
		}
	}
	return isWaiting
}

// retryIfStalled backs off while no commit needs member: a node that recovers or is short of CPU
// stalls thousands of groups at once.
func retryIfStalled(r *Replica, member *endpoint, matchIndex uint64) {
	period, clock := &member.stall, r.engine.env.Clock
	if period.waitingSince == 0 || period.matchIndex != matchIndex {
		*period = stall{matchIndex: matchIndex, waitingSince: clock.Now()}
		return
	}
	interval := max(timeouts.Retransmission, 2*r.endpoints.getMaxRTT())
	if !r.core.Leader().HasPendingReads() && !r.sender.isWaitingFor(member) {
		backoffCount := period.retryCount
		if member.peer.IsRecovering() && member.responderBootID != member.peer.BootID() {
			backoffCount = maxBackoffCount // The member answers nothing before its survey has asked this leader.
		}
		interval = min(interval<<backoffCount, timeouts.Retransmission<<maxBackoffCount)
	}
	// Until the link has delivered the last message, a heartbeat would only wait behind it.
	if clock.Now()-period.waitingSince >= interval && !member.peer.IsInTransit(r.key, period.waitingSince) {
		period.waitingSince = clock.Now()
		period.retryCount = min(period.retryCount+1, maxBackoffCount)
		r.sender.sendHeartbeat(member)
	}
}
