package simulation

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

// The bounds of I10.
const (
	minGoodputFraction  = 0.85
	latencyRecoveryTime = 5 * time.Second
	// memoryBudgetBytes is the default budget, reduced about as much as the CPU's speed.
	memoryBudgetBytes = 32 << 20
)

// LoadReport holds the measurements of one overload, from its start until its recovery is checked.
type LoadReport struct {
	Load        string
	UserCount   int
	CPUSlowdown float64
	// MayLeaveSite is set if the clients know other sites than their own.
	MayLeaveSite bool
	// Capacity is the highest rate of operations that fewer users achieved. Both rates are for a second.
	Capacity, Goodput float64
	// Backlog operations were unfinished at the end of the load, and took DrainDuration.
	Backlog       int
	DrainDuration time.Duration
	// These are an edit's latency above its path, before the load and 5 s after the drain.
	NormalLatency, FinalLatency time.Duration
	// LoadedLatency is the 90th percentile of a typist at the target who has a document of their own.
	LoadedLatency time.Duration
	// These leave out what the outage of an incident explains.
	FailoverCount, RepairCount int
	// These are the highest values of any node. The bytes are those that it has reserved or queued for peers.
	MaxQueueDelay time.Duration
	MaxHeldBytes  int
	testbed.Traffic
}

// String returns the report in one line.
func (l *LoadReport) String() string {
	return fmt.Sprintf("%s by %d users (slowdown %.0f, may leave: %t): goodput %.0f of %.0f a second, backlog %d for %.1fs, "+
		"latency %.1f, %d and %.1f ms, %d failovers, %d repairs, queue %.1fs, answer %.1fs, %d KiB held, "+
		"%d connections, %d pings, %d sent edits, %d refusals",
		l.Load, l.UserCount, l.CPUSlowdown, l.MayLeaveSite, l.Goodput, l.Capacity, l.Backlog, l.DrainDuration.Seconds(),
		1000*l.NormalLatency.Seconds(), l.LoadedLatency.Milliseconds(), 1000*l.FinalLatency.Seconds(),
		l.FailoverCount, l.RepairCount, l.MaxQueueDelay.Seconds(), l.MaxAnswerDelay.Seconds(), l.MaxHeldBytes>>10,
		l.ConnectionCount, l.PingCount, l.EditCount, l.RefusalCount)
}

// watchLoad starts the monitor of I10. finish completes the report, and checks its bounds.
func (r *overloadRun) watchLoad(probe *client) (finish func()) {
	report, repairCount, isFinished := &r.report, r.countRepairs(), false
	r.Traffic = testbed.Traffic{}
	latencies := []time.Duration{0}
	probe.onAck = func(latency time.Duration) { latencies = append(latencies, latency) }
	r.repeatAction(meanTypingInterval, func() { probe.submitEdits(1, 0) })
	r.onFailover = func(previousSite string) {
		if previousSite != r.failedSite && !isFinished {
			report.FailoverCount++
		}
	}
	r.repeatEvery(pollInterval, func() {
		if !isFinished {
			r.sampleNodes()
		}
	})
	return func() {
		isFinished, report.Traffic = true, r.Traffic
		for _, node := range r.listNodes((*world.Node).IsRunning) {
			node.Environment().Admission.SetMemory(math.MaxInt, 0)
		}
		slices.Sort(latencies)
		report.LoadedLatency = latencies[len(latencies)*9/10]
		if r.failedSite == "" {
			report.RepairCount = r.countRepairs() - repairCount
		}
		if broken := r.listBrokenBounds(); len(broken) > 0 {
			r.reportf("I10 overload", "%s", strings.Join(broken, ", "))
		}
	}
}

// sampleNodes also stands in for a real node's measurement of its heap.
func (r *overloadRun) sampleNodes() {
	for _, node := range r.listNodes(func(node *world.Node) bool { return node.IsRunning() && !node.IsPaused() }) {
		controller, heldBytes := node.Environment().Admission, testbed.CountReservedBytes(node)+node.CountQueuedBytes()
		controller.SetMemory(memoryBudgetBytes, heldBytes)
		delay := controller.GetDelay(admission.Read)
		r.report.MaxHeldBytes, r.report.MaxQueueDelay = max(r.report.MaxHeldBytes, heldBytes), max(r.report.MaxQueueDelay, delay)
		if r.Now()%time.Second < pollInterval {
			r.tracef("LOAD %s cpu=%.1fs loop=%.1fs delays=%d/%d/%dms held=%dKiB completed=%d %+v", node, node.CPUTime.Seconds(), node.LoopCPUTime.Seconds(),
				controller.GetDelay(admission.Control).Milliseconds(), controller.GetDelay(admission.Edit).Milliseconds(), delay.Milliseconds(),
				heldBytes>>10, r.completedCount, r.Traffic)
		}
	}
}

func (r *overloadRun) listBrokenBounds() (broken []string) {
	l, demand := &r.report, r.report.Capacity
	if r.load.factor < 1 {
		demand = l.Goodput + float64(l.Backlog)/r.duration.Seconds()
	}
	for _, bound := range []struct {
		name     string
		isBroken bool
	}{
		{"low goodput", l.Goodput < minGoodputFraction*demand},
		{"false failover", l.FailoverCount > 0},
		{"false repair", l.RepairCount > 0},
		{"long queue", l.MaxQueueDelay > service.RequestTimeout+r.pauseDuration},
		{"late answer", l.MaxAnswerDelay > service.RequestTimeout+r.pauseDuration},
		{"memory above the budget", l.MaxHeldBytes > memoryBudgetBytes},
		{"slow drain", l.DrainDuration >= drainTimeout || (l.DrainDuration-checker.MaxRecoveryTime).Seconds() > float64(l.Backlog)/(minGoodputFraction*l.Capacity)},
		{"high latency afterwards", l.FinalLatency > 2*l.NormalLatency+5*time.Millisecond},
	} {
		if bound.isBroken {
			broken = append(broken, bound.name)
		}
	}
	return broken
}

func (c *cluster) countRepairs() (repairCount int) {
	for _, node := range c.listNodes((*world.Node).IsRunning) {
		repairCount += int(getFabric(node).Statistics().Repairs)
	}
	return repairCount
}
