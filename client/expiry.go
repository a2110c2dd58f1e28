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
	// ownsClientSeqs is set if no other edits can have the client_seqs of the queued ones: the library has
	// generated the ID, or an edit of this session has proved that it is the client's latest.
	ownsClientSeqs bool
	// subject is the "sub" of the session's token.
	subject string
	// logSearch is nil unless "already_applied" has left an inherited edit in doubt.
	logSearch *logSearch
}

// updateAuthorship takes the ack of the first queued edit.
func (s *Session) updateAuthorship(ack Ack) {
	edit := &s.queue.edits[0]
	s.ownsClientSeqs = s.ownsClientSeqs || edit.minNewSeq > 0 && ack.Seq >= edit.minNewSeq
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
	if failure.Code != protocol.CodeAlreadyApplied || !s.ownsClientSeqs {
		return 0
	}
	for ; s.queue.firstClientSeq+uint64(count) < failure.NextClientSeq; count++ {
		if count == len(s.queue.edits) || s.queue.edits[count].clientID != s.options.ClientID {
			// The session that wrote a checkpoint may have continued after it.
			if !s.queue.edits[0].isInherited {
				return 0
			}
			break
		}
		// An inherited conditional edit may have failed, and left its client_seq to the next edit.
		if edit := &s.queue.edits[count]; edit.isInherited && edit.ExpectedSeq != nil {
			break
		} else if !edit.isInherited && edit.sendCount == 0 {
			return 0
		}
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
