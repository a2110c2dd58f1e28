package yjsocket

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

type compactionBody struct {
	Seq           uint64 `json:"seq"`
	SnapshotBytes int    `json:"snapshot_bytes"`
	Compacted     bool   `json:"compacted"`
}

// serveCompaction compacts a document on request, for clients of the other protocols.
func (h *Handler) serveCompaction(w http.ResponseWriter, r *http.Request, documentID string) *protocol.Error {
	if _, failure := h.config.Verifier.Authorize(auth.GetBearerToken(r), documentID, auth.Write); failure != nil {
		return failure
	}
	if failure := h.admitHistoryRead(); failure != nil {
		return failure
	}
	defer func() { <-h.historyReads }()
	loaded, failure := h.loadHistory(r.Context(), documentID)
	if failure != nil {
		return failure
	}
	snapshot, failure := loaded.createSnapshot()
	if failure != nil {
		return failure
	}
	body := compactionBody{Seq: snapshot.Seq, SnapshotBytes: len(snapshot.Data)}
	body.Compacted = loaded.storedBytes-body.SnapshotBytes >= getRequiredSaving(body.SnapshotBytes)
	if body.Compacted {
		if failure := h.writeSnapshot(r.Context(), documentID, snapshot); failure != nil {
			return failure
		}
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(body) // It fails only if the client has disconnected.
	return nil
}

// loadHistory reads at least the edits that exist now, or up to one that is not a Yjs update.
func (h *Handler) loadHistory(ctx context.Context, documentID string) (*history, *protocol.Error) {
	loaded := &history{}
	for lastSeq := uint64(1); loaded.seq < lastSeq && loaded.invalidCount == 0; {
		page, failure := h.readPage(ctx, documentID, &wire.Read{After: loaded.seq})
		if failure != nil {
			return nil, failure
		}
		if loaded.seq == 0 {
			lastSeq = page.Seq
		}
		loaded.applyPage(page, func(string, *yjs.Update) {})
		if limit := h.config.Limits.MemoryBytes; h.memoryBytes.Load()+int64(loaded.document.MemoryBytes()) > limit {
			return nil, newMemoryError(limit)
		}
	}
	return loaded, nil
}

// CheckSnapshot refuses an application's snapshot that lacks part of a Yjs document up to seq. A
// Yjs document is one that starts with a Yjs v1 update that inserts something; any other is opaque.
// Committed edits never change, so the result stays true until the snapshot is written.
//
// It sets snapshot.IsOpaque if the document will be opaque, so that the next check does not read the snapshot.
func (h *Handler) CheckSnapshot(ctx context.Context, documentID string, snapshot *wire.Snapshot) *protocol.Error {
	page, failure := h.readPage(ctx, documentID, &wire.Read{Limit: new(uint32(1)), SkipOpaque: true})
	// The owner refuses a snapshot beyond the last seq, and ignores one before its own.
	if failure != nil || snapshot.Seq > page.Seq || snapshot.Seq < page.Snapshot.GetSeq() {
		return failure
	}
	if failure := h.admitHistoryRead(); failure != nil {
		return failure
	}
	defer func() { <-h.historyReads }()
	update, err := yjs.ParseUpdate(snapshot.Data)
	snapshot.IsOpaque = err != nil || !update.HasInsertions()
	if !startsWithInsertion(page) {
		return nil
	}
	if err != nil {
		return protocol.NewError(protocol.CodeSnapshotIncomplete, "the document holds Yjs updates, and the snapshot is an %v", err)
	}
	var candidate yjs.Document
	candidate.Apply(update)
	for checkedSeq := uint64(0); failure == nil; page, failure = h.readPage(ctx, documentID, &wire.Read{After: checkedSeq}) {
		for entry := range listEntries(page) {
			stored, err := yjs.ParseUpdate(entry.Data)
			if entry.Seq <= snapshot.Seq && err == nil && !candidate.Subtract(stored).IsEmpty() {
				return protocol.NewError(protocol.CodeSnapshotIncomplete,
					"the snapshot at seq %d lacks the Yjs update at seq %d", snapshot.Seq, entry.Seq)
			}
			checkedSeq = entry.Seq
			if checkedSeq >= snapshot.Seq {
				return nil
			}
		}
	}
	return failure
}

func startsWithInsertion(page *wire.Page) bool {
	for entry := range listEntries(page) {
		update, err := yjs.ParseUpdate(entry.Data)
		return err == nil && update.HasInsertions()
	}
	return false
}

// admitHistoryRead takes a slot of Handler.historyReads.
func (h *Handler) admitHistoryRead() *protocol.Error {
	select {
	case h.historyReads <- struct{}{}:
		return nil
	case <-time.After(service.RequestTimeout):
		return protocol.NewError(protocol.CodeOverloaded, "the node is already processing %d Yjs snapshots", maxHistoryReads)
	}
}
