package document

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

// checkSnapshotGuard returns why an edit of editBytes cannot be ordered for a snapshot that would have no effect.
func (s *Split) checkSnapshotGuard(guard *wire.SnapshotGuard, editBytes uint64) *wire.Error {
	state := s.pipeline.state
	switch {
	case guard == nil:
		return nil
	case guard.FenceCount != nil && s.IsFenced(&wire.Request{FenceCount: *guard.FenceCount}), s.isSuperseded(guard.Base),
		guard.Seq < max(state.SnapshotSeq, 1), guard.Seq > s.state.Seq:
		return wire.NewError(wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, "the snapshot at seq %d is fenced, obsolete or beyond the last seq", guard.Seq)
	}
	compacted := state.CloneVT()
	s.compactState(compacted, &wire.Snapshot{Seq: guard.Seq})
	contentBytes := getContentBytes(compacted) + guard.SizeBytes
	if !guard.ReplacesNextEdit || guard.Seq != state.Seq {
		contentBytes += editBytes
	}
	if contentBytes > service.MaxDocumentBytes {
		return newSizeError(contentBytes)
	}
	return nil
}
