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
}

// Checkpoint returns the session's unsaved edits. Call it after the session has ended.
func (s *Session) Checkpoint() Checkpoint {
	s.client.mutex.Lock()
	defer s.client.unlock()
	checkpoint := Checkpoint{
		DocumentID: s.documentID, ClientID: s.options.ClientID, HistoryID: s.options.HistoryID, NextClientSeq: s.queue.firstClientSeq,
	}
	for _, edit := range s.queue.edits {
		checkpoint.Edits = append(checkpoint.Edits, edit.clone())
	}
	return checkpoint
}

// Resume is Open for a session that continues an ended one, and first sends its unsaved edits.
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
	for _, edit := range checkpoint.Edits {
		if failure := protocol.ValidateEdit(edit.Data); failure != nil {
			return nil, failure
		}
		queue.addEdit(edit.clone(), nil)
	}
	return c.openSession(checkpoint.DocumentID, options, queue, authorship{ownsClientSeqs: true})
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
