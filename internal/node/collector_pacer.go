package node

import (
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/bivane/fabric/internal/host/nonblocking"
)

// The pacer gives the heap as little headroom as keeps the collector at collectorShare of the process's CPU time. A node with many
// quiet documents then needs little more than its live heap. journal/decisions/heap-size.md has the figures.
const (
	collectorShare = 0.06
	// The heap is growing if minSurvivorShare of the allocated bytes survive. The survivors lie between the garbage, and Go
	// does not move them, so the headroom of that time stays resident for as long as they do. It therefore gets the minimum.
	minSurvivorShare = 0.08
	// minHeadroomPercent is above minGarbagePercent, and maxHeadroomPercent gives a heap of three times the live objects.
	minHeadroomPercent, maxHeadroomPercent = 50, 200
	// The last cycle of a burst must not give its headroom to the quiet time that follows.
	maxIncreasePercent = 25
	// Saving memory below minHeadroomBytes is not worth a collection.
	minHeadroomBytes = 24 << 20
)

// collectorCounters describe a process at the end of a collection. All but liveBytes are totals since its start.
type collectorCounters struct {
	liveBytes, allocatedBytes  float64
	collectorTime, processTime time.Duration
	cycleCount                 uint64
}

func readCollectorCounters() collectorCounters {
	samples := []runtimemetrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	runtimemetrics.Read(samples)
	return collectorCounters{
		liveBytes: float64(samples[0].Value.Uint64()), allocatedBytes: float64(samples[1].Value.Uint64()),
		collectorTime: time.Duration(samples[2].Value.Float64() * float64(time.Second)), processTime: nonblocking.GetCPUTime(),
		cycleCount: samples[3].Value.Uint64(),
	}
}

// chooseHeadroomPercent returns the GOGC for the next cycle, if that allocates as the cycles from previous to current did.
func chooseHeadroomPercent(previous, current collectorCounters, previousPercent int) int {
	allocatedBytes, collectorTime := current.allocatedBytes-previous.allocatedBytes, current.collectorTime-previous.collectorTime
	headroomBytes := float64(minHeadroomBytes)
	if current.liveBytes-previous.liveBytes <= minSurvivorShare*allocatedBytes {
		cycleTime := float64(collectorTime) / float64(max(1, current.cycleCount-previous.cycleCount))
		allocationRate := allocatedBytes / float64(max(time.Millisecond, current.processTime-previous.processTime-collectorTime))
		headroomBytes = max(headroomBytes, allocationRate*cycleTime*(1-collectorShare)/collectorShare)
	}
	percent := int(100 * headroomBytes / max(1, current.liveBytes))
	return min(max(percent, minHeadroomPercent), previousPercent+maxIncreasePercent, maxHeadroomPercent)
}
