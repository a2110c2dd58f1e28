package routing

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

type pendingRequest struct {
	request   *wire.Request
	done      func(*wire.Response, *link.Peer)
	sizeBytes int
	deadline  time.Duration
	call      *link.Call

	redirectCount, lookupHops uint32
	hasCreated                bool
	// isInDoubt is set once an attempt may have taken effect, and hasAbandonedAttempt once one still may.
	isInDoubt, hasAbandonedAttempt bool
}

func (p *pendingRequest) abandonAttempt() {
	p.call.Cancel()
	p.call, p.isInDoubt, p.hasAbandonedAttempt = nil, true, true
}

// isLarge reports whether the request is sent again only after its own attempt has failed, because a
// cancelled attempt would still occupy the link.
func (p *pendingRequest) isLarge() bool {
	return len(p.request.GetSnapshot().GetData()) > largeSnapshotBytes
}

func (p *pendingRequest) finish(response *wire.Response, responder *link.Peer) {
	if p.isInDoubt {
		ResolveRetry(p.request, response)
	}
	p.done(response, responder)
}

// ResolveRetry corrects the response to a request whose earlier attempt may have taken effect, or still
// may. If the document is deleted, a deletion has succeeded, and the outcome of an append is unknown.
// If it does not exist, no log could hold a fence, so the outcome of every write is unknown.
func ResolveRetry(request *wire.Request, response *wire.Response) {
	switch code := response.Error.GetCode(); {
	case code == wire.ErrorCode_ERROR_CODE_DELETED && request.GetDelete() != nil:
		response.Error = nil
	case code == wire.ErrorCode_ERROR_CODE_DELETED && request.GetAppend() != nil:
		response.Error = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the document was deleted while the append was retried; it may have been applied before")
	case code == wire.ErrorCode_ERROR_CODE_NOT_FOUND && request.GetRead() == nil && request.GetLocate() == nil:
		response.Error = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the document does not exist, but a node that did not answer may still run the request")
	}
}

func (t *route) addRequest(pending *pendingRequest) {
	t.requests = append(t.requests, pending)
	t.expiryTimer.RunWithin(pending.deadline - t.router.env.Clock.Now())
	if t.target != nil {
		t.sendRequest(pending)
	}
}

func (t *route) expireRequests() {
	now := t.router.env.Clock.Now()
	var expired []*pendingRequest
	for _, pending := range t.requests {
		if pending.deadline <= now {
			expired = append(expired, pending)
		} else {
			t.expiryTimer.RunWithin(pending.deadline - now)
		}
	}
	failure := t.describeDelay()
	if failure == nil {
		failure = newTimeoutError()
	}
	t.router.statistics.Timeouts += uint64(len(expired))
	t.failRequests(expired, failure)
}

// failRequests answers those of requests that are still pending.
func (t *route) failRequests(requests []*pendingRequest, failure *wire.Error) {
	for _, pending := range slices.Clone(requests) {
		if t.removeRequest(pending) {
			if pending.call != nil {
				pending.abandonAttempt()
			}
			pending.finish(&wire.Response{Error: failure, RedirectCount: pending.redirectCount, LookupHops: pending.lookupHops}, nil)
		}
	}
}

func (t *route) removeRequest(pending *pendingRequest) bool {
	index := slices.Index(t.requests, pending)
	if index < 0 {
		return false
	}
	pending.call.Cancel()
	t.requests = slices.Delete(t.requests, index, index+1)
	t.releaseAdmission()
	t.router.countRequest(pending, -1)
	if t.isClosed() {
		t.retryTimer.Stop()
		t.expiryTimer.Stop()
		delete(t.router.routes, t.key)
	}
	return true
}

func (t *route) isClosed() bool { return len(t.requests) == 0 }

func (p *pendingRequest) isCreating() bool {
	return p.request.HistoryId == 0 && p.request.CreatesDocument()
}

func newTimeoutError() *wire.Error {
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "no owner answered in time")
}
