package node

import (
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync/atomic"

	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// livePercent of the runtime's memory may be live. The rest is the collector's headroom.
	livePercent = 65
	// limitPercent leaves slack below the budget, because the runtime's limit is soft.
	limitPercent = 94
	// minGarbagePercent is the headroom that the collector keeps even above the budget. Without any, it
	// would run all the time, and slow down the work that frees memory.
	minGarbagePercent = 25
	// The buffers of large documents have no pointers, and cost a collection nothing. So they need at most this headroom.
	maxBufferGarbageBytes = 24 << 20
)

// memoryBudget keeps the process within memory_mb. It makes the collector run more often near the limit,
// and reports the live memory of each collection to admission, which refuses the work that would not fit.
type memoryBudget struct {
	admission *admission.Controller
	// runtimeBytes is the part of the budget that the Go runtime may use.
	runtimeBytes int
	hasCollected atomic.Bool
	// pacer is nil if the operator has set GOGC.
	pacer *collectorPacer
}

// startMemoryBudget leaves a value that the operator has set in GOGC, and a lower limit in GOMEMLIMIT.
func startMemoryBudget(controller *admission.Controller, runtimeBytes int) *memoryBudget {
	b := &memoryBudget{admission: controller, runtimeBytes: min(runtimeBytes, int(debug.SetMemoryLimit(-1)))}
	if os.Getenv("GOGC") == "" {
		b.pacer = &collectorPacer{}
	}
	reserveHeap(b.runtimeBytes)
	adviseHugePages(true)
	b.handleCollection()
	return b
}

// handleCollection runs after each collection, as the cleanup of an object that nothing references.
func (b *memoryBudget) handleCollection() {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/scan/total:bytes"}}
	runtimemetrics.Read(samples)
	liveBytes := int(samples[0].Value.Uint64() + samples[1].Value.Uint64())
	garbageBytes := min(liveBytes*minGarbagePercent/100, int(samples[2].Value.Uint64())*minGarbagePercent/100+maxBufferGarbageBytes)
	debug.SetMemoryLimit(int64(max(b.runtimeBytes*limitPercent/100, liveBytes+garbageBytes)))
	b.adjustHeadroom()
	b.admission.SetMemory(b.runtimeBytes*livePercent/100, liveBytes)
	b.hasCollected.Store(true)
	runtime.AddCleanup(new(*byte), (*memoryBudget).handleCollection, b)
}

func (b *memoryBudget) adjustHeadroom() {
	if b.pacer != nil {
		b.pacer.adjustHeadroom()
	}
}

// collectIfShort runs once per periodicTaskInterval. A node that refuses work allocates little, so it
// would otherwise take minutes to learn that its memory is free again.
func (b *memoryBudget) collectIfShort() {
	if !b.hasCollected.Swap(false) && b.admission.GetFreeBytes(admission.Background) < 0 {
		runtime.GC()
	}
}
