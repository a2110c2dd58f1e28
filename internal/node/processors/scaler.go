// Package processors runs a lightly loaded process on one Go processor.
//
// While a second processor is idle, each goroutine that becomes runnable wakes another thread, which finds no work and
// sleeps again. A node that sleeps between edits spends a fifth of its CPU time that way. But with only one processor, edits
// wait behind the garbage collector and behind bursts. journal/decisions/one-processor.md has the figures.
package processors

import (
	"runtime"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/bivane/fabric/internal/host/nonblocking"
)

const (
	// activeInterval is the longest time for which one processor is overloaded. Its timer also wakes the runtime's monitor
	// thread, which then preempts a goroutine that does not yield.
	activeInterval = 100 * time.Millisecond
	idleInterval   = 5 * time.Second

	// These are fractions of one core. Below minUtilization the saving is smaller than the cost of sampling.
	minUtilization, maxUtilization = 0.01, 0.7
	// maxHeapGrowth is the fraction of the heap's growth toward its goal at which a collection is near. The runtime starts
	// one at 0.85 to 0.95 under a light load, and runtime.GOMAXPROCS then blocks until that collection has ended.
	maxHeapGrowth = 0.8
	// A process whose threads wait for a core or a disk is overloaded at any utilization. Its work then waits for over
	// maxQueueDelay, or its timers are over maxLateness late.
	maxQueueDelay, maxLateness = 3 * time.Millisecond, 10 * time.Millisecond
	// lightSampleCount consecutive samples within these bounds select one processor. After a delay it takes delayedSampleCount
	// more, because the other processors hide its cause.
	lightSampleCount, delayedSampleCount = 3, 30
)

// sample describes the process during one interval.
type sample struct {
	utilization, heapGrowth float64
	queueDelay, lateness    time.Duration
}

// policy chooses between one processor and all. The zero value has chosen all.
type policy struct {
	// These count the consecutive samples of each kind. lightCount is negative after a delay.
	lightCount, idleCount int
}

func (p *policy) addSample(s sample) {
	switch {
	case s.queueDelay > maxQueueDelay || s.lateness > maxLateness:
		*p = policy{lightCount: -delayedSampleCount}
	case s.utilization < minUtilization:
		p.idleCount++
	case s.utilization > maxUtilization || s.heapGrowth > maxHeapGrowth:
		*p = policy{lightCount: min(p.lightCount, 0)}
	default:
		p.lightCount, p.idleCount = p.lightCount+1, 0
	}
	if p.isIdle() {
		p.lightCount = 0
	}
}

func (p *policy) isIdle() bool { return p.idleCount >= lightSampleCount }

func (p *policy) usesOneProcessor() bool { return p.lightCount >= lightSampleCount }

func (p *policy) getInterval() time.Duration {
	if p.isIdle() {
		return idleInterval
	}
	return activeInterval
}

// Scale switches GOMAXPROCS between 1 and its present value, until the process ends. getQueueDelay returns how long
// the process's work waits.
func Scale(getQueueDelay func() time.Duration) {
	maxCount := runtime.GOMAXPROCS(0)
	if maxCount == 1 {
		return
	}
	var choice policy
	for meter := newMeter(); ; {
		delay := nonblocking.AlignDelay(choice.getInterval()/2, activeInterval)
		dueAt := time.Now().Add(delay)
		time.Sleep(delay)
		next := meter.takeSample()
		next.queueDelay, next.lateness = getQueueDelay(), time.Since(dueAt)
		choice.addSample(next)
		if choice.usesOneProcessor() {
			runtime.GOMAXPROCS(1)
		} else {
			runtime.GOMAXPROCS(maxCount)
		}
	}
}

type meter struct {
	sampledAt time.Time
	cpuTime   time.Duration
	heap      []runtimemetrics.Sample
}

func newMeter() *meter {
	return &meter{time.Now(), nonblocking.GetCPUTime(), []runtimemetrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}}
}

func (m *meter) takeSample() sample {
	now, cpuTime := time.Now(), nonblocking.GetCPUTime()
	utilization := float64(cpuTime-m.cpuTime) / float64(now.Sub(m.sampledAt))
	m.sampledAt, m.cpuTime = now, cpuTime
	runtimemetrics.Read(m.heap)
	usedBytes, liveBytes, goalBytes := float64(m.heap[0].Value.Uint64()), float64(m.heap[1].Value.Uint64()), float64(m.heap[2].Value.Uint64())
	return sample{utilization: utilization, heapGrowth: (usedBytes - liveBytes) / max(goalBytes-liveBytes, 1)}
}
