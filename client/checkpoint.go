package client

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/bivane/fabric/client/protocol"
)

// PendingEdit is an edit without a result.
type PendingEdit struct {
	Data []byte
	// ExpectedSeq is the condition of an AppendIf, or nil.
	ExpectedSeq *uint64
	// KnownSeq is a seq that the document had reached before the edit was sent, or 0.
	KnownSeq uint64
}

func (e PendingEdit) clone() PendingEdit {
	e.Data = bytes.Clone(e.Data)
	if e.ExpectedSeq != nil {
		e.ExpectedSeq = new(*e.ExpectedSeq)
	}
	return e
}

// Checkpoint is what Client.Resume needs to apply each unsaved edit of a session once. It can be
// stored with encoding/json.
type Checkpoint struct {
	DocumentID, ClientID     string
	HistoryID, NextClientSeq uint64
	Edits                    []PendingEdit
	// Subject is the "sub" of the session's tokens. No other subject may send Edits.
	Subject string
	// OwnedEditCount is the number of leading Edits whose client_seqs no other edits can have.
	OwnedEditCount int
	// TentativeEditCount is the number of trailing Edits that were submitted after a Resume, and whose
	// client_seqs another session of that earlier checkpoint may have used.
	TentativeEditCount int
}

// Checkpoint returns the session's unsaved edits. Call it after the session has ended.
func (s *Session) Checkpoint() Checkpoint {
	s.client.mutex.Lock()
	defer s.client.unlock()
	checkpoint := Checkpoint{
		DocumentID: s.documentID, ClientID: s.options.ClientID, HistoryID: s.options.HistoryID, NextClientSeq: s.queue.firstClientSeq,
		Subject: s.subject,
	}
	for index := range s.queue.edits {
		edit := &s.queue.edits[index]
		edit.isCheckpointed = true
		checkpoint.Edits = append(checkpoint.Edits, edit.clone())
		// A conditional edit that fails leaves its client_seq to the next edit.
		if checkpoint.OwnedEditCount == index && s.ownsClientSeq(edit) && edit.ExpectedSeq == nil {
			checkpoint.OwnedEditCount++
		}
		if s.isTentative(edit) {
			checkpoint.TentativeEditCount++
		}
	}
	return checkpoint
}

// Resume is Open for a session that continues an ended one, and first sends its unsaved edits. A checkpoint
// may be resumed again after a crash. The new edits then follow those that the crashed session has saved.
func (c *Client) Resume(checkpoint Checkpoint, options SessionOptions) (*Session, error) {
	if options.ClientID != "" || options.NextClientSeq != 0 {
		return nil, errors.New("SessionOptions.ClientID and NextClientSeq must not be set, because the checkpoint has them")
	}
	if options.HistoryID != 0 && checkpoint.HistoryID != 0 && options.HistoryID != checkpoint.HistoryID {
		return nil, ErrHistoryLost
	}
	options.ClientID, options.NextClientSeq = checkpoint.ClientID, checkpoint.NextClientSeq
	options.HistoryID = cmp.Or(options.HistoryID, checkpoint.HistoryID)
	var queue editQueue
	for index, edit := range checkpoint.Edits {
		if failure := protocol.ValidateEdit(edit.Data); failure != nil {
			return nil, failure
		}
		queue.addEdit(edit.clone(), nil)
		queue.edits[index].provenance = provenance{
			isInherited: true, isCheckpointed: true, isOwned: index < checkpoint.OwnedEditCount,
			wasTentative: index >= len(checkpoint.Edits)-checkpoint.TentativeEditCount,
		}
	}
	return c.openSession(checkpoint.DocumentID, options, queue, authorship{isResumed: true, subject: checkpoint.Subject})
}

// PendingEdits returns the unconditional edits of the Checkpoint. Submitted in order to a session with
// the same ClientID and NextClientSeq = firstClientSeq, none is applied twice. It leaves out the edits
// of AppendIf, which Submit would apply without their condition.
func (s *Session) PendingEdits() (firstClientSeq uint64, edits [][]byte) {
	checkpoint := s.Checkpoint()
	for _, edit := range checkpoint.Edits {
		if edit.ExpectedSeq == nil {
			edits = append(edits, edit.Data)
		}
	}
	return checkpoint.NextClientSeq, edits
}
