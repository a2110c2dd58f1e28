package routing

import (
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// immediateRetryCount attempts in a row may fail before the backoff starts.
	immediateRetryCount = 3
	minRetryDelay       = 10 * time.Millisecond
	maxRetryDelay       = 500 * time.Millisecond
	largeSnapshotBytes  = 128 << 10
	// failureLifetime is how long a route that gets answers keeps its detour, failure count and suspicion.
	failureLifetime = time.Second
)

// route holds the unanswered requests for one key. They all go to one target, and when an attempt
// of one fails, all are sent again in order.
type route struct {
	router   *Router
	key      string
	record   *wire.Record
	requests []*pendingRequest
	// target is nil while the requests wait for retryTimer or a lookup.
	target *link.Peer
	// failureCount is the number of failed attempts since the record changed or the failures expired.
	failureCount                     int
	firstFailureAt, failuresExpireAt time.Duration
	// lastFailure is the most specific reason for the delay, if one is known.
	lastFailure             *wire.Error
	retryTimer, expiryTimer *host.Timer
	lookup                  lookupState
	admission               admissionState
	// avoided is a voter that the next attempt skips, and dialTimer limits the wait for a dial to target.
	avoided   *link.Peer
	dialTimer *host.Timer
	// suspectedSite is a site that a client has left because it stopped answering.
	suspectedSite string
	// isAppendHeld is set while an append waits for capacity on the link to target.
	isAppendHeld bool
}

func (r *Router) openRoute(key string, token []byte) *route {
	opened := &route{router: r, key: key, record: r.cache.findRoute(key), failuresExpireAt: r.env.Clock.Now() + failureLifetime}
	if replica := r.engine.Find(key); replica != nil {
		opened.record = location.Newest(replica.Record(), opened.record)
	} else if opened.record == nil {
		opened.record = r.findRecord(key)
		r.cache.addRoute(key, opened.record)
	}
	opened.expiryTimer = r.env.Clock.NewTimer(opened.expireRequests)
	opened.retryTimer = r.env.Clock.NewTimer(opened.sendAll)
	r.routes[key] = opened
	opened.target = opened.chooseTarget()
	if epoch, siteName := parseToken(token); epoch > opened.record.GetEpoch() && siteName != location.Owner(opened.record).GetSite() {
		if site := r.overlay.PeekSite(siteName); site != nil {
			opened.followToken(site)
		}
	}
	if opened.target == nil {
		opened.retryTimer.Reset(0)
	}
	return opened
}

func (t *route) sendAll() {
	if t.target == nil {
		t.startAttempt()
	}
	t.isAppendHeld = false
	for _, pending := range t.requests {
		if t.target != nil && pending.call == nil {
			t.sendRequest(pending)
		}
	}
}

// startAttempt sets the target, unless it fails the requests or schedules a retry.
func (t *route) startAttempt() {
	if t.record.GetConfiguration().GetDeleted() {
		t.failRequests(t.requests, NewDeletedError())
		if !t.isClosed() {
			// Their callbacks have added requests.
			t.retryTimer.Reset(0)
		}
		return
	}
	t.router.probeSuspected(t.record)
	t.checkPartition()
	if t.isClosed() || !t.requestAdmission() {
		return
	}
	t.target = t.chooseTarget()
	if t.target == nil || t.isRecordInDoubt(immediateRetryCount) {
		t.startLookup()
	}
	if t.target == nil {
		t.raiseFailureCount(immediateRetryCount)
		t.handleFailure()
	}
}

func (t *route) sendRequest(pending *pendingRequest) {
	if t.holdRequest(pending) {
		return
	}
	target, request := t.target, stampRequest(pending.request, t.record, pending.hasAbandonedAttempt)
	t.reportOwner()
	t.watchDial()
	if request.GetRead().GetSubscribe().GetEditorCount() > 0 {
		t.router.handler.HandleEditorOpen(t.key, target)
		t.dialSuccessor()
	}
	pending.call = target.Call(wire.NewRequestMessage(t.key, request), MaxTimeout, func(reply *wire.Message, _ error) {
		pending.call = nil
		t.handleResponse(pending, reply.GetResponse(), target)
	})
}

func (t *route) handleResponse(pending *pendingRequest, response *wire.Response, responder *link.Peer) {
	switch code := response.GetError().GetCode(); {
	case response == nil:
	case code == wire.ErrorCode_ERROR_CODE_REDIRECT:
		pending.redirectCount++
		t.router.statistics.Redirects++
	case code == wire.ErrorCode_ERROR_CODE_RECOVERY_BLOCKED:
		t.lastFailure = response.Error
	default:
		t.router.statistics.RequestsByForwards[min(response.ForwardCount, MaxForwardCount)]++
		t.removeRequest(pending)
		t.router.learnRecord(t.key, response.Record)
		t.expireFailures()
		response.RedirectCount = pending.redirectCount
		response.LookupHops = pending.lookupHops
		response.Created = pending.hasCreated
		pending.finish(response, responder)
		return
	}
	pending.isInDoubt, t.avoided = true, nil
	// A node that forwarded the request may have abandoned that attempt itself.
	pending.hasAbandonedAttempt = pending.hasAbandonedAttempt || response == nil || response.ForwardCount > 0
	if response.GetIsCutOff() {
		t.avoided = responder
		t.reportSilence(responder, suspicionSilence)
	}
	t.handleFailure()
	t.router.learnRecord(t.key, location.Newest(response.GetRecord(), t.router.findRecord(t.key)))
}

// expireFailures follows an answer. The route of a busy document never closes, so it would otherwise
// stay with a relay after the owner has become reachable again.
func (t *route) expireFailures() {
	now := t.router.env.Clock.Now()
	if now < t.failuresExpireAt || t.isClosed() || t.record == nil || t.record.Configuration.Deleted {
		return
	}
	t.failuresExpireAt = now + failureLifetime
	if owner := t.router.links.GetPeer(location.FindExpectedOwner(t.record)); owner.IsOverdue() || !owner.IsConnected() {
		owner.Probe()
		return
	}
	t.suspectedSite = ""
	t.followRecord(t.record)
}

// isRecordInDoubt reports whether attemptCount attempts have failed, or fewer over a long time. A stale
// replica may hold each attempt for so long that the requests expire before they reach that count.
func (t *route) isRecordInDoubt(attemptCount int) bool {
	return t.failureCount >= attemptCount || t.failureCount > 1 && t.router.env.Clock.Now()-t.firstFailureAt >= failureLifetime
}

func (t *route) raiseFailureCount(count int) {
	if t.failureCount == 0 {
		t.firstFailureAt = t.router.env.Clock.Now()
	}
	t.failureCount = max(t.failureCount, count)
}

func (t *route) handleFailure() {
	t.raiseFailureCount(t.failureCount + 1)
	var delay time.Duration
	if excess := t.failureCount - immediateRetryCount; excess > 0 {
		delay = t.router.env.DrawBackoff(minRetryDelay, maxRetryDelay, excess, 2)
	}
	t.restartAttempt(delay, (*pendingRequest).isLarge)
}

// followRecord starts afresh with record. Requests in flight to another node are sent again at
// once, which is faster than their forward and safe because every operation is idempotent.
func (t *route) followRecord(record *wire.Record) {
	t.record = record
	t.failureCount = 0
	t.lastFailure = nil
	t.avoided = nil
	// The answer to a deletion in flight is its success, not that the document is gone.
	if t.target == nil || !record.Configuration.Deleted && t.chooseTarget() != t.target {
		t.switchTarget()
	} else {
		t.reportOwner()
	}
}

// switchTarget leaves a target that has not failed. The batch reads of recoveries stay in flight: they need
// no order, and the burst of their responses is what makes a new owner overdue.
func (t *route) switchTarget() {
	t.restartAttempt(0, func(pending *pendingRequest) bool {
		return pending.isLarge() || pending.request.GetShardBatchRead() != nil
	})
}

func (t *route) restartAttempt(delay time.Duration, staysInFlight func(*pendingRequest) bool) {
	for _, pending := range t.requests {
		if pending.call != nil && !staysInFlight(pending) {
			pending.abandonAttempt()
		}
	}
	t.target = nil
	t.failuresExpireAt = t.router.env.Clock.Now() + failureLifetime
	t.dialTimer.Stop()
	t.retryTimer.Reset(delay)
}

// CopyRequest returns a new attempt of request: the fields that reach the owner unchanged.
func CopyRequest(request *wire.Request) *wire.Request {
	return &wire.Request{Operation: request.Operation, HistoryId: request.HistoryId, FenceCount: request.FenceCount}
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

// NewDeletedError returns the error for any request to a deleted document.
func NewDeletedError() *wire.Error {
	return wire.NewError(wire.ErrorCode_ERROR_CODE_DELETED, "the document was deleted")
}
