package document

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
)

// A copy is written in the parts of a restore, but no operator is there to finish an interrupted one. No client has seen
// its content and no duty has exported it, so another first part may discard it. That part names the run that it
// replaces, which keeps a delayed part from undoing a later decision (I11).

// copyTimeout is the time without a part after which a copy counts as abandoned. Safety does not depend on it (I1).
const copyTimeout = 10 * time.Second

// canReplace reports whether request starts the document with state anew.
func canReplace(request *wire.Restore, state *wire.DocumentState) bool {
	last := state.Restore
	if request.ReplacedRunId == nil || request.PartIndex > 0 || last == nil || last.RunId != *request.ReplacedRunId || last.RestoreId == request.RestoreId {
		return false
	}
	if isUnfinishedBackup(last) {
		// An empty part discards what another run has written, and the same run's content then replaces that part.
		isOwnEmptyPart := last.RunId == request.RunId && last.PartIndex == 0 && state.Seq == 0
		return !request.IsCopy && request.Source == nil && (request.Part == nil || isOwnEmptyPart)
	}
	if state.Seq == 0 && last.IsUnfinishedCopy() {
		return true
	}
	// The content must follow the truncation of the log, or the start of the next generation.
	return request.Part == nil && (last.IsUnfinishedCopy() || state.Seq == 0 && last.IsLastPart() && request.IsUnfinishedCopy())
}

// isUnfinishedBackup reports whether last, which may be nil, belongs to an operator's restore that has further parts.
func isUnfinishedBackup(last *wire.Restore) bool {
	return last != nil && !last.IsLastPart() && !last.IsUnfinishedCopy()
}

// getMinGeneration returns wire.Restore.MinGeneration for the next part that the owner accepts.
func (s *Split) getMinGeneration() uint64 {
	last := s.pipeline.state.Restore
	if configuration := s.log.Configuration(); last.IsLastPart() || last == nil && !configuration.CreatedByRestore {
		return configuration.Generation + 1
	}
	return last.GetMinGeneration()
}

// getUnfinishedCopy returns the latest applied part of an unfinished copy, or nil. A copy that has created the document
// and has no part yet counts as aborted: it has decided nothing, and nothing shows whether it still runs.
func (s *Split) getUnfinishedCopy() *wire.Restore {
	switch last, configuration := s.state.Restore, s.log.Configuration(); {
	case last.IsUnfinishedCopy():
		return last
	case last == nil && configuration.CreatedByCopy && configuration.Generation == 0:
		return &wire.Restore{PartCount: 2, Source: &wire.CopySource{}}
	default:
		return nil
	}
}

// NeedsNextGeneration reports whether an unfinished copy has replaced an empty document, whose history has not ended yet.
func (s *Split) NeedsNextGeneration() bool {
	last := s.getPipeline().state.Restore
	return last.IsUnfinishedCopy() && s.log.Configuration().Generation < last.MinGeneration
}

// discardContent resets the fields of state that a copy has written.
func discardContent(state *wire.DocumentState) {
	if state.Seq > 0 {
		state.Flags = 0
	}
	state.Restore, state.Seq, state.EditBytes, state.LargeEdits, state.ClientRetention = nil, 0, 0, nil, nil
	state.SnapshotSeq, state.SnapshotIndex, state.SnapshotBytes, state.CompactedBytes, state.IsSnapshotOpaque = 0, 0, 0, 0, false
	state.ReplacedIndex, state.ReplacedSnapshotIndexes = 0, nil
}

// discardCopy removes what the log entries before index have written.
func (s *Split) discardCopy(index uint64) {
	discardContent(&s.state)
	s.state.ContentStartIndex, s.state.LastEpoch, s.content.lastScanEnd = index, 0, scanEnd{}
	s.clients = clientTable{values: s.values, state: &s.state, absentMask: s.clients.absentMask}
	for _, prefix := range []string{clientPrefix, epochPrefix} {
		var names []string
		s.values.Scan(prefix, string(rune(prefix[0]+1)), func(name, _ []byte) bool {
			names = append(names, string(name))
			return true
		})
		for _, name := range names {
			s.values.Delete(name)
		}
	}
}

func (s *Split) buildRestoreStatus(state *wire.DocumentState) *wire.RestoreStatus {
	return &wire.RestoreStatus{LastPart: state.Restore, Seq: state.Seq, IsAbandoned: s.isCopyAbandoned(state.Restore, state.TimeMs)}
}

func (s *Split) isCopyAbandoned(last *wire.Restore, timeMs int64) bool {
	if !last.IsUnfinishedCopy() || s.pipeline != nil && (s.pipeline.staging != nil || len(s.pipeline.batches) > 0) {
		return false
	}
	// After a change of the owner, timeMs may be ahead of its clock.
	return last.Source.SizeVT() == 0 || s.env.Clock.AgreedTime().Sub(time.UnixMilli(timeMs)).Abs() >= copyTimeout
}

// ConfirmRestoreStatus answers wire.Restore.IsQuery.
func (s *Split) ConfirmRestoreStatus(reply func(*wire.Response)) {
	s.log.ReplyWhenConfirmed(reply, func() *wire.Response { return &wire.Response{RestoreStatus: s.buildRestoreStatus(&s.state)} })
}

// isMissingFor reports whether request must find no document, because only an unfinished copy has created it.
func (s *Split) isMissingFor(request *wire.Read) bool {
	last := s.getUnfinishedCopy()
	isPlainRead := !request.Create && request.GetFlags() == 0 && request.Backup == nil
	return isPlainRead && last != nil && last.MinGeneration == 0 && s.log.Configuration().Generation == 0
}

// checkReadable is checkRestored for a read.
func (s *Split) checkReadable(request *wire.Read) *wire.Error {
	if s.isMissingFor(request) {
		return wire.NewError(wire.ErrorCode_ERROR_CODE_NOT_FOUND, "the document does not exist")
	}
	return s.checkRestored()
}

// InterceptDuringCopy replies and returns true if request needs a document that an unfinished copy holds.
// If that copy is abandoned, it leaves an empty document, and has the router repeat the request.
func (s *Split) InterceptDuringCopy(request *wire.Request, reply func(*wire.Response)) bool {
	last := s.getUnfinishedCopy()
	if last == nil {
		return false
	}
	switch operation := request.Operation.(type) {
	case *wire.Request_Append, *wire.Request_Snapshot, *wire.Request_Create:
	case *wire.Request_Read:
		if request.HistoryId == 0 && s.isMissingFor(operation.Read) {
			return false
		}
	case *wire.Request_HistoryRead:
		if request.HistoryId == 0 && s.isMissingFor(&wire.Read{}) {
			return false
		}
	default:
		return false
	}
	if !s.isCopyAbandoned(last, s.state.TimeMs) {
		reply(&wire.Response{Error: s.checkRestored()})
		return true
	}
	s.Restore(&wire.Restore{RestoreId: s.env.NewID(), PartCount: 1, IsCopy: true, ReplacedRunId: &last.RunId}, func(*wire.Response) {
		reply(replication.NewRedirect())
	})
	return true
}

// isCopied reports whether the edit seq came from the source of a copy.
func (t *clientTable) isCopied(seq uint64) bool { return seq <= t.state.Restore.GetSource().GetSeq() }

// hasCopiedEdit reports whether the edit clientSeq of author, which is before its next one, came from the source
// of a copy. No append to this document is a retry of that edit.
func (t *clientTable) hasCopiedEdit(author *client, clientSeq uint64) bool {
	age := min(author.getNextClientSeq()-clientSeq, uint64(len(author.receipts)))
	return age > 0 && t.isCopied(author.receipts[len(author.receipts)-int(age)].seq)
}
