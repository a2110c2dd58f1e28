package listing

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	feedMarkName = "feed"
	// earlyDeletionDelay precedes each attempt.
	earlyDeletionDelay = 5 * time.Second
	// A new owner usually follows a fault. For up to maxPostponement, the scan yields to the requests that wait for maxScanLoad.
	maxPostponement, maxScanLoad = time.Minute, time.Millisecond
)

// earlyDeletions gives a summary to each document that was deleted before cluster version 5. Unlike a live one, it has no owner that would.
type earlyDeletions struct {
	*Server
	replica *replication.Replica
	shard   *directory.Shard
	term    uint64
	// startedAt is the start of the ownership.
	startedAt time.Duration
}

func (s *Server) startEarlyDeletions(replica *replication.Replica) {
	replica.TryRead(func() {
		shard := replica.StateMachine().(*directory.Shard)
		if !s.Env.ClusterVersion.IsFinalized() || shard.RecordCount() > 0 && shard.FindDeletionMark(feedMarkName) == nil {
			(&earlyDeletions{s, replica, shard, replica.Term(), s.Env.Clock.Now()}).scheduleStep("", earlyDeletionDelay)
		}
	})
}

func (e *earlyDeletions) isCurrent() bool { return e.replica.IsOwner() && e.replica.Term() == e.term }

func (e *earlyDeletions) shouldYield() bool {
	return e.Env.Clock.Now() < e.startedAt+maxPostponement && e.Env.Admission.GetDelay(admission.Read) >= maxScanLoad
}

func (e *earlyDeletions) scheduleStep(afterKey string, delay time.Duration) {
	e.Env.Clock.Schedule(delay, func() {
		switch {
		case !e.isCurrent():
		case !e.Env.ClusterVersion.IsFinalized() || !e.replica.IsInService() || e.shouldYield():
			e.scheduleStep(afterKey, earlyDeletionDelay)
		default:
			cost := summaryCost * time.Duration(min(e.shard.RecordCount(), directory.DeletionScanCount)) / 10
			e.Env.Admission.Defer(admission.Background, cost, func() { e.runStep(afterKey) })
		}
	})
}

func (e *earlyDeletions) runStep(afterKey string) {
	var summaries []*wire.Summary
	var nextKey string
	switch {
	case !e.isCurrent() || !e.replica.TryRead(func() { summaries, nextKey = e.shard.SummarizeEarlyDeletions(afterKey) }):
	case len(summaries) > 0:
		// The next step finds those that were not committed.
		e.commitSummaries(e.replica, summaries, func(*wire.Response) { e.scheduleStep(afterKey, commitDelay) })
	case nextKey != "":
		e.scheduleStep(nextKey, 0)
	case afterKey != "":
		e.shard.SaveDeletionMark(&wire.DeletionMark{Name: feedMarkName}, &e.Env.ClusterVersion)
	}
}
