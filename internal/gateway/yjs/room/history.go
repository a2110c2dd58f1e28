package room

import (
	"cmp"
	"context"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/pagememo"
	"github.com/bivane/fabric/internal/host/admission"
)

// editOverheadBytes approximates what a split stores for an edit beside its data.
const editOverheadBytes = 64

// format says whose document a history is. Without wire.FlagYjs, the first conclusive entry decides.
type format int

const (
	// formatUnknown has only empty entries, v1 updates that insert nothing, and v2 updates.
	formatUnknown format = iota
	formatYjs
	// formatOpaque belongs to another kind of application, and is never compacted.
	formatOpaque
)

// history is the merge of a document's snapshot and edits up to seq.
type history struct {
	document yjs.Document
	seq      uint64
	format   format
	// invalidCount counts the entries that are neither empty nor Yjs v1 updates. The first has firstInvalidSeq.
	invalidCount    int
	firstInvalidSeq uint64
	// storedBytes is the document's size in the split, unless it has been compacted since.
	storedBytes int
}

// entryVisitor receives an entry, its update and the new part of that. Both are nil if it is invalid.
type entryVisitor func(entry *wire.Edit, update, added *yjs.Update)

// applyPage merges the next page and visits each entry that is not empty. worker may be nil.
func (h *history) applyPage(page *wire.Page, worker *capacity.Worker, visit entryVisitor) {
	if page.Snapshot != nil {
		h.storedBytes, h.format = 0, formatUnknown
	} else if len(page.Edits) > 0 && page.Edits[0].Seq != h.seq+1 {
		panic("a page does not continue the Yjs document, so a snapshot would lose edits")
	}
	h.applyFlags(page.Flags)
	for entry := range page.ListEntries() {
		worker.Yield()
		h.seq = entry.Seq
		h.storedBytes += len(entry.Data) + editOverheadBytes
		if len(entry.Data) > 0 {
			h.applyEntry(entry, visit)
		}
	}
}

func (h *history) applyFlags(flags uint32) {
	if flags&wire.FlagYjs != 0 {
		h.format = formatYjs
	}
	if flags&wire.FlagKeepDeleted != 0 {
		h.document.KeepsDeleted = true
	}
}

func (h *history) applyEntry(entry *wire.Edit, visit entryVisitor) {
	update, err := yjs.ParseUpdate(entry.Data)
	if err != nil {
		h.invalidCount++
		h.firstInvalidSeq = cmp.Or(h.firstInvalidSeq, entry.Seq)
		if !yjs.IsV2Update(entry.Data) {
			h.format = cmp.Or(h.format, formatOpaque)
		}
		visit(entry, nil, nil)
		return
	}
	if update.HasInsertions() {
		h.format = cmp.Or(h.format, formatYjs)
	}
	visit(entry, update, h.document.Apply(update))
}

func (h *history) isCompactable() bool { return h.format == formatYjs || h.invalidCount == 0 }

// storedHistory is a history that was read for one request.
type storedHistory struct {
	history
	historyID, snapshotSeq uint64
	snapshotBytes          int
	// lastSeq is the last seq of the document when the read started.
	lastSeq uint64
	source  wire.CompactionSource
}

// historyRead describes a call of loadHistory.
type historyRead struct {
	documentID string
	// historyID is 0 or the history that the document must have.
	historyID uint64
	first     *wire.Read
	// firstPage, unless it is nil, is the answer to first.
	firstPage *wire.Page
	// base, unless it is nil, is extended instead of an empty history. first must continue it.
	base *storedHistory
	// worker paces the decoding. The default has the class Background.
	worker *capacity.Worker
	// keepsDeleted makes the history keep deleted content, although the document may not yet.
	keepsDeleted bool
	// memory grows by the size of the history. The caller releases it.
	memory *historyMemory
	// prepare, unless it is nil, runs when the first page has arrived, and may end the read.
	prepare func() *protocol.Error
	// visit may be nil.
	visit entryVisitor
}

// readPage returns the next page of loaded once the historyQueue permits decoding it.
func (h *Handler) readPage(ctx context.Context, options historyRead, loaded *storedHistory, read *wire.Read) (*wire.Page, *protocol.Error) {
	for {
		page, isGiven := options.firstPage, read == options.first && options.firstPage != nil
		if !isGiven {
			request := &wire.Request{HistoryId: loaded.historyID, Operation: &wire.Request_Read{Read: read.CloneVT()}}
			response, failure := h.submitRequest(ctx, options.documentID, request)
			if failure != nil {
				return nil, failure
			}
			page = response.Page
		}
		dataBytes := pagememo.CountDataBytes(page)
		if loaded.storedBytes+dataBytes > maxDeadlineBytes {
			disableDeadline(ctx)
		}
		if options.memory.requestShare(loaded.document.MemoryBytes() + decodedSizeFactor*dataBytes) {
			return page, nil
		}
		if isGiven || dataBytes <= largeInputBytes {
			return page, options.memory.waitForShare(ctx)
		}
		// Nothing accounts for a page that the cache has evicted, so a large one is read again after the wait.
		if failure := options.memory.waitForShare(ctx); failure != nil {
			return nil, failure
		}
	}
}

// loadHistory reads at least the edits that exist now, unless the document turns out to be opaque.
func (h *Handler) loadHistory(ctx context.Context, options historyRead) (*storedHistory, *protocol.Error) {
	if options.visit == nil {
		options.visit = func(*wire.Edit, *yjs.Update, *yjs.Update) {}
	}
	loaded := cmp.Or(options.base, &storedHistory{historyID: options.historyID})
	worker := cmp.Or(options.worker, h.config.Gate.NewWorker(admission.Background))
	loaded.document.Yield, loaded.document.KeepsDeleted = worker.Yield, loaded.document.KeepsDeleted || options.keepsDeleted
	for read := options.first; ; read = (&wire.Read{After: loaded.seq}) {
		page, failure := h.readPage(ctx, options, loaded, read)
		if failure == nil && read == options.first && options.prepare != nil {
			failure = options.prepare()
		}
		if failure != nil {
			return nil, failure
		}
		if read == options.first {
			loaded.lastSeq, loaded.historyID, loaded.source.Flags = page.Seq, page.HistoryId, page.Flags
		}
		if page.Snapshot != nil {
			loaded.snapshotSeq, loaded.snapshotBytes, loaded.source.SnapshotIndex = page.Snapshot.Seq, len(page.Snapshot.Data), page.SnapshotIndex
		}
		otherBytes := options.memory.GetSizeBytes() - loaded.document.MemoryBytes()
		if pagememo.IsLarge(page) {
			loaded.applyPage(page, worker, options.visit)
		} else {
			loaded.applyPage(page, nil, options.visit)
		}
		if read.SkipOpaque && loaded.seq == 0 && loaded.lastSeq > 0 {
			loaded.format = formatOpaque
		}
		options.memory.recordShare(loaded.document.MemoryBytes())
		// The number of round trips is unknown once a page without a limit has ended below lastSeq.
		if loaded.storedBytes > maxDeadlineBytes || read.Limit == nil && loaded.seq < loaded.lastSeq {
			disableDeadline(ctx)
		}
		if failure := options.memory.resizeReservation(ctx, otherBytes+loaded.document.MemoryBytes()); failure != nil {
			return nil, failure
		}
		if loaded.seq >= loaded.lastSeq || loaded.format == formatOpaque {
			return loaded, nil
		}
	}
}
