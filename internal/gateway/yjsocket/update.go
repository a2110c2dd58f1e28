package yjsocket

import (
	"cmp"
	"context"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

func getAppendFlags(keepsDeleted bool) uint32 {
	if keepsDeleted {
		return wire.FlagYjs | wire.FlagKeepDeleted
	}
	return wire.FlagYjs
}

// StoreUpdate implements httpapi.Yjs.
func (h *Handler) StoreUpdate(ctx context.Context, target httpapi.Target, data []byte) (seq uint64, failure *protocol.Error) {
	release := h.admitInput(len(data))
	update, err := yjs.ParseClientSequence(data)
	release()
	if err != nil {
		return 0, protocol.NewError(protocol.CodeInvalidYjsUpdate, "the body is an %v", err)
	}
	memory := h.config.Gate.NewReservation(admission.Background)
	defer memory.Release()
	// The request has reserved data itself.
	if failure := memory.TryResize(max(0, update.MemoryBytes()-len(data))); failure != nil {
		return 0, failure
	}
	if update.HasDeletions() {
		h.compactor.addWriter(target.DocumentID)
		defer h.compactor.removeWriter(target.DocumentID)
	}
	loaded, failure := h.loadHistory(ctx, historyRead{
		documentID: target.DocumentID, historyID: target.HistoryID, memory: memory,
		first: &wire.Read{Create: target.HistoryID == 0, KeepDeleted: target.KeepsDeleted},
	})
	if failure != nil {
		return 0, failure
	}
	if !loaded.document.HasDependencies(update) {
		return 0, protocol.NewError(protocol.CodeMissingDependency, "the update depends on content that the document lacks at seq %d", loaded.seq)
	}
	edit, failure := h.appendUpdate(ctx, target, loaded, update)
	if failure == nil && loaded.storedBytes+len(edit.Data) > service.MaxDocumentBytes {
		h.compactor.compactFullDocument(target.DocumentID)
	}
	return edit.GetSeq(), failure
}

// appendUpdate stores the part of update that loaded lacks as one edit. If there is none, the result
// has the seq of loaded and no data.
func (h *Handler) appendUpdate(
	ctx context.Context, target httpapi.Target, loaded *storedHistory, update *yjs.Update,
) (*wire.Edit, *protocol.Error) {
	if loaded.document.Subtract(update).IsEmpty() {
		return &wire.Edit{Seq: loaded.seq}, nil
	}
	request, failure := loaded.planAppend(update)
	if failure != nil {
		return nil, failure
	}
	request.ClientId, request.FirstClientSeq, request.Subject = cmp.Or(target.ClientID, generateClientID()), 1, target.Subject
	request.IsBot = target.IsBot
	data, hasCompactedSize := request.Edits[0], request.CompactedSize != nil
	response, failure := h.submitRequest(ctx, target.DocumentID,
		&wire.Request{HistoryId: loaded.historyID, Operation: &wire.Request_Append{Append: request}})
	switch {
	case failure.GetCode() == protocol.CodeDocumentTooLarge && hasCompactedSize:
		h.compactor.compactFullDocument(target.DocumentID)
		return nil, protocol.NewError(protocol.CodeUnavailable, "the document has grown since seq %d, at which the update would fit", loaded.seq)
	case failure != nil:
		return nil, failure
	}
	return &wire.Edit{Seq: response.Acks[0].FirstSeq, Data: data}, nil
}

// planAppend returns an append, without a client, of one edit with everything that updates add. The
// owner accepts it if the document fits its limit once compacted, so a change that deletes as much as it
// inserts stays atomic in a full document.
func (h *history) planAppend(updates ...*yjs.Update) (*wire.Append, *protocol.Error) {
	added, sizeBytes := h.document.PlanMerge(updates)
	if sizeBytes > service.MaxDocumentBytes {
		return nil, protocol.NewError(protocol.CodeDocumentTooLarge,
			"the document would have %d bytes, and the limit is %d (128 MiB)", sizeBytes, service.MaxDocumentBytes)
	}
	request := &wire.Append{Edits: [][]byte{added.Encode()}, Flags: getAppendFlags(h.document.KeepsDeleted)}
	if h.isCompactable() {
		request.CompactedSize = &wire.CompactedSize{Seq: h.seq, SizeBytes: uint64(sizeBytes)}
	}
	return request, nil
}
