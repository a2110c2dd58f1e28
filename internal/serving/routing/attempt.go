package routing

import (
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
)

func (t *route) sendRequest(pending *pendingRequest) {
	window := t.router.Windows.Find(t.target, t.key, pending.request)
	switch {
	case !window.IsFull() || t.target.IsSuspected():
		t.callTarget(pending, window)
	case pending.awaitedWindow != window:
		pending.awaitedWindow, t.failures.cause = window, NewWindowRefusal(t.target, pending.request)
		target := t.target
		window.AwaitSlot(func() {
			if pending.awaitedWindow == window {
				if pending.awaitedWindow = nil; t.target == target && t.router.env.Clock.Now()-pending.receivedAt < maxWindowAge {
					t.callTarget(pending, window)
				}
			}
		})
	}
}

// callTarget takes a slot of window, which may be nil.
func (t *route) callTarget(pending *pendingRequest, window *Window) {
	class, now := ClassifyRequest(pending.request), t.router.env.Clock.Now()
	if pending.awaitedWindow = nil; now >= pending.deadline || t.holdRequest(class, pending.sizeBytes) {
		return
	}
	target, request := t.target, stampRequest(pending.request, t.record, pending.effect == effectPending)
	request.SetElapsed(now - pending.receivedAt)
	request.EarlyId = pending.earlyID
	t.reportOwner()
	t.watchDial()
	if request.GetRead().GetSubscribe().GetEditorCount() > 0 {
		t.router.handler.HandleEditorOpen(t.key, target)
		t.router.links.DialSuccessor(t.record)
	}
	pending.target, pending.attemptNumber, pending.sentAt = target, t.attemptNumber, now
	pending.window = window
	window.TakeSlot()
	pending.call = target.GetQueue(class).Call(wire.NewRequestMessage(t.key, request), MaxTimeout, func(reply *wire.Message, _ error) {
		pending.endCall()
		t.router.Windows.RecordResponse(target, request, window, pending.sentAt, reply.GetResponse())
		t.handleResponse(pending, reply.GetResponse())
	}).ExtendWhileProgressing(GetExtension(t.router.env, pending.sizeBytes))
}

// holdRequest reports whether a request waits for capacity, at the target or on the link to it. The later
// requests of its class wait too, so appends stay in order.
func (t *route) holdRequest(class admission.Class, sizeBytes int) bool {
	queue, now := t.target.GetQueue(class), t.router.env.Clock.Now()
	switch {
	case t.target.IsSuspected():
		return false // The call fails at once, and ends the attempt.
	case now < t.heldUntil[class]:
		t.retryTimer.RunWithin(t.heldUntil[class] - now)
	case queue.IsFull(sizeBytes):
		t.heldUntil[class] = now + MaxTimeout
		attemptNumber := t.attemptNumber
		queue.AwaitCapacity(sizeBytes, func() {
			if t.attemptNumber == attemptNumber {
				t.heldUntil[class] = 0
				t.sendRequests()
			}
		})
	default:
		return false
	}
	return true
}

// handleResponse takes a nil response if the link has failed.
func (t *route) handleResponse(pending *pendingRequest, response *wire.Response) {
	switch code := response.GetError().GetCode(); {
	case response == nil:
		t.handleFailure(pending, response)
	case code == wire.ErrorCode_ERROR_CODE_REDIRECT:
		pending.redirectCount++
		t.router.statistics.Redirects++
		t.handleFailure(pending, response)
		pending.adoptFence(response.FenceCount)
	case code == wire.ErrorCode_ERROR_CODE_RECOVERY_BLOCKED:
		t.failures.cause = response.Error
		t.handleFailure(pending, response)
	case code == wire.ErrorCode_ERROR_CODE_OVERLOADED && response.Error.RetryAfterMs > 0:
		t.handleRefusal(pending, response)
	default:
		t.handleAnswer(pending, response, pending.target)
	}
}

func (t *route) handleAnswer(pending *pendingRequest, response *wire.Response, responder *link.Peer) {
	t.router.statistics.RequestsByForwards[min(response.ForwardCount, MaxForwardCount)]++
	t.removeRequest(pending)
	t.router.learnRecord(t.key, response.Record)
	t.expireFailures()
	response.RedirectCount, response.LookupHops, response.Created = pending.redirectCount, pending.lookupHops, pending.hasCreated(t.record)
	t.finishRequest(pending, response, responder)
}

// handleRefusal obeys the retry hint of a target that is overloaded. The target is the right one, so the
// route stays with it. The random part keeps the routes that were refused together from returning together.
func (t *route) handleRefusal(pending *pendingRequest, response *wire.Response) {
	env, class, hint := t.router.env, ClassifyRequest(pending.request), response.Error.GetRetryAfter()
	pending.recordFailure(response)
	if pending.target == t.target && location.IsShardKey(t.key) {
		t.failures.cause = response.Error // It keeps isHomeShardMerelySlow true while a window paces the requests.
	}
	// The window of a throttled tenant holds its requests, and not those of other tenants.
	if pending.target == t.target && !response.IsThrottled && t.heldUntil[class] <= env.Clock.Now() {
		t.failures.cause = response.Error
		t.heldUntil[class] = env.Clock.Now() + hint + time.Duration(env.Random.Int64N(int64(hint/2)))
	}
	t.scheduleResend()
	t.router.learnRecord(t.key, response.Record)
}

// handleFailure counts one failure for each attempt, however many of its calls fail.
func (t *route) handleFailure(pending *pendingRequest, response *wire.Response) {
	pending.recordFailure(response)
	if pending.attemptNumber == t.attemptNumber {
		t.failures.avoided = nil
		if response.GetIsCutOff() {
			t.failures.avoided = pending.target
			t.reportSilence(pending.target, timeouts.ClientSilence)
		}
		t.failAttempt()
	} else {
		t.scheduleResend()
	}
	t.router.learnRecord(t.key, location.Newest(response.GetRecord(), t.router.findRecord(t.key)))
}

// scheduleResend has the current attempt, if there is one, send the requests that have no call.
func (t *route) scheduleResend() {
	if t.phase == routeSending {
		t.retryTimer.RunWithin(0)
	}
}

// CopyRequest returns a new attempt of request: the fields that reach the owner unchanged.
func CopyRequest(request *wire.Request) *wire.Request {
	return &wire.Request{
		Operation: request.Operation, HistoryId: request.HistoryId, FenceCount: request.FenceCount, RequestId: request.RequestId, Tenant: request.Tenant,
		Residency: request.Residency, Token: request.Token,
	}
}

// stampRequest returns an attempt of request that follows record. hasAbandoned says whether this node
// has given up on an earlier attempt without an answer.
func stampRequest(request *wire.Request, record *wire.Record, hasAbandoned bool) *wire.Request {
	attempt, version := CopyRequest(request), location.VersionOf(record)
	attempt.Generation, attempt.Epoch, attempt.ConfigurationIndex = version.Generation, version.Epoch, version.ConfigurationIndex
	attempt.GroupId = record.GetConfiguration().GetGroupId()
	attempt.HasAbandonedAttempt = request.HasAbandonedAttempt || hasAbandoned
	return attempt
}
