package room

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/yjs"
)

// UnstoredUpdates holds the updates of one connection whose retries Shutdown or a timeout has ended. WriteRecords
// uses encoding/gob, so the fields must keep their names and types.
type UnstoredUpdates struct {
	DocumentID, Subject string
	IsBot, KeepsDeleted bool
	// HistoryID is the only history that may store the updates, or 0.
	HistoryID uint64
	// ClosedAt is when the retries of the closed connection started.
	ClosedAt time.Time
	// IsRetained is set if a timeout has ended them.
	IsRetained bool
	// Claimed and IsOrdered are those of the sequencer.
	Claimed   yjs.StateVector
	IsOrdered bool
	// Accepted has passed the sequencer, in this order, and may be stored in part. Held follows it.
	Accepted, Held [][]byte
	// spilled replaces Held, unless it is nil.
	spilled *spilledUpdates
}

// recordDiscarded appends edits to interrupted if Shutdown has ended their retries.
func (a *appender) recordDiscarded(interrupted *[][]byte, edits ...[]byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.connection.handler.ctx.Err() == nil {
		a.hasLostEdits = true
	} else {
		*interrupted = append(*interrupted, edits...)
	}
}

// finishWriting waits until the connection's updates are stored, discarded, retained or available to ListUnstoredUpdates.
func (c *connection) finishWriting() {
	h, a := c.handler, c.appender
	defer h.writerCount.Add(-1)
	c.sequencer.mutex.Lock()
	a.enqueueDeferred()
	c.sequencer.mutex.Unlock()
	unstored := c.sequencer.finish()
	a.waitUntilFinished()
	unstored.Accepted = slices.Concat(a.interruptedEdits, a.unqueuedEdits)
	isResumable := !a.hasLostEdits && (c.finishBatch != nil || unstored.spilled != nil || len(unstored.Accepted)+len(unstored.Held) > 0)
	if isResumable {
		a.recordHistory(c.room.inbox.historyID.Load())
		isResumable = a.checkHistory() == nil
	}
	unstored.DocumentID, unstored.Subject, unstored.HistoryID = c.room.documentID, c.subject, a.historyID
	unstored.IsBot, unstored.KeepsDeleted = c.isBot, a.flags == getAppendFlags(true)
	if isResumable && c.finishBatch == nil && h.ctx.Err() == nil {
		h.retainUpdates(unstored, c.sequencer)
		return
	}
	if !isResumable && unstored.spilled != nil {
		h.spiller.releaseUpdates(unstored.spilled)
	}

	h.mutex.Lock()
	defer h.mutex.Unlock()
	if c.finishBatch != nil {
		c.finishBatch(unstored, isResumable)
	} else if isResumable {
		h.unstored = append(h.unstored, unstored)
	}
}

// ListUnstoredUpdates returns what the next process must pass to ResumeUpdates. After Shutdown it
// first waits until every connection has ended, or until ctx ends.
func (h *Handler) ListUnstoredUpdates(ctx context.Context) (records []Record) {
	for h.ctx.Err() != nil && h.writerCount.Load() > 0 && ctx.Err() == nil {
		time.Sleep(retryDelay)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	records = h.listUnfinishedRecords()
	// Adjacent records are replayed concurrently, so those of one document share its room.
	slices.SortStableFunc(h.unstored, func(a, b *UnstoredUpdates) int { return cmp.Compare(a.DocumentID, b.DocumentID) })
	for _, unstored := range h.unstored {
		records = append(records, unstored)
	}
	if h.ctx.Err() != nil {
		records = append(records, h.retention.listRecords()...)
	}
	return records
}
