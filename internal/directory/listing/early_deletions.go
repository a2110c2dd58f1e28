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
)

// earlyDeletions gives a summary to each document that was deleted before cluster version 5. Unlike a live one, it has no owner that would.
type earlyDeletions struct {
	*Server
	replica *replication.Replica
	shard   *directory.Shard
	term    uint64
}

func (s *Server) startEarlyDeletions(replica *replication.Replica) {
	replica.TryRead(func() {
		shard := replica.StateMachine().(*directory.Shard)
		if !s.Env.ClusterVersion.IsFinalized() || shard.RecordCount() > 0 && shard.FindDeletionMark(feedMarkName) == nil {
			(&earlyDeletions{s, replica, shard, replica.Term()}).scheduleStep("", earlyDeletionDelay)
		}
	})
}

func (e *earlyDeletions) isCurrent() bool { return e.replica.IsOwner() && e.replica.Term() == e.term }

func (e *earlyDeletions) scheduleStep(afterKey string, delay time.Duration) {
	e.Env.Clock.Schedule(delay, func() {
		switch {
		case !e.isCurrent():
		case !e.Env.ClusterVersion.IsFinalized() || !e.replica.IsInService():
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
