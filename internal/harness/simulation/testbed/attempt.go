package testbed

import (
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
	observe := func(*wire.Response) {}
	if c.OnAppend != nil {
		observe = c.OnAppend(request)
	}
	done := func(response *wire.Response) {
		observe(response)
		c.recordAcks(firstClientSeq, response)
		a.handleAppendError(response.Error)
		c.sendPending()
	}
	if a.hasSession {
		a.CallService(func(service.Service) { a.session.Append(request, a.dropAfterClose(done)) })
	} else {
		a.Submit(c.Options.DocumentID, &wire.Request{Operation: &wire.Request_Append{Append: request}}, done)
	}
}

func (a *attempt) handleAppendError(failure *wire.Error) {
	switch {
	case failure == nil || a.client.attempt != a:
	// OnAppend sets a new expected_seq for the next request.
	case failure.IsRetryable(), failure.Code == wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH:
		a.client.Reconnect()
	default:
		a.client.Close()
	}
}

// HandleOpened implements service.Listener.
func (a *attempt) HandleOpened(head *wire.Page, route service.RouteStatistics) {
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
	if !failure.IsRetryable() {
		a.client.Close()
	}
}
