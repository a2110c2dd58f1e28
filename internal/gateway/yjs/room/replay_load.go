package room

import (
	"time"

	"github.com/bivane/fabric/client/protocol"
)

// exclusiveFailureCount loads of a document have failed once it has failed as the only reload.
const exclusiveFailureCount = 3

// replayLoad describes the consecutive loads of a record's document that have failed for memory.
type replayLoad struct {
	failureCount  int
	firstFailedAt time.Time
	// abandonedBytes and exceedsCapacity are the maxima of those fields of the failed rooms.
	abandonedBytes  int64
	exceedsCapacity bool
}

func (l *replayLoad) recordResult(r *room) {
	switch {
	case r.failure.Load().GetCode() == protocol.CodeOverloaded:
		if l.failureCount++; l.failureCount == 1 {
			l.firstFailedAt = time.Now()
		}
		l.abandonedBytes = max(l.abandonedBytes, r.abandonedBytes.Load())
		l.exceedsCapacity = l.exceedsCapacity || r.exceedsCapacity.Load()
	case r.isLoadedWithoutHeadroom():
		l.exceedsCapacity = false
	case r.isLoaded.Load():
		*l = replayLoad{}
	}
}

// acquireRoom uses the reload queue after a failure for memory. It returns nil at Shutdown.
func (p *replayer) acquireRoom(documentID string, load replayLoad) *room {
	h := p.handler
	if load.failureCount == 0 {
		return h.acquireRoom(documentID)
	}
	isOverdue := p.isRetention && !load.exceedsCapacity && time.Since(load.firstFailedAt) >= h.config.Limits.RetryTimeout
	queued := h.queueReload(documentID, load.abandonedBytes, load.failureCount > 1, isOverdue)
	if <-queued.started; queued.room != nil {
		select {
		case <-queued.room.loadEnded:
		case <-time.After(h.config.Limits.RetryTimeout):
		case <-h.ctx.Done():
		}
	}
	return queued.room
}
