package yjsocket

import (
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
)

const (
	progressInterval = 2 * time.Second
	// progressPauseFactor is the ratio between the pause after a report and the time that the report took.
	progressPauseFactor = 10
)

// reportProgress calls onProgress whenever fewer than reportedCount records are unfinished. A finished
// one may belong to a deleted document, whose content must not stay on disk.
func (h *Handler) reportProgress(reportedCount int, passesEnded <-chan struct{}, onProgress func()) {
	for delay := progressInterval; reportedCount > 0; {
		select {
		case <-time.After(delay):
		case <-h.ctx.Done():
			return
		}
		select {
		case <-passesEnded:
			h.discardDeletedRecords()
		default:
		}
		h.mutex.Lock()
		count := len(h.listUnfinishedRecords())
		h.mutex.Unlock()
		startedAt := time.Now()
		if count < reportedCount && h.ctx.Err() == nil {
			reportedCount = count
			onProgress()
		}
		delay = max(progressInterval, progressPauseFactor*time.Since(startedAt))
	}
}

// discardDeletedRecords checks the records that are kept for the next start. It requires that the passes have ended.
func (h *Handler) discardDeletedRecords() {
	isDeleted := map[string]bool{}
	for index := range h.replays {
		r := &h.replays[index]
		if r.isFinished() {
			continue
		}
		header, err := r.record.readHeader()
		if err != nil {
			continue
		}
		if _, isKnown := isDeleted[header.DocumentID]; !isKnown {
			_, failure := h.submitRequest(h.ctx, header.DocumentID, wire.NewLocateRequest())
			isDeleted[header.DocumentID] = failure.GetCode() == protocol.CodeDeleted
		}
		if isDeleted[header.DocumentID] {
			h.mutex.Lock()
			r.record = FileRecord{}
			h.mutex.Unlock()
		}
	}
}

// listUnfinishedRecords requires h.mutex.
func (h *Handler) listUnfinishedRecords() (records []Record) {
	for index := range h.replays {
		if r := &h.replays[index]; !r.isFinished() {
			records = append(records, r.record)
		}
	}
	return records
}
