package room

import (
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/host/admission"
)

// maxUnadmittedBytes is the memory by which a loaded room may grow although the budget has no room.
// Typing then continues on a node that refuses opens, or that is compacting a large document.
const maxUnadmittedBytes = 4 << 20

// compactionWaitTimeout leaves an open time to be refused within service.RequestTimeout.
const compactionWaitTimeout = 4 * time.Second

// reservePages reserves addedBytes, and waits for them while background work holds memory. A writer that
// reconnects meets the compaction that its own departure has started.
func (r *room) reservePages(addedBytes int) (isReserved bool) {
	gate, sizeBytes := r.handler.config.Gate, r.memory.GetSizeBytes()+addedBytes
	for deadline := time.Now().Add(compactionWaitTimeout); ; time.Sleep(retryDelay) {
		isCompacting := gate.GetReservedBytes(admission.Background) > 0
		if r.tryResize(sizeBytes) {
			break
		}
		if !isCompacting && gate.GetReservedBytes(admission.Background) == 0 || time.Now().After(deadline) {
			return false
		}
	}
	r.admittedBytes = sizeBytes
	r.handler.roomBytes.Add(int64(addedBytes))
	return true
}

// tryResize admits a node's only large room without headroom. Its pages are in memory already, and the
// cache that holds them too has used up the minimum of the class Read.
func (r *room) tryResize(sizeBytes int) bool {
	otherBytes := int(r.handler.roomBytes.Load()) - r.memory.GetSizeBytes()
	if otherBytes < maxUnadmittedBytes && r.handler.config.Gate.GetFreeBytes(admission.Read) >= maxUnadmittedBytes {
		r.memory.Resize(sizeBytes)
		return true
	}
	return r.memory.TryResize(sizeBytes) == nil
}

// chargeMemory updates the room's share of the budget, and fails if it has grown beyond the budget.
func (r *room) chargeMemory(isAdmitted bool) (failure *protocol.Error) {
	previousBytes, sizeBytes := r.memory.GetSizeBytes(), r.merged.Content.MemoryBytes()
	if isAdmitted && sizeBytes <= r.admittedBytes+maxUnadmittedBytes {
		r.memory.Resize(sizeBytes)
		r.admittedBytes = min(r.admittedBytes, sizeBytes)
	} else if failure = r.memory.TryResize(sizeBytes); failure == nil {
		r.admittedBytes = sizeBytes
	}
	r.handler.roomBytes.Add(int64(r.memory.GetSizeBytes() - previousBytes))
	return failure
}

// abandonLoad frees a merge that no member has received. A writer's connection keeps the room for
// up to firstInputTimeout, and then during the retries of its appender. It requires room.mutex.
func (r *room) abandonLoad() {
	if merged := &r.merged; !r.hadCurrentMember {
		merged.Content, merged.Seq, merged.StoredBytes = yjs.Document{Yield: merged.Content.Yield, KeepsDeleted: merged.Content.KeepsDeleted}, 0, 0
	}
}
