package yjsocket

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

// UnstoredUpdates holds the updates of one connection whose retries Shutdown has ended. A node
// saves it with encoding/gob, so its fields must keep their names and types.
type UnstoredUpdates struct {
	DocumentID, Subject string
	IsBot, KeepsDeleted bool
	// HistoryID is the only history that may store the updates, or 0.
	HistoryID uint64
	// Accepted has passed the sequencer, in any order, and may be stored in part. Held follows it.
	Accepted, Held [][]byte
	// Claimed and IsOrdered are those of the sequencer.
	Claimed   yjs.StateVector
	IsOrdered bool
}

// recordDiscarded keeps edits for UnstoredUpdates if Shutdown has ended their retries.
func (a *appender) recordDiscarded(edits ...[]byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.connection.handler.ctx.Err() == nil {
		a.hasLostEdits = true
	} else {
		a.interruptedEdits = append(a.interruptedEdits, edits...)
	}
}

// finishWriting waits until the connection's updates are stored, discarded or in Handler.unstored.
func (c *connection) finishWriting() {
	h, a := c.handler, c.appender
	unstored := c.sequencer.finish()
	a.waitUntilFinished()
	unstored.Accepted = a.interruptedEdits
	isResumable := !a.hasLostEdits && len(unstored.Accepted)+len(unstored.Held) > 0
	if isResumable {
		a.recordHistory(c.room.inbox.historyID.Load())
		isResumable = a.checkHistory() == nil
	}
	unstored.DocumentID, unstored.Subject, unstored.HistoryID = c.room.documentID, c.subject, a.historyID
	unstored.IsBot, unstored.KeepsDeleted = c.isBot, a.flags == getAppendFlags(true)

	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.unstored, c.resumed)
	if isResumable {
		h.unstored[unstored] = struct{}{}
	}
	h.writerCount.Add(-1)
}

// ListUnstoredUpdates returns the argument of the next process's ResumeUpdates. After Shutdown it
// first waits until every connection has ended, or until ctx ends.
func (h *Handler) ListUnstoredUpdates(ctx context.Context) []*UnstoredUpdates {
	for h.ctx.Err() != nil && h.writerCount.Load() > 0 && ctx.Err() == nil {
		time.Sleep(retryDelay)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Collect(maps.Keys(h.unstored))
}

// ResumeUpdates continues the retries of an earlier process, and calls done when they have ended. It does not block.
func (h *Handler) ResumeUpdates(saved []*UnstoredUpdates, done func()) {
	var resuming sync.WaitGroup
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, unstored := range saved {
		h.unstored[unstored] = struct{}{}
		resuming.Go(func() { h.resumeConnection(unstored) })
	}
	go func() {
		resuming.Wait()
		done()
	}()
}

// resumeConnection reconnects as the client would. Limits.RetryTimeout counts only while the node admits clients.
func (h *Handler) resumeConnection(unstored *UnstoredUpdates) {
	for remaining := h.config.Limits.RetryTimeout; remaining > 0; {
		if h.config.CheckHealth() == nil && h.config.Gate.AdmitRequest(admission.Read, 0) == nil {
			startedAt := time.Now()
			if h.attemptResumption(unstored, remaining) {
				break
			}
			remaining -= time.Since(startedAt) + heldCheckInterval
		}
		select {
		case <-time.After(heldCheckInterval):
		case <-h.ctx.Done():
			return
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.unstored, unstored)
}

// attemptResumption waits for a current room, so that an update whose ack was lost is not stored again.
func (h *Handler) attemptResumption(unstored *UnstoredUpdates, timeout time.Duration) (isFinal bool) {
	c := h.newConnection(unstored.DocumentID)
	c.socket = h.config.Hub.NewDetachedConn()
	c.joinRoom(service.OpenOptions{
		DocumentID: unstored.DocumentID, Subject: unstored.Subject, HistoryID: unstored.HistoryID,
		Editor: true, IsBot: unstored.IsBot, KeepsDeleted: unstored.KeepsDeleted,
	})
	defer c.closeDocument()
	defer c.closeWithError(nil)
	select {
	case <-c.member.becameCurrent:
		c.closeWithError(nil) // The updates of an open connection would wait for admission without a timeout.
		c.replayUpdates(unstored)
		return true
	case <-c.socket.Context().Done():
	case <-time.After(timeout):
	case <-h.ctx.Done():
	}
	return c.isRefused.Load()
}

// replayUpdates gives the sequencer the messages that lead to the saved state.
func (c *connection) replayUpdates(unstored *UnstoredUpdates) {
	c.resumed = unstored
	c.appender.recordHistory(unstored.HistoryID)
	if unstored.IsOrdered {
		release := c.handler.admitInput(sumLengths(unstored.Accepted))
		accepted := yjs.MergeValidUpdates(slices.Concat(unstored.Accepted, [][]byte{emptyUpdate}))
		release()
		if c.handleUpdate(yjs.MessageSyncStep2, accepted) != nil {
			return
		}
	} else if unstored.Claimed != nil {
		c.sequencer.handleStep1(unstored.Claimed)
	}
	for _, data := range unstored.Held {
		// After a retryable failure, the update is held without a reservation.
		if failure := c.handleUpdate(yjs.MessageUpdate, data); failure != nil && !failure.Retryable {
			return
		}
	}
}
