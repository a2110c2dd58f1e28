package room

import (
	"math/rand/v2"
	"time"

	"github.com/bivane/fabric/client/protocol"
)

const (
	// The saving that a compaction must achieve is half its snapshot, within these bounds. So a
	// document stores less than twice its snapshot, and snapshots write 2 bytes per byte of log.
	minSavingBytes = 64 << 10
	maxSavingBytes = 16 << 20
	// compactionDelay, plus as much jitter, lets one of a document's gateways compact before the rest.
	compactionDelay = 500 * time.Millisecond
	// roomCompactionRetryDelay is long, because the usual cause of a failure is overload.
	roomCompactionRetryDelay = 5 * time.Second
)

func getRequiredSaving(snapshotBytes int) int {
	return min(max(snapshotBytes/2, minSavingBytes), maxSavingBytes)
}

// scheduleCompaction requires room.mutex.
func (r *room) scheduleCompaction() {
	if r.bytesUntilCheck == 0 && r.hadWriter && !r.isCompactionDue {
		r.isCompactionDue = true
		time.AfterFunc(compactionDelay+rand.N(compactionDelay), r.runCompaction)
	}
}

func (r *room) runCompaction() {
	if r.isReleased() {
		return
	}
	r.mutex.Lock()
	seq := r.merged.Seq
	r.mutex.Unlock()
	failure := r.compactDocument()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if failure.GetRetryable() {
		r.bytesUntilCheck = 0
		time.AfterFunc(roomCompactionRetryDelay, r.runCompaction)
		return
	}
	if r.isCompactionDue = false; r.merged.Seq > seq {
		r.scheduleCompaction()
	}
}

func (r *room) compactDocument() *protocol.Error {
	snapshotBytes, previousBytes, isDue := r.estimateSnapshot()
	if !isDue {
		return nil
	}
	// A current subscriber is not told when another gateway compacts the document.
	minBytes := snapshotBytes + getRequiredSaving(snapshotBytes)/2
	storedBytes, failure := r.handler.config.Compaction.CompactIfStoring(r.documentID, minBytes)
	if failure != nil {
		return failure
	}
	if storedBytes >= minBytes {
		storedBytes = snapshotBytes
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.merged.StoredBytes = max(r.merged.StoredBytes-previousBytes, 0) + storedBytes
	return nil
}

// estimateSnapshot reports whether a snapshot would save enough of the storedBytes.
func (r *room) estimateSnapshot() (snapshotBytes, storedBytes int, isDue bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	storedBytes = r.merged.StoredBytes
	if r.bytesUntilCheck > 0 || storedBytes < minSavingBytes || !r.hadWriter || !r.merged.IsCompactable() || r.failure.Load() != nil {
		return 0, 0, false
	}
	defer r.reserveEncoding()()
	snapshot, _ := r.merged.Content.Compact() // The compaction itself reports an error.
	requiredSaving := getRequiredSaving(len(snapshot))
	r.bytesUntilCheck = requiredSaving / 2
	return len(snapshot), storedBytes, storedBytes-len(snapshot) >= requiredSaving
}
