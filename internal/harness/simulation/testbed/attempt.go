package testbed

import (
	"cmp"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

// attempt is one connection of a Client. It implements service.Listener.
type attempt struct {
	Connection
	client     *Client
	hasSession bool
	// session is set in a turn of the node, before any later action of the client runs there.
	session   service.Session
	sentCount uint64
	isOpened  bool
	// failure stops the appends of a dialled connection until they all have answers and a delay has passed.
	failure                     *wire.Error
	unansweredCount, retryCount int
}

func (a *attempt) isSubscribed() bool { return a.client.attempt == a && a.hasSession && a.IsOpen() }

// closeSession accepts a nil attempt.
func (a *attempt) closeSession() {
	if a != nil && a.hasSession {
		a.hasSession = false
		a.CallService(func(service.Service) { a.session.Close() })
	}
}

func (a *attempt) sendAppend(request *wire.Append) {
	c, firstClientSeq := a.client, request.FirstClientSeq
	a.sentCount += uint64(len(request.Edits))
	a.unansweredCount++
	observe := func(*wire.Response) {}
	if c.OnAppend != nil {
		observe = c.OnAppend(request)
	}
	done := func(response *wire.Response) {
		a.unansweredCount--
		observe(response)
		c.recordAcks(firstClientSeq, response)
		a.handleAppendError(response.Error)
		c.sendPending()
	}
	if a.hasSession {
		a.CallService(func(service.Service) { a.session.Append(request, a.dropAfterClose(done)) })
	} else {
		a.Submit(c.Options.DocumentID, &wire.Request{Residency: c.Options.Residency, Operation: &wire.Request_Append{Append: request}}, done)
	}
}

func (a *attempt) handleAppendError(failure *wire.Error) {
	switch {
	case failure == nil || a.client.attempt != a:
	case a.socket != nil && (failure.IsRetryable() || failure.Code == wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP):
		a.failure = cmp.Or(a.failure, failure)
	// OnAppend sets a new expected_seq for the next request.
	case failure.IsRetryable(), failure.Code == wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH:
		a.client.Reconnect()
	default:
		a.client.Close()
	}
	if a.failure != nil && a.unansweredCount == 0 && a.hasSession {
		a.retryAfter(a.failure, 0, func() {
			a.failure, a.sentCount = nil, 0
			a.client.sendPending()
		})
	}
}

// retryAfter runs retry after the delay for failure, unless the attempt has ended or a later call replaces it.
func (a *attempt) retryAfter(failure *wire.Error, attemptCount int, retry func()) {
	a.retryCount++
	c, retryCount := a.client, a.retryCount
	c.cluster.AfterFunc(c.cluster.DrawRetryDelay(failure, attemptCount), func() {
		if c.attempt == a && a.retryCount == retryCount {
			retry()
		}
	})
}

// HandleOpened implements service.Listener.
func (a *attempt) HandleOpened(head *wire.Page, route service.RouteStatistics) {
	a.isOpened, a.client.refusedOpenCount = true, 0
	if a.isSubscribed() && a.client.OnOpened != nil {
		a.client.OnOpened(head, route)
	}
}

// HandlePage implements service.Listener.
func (a *attempt) HandlePage(page *wire.Page) bool {
	return !a.isSubscribed() || a.client.OnPage == nil || a.client.OnPage(page)
}

// HandleRouteToken implements service.Listener.
func (a *attempt) HandleRouteToken(token []byte) { a.client.Options.RouteToken = token }

// HandlePresence implements service.Listener.
func (a *attempt) IsReadyForPresence() bool { return true }

func (a *attempt) HandlePresence([]*wire.Presence) {}

// HandleError implements service.Listener. After a retryable error the client stays, so the
// session has to recover by itself.
func (a *attempt) HandleError(failure *wire.Error) {
	if !a.isSubscribed() {
		return
	}
	if a.client.OnError != nil {
		a.client.OnError(failure)
	}
	switch c := a.client; {
	case !failure.IsRetryable():
		c.Close()
	case a.socket != nil && !a.isOpened && failure.Code == wire.ErrorCode_ERROR_CODE_OVERLOADED:
		// The gateway has ended the session.
		a.hasSession, a.failure = false, failure
		c.refusedOpenCount++
		a.retryAfter(failure, c.refusedOpenCount, func() { c.useConnection(a.Connection) })
	}
}
