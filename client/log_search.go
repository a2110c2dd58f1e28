package client

import (
	"bytes"
	"context"
	"strings"

	"github.com/bivane/fabric/client/protocol"
)

// logSearch finds what the document has stored under the client_seqs of inherited edits. The document compares
// only a client's last edits with their retries, but its log has all that no snapshot has replaced.
type logSearch struct {
	clientID, subject string
	// endClientSeq is above every client_seq that the search covers.
	endClientSeq uint64
	// edits is nil until the search has ended. Its keys are client_seqs.
	edits map[uint64]*Edit
}

// matchesAuthor reports whether the session's retries are compared with edit. A node without token keys stores no subject.
// If the client ID is another subject's, the session's edits have an alias, and follow any others with their client_seqs.
func (l *logSearch) matchesAuthor(edit *Edit) bool {
	if edit.ClientId == l.clientID {
		return edit.GetSubject() == l.subject || edit.GetSubject() == ""
	}
	return edit.GetSubject() == l.subject && strings.HasPrefix(edit.ClientId, l.clientID+protocol.AliasMarker)
}

// resolveFromLog acts on an "already_applied" for the first queued edit. It returns false if the log gives no answer.
func (s *Session) resolveFromLog(failure *Error) (isHandled bool) {
	if failure.Code != protocol.CodeAlreadyApplied || !s.queue.edits[0].isInherited {
		return false
	}
	search := s.logSearch
	if search == nil || search.clientID != s.options.ClientID || search.endClientSeq <= s.queue.firstClientSeq {
		s.logSearch = &logSearch{clientID: s.options.ClientID, subject: s.subject, endClientSeq: max(failure.NextClientSeq, s.queue.firstClientSeq+1)}
		go s.runLogSearch(s.logSearch, s.options.HistoryID)
		return true
	}
	if search.edits == nil {
		return true
	}
	for s.err == nil && s.queue.inheritedCount > 0 && s.options.ClientID == search.clientID {
		edit, stored := &s.queue.edits[0], search.edits[s.queue.firstClientSeq]
		if stored == nil {
			break
		}
		isHandled = true
		switch {
		case bytes.Equal(stored.Data, edit.Data) && (edit.ExpectedSeq == nil || stored.Seq == *edit.ExpectedSeq+1):
			s.acknowledgeFirst(Ack{ClientSeq: stored.ClientSeq, Seq: stored.Seq, HistoryID: s.options.HistoryID, EntrySite: s.connection.hello.Site})
		case edit.ExpectedSeq != nil:
			s.dropConditionalEdit(errConditionFailedEarlier)
		default:
			s.ownsClientSeqs = false
			s.endSession(markOutcomeUnknown(newReuseError(stored.ClientSeq, stored.Seq)))
		}
	}
	if isHandled && s.err == nil {
		s.restartPipeline()
	}
	return isHandled
}

// runLogSearch reads the document, and then has the session send its first edit again. After a terminal error it finds nothing.
func (s *Session) runLogSearch(search *logSearch, historyID uint64) {
	ctx, cancel := context.WithCancel(s.client.ctx)
	defer cancel()
	go func() {
		select {
		case <-s.ended:
			cancel()
		case <-ctx.Done():
		}
	}()
	edits := map[uint64]*Edit{}
	if result, err := s.readLog(ctx); err == nil && (historyID == 0 || result.HistoryId == historyID) {
		for _, edit := range result.Edits {
			if search.matchesAuthor(edit) && edit.ClientSeq < search.endClientSeq {
				edits[edit.ClientSeq] = edit
			}
		}
	}
	s.client.mutex.Lock()
	defer s.client.unlock()
	search.edits = edits
	if s.failure.GetCode() == protocol.CodeAlreadyApplied && s.unansweredCount == 0 {
		s.restartPipeline()
	}
}

// readLog repeats the read until it succeeds, a node refuses it for good, or ctx ends. A request alone gives up
// after an error of Config.Token, or when a callback blocks the reader.
func (s *Session) readLog(ctx context.Context) (ReadResult, error) {
	for attemptCount := 0; ; attemptCount++ {
		result, err := s.client.ReadAll(ctx, s.documentID, 0)
		if err == nil || GetErrorCode(err) != "" || !waitFor(ctx, getBackoff(attemptCount), nil) {
			return result, err
		}
		s.client.mutex.Lock()
		s.reportRetry(err)
		s.client.unlock()
	}
}
