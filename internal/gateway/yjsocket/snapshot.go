package yjsocket

import (
	"context"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/host/admission"
)

// PrepareSnapshot implements httpapi.Yjs. It refuses an application's snapshot that lacks part of a
// Yjs document up to its seq. Committed edits never change, so that stays true until it is written.
//
// A subscriber that has passed that seq never receives the snapshot. So whatever the snapshot adds to
// the document is first appended as an edit.
func (h *Handler) PrepareSnapshot(ctx context.Context, target httpapi.Target, snapshot *wire.Snapshot) *protocol.Error {
	var (
		candidate  yjs.Document
		update     *yjs.Update
		err        error
		missingSeq uint64
	)
	memory := h.config.Gate.NewReservation(admission.Background)
	defer memory.Release()
	loaded, failure := h.loadHistory(ctx, historyRead{
		documentID: target.DocumentID, historyID: target.HistoryID, first: &wire.Read{Limit: new(uint32(1)), SkipOpaque: true},
		memory: memory,
		// The first page settles most opaque documents, which so hold no memory during a round trip.
		prepare: func() *protocol.Error {
			defer h.admitInput(len(snapshot.Data))()
			if update, err = yjs.ParseUpdate(snapshot.Data); err == nil {
				candidate.Apply(update)
			}
			return memory.TryResize(max(0, candidate.MemoryBytes()-len(snapshot.Data)))
		},
		visit: func(entry *wire.Edit, stored, _ *yjs.Update) {
			if missingSeq == 0 && entry.Seq <= snapshot.Seq && stored != nil && !candidate.Subtract(stored).IsEmpty() {
				missingSeq = entry.Seq
			}
		},
	})
	// The next check of an opaque document does not read the snapshot.
	snapshot.IsOpaque = err != nil && len(snapshot.Data) > 0
	switch {
	case failure != nil || snapshot.Seq > loaded.seq || loaded.format == formatOpaque:
		return failure // The owner refuses a snapshot beyond the last seq.
	case loaded.format == formatYjs && err != nil:
		return protocol.NewError(protocol.CodeSnapshotIncomplete, "the document holds Yjs updates, and the snapshot is an %v", err)
	case loaded.format == formatYjs && missingSeq != 0:
		return protocol.NewError(protocol.CodeSnapshotIncomplete, "the snapshot at seq %d lacks the Yjs update at seq %d", snapshot.Seq, missingSeq)
	case err != nil:
		return nil
	case loaded.document.KeepsDeleted && loaded.document.HasContentDiscardedBy(update):
		return protocol.NewError(protocol.CodeSnapshotIncomplete, "the document keeps deleted content, and the snapshot lacks some; use gc: false")
	case loaded.invalidCount > 0 && loaded.source.Flags&wire.FlagYjs == 0, !update.HasInsertions():
		return nil // The application may encode its edits differently from its snapshots.
	}
	// Y.mergeUpdates keeps deleted content, which later readers would receive with the snapshot.
	if wire.HasYjsContent(loaded.source.Flags) && !loaded.document.KeepsDeleted {
		if compacted, err := candidate.Compact(); err == nil && candidate.HasDiscardedContent() {
			snapshot.Data = compacted
		}
	}
	return h.appendAddedContent(ctx, target, loaded, snapshot, update)
}

func (h *Handler) appendAddedContent(
	ctx context.Context, target httpapi.Target, loaded *storedHistory, snapshot *wire.Snapshot, update *yjs.Update,
) *protocol.Error {
	edit, failure := h.appendUpdate(ctx, target, loaded, update)
	if len(edit.GetData()) > largeInputBytes && edit.Seq == snapshot.Seq+1 {
		snapshot.Seq++ // Otherwise an imported document would be stored and read twice.
	}
	return failure
}
