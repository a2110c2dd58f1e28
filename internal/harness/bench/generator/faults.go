package generator

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
)

const (
	maxConcurrentProbes        = 2048
	maxConcurrentRepairQueries = 64
	// probeProcessorCount keeps the probes of a large fault from waiting for the generator, and from delaying its editors.
	probeProcessorCount = 4
)

// trackedFault is an injection as a generator sees it.
type trackedFault struct {
	*faults.Injection
	index   int
	targets map[faults.Node]bool
	// isSiteHit has an element for each site.
	isSiteHit []bool
	// healedAt is a time.Duration, which is workload.Never until the bench reports the heal.
	healedAt atomic.Int64
}

func (f *trackedFault) getHealedAt() time.Duration { return time.Duration(f.healedAt.Load()) }

// isInForce reports whether a fault that has started still affects its targets.
func (f *trackedFault) isInForce() bool {
	return f.getHealedAt() == workload.Never || f.Kind == scenario.Destroy
}

// faultTracker follows the run's faults and tells each document of them. The bench injects them.
type faultTracker struct {
	generator    *generator
	faults       []*trackedFault
	heals        chan Heal
	startedCount atomic.Int64
	// probedCount is the number of faults that probeSample has covered.
	probedCount int
	// siteFaultCounts[site] is above 0 while a fault is in force at the site.
	siteFaultCounts []atomic.Int32
	// probeSlots and repairSlots are semaphores.
	probeSlots, repairSlots chan struct{}
	// probeTenants has as its keys the IDs of the documents that are being probed as scenario.DocumentTenant.
	probeTenants sync.Map
}

func newFaultTracker(g *generator) *faultTracker {
	tracker := &faultTracker{
		generator: g, heals: make(chan Heal, len(g.job.Injections)), siteFaultCounts: make([]atomic.Int32, len(g.world.Sites)),
		probeSlots: make(chan struct{}, maxConcurrentProbes), repairSlots: make(chan struct{}, maxConcurrentRepairQueries),
	}
	for index := range g.job.Injections {
		fault := &trackedFault{Injection: &g.job.Injections[index], index: index, targets: map[faults.Node]bool{}}
		fault.isSiteHit = make([]bool, len(g.world.Sites))
		fault.healedAt.Store(int64(workload.Never))
		for _, node := range fault.Nodes {
			fault.targets[node], fault.isSiteHit[node.Site] = true, true
		}
		tracker.faults = append(tracker.faults, fault)
	}
	return tracker
}

func (t *faultTracker) hasUnstartedFault() bool { return int(t.startedCount.Load()) < len(t.faults) }

func (t *faultTracker) hasOwnProbeTenant(documentID string) bool {
	_, isFound := t.probeTenants.Load(documentID)
	return isFound
}

// findHealthySite returns the nearest site to the given one at which no fault is in force.
func (t *faultTracker) findHealthySite(site int) int {
	neighbours := t.generator.world.Neighbours[site]
	index := slices.IndexFunc(neighbours, func(site int) bool { return t.siteFaultCounts[site].Load() == 0 })
	return neighbours[max(index, 0)]
}

// trackFaults returns when every fault has healed.
func (t *faultTracker) trackFaults(ctx context.Context) {
	for healedCount := 0; healedCount < len(t.faults); {
		nextStart := workload.Never
		if t.hasUnstartedFault() {
			nextStart = t.faults[t.startedCount.Load()].Start
		}
		select {
		case <-time.After(nextStart - t.generator.getTime()):
			t.startNextFault()
		case heal := <-t.heals:
			for int(t.startedCount.Load()) <= heal.Injection {
				t.startNextFault()
			}
			t.healFault(t.faults[heal.Injection], heal.At)
			healedCount++
		case <-ctx.Done():
			return
		}
	}
}

func (t *faultTracker) startNextFault() {
	fault := t.faults[t.startedCount.Add(1)-1]
	t.addSiteFaults(fault, 1)
	for _, d := range t.generator.documents {
		d.withLock(func() { d.handleFaultStart(fault) })
	}
}

func (t *faultTracker) healFault(fault *trackedFault, at time.Duration) {
	runtime.GOMAXPROCS(max(t.generator.job.Processors, probeProcessorCount))
	fault.healedAt.Store(int64(at))
	if !fault.isInForce() {
		t.addSiteFaults(fault, -1)
	}
	if t.generator.job.Scenario.ClosedProbes > 0 {
		t.probeSample(fault)
	} else {
		for _, d := range t.generator.documents {
			d.withLock(func() { d.handleFaultHeal(fault) })
		}
	}
	t.generator.requests.startTask(t.releaseProbeProcessors)
}

// releaseProbeProcessors returns to the job's processor count when no probe runs.
func (t *faultTracker) releaseProbeProcessors(ctx context.Context) {
	for isProbing := true; isProbing; {
		isProbing = sleepFor(ctx, pollInterval) && len(t.probeSlots) > 0
	}
	runtime.GOMAXPROCS(t.generator.job.Processors)
}

func (t *faultTracker) addSiteFaults(fault *trackedFault, count int32) {
	for _, node := range fault.Nodes {
		t.siteFaultCounts[node.Site].Add(count)
	}
}
