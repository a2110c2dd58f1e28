package compaction

import (
	"sync"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/httpapi"
)

const (
	// maxBackgroundCompactions applies to each policy, so that no compaction that somebody waits for
	// queues behind those after thousands of departures.
	maxBackgroundCompactions = 4
	maxPendingCompactions    = 1 << 16
	compactionRetryDelay     = time.Second
)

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

func (c *compactor) removeWriter(documentID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writerCounts[documentID]--
	if c.writerCounts[documentID] > 0 {
		return
	}
	delete(c.writerCounts, documentID)
	c.scheduleErasureLocked(documentID)
}

// scheduleErasure compacts the document soon if it has deleted content. It does not block.
func (c *compactor) scheduleErasure(documentID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scheduleErasureLocked(documentID)
}

func (c *compactor) scheduleErasureLocked(documentID string) {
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
		deadline := time.Now().Add(c.handler.config.RetryTimeout)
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
