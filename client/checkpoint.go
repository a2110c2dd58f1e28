package client

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/bivane/fabric/client/protocol"
)

// inheritedClientSeq is the firstClientSeq of PendingEdits for edits that another client ID may have applied.
// It is the lowest client_seq that nodes refuse, and a float64 holds it exactly.
const inheritedClientSeq = 1<<53 - 1

// PendingEdit is an edit without a result.
type PendingEdit struct {
	Data []byte
	// ExpectedSeq is the condition of an AppendIf, or nil.
	ExpectedSeq *uint64
	// KnownSeq is a seq that the document had reached before the edit was sent, or 0.
	KnownSeq uint64
	// Subject is the "sub" of its author's token, or empty if that is unknown. No other subject may send the edit.
	Subject string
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
	// Version is 0 if an earlier library wrote the checkpoint.
	Version                  int
	DocumentID, ClientID     string
	HistoryID, NextClientSeq uint64
	Edits                    []PendingEdit
	// ClientSeqOffset plus NextClientSeq is the number by which Submit and OnAck report the first of Edits.
	ClientSeqOffset uint64
	// OwnsClientID is set if no other edits can have the client_seqs of those under ClientID.
	OwnsClientID bool
	// LaterAuthors lists the resumed sessions whose edits follow those under ClientID.
	LaterAuthors []CheckpointAuthor
	// Residency is the session's label, which a session that resumes Edits requires too.
	Residency string `json:",omitempty"`
}

// CheckpointAuthor names the client ID of Checkpoint.Edits from FirstIndex on. That edit has the client_seq 1.
type CheckpointAuthor struct {
	ClientID   string
	FirstIndex int
}

// Checkpoint returns the session's unsaved edits. Call it after the session has ended.
func (s *Session) Checkpoint() Checkpoint {
	s.client.mutex.Lock()
	defer s.client.unlock()
	checkpoint := Checkpoint{
		DocumentID: s.documentID, ClientID: s.options.ClientID, HistoryID: s.options.HistoryID, NextClientSeq: s.queue.firstClientSeq,
		ClientSeqOffset: s.queue.clientSeqOffset, OwnsClientID: s.ownsClientSeqs, Residency: s.options.Residency, Version: 1,
	}
	clientID := checkpoint.ClientID
	for index, edit := range s.queue.edits {
		if edit.clientID != clientID {
			clientID = edit.clientID
			checkpoint.LaterAuthors = append(checkpoint.LaterAuthors, CheckpointAuthor{clientID, index})
		}
		checkpoint.Edits = append(checkpoint.Edits, edit.clone())
	}
	return checkpoint
}

// Resume is Open for a session that first sends the unsaved edits of an ended one, under their own client ID.
// Its new edits get a new ID, because a session that has crashed may have resumed the same checkpoint before.
func (c *Client) Resume(checkpoint Checkpoint, options SessionOptions) (*Session, error) {
	if options.ClientID != "" || options.NextClientSeq != 0 {
		return nil, errors.New("SessionOptions.ClientID and NextClientSeq must not be set, because a resumed session chooses them")
	}
	if options.HistoryID != 0 && checkpoint.HistoryID != 0 && options.HistoryID != checkpoint.HistoryID {
		return nil, ErrHistoryLost
	}
	if options.Residency != "" && checkpoint.Residency != "" && options.Residency != checkpoint.Residency {
		return nil, protocol.NewError(protocol.CodeResidencyConflict, "SessionOptions.Residency is %q, and the checkpoint has %q", options.Residency, checkpoint.Residency)
	}
	if !options.ReadOnly {
		options.Residency = cmp.Or(options.Residency, checkpoint.Residency)
	}
	options.HistoryID = cmp.Or(options.HistoryID, checkpoint.HistoryID)
	queue := editQueue{
		firstClientSeq: max(checkpoint.NextClientSeq, 1), clientSeqOffset: checkpoint.ClientSeqOffset, inheritedCount: len(checkpoint.Edits),
	}
	clientID, laterAuthors := checkpoint.ClientID, checkpoint.LaterAuthors
	for index, edit := range checkpoint.Edits {
		if len(laterAuthors) > 0 && laterAuthors[0].FirstIndex == index && index > 0 {
			clientID, laterAuthors = laterAuthors[0].ClientID, laterAuthors[1:]
		}
		if failure := cmp.Or(protocol.ValidateEdit(edit.Data), protocol.ValidateClientID(clientID)); failure != nil {
			return nil, failure
		}
		if checkpoint.Version == 0 {
			// A crashed session may have sent the edit to a release that has since forgotten its client.
			edit.KnownSeq = max(edit.KnownSeq, 1)
		}
		queue.addEdit(queuedEdit{PendingEdit: edit.clone(), clientID: clientID, isInherited: true})
	}
	if len(laterAuthors) > 0 {
		return nil, fmt.Errorf("the checkpoint has %d edits, and a LaterAuthors entry with the FirstIndex %d", len(checkpoint.Edits), laterAuthors[0].FirstIndex)
	}
	if len(queue.edits) == 0 {
		queue.restartClientSeqs()
	}
	author := authorship{ownsClientSeqs: checkpoint.OwnsClientID || len(queue.edits) == 0}
	return c.openSession(checkpoint.DocumentID, options, queue, author)
}

// PendingEdits returns the unconditional edits of the Checkpoint. Submitted in order to a session with
// the same ClientID and NextClientSeq = firstClientSeq, none is applied twice. It leaves out the edits
// of AppendIf, which Submit would apply without their condition.
//
// While an edit that Resume has taken from a checkpoint is unsaved, the edits have other authors than
// ClientID. Open then refuses firstClientSeq, and only Checkpoint and Resume can continue the session.
func (s *Session) PendingEdits() (firstClientSeq uint64, edits [][]byte) {
	s.client.mutex.Lock()
	defer s.client.unlock()
	for _, edit := range s.queue.edits {
		if edit.ExpectedSeq == nil {
			edits = append(edits, bytes.Clone(edit.Data))
		}
	}
	if s.queue.inheritedCount > 0 {
		return inheritedClientSeq, edits
	}
	return s.queue.firstClientSeq, edits
}

// finishFirstEdit gives the first queued edit its result, and continues with the client ID of the next one.
func (s *Session) finishFirstEdit(ack Ack, err error) {
	s.queue.finishFirst(ack, err)
	clientID := s.clientID
	if len(s.queue.edits) > 0 {
		clientID = s.queue.edits[0].clientID
	}
	if clientID != s.options.ClientID {
		s.options.ClientID, s.ownsClientSeqs, s.logSearch = clientID, true, nil
		s.queue.restartClientSeqs()
	}
}

// findLostCondition returns an error if ack is not that of the first queued edit, which is inherited and
// conditional, but of an edit with equal bytes that took its client_seq after its condition had failed.
func (s *Session) findLostCondition(ack Ack) *Error {
	if len(s.queue.edits) == 0 || ack.ClientSeq != s.queue.firstClientSeq {
		return nil
	}
	if edit := &s.queue.edits[0]; !edit.isInherited || edit.ExpectedSeq == nil || ack.Seq == *edit.ExpectedSeq+1 {
		return nil
	}
	return newReuseError(ack.ClientSeq, ack.Seq)
}

func newReuseError(clientSeq, seq uint64) *Error {
	return protocol.NewError(protocol.CodeClientSeqReused, "another edit with client_seq %d was applied at seq %d", clientSeq, seq)
}

var errConditionFailedEarlier = protocol.NewError(protocol.CodeExpectedSeqMismatch, "another edit has taken the client_seq of this conditional one")

// hasConditionFailedEarlier reports whether failure shows that an earlier session of the checkpoint has dropped the first queued edit.
func (s *Session) hasConditionFailedEarlier(failure *Error) bool {
	edit := &s.queue.edits[0]
	return failure.Code == protocol.CodeClientSeqReused && edit.isInherited && edit.ExpectedSeq != nil
}
