package document

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

// checkSnapshotGuard returns why an edit of editBytes cannot be ordered for a snapshot that would have no effect.
func (p *pipeline) checkSnapshotGuard(guard *wire.SnapshotGuard, editBytes uint64) *wire.Error {
	state := p.state
	switch {
	case guard == nil:
		return nil
	case guard.FenceCount != nil && p.split.IsFenced(&wire.Request{FenceCount: *guard.FenceCount}), p.isSuperseded(guard.Base),
		guard.Seq < max(state.SnapshotSeq, 1), guard.Seq > p.split.state.Seq:
		return wire.NewError(wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, "the snapshot at seq %d is fenced, obsolete or beyond the last seq", guard.Seq)
	}
	compacted := state.CloneVT()
	p.split.content.compactState(compacted, &wire.Snapshot{Seq: guard.Seq})
	contentBytes := getContentBytes(compacted) + guard.SizeBytes
	if !guard.ReplacesNextEdit || guard.Seq != state.Seq {
		contentBytes += editBytes
	}
	if contentBytes > service.MaxDocumentBytes {
		return newSizeError(contentBytes)
	}
	return nil
}
