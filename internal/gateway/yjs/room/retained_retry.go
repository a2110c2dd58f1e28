package room

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// retentionTimeout is how long after the close of its connection a record waits for its dependencies.
	retentionTimeout = 24 * time.Hour
	// A record's document is checked after 1/checkAgeShare of the record's age, up to Limits.RetryTimeout.
	checkAgeShare       = 8
	maxConcurrentChecks = 16
	maxAttemptDelay     = time.Hour
)

// retainedCheck has the fields of a record's header that a check needs.
type retainedCheck struct {
	*retainedRecord
	savedHistoryID uint64
	closedAt       time.Time
	previousBytes  int64
	isAttemptDue   bool
}

// runRetention returns at Shutdown, or when no record is retained.
func (h *Handler) runRetention() {
	for {
		select {
		case <-time.After(heldCheckInterval):
		case <-h.ctx.Done():
			return
		}
		due, isRunning := h.retention.takeDue()
		if !isRunning {
			return
		}
		h.retryRetained(due)
		h.removeRetained(func(r *retainedRecord) bool {
			r.isInUse = false
			return r.isFinished()
		})
	}
}

func (t *retention) takeDue() (due []*retainedRecord, isRunning bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for _, r := range t.records {
		if r.isInUse = r.nextCheckAt.Before(now); r.isInUse {
			due = append(due, r)
		}
	}
	t.isRunning = len(t.records) > 0
	return due, t.isRunning
}

// retryRetained makes one pass over the records whose documents have changed.
func (h *Handler) retryRetained(records []*retainedRecord) {
	documents, retryTimeout := h.checkRetained(records), h.config.Limits.RetryTimeout
	var replays []*replay
	for _, checks := range documents {
		for _, check := range checks {
			if check.isAttemptDue {
				replays = append(replays, check.replay)
			}
		}
	}
	p := &replayer{handler: h, limitBytes: h.getReplayLimitBytes(), isRetention: true}
	p.runPass(replays, retryTimeout)
	for _, checks := range documents {
		// The other records of the document may depend on what the pass has stored.
		hasProgressed := slices.ContainsFunc(checks, func(c *retainedCheck) bool { return c.record.getRemainingBytes() < c.previousBytes })
		for _, check := range checks {
			if hasProgressed {
				check.nextCheckAt, check.nextAttemptAt = time.Time{}, time.Time{}
			} else if check.isAttemptDue {
				check.postponeAttempt(retryTimeout)
			}
		}
	}
}

func (r *retainedRecord) postponeAttempt(retryTimeout time.Duration) {
	r.attemptDelay = min(max(2*r.attemptDelay, retryTimeout/firstPassDivisor), maxAttemptDelay)
	r.nextAttemptAt = time.Now().Add(r.attemptDelay)
}

// checkRetained returns the checks of the readable records by document ID.
func (h *Handler) checkRetained(records []*retainedRecord) map[string][]*retainedCheck {
	documents := map[string][]*retainedCheck{}
	for _, r := range records {
		if r.isFinished() {
			continue
		}
		r.nextCheckAt = time.Now().Add(min(time.Since(r.retainedAt)/checkAgeShare, h.config.Limits.RetryTimeout))
		if header, err := r.record.readHeader(); err == nil {
			documents[header.DocumentID] = append(documents[header.DocumentID], &retainedCheck{
				retainedRecord: r, savedHistoryID: header.HistoryID, closedAt: header.ClosedAt, previousBytes: r.record.getRemainingBytes(),
			})
		}
	}
	var workers errgroup.Group
	workers.SetLimit(maxConcurrentChecks)
	for documentID, checks := range documents {
		workers.Go(func() error {
			h.checkDocument(documentID, checks)
			return nil
		})
	}
	_ = workers.Wait() // No worker fails.
	return documents
}

// checkDocument reads the document's seq without its content. It sets isAttemptDue, and discards the obsolete records.
func (h *Handler) checkDocument(documentID string, checks []*retainedCheck) {
	if h.config.CheckHealth() != nil {
		return
	}
	response, failure := h.submitRequest(h.ctx, documentID, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Limit: new(uint32(0))}}})
	head := response.GetPage()
	for _, check := range checks {
		switch {
		case check.isInvalid, failure.GetCode() == protocol.CodeDeleted,
			failure == nil && check.savedHistoryID != 0 && check.savedHistoryID != head.HistoryId:
			h.discardRecord(check.replay)
		case failure.GetRetryable():
		case failure == nil && (check.checkedSeq == 0 || check.checkedSeq != head.Seq):
			check.isAttemptDue = time.Now().After(check.nextAttemptAt)
			check.isLastAttempt = h.hasRetentionExpired(check)
		case h.hasRetentionExpired(check) && !check.load.exceedsCapacity:
			h.discardRecord(check.replay)
		}
	}
}

// hasRetentionExpired also gives the other nodes time to start, if this one was stopped for retentionTimeout.
func (h *Handler) hasRetentionExpired(check *retainedCheck) bool {
	return time.Since(check.closedAt) >= retentionTimeout && time.Since(check.retainedAt) >= overloadTimeoutFactor*h.config.Limits.RetryTimeout
}
