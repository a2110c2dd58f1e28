package compaction

import (
	"context"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
)

// An owner sets wire.FlagYjs only with a document's first edit, because it does not know what earlier edits
// hold. A gateway sets it for a Yjs writer once it has read that all of them are Yjs updates.

func (d *loadedDocument) needsYjsFlag() bool {
	return d.source.Flags&wire.FlagYjs == 0 && d.format == formatYjs && d.InvalidCount == 0
}

// commitFlags sets the flags that a Yjs writer's request implies, and that loaded lacks.
func (h *Handler) commitFlags(ctx context.Context, documentID string, loaded *loadedDocument, keepsDeleted bool) *protocol.Error {
	read := &wire.Read{
		Limit: new(uint32(0)), MarksYjs: loaded.needsYjsFlag(), KeepDeleted: keepsDeleted && loaded.source.Flags&wire.FlagKeepDeleted == 0,
	}
	if !read.MarksYjs && !read.KeepDeleted {
		return nil
	}
	response, failure := h.submitRequest(ctx, documentID, &wire.Request{HistoryId: loaded.historyID, Operation: &wire.Request_Read{Read: read}})
	if failure == nil {
		loaded.source.Flags |= response.Page.Flags & GetAppendFlags(keepsDeleted)
	}
	return failure
}

// MarkYjsDocument follows the open of a Yjs writer, and does not block. After a failure the next writer tries again.
func (h *Handler) MarkYjsDocument(documentID string, head *wire.Page) {
	if head.Seq == 0 || head.Flags&wire.FlagYjs != 0 {
		return
	}
	h.markings.DoChan(documentID, func() (any, error) {
		memory := h.newMergeMemory()
		defer memory.Release()
		loaded, failure := h.loadDocument(h.ctx, loadOptions{
			documentID: documentID, historyID: head.HistoryId, first: &wire.Read{SkipOpaque: true}, memory: memory,
		})
		if failure == nil {
			failure = h.commitFlags(h.ctx, documentID, loaded, false)
		}
		return failure, nil
	})
}
