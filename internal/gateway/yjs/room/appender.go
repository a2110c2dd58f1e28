package room

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	retryDelay = 100 * time.Millisecond
	// maxMergeBytes bounds the queued updates that are merged into one edit.
	maxMergeBytes = largeInputBytes
)

// pendingEdit is an unacknowledged edit.
type pendingEdit struct {
	data []byte
	// acquiredSizes has the argument of socket.Conn.Acquire for each update in data.
	acquiredSizes []int
	// knownSeq is wire.Append.KnownSeq. It never changes once it is above 0.
	knownSeq uint64
	// response receives the result of the last attempt.
	response chan *wire.Response
}

// appender stores one connection's updates, in order and exactly once.
type appender struct {
	connection *connection
	// clientID changes after a refusal.
	clientID atomic.Pointer[string]
	// firstClientID may have edits that reach the room only after such a change.
	firstClientID string
	flags         uint32
	worker        sync.WaitGroup
	// hasDiscarded is set once enqueueEdits has discarded an edit, which a later one would overtake. sequencer.mutex guards it.
	hasDiscarded bool
	// isAdmissionOverdue is set once admitEditAfterClose has waited in vain. sequencer.mutex guards it.
	isAdmissionOverdue bool
	// deferred has the edits that wait for enqueueDeferred, and deferredMemory covers them. sequencer.mutex guards both.
	deferred       [][]byte
	deferredMemory *capacity.Reservation

	// The goroutine of runWorker owns these fields. sent[0] has firstClientSeq.
	firstClientSeq uint64
	sent           []*pendingEdit
	// inheritedHistoryID is author.historyID until the first edit is sent.
	inheritedHistoryID uint64
	// failingSince is zero unless the last result was an error.
	failingSince time.Time
	// isDocumentFull is set if the worker has failed with document_too_large.
	isDocumentFull bool

	mutex                  sync.Mutex
	queue                  [][]byte
	isFinishing, hasFailed bool
	// historyID is the first history that recordHistory has received, or 0. isHistoryChanged is set after a second one.
	historyID        uint64
	isHistoryChanged bool
	// interruptedEdits and the later unqueuedEdits were discarded by Shutdown. hasLostEdits is set if others were
	// discarded earlier, which they must not overtake.
	interruptedEdits, unqueuedEdits [][]byte
	hasLostEdits                    bool
	// signal wakes the worker. Both exist only while edits are unacknowledged.
	signal chan struct{}
}

func newAppender(c *connection, flags uint32) *appender {
	identity := c.handler.acquireAuthor(c.getAuthorKey())
	a := &appender{
		connection: c, flags: flags, firstClientID: identity.clientID, firstClientSeq: identity.nextClientSeq, inheritedHistoryID: identity.historyID,
	}
	a.clientID.Store(&identity.clientID)
	return a
}

func (c *connection) getAuthorKey() authorKey { return authorKey{c.room.documentID, c.subject} }

// recordHistory takes a history whose content the connection's edits may depend on, or 0. A restore or a revival
// may lose that content, so no other history may store them. The session's own history does not ensure
// this: the session may never open, or open with another history than the room has.
func (a *appender) recordHistory(historyID uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case historyID == 0 || historyID == a.historyID:
	case a.historyID == 0:
		a.historyID = historyID
		a.connection.session.RequireHistory(historyID)
	default:
		a.isHistoryChanged = true
	}
}

// checkHistory fails if the connection's edits may depend on two histories.
func (a *appender) checkHistory() *wire.Error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isHistoryChanged {
		return wire.NewHistoryChange(a.historyID)
	}
	return nil
}

// enqueueEdits waits while the connection has too many unacknowledged bytes, or the node admits no edits.
// The protocol has no refusal, and the room's keepalives continue. It discards edits only if the connection
// is closed. releasedBytes is the part of the memory budget that the caller had reserved for edits until now.
func (a *appender) enqueueEdits(releasedBytes int, edits ...[]byte) {
	c := a.connection
	c.socket.RecordClass(admission.Edit)
	remainingBytes := sumLengths(edits)
	for _, data := range edits {
		releasedBytes -= len(data) + capacity.OperationBytes
		switch {
		case a.hasDiscarded:
		case len(a.deferred) == 0 && a.admitEdit(c.socket.InputContext(), len(data)):
			a.hasDiscarded = !a.enqueueAdmitted(data)
		case len(a.deferred) > 0 || c.socket.Context().Err() == nil:
			a.deferEdit(data)
		default:
			a.hasDiscarded = !a.admitEditAfterClose(len(data), remainingBytes, releasedBytes >= 0) || !a.enqueueAdmitted(data)
		}
		if a.hasDiscarded {
			a.recordDiscarded(&a.unqueuedEdits, data)
		}
		remainingBytes -= len(data)
	}
}

// deferEdit lets the reader continue before a shutdown closes the connection, until the memory budget is full.
func (a *appender) deferEdit(data []byte) {
	h := a.connection.handler
	if a.deferredMemory == nil {
		a.deferredMemory = h.newExcessReservation()
	}
	a.deferred = append(a.deferred, data)
	a.deferredMemory.Resize(a.deferredMemory.GetSizeBytes() + computeHeldBytes(data))
	addedBytes := a.deferredMemory.GetSizeBytes() - computeHeldBytes(a.deferred[0])
	if addedBytes > maxSmallHeldBytes && h.config.Gate.GetFreeBytes(admission.Edit) < 0 {
		a.connection.closeWithError(capacity.ErrNoMemory)
	}
}

// enqueueDeferred requires that the connection is closed.
func (a *appender) enqueueDeferred() {
	edits := a.deferred
	a.deferred = nil
	a.deferredMemory.Release()
	a.enqueueEdits(0, edits...)
}

func sumLengths(updates [][]byte) (sizeBytes int) {
	for _, data := range updates {
		sizeBytes += len(data)
	}
	return sizeBytes
}

// admitEdit returns false if ctx ends first. Otherwise releaseUpdate must follow.
func (a *appender) admitEdit(ctx context.Context, sizeBytes int) bool {
	c := a.connection
	if c.socket.AcquireWithContext(ctx, sizeBytes) != nil {
		return false
	}
	if c.handler.config.Gate.WaitToAdmitEdit(ctx, sizeBytes) != nil {
		c.socket.Release(sizeBytes)
		return false
	}
	return true
}

// admitEditAfterClose returns false only at Shutdown. Meanwhile it reserves the waitingBytes of this edit and the later
// ones. They are in memory already, so they need no admission after Limits.RetryTimeout. If the memory budget has no
// room for waitingBytes, an edit that wasReserved takes its memory back without waiting.
func (a *appender) admitEditAfterClose(sizeBytes, waitingBytes int, wasReserved bool) bool {
	c, h := a.connection, a.connection.handler
	memory, excess := h.config.Gate.NewReservation(admission.Edit), h.newExcessReservation()
	defer memory.Release()
	defer excess.Release()
	needsAdmission := !a.isAdmissionOverdue
	switch waitingBytes += capacity.OperationBytes; {
	case memory.TryResize(waitingBytes) == nil:
	case wasReserved:
		memory.Resize(waitingBytes)
		needsAdmission = false
	default:
		excess.Resize(waitingBytes)
	}
	if c.socket.AcquireWithContext(h.ctx, sizeBytes) != nil {
		return false
	}
	if needsAdmission {
		ctx, cancel := context.WithTimeout(h.ctx, h.config.Limits.RetryTimeout)
		defer cancel()
		if h.config.Gate.WaitToAdmitEdit(ctx, sizeBytes) == nil {
			return true
		}
		a.isAdmissionOverdue = true
	}
	h.config.Gate.ReserveEdit(sizeBytes)
	return true
}

// newExcessReservation is for the received updates of a closed connection that do not fit into the memory budget.
// A connection reads no message after the first such one, and Hub.Upgrade admits no connection while they keep
// the budget full, which bounds their total. The class Read leaves typing the minimum of the class Edit.
func (h *Handler) newExcessReservation() *capacity.Reservation {
	return h.config.Gate.NewReservation(admission.Read)
}

func (a *appender) enqueueAdmitted(data []byte) (isQueued bool) {
	c := a.connection
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.hasFailed {
		a.releaseUpdate(len(data))
		return false
	}
	a.queue = append(a.queue, data)
	if a.signal != nil {
		notifyReceiver(a.signal)
		return true
	}
	a.signal = make(chan struct{}, 1)
	a.worker.Add(1)
	c.room.appendingCount.Add(1)
	c.handler.config.Gate.Tasks.Add(a.runWorker)
	return true
}

// stopIfIdle reports whether the worker must exit.
func (a *appender) stopIfIdle() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.queue) == 0 {
		a.signal, a.queue, a.sent = nil, nil, nil
	}
	return a.signal == nil
}

// waitUntilFinished waits until every edit is stored or has failed.
func (a *appender) waitUntilFinished() {
	a.mutex.Lock()
	a.isFinishing = true
	a.mutex.Unlock()
	a.worker.Wait()
	a.mutex.Lock()
	historyID := cmp.Or(a.inheritedHistoryID, a.historyID)
	a.mutex.Unlock()
	if !a.hasFailed {
		a.connection.handler.releaseAuthor(a.connection.getAuthorKey(), author{*a.clientID.Load(), a.firstClientSeq, historyID})
	}
}

// checkInheritedAuthor abandons a client ID of another history, because a revival or a restore may have lost its last edits.
func (a *appender) checkInheritedAuthor() {
	if a.inheritedHistoryID != 0 && a.inheritedHistoryID != a.connection.room.inbox.historyID.Load() {
		a.renewAuthor()
	}
	a.inheritedHistoryID = 0
}

func (a *appender) runWorker() {
	defer a.worker.Done()
	defer a.connection.room.appendingCount.Add(-1)
	a.checkInheritedAuthor()
	for {
		a.sendQueue()
		var response chan *wire.Response
		if len(a.sent) > 0 {
			response = a.sent[0].response
		} else if a.stopIfIdle() {
			return
		}
		select {
		case <-a.signal:
		case result := <-response:
			for _, ack := range result.Acks {
				a.recordHistory(ack.HistoryId)
			}
			if failure := a.handleResult(problem.FromWire(result.Error)); failure != nil {
				a.isDocumentFull = failure.Code == protocol.CodeDocumentTooLarge
				a.connection.closeWithError(failure)
				a.discardEdits()
				return
			}
		case <-a.connection.handler.ctx.Done():
			a.discardEdits()
			return
		}
	}
}

// sendQueue sends edits until the client's window is full or the queue is empty.
func (a *appender) sendQueue() {
	for len(a.sent) < service.ClientWindowSize {
		updates := a.takeUpdates(service.ClientWindowSize - len(a.sent))
		if len(updates) == 0 {
			return
		}
		edit := &pendingEdit{data: yjs.MergeValidUpdates(updates)}
		for _, update := range updates {
			edit.acquiredSizes = append(edit.acquiredSizes, len(update))
		}
		a.sent = append(a.sent, edit)
		a.sendEdit(len(a.sent) - 1)
	}
}

// takeUpdates removes the updates of the next edit: one, unless the queue exceeds the freeCount
// edits that the window allows. Merging then removes the limit of one window per round trip.
func (a *appender) takeUpdates(freeCount int) (updates [][]byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	count, byteCount := 0, 0
	for _, data := range a.queue {
		byteCount += len(data)
		if count > 0 && (len(a.queue) <= freeCount || byteCount > maxMergeBytes) {
			break
		}
		count++
	}
	updates = slices.Clone(a.queue[:count])
	clear(a.queue[:count])
	a.queue = a.queue[count:]
	return updates
}

func (a *appender) sendEdit(index int) {
	edit := a.sent[index]
	edit.knownSeq = cmp.Or(edit.knownSeq, a.connection.room.inbox.knownSeq.Load())
	request := &wire.Append{Edits: [][]byte{edit.data}, KnownSeq: new(edit.knownSeq), IsFirstUnacknowledged: index == 0}
	edit.response = a.sendAppend(request, a.firstClientSeq+uint64(index))
}

func (a *appender) sendAppend(request *wire.Append, clientSeq uint64) chan *wire.Response {
	response := make(chan *wire.Response, 1)
	a.recordHistory(a.connection.room.inbox.historyID.Load())
	if failure := a.checkHistory(); failure != nil {
		response <- &wire.Response{Error: failure}
		return response
	}
	if size := len(request.Edits[0]); size > service.MaxDocumentBytes {
		// No frame between nodes holds this edit, but it may fit once it is compacted.
		response <- wire.NewFailure(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE, "the edit has %d bytes", size)
		return response
	}
	request.ClientId, request.FirstClientSeq, request.Flags = *a.clientID.Load(), clientSeq, a.flags
	a.connection.session.Append(request, func(result *wire.Response) { response <- result })
	return response
}

// handleResult processes the result of the first sent edit. It returns an error if the appender must stop.
func (a *appender) handleResult(failure *protocol.Error) *protocol.Error {
	if failure == nil {
		a.acknowledgeEdits(1)
		return nil
	}
	if failure.Code == protocol.CodeDocumentTooLarge {
		return a.storeOverflow()
	}
	if a.failingSince.IsZero() {
		a.failingSince = time.Now()
	}
	if failure.Code == protocol.CodeSiteIsolated {
		a.connection.closeWithError(failure)
	}
	if !failure.Retryable || time.Since(a.failingSince) > a.connection.handler.config.Limits.RetryTimeout || !a.resendEdits(getRetryDelay(failure)) {
		return failure
	}
	return nil
}

func getRetryDelay(failure *protocol.Error) time.Duration {
	if failure.Code == protocol.CodeOverloaded {
		return time.Duration(failure.RetryAfterMs) * time.Millisecond
	}
	return retryDelay
}

func (a *appender) acknowledgeEdits(count int) {
	for _, edit := range a.sent[:count] {
		a.releaseEdit(edit)
		a.failingSince = time.Time{}
	}
	clear(a.sent[:count])
	a.sent = a.sent[count:]
	a.firstClientSeq += uint64(count)
}

// resendEdits waits for the results of the later edits, and then sends all that may not be stored again.
func (a *appender) resendEdits(delay time.Duration) bool {
	storedCount := 0
	for index := 1; index < len(a.sent); index++ {
		select {
		case response := <-a.sent[index].response:
			if response.Error == nil {
				storedCount = index + 1 // A client's edits are stored in order.
			}
		case <-a.connection.handler.ctx.Done():
			return false
		}
	}
	a.acknowledgeEdits(storedCount)
	time.Sleep(delay)
	for index := range a.sent {
		a.sendEdit(index)
	}
	return true
}

func (a *appender) releaseEdit(edit *pendingEdit) {
	for _, size := range edit.acquiredSizes {
		a.releaseUpdate(size)
	}
}

func (a *appender) releaseUpdate(sizeBytes int) {
	a.connection.socket.Release(sizeBytes)
	a.connection.handler.config.Gate.ReleaseEdit(sizeBytes)
}

// takeAllEdits removes the sent and the queued edits, which lets the connection's reader continue.
func (a *appender) takeAllEdits() (edits [][]byte, isFinishing bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, edit := range a.sent {
		a.releaseEdit(edit)
		edits = append(edits, edit.data)
	}
	for _, data := range a.queue {
		a.releaseUpdate(len(data))
	}
	edits = append(edits, a.queue...)
	a.sent, a.queue = nil, nil
	return edits, a.isFinishing
}

func (a *appender) discardEdits() {
	a.mutex.Lock()
	a.hasFailed = true
	a.mutex.Unlock()
	edits, _ := a.takeAllEdits()
	a.recordDiscarded(&a.interruptedEdits, edits...)
}
