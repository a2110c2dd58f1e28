package session

import (
	"cmp"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/routing"
	"github.com/bivane/fabric/internal/serving/timing"
)

const (
	siteRetryDelay = 10 * time.Millisecond
	// routerMargin lets the router report a timeout first, because it knows the cause.
	routerMargin = 50 * time.Millisecond
	// maxCachedCount bounds Manager.fenceCounts, Manager.knownSeqs and Manager.existingKeys. A missing entry costs one round trip to the owner.
	maxCachedCount = 1 << 14
)

// fenceID names one of a document's wire.FenceCounts.
type fenceID struct {
	key          string
	isForAppends bool
}

// submission is a request of this gateway, until its answer or its deadline. It has one attempt at a time,
// at the node that routes the key for this site. It is a value, so that its callback is its only allocation.
type submission struct {
	manager *Manager
	key     string
	// request is the last attempt, which went to router.
	request    *wire.Request
	router     *link.Peer
	done       func(*wire.Response, *link.Peer)
	receivedAt time.Duration
	// submittedAt and sentAt are the times of the first and the last attempt.
	submittedAt, sentAt time.Duration
	// isRetry is set once an earlier attempt may have taken effect.
	isRetry bool
	// isRepetition is set if an earlier submission was abandoned. Its attempts may have had a count that the cache has lost.
	isRepetition bool
}

// CheckResidencyVersion refuses request, which may be nil, if it has a label before the cluster version allows that.
func (m *Manager) CheckResidencyVersion(request *wire.Request) *wire.Error {
	if request.GetResidency() == nil || m.env.ClusterVersion.IsFinalized() {
		return nil
	}
	return cmp.Or(m.handler.CheckClusterVersion(), wire.NewError(wire.ErrorCode_ERROR_CODE_UPGRADE_PENDING, "%v", m.env.ClusterVersion.CheckFeature("residency")))
}

// SubmitToShard runs a gateway's request for the home shard with key. Only a node that cannot serve needs the hop through its site.
func (m *Manager) SubmitToShard(key string, request *wire.Request, done func(*wire.Response, *link.Peer)) {
	if m.overlay.GetHealth(m.env.Self).CanServe() {
		m.router.Submit(key, request, done)
	} else {
		m.submitToSite(key, request, done)
	}
}

// submitToSite runs a request of this gateway. Only here may a request get a newer fence count, which
// keeps the attempts of an answered request fenced wherever they still are (I11).
func (m *Manager) submitToSite(key string, request *wire.Request, done func(*wire.Response, *link.Peer)) {
	m.loadFenceCount(key, request)
	m.submitWithFenceCount(key, request, done)
}

// loadFenceCount must precede every wait of request, during which the gateway could learn the count of a fence that is to exclude it.
func (m *Manager) loadFenceCount(key string, request *wire.Request) {
	if !request.IsFencedByClient {
		request.FenceCount = m.fenceCounts[getFenceID(key, request)]
	}
}

func (m *Manager) submitWithFenceCount(key string, request *wire.Request, done func(*wire.Response, *link.Peer)) {
	if failure := cmp.Or(m.handler.CheckReady(), m.CheckResidencyVersion(request)); failure != nil {
		m.env.Clock.AfterFunc(0, func() { done(&wire.Response{Error: failure}, nil) })
		return
	}
	m.router.AssignRequestID(request)
	submitted := submission{manager: m, key: key, request: request, done: done, receivedAt: m.env.Clock.Now() - request.GetElapsed()}
	submitted.isRepetition, submitted.submittedAt = request.HasAbandonedAttempt, m.env.Clock.Now()
	if edits := request.GetAppend(); edits.GetIsAnonymous() {
		edits.KnownSeq = new(m.knownSeqs[key])
	}
	submitted.sendAttempt()
}

func getFenceID(key string, request *wire.Request) fenceID {
	return fenceID{key, request.GetAppend() != nil || request.GetRead() != nil}
}

func (s submission) getRemainingTime() time.Duration {
	return s.receivedAt + routing.GetTimeout(s.request.SizeVT()) - s.manager.env.Clock.Now()
}

func (s submission) sendAttempt() {
	m, request, peer := s.manager, s.request, s.manager.findRouterPeer(s.key)
	s.router, s.sentAt = peer, m.env.Clock.Now()
	request.SetElapsed(m.env.Clock.Now() - s.receivedAt)
	if request.GetAppend() != nil && peer.IsSelf() {
		m.router.Submit(s.key, request, s.handleResponse)
		return
	}
	if window := m.router.Windows.Find(peer, s.key, request); window.IsFull() {
		s.awaitWindow(window)
	} else {
		s.callRouter(window)
	}
}

// awaitWindow refuses the request after the time at which the router would.
func (s submission) awaitWindow(window *routing.Window) {
	timer := s.manager.env.Clock.AfterFunc(max(0, min(admission.MaxDelay, s.getRemainingTime())), func() {
		s.done(&wire.Response{Error: routing.NewWindowRefusal(s.router, s.request)}, nil)
	})
	window.AwaitSlot(func() {
		if timer.IsPending() {
			timer.Stop()
			s.callRouter(window)
		}
	})
}

// callRouter takes a slot of window, which may be nil.
func (s submission) callRouter(window *routing.Window) {
	m, request, peer := s.manager, s.request, s.router
	s.sentAt, request.FromGateway = m.env.Clock.Now(), true
	request.SetElapsed(s.sentAt - s.receivedAt)
	window.TakeSlot()
	peer.Call(wire.NewRequestMessage(s.key, request), s.getRemainingTime()+routerMargin, func(reply *wire.Message, err error) {
		window.ReleaseSlot()
		m.router.Windows.RecordResponse(peer, request, window, s.sentAt, reply.GetResponse())
		if err == nil {
			s.handleResponse(reply.GetResponse(), peer)
		} else {
			next := s.copyRequest()
			next.HasAbandonedAttempt, s.isRetry = true, true
			s.retryAfter(siteRetryDelay, next, wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %q did not answer: %v", peer.Node().Name, err))
		}
	}).ExtendWhileProgressing(routing.GetExtension(m.env, request.SizeVT())).FailWhenAvoided()
}

func (s submission) handleResponse(response *wire.Response, responder *link.Peer) {
	failure := response.Error
	isFenced := failure.GetCode() == wire.ErrorCode_ERROR_CODE_FENCED
	if isFenced || response.FenceCount != 0 {
		cacheNumber(s.manager.fenceCounts, getFenceID(s.key, s.request), response.FenceCount)
	}
	if isFenced && !s.request.IsFencedByClient {
		if s.manager.env.Clock.Now() >= s.receivedAt+timeouts.RequestDeadline {
			// A large request is still running, but its client may have had a retryable answer, and another attempt the final one.
			s.done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the request timed out: %s", failure.Message), nil)
			return
		}
		if clock := s.manager.env.Clock; response.FenceTimeMs > clock.AgreedTime().Add(s.receivedAt-clock.Now()).UnixMilli() {
			// That answer may have been the one to a repetition of this move, or to a move that its client has sent afterwards.
			s.done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "another move was answered after this one had started; repeat it if it still applies"), nil)
			return
		}
		next := s.copyRequest()
		next.FenceCount, s.isRetry = response.FenceCount, true
		// An abandoned snapshot or move that has raised the count is still valid under it.
		next.HasAbandonedAttempt = s.isRepetition || s.request.GetAppend() == nil && (s.request.HasAbandonedAttempt || failure.FollowsEarlierAttempt)
		s.retryAfter(0, next, wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the request timed out: %s", failure.Message))
		return
	}
	if failure.GetCode() == wire.ErrorCode_ERROR_CODE_SITE_ISOLATED && s.manager.hasRouterFailedAlone(s.key, s.router) {
		next := s.copyRequest()
		next.HasAbandonedAttempt, s.isRetry = true, true
		s.retryAfter(0, next, failure)
		return
	}
	if s.isRetry {
		routing.ResolveRetry(s.request, response)
	}
	if !s.request.GetAppend().GetIsAnonymous() || !s.renewKnownSeq(response) {
		s.addTiming(response, timing.Network)
		s.done(response, responder)
	}
}

// addTiming adds to lastStage the time of the last attempt that response does not explain.
func (s submission) addTiming(response *wire.Response, lastStage timing.Stage) {
	if duration := s.manager.env.Clock.Now() - s.submittedAt; timing.IsNeeded(response, duration) {
		stages := timing.Extend(response)
		stages.PrependNode(s.router.Node().Name)
		stages.AddDuration(timing.Routing, s.sentAt-s.submittedAt)
		stages.AddRemainder(lastStage, duration)
	}
}

// renewKnownSeq does for an anonymous append what a client library does for its own. It reports whether it
// has sent the append again. CLIENT_EXPIRED has passed ResolveRetry, so no attempt can have been applied.
func (s submission) renewKnownSeq(response *wire.Response) bool {
	knownSeqs, code := s.manager.knownSeqs, response.Error.GetCode()
	if len(response.Acks) > 0 && knownSeqs[s.key] > 0 {
		knownSeqs[s.key] = response.Acks[0].FirstSeq
	}
	if response.Error.GetSeq() == 0 || code != wire.ErrorCode_ERROR_CODE_UNAVAILABLE && code != wire.ErrorCode_ERROR_CODE_CLIENT_EXPIRED {
		return false
	}
	cacheNumber(knownSeqs, s.key, response.Error.Seq)
	next := s.copyRequest().CloneVT()
	// An attempt with a known_seq of 0 may have been abandoned, but the document now refuses it.
	next.GetAppend().KnownSeq = new(response.Error.Seq)
	s.retryAfter(0, next, wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the append timed out behind those of other clients"))
	return true
}

func (s submission) copyRequest() *wire.Request {
	next := routing.CopyRequest(s.request)
	next.RouteToken, next.IsFencedByClient = s.request.RouteToken, s.request.IsFencedByClient
	return next
}

// retryAfter sends next after delay, or answers the request with failure if its deadline comes first.
func (s submission) retryAfter(delay time.Duration, next *wire.Request, failure *wire.Error) {
	if delay >= s.getRemainingTime() {
		response := &wire.Response{Error: failure}
		s.addTiming(response, timing.Unanswered)
		s.done(response, nil)
		return
	}
	s.request = next
	s.manager.env.Clock.AfterFunc(delay, s.sendAttempt)
}

func cacheNumber[Key comparable](cache map[Key]uint64, key Key, value uint64) {
	if len(cache) >= maxCachedCount {
		clear(cache)
	}
	cache[key] = value
}

func (m *Manager) findRouterPeer(key string) *link.Peer {
	return cmp.Or(m.overlay.RouterPeer(location.Position(key)), m.links.Self())
}

// hasRouterFailedAlone reports whether a node that can serve has taken key from router.
func (m *Manager) hasRouterFailedAlone(key string, router *link.Peer) bool {
	return !m.overlay.GetHealth(router.Node()).CanServe() && m.overlay.GetHealth(m.findRouterPeer(key).Node()).CanServe()
}
