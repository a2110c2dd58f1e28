package room

import (
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
	"github.com/bivane/fabric/internal/host/admission"
)

// Loaded rooms may grow although the budget has no room, so that typing continues on a node that refuses opens, or
// that is compacting a large document. Each may grow by minUnadmittedBytes, and by up to maxUnadmittedBytes while
// all together have grown by less than 1/unadmittedDivisor of the budget.
const (
	minUnadmittedBytes = 16 << 10
	maxUnadmittedBytes = 4 << 20
	unadmittedDivisor  = 16
)

// compactionWaitTimeout leaves an open time to be refused within service.RequestTimeout.
const compactionWaitTimeout = 4 * time.Second

// reservePages reserves the memory for decoding the pages of batch and encoding the result, and waits for it while
// background work holds memory. A writer that reconnects meets the compaction that its own departure has started.
func (r *room) reservePages(batch *events) *protocol.Error {
	gate, cost := r.handler.config.Gate, r.getCost()
	worker := gate.NewWorker(admission.Read)
	for _, page := range batch.pages {
		cost = cost.Add(compaction.MeasurePage(page, worker))
	}
	for deadline := time.Now().Add(compactionWaitTimeout); ; time.Sleep(retryDelay) {
		isCompacting := gate.GetReservedBytes(admission.Background) > 0
		failure := r.tryResize(cost.GetPeakBytes())
		if failure == nil || !isCompacting && gate.GetReservedBytes(admission.Background) == 0 || time.Now().After(deadline) {
			return failure
		}
	}
}

func (r *room) getCost() yjs.Cost {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.merged.Content.GetCost()
}

// tryResize admits a node's only large room without headroom. Its pages are in memory already, and the
// cache that holds them too has used up the minimum of the class Read.
func (r *room) tryResize(sizeBytes int) *protocol.Error {
	gate, previousBytes := r.handler.config.Gate, r.memory.GetSizeBytes()
	if failure := r.memory.TryResize(sizeBytes); failure != nil {
		isAlone := int(r.handler.roomBytes.Load())-previousBytes < maxUnadmittedBytes
		if !isAlone || gate.GetFreeBytes(admission.Read) < maxUnadmittedBytes || sizeBytes-previousBytes > gate.GetMaxBytes() {
			return failure
		}
		r.memory.Resize(sizeBytes)
	}
	r.handler.roomBytes.Add(int64(sizeBytes - previousBytes))
	r.setUnadmittedBytes(0)
	return nil
}

func (r *room) setUnadmittedBytes(sizeBytes int) {
	r.handler.unadmittedBytes.Add(int64(sizeBytes - r.unadmittedBytes))
	r.unadmittedBytes = sizeBytes
}

// chargeMemory updates the room's share of the budget, and fails if it has grown beyond the budget.
func (r *room) chargeMemory(isLoaded bool) *protocol.Error {
	sizeBytes := r.merged.Content.MemoryBytes()
	addedBytes := sizeBytes - r.memory.GetSizeBytes()
	if addedBytes > 0 && (!isLoaded || r.unadmittedBytes+addedBytes > minUnadmittedBytes) {
		if failure := r.tryResize(sizeBytes); failure == nil || !isLoaded || !r.mayGrowUnadmitted(addedBytes) {
			return failure
		}
	}
	r.resizeMemory(sizeBytes)
	return nil
}

func (r *room) mayGrowUnadmitted(addedBytes int) bool {
	return r.unadmittedBytes+addedBytes <= maxUnadmittedBytes &&
		int(r.handler.unadmittedBytes.Load())+addedBytes <= r.handler.config.Gate.GetCapacityBytes()/unadmittedDivisor
}

// resizeMemory does not ask the budget.
func (r *room) resizeMemory(sizeBytes int) {
	addedBytes := sizeBytes - r.memory.GetSizeBytes()
	r.memory.Resize(sizeBytes)
	r.handler.roomBytes.Add(int64(addedBytes))
	r.setUnadmittedBytes(max(0, r.unadmittedBytes+addedBytes))
}

// reserveEncoding counts the memory of an encoding of the document, which a member cannot do without, until release. It requires room.mutex.
func (r *room) reserveEncoding() (release func()) {
	memory := r.handler.config.Gate.NewReservation(admission.Read)
	memory.Resize(r.merged.Content.GetCost().GetEncodingBytes())
	return memory.Release
}

// abandonLoad frees a merge that no member has received. A writer's connection keeps the room for
// up to firstInputTimeout, and then during the retries of its appender. It requires room.mutex.
func (r *room) abandonLoad() {
	if merged := &r.merged; !r.hadCurrentMember {
		merged.Content, merged.Seq, merged.StoredBytes = yjs.Document{Yield: merged.Content.Yield, KeepsDeleted: merged.Content.KeepsDeleted}, 0, 0
	}
}
