package replication

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/prefetch"
	"github.com/bivane/fabric/internal/host"
)

const (
	// A new owner is checked every earlyCheckInterval, up to maxEarlyCheckCount times.
	earlyCheckInterval, maxEarlyCheckCount = 100 * time.Millisecond, 10
	// earlyIdleTimeout exceeds the time between the requests of one client that is near.
	earlyIdleTimeout = 50 * time.Millisecond
	// maxEarlyClosesPerTurn take about a millisecond.
	maxEarlyClosesPerTurn, earlyClosePause = 128, time.Millisecond
	// retentionPeriod exceeds ownerIdleTimeout, so a document that is in use at longer intervals would have closed anyway.
	retentionPeriod = 2 * ownerIdleTimeout
)

// newOwners closes the documents that were opened for one write, on a node with defaultEvictionCount loaded replicas. In a mass
// open, 20 s of them would fill the memory, and the garbage collector would take a processor. A document that is opened again
// within retentionPeriod stays for ownerIdleTimeout, so a slow writer pays for one early close.
type newOwners struct {
	// queue is in the order of dueAt.
	queue []newOwner
	timer *host.Timer
}

type newOwner struct {
	leadership *leadership
	dueAt      time.Duration
	checkCount int
}

func (o *newOwners) addReplica(r *Replica) {
	e := r.engine
	isRetained := e.getTime() < time.Duration(r.storedMark.GetRetainUntilSecond())*time.Second
	if e.shouldEvict() && !isRetained && !location.IsShardKey(r.key) && e.env.ClusterVersion.IsFinalized() {
		o.enqueueCheck(r.leadership, 0)
	}
}

func (o *newOwners) enqueueCheck(l *leadership, checkCount int) {
	o.queue = append(o.queue, newOwner{l, l.replica.engine.getTime() + earlyCheckInterval, checkCount})
	o.timer.RunWithin(earlyCheckInterval)
}

func (o *newOwners) closeUnused() {
	for closeCount, prefetchedCount := 0, 0; len(o.queue) > 0; prefetchedCount-- {
		if prefetchedCount == 0 {
			prefetchedCount = o.prefetchNext()
		}
		next := o.queue[0]
		l, now := next.leadership, next.leadership.replica.engine.getTime()
		if next.dueAt > now || closeCount == maxEarlyClosesPerTurn {
			o.timer.Reset(max(next.dueAt-now, earlyClosePause))
			return
		}
		o.queue[0], o.queue = newOwner{}, o.queue[1:]
		switch {
		case !l.isCurrent():
		case l.canCloseEarly():
			l.retainUntilSecond = uint32((now + retentionPeriod) / time.Second)
			l.replica.closeIdle()
			closeCount++
		case next.checkCount+1 < maxEarlyCheckCount:
			o.enqueueCheck(l, next.checkCount+1)
		}
	}
	o.queue = nil
}

// prefetchNext returns the number of owners at the head of the queue that it has prefetched, which is at least 1.
func (o *newOwners) prefetchNext() int {
	var replicas [prefetch.MaxBatchSize]*Replica
	var keys [prefetch.MaxBatchSize]string
	batch := o.queue[:min(len(o.queue), len(replicas))]
	for index, next := range batch {
		replicas[index] = next.leadership.replica
	}
	prefetchReplicas(replicas[:len(batch)])
	for index := range batch {
		keys[index] = replicas[index].key
	}
	replicas[0].engine.catalog.PrefetchStates(keys[:len(batch)])
	return len(batch)
}

// canCloseEarly requires a write, because a close without one stores no wire.ClosedTerm. Every member must have the
// whole log, or a comparison would have to open the group again.
func (l *leadership) canCloseEarly() bool {
	r := l.replica
	if r.isInUse() || r.engine.getTime()-r.lastUsedAt < earlyIdleTimeout || !r.hasServed || !r.state.HasTail || r.isDamaged {
		return false
	}
	holder, hasDuties := r.applier.machine.(DutyHolder)
	return !l.leader.HasPendingWork() && !catalog.HasOwnerDuties(r.state) && (!hasDuties || holder.CanDeferDuties()) &&
		!slices.ContainsFunc(r.endpoints, func(member endpoint) bool {
			progress := l.leader.FindProgress(member.replicaID)
			return progress != nil && progress.MatchIndex() < r.log.Last().Index
		})
}
