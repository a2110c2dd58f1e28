package client

import "github.com/bivane/fabric/client/protocol"

// authorship is what a session knows about the use of its client ID. It lets a document forget the
// client, and still never apply one of its edits twice.
type authorship struct {
	// knownSeq is the highest seq that the session has seen.
	knownSeq uint64
	// mayRepeatEdits is set until the first ack if the application continues a client ID without a
	// Checkpoint. An earlier session may then have sent the same edits at any time.
	mayRepeatEdits bool
	// omitsKnownSeq is set until the first ack if the application starts a client ID of its own. The document
	// then never forgets the client, so the application may repeat the session at any time.
	omitsKnownSeq bool
	// ownsClientSeqs is set if no other edits can have the client_seqs of the queued ones.
	ownsClientSeqs bool
}

// stampEdit sets edit.KnownSeq when the edit is first sent with a recent seq.
func (s *Session) stampEdit(edit *queuedEdit) {
	switch {
	case edit.KnownSeq > 0:
	case s.mayRepeatEdits:
		edit.KnownSeq = 1
	case s.opened:
		edit.KnownSeq = s.knownSeq
	}
}

// confirmsEdits reports whether failure says that the first queued edits are saved, although the document
// no longer has their acks.
func (s *Session) confirmsEdits(failure *Error) bool {
	return failure.Code == protocol.CodeAlreadyApplied && s.ownsClientSeqs &&
		s.queue.firstClientSeq < failure.NextClientSeq && failure.NextClientSeq <= s.queue.firstClientSeq+uint64(len(s.queue.edits))
}

func (s *Session) acknowledgeWithoutSeqs(nextClientSeq uint64) {
	for clientSeq := s.queue.firstClientSeq; clientSeq < nextClientSeq; clientSeq++ {
		ack := Ack{ClientSeq: clientSeq, HistoryID: s.options.HistoryID, EntrySite: s.connection.hello.Site}
		if received := s.queue.edits[0].ack; received != nil {
			ack = *received
		}
		s.acknowledgeFirst(ack)
	}
}
