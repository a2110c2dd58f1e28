package node

import (
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/host/nonblocking"
)

const (
	// In a saturated process, the collector's time is lost throughput, and each collection builds a queue.
	collectorShare, saturatedCollectorShare = 0.06, 0.02
	// The heap is growing if minSurvivorShare of the allocated bytes survive. The survivors lie between the garbage, and Go
	// does not move them, so the headroom of that time stays resident for as long as they do. It therefore gets the minimum.
	minSurvivorShare = 0.15
	// minHeadroomPercent is above minGarbagePercent, and maxHeadroomPercent gives a heap of three times the live objects.
	minHeadroomPercent, maxHeadroomPercent = 50, 200
	// Saving memory below minHeadroomBytes is not worth a collection.
	minHeadroomBytes = 24 << 20
	// A process that uses minSaturatedCores keeps its headroom while it grows beyond minSaturatedBytes. A mass open would
	// otherwise have 2.4 times as many collections (journal/decisions/mass-opens.md).
	minSaturatedCores, minSaturatedBytes = 0.8, 128 << 20
	// Between two collections, the headroom shrinks only until the garbage fills maxFilledShare of it.
	maxFilledShare = 0.75
	// minRateInterval is the shortest time over which the allocation rate is measured.
	minRateInterval = time.Second
)

// collectorCounters describe a process. All but liveBytes and usedBytes are totals since its start.
type collectorCounters struct {
	liveBytes, usedBytes       float64
	allocatedBytes             float64
	collectorTime, processTime time.Duration
	cycleCount                 uint64
	readAt                     time.Time
}

func readCollectorCounters() collectorCounters {
	samples := []runtimemetrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/memory/classes/heap/objects:bytes"},
	}
	runtimemetrics.Read(samples)
	return collectorCounters{
		liveBytes: float64(samples[0].Value.Uint64()), allocatedBytes: float64(samples[1].Value.Uint64()),
		collectorTime: time.Duration(samples[2].Value.Float64() * float64(time.Second)), processTime: nonblocking.GetCPUTime(),
		cycleCount: samples[3].Value.Uint64(), usedBytes: float64(samples[4].Value.Uint64()), readAt: time.Now(),
	}
}

// collectorPacer gives the heap as little headroom as keeps the collector at collectorShare of the process's CPU time. A node with many
// quiet documents then needs little more than its live heap. journal/decisions/heap-size.md has the figures.
type collectorPacer struct {
	mutex sync.Mutex
	// cycleStart follows the last collection, and rateStart the last measurement of allocationRate.
	cycleStart, rateStart  collectorCounters
	cycleTime              time.Duration
	isGrowing, isSaturated bool
	// allocationRate is in bytes for each nanosecond of CPU time.
	allocationRate float64
	headroomBytes  float64
}

// adjustHeadroom runs after each collection. It also runs periodically, so that the quiet time after a burst does not fill
// the headroom of that burst.
func (p *collectorPacer) adjustHeadroom() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	debug.SetGCPercent(p.choosePercent(readCollectorCounters()))
}

// choosePercent returns a value for GOGC.
func (p *collectorPacer) choosePercent(current collectorCounters) int {
	// A goal near the present heap would start a collection before the process has all its processors.
	floorBytes := min(p.headroomBytes, (current.usedBytes-current.liveBytes)/maxFilledShare)
	if start := p.cycleStart; current.cycleCount > start.cycleCount {
		floorBytes = 0 // usedBytes includes garbage that is not swept yet.
		p.cycleTime = (current.collectorTime - start.collectorTime) / time.Duration(current.cycleCount-start.cycleCount)
		p.isGrowing = current.liveBytes-start.liveBytes > minSurvivorShare*(current.allocatedBytes-start.allocatedBytes)
		p.cycleStart = current
	}
	if start := p.rateStart; current.readAt.Sub(start.readAt) >= minRateInterval {
		p.allocationRate = (current.allocatedBytes - start.allocatedBytes) / float64(max(1, current.processTime-start.processTime))
		p.isSaturated = float64(current.processTime-start.processTime) >= minSaturatedCores*float64(current.readAt.Sub(start.readAt))
		p.rateStart = current
	}
	headroomBytes := max(minHeadroomBytes, floorBytes)
	if !p.isGrowing || p.isSaturated && current.liveBytes >= minSaturatedBytes {
		share := collectorShare
		if p.isSaturated && !p.isGrowing {
			share = saturatedCollectorShare
		}
		headroomBytes = max(headroomBytes, p.allocationRate*float64(p.cycleTime)/share)
	}
	percent := min(max(100*headroomBytes/max(1, current.liveBytes), minHeadroomPercent), maxHeadroomPercent)
	p.headroomBytes = percent * current.liveBytes / 100
	return int(percent)
}
