package pending

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A document is checked again after 1/checkAgeShare of the time since its last new entry, within these bounds.
	// maxCheckDelay is also how long the updates of a deleted document may stay.
	checkAgeShare = 8
	minCheckDelay = 100 * time.Millisecond
	maxCheckDelay = time.Minute
	// maxRetryDelay replaces maxCheckDelay after a failure.
	maxRetryDelay = 5 * time.Second
	// scanBytesPerSecond bounds the average rate at which a changing document is read for an entry that keeps waiting.
	scanBytesPerSecond = 100 << 10
)

// version has everything that decides whether a document accepts an entry.
type version struct {
	// historyID is 0 if the document does not exist.
	historyID, seq uint64
	canPark        bool
}

// phase is the state of a document's attempts.
type phase int

const (
	// phaseWaiting ends at checkAt.
	phaseWaiting phase = iota
	phaseRunning
	// phaseOutdated is phaseRunning, but the attempt lacks an entry that has been activated since its start.
	phaseOutdated
)

// documentState has the active entries of one document. They share an attempt, because they may depend on each other.
type documentState struct {
	// tickets is in the order of activation. It is empty only while an attempt is running.
	tickets []*Ticket
	phase   phase
	// activatedAt is when the last ticket was added.
	activatedAt time.Time
	// checkAt is when the next attempt reads the document's version. That attempt reads the content only from scanAt on.
	checkAt, scanAt time.Time
	// blockedAt is nil, or a version at which none of the tickets can advance.
	blockedAt *version
}

// attempt is the work that a schedule asks for.
type attempt struct {
	documentID string
	tickets    []*Ticket
	blockedAt  *version
	mayScan    bool
}

// outcome is the result of an attempt.
type outcome struct {
	// finished has the tickets whose entries are erased.
	finished []*Ticket
	// blockedAt is the new documentState.blockedAt. It is nil after a failure.
	blockedAt *version
	// scannedBytes is the size of the document, if the attempt has started to read its content.
	scannedBytes int
}

// schedule decides when each document gets an attempt. It does no I/O and reads no clock. The zero value is empty.
type schedule struct {
	documents    map[string]*documentState
	runningCount int
}

func (s *schedule) addTicket(ticket *Ticket, now time.Time) {
	if s.documents == nil {
		s.documents = map[string]*documentState{}
	}
	d := cmp.Or(s.documents[ticket.documentID], &documentState{})
	s.documents[ticket.documentID] = d
	d.tickets = append(d.tickets, ticket)
	d.restart(now)
}

// restartAll makes every document due, as after a new entry.
func (s *schedule) restartAll(now time.Time) {
	for _, d := range s.documents {
		d.restart(now)
	}
}

func (d *documentState) restart(now time.Time) {
	d.activatedAt, d.checkAt, d.scanAt, d.blockedAt = now, now, now, nil
	if d.phase == phaseRunning {
		d.phase = phaseOutdated
	}
}

// takeDue starts the attempts that have been due for longest, so that at most limit are running. finishAttempt must
// follow for each. nextAt is the earliest later time at which another is due, or zero.
func (s *schedule) takeDue(now time.Time, limit int) (attempts []attempt, nextAt time.Time) {
	var dueIDs []string
	for documentID, d := range s.documents {
		switch {
		case d.phase != phaseWaiting:
		case !d.checkAt.After(now):
			dueIDs = append(dueIDs, documentID)
		case nextAt.IsZero() || d.checkAt.Before(nextAt):
			nextAt = d.checkAt
		}
	}
	slices.SortFunc(dueIDs, func(a, b string) int {
		return cmp.Or(s.documents[a].checkAt.Compare(s.documents[b].checkAt), cmp.Compare(a, b))
	})
	for _, documentID := range dueIDs[:min(len(dueIDs), limit-s.runningCount)] {
		d := s.documents[documentID]
		d.phase = phaseRunning
		attempts = append(attempts, attempt{documentID, slices.Clone(d.tickets), d.blockedAt, !d.scanAt.After(now)})
	}
	s.runningCount += len(attempts)
	return attempts, nextAt
}

func (s *schedule) finishAttempt(documentID string, result outcome, now time.Time) {
	d := s.documents[documentID]
	wasOutdated := d.phase == phaseOutdated
	s.runningCount--
	d.phase = phaseWaiting
	d.tickets = slices.DeleteFunc(d.tickets, func(ticket *Ticket) bool { return slices.Contains(result.finished, ticket) })
	if len(d.tickets) == 0 {
		delete(s.documents, documentID)
	}
	if wasOutdated {
		return
	}
	age, maxDelay := now.Sub(d.activatedAt), maxCheckDelay
	if d.blockedAt = result.blockedAt; d.blockedAt == nil {
		maxDelay = maxRetryDelay
	}
	d.checkAt = now.Add(min(max(age/checkAgeShare, minCheckDelay), maxDelay))
	if result.scannedBytes > 0 {
		d.scanAt = now.Add(min(age, time.Duration(result.scannedBytes)*time.Second/scanBytesPerSecond))
	}
}

// isBlocked reports whether every entry waits for a change of its document.
func (s *schedule) isBlocked() bool {
	for _, d := range s.documents {
		if d.blockedAt == nil {
			return false
		}
	}
	return true
}
