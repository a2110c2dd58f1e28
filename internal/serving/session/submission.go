package session

import (
	"cmp"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/routing"
)

const (
	siteRetryDelay = 10 * time.Millisecond
	// routerMargin lets the router report a timeout first, because it knows the cause.
	routerMargin = 50 * time.Millisecond
	// maxFenceCounts bounds Manager.fenceCounts. A missing count costs one round trip to the owner.
	maxFenceCounts = 1 << 14
)

// fenceID names one of a document's wire.FenceCounts.
type fenceID struct {
	key          string
	isForAppends bool
}

// submission is a request of this gateway, until its answer or its deadline. It has one attempt at a time,
// at the node that routes the key for this site.
type submission struct {
	manager *Manager
	key     string
	// request is the last attempt.
	request    *wire.Request
	done       func(*wire.Response, *link.Peer)
	receivedAt time.Duration
	// isRetry is set once an earlier attempt may have taken effect.
	isRetry bool
}

// submitToSite runs a request of this gateway. Only here may a request get a newer fence count, which
// keeps the attempts of an answered request fenced wherever they still are (I11).
func (m *Manager) submitToSite(key string, request *wire.Request, done func(*wire.Response, *link.Peer)) {
	if failure := m.handler.CheckReady(); failure != nil {
		m.env.Clock.AfterFunc(0, func() { done(&wire.Response{Error: failure}, nil) })
		return
	}
	submitted := &submission{manager: m, key: key, request: request, done: done, receivedAt: m.env.Clock.Now() - request.GetElapsed()}
	if !request.IsFencedByClient {
		request.FenceCount = m.fenceCounts[submitted.getFenceID()]
	}
	submitted.sendAttempt()
}

func (s *submission) getFenceID() fenceID {
	return fenceID{s.key, s.request.GetAppend() != nil || s.request.GetRead() != nil}
}

func (s *submission) getRemainingTime() time.Duration {
	return s.receivedAt + routing.GetTimeout(s.request.SizeVT()) - s.manager.env.Clock.Now()
}

func (s *submission) sendAttempt() {
	m, request, peer := s.manager, s.request, s.manager.findRouterPeer(s.key)
	request.SetElapsed(m.env.Clock.Now() - s.receivedAt)
	if request.GetAppend() != nil && peer.IsSelf() {
		m.router.Submit(s.key, request, s.handleResponse)
		return
	}
	request.FromGateway = true
	peer.Call(wire.NewRequestMessage(s.key, request), s.getRemainingTime()+routerMargin, func(reply *wire.Message, err error) {
		if err == nil {
			s.handleResponse(reply.GetResponse(), peer)
		} else {
			next := s.copyRequest()
			next.HasAbandonedAttempt = true
			s.retryAfter(siteRetryDelay, next, wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %q did not answer: %v", peer.Node().Name, err))
		}
	})
}

func (s *submission) handleResponse(response *wire.Response, responder *link.Peer) {
	failure := response.Error
	isFenced := failure.GetCode() == wire.ErrorCode_ERROR_CODE_FENCED
	if isFenced || response.FenceCount != 0 {
		s.manager.learnFenceCount(s.getFenceID(), response.FenceCount)
	}
	if isFenced && !s.request.IsFencedByClient {
		next := s.copyRequest()
		next.FenceCount = response.FenceCount
		s.retryAfter(0, next, wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the request timed out: %s", failure.Message))
		return
	}
	if s.isRetry {
		routing.ResolveRetry(s.request, response)
	}
	s.done(response, responder)
}

func (s *submission) copyRequest() *wire.Request {
	next := routing.CopyRequest(s.request)
	next.RouteToken, next.IsFencedByClient = s.request.RouteToken, s.request.IsFencedByClient
	return next
}

// retryAfter sends next after delay, or answers the request with failure if its deadline comes first.
func (s *submission) retryAfter(delay time.Duration, next *wire.Request, failure *wire.Error) {
	if delay >= s.getRemainingTime() {
		s.done(&wire.Response{Error: failure}, nil)
		return
	}
	s.request, s.isRetry = next, true
	s.manager.env.Clock.AfterFunc(delay, s.sendAttempt)
}

func (m *Manager) learnFenceCount(fence fenceID, fenceCount uint64) {
	if len(m.fenceCounts) >= maxFenceCounts {
		clear(m.fenceCounts)
	}
	m.fenceCounts[fence] = fenceCount
}

func (m *Manager) findRouterPeer(key string) *link.Peer {
	return cmp.Or(m.overlay.RouterPeer(location.Position(key)), m.links.Self())
}
