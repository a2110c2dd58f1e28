package client

import (
	"bytes"
	"cmp"
	"context"

	"github.com/bivane/fabric/client/protocol"
)

const (
	maxQueuedBytes = protocol.MaxDocumentBytes
	// editOverheadBytes is the memory of a queuedEdit, and exceeds the encoding overhead of an edit.
	editOverheadBytes = 64
)

// editQueue holds a session's edits from the first unacknowledged one on.
type editQueue struct {
	edits          []queuedEdit
	firstClientSeq uint64
	// clientSeqOffset is added to each client_seq that the application gets, so that its numbers continue under a new client ID.
	clientSeqOffset uint64
	byteCount       int
	// inheritedCount is the number of leading edits that come from a Checkpoint.
	inheritedCount int
}

type queuedEdit struct {
	PendingEdit
	clientID string
	// isInherited is set if the edit comes from a Checkpoint, so another session may have sent it.
	isInherited bool
	sendCount   int
	// minNewSeq is the lowest seq that the edit can get from this session's attempts, or 0 if that is unknown.
	minNewSeq uint64
	// ack is set if the edit was acknowledged before an earlier one.
	ack *Ack
	// outcome is nil unless a caller waits for the edit.
	outcome *outcome
}

// outcome is the result of one edit. Its fields are valid once done is closed.
type outcome struct {
	done chan struct{}
	ack  Ack
	err  error
}

// Submit queues a copy of data as an edit and returns at once; OnAck reports when it is saved.
// The returned client_seq falls by one for each earlier AppendIf that then fails. In a resumed session it continues
// the numbers of the checkpoint, although the document numbers the edits of the new client ID from 1.
//
// If the fabric refuses the edit, the session ends, because later edits may depend on it.
func (s *Session) Submit(data []byte) (clientSeq uint64, err error) {
	return s.enqueueEdit(PendingEdit{Data: data}, nil)
}

// Append is Submit that waits for the ack. If ctx has already ended, nothing is queued. If it ends during
// the wait, the edit stays queued.
func (s *Session) Append(ctx context.Context, data []byte) (Ack, error) {
	return s.appendAndWait(ctx, PendingEdit{Data: data})
}

// AppendIf is Append on the condition that expectedSeq is the document's last seq. Otherwise it
// fails with protocol.CodeExpectedSeqMismatch, and the session continues.
func (s *Session) AppendIf(ctx context.Context, expectedSeq uint64, data []byte) (Ack, error) {
	return s.appendAndWait(ctx, PendingEdit{Data: data, ExpectedSeq: &expectedSeq})
}

// Flush waits until every edit that was submitted before it has its result.
func (s *Session) Flush(ctx context.Context) error {
	s.client.mutex.Lock()
	if len(s.queue.edits) == 0 {
		s.client.unlock()
		return nil
	}
	last := &s.queue.edits[len(s.queue.edits)-1]
	if last.outcome == nil {
		last.outcome = &outcome{done: make(chan struct{})}
	}
	result := last.outcome
	s.client.unlock()
	return s.waitForOutcome(ctx, result)
}

// PendingCount returns the number of edits that are not yet acknowledged.
func (s *Session) PendingCount() int {
	s.client.mutex.Lock()
	defer s.client.unlock()
	return len(s.queue.edits)
}

func (s *Session) appendAndWait(ctx context.Context, edit PendingEdit) (Ack, error) {
	if err := ctx.Err(); err != nil {
		return Ack{}, err
	}
	result := &outcome{done: make(chan struct{})}
	if _, err := s.enqueueEdit(edit, result); err != nil {
		return Ack{}, err
	}
	if err := s.waitForOutcome(ctx, result); err != nil {
		return Ack{}, err
	}
	return result.ack, result.err
}

func (s *Session) waitForOutcome(ctx context.Context, result *outcome) (err error) {
	blocked := s.client.beginWait()
	defer s.client.endWait()
	select {
	case <-result.done:
	case <-blocked:
		err = ErrCallbackBlocked
	case <-s.ended:
		err = s.Err()
	case <-ctx.Done():
		s.client.mutex.Lock()
		err = joinLastError(ctx, cmp.Or(s.lastRetryError, s.client.lastDialError))
		s.client.unlock()
	}
	select {
	case <-result.done: // A known result takes precedence.
		return nil
	default:
		return err
	}
}

func (s *Session) enqueueEdit(edit PendingEdit, result *outcome) (clientSeq uint64, err error) {
	if failure := protocol.ValidateEdit(edit.Data); failure != nil {
		return 0, failure
	}
	edit.Data = bytes.Clone(edit.Data)
	s.client.mutex.Lock()
	defer s.client.unlock()
	if s.err != nil {
		return 0, s.err
	}
	if s.queue.byteCount >= maxQueuedBytes {
		return 0, ErrQueueFull
	}
	clientSeq = s.queue.clientSeqOffset + s.queue.firstClientSeq + uint64(len(s.queue.edits))
	edit.Subject = s.subject
	s.queue.addEdit(queuedEdit{PendingEdit: edit, clientID: s.clientID, outcome: result})
	s.client.expediteReconnect()
	if len(s.queue.edits) == 1 {
		s.sendHeldOpen() // The Open now has priority.
	}
	s.scheduleAppend()
	return clientSeq, nil
}

// restartClientSeqs numbers the queued edits from 1, for a new client ID.
func (q *editQueue) restartClientSeqs() {
	q.firstClientSeq, q.clientSeqOffset = 1, q.clientSeqOffset+q.firstClientSeq-1
}

func (q *editQueue) addEdit(edit queuedEdit) {
	q.edits = append(q.edits, edit)
	q.byteCount += len(edit.Data) + editOverheadBytes
}

// finishFirst removes the first edit and gives its result to any waiting caller.
func (q *editQueue) finishFirst(ack Ack, err error) {
	first := &q.edits[0]
	if first.outcome != nil {
		first.outcome.ack, first.outcome.err = ack, err
		close(first.outcome.done)
	}
	q.byteCount -= len(first.Data) + editOverheadBytes
	q.inheritedCount = max(0, q.inheritedCount-1)
	*first = queuedEdit{}
	if len(q.edits) == 1 {
		q.edits = q.edits[:0] // A typist's queue keeps its one slot.
	} else {
		q.edits = q.edits[1:]
	}
}
