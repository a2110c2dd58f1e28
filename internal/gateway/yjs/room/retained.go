package room

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"time"
)

// retainedRecordBytes is the memory of a retained record without its content.
const retainedRecordBytes = 512

// retention keeps the records whose retries have ended without a terminal error. They hold no room. Another node
// may delay their dependencies for any time, so runRetention replays them when their documents change.
type retention struct {
	// spiller is separate from that of the Handler, because a retained record keeps its file open for hours.
	spiller spiller

	mutex sync.Mutex
	// records has the oldest first. runRetention is running if isRunning is set.
	records     []*retainedRecord
	isRunning   bool
	memoryBytes int64
}

type retainedRecord struct {
	*replay
	// memoryBytes is 0 for a record of ResumeUpdates, which is never evicted.
	memoryBytes int64
	// spilled is nil unless the record is in a file of retention.spiller.
	spilled *spilledUpdates
	// isInUse prevents an eviction while runRetention reads the record. retention.mutex guards it.
	isInUse bool

	retainedAt, nextCheckAt, nextAttemptAt time.Time
	attemptDelay                           time.Duration
}

func (h *Handler) newRetainedRecord(r *replay) *retainedRecord {
	record := &retainedRecord{replay: r, retainedAt: time.Now()}
	record.postponeAttempt(h.config.Limits.RetryTimeout)
	return record
}

// newRetainedRecords omits the finished replays.
func (h *Handler) newRetainedRecords(replays []*replay) (records []*retainedRecord) {
	for _, r := range replays {
		if !r.isFinished() {
			records = append(records, h.newRetainedRecord(r))
		}
	}
	return records
}

// retainUpdates takes the updates of a closed connection, and its finished sequencer.
func (h *Handler) retainUpdates(unstored *UnstoredUpdates, s *sequencer) {
	if unstored.spilled != nil {
		defer h.spiller.releaseUpdates(unstored.spilled)
	}
	r := h.newRetainedRecord(&replay{checkedSeq: s.checkedSeq})
	r.load.recordResult(s.room)
	unstored.IsRetained = true
	if err := h.retention.writeContent(r, unstored, h.getReplayLimitBytes()); err != nil {
		h.config.Logger.Warn("unstored y-websocket updates are discarded", "document_id", unstored.DocumentID, "error", err)
		h.retention.eraseContent(r)
		return
	}
	h.addRetained(r)
}

// writeContent sets r.record. It uses up to limitBytes of memory if the disk has no space.
func (t *retention) writeContent(r *retainedRecord, unstored *UnstoredUpdates, limitBytes int64) (err error) {
	var content fileRange
	r.memoryBytes = retainedRecordBytes
	if r.spilled, err = t.spiller.spillContent(unstored.writeRecord); err == nil {
		content = r.spilled.content
	} else {
		var buffer bytes.Buffer
		if err := unstored.writeRecord(&buffer); err != nil {
			return err
		}
		if r.memoryBytes += int64(buffer.Len()); r.memoryBytes > limitBytes {
			return err
		}
		content = fileRange{bytes.NewReader(bytes.Clone(buffer.Bytes())), 0, int64(buffer.Len())}
	}
	r.record, _, err = content.readRecord()
	return err
}

// eraseContent overwrites a spilled record, because its file may outlast the deletion of its document.
func (t *retention) eraseContent(r *retainedRecord) {
	if r.spilled == nil {
		return
	}
	content := r.spilled.content
	output, zeros := io.NewOffsetWriter(r.spilled.shared, content.offset), make([]byte, min(content.sizeBytes, 64<<10))
	for remaining := content.sizeBytes; remaining > 0; remaining -= int64(len(zeros)) {
		_, _ = output.Write(zeros[:min(remaining, int64(len(zeros)))]) // After a failure, the content ends with the file.
	}
	t.spiller.releaseUpdates(r.spilled)
}

// addRetained evicts the oldest records while the memory of all exceeds getReplayLimitBytes.
func (h *Handler) addRetained(records ...*retainedRecord) {
	t, limitBytes := &h.retention, h.getReplayLimitBytes()
	t.mutex.Lock()
	for _, r := range records {
		t.records, t.memoryBytes = append(t.records, r), t.memoryBytes+r.memoryBytes
	}
	if !t.isRunning && len(t.records) > 0 {
		t.isRunning = true
		go h.runRetention()
	}
	isFull := t.memoryBytes > limitBytes
	t.mutex.Unlock()
	if !isFull {
		return
	}
	count := h.removeRetained(func(r *retainedRecord) bool { return t.memoryBytes > limitBytes && r.memoryBytes > 0 && !r.isInUse })
	if count > 0 {
		h.config.Logger.Warn("the oldest unstored y-websocket updates are discarded", "connection_count", count, "limit_bytes", limitBytes)
	}
}

// removeRetained calls isRemoved under retention.mutex. It removes nothing after Shutdown, when the records are being saved.
func (h *Handler) removeRetained(isRemoved func(*retainedRecord) bool) (count int) {
	t := &h.retention
	var removed []*retainedRecord
	t.mutex.Lock()
	t.records = slices.DeleteFunc(t.records, func(r *retainedRecord) bool {
		if !isRemoved(r) || h.ctx.Err() != nil {
			return false
		}
		removed, t.memoryBytes = append(removed, r), t.memoryBytes-r.memoryBytes
		return true
	})
	t.mutex.Unlock()
	for _, r := range removed {
		t.eraseContent(r)
	}
	return len(removed)
}

// IsRetained reports UnstoredUpdates.IsRetained for a result of ListUnstoredUpdates.
func IsRetained(record Record) bool {
	saved, isSaved := record.(FileRecord)
	if !isSaved {
		return false
	}
	header, err := saved.readHeader()
	return err == nil && header.IsRetained
}

// listRecords omits the records of ResumeUpdates. It requires Handler.mutex.
func (t *retention) listRecords() (records []Record) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, r := range t.records {
		if r.memoryBytes > 0 && !r.isFinished() {
			records = append(records, r.record)
		}
	}
	return records
}
