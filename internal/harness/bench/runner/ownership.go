package runner

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/node/fabric"
)

const maxPrintedFailovers = 5

// countOwnerChanges counts the moves and the false failovers that ended on this host's nodes.
// Clients alone would miss those that happen between two edits.
func (r *runner) countOwnerChanges(measured *result.Measurements) {
	s := r.plan.Scenario
	for _, n := range r.nodes {
		events, err := n.ReadOwnershipEvents()
		if err != nil {
			r.recordFailure(fmt.Errorf("read the ownership events of %s: %w", n.Name, err))
		}
		for _, event := range events {
			at := event.Time.Sub(r.origin)
			group := s.FindGroup(event.DocumentID[:max(0, strings.LastIndexByte(event.DocumentID, '/'))])
			switch {
			case group < 0 || at < 0 || at >= s.Duration.Duration:
			case event.Cause == fabric.CauseFailover:
				r.countFalseFailover(measured, event, at)
			case event.Cause == fabric.CauseMove && event.Site != event.PreviousSite:
				measured.RecordMove(group, event.DocumentID, event.PreviousSite, event.Site, at)
			}
		}
	}
}

// countFalseFailover counts a failover if none of its old, new and handover sites has had a fault that
// could cause one: since the fault's start, until 10 s after its heal. A closed document fails over
// only when it is next used, so a fault that loses a disk excuses any later failover from its site.
func (r *runner) countFalseFailover(measured *result.Measurements, event admin.OwnershipEvent, at time.Duration) {
	from, to := r.plan.FindSite(event.PreviousSite), r.plan.FindSite(event.Site)
	var replicaSites []int
	for _, site := range event.ReplicaSites {
		replicaSites = append(replicaSites, r.plan.FindSite(site))
	}
	for index, injection := range r.injections {
		isRecent := at < r.findRecoveryStart(index, replicaSites)+checker.MaxRecoveryTime
		isSuccessorHit := injection.HitsSite(to) || event.HandoverSite != "" && injection.HitsSite(r.plan.FindSite(event.HandoverSite))
		if injection.Start <= at && injection.Kind != scenario.ClockSkew &&
			(injection.HitsSite(from) && (isRecent || losesDisk(injection)) || isSuccessorHit && isRecent) {
			return
		}
	}
	measured.FalseFailovers++
	if measured.FalseFailovers <= maxPrintedFailovers {
		r.printf("false failover of %q from %s to %s at %.3f s, in epoch %d",
			event.DocumentID, event.PreviousSite, event.Site, at.Seconds(), event.Epoch)
	}
	for index, injection := range r.injections {
		if injection.Start <= at && at < injection.End {
			measured.Faults[index].FalseFailovers++
		}
	}
}

// findRecoveryStart returns the heal time of a fault. A restarted replica cannot recover while another is
// down, so for a crash it is the last heal of the faults that were in force at replicaSites at the restart.
func (r *runner) findRecoveryStart(index int, replicaSites []int) time.Duration {
	healedAt := max(r.injections[index].End, r.healTimes[index])
	start, kind := healedAt, r.injections[index].Kind
	for otherIndex, other := range r.injections {
		if (kind == scenario.Crash || kind == scenario.PowerLoss) && other.Start <= healedAt &&
			other.Kind != scenario.ClockSkew && slices.ContainsFunc(replicaSites, other.HitsSite) {
			start = max(start, other.End, r.healTimes[otherIndex])
		}
	}
	return start
}

func losesDisk(injection faults.Injection) bool {
	return slices.Contains([]scenario.FaultKind{scenario.Destroy, scenario.Wipe, scenario.Rollback}, injection.Kind)
}
