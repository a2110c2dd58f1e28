package routing

import (
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// blockedRetryDelay gives each request a second lookup.
	blockedRetryDelay = timeouts.Request / 2
)

// routePhase is the state of a route. It moves between the first three phases until it closes.
type routePhase uint8

const (
	// routeWaiting has no target. retryTimer starts the next attempt, and a newer record makes it run at once.
	routeWaiting routePhase = iota
	// routeSending is one attempt: it sends each request to the target, as soon as that has capacity.
	routeSending
	// routeBlocked is routeWaiting for a record whose quorum is unreachable. Only the return of a voter or a
	// newer record can help, and each ends the wait, so the attempts are rare.
	routeBlocked
	// routeClosed has no requests. Its lookups may still end, but a new request opens a new route.
	routeClosed
)

// route takes the unanswered requests for one key to its owner. A request has at most one call in
// flight, which is cancelled only when the request expires or the route chooses another target.
type route struct {
	router   *Router
	key      string
	record   *wire.Record
	requests []*pendingRequest
	phase    routePhase
	// target is set in routeSending.
	target *link.Peer
	// attemptNumber counts the times that the route has left routeSending.
	attemptNumber uint32
	// heldUntil is when the target has capacity for each class again.
	heldUntil [admission.ClassCount]time.Duration
	// dialTimer limits the wait for a dial to target.
	retryTimer, expiryTimer, dialTimer *host.Timer

	failures         escalation
	failuresExpireAt time.Duration
	lookup           lookupState
	// suspectedSite is a site that a client has left because it stopped answering.
	suspectedSite string
}

func (r *Router) openRoute(key string, token []byte) *route {
	opened := &route{router: r, key: key, record: r.cache.findRoute(key), failuresExpireAt: r.env.Clock.Now() + failureLifetime}
	if replica := r.engine.Find(key); replica != nil {
		opened.record = location.Newest(r.omitUnregistered(replica.Record()), opened.record)
	} else if opened.record == nil {
		opened.record = r.findRecord(key)
		// The record of the node's own replica would only displace one that is costly to find again.
		if location.IsShardKey(key) || opened.record != r.engine.Catalog().FindState(key).GetRecord() {
			r.cache.addRoute(key, opened.record)
		}
	}
	opened.expiryTimer = r.env.Clock.NewTimer(opened.expireRequests)
	opened.retryTimer = r.env.Clock.NewTimer(opened.sendRequests)
	r.routes[key] = opened
	target := opened.chooseTarget()
	if epoch, siteName := parseToken(token); epoch > opened.record.GetEpoch() && siteName != location.Owner(opened.record).GetSite() {
		if site := r.overlay.PeekSite(siteName); site != nil {
			target = opened.followToken(site)
		}
	}
	if target != nil {
		opened.enterSending(target)
	} else {
		opened.enterWaiting(0)
	}
	return opened
}

func (t *route) enterSending(target *link.Peer) {
	t.phase, t.target = routeSending, target
	for _, pending := range t.requests {
		// A large request that has outlasted its deadline cannot be sent again, and its old target may still forward it.
		canResend := t.router.env.Clock.Now() < pending.deadline
		if pending.call != nil && pending.target != target && canResend && !pending.staysInFlight(t.failures.hasFailed()) {
			pending.abandonAttempt()
		}
	}
}

// enterWaiting leaves the calls in flight, because they may succeed, and the next target may be the same.
func (t *route) enterWaiting(delay time.Duration) {
	t.phase, t.target = routeWaiting, nil
	t.attemptNumber++
	clear(t.heldUntil[:])
	t.failuresExpireAt = t.router.env.Clock.Now() + failureLifetime
	t.dialTimer.Stop()
	t.retryTimer.Reset(delay)
}

func (t *route) enterClosed() {
	t.phase, t.target = routeClosed, nil
	t.retryTimer.Stop()
	t.expiryTimer.Stop()
	t.dialTimer.Stop()
	delete(t.router.routes, t.key)
}

func (t *route) isClosed() bool { return t.phase == routeClosed }

// sendRequests sends, in order, the requests that have no call in flight.
func (t *route) sendRequests() {
	if t.phase == routeWaiting || t.phase == routeBlocked {
		t.startAttempt()
	}
	for _, pending := range t.requests {
		if t.phase == routeSending && pending.call == nil {
			t.sendRequest(pending)
		}
	}
}

// startAttempt enters routeSending, unless it fails the requests or finds no target.
func (t *route) startAttempt() {
	if t.record.GetConfiguration().GetDeleted() {
		t.failRequests(t.requests, NewDeletedError(t.record))
		if !t.isClosed() {
			// Their callbacks have added requests.
			t.retryTimer.Reset(0)
		}
		return
	}
	t.router.links.ProbeSuspected(t.record)
	t.checkQuorum()
	if t.isClosed() {
		return
	}
	target, now := t.chooseTarget(), t.router.env.Clock.Now()
	if target == nil || t.failures.hasReached(stageLookup, now) {
		t.startLookup()
	}
	if target != nil {
		t.enterSending(target)
	} else {
		t.failures.raiseStage(stageLookup, now)
		t.failAttempt()
	}
}

func (t *route) failAttempt() {
	env := t.router.env
	t.failures.recordFailure(env.Clock.Now())
	switch count := t.failures.backoffCount; {
	case count == 0:
		t.enterWaiting(0)
	case t.router.registerBlockingVoters(t.record):
		t.enterWaiting(env.DrawBackoff(blockedRetryDelay, blockedRetryDelay, 0, 4))
		t.phase, t.failures.stage = routeBlocked, stageSearch
	default:
		t.enterWaiting(env.DrawBackoff(minRetryDelay, maxRetryDelay, count, 2))
	}
}

// expireFailures returns to an owner that has become reachable again. The route of a busy document never
// closes, so it would otherwise stay with a relay.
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

// followRecord starts afresh with record. Requests in flight to another node are sent again at
// once, which is faster than their forward and safe because every operation is idempotent.
func (t *route) followRecord(record *wire.Record) {
	t.record, t.failures = record, escalation{}
	// The answer to a deletion in flight is its success, not that the document is gone.
	if t.phase != routeSending || !record.Configuration.Deleted && t.chooseTarget() != t.target {
		t.enterWaiting(0)
	} else {
		t.reportOwner()
	}
}

// NewDeletedError returns the error for any request to the deleted document whose record is tombstone.
func NewDeletedError(tombstone *wire.Record) *wire.Error {
	failure := wire.NewError(wire.ErrorCode_ERROR_CODE_DELETED, "the document was deleted")
	failure.DeletionRequestId = tombstone.Configuration.RequestId
	return failure
}
