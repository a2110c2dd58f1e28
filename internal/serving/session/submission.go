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
	// maxFenceCounts bounds Manager.fenceCounts. A missing count costs one round trip to the owner.
	maxFenceCounts = 1 << 14
)

// fenceID names one of a document's wire.FenceCounts.
type fenceID struct {
	key          string
	isForAppends bool
}

// submitToSite runs a request of this gateway. Only here may a request get a newer fence count, which
// keeps the attempts of an answered request fenced wherever they still are (I11).
func (m *Manager) submitToSite(key string, request *wire.Request, done func(*wire.Response, *link.Peer)) {
	if failure := m.handler.CheckReady(); failure != nil {
		m.env.Clock.AfterFunc(0, func() { done(&wire.Response{Error: failure}, nil) })
		return
	}
	m.submitUntil(m.env.Clock.Now()+routing.GetTimeout(request.SizeVT()), key, request, done)
}

func (m *Manager) submitUntil(deadline time.Duration, key string, request *wire.Request, done func(*wire.Response, *link.Peer)) {
	fence := fenceID{key, request.GetAppend() != nil || request.GetRead() != nil}
	handleResponse := func(response *wire.Response, responder *link.Peer) {
		isFenced := response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_FENCED
		if isFenced || response.FenceCount != 0 {
			m.learnFenceCount(fence, response.FenceCount)
		}
		switch {
		case !isFenced || request.IsFencedByClient:
			done(response, responder)
		case m.env.Clock.Now() >= deadline:
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the request timed out: %s", response.Error.Message), nil)
		default:
			next := routing.CopyRequest(request)
			next.ElapsedMs = uint32(max(0, routing.GetTimeout(next.SizeVT())-(deadline-m.env.Clock.Now())).Milliseconds())
			m.submitUntil(deadline, key, next, resolveRetry(request, done))
		}
	}
	if !request.IsFencedByClient {
		request.FenceCount = m.fenceCounts[fence]
	}
	if request.GetAppend() != nil && m.findRouterPeer(key).IsSelf() {
		m.router.Submit(key, request, handleResponse)
	} else {
		m.callSite(key, request, deadline, routing.MaxTimeout, handleResponse)
	}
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

// callSite sends request to the node that routes key for this site, or to the next node if that one
// fails. It leaves the deadline of a first call to the router, which may extend it for a large response.
func (m *Manager) callSite(key string, request *wire.Request, deadline, timeout time.Duration, done func(*wire.Response, *link.Peer)) {
	peer := m.findRouterPeer(key)
	request.FromGateway = true
	peer.Call(wire.NewRequestMessage(key, request), timeout, func(reply *wire.Message, err error) {
		switch {
		case err == nil:
			done(reply.GetResponse(), peer)
		case m.env.Clock.Now() >= deadline:
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %q did not answer: %v", peer.Node().Name, err), nil)
		default:
			m.env.Clock.AfterFunc(siteRetryDelay, func() { m.retrySite(key, request, deadline, done) })
		}
	})
}

func (m *Manager) retrySite(key string, abandoned *wire.Request, deadline time.Duration, done func(*wire.Response, *link.Peer)) {
	request := routing.CopyRequest(abandoned)
	request.RouteToken, request.HasAbandonedAttempt = abandoned.RouteToken, true
	m.callSite(key, request, deadline, deadline-m.env.Clock.Now(), resolveRetry(request, done))
}

// resolveRetry wraps done for a request whose earlier attempt may have taken effect, or still may.
func resolveRetry(request *wire.Request, done func(*wire.Response, *link.Peer)) func(*wire.Response, *link.Peer) {
	return func(response *wire.Response, responder *link.Peer) {
		routing.ResolveRetry(request, response)
		done(response, responder)
	}
}
