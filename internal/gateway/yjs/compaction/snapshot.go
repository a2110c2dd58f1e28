package compaction

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/convert"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/serving/service"
)

// PrepareSnapshot implements httpapi.Yjs. It refuses an application's snapshot that lacks part of a
// Yjs document up to its seq. Committed edits never change, so that stays true until it is written.
//
// A subscriber that has passed that seq never receives the snapshot. So whatever the snapshot adds to
// the document is first appended as an edit, which the owner accepts only if it would accept the snapshot.
func (h *Handler) PrepareSnapshot(ctx context.Context, target *httpapi.Target, snapshot *wire.Snapshot, fence *protocol.Fence) *protocol.Error {
	ctx = attachTarget(ctx, *target)
	refusal := h.checkSnapshot(ctx, target, snapshot, fence)
	if fence.GetIsRetry() && refusal.GetCode() == protocol.CodeDocumentTooLarge {
		// The append of an earlier attempt may have been committed after the check read the document.
		refusal = h.checkSnapshot(ctx, target, snapshot, fence)
	}
	if refusal == nil || refusal.Retryable || !fence.GetIsRetry() {
		return refusal
	}
	// An earlier attempt could still be accepted, so a snapshot without effect raises the fence count (I11).
	raise := &wire.Request{HistoryId: target.HistoryID, Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{}}}
	_, failure := h.submitRequest(ctx, target.DocumentID, convert.ApplyFence(raise, fence))
	return cmp.Or(failure, refusal)
}

func (h *Handler) checkSnapshot(ctx context.Context, target *httpapi.Target, snapshot *wire.Snapshot, fence *protocol.Fence) *protocol.Error {
	var (
		candidate  yjs.Document
		update     *yjs.Update
		err        error
		missingSeq uint64
		hasYjsEdit bool
		// containsNextEdit is set if the snapshot contains the edit at snapshot.Seq+1, and an earlier attempt was to replace that.
		containsNextEdit bool
	)
	memory := h.newMergeMemory()
	defer memory.Release()
	loaded, failure := h.loadDocument(ctx, loadOptions{
		documentID: target.DocumentID, historyID: target.HistoryID, first: &wire.Read{Limit: new(uint32(1)), SkipOpaque: true},
		memory: memory,
		// The first page settles most opaque documents, which so hold no memory during a round trip.
		prepare: func() *protocol.Error {
			if failure := h.reserveInput(ctx, memory, snapshot.Data); failure != nil {
				return failure
			}
			release, failure := h.admitRequestInput(ctx, len(snapshot.Data))
			if failure != nil {
				return failure
			}
			defer release()
			if update, err = yjs.ParseUpdate(snapshot.Data); err == nil {
				candidate.Apply(update)
			}
			return nil
		},
		visit: func(entry *wire.Edit, stored, _ *yjs.Update) {
			if missingSeq == 0 && entry.Seq <= snapshot.Seq && stored != nil && !containsUpdate(&candidate, stored) {
				missingSeq = entry.Seq
			}
			if entry.Seq == snapshot.Seq+1 && stored != nil && strings.HasPrefix(entry.ClientId, formatImportPrefix(snapshot.Seq)) {
				containsNextEdit = containsUpdate(&candidate, stored)
			}
			hasYjsEdit = hasYjsEdit || entry.ClientId != "" && stored != nil && stored.HasInsertions()
		},
	})
	if failure != nil {
		return failure
	}
	target.HistoryID = loaded.historyID // A restore may replace the edits that were checked.
	// The next check of an opaque document does not read the snapshot.
	snapshot.IsOpaque = err != nil && len(snapshot.Data) > 0
	switch {
	case snapshot.Seq > loaded.lastSeq:
		// The owner would accept it unchecked once another edit has arrived.
		failure = protocol.NewError(protocol.CodeSnapshotBeyondEnd, "the snapshot's seq is %d, and the last seq is %d", snapshot.Seq, loaded.lastSeq)
		failure.Seq = loaded.lastSeq
		return failure
	case snapshot.Seq < loaded.snapshotSeq || loaded.format == formatOpaque:
		return nil // The owner ignores an obsolete snapshot.
	case loaded.format == formatYjs && err != nil:
		return protocol.NewError(protocol.CodeSnapshotIncomplete, "the document holds Yjs updates, and the snapshot is an %v", err)
	case loaded.format == formatYjs && missingSeq != 0:
		return protocol.NewError(protocol.CodeSnapshotIncomplete, "the snapshot at seq %d lacks the Yjs update at seq %d", snapshot.Seq, missingSeq)
	case err != nil:
		return nil
	case loaded.Content.KeepsDeleted && loaded.Content.HasContentDiscardedBy(update):
		return protocol.NewError(protocol.CodeSnapshotIncomplete, "the document keeps deleted content, and the snapshot lacks some; use gc: false")
	case loaded.InvalidCount > 0 && !hasYjsEdit && !wire.HasYjsContent(loaded.source.Flags), !update.HasInsertions() && loaded.format != formatYjs:
		return nil // The application may encode its edits differently from its snapshots.
	case loaded.Content.IsMisrepresentedBy(update):
		// Subscribers keep the content that they have under an ID, so no permission makes this a change that they would receive.
		return protocol.NewError(protocol.CodeSnapshotIncomplete, "the snapshot has other content than the document under a Yjs ID, or lacks content that is not deleted")
	}
	// Y.mergeUpdates keeps deleted content, which later readers would receive with the snapshot.
	if !loaded.Content.KeepsDeleted {
		if compacted, err := candidate.EncodeCompacted(); err == nil && candidate.HasDiscardedContent() {
			snapshot.Data = compacted
		}
	}
	if target.MayAppend {
		if containsNextEdit && loaded.Content.Subtract(update).IsEmpty() {
			advanceBase(snapshot, loaded)
			snapshot.Seq++ // An earlier attempt has appended the added content, which must not count twice toward the size limit.
			return nil
		}
		return h.appendAddedContent(ctx, *target, loaded, snapshot, update, fence)
	}
	if loaded.Content.IsChangedBy(update) {
		return protocol.NewError(protocol.CodePermissionDenied, "the snapshot changes the document's content, which requires the permission write")
	}
	return nil
}

// advanceBase keeps the snapshots up to loaded from superseding an import. loaded must show that no attempt of it has succeeded.
func advanceBase(snapshot *wire.Snapshot, loaded *loadedDocument) {
	if snapshot.Base != nil {
		snapshot.Base = &wire.SnapshotBase{Seq: snapshot.Base.Seq, SnapshotIndex: loaded.source.SnapshotIndex}
	}
}

// formatImportPrefix returns the start of the client ID of an edit that the snapshot at seq appends and also replaces.
// Its 8 bytes leave the ID 90 random bits.
func formatImportPrefix(seq uint64) string { return fmt.Sprintf("s%07x", seq%(1<<28)) }

// containsUpdate counts the deletions that Yjs derives from candidate, which a compaction or a PATCH has stored
// although no client's update has them. It may compact candidate, which caches its result.
func containsUpdate(candidate *yjs.Document, update *yjs.Update) bool {
	missing := candidate.Subtract(update)
	if missing.HasDeletions() && !missing.HasInsertions() {
		_, _ = candidate.Compact() // After an error, the deletions that it has not derived count as missing.
		missing = candidate.Subtract(missing)
	}
	return missing.IsEmpty()
}

func (h *Handler) appendAddedContent(
	ctx context.Context, target httpapi.Target, loaded *loadedDocument, snapshot *wire.Snapshot, update *yjs.Update, fence *protocol.Fence,
) *protocol.Error {
	if failure := loaded.checkDependencies(target, update); failure != nil {
		return failure
	}
	request, _, failure := loaded.planUpdate(update)
	if request == nil {
		return failure
	}
	advanceBase(snapshot, loaded)
	// A large import would otherwise be stored and read twice.
	guard := &wire.SnapshotGuard{
		Seq: snapshot.Seq, SizeBytes: uint64(len(snapshot.Data)), ReplacesNextEdit: len(request.Edits[0]) > LargeInputBytes, Base: snapshot.Base,
	}
	if fence != nil {
		guard.FenceCount = new(fence.GetCount())
	}
	if guard.ReplacesNextEdit {
		target.ClientID = service.MakeRequestClientID(formatImportPrefix(snapshot.Seq) + rand.Text())
	}
	request.SnapshotGuard = guard
	seq, failure := h.submitAppend(ctx, target, loaded, request)
	// A superseded snapshot would succeed without its added content.
	if failure.GetCode() == protocol.CodeExpectedSeqMismatch && snapshot.Base == nil {
		return nil // The snapshot is fenced or obsolete for good, and the owner answers it accordingly.
	}
	if guard.ReplacesNextEdit && seq == snapshot.Seq+1 {
		snapshot.Seq++
	}
	return failure
}
