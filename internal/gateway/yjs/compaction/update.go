package compaction

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/serving/service"
)

// GetAppendFlags returns the wire.DocumentFlag bits that a Yjs writer sets.
func GetAppendFlags(keepsDeleted bool) uint32 {
	if keepsDeleted {
		return wire.FlagYjs | wire.FlagKeepDeleted
	}
	return wire.FlagYjs
}

// attemptUpdate returns a refusal that is not final yet.
func (h *Handler) attemptUpdate(ctx context.Context, target httpapi.Target, data []byte, attempt *updateAttempt) (seq uint64, failure *protocol.Error) {
	memory := h.newMergeMemory()
	defer memory.Release()
	update, failure := h.parseUpload(ctx, memory, data)
	if failure != nil {
		return 0, failure
	}
	// Concatenated updates are no state.
	target.RequiresGCChoice = target.RequiresGCChoice && bytes.Equal(update.Encode(), data)
	if !target.IsDryRun && update.HasDeletions() {
		h.compactor.addWriter(target.DocumentID)
		defer h.compactor.removeWriter(target.DocumentID)
	}
	loaded, needsDocument, failure := h.loadForUpdate(ctx, target, update, memory)
	if loaded != nil {
		attempt.historyID, attempt.checkedSeq = loaded.historyID, loaded.Seq
	}
	if failure != nil || target.IsDryRun {
		return 0, failure
	}
	if failure := attempt.checkRestore(target, loaded, update); failure != nil {
		return 0, failure
	}
	hasMapWrites := update.HasMapWrites() // The plan is the last use of update, whose memory is free then.
	request, hasDeletions, failure := loaded.planUpdate(update)
	if failure != nil {
		return 0, failure
	}
	if request == nil {
		return loaded.Seq, h.commitFlags(ctx, target.DocumentID, loaded, target.KeepsDeleted)
	}
	if request.Attempt, failure = attempt.awaitStart(ctx, needsDocument); failure != nil {
		return 0, failure
	}
	target.ClientID = cmp.Or(attempt.restoreClientID, target.ClientID, attempt.deriveClientID())
	storedBytes, hasCompactedSize := loaded.StoredBytes+len(request.Edits[0]), request.CompactedSize != nil
	seq, failure = h.submitAppend(ctx, target, loaded, request)
	if failure == nil && seq <= loaded.lastSeq {
		return 0, protocol.NewError(protocol.CodeClientSeqReused, "the document has lost the content of the equal update at seq %d", seq)
	}
	// compactFullDocument would otherwise wait for the memory of this request.
	loaded.Content = yjs.Document{}
	memory.Release()
	// The plan has every deletion that follows from the update, unless another edit precedes the append.
	if hasDeletions || hasMapWrites && seq != loaded.Seq+1 {
		h.compactor.addWriter(target.DocumentID)
		defer h.compactor.removeWriter(target.DocumentID)
	}
	switch {
	case failure.GetCode() == protocol.CodeDocumentTooLarge && hasCompactedSize:
		h.compactor.compactFullDocument(target.DocumentID)
		return 0, protocol.NewError(protocol.CodeUnavailable, "the document has grown since seq %d, at which the update would fit", loaded.Seq)
	case failure != nil:
		return 0, failure
	case storedBytes > service.MaxDocumentBytes:
		h.compactor.compactFullDocument(target.DocumentID)
	}
	_ = h.commitFlags(ctx, target.DocumentID, loaded, false) // The update is stored, and the next one tries again.
	return seq, nil
}

// AppendToFullDocument stores the new part of a valid update if the compacted document has room for it. It checks no dependency.
func (h *Handler) AppendToFullDocument(ctx context.Context, target httpapi.Target, update []byte) *protocol.Error {
	memory := h.newMergeMemory()
	defer memory.Release()
	if failure := h.reserveInput(ctx, memory, update); failure != nil {
		return failure
	}
	loaded, failure := h.loadDocument(ctx, loadOptions{
		documentID: target.DocumentID, historyID: target.HistoryID, memory: memory, keepsDeleted: target.KeepsDeleted,
		first: &wire.Read{Create: target.HistoryID == 0},
	})
	if failure != nil {
		return failure
	}
	request, _, failure := loaded.planUpdate(yjs.ParseValidUpdate(update))
	if request == nil {
		return failure
	}
	_, failure = h.submitAppend(ctx, target, loaded, request)
	loaded.Content = yjs.Document{}
	memory.Release()
	if failure == nil {
		h.compactor.compactFullDocument(target.DocumentID)
	}
	return failure
}

// loadForUpdate refuses an update that Yjs would apply in part. It creates a missing document only for an
// update that an empty one accepts, and otherwise sets needsDocument.
func (h *Handler) loadForUpdate(
	ctx context.Context, target httpapi.Target, update *yjs.Update, memory *mergeMemory,
) (loaded *loadedDocument, needsDocument bool, failure *protocol.Error) {
	empty := MergedDocument{Content: yjs.Document{KeepsDeleted: target.KeepsDeleted}}
	refusal := empty.checkUpdate(target, update)
	if refusal == nil && update.MemoryBytes() > service.MaxDocumentBytes {
		empty.Content.Apply(update)
		refusal = checkSize(update, len(empty.Content.EncodeDifference(nil)))
	}
	loaded, failure = h.loadDocument(ctx, loadOptions{
		documentID: target.DocumentID, historyID: target.HistoryID, memory: memory, keepsDeleted: target.KeepsDeleted,
		first: &wire.Read{Create: target.HistoryID == 0 && refusal == nil && !target.IsDryRun},
	})
	switch {
	case failure == nil && target.ComparesContent && loaded.Content.HasConflict(update):
		return loaded, false, protocol.NewError(protocol.CodeYjsIDConflict, "the document has other content under an ID of the update at seq %d", loaded.Seq)
	case failure == nil:
		return loaded, refusal != nil, loaded.checkUpdate(target, update)
	case failure.Code == protocol.CodeNotFound && target.HistoryID == 0:
		return nil, false, cmp.Or(refusal, failure)
	default:
		return nil, false, failure
	}
}

// checkUpdate takes an update for an empty document to be an import, if Yjs can read something from it. The state of another
// server has all deletions that it ever received, so they say nothing about its pending insertions.
func (d *MergedDocument) checkUpdate(target httpapi.Target, update *yjs.Update) *protocol.Error {
	if target.RequiresDependencies || !update.HasDeletions() || !d.Content.IsEmpty() || !update.IsReadableState() {
		return d.checkDependencies(target, update)
	}
	if target.RequiresGCChoice && !d.Content.KeepsDeleted && update.IsStateWithDeletedContent() {
		return protocol.NewError(protocol.CodeInvalidRequest, "the state has deleted content, as that of a Y.Doc with gc: false or a merge of updates does; "+
			"pass gc=false to keep it for Y.snapshot versions, or gc=true to discard it")
	}
	return nil
}

// checkDependencies lets the PATCH requests of a job arrive in any order, unless one would lose the content
// that it replaces while its insertions stay pending.
func (d *MergedDocument) checkDependencies(target httpapi.Target, update *yjs.Update) *protocol.Error {
	added := d.Content.Subtract(update)
	if (target.RequiresDependencies || added.HasInsertions() && added.HasDeletions()) && !d.Content.HasDependencies(added) {
		return protocol.NewError(protocol.CodeMissingDependency, "the update depends on content that the document lacks at seq %d", d.Seq)
	}
	return nil
}

// submitAppend stores the result of PlanAppend.
func (h *Handler) submitAppend(ctx context.Context, target httpapi.Target, loaded *loadedDocument, request *wire.Append) (seq uint64, failure *protocol.Error) {
	request.ClientId, request.FirstClientSeq, request.IsAnonymous = cmp.Or(target.ClientID, service.MakeRequestClientID(rand.Text())), 1, true
	request.Subject, request.IsBot, request.TokenIssuedAt = target.Subject, target.IsBot, target.TokenIssuedAt
	response, failure := h.submitRequest(ctx, target.DocumentID,
		&wire.Request{HistoryId: loaded.historyID, Operation: &wire.Request_Append{Append: request}})
	if failure != nil {
		return 0, failure
	}
	return response.Acks[0].FirstSeq, nil
}

// planUpdate is PlanAppend, but returns no append if the document has all of update. hasDeletions includes
// the deletions that Yjs derives, such as that of a concurrent map value.
func (d *MergedDocument) planUpdate(update *yjs.Update) (request *wire.Append, hasDeletions bool, failure *protocol.Error) {
	missing := d.Content.Subtract(update)
	if missing.IsEmpty() {
		return nil, false, nil
	}
	hasOwnDeletions := missing.HasDeletions() // The blocks of update are free before the plan has its own.
	added, sizeBytes := d.Content.PlanMerge([]*yjs.Update{update})
	hasDeletions = added.HasDeletions()
	if hasDeletions && !hasOwnDeletions && !d.Content.HasDependencies(added) {
		added = added.SelectInsertions(nil) // The owner would take the derived deletions for those of a replacement.
	}
	request, failure = d.createAppend(added, sizeBytes)
	return request, hasDeletions, failure
}

// PlanAppend returns an append, without a client, of one edit with everything that updates add. The
// owner accepts it if the document fits its limit once compacted, so a change that deletes as much as it
// inserts stays atomic in a full document.
func (d *MergedDocument) PlanAppend(updates ...*yjs.Update) (*wire.Append, *protocol.Error) {
	return d.createAppend(d.Content.PlanMerge(updates))
}

// createAppend takes the results of PlanMerge.
func (d *MergedDocument) createAppend(added *yjs.Update, sizeBytes int) (*wire.Append, *protocol.Error) {
	if failure := checkSize(added, sizeBytes); failure != nil {
		return nil, failure
	}
	request := &wire.Append{Edits: [][]byte{added.Encode()}, Flags: GetAppendFlags(d.Content.KeepsDeleted)}
	if sizeBytes <= service.MaxDocumentBytes && d.IsCompactable() {
		request.CompactedSize = &wire.CompactedSize{Seq: d.Seq, SizeBytes: uint64(sizeBytes)}
	}
	return request, nil
}

// checkSize takes the size of the compacted document with added. The owner has a reserve for an edit that only deletes.
func checkSize(added *yjs.Update, sizeBytes int) *protocol.Error {
	if sizeBytes > service.MaxDocumentBytes && added.HasInsertions() {
		return protocol.NewError(protocol.CodeDocumentTooLarge,
			"the document would have %d bytes, and the limit is %d (128 MiB)", sizeBytes, service.MaxDocumentBytes)
	}
	return nil
}
