package room

import (
	"time"

	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// reloadSlotCount small rooms load again at once. A room is small up to 1/smallReloadShare of the memory budget.
	reloadSlotCount  = 4
	smallReloadShare = 32
	// reloadTimeout is how long one room that loads again delays the next.
	reloadTimeout = 5 * time.Second
)

// reload replaces a room that has failed for memory. Reloads start in the order of their requests, because
// together they would exhaust the budget again. Handler.mutex guards the fields until started is closed.
type reload struct {
	// room has one reference for each of the waiterCount requests. It is nil if Shutdown has ended the wait.
	room        *room
	waiterCount int
	started     chan struct{}
	// mayExceedBudget is set only if slotCount is reloadSlotCount, so it applies to one room at a time.
	mayExceedBudget bool
	slotCount       int64
}

// requestReload queues the document of failed. isRepeated is set if an earlier reload has failed too, and isOverdue
// if the caller has waited for Limits.RetryTimeout. The caller must release the room of the result.
func (h *Handler) requestReload(failed *room, isRepeated, isOverdue bool) *reload {
	return h.queueReload(failed.documentID, failed.abandonedBytes.Load(), isRepeated, isOverdue)
}

// queueReload is requestReload for a caller that has not kept the failed room.
func (h *Handler) queueReload(documentID string, abandonedBytes int64, isRepeated, isOverdue bool) *reload {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if open := h.rooms[documentID]; open != nil && open.failure.Load() == nil && open.isLoaded.Load() {
		immediate := &reload{room: h.acquireRoomLocked(documentID), started: make(chan struct{})}
		close(immediate.started)
		return immediate
	}
	queued := h.reloads[documentID]
	if queued == nil {
		queued = &reload{started: make(chan struct{}), slotCount: 1}
		if isRepeated || abandonedBytes > int64(h.config.Gate.GetCapacityBytes()/smallReloadShare) {
			queued.slotCount = reloadSlotCount
		}
		h.reloads[documentID] = queued
		go h.runReload(documentID, queued)
	}
	queued.waiterCount++
	queued.mayExceedBudget = queued.mayExceedBudget || isRepeated && isOverdue && queued.slotCount == reloadSlotCount
	return queued
}

func (h *Handler) runReload(documentID string, queued *reload) {
	hasSlots := h.reloadSlots.Acquire(h.ctx, queued.slotCount) == nil
	h.mutex.Lock()
	delete(h.reloads, documentID)
	if hasSlots {
		queued.room = h.acquireRoomLocked(documentID)
		queued.room.referenceCount += queued.waiterCount - 1
		if queued.slotCount == reloadSlotCount {
			h.exclusiveReload = queued
		}
	}
	h.mutex.Unlock()
	close(queued.started)
	if !hasSlots {
		return
	}
	defer h.reloadSlots.Release(queued.slotCount)
	if queued.mayExceedBudget {
		queued.room.waitForRelease(overloadTimeoutFactor*h.config.Limits.RetryTimeout, reloadTimeout)
	} else {
		queued.room.waitForRelease(reloadTimeout, retryDelay)
	}
	h.mutex.Lock()
	h.exclusiveReload = nil
	h.mutex.Unlock()
	queued.room.inbox.updateEvents(func(*events) {}) // A room that is still in use must now fit into the budget.
}

// admitReload reports whether r may have sizeBytes, which the budget has refused, because it is the only
// room that reloads. It then needs no headroom. It requires room.mutex.
func (r *room) admitReload(sizeBytes int) bool {
	h := r.handler
	h.mutex.Lock()
	exclusive := h.exclusiveReload
	h.mutex.Unlock()
	switch {
	case exclusive == nil || exclusive.room != r:
		return false
	case !exclusive.mayExceedBudget:
		return sizeBytes-r.memory.GetSizeBytes() <= h.config.Gate.GetFreeBytes(admission.Read)
	}
	r.exceedsCapacity.Store(!r.hasReachedHead() && sizeBytes > h.config.Gate.GetCapacityBytes())
	return !r.exceedsCapacity.Load()
}

// waitForRelease waits up to loadTimeout for the end of the load, and after a successful one up to releaseTimeout.
func (r *room) waitForRelease(loadTimeout, releaseTimeout time.Duration) {
	select {
	case <-r.loadEnded:
	case <-r.released:
	case <-time.After(loadTimeout):
	}
	if r.isLoaded.Load() {
		select {
		case <-r.released:
		case <-time.After(releaseTimeout):
		}
	}
}
