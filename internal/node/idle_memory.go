package node

import (
	"math/bits"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync/atomic"

	"github.com/bivane/fabric/internal/storage"
)

const (
	// An idle node stays within these in a periodicTaskInterval.
	maxIdleAllocationBytes = 1 << 20
	maxIdleSyncCount       = 5
	// minReleaseBytes is the runtime's resident memory below which a release is not worth a collection.
	minReleaseBytes = 24 << 20
)

// idleMemoryReleaser returns the memory of a past load to the operating system. An idle runtime
// collects only every two minutes, and then keeps a multiple of its live heap.
type idleMemoryReleaser struct {
	// syncCount counts the syncs of the current interval. It is safe for concurrent use.
	syncCount         atomic.Int64
	allocatedBytes    uint64
	idleIntervalCount uint
}

// releaseIfIdle runs once per periodicTaskInterval. It repeats the release with doubling delays,
// because closed splits are unloaded some time after the load ends.
func (r *idleMemoryReleaser) releaseIfIdle(store *storage.Store) {
	samples := []runtimemetrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	runtimemetrics.Read(samples)
	intervalBytes := samples[0].Value.Uint64() - r.allocatedBytes
	residentBytes := samples[1].Value.Uint64() - samples[2].Value.Uint64()
	r.allocatedBytes += intervalBytes
	if r.syncCount.Swap(0) > maxIdleSyncCount || intervalBytes > maxIdleAllocationBytes {
		if r.idleIntervalCount > 0 {
			adviseHugePages(true)
		}
		r.idleIntervalCount = 0
		return
	}
	if r.idleIntervalCount++; r.idleIntervalCount == 1 {
		adviseHugePages(false)
	}
	if bits.OnesCount(r.idleIntervalCount) == 1 && residentBytes > minReleaseBytes {
		store.ReleaseCache()
		debug.FreeOSMemory()
	}
}
