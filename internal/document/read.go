package document

import "github.com/bivane/fabric/internal/format/wire"

// Confirm replies with the linearizable state of the document, which names its content but has none.
func (s *Split) Confirm(request *wire.Read, reply func(*wire.Response)) {
	if request.GetFlags()&^s.state.Flags != 0 {
		s.confirmAfterAddingFlags(request, reply)
		return
	}
	s.log.ReplyWhenConfirmed(reply, func() *wire.Response {
		if failure := s.checkReadable(request); failure != nil {
			return &wire.Response{Error: failure}
		}
		if maxBytes := request.Backup.GetMaxSizeBytes(); maxBytes > 0 && s.SizeBytes() > maxBytes {
			failure := wire.NewError(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE, "the document exceeds max_size_bytes of %d", maxBytes)
			failure.SizeBytes = s.SizeBytes()
			return &wire.Response{Error: failure}
		}
		page := s.newPage(s.log.Term(), nil)
		page.Flags, page.SnapshotIndex, page.Residency = s.state.Flags, s.state.SnapshotIndex, s.log.Configuration().GetResidency()
		response := &wire.Response{
			Page: page, SnapshotSeq: s.state.SnapshotSeq, IsSnapshotOpaque: s.state.IsSnapshotOpaque, FenceCount: getAppendCount(s.state.FenceCounts),
		}
		if request.Backup != nil {
			s.addClientWindows(request.Backup, response)
		}
		return response
	})
}
