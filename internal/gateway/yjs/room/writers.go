package room

import (
	"sync/atomic"
	"time"
)

// UnstoredUpdateAge is the time without progress after which the updates of an open connection delay the removal of its
// node. Ordinary typing must not, or a node with many writers could never be removed.
const UnstoredUpdateAge = time.Second

// processStart is the origin of the monotonic times in an updateWait.
var processStart = time.Now()

// updateWait measures how long unstored updates have made no progress. It is safe for concurrent use.
type updateWait struct {
	// startedAt is 0 while no update waits.
	startedAt atomic.Int64
}

func (w *updateWait) restart() { w.startedAt.Store(int64(time.Since(processStart))) }

func (w *updateWait) stop() { w.startedAt.Store(0) }

func (w *updateWait) hasStartedBefore(limit time.Duration) bool {
	startedAt := time.Duration(w.startedAt.Load())
	return startedAt != 0 && startedAt < limit
}

func (h *Handler) addWriter(c *connection) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.writers[c] = struct{}{}
}

func (h *Handler) removeWriter(c *connection) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.writers, c)
}

func (h *Handler) countWriters() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.writers)
}

// CountUnstoredConnections counts the entries of the queue, and the open connections whose updates have waited
// for UnstoredUpdateAge. It waits for no room.
func (h *Handler) CountUnstoredConnections() (count int) {
	limit := time.Since(processStart) - UnstoredUpdateAge
	h.mutex.Lock()
	for c := range h.writers {
		if c.heldWait.hasStartedBefore(limit) || c.appendWait.hasStartedBefore(limit) {
			count++
		}
	}
	h.mutex.Unlock()
	// A connection adds its entry before it leaves writers, so this order misses none.
	return count + h.config.Queue.CountEntries()
}
