package document

import (
	"cmp"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/serving/service"
)

// A Yjs document shrinks only through an edit and the compaction after it, so a full one must accept such edits.
const (
	// maxBytesWithDeletions is the limit for an edit that only deletes, and for a compaction.
	maxBytesWithDeletions = service.MaxDocumentBytes + service.MaxEditBytes
	// maxBytesBeforeCompaction lets one edit replace everything in a full document.
	maxBytesBeforeCompaction = maxBytesWithDeletions + service.MaxDocumentBytes
)

// checkEdit returns why data cannot be the next edit.
func (p *pipeline) checkEdit(data []byte, request *wire.Append) *wire.Error {
	if failure := cmp.Or(p.checkAttempt(request), p.checkSnapshotGuard(request.SnapshotGuard, uint64(len(data)))); failure != nil {
		return failure
	}
	state, isYjs := p.state, request.Flags&wire.FlagYjs != 0
	switch {
	case needsStaging(data) && (!isYjs || len(request.Edits) > 1 || len(data) > service.MaxDocumentBytes):
		return wire.NewError(wire.ErrorCode_ERROR_CODE_EDIT_TOO_LARGE,
			"the edit has %d bytes, and the limit is %d (4 MiB)", len(data), service.MaxEditBytes)
	case request.ExpectedSeq != nil && *request.ExpectedSeq != state.Seq:
		return wire.NewError(wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH,
			"expected_seq is %d, and the last seq is %d", *request.ExpectedSeq, state.Seq)
	case state.Flags&wire.FlagYjs != 0 && !isYjs && len(data) > 0:
		if _, err := yjs.ParseClientUpdate(data); err != nil {
			return wire.NewError(wire.ErrorCode_ERROR_CODE_INVALID_YJS_UPDATE, "the document holds Yjs updates, and the edit is an %v", err)
		}
	}
	contentBytes := getContentBytes(state) + uint64(len(data))
	if contentBytes <= service.MaxDocumentBytes ||
		contentBytes <= maxBytesWithDeletions && yjs.IsDeletion(data) ||
		contentBytes <= maxBytesBeforeCompaction && p.fitsWhenCompacted(request.CompactedSize) {
		return nil
	}
	return newSizeError(contentBytes)
}

// fitsWhenCompacted adds the edits that the gateway has not seen to the size that it has computed.
func (p *pipeline) fitsWhenCompacted(size *wire.CompactedSize) bool {
	if size == nil || size.Seq < max(p.state.SnapshotSeq, 1) || size.Seq > p.split.state.Seq {
		return false
	}
	compacted := p.state.CloneVT()
	p.split.content.compactState(compacted, &wire.Snapshot{Seq: size.Seq})
	return getContentBytes(compacted)+size.SizeBytes <= service.MaxDocumentBytes
}

// checkSnapshotSize takes the document's size with snapshot.
func (p *pipeline) checkSnapshotSize(snapshot *wire.Snapshot, contentBytes uint64) *wire.Error {
	limit := uint64(service.MaxDocumentBytes)
	if snapshot.Source != nil {
		limit = maxBytesWithDeletions
	}
	if uint64(len(snapshot.Data)) > limit || contentBytes > max(limit, getContentBytes(p.state)) {
		return newSizeError(contentBytes)
	}
	return nil
}

func newSizeError(contentBytes uint64) *wire.Error {
	return wire.NewError(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE,
		"the document would have %d bytes, and the limit is %d (128 MiB)", contentBytes, service.MaxDocumentBytes)
}
