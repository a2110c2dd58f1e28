package compaction

import (
	"cmp"
	"context"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/serving/service"
)

// A session of the native protocol catches up in one of two ways. With a state vector, it gets the difference from
// the merged document, as a y-websocket client does. Without one, it gets the stored edits unless the eraser objects.

// NeedsMerge implements native.YjsMerger.
func (h *Handler) NeedsMerge(options *service.OpenOptions, vector yjs.StateVector, head *wire.Page) bool {
	switch {
	case options.SkipHistory || options.After >= head.Seq:
		return false
	case vector == nil:
		return h.eraser.needsCheck(options.DocumentID, getEditor(options), head)
	case head.Flags&wire.FlagKeepDeleted != 0 || isCompacted(head):
		// The stored entries have nothing to hide, so a merge only serves to shorten a snapshot.
		return head.Snapshot != nil && len(vector) > 0
	default:
		return true
	}
}

// MergePage implements native.YjsMerger.
func (h *Handler) MergePage(
	ctx context.Context, options *service.OpenOptions, vector yjs.StateVector, head *wire.Page,
) (page *wire.Page, failure *protocol.Error) {
	if vector == nil {
		return h.eraser.checkPage(ctx, options.DocumentID, getEditor(options), head)
	}
	loadFailure := h.merger.useDocument(ctx, options.DocumentID, head, func(merged *sharedMerge) {
		if !merged.loaded.IsCompactable() {
			return
		}
		if failure = merged.reserveEncoding(ctx); failure != nil {
			return
		}
		if page = newSnapshotPage(head, merged.encodeDifference(vector)); merged.loaded.InvalidCount > 0 {
			page.InvalidSeq = new(merged.loaded.FirstInvalidSeq)
		}
	})
	failure = cmp.Or(loadFailure, failure)
	// A node that cannot decode the document can still pass it on.
	if failure.GetCode() == protocol.CodeOverloaded && (head.Flags&wire.FlagKeepDeleted != 0 || isCompacted(head)) {
		return nil, nil
	}
	return page, failure
}

// getEditor returns options if they are those of an editor, and otherwise nil.
func getEditor(options *service.OpenOptions) *service.OpenOptions {
	if options.Editor {
		return options
	}
	return nil
}

// isCompacted reports whether head has all of the document in a snapshot that a node has written or checked.
func isCompacted(head *wire.Page) bool {
	return head.Snapshot.GetSeq() == head.Seq && wire.HasYjsContent(head.Flags)
}

// newSnapshotPage returns the page that has snapshot in place of the content of head.
func newSnapshotPage(head *wire.Page, snapshot *wire.Snapshot) *wire.Page {
	page := head.CopyHeader(nil)
	page.Seq, page.Snapshot = snapshot.Seq, snapshot
	return page
}
