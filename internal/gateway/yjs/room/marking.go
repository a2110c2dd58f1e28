package room

import (
	"context"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

// An owner sets wire.FlagYjs only with a document's first edit, because it does not know what earlier edits
// hold. A gateway sets it for a Yjs writer once it has read that all of them are Yjs updates.

func (h *storedHistory) needsYjsFlag() bool {
	return h.source.Flags&wire.FlagYjs == 0 && h.format == formatYjs && h.invalidCount == 0
}

// commitFlags sets the flags that a Yjs writer's request implies, and that loaded lacks.
func (h *Handler) commitFlags(ctx context.Context, documentID string, loaded *storedHistory, keepsDeleted bool) *protocol.Error {
	read := &wire.Read{
		Limit: new(uint32(0)), MarksYjs: loaded.needsYjsFlag(), KeepDeleted: keepsDeleted && loaded.source.Flags&wire.FlagKeepDeleted == 0,
	}
	if !read.MarksYjs && !read.KeepDeleted {
		return nil
	}
	response, failure := h.submitRequest(ctx, documentID, &wire.Request{HistoryId: loaded.historyID, Operation: &wire.Request_Read{Read: read}})
	if failure == nil {
		loaded.source.Flags |= response.Page.Flags & getAppendFlags(keepsDeleted)
	}
	return failure
}

// markYjsDocument follows the open of a Yjs writer, and does not block. After a failure the next writer tries again.
func (h *Handler) markYjsDocument(documentID string, head *wire.Page) {
	if head.Seq == 0 || head.Flags&wire.FlagYjs != 0 {
		return
	}
	h.markings.DoChan(documentID, func() (any, error) {
		memory := h.newHistoryMemory()
		defer memory.Release()
		loaded, failure := h.loadHistory(h.ctx, historyRead{
			documentID: documentID, historyID: head.HistoryId, first: &wire.Read{SkipOpaque: true}, memory: memory,
		})
		if failure == nil {
			failure = h.commitFlags(h.ctx, documentID, loaded, false)
		}
		return failure, nil
	})
}

// markingListener is the listener of a Yjs writer of the native protocol.
type markingListener struct {
	service.Listener
	handler    *Handler
	documentID string
}

func (l markingListener) HandleOpened(head *wire.Page, route service.RouteStatistics) {
	l.handler.markYjsDocument(l.documentID, head)
	l.Listener.HandleOpened(head, route)
}

func (l markingListener) HandlePresenceRefusal(failure *protocol.Error) {
	service.ReportPresenceRefusal(l.Listener, failure)
}
