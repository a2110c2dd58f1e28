package room

import (
	"cmp"
	"context"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
	"github.com/bivane/fabric/internal/gateway/yjs/pending"
)

// handoverDelay is how long the updates of an ending connection may wait for the room and for their acks before they
// are written to the node's queue. That usually saves the write and its erasure. A crash in this time loses them.
const handoverDelay = 200 * time.Millisecond

// handover is the queue's entry for one connection.
type handover struct {
	// ticket is nil if there was nothing to hand over.
	ticket  *pending.Ticket
	hasHeld bool
	// hasClientLeft is false if the node has closed the connection, so that the client knows to send its updates again.
	hasClientLeft bool
	// loss is nil if every update is stored, or durably queued in two failure domains.
	loss *protocol.Error
	// activateCopy is nil unless another node has the entry.
	activateCopy func()
}

// handOverUpdates follows the connection's last message, and returns when its updates are stored or durably queued.
// finishWriting must follow.
func (c *connection) handOverUpdates() handover {
	h := c.handler
	result := handover{hasClientLeft: c.socket.InputContext().Err() == nil}
	c.socket.EndInput()
	c.storeReadyUpdates()
	entry := &pending.Entry{
		DocumentID: c.room.documentID, Subject: c.subject, IsBot: c.isBot, KeepsDeleted: c.appender.flags == compaction.GetAppendFlags(true),
		ClosedAt: time.Now(), Backlog: c.sequencer.takeBacklog(),
	}
	c.appender.recordHistory(c.room.inbox.historyID.Load())
	entry.Accepted, entry.HistoryID = c.appender.finishInput()
	if c.appender.checkHistory() != nil {
		entry.HoldAccepted()
	}
	result.hasHeld = len(entry.Held) > 0
	var isLabelKnown bool
	switch failure := c.getFailure(); {
	case !result.hasHeld && len(entry.Accepted) == 0:
	case result.isFinal(failure):
		result.loss = failure
	default:
		entry.Residency, isLabelKnown = c.findLabel()
		entry.IsForeign = !h.mayStoreContent(entry.Residency, isLabelKnown)
		result.ticket = h.config.Queue.Add(entry)
	}
	h.removeWriter(c)
	if result.ticket != nil {
		// The write continues after Shutdown, until the node stops its store.
		if err := h.config.Queue.Write(context.WithoutCancel(h.ctx), result.ticket); err != nil {
			h.config.Logger.Warn("unstored y-websocket updates are only in memory", "document_id", entry.DocumentID, "error", err)
			result.loss = protocol.NewError(protocol.CodeUnavailable, "the unstored updates are only in the node's memory: %v", err)
		}
		var err error
		if result.activateCopy, err = h.sendEntryCopy(entry, isLabelKnown); err != nil {
			result.loss = cmp.Or(result.loss, protocol.NewError(protocol.CodeUnavailable, "the unstored updates are only on the node's disk: %v", err))
		}
		if !result.hasHeld && c.appender.isStored() {
			result.loss = nil
		}
	}
	return result
}

// storeReadyUpdates takes at most handoverDelay.
func (c *connection) storeReadyUpdates() {
	if c.room.failure.Load() != nil || c.handler.config.CheckHealth() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(c.handler.ctx, handoverDelay)
	defer cancel()
	if c.sequencer.hasHeldUpdates() {
		select {
		case <-c.room.loadEnded:
			c.sequencer.checkHeld()
		case <-ctx.Done():
		}
	}
	c.appender.waitForWorker(ctx)
}

func (c *connection) getFailure() *protocol.Error {
	c.appender.mutex.Lock()
	defer c.appender.mutex.Unlock()
	if c.appender.failure != nil {
		return c.appender.failure
	}
	return c.room.failure.Load()
}

// isFinal reports whether the queue must not keep the updates after failure. A client that a full document has
// refused reconnects with the same updates, and would add an entry each time.
func (h handover) isFinal(failure *protocol.Error) bool {
	return failure.GetCode() == protocol.CodeDeleted || failure.GetCode() == protocol.CodeDocumentTooLarge && !h.hasClientLeft
}

// finishWriting leaves the entry to the queue if the appender does not store all of it. The appender goes first,
// because only its retries are sure not to repeat an append that is still in progress.
func (c *connection) finishWriting(result handover) {
	h := c.handler
	isStored, failure := c.appender.finish()
	if result.activateCopy != nil {
		defer result.activateCopy()
	}
	if result.ticket == nil {
		return
	}
	if isObsolete := isStored && !result.hasHeld || result.isFinal(failure); !isObsolete || h.config.Queue.Remove(h.ctx, result.ticket) != nil {
		h.config.Queue.Activate(result.ticket)
	}
}

// WaitForHandovers returns when the queue has the unstored updates of every connection, or when ctx ends. It follows Shutdown.
func (h *Handler) WaitForHandovers(ctx context.Context) {
	waitUntil(ctx, func() bool { return h.countWriters() == 0 })
}

func waitUntil(ctx context.Context, condition func() bool) {
	for !condition() && ctx.Err() == nil {
		time.Sleep(retryDelay / 10)
	}
}

// StartReleaser stores the entries of Config.Queue until Shutdown.
func (h *Handler) StartReleaser() {
	releaser := pending.NewReleaser(h.config.Queue, pending.Fabric{
		Service: h.config.Service, CanPark: h.config.ClusterVersion.IsFinalized,
		AppendToFull: func(ctx context.Context, entry *pending.Entry, historyID uint64, update []byte) *protocol.Error {
			return h.config.Compaction.AppendToFullDocument(ctx, httpapi.Target{
				DocumentID: entry.DocumentID, HistoryID: historyID, Subject: entry.Subject, IsBot: entry.IsBot, KeepsDeleted: entry.KeepsDeleted,
			}, update)
		},
		OnAppend: func(documentID string) {
			h.config.Compaction.AddWriter(documentID)
			h.config.Compaction.RemoveWriter(documentID)
		},
	})
	h.releaser.Go(func() { releaser.Run(h.ctx) })
}
