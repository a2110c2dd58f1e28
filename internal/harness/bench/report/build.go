package report

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/histogram"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/checker"
)

const violationTotalKey = "total"

// Build computes the report of a run. While hosts are missing it evaluates no [[expect]], because
// those bound the whole run.
func Build(run *result.Result) (*Report, error) {
	setup, measured := &run.Setup, &run.Measurements
	duration := setup.Scenario.Duration.Duration
	report := &Report{
		Name: setup.Scenario.Name, Seed: setup.Scenario.Seed, Placement: setup.Placement, Disk: setup.Disk,
		ProbeTenant:   string(setup.Scenario.ProbeTenant),
		WarmupEndedAt: run.Origin.UTC(), DurationSeconds: duration.Seconds(),
		Sites: len(setup.Sites), Nodes: measured.Nodes, Hosts: len(run.HostIndexes), MissingHosts: run.ListMissingHosts(),
		Documents: measured.Documents, Sessions: measured.Sessions, Connections: measured.Connections,
		GeneratorLagMs: newDistribution(&measured.GeneratorLag), ClientErrors: measured.ClientErrors,
		Groups: map[string]Group{}, Routing: buildRouting(measured), Faults: buildFaults(run),
		Violations: countViolations(measured), Failures: append([]string{}, measured.Failures...),
		Expectations: []Verdict{}, Timeline: buildTimeline(run), Phases: buildPhases(measured.Phases),
		Samples: Samples{
			Violations: append([]result.Violation{}, measured.Violations...), SlowEdits: append([]result.SlowEdit{}, measured.SlowEdits...),
			SlowRecoveries: measured.Recoveries.ListSlowestProbes(), RecoveryRoutes: measured.Recoveries.ListSlowestRoutes(),
			UnavailableSplits: append([]result.UnavailableSplit{}, measured.UnavailableSamples...),
		},
		source: run,
	}
	if setup.HostCount > 1 {
		report.HostLayout, report.HostRTTMs = string(setup.HostLayout), Number(slices.Min(run.HostRTTsMs))
	}
	total := &result.Group{}
	for index := range measured.Groups {
		total.Merge(&measured.Groups[index])
		report.Groups[setup.Scenario.Documents[index].Name] = buildGroup(&measured.Groups[index], duration)
	}
	report.Group, report.Cost = buildGroup(total, duration), buildCost(measured, total.Acknowledged, duration)
	if len(report.MissingHosts) == 0 {
		if err := report.evaluateExpectations(setup.Scenario.Expect); err != nil {
			return nil, err
		}
	}
	report.Passed = len(report.ListProblems()) == 0
	return report, nil
}

// getRatio returns 0 for 0/0, and infinity for any other division by 0.
func getRatio[T uint64 | float64](numerator, denominator T) Number {
	if numerator == 0 {
		return 0
	}
	return Number(float64(numerator) / float64(denominator))
}

func buildGroup(group *result.Group, duration time.Duration) Group {
	moves := Moves{
		FollowMs: newDistribution(&group.Follow), AckMs: newDistribution(&group.HandoverAck),
		AckExcessMs: newDistribution(&group.HandoverExcess),
	}
	for _, count := range group.MoveCounts {
		moves.Count += count
		moves.MaxPerDocument = max(moves.MaxPerDocument, count)
	}
	moves.PerMinute = getRatio(float64(moves.Count), duration.Minutes())
	return Group{
		Edits: Edits{
			Offered: group.Offered, Acknowledged: group.Acknowledged, Unacknowledged: group.Offered - group.Acknowledged,
			PerSecond: getRatio(float64(group.Acknowledged), duration.Seconds()),
			Retried:   group.Retried, Under50msFraction: getRatio(group.Under50ms, group.Offered),
		},
		AckMs: newDistribution(&group.Ack), FloorMs: newDistribution(&group.Floor), ExcessMs: newDistribution(&group.Excess),
		OverheadMs: newDistribution(&group.Overhead), DeliveryMs: newDistribution(&group.Delivery),
		DeliveryExcessMs: newDistribution(&group.DeliveryExcess),
		OpenMs:           newDistribution(&group.Open), ReadMs: newDistribution(&group.Read), Moves: moves,
		OpenFloorMs: newDistribution(&group.OpenFloor), OpenExcessMs: newDistribution(&group.OpenExcess),
		UnaffectedAckMs: newDistribution(&group.UnaffectedAck), PresenceMs: newDistribution(&group.Presence),
		SnapshotMs: newDistribution(&group.Snapshot), CreateMs: newDistribution(&group.Create), DeleteMs: newDistribution(&group.Delete),
	}
}

func buildRouting(measured *result.Measurements) Routing {
	return Routing{
		ForwardHops:              newDistribution(&measured.ForwardHops),
		LookupHops:               newDistribution(&measured.LookupHops),
		Redirects:                measured.Redirects,
		MaintenanceBytesFraction: getRatio(measured.Cost.MaintenanceBytes, measured.Cost.InterSiteBytes),
		CoordinateError:          newDistribution(&measured.Cost.CoordinateError),
	}
}

func buildFaults(run *result.Result) Faults {
	total, each, totalLateCount := &result.Fault{}, []Fault{}, 0
	for index, injection := range run.Setup.Injections {
		measured, lateCount := &run.Measurements.Faults[index], run.Measurements.Recoveries.CountLateProbes(index)
		total.Merge(measured)
		totalLateCount += lateCount
		each = append(each, Fault{
			Kind: string(injection.Kind), AtSeconds: injection.Start.Seconds(), DurationSeconds: injection.Duration.Seconds(),
			Targets: injection.Targets, FaultFigures: buildFaultFigures(measured, lateCount),
		})
	}
	total.QuorumLostDocuments = run.Measurements.QuorumLostDocuments
	total.FalseFailovers = run.Measurements.FalseFailovers
	return Faults{
		FaultFigures: buildFaultFigures(total, totalLateCount), Each: each, UnavailableSplits: run.Measurements.UnavailableSplits, Statuses: run.Measurements.Statuses,
		LastingAckMs: newDistribution(mergeLastingAcks(run)), SettledAckMs: newDistribution(mergeSettledAcks(run)),
	}
}

// mergeLastingAcks returns the acks that arrive while a fault has lasted for more than reactionTime.
func mergeLastingAcks(run *result.Result) *histogram.Histogram {
	const reactionTime = 5 * time.Second
	acks := &histogram.Histogram{}
	for second := range run.Measurements.Timeline {
		if faults.IsLasting(run.Setup.Injections, time.Duration(second)*time.Second, reactionTime) {
			acks.Merge(&run.Measurements.Timeline[second].Ack)
		}
	}
	return acks
}

// mergeSettledAcks returns the acks of the settledWindow that starts settleDelay after each heal.
func mergeSettledAcks(run *result.Result) *histogram.Histogram {
	const settleDelay, settledWindow = 15 * time.Second, 5 * time.Second
	acks, timeline := &histogram.Histogram{}, run.Measurements.Timeline
	for _, healTime := range faults.ListQuietHeals(run.Setup.Injections, settleDelay+settledWindow) {
		start := healTime + settleDelay
		for second := int(start.Seconds()); second < min(int((start+settledWindow).Seconds()), len(timeline)); second++ {
			acks.Merge(&timeline[second].Ack)
		}
	}
	return acks
}

func buildFaultFigures(fault *result.Fault, lateCount int) FaultFigures {
	return FaultFigures{
		FailoverMs: newDistribution(&fault.Failover), RecoveryMs: newDistribution(&fault.Recovery), LateWrites: lateCount,
		TypistFailoverMs:     newDistribution(&fault.FailoverByKind[result.TypistWait]),
		ListenerFailoverMs:   newDistribution(&fault.FailoverByKind[result.ListenerWait]),
		YWebsocketFailoverMs: newDistribution(&fault.FailoverByKind[result.YWebsocketWait]),
		RepairMs:             newDistribution(&fault.Repair), QuorumLostDocuments: fault.QuorumLostDocuments, FalseFailovers: fault.FalseFailovers,
	}
}

func buildCost(measured *result.Measurements, editCount uint64, duration time.Duration) Cost {
	const microsecondsPerSecond = 1e6
	cost := &measured.Cost
	var hostCPU, hostSteal histogram.Histogram
	for _, host := range cost.Hosts {
		hostCPU.Record(host.CPUPercent)
		hostSteal.Record(host.StealPercent)
	}
	return Cost{
		NodeCPUMicrosecondsPerEdit:      getRatio(cost.CPUSeconds*microsecondsPerSecond, float64(editCount)),
		GeneratorCPUMicrosecondsPerEdit: getRatio(cost.GeneratorCPUSeconds*microsecondsPerSecond, float64(editCount)),
		WANBytesPerEdit:                 getRatio(cost.InterSiteBytes, editCount),
		WANBytesPerNodeSecond:           getRatio(float64(cost.InterSiteBytes), float64(measured.Nodes)*duration.Seconds()),
		SyncsPerEdit:                    getRatio(cost.Syncs, editCount),
		NodeCPUPercent:                  newDistribution(&cost.CPUPercent),
		NodeRSSMB:                       newDistribution(&cost.RSSMB),
		SyncMs:                          newDistribution(&cost.Sync),
		HostCPUPercent:                  newDistribution(&hostCPU),
		HostStealPercent:                newDistribution(&hostSteal),
		Hosts:                           slices.SortedFunc(slices.Values(cost.Hosts), func(a, b result.HostLoad) int { return a.Index - b.Index }),
	}
}

func countViolations(measured *result.Measurements) map[string]int {
	counts := map[string]int{}
	for _, kind := range checker.Kinds {
		counts[string(kind)] = measured.ViolationCounts[kind]
		counts[violationTotalKey] += measured.ViolationCounts[kind]
	}
	return counts
}

func buildTimeline(run *result.Result) []Second {
	rows := make([]Second, len(run.Measurements.Timeline))
	for index := range rows {
		measured, start := &run.Measurements.Timeline[index], time.Duration(index)*time.Second
		rows[index] = Second{
			Second: index, Acknowledged: measured.Ack.Count(), AckMs: newDistribution(&measured.Ack), Moves: measured.Moves,
		}
		for _, injection := range run.Setup.Injections {
			if injection.Start < start+time.Second && (injection.End > start || injection.Start >= start) {
				rows[index].Faults++
			}
		}
	}
	return rows
}
