package yjsocket

import (
	"context"
	"strconv"
	"sync"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/httpapi"
)

const (
	// maxCompactionAttempts bounds the reads of one compaction that races with other snapshots.
	maxCompactionAttempts = 3
	// maxBackgroundCompactions applies to each policy, so that no compaction that somebody waits for
	// queues behind those after thousands of departures.
	maxBackgroundCompactions = 4
	maxPendingCompactions    = 1 << 16
	compactionRetryDelay     = time.Second
)

// compactionPolicy says when a compaction writes its snapshot.
type compactionPolicy int

const (
	compactIfChanged compactionPolicy = iota
	compactIfDeletedContent
	policyCount
)

// CompactDocument implements httpapi.Yjs.
func (h *Handler) CompactDocument(ctx context.Context, target httpapi.Target) (httpapi.Compaction, *protocol.Error) {
	release, failure := h.admitHistoryRead()
	if failure != nil {
		return httpapi.Compaction{}, failure
	}
	defer release()
	return h.compactDocument(ctx, target, compactIfChanged)
}

// compactDocument needs no coordination. It builds the snapshot from what it reads, never from a room,
// and the owner refuses it if the stored snapshot or the document's flags have changed since.
func (h *Handler) compactDocument(ctx context.Context, target httpapi.Target, policy compactionPolicy) (httpapi.Compaction, *protocol.Error) {
	for range maxCompactionAttempts {
		if result, failure := h.attemptCompaction(ctx, target, policy); failure.GetCode() != protocol.CodeExpectedSeqMismatch {
			return result, failure
		}
	}
	return httpapi.Compaction{}, protocol.NewError(protocol.CodeUnavailable,
		"another snapshot was written during each of %d attempts", maxCompactionAttempts)
}

func (h *Handler) attemptCompaction(ctx context.Context, target httpapi.Target, policy compactionPolicy) (result httpapi.Compaction, failure *protocol.Error) {
	var invalidEntries []*wire.Edit
	// A repeated insertion may hold content that the merged document has only as a tombstone.
	hasRepetition := false
	loaded, failure := h.loadHistory(ctx, historyRead{
		documentID: target.DocumentID, historyID: target.HistoryID, first: &wire.Read{KeepDeleted: target.KeepsDeleted},
		visit: func(entry *wire.Edit, update, added *yjs.Update) {
			if update == nil {
				invalidEntries = append(invalidEntries, entry)
			} else if added != update && update.HasInsertions() {
				hasRepetition = true
			}
		},
	})
	if failure != nil {
		return result, failure
	}
	snapshot, failure := loaded.createSnapshot(invalidEntries)
	if failure != nil {
		return result, failure
	}
	result = httpapi.Compaction{Seq: snapshot.Seq, SnapshotBytes: len(snapshot.Data)}
	hasDeletedContent := loaded.document.HasDiscardedContent() || hasRepetition && !loaded.document.KeepsDeleted
	result.Compacted = hasDeletedContent || policy == compactIfChanged && loaded.seq > loaded.snapshotSeq
	if !result.Compacted {
		return result, nil
	}
	request := &wire.Request{HistoryId: loaded.historyID, Operation: &wire.Request_Snapshot{Snapshot: snapshot}}
	if _, failure = h.submitRequest(ctx, target.DocumentID, request); failure == nil {
		h.metrics.compactions.Inc()
	}
	return result, failure
}

// createSnapshot loses nothing but deleted content.
func (h *storedHistory) createSnapshot(invalidEntries []*wire.Edit) (*wire.Snapshot, *protocol.Error) {
	if !h.isCompactable() {
		return nil, protocol.NewError(protocol.CodeSnapshotIncomplete,
			"this is not a Yjs document: the data at seq %d is not a Yjs v1 update, and none precedes it", h.firstInvalidSeq)
	}
	for _, entry := range invalidEntries {
		h.document.ArchiveData(strconv.FormatUint(entry.Seq, 10), entry.Data)
	}
	data, err := h.document.Compact()
	if err != nil {
		return nil, protocol.NewError(protocol.CodeSnapshotIncomplete, "%v", err)
	}
	return &wire.Snapshot{Seq: h.seq, Data: data, Source: &h.source}, nil
}

// compactor runs the compactions that no client has requested.
type compactor struct {
	handler *Handler
	slots   [policyCount]chan struct{}
	workers sync.WaitGroup

	mutex sync.Mutex
	// writerCounts is indexed by document ID.
	writerCounts map[string]int
	// isDue has an entry for each document with a worker. It is set if a writer has left since that last started to read.
	isDue map[string]bool
}

func newCompactor(h *Handler) *compactor {
	c := &compactor{handler: h, writerCounts: map[string]int{}, isDue: map[string]bool{}}
	for policy := range c.slots {
		c.slots[policy] = make(chan struct{}, maxBackgroundCompactions)
	}
	return c
}

func (c *compactor) addWriter(documentID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writerCounts[documentID]++
}

// removeWriter discards the document's deleted content after the node's last writer, whose appends
// must have finished. It does not block.
func (c *compactor) removeWriter(documentID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writerCounts[documentID]--
	if c.writerCounts[documentID] > 0 {
		return
	}
	delete(c.writerCounts, documentID)
	switch _, hasWorker := c.isDue[documentID]; {
	case hasWorker:
		c.isDue[documentID] = true
	case c.handler.config.CheckHealth() != nil:
		// The node has sent its writers to another, which they will leave later.
	case len(c.isDue) >= maxPendingCompactions:
		c.reportFailure(documentID, protocol.NewError(protocol.CodeOverloaded, "%d compactions are pending", maxPendingCompactions))
	default:
		c.isDue[documentID] = true
		c.workers.Go(func() { c.runWorker(documentID) })
	}
}

func (c *compactor) runWorker(documentID string) {
	for c.takeDue(documentID) {
		deadline := time.Now().Add(retryTimeout)
		failure := c.compactDocument(documentID, compactIfDeletedContent)
		for failure.GetRetryable() && time.Now().Before(deadline) && c.handler.config.CheckHealth() == nil {
			time.Sleep(compactionRetryDelay)
			failure = c.compactDocument(documentID, compactIfDeletedContent)
		}
		// A terminal error means that the document is missing, deleted or opaque.
		if failure.GetRetryable() {
			c.reportFailure(documentID, failure)
		}
	}
}

// takeDue reports whether the document's worker has to run again. After false it must exit.
func (c *compactor) takeDue(documentID string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isDue[documentID] {
		delete(c.isDue, documentID)
		return false
	}
	c.isDue[documentID] = false
	return true
}

// waitForWorkers requires that CheckHealth fails, so no worker starts once the mutex has been free.
func (c *compactor) waitForWorkers() {
	if c.countPending() > 0 {
		c.workers.Wait()
	}
}

func (c *compactor) countPending() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.isDue)
}

// compactFullDocument brings a document back within its limit. After a failure, the next refused change tries again.
func (c *compactor) compactFullDocument(documentID string) {
	c.reportFailure(documentID, c.compactDocument(documentID, compactIfChanged))
}

func (c *compactor) compactDocument(documentID string, policy compactionPolicy) *protocol.Error {
	c.slots[policy] <- struct{}{}
	defer func() { <-c.slots[policy] }()
	_, failure := c.handler.compactDocument(c.handler.ctx, httpapi.Target{DocumentID: documentID}, policy)
	return failure
}

func (c *compactor) reportFailure(documentID string, failure *protocol.Error) {
	if failure != nil {
		c.handler.config.Logger.Warn("compaction failed", "document_id", documentID, "error", failure)
	}
}
