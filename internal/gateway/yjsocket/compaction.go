package yjsocket

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// The saving that a compaction must achieve is half its snapshot, within these bounds. So a
	// document stores less than twice its snapshot, and snapshots write 2 bytes per byte of log.
	minSavingBytes = 64 << 10
	maxSavingBytes = 16 << 20
	// compactionDelay, plus as much jitter, lets one of a document's gateways compact before the rest.
	compactionDelay = 500 * time.Millisecond
)

func getRequiredSaving(snapshotBytes int) int {
	return min(max(snapshotBytes/2, minSavingBytes), maxSavingBytes)
}

// scheduleCompaction requires room.mutex.
func (r *room) scheduleCompaction() {
	if r.bytesUntilCheck == 0 {
		notifyReceiver(r.compactionSignal)
	}
}

func (r *room) runCompactor() {
	var due <-chan time.Time
	for {
		select {
		case <-r.compactionSignal:
			if due == nil {
				due = time.After(compactionDelay + rand.N(compactionDelay))
			}
		case <-due:
			due = nil
			r.compactDocument(false)
		case <-r.released:
			// One deleted element can be large, which only a compaction reveals.
			r.compactDocument(true)
			return
		}
	}
}

func (r *room) compactDocument(isFinal bool) {
	snapshot, previousBytes, failure := r.prepareSnapshot(isFinal)
	if snapshot != nil {
		var storedBytes int
		if storedBytes, failure = r.storeSnapshot(snapshot); failure == nil {
			r.mutex.Lock()
			r.history.storedBytes = max(r.history.storedBytes-previousBytes, 0) + storedBytes
			r.mutex.Unlock()
		}
	}
	if failure != nil {
		r.handler.config.Logger.Warn("compaction failed", "document_id", r.documentID, "error", failure)
	}
}

// prepareSnapshot returns nil unless a snapshot may save enough of the storedBytes.
func (r *room) prepareSnapshot(isFinal bool) (snapshot *wire.Snapshot, storedBytes int, failure *protocol.Error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	storedBytes = r.history.storedBytes
	isDue := (isFinal || r.bytesUntilCheck == 0) && storedBytes >= minSavingBytes
	if !isDue || !r.hadWriter || r.history.firstInvalidSeq != 0 || r.failure.Load() != nil {
		return nil, 0, nil
	}
	snapshot, failure = r.history.createSnapshot()
	requiredSaving := getRequiredSaving(len(snapshot.GetData()))
	r.bytesUntilCheck = requiredSaving / 2
	if storedBytes-len(snapshot.GetData()) < requiredSaving {
		return nil, 0, failure
	}
	return snapshot, storedBytes, failure
}

// storeSnapshot writes snapshot unless another gateway has compacted the document, which a current
// subscriber is not told. It returns the document's size.
func (r *room) storeSnapshot(snapshot *wire.Snapshot) (storedBytes int, failure *protocol.Error) {
	h := r.handler
	response, failure := h.submitRequest(h.ctx, r.documentID, wire.NewLocateRequest())
	storedBytes = int(response.GetLocation().GetSizeBytes())
	if failure != nil || storedBytes-len(snapshot.Data) < getRequiredSaving(len(snapshot.Data))/2 {
		return storedBytes, failure
	}
	return len(snapshot.Data), h.writeSnapshot(h.ctx, r.documentID, snapshot)
}

// writeSnapshot needs no coordination. The snapshot holds exactly the committed edits up to its seq,
// and the owner ignores it if it has a later one.
func (h *Handler) writeSnapshot(ctx context.Context, documentID string, snapshot *wire.Snapshot) *protocol.Error {
	_, failure := h.submitRequest(ctx, documentID, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}})
	if failure == nil {
		h.metrics.compactions.Inc()
	}
	return failure
}

// createSnapshot fails if the snapshot would lose anything but deleted content.
func (h *history) createSnapshot() (*wire.Snapshot, *protocol.Error) {
	if h.firstInvalidSeq != 0 {
		return nil, protocol.NewError(protocol.CodeSnapshotIncomplete,
			"the data at seq %d is not a Yjs v1 update, and a snapshot would discard it", h.firstInvalidSeq)
	}
	data, err := h.document.Compact()
	if err != nil {
		return nil, protocol.NewError(protocol.CodeSnapshotIncomplete, "%v", err)
	}
	return &wire.Snapshot{Seq: h.seq, Data: data}, nil
}
