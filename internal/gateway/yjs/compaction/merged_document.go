package compaction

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

// format says whose document a merge is. Without wire.FlagYjs, the first conclusive entry decides.
type format int

const (
	// formatUnknown has only empty entries, v1 updates that insert nothing, and v2 updates.
	formatUnknown format = iota
	formatYjs
	// formatOpaque belongs to another kind of application, and is never compacted.
	formatOpaque
)

// MergedDocument is the merge of a document's snapshot and edits up to Seq.
type MergedDocument struct {
	Content yjs.Document
	Seq     uint64
	format  format
	// InvalidCount counts the entries that are neither empty nor Yjs v1 updates. The first has FirstInvalidSeq.
	InvalidCount    int
	FirstInvalidSeq uint64
	// StoredBytes is the document's size in the split, unless it has been compacted since.
	StoredBytes int
}

// EntryVisitor receives an entry, its update and the new part of that. Both are nil if it is invalid.
type EntryVisitor func(entry *wire.Edit, update, added *yjs.Update)

// ApplyPage merges the next page and visits each entry that is not empty. worker may be nil.
func (d *MergedDocument) ApplyPage(page *wire.Page, worker *capacity.Worker, visit EntryVisitor) {
	if page.Snapshot != nil {
		d.StoredBytes, d.format = 0, formatUnknown
	} else if len(page.Edits) > 0 && page.Edits[0].Seq != d.Seq+1 {
		panic("a page does not continue the Yjs document, so a snapshot would lose edits")
	}
	d.ApplyFlags(page.Flags)
	for entry := range page.ListEntries() {
		worker.Yield()
		d.Seq = entry.Seq
		d.StoredBytes += len(entry.Data) + editOverheadBytes
		if len(entry.Data) > 0 {
			d.applyEntry(entry, visit)
		}
	}
}

// MeasurePage returns the most that ApplyPage adds to the cost of a merge. worker may be nil.
func MeasurePage(page *wire.Page, worker *capacity.Worker) (cost yjs.Cost) {
	for entry := range page.ListEntries() {
		worker.Yield()
		cost = cost.Add(yjs.MeasureUpdate(entry.Data, worker.Yield))
	}
	return cost
}

// ApplyFlags takes the wire.DocumentFlag bits of the document.
func (d *MergedDocument) ApplyFlags(flags uint32) {
	if flags&wire.FlagYjs != 0 {
		d.format = formatYjs
	}
	if flags&wire.FlagKeepDeleted != 0 {
		d.Content.KeepsDeleted = true
	}
}

func (d *MergedDocument) applyEntry(entry *wire.Edit, visit EntryVisitor) {
	update, err := yjs.ParseUpdate(entry.Data)
	if err != nil {
		d.InvalidCount++
		d.FirstInvalidSeq = cmp.Or(d.FirstInvalidSeq, entry.Seq)
		if !yjs.IsV2Update(entry.Data) {
			d.format = cmp.Or(d.format, formatOpaque)
		}
		visit(entry, nil, nil)
		return
	}
	if update.HasInsertions() {
		d.format = cmp.Or(d.format, formatYjs)
	}
	visit(entry, update, d.Content.Apply(update))
}

// IsCompactable is false for the document of another kind of application.
func (d *MergedDocument) IsCompactable() bool { return d.format == formatYjs || d.InvalidCount == 0 }

// loadedDocument is a merge that was read for one request.
type loadedDocument struct {
	MergedDocument
	historyID, snapshotSeq uint64
	snapshotBytes          int
	// lastSeq is the last seq of the document when the read started.
	lastSeq uint64
	source  wire.CompactionSource
}

// loadOptions describes a call of loadDocument.
type loadOptions struct {
	documentID string
	// historyID is 0 or the history that the document must have.
	historyID uint64
	first     *wire.Read
	// firstPage, unless it is nil, is the answer to first.
	firstPage *wire.Page
	// base, unless it is nil, is extended instead of an empty merge. first must continue it.
	base *loadedDocument
	// worker paces the decoding. The default has the class Background.
	worker *capacity.Worker
	// keepsDeleted makes the merge keep deleted content, although the document may not yet.
	keepsDeleted bool
	// memory grows by the peak of the merge, which lets the caller encode it. The caller releases it.
	memory *mergeMemory
	// isForCheck omits the result of an encoding from that peak.
	isForCheck bool
	// prepare, unless it is nil, runs when the first page has arrived, and may end the read.
	prepare func() *protocol.Error
	// visit may be nil.
	visit EntryVisitor
}

func (o *loadOptions) reserveMerge(ctx context.Context, cost yjs.Cost) *protocol.Error {
	if o.isForCheck {
		return o.memory.resizeReservation(ctx, cost.GetCheckBytes())
	}
	return o.memory.reserveDocument(ctx, cost)
}

// readPage returns the next page of loaded once the mergeQueue permits decoding it.
func (h *Handler) readPage(ctx context.Context, options loadOptions, loaded *loadedDocument, read *wire.Read) (*wire.Page, *protocol.Error) {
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
		if options.memory.requestShare(loaded.Content.MemoryBytes() + decodedSizeFactor*dataBytes) {
			return page, nil
		}
		if isGiven || dataBytes <= LargeInputBytes {
			return page, options.memory.waitForShare(ctx)
		}
		// Nothing accounts for a page that the cache has evicted, so a large one is read again after the wait.
		if failure := options.memory.waitForShare(ctx); failure != nil {
			return nil, failure
		}
	}
}

// loadDocument reads at least the edits that exist now, unless the document turns out to be opaque.
func (h *Handler) loadDocument(ctx context.Context, options loadOptions) (*loadedDocument, *protocol.Error) {
	if options.visit == nil {
		options.visit = func(*wire.Edit, *yjs.Update, *yjs.Update) {}
	}
	loaded := cmp.Or(options.base, &loadedDocument{historyID: options.historyID})
	worker := cmp.Or(options.worker, h.config.Gate.NewWorker(admission.Background))
	loaded.Content.Yield, loaded.Content.KeepsDeleted = worker.Yield, loaded.Content.KeepsDeleted || options.keepsDeleted
	for read := options.first; ; read = (&wire.Read{After: loaded.Seq}) {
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
		if pagememo.IsLarge(page) {
			if failure := options.reserveMerge(ctx, loaded.Content.GetCost().Add(MeasurePage(page, worker))); failure != nil {
				return nil, failure
			}
			loaded.ApplyPage(page, worker, options.visit)
		} else {
			loaded.ApplyPage(page, nil, options.visit)
		}
		if read.SkipOpaque && loaded.Seq == 0 && loaded.lastSeq > 0 {
			loaded.format = formatOpaque
		}
		options.memory.recordShare(loaded.Content.MemoryBytes())
		if failure := options.reserveMerge(ctx, loaded.Content.GetCost()); failure != nil {
			return nil, failure
		}
		if loaded.Seq >= loaded.lastSeq || loaded.format == formatOpaque {
			return loaded, nil
		}
	}
}
