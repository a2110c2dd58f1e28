package document

import (
	"cmp"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
)

// checkRestored returns an error until the last part of a restore is applied: from the start
// of that restore's history, or else from its first accepted part.
func (s *Split) checkRestored() *wire.Error {
	applied := s.state.Restore
	hasStarted := applied != nil || s.log.Configuration().CreatedByRestore ||
		s.pipeline != nil && (s.pipeline.state.Restore != nil || s.pipeline.isReservedForRestore)
	// A copy may discard every edit that follows its reservation, which can follow a last part.
	isReserved := s.pipeline != nil && s.pipeline.state.Restore.IsUnfinishedCopy()
	if !hasStarted || applied.IsLastPart() && !isReserved {
		return nil
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the document is being restored or copied; if `bivane restore` or the copy was interrupted, repeat it")
}

// IsRestoring reports whether the document refuses clients because its restore has not finished.
func (s *Split) IsRestoring() bool { return s.checkRestored() != nil }

// WasRestored reports whether a restore has written the document's first content.
func (s *Split) WasRestored() bool { return s.state.Restore != nil }

// WasCopied reports whether that restore was a client's copy of another document. Cluster version 5 does not record it.
func (s *Split) WasCopied() bool { return s.state.Restore.GetIsCopy() }

// HasStoredLastPart reports whether the checkpoint in values is from after the end of a restore.
func HasStoredLastPart(values Values) bool {
	stored, _ := values.Get(stateName)
	return disk.Decode[wire.DocumentState](stored).Restore.IsLastPart()
}

// IsLastPartEntry reports whether the command in entry ends a restore.
func IsLastPartEntry(entry *wire.Entry) bool {
	return disk.Decode[wire.DocumentCommand](entry.Data).Restore.IsLastPart()
}

// IsFirstPart reports whether Restore would accept request as the document's first content.
func (s *Split) IsFirstPart(request *wire.Restore) bool {
	state := s.getPipeline().state
	return (state.Restore == nil || canReplace(request, state)) && state.Seq == 0 && request.PartIndex == 0 && request.PartCount > 0 &&
		continuesState(cmp.Or(request.Part, &wire.DocumentPart{}), state)
}

// ReserveForRestore makes this owner refuse clients, until a restore has finished.
func (s *Split) ReserveForRestore() {
	pipeline := s.getPipeline()
	contention := pipeline.contention
	pipeline.isReservedForRestore, pipeline.contention = true, nil
	// An append that is held has passed the check of its history_id.
	contention.redirectHeld()
}

// Restore writes the next part of a backed-up document, and replies when it is committed.
func (s *Split) Restore(request *wire.Restore, reply func(*wire.Response)) {
	data, previousSeq := request.Part.GetSnapshot().GetData(), uint64(0)
	if hasStagedEdit(request.Part) {
		data, previousSeq = request.Part.Edits[0].Data, request.Part.Edits[0].Seq-1
	}
	if state := s.getPipeline().state; request.PartIndex >= getNextPartIndex(state) || canReplace(request, state) && request.Part != nil {
		if failure := s.checkGrowth(request.Part.SizeVT()); failure != nil {
			reply(&wire.Response{Error: failure})
			return
		}
	}
	s.stageData(stagingRequest{
		data: data, reply: reply,
		isCurrent: func() bool { return s.pipeline.state.Seq == previousSeq },
		finish: func(partIndexes []uint64) {
			isSameRun := request.RunId != 0 && request.RunId == s.pipeline.state.Restore.GetRunId()
			isRepeated := request.PartIndex < getNextPartIndex(s.pipeline.state) && !isSameRun && !canReplace(request, s.pipeline.state)
			pending := &pendingReply{split: s, reply: reply, response: wire.Response{Error: s.acceptPart(request, partIndexes), IsPartRepeated: isRepeated}}
			if request.Source != nil {
				pending.response.RestoreStatus = s.buildRestoreStatus(s.pipeline.state)
			}
			s.awaitReply(pending)
		},
	})
}

func getNextPartIndex(state *wire.DocumentState) uint32 {
	if state.Restore == nil {
		return 0
	}
	return state.Restore.PartIndex + 1
}

func copyWithoutPart(restore *wire.Restore) *wire.Restore {
	return &wire.Restore{
		RestoreId: restore.RestoreId, RunId: restore.RunId, PartIndex: restore.PartIndex, PartCount: restore.PartCount,
		IsCopy: restore.IsCopy, Source: restore.Source.CloneVT(), MinGeneration: restore.MinGeneration,
	}
}

func hasStagedEdit(part *wire.DocumentPart) bool {
	return len(part.GetEdits()) == 1 && part.Snapshot == nil && needsStaging(part.Edits[0].Data)
}

func (s *Split) acceptPart(request *wire.Restore, partIndexes []uint64) *wire.Error {
	pipeline, part := s.getPipeline(), cmp.Or(request.Part, &wire.DocumentPart{})
	state, minGeneration := pipeline.state, s.getMinGeneration()
	if canReplace(request, state) {
		state = state.CloneVT()
		discardContent(state)
	}
	switch nextIndex := getNextPartIndex(state); {
	case state.Restore == nil && state.Seq > 0, state.Restore != nil && state.Restore.RestoreId != request.RestoreId:
		return wire.NewError(wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH,
			"the document already has other content, up to seq %d", state.Seq)
	case request.PartIndex < nextIndex:
		return nil
	case request.PartIndex > nextIndex || request.PartIndex >= request.PartCount || !continuesState(part, state):
		return wire.NewError(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST,
			"part %d of %d does not continue the document at seq %d", request.PartIndex, request.PartCount, state.Seq)
	case len(pipeline.batches) > 0:
		return wire.NewError(wire.ErrorCode_ERROR_CODE_OVERLOADED, "the previous part is not committed yet")
	}
	if failure := cmp.Or(checkRestoredWatermarks(request, part, state), s.checkRestoredParking(part.ParkedUpdates)); failure != nil {
		return failure
	}
	pipeline.stopIndex()
	pipeline.state, pipeline.firstSeq = state, min(pipeline.firstSeq, state.Seq+1)
	if snapshot := part.Snapshot; snapshot != nil {
		state.Seq, state.SnapshotSeq = snapshot.Seq, snapshot.Seq
		state.SnapshotBytes = uint64(len(snapshot.Data))
	}
	state.Restore = copyWithoutPart(request)
	state.Restore.IsCopy = request.IsCopy && s.env.ClusterVersion.IsAtLeast(version.Cluster6)
	state.Restore.MinGeneration = minGeneration
	command := s.pipeline.reserveBatch(maxBatchBytes + part.SizeVT())
	command.Restore, command.Edits = state.Restore.CloneVT(), part.Edits
	pipeline.addFlags(command, part.Flags)
	for _, update := range part.ParkedUpdates {
		if _, isParked := s.values.Get(parkedPrefix + update.ClientId); !isParked {
			pipeline.addParkedUpdate(command, update)
		}
	}
	if part.ExpiredSeq > 0 || part.ExpiredRequestSeq > 0 {
		state.ClientRetention = &wire.ClientRetention{Expired: &wire.Watermark{Seq: part.ExpiredSeq}}
		if part.ExpiredRequestSeq > 0 {
			state.ClientRetention.ExpiredRequests = &wire.Watermark{Seq: part.ExpiredRequestSeq, NextSeq: part.ExpiredRequestSeq}
		}
		command.ClientRetention = state.ClientRetention
	}
	if part.Snapshot != nil {
		s.setSnapshot(command, part.Snapshot, partIndexes)
	} else if hasStagedEdit(part) {
		pipeline.getLastBatch().detachLargeEdit(partIndexes)
	}
	command.Restore.Part, command.OwnerSite = &wire.DocumentPart{Clients: part.Clients}, s.env.Self.Site
	for _, edit := range part.Edits {
		state.Seq++
		state.EditBytes += uint64(len(edit.Data))
		state.TimeMs = max(state.TimeMs, edit.TimeMs)
	}
	return nil
}

// CheckFirstPart refuses what request, which may be nil, shows to be out of range by itself. A part that the owner
// refuses has already created its document, which serves nobody until a restore finishes.
func CheckFirstPart(request *wire.Restore) *wire.Error {
	if request.GetPart() == nil || request.PartIndex > 0 {
		return nil
	}
	return checkRestoredWatermarks(request, request.Part, &wire.DocumentState{})
}

// checkRestoredWatermarks refuses the last part if windows would have expired beyond the document's last seq.
func checkRestoredWatermarks(request *wire.Restore, part *wire.DocumentPart, state *wire.DocumentState) *wire.Error {
	retention, lastSeq := state.ClientRetention, state.Seq+part.Snapshot.GetSeq()+uint64(len(part.Edits))
	expiredSeq := max(part.ExpiredSeq, part.ExpiredRequestSeq, retention.GetExpired().GetSeq(), retention.GetExpiredRequests().GetSeq())
	if request.IsLastPart() && expiredSeq > lastSeq {
		return wire.NewError(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST,
			"expired_seq or expired_request_seq is %d, and the document's last seq is %d", expiredSeq, lastSeq)
	}
	return nil
}

func (s *Split) checkRestoredParking(updates []*wire.ParkedUpdate) *wire.Error {
	for index, update := range updates {
		_, err := parseParkedUpdate(update)
		if err = cmp.Or(err, s.env.ClusterVersion.CheckFeature("restoring a parked Yjs update")); err != nil {
			return wire.NewError(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "parked update %d is refused: %v", index, err)
		}
		if index > 0 && update.ClientId <= updates[index-1].ClientId {
			return wire.NewError(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "the client_id of parked update %d does not ascend", index)
		}
	}
	return nil
}

// maxRestoredSeq is the last integer that JavaScript represents exactly. No later seq of the document can overflow.
const maxRestoredSeq = 1<<53 - 1

func continuesState(part *wire.DocumentPart, state *wire.DocumentState) bool {
	if part.Snapshot != nil && (state.Seq > 0 || part.Snapshot.Seq == 0 || part.Snapshot.Seq > maxRestoredSeq) || len(part.Clients) > 0 && state.Seq > 0 {
		return false
	}
	for _, history := range part.Clients {
		if len(history.Seqs) != len(history.Hashes) || uint64(len(history.Seqs)) > history.LastClientSeq {
			return false
		}
	}
	for offset, edit := range part.Edits {
		if edit.Seq != state.Seq+part.Snapshot.GetSeq()+uint64(offset)+1 {
			return false
		}
	}
	return true
}

// applyRestore applies what a part has beyond an ordinary command, which then follows.
func (s *Split) applyRestore(entry *wire.Entry, command *wire.DocumentCommand) {
	// Unlike a copy, a restore may have written client windows at seq 0.
	discardsWindows := isUnfinishedBackup(s.state.Restore) && command.Snapshot == nil && len(command.Edits) == 0
	if command.Restore.PartIndex == 0 && (s.state.Seq > 0 || discardsWindows) {
		s.discardCopy(entry.Index)
	}
	for _, history := range command.Restore.Part.GetClients() {
		if author := s.clients.findClient(history.ClientId); history.LastClientSeq > author.appliedClientSeq {
			s.clients.counts.PermanentBytes -= author.getPermanentBytes()
			author.setHistory(history)
			s.clients.counts.PermanentBytes += author.getPermanentBytes()
			s.clients.activateClient(author)
		}
	}
	if command.Snapshot != nil {
		s.recordEpochStart(entry.Term, command.OwnerSite)
		s.state.Seq = command.Snapshot.Seq
	}
	s.state.Restore = copyWithoutPart(command.Restore)
}

// prepareRestoredEdit reports whether edit must be added to its client's window. An edit behind the
// watermark needs none: the backup has every window that had not expired.
func (t *clientTable) prepareRestoredEdit(edit *wire.Edit) bool {
	if edit.Seq <= t.getForgottenSeq(edit.ClientId) {
		return false
	}
	author := t.findClient(edit.ClientId)
	t.activateClient(author) // Its later edits then need no read of the store.
	if edit.Seq <= author.getLastSeq() {
		return false
	}
	isNext := edit.ClientSeq == author.appliedClientSeq+1
	if !isNext && (t.getForgottenSeq(edit.ClientId) > 0 || t.isCopied(edit.Seq)) {
		// The window expired and started again during the backup, or a snapshot of the copy's source has its earlier edits.
		author.clearWindow()
		return true
	}
	return isNext || author.appliedClientSeq == 0 && t.canStartAnywhere(edit.ClientId)
}
