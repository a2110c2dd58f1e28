package routing

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
)

const largeSnapshotBytes = 128 << 10

// effect is what the calls of a request that ended without its answer may have done. It only rises.
type effect uint8

const (
	effectNone effect = iota
	// effectPossible means that a call may have taken effect.
	effectPossible
	// effectPending means that an abandoned call may still take effect (I11).
	effectPending
)

type pendingRequest struct {
	// earlyID is not 0 if the request has also been sent as an early read.
	earlyID uint64

	request   *wire.Request
	done      func(*wire.Response, *link.Peer)
	sizeBytes int
	// receivedAt is when the gateway received the request, on this node's clock.
	receivedAt, deadline time.Duration
	// submittedAt is when the router got the request, and sentAt when it sent the last call.
	submittedAt, sentAt time.Duration
	// awaited is the target of the call that was in flight when the route failed the request, or nil.
	awaited *link.Peer
	// call is the one copy in flight, or nil. target and attemptNumber describe the last call.
	call          *link.Call
	target        *link.Peer
	attemptNumber uint32
	// call has a slot of window, and the request waits for one of awaitedWindow. Both are usually nil.
	window, awaitedWindow *Window

	redirectCount, lookupHops uint32
	// createdGroupID is the last group that was prepared for the request.
	createdGroupID uint64
	effect         effect
}

func (p *pendingRequest) abandonAttempt() {
	p.endCall()
	p.effect = effectPending
}

// endCall cancels the call, unless it has ended, and any wait for a window.
func (p *pendingRequest) endCall() {
	p.call.Cancel()
	p.window.ReleaseSlot()
	p.call, p.window, p.awaitedWindow = nil, nil, nil
}

// recordFailure takes the response of a call that is not the request's answer, or nil without one.
func (p *pendingRequest) recordFailure(response *wire.Response) {
	p.effect = max(p.effect, effectPossible)
	// A node that forwarded the request may have abandoned that attempt itself.
	if response == nil || response.ForwardCount > 0 {
		p.effect = effectPending
	}
}

// adoptFence takes the count to which a redirected call has raised the fence, or 0. That fence excludes every
// earlier call, and would otherwise exclude the next one too.
func (p *pendingRequest) adoptFence(fenceCount uint64) {
	if fenceCount > p.request.FenceCount {
		p.request, p.effect = CopyRequest(p.request), effectPossible
		p.request.FenceCount = fenceCount
	}
}

// staysInFlight reports whether the call outlasts a change of the target. A large one would still occupy
// the link if it were cancelled. The batch reads of recoveries stay unless an attempt has failed: they need
// no order, and the burst of their responses is what makes a new owner overdue.
func (p *pendingRequest) staysInFlight(hasRouteFailed bool) bool {
	return len(p.request.GetSnapshot().GetData()) > largeSnapshotBytes ||
		!hasRouteFailed && p.request.GetShardBatchRead() != nil
}

func (p *pendingRequest) finish(env *host.Environment, response *wire.Response, responder *link.Peer) {
	p.addTiming(env, response, responder)
	if p.effect != effectNone {
		ResolveRetry(p.request, response)
	}
	p.done(response, responder)
}

// ResolveRetry corrects the response to a request whose earlier attempt may have taken effect, or still
// may. If the document is deleted, the deletion that its tombstone names has succeeded, and the outcome of another write is unknown.
// If it does not exist, no log could hold a fence, so the outcome of every write is unknown.
func ResolveRetry(request *wire.Request, response *wire.Response) {
	switch code := response.Error.GetCode(); {
	case code == wire.ErrorCode_ERROR_CODE_DELETED && request.GetDelete() != nil && response.Error.DeletionRequestId == request.RequestId:
		response.Error = nil
	case code == wire.ErrorCode_ERROR_CODE_DELETED && (request.GetAppend() != nil || request.GetSnapshot() != nil || request.GetMove() != nil):
		response.Error = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the document was deleted while the request was retried; it may have been applied before")
	case code == wire.ErrorCode_ERROR_CODE_CLIENT_EXPIRED && request.GetAppend().GetIsAnonymous():
		response.Error = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the document no longer knows whether an earlier attempt of the append was applied")
	case code == wire.ErrorCode_ERROR_CODE_FENCED:
		response.Error = response.Error.CloneVT()
		response.Error.FollowsEarlierAttempt = true
	case (code == wire.ErrorCode_ERROR_CODE_NOT_FOUND || code == wire.ErrorCode_ERROR_CODE_RESIDENCY_UNSATISFIABLE) &&
		request.GetRead() == nil && request.GetLocate() == nil:
		response.Error = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the document does not exist, but a node that did not answer may still run the request")
	}
}

func (t *route) addRequest(pending *pendingRequest) {
	t.requests = append(t.requests, pending)
	t.expiryTimer.RunWithin(pending.receivedAt + timeouts.RequestDeadline - t.router.env.Clock.Now())
	if t.retryTimer.IsPending() {
		// Earlier requests wait for the timer, and this one must not overtake them.
		t.scheduleResend()
	} else if t.phase == routeSending {
		t.sendRequest(pending)
	}
}

func (t *route) expireRequests() {
	now := t.router.env.Clock.Now()
	var expired []*pendingRequest
	for _, pending := range t.requests {
		// The time that a large request gets for its bytes is of no use without a quorum.
		switch remaining := pending.receivedAt + timeouts.RequestDeadline - now; {
		case remaining > 0:
			t.expiryTimer.RunWithin(remaining)
		case t.phase != routeBlocked && GetExtension(t.router.env, pending.sizeBytes) > 0 && pending.call.IsProgressing():
			t.expiryTimer.RunWithin(maxRetryDelay)
		case pending.deadline <= now || t.phase == routeBlocked:
			expired = append(expired, pending)
		default:
			t.expiryTimer.RunWithin(min(pending.deadline-now, maxRetryDelay))
		}
	}
	failure := t.router.DescribeDelay(t.key)
	if failure == nil {
		failure = newTimeoutError()
	}
	t.router.statistics.Timeouts += uint64(len(expired))
	t.failRequests(expired, failure)
	if t.failures.avoided != nil && !t.failures.hasFailed() {
		// The route has bypassed its owner, and the relay is no faster.
		t.expireFailures()
	}
}

// failRequests answers those of requests that are still pending.
func (t *route) failRequests(requests []*pendingRequest, failure *wire.Error) {
	for _, pending := range slices.Clone(requests) {
		hasCall := pending.call != nil
		if t.removeRequest(pending) {
			if hasCall {
				pending.awaited, pending.effect = pending.target, effectPending
			}
			t.finishRequest(pending, &wire.Response{
				Error: failure, RedirectCount: pending.redirectCount, LookupHops: pending.lookupHops, IsUnsent: pending.target == nil && pending.effect == effectNone,
			}, nil)
		}
	}
}

func (t *route) removeRequest(pending *pendingRequest) bool {
	index := slices.Index(t.requests, pending)
	if index < 0 {
		return false
	}
	pending.endCall()
	t.requests = slices.Delete(t.requests, index, index+1)
	t.router.statistics.PendingRequests--
	if len(t.requests) == 0 {
		t.enterClosed()
	}
	return true
}

func (p *pendingRequest) isCreating() bool {
	return p.request.HistoryId == 0 && p.request.CreatesDocument()
}

func newTimeoutError() *wire.Error {
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "no owner answered in time")
}
