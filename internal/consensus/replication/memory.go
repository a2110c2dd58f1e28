package replication

import (
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/host/admission"
)

// Every loaded replica is part of the node's memory budget. A request, a vote or an append always loads its replica, and
// idle ones make room (loading.go). A sweep can name all stored replicas at once, so the sweeps of this node and of its peers
// together have a fixed share. They keep it on a full node, because their work is what lets other replicas close.

const (
	// loadedReplicaBytes is the memory of an owner of a small document, with what the other packages keep for it.
	loadedReplicaBytes = 6 << 10
	// The share of the sweeps is 1/sweepShareDivisor of the node's capacity, and at most maxSweepLoadCount replicas.
	sweepShareDivisor, maxSweepLoadCount = 16, 4096
	// sweepShareLifetime exceeds the stay of an idle replica. One that stays longer is in use, and must not block the sweeps.
	sweepShareLifetime = 2 * (minimumIdleTimeout + unloadInterval)
)

// memoryPressure decides how soon an idle replica is unloaded.
type memoryPressure uint8

const (
	memoryAmple memoryPressure = iota
	// memoryShort is where whatever can be recomputed is dropped.
	memoryShort
	// memoryFull is one share of the budget before the node refuses reads.
	memoryFull
)

func (e *Engine) getMemoryPressure() memoryPressure {
	switch controller := e.env.Admission; {
	case controller.GetFreeBytes(admission.Background) >= 0:
		return memoryAmple
	case controller.GetFreeBytes(admission.Repair) >= 0:
		return memoryShort
	default:
		return memoryFull
	}
}

func (p memoryPressure) getUnloadInterval() time.Duration {
	if p == memoryAmple {
		return unloadInterval
	}
	return fullIdleTimeout
}

// GetSweepLoadLimit returns the number of replicas in the share of the sweeps.
func (e *Engine) GetSweepLoadLimit() int {
	return min(e.env.Admission.GetCapacityBytes()/sweepShareDivisor/loadedReplicaBytes+1, maxSweepLoadCount)
}

// LoadForSweep is Load for work that no request waits for. If isDeferred is set, the share of the sweeps is used
// up, and the caller must try again later. The few home shards are exempt, because requests depend on them.
func (e *Engine) LoadForSweep(key string) (replica *Replica, isDeferred bool) {
	if e.replicas[key] != nil || location.IsShardKey(key) || !e.catalog.HasState(key) {
		return e.Load(key), false
	}
	if e.sweepLoadCount >= e.GetSweepLoadLimit() {
		return nil, true
	}
	// The load may apply a removal, which unloads the replica again.
	if replica = e.Load(key); replica != nil && !replica.isUnloaded {
		replica.sweepShareEndsAt = e.getTime() + sweepShareLifetime
		e.sweepLoadCount++
	}
	return replica, false
}

func (r *Replica) releaseSweepShare() {
	if r.sweepShareEndsAt != 0 {
		r.sweepShareEndsAt = 0
		r.engine.sweepLoadCount--
	}
}
