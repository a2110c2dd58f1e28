package client

import (
	"cmp"
	"fmt"
	"time"

	"github.com/bivane/fabric/client/protocol"
)

func (s *Session) handleMessage(message *protocol.ServerMessage) {
	conn := s.connection
	switch body := message.Body.(type) {
	case *protocol.ServerMessage_AppendResult:
		s.client.editedAt = readClock()
		s.handleAppendResult(body.AppendResult)
		conn.leaveIfIsolated(body.AppendResult.Error)
	case *protocol.ServerMessage_Page:
		s.client.editedAt = readClock()
		s.handlePage(body.Page)
	case *protocol.ServerMessage_Presence:
		s.handlePresence(body.Presence.Changes)
	case *protocol.ServerMessage_Broadcast:
		s.handleBroadcast(body.Broadcast)
	case *protocol.ServerMessage_Opened:
		s.handleOpened(body.Opened)
	case *protocol.ServerMessage_RouteToken:
		s.options.RouteToken = body.RouteToken
	case *protocol.ServerMessage_TokenExpiring:
		s.fetchToken()
	case *protocol.ServerMessage_Stalled:
		s.reportRetry(body.Stalled)
		conn.leaveIfIsolated(body.Stalled)
	case *protocol.ServerMessage_Closed:
		s.handleClosed(body.Closed)
		conn.leaveIfIsolated(body.Closed)
	}
}

func (s *Session) handleOpened(message *protocol.Opened) {
	s.opened, s.refusalCount = true, 0
	s.tokenRefusals = tokenRefusals{}
	s.connection.openingCount--
	s.connection.addAwaited(-1)
	if !s.adoptHistory(message.HistoryId) {
		return
	}
	s.knownSeq = max(s.knownSeq, message.Seq)
	if message.Residency != nil && !s.options.ReadOnly {
		s.options.Residency = *message.Residency
	}
	if s.options.SkipHistory {
		s.options.SkipHistory, s.options.After = false, message.Seq
	}
	s.scheduleAppend()
	if s.options.OnOpen != nil {
		opened := Opened{
			Seq: message.Seq, Epoch: message.Epoch, Owner: message.Owner, HistoryID: message.HistoryId,
			EntrySite: s.connection.hello.Site, Route: convertRoute(message.Route),
		}
		s.client.queueCallback(func() { s.options.OnOpen(opened) })
	}
	if message.Seq < s.options.After {
		s.endWithUnansweredEdits(fmt.Errorf("%w: its last seq is %d, and the session's is %d", ErrHistoryLost, message.Seq, s.options.After), 0)
		return
	}
	s.syncSeq, s.syncing = message.Seq, s.options.OnSynced != nil
	s.checkSynced()
}

// adoptHistory records the first history that the session sees, and ends it if historyID is another.
func (s *Session) adoptHistory(historyID uint64) (isSame bool) {
	s.options.HistoryID = cmp.Or(s.options.HistoryID, historyID)
	if s.options.HistoryID != historyID {
		s.endWithUnansweredEdits(protocol.NewError(protocol.CodeHistoryChanged, "history_id has changed from %d to %d", s.options.HistoryID, historyID), 0)
	}
	return s.err == nil
}

func (s *Session) handlePage(page *Page) {
	s.options.After = page.GetEndSeq(s.options.After)
	s.knownSeq = max(s.knownSeq, page.Seq)
	if s.options.OnPage != nil {
		s.client.queueCallback(func() { s.options.OnPage(page) })
	}
	s.checkSynced()
}

func (s *Session) checkSynced() {
	if seq := s.options.After; s.syncing && seq >= s.syncSeq {
		s.syncing = false
		s.client.queueCallback(func() { s.options.OnSynced(seq) })
	}
}

func (s *Session) handlePresence(changes []*Presence) {
	if s.options.OnPresence == nil || len(changes) == 0 {
		return
	}
	if s.presentClients == nil {
		s.presentClients = map[string]struct{}{}
	}
	for _, change := range changes {
		if change.Removed {
			delete(s.presentClients, change.ClientId)
		} else {
			s.presentClients[change.ClientId] = struct{}{}
		}
	}
	s.client.queueCallback(func() { s.options.OnPresence(changes) })
}

// clearPresence reports the removal of every state, because a detached session receives no changes.
func (s *Session) clearPresence() {
	var removals []*Presence
	for clientID := range s.presentClients {
		removals = append(removals, &Presence{ClientId: clientID, Removed: true})
	}
	s.handlePresence(removals)
}

func (s *Session) handleClosed(failure *Error) {
	conn, refusedSendCount := s.connection, 0
	if !s.opened && !s.hasRefreshedToken && s.sentCount > 0 && isTokenRefusal(failure) {
		refusedSendCount = 1
	}
	s.detachConnection()
	s.refusalCount++
	switch {
	case failure.Retryable:
		s.reportRetry(failure)
		s.client.runAfter(getRetryDelay(failure, s.refusalCount), s.sendOpen)
	case !s.tokenRefusals.handleRefusal(conn, s.token, failure):
		s.endWithUnansweredEdits(failure, refusedSendCount)
	case s.refusalCount == 1:
		s.token = ""
		s.sendOpen()
	default:
		s.token = ""
		s.client.runAfter(getBackoff(s.refusalCount), s.sendOpen)
	}
}

func getRetryDelay(failure *Error, attemptCount int) time.Duration {
	return max(addJitter(time.Duration(failure.GetRetryAfterMs())*time.Millisecond), getBackoff(attemptCount))
}
