package room

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	retryDelay = 100 * time.Millisecond
	// maxMergeBytes bounds the queued updates that are merged into one edit.
	maxMergeBytes = compaction.LargeInputBytes
)

// pendingEdit is an unacknowledged edit.
type pendingEdit struct {
	data []byte
	// acquiredSizes has the argument of socket.Conn.Acquire for each update that is merged in data.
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

	// The goroutine of runWorker owns these fields. sent[0] has firstClientSeq.
	firstClientSeq uint64
	sent           []*pendingEdit
	// inheritedHistoryID is author.historyID until the first edit is sent.
	inheritedHistoryID uint64
	// failingSince is zero unless the last result was an error.
	failingSince time.Time

	mutex sync.Mutex
	// updates has every unacknowledged one, oldest first. The worker has taken the first takenCount. Those up to
	// admittedCount wait for it, and have their share of the connection's window and of the memory budget.
	updates                   [][]byte
	takenCount, admittedCount int
	// storedCount is the number of updates that have left updates.
	storedCount uint64
	// unadmitted covers the rest, which only the node's queue can store. It is nil while there is none.
	unadmitted *capacity.Reservation
	// failure is the error for which the worker has given up, or nil.
	failure *protocol.Error
	// isFinishing is set after the connection's last message.
	isFinishing bool
	// historyID is the first history that recordHistory has received, or 0. isHistoryChanged is set after a second one.
	historyID        uint64
	isHistoryChanged bool
	// signal wakes the worker, which closes stopped when it exits. Both are nil while no worker runs.
	signal, stopped chan struct{}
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

// enqueueEdits waits while the connection has too many unacknowledged bytes, or the node admits no edits. The
// protocol has no refusal, and the room's keepalives continue. It waits no longer once the connection is ending.
// It requires sequencer.mutex.
func (a *appender) enqueueEdits(edits ...[]byte) {
	c := a.connection
	c.socket.RecordClass(admission.Edit)
	for _, data := range edits {
		a.addUpdate(data, a.acceptsUpdates() && a.admitEdit(c.socket.InputContext(), len(data)))
	}
}

// acceptsUpdates is false once an update has been left out, which a later one would overtake.
func (a *appender) acceptsUpdates() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.failure == nil && a.unadmitted == nil
}

// getEndPosition returns the storedCount at which every update that the appender has received is stored.
func (a *appender) getEndPosition() uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.storedCount + uint64(len(a.updates))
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
	if gate := c.handler.config.Gate; gate.WaitForTenant(ctx, math.MaxInt64, c.tenant, admission.Edit) != nil || gate.WaitToAdmitEdit(ctx, sizeBytes) != nil {
		c.socket.Release(sizeBytes)
		return false
	}
	return true
}

func (a *appender) addUpdate(data []byte, isAdmitted bool) {
	c, gate := a.connection, a.connection.handler.config.Gate
	a.mutex.Lock()
	defer a.mutex.Unlock()
	c.handler.config.Queue.CountUnwritten(computeHeldBytes(data))
	if a.updates = append(a.updates, data); len(a.updates) == 1 {
		c.appendWait.restart()
	}
	if isAdmitted && a.failure == nil {
		a.admittedCount++
		a.wakeWorker()
		return
	}
	if isAdmitted {
		a.releaseUpdate(len(data))
	}
	if a.unadmitted == nil {
		a.unadmitted = c.handler.newExcessReservation()
	}
	// The reader of an ending connection continues, until the memory budget is full.
	previousBytes := a.unadmitted.GetSizeBytes()
	a.unadmitted.Resize(previousBytes + computeHeldBytes(data))
	if previousBytes > maxSmallHeldBytes && gate.GetFreeBytes(admission.Edit) < 0 {
		c.closeWithError(capacity.ErrNoMemory)
	}
}

// newExcessReservation is for the received updates of an ending connection that do not fit into the memory budget.
// Hub.Upgrade admits no connection while they keep the budget full, which bounds their total. The class Read leaves
// typing the minimum of the class Edit.
func (h *Handler) newExcessReservation() *capacity.Reservation {
	return h.config.Gate.NewReservation(admission.Read)
}

// wakeWorker requires a.mutex.
func (a *appender) wakeWorker() {
	if a.signal != nil {
		notifyReceiver(a.signal)
		return
	}
	a.signal, a.stopped = make(chan struct{}, 1), make(chan struct{})
	a.connection.room.appendingCount.Add(1)
	a.connection.handler.config.Gate.Tasks.Add(a.runWorker)
}

// stopIfIdle reports whether the worker must exit. It requires that no edit is in flight.
func (a *appender) stopIfIdle() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.takenCount < a.admittedCount {
		return false
	}
	if len(a.updates) == 0 {
		a.updates = nil
	}
	close(a.stopped)
	a.signal, a.stopped, a.sent = nil, nil, nil
	a.connection.room.appendingCount.Add(-1)
	return true
}

// waitForWorker returns when every admitted update is stored, the worker has given up, or ctx has ended.
func (a *appender) waitForWorker(ctx context.Context) {
	a.mutex.Lock()
	stopped := a.stopped
	a.mutex.Unlock()
	if stopped != nil {
		select {
		case <-stopped:
		case <-ctx.Done():
		}
	}
}

// finishInput follows the last enqueueEdits. It returns the unacknowledged updates, whose memory the caller must
// account for, and the history that they depend on. The worker continues with those that are admitted.
func (a *appender) finishInput() (updates [][]byte, historyID uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isFinishing = true
	a.unadmitted.Release()
	a.connection.handler.config.Queue.CountUnwritten(-computeHeldBytes(a.updates...))
	updates, a.updates = a.updates, slices.Clone(a.updates[:a.admittedCount])
	return updates, a.historyID
}

// isStored follows finishInput, and reports whether every update has its ack.
func (a *appender) isStored() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.updates) == 0 && a.unadmitted == nil
}

// finish waits for the worker. It reports whether every update is stored, and why the worker has given up.
func (a *appender) finish() (isStored bool, failure *protocol.Error) {
	a.waitForWorker(context.Background())
	isStored = a.isStored()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.failure == nil {
		identity := author{*a.clientID.Load(), a.firstClientSeq, cmp.Or(a.inheritedHistoryID, a.historyID)}
		a.connection.handler.releaseAuthor(a.connection.getAuthorKey(), identity)
	}
	a.updates = nil
	return isStored, a.failure
}

// checkInheritedAuthor abandons a client ID of another history, because a revival or a restore may have lost its last edits.
func (a *appender) checkInheritedAuthor() {
	if a.inheritedHistoryID != 0 && a.inheritedHistoryID != a.connection.room.inbox.historyID.Load() {
		a.renewAuthor()
	}
	a.inheritedHistoryID = 0
}

func (a *appender) runWorker() {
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
				a.giveUp(failure)
			}
		case <-a.connection.handler.ctx.Done():
			a.giveUp(errShuttingDown)
		}
	}
}

// giveUp leaves the unacknowledged updates to the node's queue, and closes the connection.
func (a *appender) giveUp(failure *protocol.Error) {
	c := a.connection
	if c.handler.ctx.Err() != nil {
		failure = errShuttingDown
	}
	a.mutex.Lock()
	a.failure = failure
	a.mutex.Unlock()
	a.takeAllUpdates()
	if failure.Retryable {
		c.socket.DrainInput() // The client may have left while its messages waited behind the window.
	}
	c.closeWithError(failure)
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
	queue, count, byteCount := a.updates[a.takenCount:a.admittedCount], 0, 0
	for _, data := range queue {
		byteCount += len(data)
		if count > 0 && (len(queue) <= freeCount || byteCount > maxMergeBytes) {
			break
		}
		count++
	}
	a.takenCount += count
	return queue[:count]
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
		a.dropUpdates(len(edit.acquiredSizes))
		a.failingSince = time.Time{}
	}
	clear(a.sent[:count])
	a.sent = a.sent[count:]
	a.firstClientSeq += uint64(count)
}

// dropUpdates forgets the first count updates, which are stored.
func (a *appender) dropUpdates(count int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isFinishing {
		a.connection.handler.config.Queue.CountUnwritten(-computeHeldBytes(a.updates[:count]...))
	}
	clear(a.updates[:count])
	a.updates, a.takenCount, a.admittedCount = a.updates[count:], a.takenCount-count, a.admittedCount-count
	a.storedCount += uint64(count)
	a.connection.socket.HandleStored(a.storedCount)
	if len(a.updates) == 0 {
		a.connection.appendWait.stop()
	} else {
		a.connection.appendWait.restart()
	}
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

// takeAllUpdates forgets the edits in flight, and returns every admitted update. They lose their share of the
// window, which lets the connection's reader continue.
func (a *appender) takeAllUpdates() (updates [][]byte, isFinishing bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, edit := range a.sent {
		a.releaseEdit(edit)
	}
	for _, data := range a.updates[a.takenCount:a.admittedCount] {
		a.releaseUpdate(len(data))
	}
	a.sent, a.takenCount = nil, a.admittedCount
	return a.updates[:a.takenCount], a.isFinishing
}
