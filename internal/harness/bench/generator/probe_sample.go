package generator

import (
	"slices"

	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/workload"
)

// probeSample checks P5 in a scenario with closed_probes, once last has ended a series of overlapping
// faults. Before that, a document could need a home shard that another of them has hit.
func (t *faultTracker) probeSample(last *trackedFault) {
	g, series := t.generator, t.faults[t.probedCount:t.startedCount.Load()]
	if slices.ContainsFunc(series, func(fault *trackedFault) bool { return fault.getHealedAt() == workload.Never }) {
		return
	}
	t.probedCount += len(series)
	for _, d := range g.documents {
		d.withLock(func() {
			wasHit := slices.ContainsFunc(d.faultState.impacts, func(i impact) bool { return !i.isRecovered })
			// The document may have been opened, created or moved during the faults.
			hasChanged := max(d.plan.OpenTime, d.phase.Arrival) > series[0].Start-settleTime
			if d.isOpen && (wasHit || hasChanged) {
				d.probeAfterSeries(last)
			}
		})
	}
	for _, stored := range t.drawClosedSample(series) {
		if d := g.stored.retainForProbe(stored); d != nil {
			d.withLock(func() { d.probeAfterSeries(last) })
		}
	}
}

// drawClosedSample draws half from the targets' replicas and half from all home shards. Every generator
// gets the same result.
func (t *faultTracker) drawClosedSample(series []*trackedFault) []workload.StoredDocument {
	plan, count := t.generator.plan, (t.generator.job.Scenario.ClosedProbes+1)/2
	targets, targetCount := make([][]int, len(plan.Sites)), 0
	for site, nodeCount := range plan.NodeCounts {
		for index := range nodeCount {
			if node := faults.GetNode(plan.World, site, index); slices.ContainsFunc(series, func(f *trackedFault) bool { return f.targets[node] }) {
				targets[site] = append(targets[site], index)
				targetCount++
			}
		}
	}
	random := plan.NewRandom("closed probes", series[0].index)
	sample := plan.DrawStoredByShard(random, count)
	for site, nodeIndexes := range targets {
		if len(nodeIndexes) > 0 {
			sample = append(sample, plan.DrawStoredByNode(random, site, nodeIndexes, (count+targetCount-1)/targetCount)...)
		}
	}
	return sample
}

func (d *document) probeAfterSeries(last *trackedFault) {
	if !d.faultState.wasHitBy(last) {
		d.faultState.impacts = append(d.faultState.impacts, impact{fault: last, isIndirect: true})
	}
	d.handleFaultHeal(last)
}
