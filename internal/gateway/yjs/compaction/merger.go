package compaction

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/step"
	"github.com/bivane/fabric/internal/host/admission"
)

// merger decodes a document once for all readers that catch up with it at the same time. Unlike a room it
// does not follow the document, so a session that is current costs no memory for the content.
type merger struct {
	handler *Handler

	mutex     sync.Mutex
	documents map[mergeKey]*sharedMerge
}

type mergeKey struct {
	documentID string
	historyID  uint64
	// keepsDeleted separates the merges, because an earlier one may have discarded what the document now keeps.
	keepsDeleted bool
}

func getMergeKey(documentID string, head *wire.Page) mergeKey {
	return mergeKey{documentID, head.HistoryId, head.Flags&wire.FlagKeepDeleted != 0}
}

// sharedMerge is the merge of a document's entries up to some seq.
type sharedMerge struct {
	key mergeKey
	// merger.mutex guards referenceCount.
	referenceCount int

	// lock guards the other fields. A reader that has left stops waiting for it.
	lock *semaphore.Weighted
	// loaded is nil before the first load, and after a failure.
	loaded *loadedDocument
	// failure is final. It answers the readers that have waited for the load, which would each repeat it otherwise.
	failure        *protocol.Error
	memory         *mergeMemory
	invalidEntries []*wire.Edit
	hasRepetition  bool
	// isChecked is set once all of loaded has been searched for deleted content.
	isChecked bool
	// snapshot is nil or the encoding of all of loaded, which its readers share.
	snapshot *wire.Snapshot
}

func newMerger(h *Handler) *merger {
	return &merger{handler: h, documents: map[mergeKey]*sharedMerge{}}
}

// useDocument calls use with exclusive access to a merge that has reached head.Seq, or that is opaque.
func (m *merger) useDocument(ctx context.Context, documentID string, head *wire.Page, use func(*sharedMerge)) *protocol.Error {
	merged := m.acquireDocument(getMergeKey(documentID, head))
	defer m.releaseDocument(merged)
	if merged.lock.Acquire(ctx, 1) != nil {
		return step.ErrCancelled
	}
	defer merged.lock.Release(1)
	if merged.failure == nil && (merged.loaded == nil || merged.loaded.Seq < head.Seq) {
		m.extendDocument(merged, head)
	}
	if merged.failure == nil {
		use(merged)
	}
	return merged.failure
}

// retainDocument keeps the merge of a document for duration, also if no reader uses it.
func (m *merger) retainDocument(key mergeKey, duration time.Duration) {
	merged := m.acquireDocument(key)
	time.AfterFunc(duration, func() { m.releaseDocument(merged) })
}

func (m *merger) acquireDocument(key mergeKey) *sharedMerge {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	merged := m.documents[key]
	if merged == nil {
		memory := &mergeMemory{Reservation: m.handler.config.Gate.NewReservation(admission.Read), queue: &m.handler.merges}
		merged = &sharedMerge{key: key, lock: semaphore.NewWeighted(1), memory: memory}
		m.documents[key] = merged
	}
	merged.referenceCount++
	return merged
}

func (m *merger) releaseDocument(merged *sharedMerge) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if merged.referenceCount--; merged.referenceCount == 0 {
		merged.memory.Release()
		m.forgetDocument(merged)
	}
}

// forgetDocument requires m.mutex.
func (m *merger) forgetDocument(merged *sharedMerge) {
	if m.documents[merged.key] == merged {
		delete(m.documents, merged.key)
	}
}

// extendDocument requires merged.lock. It continues after its reader has left, because others may wait for it.
func (m *merger) extendDocument(merged *sharedMerge, head *wire.Page) {
	h := m.handler
	options := loadOptions{
		documentID: merged.key.documentID, historyID: merged.key.historyID, first: &wire.Read{},
		memory: merged.memory, worker: h.config.Gate.NewWorker(admission.Read), visit: merged.visitEntry, isForCheck: true,
	}
	// A snapshot may have replaced invalid entries since, so such a merge starts again.
	if merged.loaded != nil && merged.loaded.InvalidCount == 0 {
		options.base, options.first.After = merged.loaded, merged.loaded.Seq
	} else if merged.invalidEntries = nil; startsDocument(head) {
		options.firstPage = head
	}
	merged.snapshot, merged.isChecked = nil, false
	merged.loaded, merged.failure = h.loadDocument(h.ctx, options)
	if merged.failure == nil {
		// A merge that is complete must not hold up those in the mergeQueue.
		merged.memory.leaveQueue()
		return
	}
	merged.memory.Release()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.forgetDocument(merged)
}

// startsDocument reports whether page has the document's first entry.
func startsDocument(page *wire.Page) bool {
	return page.Snapshot != nil || len(page.Edits) > 0 && page.Edits[0].Seq == 1
}

func (d *sharedMerge) visitEntry(entry *wire.Edit, update, added *yjs.Update) {
	if update == nil {
		d.invalidEntries = append(d.invalidEntries, entry)
	} else if isRepetition(update, added) {
		d.hasRepetition = true
	}
}

// reserveEncoding precedes encodeDifference and encodeSnapshot. A reader that gets the stored edits needs no such memory.
func (d *sharedMerge) reserveEncoding(ctx context.Context) *protocol.Error {
	return d.memory.reserveDocument(ctx, d.loaded.Content.GetCost())
}

// encodeDifference returns the snapshot for a reader that has the elements below vector.
func (d *sharedMerge) encodeDifference(vector yjs.StateVector) *wire.Snapshot {
	if len(vector) > 0 {
		return &wire.Snapshot{Seq: d.loaded.Seq, Data: d.loaded.Content.EncodeDifference(vector)}
	}
	if d.snapshot == nil {
		d.snapshot = &wire.Snapshot{Seq: d.loaded.Seq, Data: d.loaded.Content.EncodeDifference(nil)}
	}
	return d.snapshot
}

// encodeSnapshot returns what a compaction would store.
func (d *sharedMerge) encodeSnapshot() (*wire.Snapshot, *protocol.Error) {
	if len(d.invalidEntries) == 0 {
		return d.encodeDifference(nil), nil
	}
	archived := loadedDocument{MergedDocument: d.loaded.MergedDocument}
	archived.Content = *d.loaded.Content.Clone()
	return archived.createSnapshot(d.invalidEntries)
}

// hasDeletedContent reports whether a compaction would discard content.
func (d *sharedMerge) hasDeletedContent() bool {
	if d.snapshot == nil && !d.isChecked {
		d.loaded.Content.FindDiscardedContent() // Only an encoding finds the deletions that Yjs derives.
		d.isChecked = true
	}
	return !d.loaded.Content.KeepsDeleted && (d.loaded.Content.HasDiscardedContent() || d.hasRepetition)
}
