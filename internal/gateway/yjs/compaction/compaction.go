package compaction

import (
	"cmp"
	"context"
	"strconv"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/httpapi"
)

// maxCompactionAttempts bounds the reads of one compaction that races with other snapshots.
const maxCompactionAttempts = 3

// maxRecheckedBytes is the memory above which a document without deleted content gets a snapshot too. That
// saves every other node the same check.
const maxRecheckedBytes = 64 << 20

// compactionPolicy says when a compaction writes its snapshot.
type compactionPolicy int

const (
	compactIfChanged compactionPolicy = iota
	compactIfDeletedContent
	policyCount
)

// compaction is the result of a compaction, which has read source.
type compaction struct {
	httpapi.Compaction
	source documentVersion
	// sourceSnapshotSeq and sourceSnapshotBytes describe the snapshot in source.
	sourceSnapshotSeq   uint64
	sourceSnapshotBytes int
}

// hasReadSnapshotOf reports whether source has a snapshot that has replaced everything that version stored.
func (c compaction) hasReadSnapshotOf(version documentVersion) bool {
	return c.source.historyID == version.historyID && c.source.snapshotIndex > version.snapshotIndex && c.sourceSnapshotSeq >= version.seq
}

// CompactDocument implements httpapi.Yjs.
func (h *Handler) CompactDocument(ctx context.Context, target httpapi.Target) (httpapi.Compaction, *protocol.Error) {
	result, failure := h.compactDocument(attachTarget(ctx, target), target, compactIfChanged)
	return result.Compaction, failure
}

// compactDocument needs no coordination. It builds the snapshot from what it reads, never from a room,
// and the owner refuses it if the stored snapshot or the document's flags have changed since.
// After a failure, result has the source of the last attempt, if that has read one.
func (h *Handler) compactDocument(ctx context.Context, target httpapi.Target, policy compactionPolicy) (result compaction, failure *protocol.Error) {
	var firstSource documentVersion
	for range maxCompactionAttempts {
		if result, failure = h.attemptCompaction(ctx, target, policy); failure.GetCode() != protocol.CodeExpectedSeqMismatch {
			return result, failure
		}
		firstSource = cmp.Or(firstSource, result.source)
	}
	// A node near the owner may win every race, and its snapshot may have replaced every edit that preceded this call.
	if policy == compactIfChanged && result.hasReadSnapshotOf(firstSource) {
		result.Compaction = httpapi.Compaction{Seq: result.sourceSnapshotSeq, SnapshotBytes: result.sourceSnapshotBytes, Compacted: true}
		return result, nil
	}
	return result, protocol.NewError(protocol.CodeUnavailable,
		"another snapshot was written during each of %d attempts", maxCompactionAttempts)
}

// isRepetition reports whether update, of which only added was new, may hold content that the document has only as a tombstone.
func isRepetition(update, added *yjs.Update) bool { return added != update && update.HasInsertions() }

func (h *Handler) attemptCompaction(ctx context.Context, target httpapi.Target, policy compactionPolicy) (result compaction, failure *protocol.Error) {
	var invalidEntries []*wire.Edit
	hasRepetition := false
	memory := h.newMergeMemory()
	defer memory.Release()
	loaded, failure := h.loadDocument(ctx, loadOptions{
		documentID: target.DocumentID, historyID: target.HistoryID, first: &wire.Read{}, memory: memory, keepsDeleted: target.KeepsDeleted,
		visit: func(entry *wire.Edit, update, added *yjs.Update) {
			if update == nil {
				invalidEntries = append(invalidEntries, entry)
			} else if isRepetition(update, added) {
				hasRepetition = true
			}
		},
	})
	if failure == nil && target.KeepsDeleted && loaded.IsCompactable() {
		failure = h.commitFlags(ctx, target.DocumentID, loaded, true)
	}
	if failure != nil {
		return result, failure
	}
	isLarge := loaded.Content.MemoryBytes() > maxRecheckedBytes
	snapshot, failure := loaded.createSnapshot(invalidEntries)
	if failure != nil {
		return result, failure
	}
	result.Seq, result.SnapshotBytes = snapshot.Seq, len(snapshot.Data)
	result.source = documentVersion{target.DocumentID, loaded.historyID, loaded.Seq, loaded.source.SnapshotIndex}
	result.sourceSnapshotSeq, result.sourceSnapshotBytes = loaded.snapshotSeq, loaded.snapshotBytes
	hasDeletedContent := loaded.Content.HasDiscardedContent() || hasRepetition && !loaded.Content.KeepsDeleted
	result.Compacted = hasDeletedContent || (policy == compactIfChanged || isLarge) && loaded.Seq > loaded.snapshotSeq
	if !result.Compacted {
		return result, nil
	}
	request := &wire.Request{HistoryId: loaded.historyID, Operation: &wire.Request_Snapshot{Snapshot: snapshot}}
	if _, failure = h.submitRequest(ctx, target.DocumentID, request); failure == nil {
		h.snapshotCount.Inc()
	}
	return result, failure
}

// createSnapshot loses nothing but deleted content.
func (d *loadedDocument) createSnapshot(invalidEntries []*wire.Edit) (*wire.Snapshot, *protocol.Error) {
	if !d.IsCompactable() {
		return nil, protocol.NewError(protocol.CodeSnapshotIncomplete,
			"this is not a Yjs document: the data at seq %d is not a Yjs v1 update, and none precedes it", d.FirstInvalidSeq)
	}
	for _, entry := range invalidEntries {
		d.Content.ArchiveData(strconv.FormatUint(entry.Seq, 10), entry.Data)
	}
	data, err := d.Content.EncodeCompacted()
	if err != nil {
		return nil, protocol.NewError(protocol.CodeSnapshotIncomplete, "%v", err)
	}
	return &wire.Snapshot{Seq: d.Seq, Data: data, Source: &d.source}, nil
}
