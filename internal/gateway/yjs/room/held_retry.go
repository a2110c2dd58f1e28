package room

import (
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/admission"
)

// overloadTimeoutFactor multiplies the timeout of a load that the fabric keeps refusing with overloaded.
const overloadTimeoutFactor = 10

// shortDependencyTimeout is the wait for a dependency in a room that must be released soon. It covers the
// appends of the other connections that have waited for the same load.
const shortDependencyTimeout = time.Second

// heldRetry waits for the content that the held updates of a closed connection follow. Even a current room
// may lack it, because any node may still be retrying the updates of the client's previous connection.
// Its methods require sequencer.mutex.
type heldRetry struct {
	*sequencer
	handler *Handler
	excess  *capacity.Reservation
	// progressAt is when the load last advanced, to loadedPageCount, or last waited for this node.
	startedAt, progressAt time.Time
	loadedPageCount       int64
	hasReloaded           bool
	// loadedDuration is how long the updates have waited in a loaded room, up to loadedAt. That is zero while none is loaded.
	loadedDuration time.Duration
	loadedAt       time.Time
	// spilled is nil unless the held updates are on disk. They are then in memory only during a check.
	spilled *spilledUpdates
	// checkedRoom had applied checkedPageCount pages before the last check.
	checkedRoom      *room
	checkedPageCount int64
}

// retryHeld returns when no update is held, after a terminal error, at Shutdown, or when hasExpired.
// The result has the held updates if they are on disk, and mayRetryLater.
func (s *sequencer) retryHeld() *spilledUpdates {
	h, now := s.connection.handler, time.Now()
	r := &heldRetry{sequencer: s, handler: h, excess: h.newExcessReservation(), startedAt: now, progressAt: now}
	defer r.excess.Release()
	defer r.releaseReplacement()
	s.timer.Stop()
	s.reserveHeld(r.excess)
	r.repeatChecks()
	if !s.mayRetryLater() {
		r.releaseSpilled()
	}
	return r.spilled
}

func (r *heldRetry) repeatChecks() {
	s, h := r.sequencer, r.handler
	for delay := retryDelay; ; delay = min(2*delay, heldCheckInterval) {
		// Both precede the check, so that it covers a load that ends meanwhile.
		hasExpired, loadEnded := r.hasExpired(), s.room.getLoadSignal()
		if r.checkUpdates() || hasExpired {
			return
		}
		r.reserveOrSpill()
		if s.room.failure.Load() != nil {
			if !r.replaceRoom(delay) {
				return
			}
			continue
		}
		s.room.inbox.updateEvents(func(pending *events) { pending.mayBeCreated = true })
		select {
		case <-loadEnded:
		case <-time.After(delay):
		case <-h.ctx.Done():
			return
		}
	}
}

// checkUpdates is acceptHeldIfComplete. It reads spilled updates only if the room has changed.
func (r *heldRetry) checkUpdates() (isFinished bool) {
	pageCount := r.room.inbox.appliedPageCount.Load()
	if r.spilled == nil {
		r.checkedRoom, r.checkedPageCount = r.room, pageCount
		return r.acceptOrRecordSeq()
	}
	if r.room.failure.Load() != nil || r.checkedRoom == r.room && r.checkedPageCount == r.room.inbox.receivedPageCount.Load() {
		return false
	}
	slots := r.handler.spiller.restoreSlots
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-r.handler.ctx.Done():
		return false
	}
	updates, err := r.spilled.readUpdates()
	if err != nil {
		r.handler.config.Logger.Warn("a spilled y-websocket update is unreadable", "error", err)
		return false
	}
	r.checkedRoom, r.checkedPageCount = r.room, pageCount
	r.holdUpdates(updates...)
	isFinished = r.acceptOrRecordSeq()
	if len(r.held) == r.spilled.updateCount {
		r.clearHeld()
	} else {
		r.releaseSpilled()
	}
	return isFinished
}

// acceptOrRecordSeq is acceptHeldIfComplete, and sets checkedSeq if the check has changed nothing.
func (r *heldRetry) acceptOrRecordSeq() (isFinished bool) {
	seq, heldCount := r.room.getSeq(), len(r.held)
	isFinished = r.acceptHeldIfComplete()
	if r.room.failure.Load() == nil && len(r.held) == heldCount {
		r.checkedSeq = seq
	}
	return isFinished
}

// reserveOrSpill is reserveHeld, but moves the held updates to disk if the node is short of memory. A replayer has its own limit.
func (r *heldRetry) reserveOrSpill() {
	if r.spilled != nil {
		return
	}
	h := r.handler
	r.reserveHeld(r.excess)
	isMemoryShort := r.excess.GetSizeBytes() > 0 || h.config.Gate.GetFreeBytes(admission.Background) < 0
	if !isMemoryShort || r.connection.finishBatch != nil || sumLengths(r.held) < minSpillBytes {
		return
	}
	// After an error the updates stay in memory, which keeps the node from admitting connections.
	if spilled, err := h.spiller.spillUpdates(r.held); err == nil {
		r.spilled = spilled
		r.clearHeld()
		r.excess.Release()
	}
}

func (r *heldRetry) releaseSpilled() {
	if r.spilled != nil {
		r.handler.spiller.releaseUpdates(r.spilled)
		r.spilled = nil
	}
}

// hasExpired reports whether the document has been loaded, or has been unavailable, for retryTimeout.
// The time for which this node delays the load counts as neither, because a dependency may wait for the same load.
func (r *heldRetry) hasExpired() bool {
	if !r.loadedAt.IsZero() {
		r.loadedDuration, r.loadedAt = r.loadedDuration+time.Since(r.loadedAt), time.Time{}
	}
	failure := r.room.failure.Load()
	switch {
	case failure.GetCode() == protocol.CodeOverloaded:
		return r.room.exceedsCapacity.Load() && time.Since(r.startedAt) >= r.retryTimeout
	case failure != nil:
		return time.Since(r.progressAt) >= r.retryTimeout
	case r.room.isLoaded.Load():
		r.loadedAt = time.Now()
		return r.loadedDuration >= r.retryTimeout || r.loadedDuration >= shortDependencyTimeout && r.isRoomOverBudget()
	}
	if r.room.inbox.receivedPageCount.Load() != r.loadedPageCount {
		r.loadedPageCount, r.progressAt = r.room.inbox.appliedPageCount.Load(), time.Now()
	}
	if refusedAt := r.room.inbox.overloadedAt.Load(); refusedAt != nil && time.Since(*refusedAt) < r.retryTimeout {
		return time.Since(r.progressAt) >= overloadTimeoutFactor*r.retryTimeout
	}
	return time.Since(r.progressAt) >= r.retryTimeout
}

// isRoomOverBudget reports whether the reloaded room keeps other documents from loading.
func (r *heldRetry) isRoomOverBudget() bool {
	return r.room.lacksHeadroom.Load() || r.hasReloaded && r.handler.config.Gate.GetFreeBytes(admission.Read) < 0
}

// replaceRoom replaces the failed room after delay. It returns false if the retries must end.
func (r *heldRetry) replaceRoom(delay time.Duration) bool {
	h, failure := r.handler, r.room.failure.Load()
	if !failure.Retryable {
		return false
	}
	select {
	case <-time.After(delay):
	case <-h.ctx.Done():
		return false
	}
	var replacement *room
	if failure.Code != protocol.CodeOverloaded {
		replacement = h.acquireRoom(r.room.documentID)
	} else if replacement = r.waitForReload(); replacement == nil {
		return false
	}
	r.releaseReplacement()
	r.room, r.loadedPageCount = replacement, 0
	return true
}

// waitForReload has no timeout, and returns nil at Shutdown.
func (r *heldRetry) waitForReload() *room {
	queued := r.handler.requestReload(r.room, r.hasReloaded, time.Since(r.startedAt) >= r.handler.config.Limits.RetryTimeout)
	for {
		select {
		case <-queued.started:
			r.hasReloaded, r.progressAt = true, time.Now()
			return queued.room
		case <-time.After(heldCheckInterval):
			r.reserveOrSpill()
		}
	}
}

func (r *heldRetry) releaseReplacement() {
	if r.room != r.connection.room {
		r.handler.releaseRoom(r.room)
	}
}

// getLoadSignal returns loadEnded, or nil if that is closed.
func (r *room) getLoadSignal() <-chan struct{} {
	select {
	case <-r.loadEnded:
		return nil
	default:
		return r.loadEnded
	}
}
