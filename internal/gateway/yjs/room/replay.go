package room

import (
	"cmp"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// The updates that are being replayed take 1/replayShare of the memory budget, up to maxReplayBytes.
	replayShare    = 16
	maxReplayBytes = 32 << 20
	// replayConnectionBytes is charged for each connection, which bounds the number of open rooms.
	replayConnectionBytes = 64 << 10
	// replayTimeoutFactor is the ratio between successive timeouts of a pass. The third one is Limits.RetryTimeout.
	replayTimeoutFactor = 4
	firstPassDivisor    = replayTimeoutFactor * replayTimeoutFactor
)

// replayer stores the updates that an earlier process has saved. Those that exceed limitBytes stay in their file.
type replayer struct {
	handler    *Handler
	limitBytes int64
	// isRetention is set for retained records. Each gets one attempt, whose reload may exceed the memory budget.
	isRetention bool
	// hasProgressed is set when the current pass stores an update.
	hasProgressed atomic.Bool
}

// replay is the state of one record. It belongs to one goroutine at a time, which changes record under Handler.mutex.
type replay struct {
	record FileRecord
	// historyID is the history of the earlier batches, or 0.
	historyID uint64
	// storedHeldCount is the number of updates of the current batch that are known to be stored.
	storedHeldCount int
	// isInvalid is set if the last pass has found content that no later one can store.
	isInvalid bool
	// isUnbatched is set once a full document has refused a batch. A later update may undo it.
	isUnbatched bool
	// checkedSeq is that of the last batch's sequencer.
	checkedSeq uint64
	// isLastAttempt is set if the record must be discarded once it is found to lack a dependency.
	isLastAttempt bool
	load          replayLoad
}

func (r FileRecord) getRemainingBytes() int64 { return r.accepted.sizeBytes + r.held.sizeBytes }

func (r *replay) isFinished() bool { return r.record.getRemainingBytes() == 0 }

// ResumeUpdates continues the retries of an earlier process, and calls done if its passes end before Shutdown does. It does not block.
// It calls onProgress, also after done, when records have finished whose content must leave the file.
func (h *Handler) ResumeUpdates(records []FileRecord, onProgress, done func()) {
	replays := make([]*replay, len(records))
	for index, record := range records {
		replays[index] = &replay{record: record}
	}
	h.mutex.Lock()
	h.replays = replays
	h.mutex.Unlock()
	p := &replayer{handler: h, limitBytes: h.getReplayLimitBytes()}
	go h.reportProgress(len(records), onProgress)
	go func() {
		// The records that have had their retries would delay the others in each pass.
		var interrupted, retained []*replay
		for _, r := range replays {
			if header, err := r.record.readHeader(); err == nil && header.IsRetained {
				retained = append(retained, r)
			} else {
				interrupted = append(interrupted, r)
			}
		}
		h.addRetained(h.newRetainedRecords(retained)...)
		// A held update may depend on any other record, so the passes end only after one with the whole
		// Limits.RetryTimeout has stored nothing. The shorter passes keep the records that must wait
		// from delaying the others for that long.
		for divisor := time.Duration(firstPassDivisor); divisor > 0; {
			if !p.runPass(interrupted, h.config.Limits.RetryTimeout/divisor) {
				divisor /= replayTimeoutFactor
			}
		}
		remaining := h.newRetainedRecords(interrupted)
		h.checkRetained(remaining)
		h.addRetained(remaining...)
		if h.ctx.Err() == nil {
			done()
		}
	}()
}

func (h *Handler) getReplayLimitBytes() int64 {
	return int64(min(h.config.Gate.GetCapacityBytes()/replayShare, maxReplayBytes))
}

func (h *Handler) discardRecord(r *replay) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	r.record = FileRecord{}
}

// runPass lets each unfinished record wait up to timeout for its document, and for the dependencies of a batch.
func (p *replayer) runPass(replays []*replay, timeout time.Duration) (hasProgressed bool) {
	var workers sync.WaitGroup
	memory := semaphore.NewWeighted(p.limitBytes)
	for _, r := range replays {
		sizeBytes := min(r.record.memoryBytes+r.record.header.sizeBytes+replayConnectionBytes, p.limitBytes)
		if r.load.abandonedBytes > largeBatchBytes {
			sizeBytes = p.limitBytes // Its document may fit only while no other one is loading.
		}
		if !r.isFinished() && memory.Acquire(p.handler.ctx, sizeBytes) == nil {
			workers.Go(func() {
				defer memory.Release(sizeBytes)
				err := p.resumeConnection(r, timeout)
				_, isInvalid := errors.AsType[*protocol.Error](err)
				r.isInvalid = isInvalid || errors.Is(err, ErrDamagedFile)
				if err != nil {
					p.handler.config.Logger.Warn("a saved y-websocket update is unreadable", "error", err)
				}
			})
		}
	}
	workers.Wait()
	return p.hasProgressed.Swap(false)
}

// resumeConnection reconnects as the client would. timeout counts only while the node admits clients.
func (p *replayer) resumeConnection(r *replay, timeout time.Duration) error {
	h := p.handler
	header, err := r.record.readHeader()
	if err != nil {
		return err
	}
	for remaining := timeout; remaining > 0 && h.ctx.Err() == nil; {
		if h.config.CheckHealth() == nil && h.config.Gate.AdmitRequest(admission.Read, 0) == nil {
			startedAt := time.Now()
			mayRepeat, err := p.attemptRecord(r, &header, remaining)
			if remaining -= time.Since(startedAt); err != nil || r.isFinished() || remaining <= 0 || !mayRepeat {
				return err
			}
			remaining -= heldCheckInterval
		}
		select {
		case <-time.After(heldCheckInterval):
		case <-h.ctx.Done():
		}
	}
	return nil
}

// attemptRecord holds the document's room during attemptBatches. A document that barely fits gets one attempt in each pass.
func (p *replayer) attemptRecord(r *replay, header *UnstoredUpdates, timeout time.Duration) (mayRepeat bool, err error) {
	acquired := p.acquireRoom(header.DocumentID, r.load)
	if acquired == nil {
		return false, nil
	}
	defer p.handler.releaseRoom(acquired)
	if !acquired.failure.Load().GetRetryable() {
		err = p.attemptBatches(r, header, timeout)
	}
	r.load.recordResult(acquired)
	return !p.isRetention && r.load.failureCount < exclusiveFailureCount && !acquired.isLoadedWithoutHeadroom(), err
}

// attemptBatches ends at the first batch that is not stored. The document is neither loaded again nor compacted between batches.
func (p *replayer) attemptBatches(r *replay, header *UnstoredUpdates, timeout time.Duration) error {
	h := p.handler
	h.compactor.addWriter(header.DocumentID)
	defer h.compactor.removeWriter(header.DocumentID)
	for {
		previousBytes := r.record.getRemainingBytes()
		err := p.attemptBatch(r, header, timeout)
		if err != nil || r.isFinished() || r.record.getRemainingBytes() == previousBytes || h.ctx.Err() != nil {
			return err
		}
	}
}

// attemptBatch waits for a current room, so that an update whose ack was lost is not stored again. No
// update is in memory until then, so none can keep the node from admitting the room.
func (p *replayer) attemptBatch(r *replay, header *UnstoredUpdates, timeout time.Duration) error {
	h := p.handler
	header.HistoryID = cmp.Or(header.HistoryID, r.historyID)
	c := h.newConnection(header.DocumentID)
	c.socket = h.config.Hub.NewDetachedConn()
	c.joinRoom(service.OpenOptions{
		DocumentID: header.DocumentID, Subject: header.Subject, HistoryID: header.HistoryID,
		Editor: true, IsBot: header.IsBot, KeepsDeleted: header.KeepsDeleted,
	})
	c.sequencer.retryTimeout = timeout
	if p.isRetention {
		c.sequencer.retryTimeout = shortDependencyTimeout
	}
	defer c.closeDocument()
	defer c.closeWithError(nil)
	ready := c.member.becameCurrent
	if c.room.isLoadedWithoutHeadroom() {
		ready = c.room.loadEnded // The room's own memory may keep the session from opening.
	}
	select {
	case <-ready:
		c.closeWithError(nil) // The updates of an open connection would wait for admission without a timeout.
		return p.replayBatch(r, c, header)
	case <-c.socket.Context().Done():
	case <-time.After(timeout):
	case <-h.ctx.Done():
	}
	if c.isRefused.Load() {
		h.discardRecord(r)
	}
	return nil
}

// replayBatch gives the sequencer of c the saved state and the next updates. They leave r.record only once all are stored.
func (p *replayer) replayBatch(r *replay, c *connection, header *UnstoredUpdates) error {
	c.appender.recordHistory(header.HistoryID)
	if header.IsOrdered {
		c.sequencer.handleStep2(yjs.ParseValidUpdate(emptyUpdate))
	} else if header.Claimed != nil {
		c.sequencer.handleStep1(header.Claimed)
	}
	rest, updateCount, limitBytes := r.record, 0, p.limitBytes
	if r.isUnbatched {
		limitBytes = math.MaxInt64
	}
	replayUpdates := func(updates *fileRange, messageType yjs.MessageType) (err error) {
		*updates, err = updates.readBatch(limitBytes, func(data []byte) error {
			updateCount++
			// After a retryable failure, the update is held without a reservation.
			if failure := c.handleUpdate(messageType, data); failure != nil && !failure.Retryable {
				return failure
			}
			return nil
		})
		return err
	}
	// The sequencer accepts a sync step 2 without checking its dependencies again.
	err := replayUpdates(&rest.accepted, yjs.MessageSyncStep2)
	if err == nil && (updateCount == 0 || r.isUnbatched) {
		err = replayUpdates(&rest.held, yjs.MessageUpdate)
	}
	c.finishBatch = func(unstored *UnstoredUpdates, isResumable bool) {
		r.historyID, r.checkedSeq = unstored.HistoryID, c.sequencer.checkedSeq
		switch storedCount := updateCount - len(unstored.Held); {
		case c.appender.isDocumentFull && rest.getRemainingBytes() > 0:
			if !r.isUnbatched {
				r.isUnbatched, r.checkedSeq = true, 0
				p.hasProgressed.Store(true)
			}
		case !isResumable:
			r.record = FileRecord{}
		case err != nil || len(unstored.Accepted) > 0:
			r.checkedSeq = 0
		case storedCount == updateCount:
			r.record, r.storedHeldCount = rest, 0
			p.hasProgressed.Store(true)
		case storedCount > r.storedHeldCount:
			r.storedHeldCount = storedCount
			p.hasProgressed.Store(true)
		case r.isLastAttempt && c.room.failure.Load() == nil:
			r.record = FileRecord{}
		}
	}
	return err
}
