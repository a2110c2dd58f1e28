package document

import (
	"cmp"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/serving/service"
)

// Append orders the edits of request that are new, and replies when they are committed.
func (s *Split) Append(request *wire.Append, reply func(*wire.Response)) {
	if request.FirstClientSeq == 0 || request.ExpectedSeq != nil && len(request.Edits) != 1 {
		reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "client_seq counts from 1, and expected_seq takes one edit"))
		return
	}
	if request.Parking != nil && (request.FirstClientSeq != 1 || len(request.Edits) != 1 || request.AllowsAlias) {
		reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "parking takes one edit with client_seq 1, and no alias"))
		return
	}
	if request.FirstClientSeq > service.MaxClientSeq+1-uint64(len(request.Edits)) {
		reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST,
			"the %d edits from client_seq %d exceed the limit of %d", len(request.Edits), request.FirstClientSeq, service.MaxClientSeq))
		return
	}
	arrival := arrivedAppend{request: request, reply: reply, arrivedAt: s.env.Clock.Now()}
	if len(request.Edits) == 1 && needsStaging(request.Edits[0]) {
		s.appendStagedEdit(arrival)
	} else if contention := s.getPipeline().contention; contention != nil {
		contention.admitAppend(arrival)
	} else {
		s.orderAppend(arrival)
	}
}

func (s *Split) orderAppend(arrival arrivedAppend) {
	request, reply := arrival.request, arrival.reply
	if failure := cmp.Or(s.checkRestored(), s.pipeline.checkCapacity()); failure != nil {
		reply(&wire.Response{Error: failure})
		return
	}
	author, refusal := s.clients.findAuthor(request)
	if refusal != nil {
		s.replyWhenApplied(reply, refusal)
		return
	}
	if s.isAttemptVoid(author, request) {
		s.awaitReply(&pendingReply{split: s, reply: reply, response: wire.Response{AttemptResult: &wire.AttemptResult{}}})
		return
	}
	if s.canRebuildWindows() && author.getNextClientSeq() == 1 && !service.IsRequestClientID(author.id) {
		s.redirectAfterRebuild(reply)
		return
	}
	if failure := s.checkAppendSpace(author, arrival); failure != nil {
		reply(&wire.Response{Error: failure})
		return
	}
	pending := &pendingReply{split: s, reply: reply}
	response, previousSeq := &pending.response, s.pipeline.state.Seq
	var failure *wire.Error
	if request.Parking != nil && author.getNextClientSeq() == 1 {
		response.IsParked, failure = s.pipeline.parkAppend(arrival)
	}
	maxSearchedCount := s.pipeline.countSearchedRuns() + maxSelectionVisitCount
	for offset := 0; failure == nil && !response.IsParked && offset < len(request.Edits); offset++ {
		// Each edit may search every pending run. The retry skips the edits that are ordered.
		if s.pipeline.countSearchedRuns() > maxSearchedCount {
			failure = errIndexBehind
			break
		}
		var seq uint64
		if seq, failure = s.orderEdit(author, request.FirstClientSeq+uint64(offset), request.Edits[offset], arrival); failure == nil {
			pending.addAck(seq)
		}
	}
	if failure == errIndexBehind {
		s.pipeline.index.redirectWhenSettled(reply)
		return
	}
	if failure != nil {
		failure.Seq, failure.NextClientSeq = s.pipeline.state.Seq, s.clients.getExpectedClientSeq(author, request)
		response.Error = failure
	}
	isNew := len(response.Acks) > 0 && response.Acks[0].FirstSeq > previousSeq
	if request.NeedsHead && isNew && !wire.HasYjsContent(s.pipeline.state.Flags) {
		// The commit of the edit confirms the owner, and every earlier edit (I3).
		response.Page = s.newPage(s.log.Term(), nil)
		response.Page.Seq = previousSeq
	}
	s.pipeline.recordOutcome(arrival, response.Error)
	s.awaitReply(pending)
}

// addAck acknowledges the request's next edit, which has seq.
func (p *pendingReply) addAck(seq uint64) {
	switch acks := p.response.Acks; {
	case len(acks) == 0:
		p.firstAck = wire.Ack{FirstSeq: seq, Count: 1}
		p.response.Acks = append(p.inlineAcks[:0], &p.firstAck)
	case acks[len(acks)-1].FirstSeq+uint64(acks[len(acks)-1].Count) == seq:
		acks[len(acks)-1].Count++
	default:
		p.response.Acks = append(p.response.Acks, &wire.Ack{FirstSeq: seq, Count: 1})
	}
}

// orderEdit returns the seq of an edit: its first one if it is a retry, or else the next one.
func (s *Split) orderEdit(author *client, clientSeq uint64, data []byte, arrival arrivedAppend) (uint64, *wire.Error) {
	request := arrival.request
	nextClientSeq, state := author.getNextClientSeq(), s.pipeline.state
	if clientSeq < nextClientSeq && s.clients.hasCopiedEdit(author, clientSeq) {
		return 0, wire.NewError(wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, "client_seq %d belongs to an edit that was copied from another document", clientSeq)
	}
	first, failure := s.clients.findSharedReceipt(author, clientSeq, data, request)
	if first.seq == 0 && failure == nil && clientSeq < nextClientSeq {
		first, failure = findRetriedReceipt(author, clientSeq, data)
	}
	if failure != nil {
		return 0, failure
	}
	if first.seq > 0 {
		return first.seq, s.content.checkRetrySize(first, clientSeq, data)
	}
	if failure := s.pipeline.checkNewEdit(author, clientSeq, request); failure != nil {
		return 0, failure
	}
	if failure := s.clients.checkAliasStart(author, clientSeq, data, request); failure != nil {
		return 0, failure
	}
	if failure := s.pipeline.checkEdit(data, request); failure != nil {
		return 0, failure
	}
	footprint, failure := s.pipeline.checkBase(data, arrival)
	if failure != nil {
		return 0, failure
	}
	isExpirable, edit := s.pipeline.allowsRetention(author, request), &wire.Edit{ClientSeq: clientSeq, Data: data, Subject: request.Subject}
	command := s.pipeline.acceptEdit(author, edit, footprint, arrival.partIndexes)
	s.pipeline.addFlags(command, getAddedFlags(request.Flags, state.Flags, edit.Seq == 1))
	if isExpirable {
		s.pipeline.getLastBatch().markExpirable()
	}
	if request.IsAnonymous {
		command.AnonymousCount++
	}
	if request.Attempt != nil {
		s.pipeline.forgetAccepted(request) // At once, because refuseRequest relies on it.
	}
	s.ReleaseParked()
	return edit.Seq, nil
}

// acceptEdit gives edit the next seq and the ID of author, and returns the command that has it. footprint may be nil.
func (p *pipeline) acceptEdit(author *client, edit *wire.Edit, footprint *yjs.Footprint, partIndexes []uint64) *wire.DocumentCommand {
	data := edit.Data
	command := p.reserveEdit(data)
	p.state.Seq++
	p.state.EditBytes += uint64(len(data))
	// An owner that has closed the split continues its epoch.
	if p.state.Seq == p.firstSeq && p.state.LastEpoch != p.epoch.Epoch {
		command.OwnerSite = p.split.env.Self.Site
	}
	edit.Seq, edit.ClientId, edit.TimeMs = p.state.Seq, author.id, p.advanceTime()
	command.Edits = append(command.Edits, edit)
	p.proposeRetention(command)
	if isLargeEdit(data) {
		p.getLastBatch().detachLargeEdit(partIndexes)
		edit = command.Edits[0]
	}
	p.split.clients.recordAccepted(author, edit, isLargeEdit(data))
	p.index.recordEdit(command, edit.Seq, footprint, len(data))
	return command
}

// checkNewEdit returns why clientSeq, which is beyond the window of author, cannot be its next edit.
func (p *pipeline) checkNewEdit(author *client, clientSeq uint64, request *wire.Append) *wire.Error {
	if author.getNextClientSeq() == 1 {
		if failure := p.checkUnknownClient(author, clientSeq, request); failure != nil {
			return failure
		}
		if p.canResumeWindow(author, request) || p.split.clients.continuesSharedEdits(author, clientSeq, request) {
			return nil
		}
	}
	if nextClientSeq := p.split.clients.getExpectedClientSeq(author, request); clientSeq != nextClientSeq {
		return wire.NewError(wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, "client_seq is %d, and the next is %d", clientSeq, nextClientSeq)
	}
	return nil
}

func findRetriedReceipt(author *client, clientSeq uint64, data []byte) (receipt, *wire.Error) {
	first, found := author.findReceipt(clientSeq)
	if !found {
		return receipt{}, newUncomparedError(clientSeq)
	}
	if !first.matchesData(data) {
		return receipt{}, newReusedError(clientSeq)
	}
	return first, nil
}

func newUncomparedError(clientSeq uint64) *wire.Error {
	return wire.NewError(wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED,
		"client_seq %d was applied, and the document can no longer compare the request with that edit", clientSeq)
}

func newReusedError(clientSeq uint64) *wire.Error {
	return wire.NewError(wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, "client_seq %d was applied with other bytes", clientSeq)
}

// completeAcks names the epoch and owner of runs of applied edits. It splits a run that spans epochs.
func (s *Split) completeAcks(acks []*wire.Ack) []*wire.Ack {
	for index := len(acks) - 1; index >= 0; index-- {
		ack := acks[index]
		epoch, epochFirstSeq := s.findEpoch(ack.FirstSeq + uint64(ack.Count) - 1)
		if epochFirstSeq > ack.FirstSeq {
			earlier := &wire.Ack{FirstSeq: ack.FirstSeq, Count: uint32(epochFirstSeq - ack.FirstSeq)}
			ack.FirstSeq, ack.Count = epochFirstSeq, ack.Count-earlier.Count
			acks = slices.Insert(acks, index, earlier)
			index++
		}
		ack.Epoch, ack.Owner, ack.StoredAt = epoch.Epoch, epoch.OwnerSite, s.log.StoredAt()
		ack.HistoryId = getHistoryID(s.log)
	}
	return acks
}
