package routing

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/serving/timing"
)

// localRequests serves the appends and reads of documents that this node owns or has closed as their owner, which most edits and opens are. They
// need no route, call or timer of their own. One that the owner redirects continues on a route.
type localRequests struct {
	router *Router
	// first and last are the ends of the list of unanswered requests, in order of arrival.
	first, last *localRequest
	// answered holds the requests whose callbacks replyTimer runs, outside of the owner's code.
	answered                []*localRequest
	replyTimer, expiryTimer *host.Timer
}

// minExpiryInterval separates the scans for expired requests.
const minExpiryInterval = 10 * time.Millisecond

type localRequest struct {
	pendingRequest
	key      string
	next     *localRequest
	response *wire.Response
	service  timing.Service
	hasEnded bool
	// stallTimer is nil for a request without an extension, which expiryTimer ends.
	stallTimer *host.Timer
}

func newLocalRequests(router *Router) *localRequests {
	l := &localRequests{router: router}
	l.replyTimer = router.env.Clock.NewTimer(l.deliverResponses)
	l.expiryTimer = router.env.Clock.NewTimer(l.expireRequests)
	return l
}

// findOwner returns this node's replica of key if that is the owner, or is about to be, and may take request without a route.
// Otherwise it returns nil.
func (l *localRequests) findOwner(key string, request *wire.Request) *replication.Replica {
	router := l.router
	if request.GetAppend() == nil && (request.GetRead() == nil || request.GetRead().Subscribe.GetSuspectedSite() != "") {
		return nil
	}
	replica, active := router.engine.Find(key), router.routes[key]
	if replica == nil || !replica.IsOwner() || request.GetRead() != nil {
		if active != nil || !l.isLastOwner(key, request) {
			return nil
		}
		if replica = router.engine.Load(key); replica == nil || !replica.IsOwner() && !replica.IsExpectedOwner() {
			return nil
		}
	}
	if !replica.IsInService() || active != nil && active.target != router.links.Self() || len(router.blockingVoters) > 0 && router.isQuorumOverdue(replica) {
		return nil
	}
	return replica
}

// ExpectRequest announces a Submit for key later in this turn. It only prefetches.
func (r *Router) ExpectRequest(key string) { r.engine.ExpectRequest(key) }

// isLastOwner reports whether the newest record that a route could follow names this node's replica as the owner.
func (l *localRequests) isLastOwner(key string, request *wire.Request) bool {
	state := l.router.engine.Catalog().FindState(key)
	if state == nil || state.Record.OwnerId != state.ReplicaId || l.router.omitUnregistered(state.Record) == nil {
		return false
	}
	epoch, _ := parseToken(request.RouteToken)
	return epoch <= state.Record.Epoch && !location.IsNewer(l.router.cache.findRoute(key), state.Record)
}

// serveIfOwned passes pending to this node's replica of key if it qualifies, and reports whether it did.
func (l *localRequests) serveIfOwned(key string, pending *pendingRequest) bool {
	router := l.router
	if pending.deadline <= router.env.Clock.Now() {
		return false
	}
	replica := l.findOwner(key, pending.request)
	if replica == nil {
		return false
	}
	if pending.request.GetRead().GetSubscribe().GetEditorCount() > 0 {
		router.links.DialSuccessor(replica.Record())
	}
	added := &localRequest{pendingRequest: *pending, key: key, service: timing.StartService(router.env)}
	if l.first == nil {
		l.first = added
	} else {
		l.last.next = added
	}
	l.last = added
	if extension := GetExtension(router.env, pending.sizeBytes); extension > 0 {
		added.stallTimer = router.watchCommits(key, pending.deadline, extension, func() { l.expireRequest(added) })
	} else {
		l.expiryTimer.RunWithin(pending.deadline - router.env.Clock.Now())
	}
	if replica.IsOwner() {
		l.serveRequest(replica, added)
		return true
	}
	replica.AwaitOwnerForRequest(added.request, func() {
		switch {
		case added.hasEnded:
		case replica.CanServe() && replica.IsInService():
			added.service = timing.StartService(router.env)
			l.serveRequest(replica, added)
		default:
			l.removeRequest(added)
			router.routeRequest(key, &added.pendingRequest)
		}
	})
	return true
}

func (l *localRequests) serveRequest(replica *replication.Replica, served *localRequest) {
	replica.MarkServed()
	l.router.handler.ServeRequest(replica, l.router.links.Self(), served.request, func(response *wire.Response) {
		if !served.hasEnded {
			l.handleResponse(served, response)
		}
	})
}

// routeBlockedRequests moves the requests that wait for an overdue quorum to routes, which check for a partition.
func (l *localRequests) routeBlockedRequests() {
	var blocked []*localRequest
	for waiting := l.first; waiting != nil; waiting = waiting.next {
		if replica := l.router.engine.Find(waiting.key); !waiting.hasEnded && replica != nil && l.router.isQuorumOverdue(replica) {
			blocked = append(blocked, waiting)
		}
	}
	for _, moved := range blocked {
		l.removeRequest(moved)
		moved.abandonAttempt()
		l.router.routeRequest(moved.key, &moved.pendingRequest)
	}
}

func (r *Router) isQuorumOverdue(replica *replication.Replica) bool {
	_, neededCount := r.links.ListOverdueVoters(replica.Record())
	return neededCount > 0
}

func (l *localRequests) removeRequest(ended *localRequest) {
	if ended.stallTimer != nil {
		ended.stallTimer.Stop()
	}
	for ended.hasEnded = true; l.first != nil && l.first.hasEnded; {
		removed := l.first
		l.first, removed.next = removed.next, nil
	}
}

func (l *localRequests) handleResponse(ended *localRequest, response *wire.Response) {
	if response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_REDIRECT {
		l.removeRequest(ended)
		ended.recordFailure(response)
		ended.redirectCount++
		l.router.statistics.Redirects++
		l.router.routeRequest(ended.key, &ended.pendingRequest)
		return
	}
	if response.Error.GetIsDiskFull() {
		// The route repeats it, while the document gets an owner or replicas with space.
		l.removeRequest(ended)
		ended.recordFailure(response)
		l.router.routeRequest(ended.key, &ended.pendingRequest)
		return
	}
	l.router.statistics.RequestsByForwards[0]++
	l.answerRequest(ended, response)
}

func (l *localRequests) answerRequest(ended *localRequest, response *wire.Response) {
	l.removeRequest(ended)
	if env := l.router.env; timing.IsNeeded(response, env.Clock.Now()-ended.submittedAt) {
		timing.Extend(response).AddService(env, ended.service, ended.submittedAt)
	}
	ended.response, l.answered = response, append(l.answered, ended)
	l.replyTimer.RunWithin(0)
}

func (l *localRequests) deliverResponses() {
	// A callback may add to answered.
	for index := 0; index < len(l.answered); index++ {
		answered := l.answered[index]
		l.router.statistics.PendingRequests--
		answered.done(answered.response, l.router.links.Self())
		// The request stays in the list while an earlier one is unanswered.
		answered.pendingRequest, answered.response = pendingRequest{}, nil
	}
	clear(l.answered)
	l.answered = l.answered[:0]
}

func (l *localRequests) expireRequests() {
	now := l.router.env.Clock.Now()
	var expired []*localRequest
	for waiting := l.first; waiting != nil; waiting = waiting.next {
		switch {
		case waiting.hasEnded || waiting.stallTimer != nil:
		case waiting.deadline <= now:
			expired = append(expired, waiting)
		default:
			l.expiryTimer.RunWithin(max(waiting.deadline-now, minExpiryInterval))
		}
	}
	for _, ended := range expired {
		l.expireRequest(ended)
	}
}

func (l *localRequests) expireRequest(ended *localRequest) {
	l.router.statistics.Timeouts++
	l.answerRequest(ended, &wire.Response{Error: newTimeoutError()})
}
