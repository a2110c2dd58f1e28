package client

import (
	"math"

	"github.com/bivane/fabric/client/protocol"
)

// pipeline sends a session's queued edits on one connection, as go-back-N: after a failure it waits
// for all outstanding answers, and then starts again from the first unacknowledged edit.
type pipeline struct {
	// sentCount is the length of the prefix of the queue that has been sent.
	sentCount       int
	unansweredCount int
	// leadingClientSeq starts the last Append that was sent with no unacknowledged edit before it.
	leadingClientSeq uint64
	// scheduled is set while the session is in connection.sendable.
	scheduled bool
	// failure stops the pipeline. It is the error of failedClientSeq, the first edit that has one.
	failure         *Error
	failedClientSeq uint64
	// appendKnownSeq is what Append.KnownSeq points to, which saves an allocation.
	appendKnownSeq uint64
	// placement is that of the last Ack.
	placement *protocol.Placement
}

// canSend reports whether the next edit may be sent. Staying within the fabric's window keeps every
// resent edit acknowledgeable. A conditional edit may free its client_seq, so none follows it.
func (s *Session) canSend() bool {
	// After a refusal, edits wait for Opened. Otherwise each new token could expire behind their discarded copies.
	return s.connection != nil && s.failure == nil && s.refusalCount == 0 &&
		s.sentCount < min(len(s.queue.edits), protocol.MaxUnacknowledgedEdits) &&
		(s.sentCount == 0 || s.queue.edits[s.sentCount-1].ExpectedSeq == nil) &&
		s.queue.edits[s.sentCount].clientID == s.openedClientID
}

// canStartAppend allows a busy node one unanswered Append, so that the edits behind it share the next.
func (s *Session) canStartAppend() bool {
	return s.canSend() && (s.unansweredCount == 0 || !s.connection.isBusy())
}

func (s *Session) scheduleAppend() {
	if !s.scheduled && s.canStartAppend() {
		s.scheduled = true
		s.connection.sendable = append(s.connection.sendable, s)
		s.connection.startWriter()
	}
}

// sendAppend sends the next edits in one Append.
func (s *Session) sendAppend() {
	if !s.canStartAppend() {
		return
	}
	s.appendKnownSeq = math.MaxUint64
	request := &protocol.Append{
		FirstClientSeq: s.queue.firstClientSeq + uint64(s.sentCount),
		Edits:          make([][]byte, 0, min(len(s.queue.edits), protocol.MaxUnacknowledgedEdits)-s.sentCount),
		ExpectedSeq:    s.queue.edits[s.sentCount].ExpectedSeq,
		KnownSeq:       &s.appendKnownSeq, IsFirstUnacknowledged: s.sentCount == 0,
	}
	// An earlier session may have sent the edit with another subject, and an alias would then apply it again.
	if edit := &s.queue.edits[s.sentCount]; edit.isInherited && (edit.Subject == "") != (s.token == "") {
		request.RefusesAlias = new(true)
	}
	if s.omitsKnownSeq {
		request.KnownSeq = nil
	}
	if s.sentCount == 0 {
		s.leadingClientSeq = request.FirstClientSeq
	}
	for byteCount := 0; s.canSend(); s.sentCount++ {
		edit := &s.queue.edits[s.sentCount]
		byteCount += len(edit.Data) + editOverheadBytes
		if len(request.Edits) > 0 && (byteCount > maxBatchBytes || edit.ExpectedSeq != nil) {
			break
		}
		request.Edits = append(request.Edits, edit.Data)
		edit.sendCount++
		s.stampEdit(edit)
		s.appendKnownSeq = min(s.appendKnownSeq, edit.KnownSeq)
	}
	s.unansweredCount++
	s.connection.recordAppend(request.SizeVT())
	s.connection.addAwaited(1)
	s.connection.sendMessage(&protocol.ClientMessage{Id: s.id, Body: &protocol.ClientMessage_Append{Append: request}})
	s.scheduleAppend()
}

func (s *Session) handleAppendResult(result *protocol.AppendResult) {
	s.unansweredCount--
	s.connection.recordAppendResult()
	s.connection.recordAnswer()
	ack := Ack{ClientSeq: result.FirstClientSeq, Route: convertRoute(result.Route), EntrySite: s.connection.hello.Site}
	for _, run := range result.Acks {
		if run.Placement != nil {
			if !s.adoptHistory(run.Placement.HistoryId) {
				return
			}
			s.placement = run.Placement
		}
		ack.HistoryID = s.options.HistoryID
		ack.Epoch = s.placement.GetEpoch()
		ack.Owner = s.placement.GetOwner()
		ack.StoredAt = s.placement.GetStoredAt()
		for offset := range uint64(run.Count) {
			ack.Seq = run.FirstSeq + offset
			if failure := s.findLostCondition(ack); failure != nil {
				result.Error = failure
				break // The Append had only this edit.
			}
			s.recordAck(ack)
			ack.ClientSeq++
		}
	}
	if result.Error != nil && (s.failure == nil || ack.ClientSeq < s.failedClientSeq) {
		s.failure, s.failedClientSeq = result.Error, ack.ClientSeq
	}
	if s.failure != nil && s.unansweredCount == 0 && s.openedClientID == s.options.ClientID {
		s.handleAppendFailure()
	}
	if s.connection != nil && s.openedClientID != s.options.ClientID {
		s.sendClose()
		s.sendOpen()
	}
	s.scheduleAppend()
}

func (s *Session) recordAck(ack Ack) {
	index := ack.ClientSeq - s.queue.firstClientSeq
	switch {
	case index >= uint64(s.sentCount):
		// The edit was acknowledged on an earlier connection, and the difference has wrapped around.
	case index > 0:
		s.queue.edits[index].ack = new(ack)
	default:
		s.acknowledgeFirst(ack)
		for len(s.queue.edits) > 0 && s.queue.edits[0].ack != nil {
			s.acknowledgeFirst(*s.queue.edits[0].ack)
		}
	}
}

func (s *Session) acknowledgeFirst(ack Ack) {
	ack.Resent = s.queue.edits[0].sendCount > 1
	s.updateAuthorship(ack)
	ack.ClientSeq += s.queue.clientSeqOffset
	s.queue.firstClientSeq++
	s.finishFirstEdit(ack, nil)
	s.lastRetryError = nil
	s.sentCount = max(0, s.sentCount-1)
	if s.options.OnAck != nil {
		s.client.queueCallback(func() { s.options.OnAck(ack) })
	}
}

// handleAppendFailure acts on the failure of the first queued edit, once no Append is unanswered.
func (s *Session) handleAppendFailure() {
	if s.failure.Code == protocol.CodeClientSeqReused && len(s.queue.edits) > 0 && s.queue.edits[0].ExpectedSeq == nil {
		s.ownsClientSeqs = false
	}
	switch failure := s.failure; {
	case failure.Retryable:
		s.reportRetry(failure)
		s.connection.forgetProgress()
		s.client.runAfter(getRetryDelay(failure, 0), func() {
			if s.failure == failure {
				s.restartPipeline()
			}
		})
	case failure.Code == protocol.CodeClientSeqGap && s.failedClientSeq != s.leadingClientSeq,
		s.failedClientSeq != s.queue.firstClientSeq:
		// The Append overtook an earlier one, or its edit has an ack from an earlier attempt.
		s.restartPipeline()
	case s.countConfirmedEdits(failure) > 0:
		s.acknowledgeWithoutSeqs(s.countConfirmedEdits(failure))
		s.restartPipeline()
	case s.resolveFromLog(failure):
	case s.hasConditionFailedEarlier(failure):
		s.dropConditionalEdit(errConditionFailedEarlier)
	case s.queue.edits[0].mayApplyDespite(failure):
		s.endSession(markOutcomeUnknown(failure))
	case failure.Code == protocol.CodeExpectedSeqMismatch:
		s.dropConditionalEdit(failure)
	default:
		s.endSession(failure)
	}
}

func (s *Session) dropConditionalEdit(failure *Error) {
	if dropped := s.queue.edits[0].PendingEdit; s.options.OnConflict != nil {
		s.client.queueCallback(func() { s.options.OnConflict(dropped, failure) })
	}
	s.finishFirstEdit(Ack{}, failure)
	s.restartPipeline()
}

// mayApplyDespite reports whether an earlier copy of the edit, which another node may still hold, can be
// applied although this one has failed. Only a condition that the document has passed rules that out.
func (e *queuedEdit) mayApplyDespite(failure *Error) bool {
	isPassed := failure.Code == protocol.CodeExpectedSeqMismatch && e.ExpectedSeq != nil && *e.ExpectedSeq < failure.Seq
	isUncertain := failure.Code == protocol.CodeAlreadyApplied || failure.Code == protocol.CodeClientExpired
	return (e.sendCount > 1 || e.isInherited || isUncertain) && !isPassed
}

// endWithUnansweredEdits ends the session for a cause that says nothing about its edits. refusedSendCount is 1 if
// the node has discarded the copies that were sent on the last connection, and otherwise 0.
func (s *Session) endWithUnansweredEdits(cause error, refusedSendCount int) {
	// No edit applies before the first.
	if edits := s.queue.edits; len(edits) > 0 && (edits[0].sendCount > refusedSendCount || edits[0].isInherited) {
		cause = markOutcomeUnknown(cause)
	}
	s.endSession(cause)
}

func (s *Session) restartPipeline() {
	s.failure, s.sentCount = nil, 0
	s.scheduleAppend()
}
