package client

import "github.com/bivane/fabric/client/protocol"

// authorship is what a session knows about the use of its client ID. With it, the session takes no
// answer about another session's edit for an ack of its own.
type authorship struct {
	// knownSeq is the highest seq that the session has seen.
	knownSeq uint64
	// mayRepeatEdits is set until the first ack if the application continues a client ID without a
	// Checkpoint. An earlier session may then have sent the same edits at any time.
	mayRepeatEdits bool
	// omitsKnownSeq is set until the first ack if the application starts a client ID of its own. The document
	// then keeps its whole window, so the application may repeat the session at any time.
	omitsKnownSeq bool
	// ownsClientSeqs is set if no other edits can have the client_seqs of the queued ones: the ID is new, or
	// an edit of this session has proved that it is the client's latest.
	ownsClientSeqs bool
	isResumed      bool
	// subject is the last "sub" of the session's tokens that was not empty.
	subject string
}

// provenance is what a session knows about one edit's client_seq.
type provenance struct {
	// isInherited is set if the edit comes from a Checkpoint, so another session may have sent it.
	isInherited bool
	// isOwned and wasTentative are what that Checkpoint says about it.
	isOwned, wasTentative bool
	// isCheckpointed is set if any Checkpoint has the edit, whose client_seq must then stay.
	isCheckpointed bool
	// minNewSeq is the lowest seq that the edit can get from this session's attempts, or 0 if that is unknown.
	minNewSeq uint64
}

func (s *Session) ownsClientSeq(edit *queuedEdit) bool { return s.ownsClientSeqs || edit.isOwned }

// isTentative reports whether an earlier session of the same checkpoint may have saved another edit, even one
// with equal bytes, under edit's client_seq. Such an edit is sent alone and after Opened, so that its KnownSeq
// is at least the seq of that other edit.
func (s *Session) isTentative(edit *queuedEdit) bool {
	return s.isResumed && !s.ownsClientSeqs && (!edit.isInherited || edit.wasTentative)
}

// findCollision returns an error if ack, of the first queued edit, is that of another edit.
func (s *Session) findCollision(ack Ack) *Error {
	if len(s.queue.edits) == 0 || ack.ClientSeq != s.queue.firstClientSeq {
		return nil
	}
	if edit := &s.queue.edits[0]; !s.isTentative(edit) || ack.Seq > edit.KnownSeq {
		return nil
	}
	failure := protocol.NewError(protocol.CodeClientSeqReused, "an earlier session of the checkpoint has saved client_seq %d", ack.ClientSeq)
	failure.NextClientSeq = ack.ClientSeq + 1
	return failure
}

// canRenumberEdits reports whether failure proves that the first queued edit's client_seq belongs to another edit.
func (s *Session) canRenumberEdits(failure *Error) bool {
	edit := &s.queue.edits[0]
	isTaken := failure.Code == protocol.CodeClientSeqReused || failure.Code == protocol.CodeAlreadyApplied && edit.sendCount == 1
	return isTaken && s.isTentative(edit) && !edit.isCheckpointed && failure.NextClientSeq > s.queue.firstClientSeq
}

// updateAuthorship takes the ack of the first queued edit.
func (s *Session) updateAuthorship(ack Ack) {
	edit := &s.queue.edits[0]
	isNew := edit.minNewSeq > 0 && ack.Seq >= edit.minNewSeq
	s.ownsClientSeqs = s.ownsClientSeqs || isNew || s.isTentative(edit) && !edit.isInherited
	s.knownSeq = max(s.knownSeq, ack.Seq)
	s.mayRepeatEdits, s.omitsKnownSeq = false, false
}

// stampEdit sets edit.KnownSeq when the edit is first sent with a recent seq.
func (s *Session) stampEdit(edit *queuedEdit) {
	if edit.sendCount == 1 && s.opened {
		edit.minNewSeq = s.knownSeq + 1
	}
	switch {
	case edit.KnownSeq > 0:
	case s.mayRepeatEdits:
		edit.KnownSeq = 1
	case s.opened:
		edit.KnownSeq = s.knownSeq
	}
}

// countConfirmedEdits returns how many of the first queued edits failure proves to be saved, although the document
// no longer has their acks. "already_applied" compares no bytes, so it proves nothing about another session's edits.
func (s *Session) countConfirmedEdits(failure *Error) (count int) {
	nextClientSeq, firstClientSeq := failure.NextClientSeq, s.queue.firstClientSeq
	if failure.Code != protocol.CodeAlreadyApplied {
		return 0
	}
	for ; count < len(s.queue.edits) && firstClientSeq+uint64(count) < nextClientSeq; count++ {
		if edit := &s.queue.edits[count]; !edit.isOwned && (!s.ownsClientSeqs || edit.sendCount == 0) {
			break
		}
	}
	if s.ownsClientSeqs && firstClientSeq+uint64(count) < nextClientSeq {
		return 0 // Another session uses the client ID.
	}
	return count
}

func (s *Session) acknowledgeWithoutSeqs(count int) {
	for range count {
		ack := Ack{ClientSeq: s.queue.firstClientSeq, HistoryID: s.options.HistoryID, EntrySite: s.connection.hello.Site}
		if received := s.queue.edits[0].ack; received != nil {
			ack = *received
		}
		s.acknowledgeFirst(ack)
	}
}
