package room

import "time"

const (
	progressInterval = 2 * time.Second
	// progressPauseFactor is the ratio between the pause after a report and the time that the report took.
	progressPauseFactor = 10
)

// reportProgress calls onProgress whenever fewer than reportedCount records are unfinished. A finished
// one may belong to a deleted document, whose content must not stay on disk.
func (h *Handler) reportProgress(reportedCount int, onProgress func()) {
	for delay := progressInterval; reportedCount > 0; {
		select {
		case <-time.After(delay):
		case <-h.ctx.Done():
			return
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

// listUnfinishedRecords requires h.mutex.
func (h *Handler) listUnfinishedRecords() (records []Record) {
	for _, r := range h.replays {
		if !r.isFinished() {
			records = append(records, r.record)
		}
	}
	return records
}
