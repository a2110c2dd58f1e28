package yjsocket

import (
	"cmp"
	"context"
	"iter"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
)

// editOverheadBytes approximates what a split stores for an edit beside its data.
const editOverheadBytes = 64

// history is the merge of a document's snapshot and edits up to seq.
type history struct {
	document yjs.Document
	seq      uint64
	// invalidCount counts the entries that are not Yjs updates. The first has firstInvalidSeq.
	invalidCount    int
	firstInvalidSeq uint64
	// storedBytes is the document's size in the split, unless another node has compacted it since.
	storedBytes int
}

// listEntries yields the snapshot of page, as an edit without a client, and then its edits.
func listEntries(page *wire.Page) iter.Seq[*wire.Edit] {
	return func(yield func(*wire.Edit) bool) {
		if page.Snapshot != nil && !yield(&wire.Edit{Seq: page.Snapshot.Seq, Data: page.Snapshot.Data}) {
			return
		}
		for _, edit := range page.Edits {
			if !yield(edit) {
				return
			}
		}
	}
}

// applyPage merges the next page and calls visit with what each entry added.
func (h *history) applyPage(page *wire.Page, visit func(clientID string, added *yjs.Update)) {
	if page.Snapshot != nil {
		h.storedBytes, h.firstInvalidSeq = 0, 0
	} else if len(page.Edits) > 0 && page.Edits[0].Seq != h.seq+1 {
		panic("a page does not continue the Yjs document, so a snapshot would lose edits")
	}
	for entry := range listEntries(page) {
		h.seq = entry.Seq
		h.storedBytes += len(entry.Data) + editOverheadBytes
		if update, err := yjs.ParseUpdate(entry.Data); err != nil {
			h.invalidCount++
			h.firstInvalidSeq = cmp.Or(h.firstInvalidSeq, entry.Seq)
		} else if added := h.document.Apply(update); !added.IsEmpty() {
			visit(entry.ClientId, added)
		}
	}
}

func (h *Handler) readPage(ctx context.Context, documentID string, read *wire.Read) (*wire.Page, *protocol.Error) {
	response, failure := h.submitRequest(ctx, documentID, &wire.Request{Operation: &wire.Request_Read{Read: read}})
	return response.GetPage(), failure
}
