package routing

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/serving/timing"
)

// localAppends serves the appends to documents that this node owns, which most edits are. They
// need no route, call or timer of their own. One that the owner redirects continues on a route.
type localAppends struct {
	router *Router
	// first and last are the ends of the list of unanswered appends, in order of arrival.
	first, last *localAppend
	// answered holds the appends whose callbacks replyTimer runs, outside of the owner's code.
	answered                []*localAppend
	replyTimer, expiryTimer *host.Timer
}

// minExpiryInterval separates the scans for expired appends.
const minExpiryInterval = 10 * time.Millisecond

type localAppend struct {
	pendingRequest
	key      string
	next     *localAppend
	response *wire.Response
	service  timing.Service
	hasEnded bool
}

func newLocalAppends(router *Router) *localAppends {
	l := &localAppends{router: router}
	l.replyTimer = router.env.Clock.NewTimer(l.deliverResponses)
	l.expiryTimer = router.env.Clock.NewTimer(l.expireAppends)
	return l
}

// serveIfOwned passes pending to this node's replica of key if it qualifies, and reports whether it did.
func (l *localAppends) serveIfOwned(key string, pending *pendingRequest) bool {
	router := l.router
	if pending.request.GetAppend() == nil || pending.deadline <= router.env.Clock.Now() {
		return false
	}
	replica, active := router.engine.Find(key), router.routes[key]
	if replica == nil || !replica.IsOwner() || !replica.IsInService() || active != nil && active.target != router.links.Self() ||
		len(router.blockingVoters) > 0 && router.isQuorumOverdue(replica) {
		return false
	}
	added := &localAppend{pendingRequest: *pending, key: key, service: timing.StartService(router.env)}
	if l.first == nil {
		l.first = added
	} else {
		l.last.next = added
	}
	l.last = added
	l.expiryTimer.RunWithin(pending.deadline - router.env.Clock.Now())
	replica.MarkServed()
	router.handler.ServeRequest(replica, router.links.Self(), pending.request, func(response *wire.Response) {
		if !added.hasEnded {
			l.handleResponse(added, response)
		}
	})
	return true
}

// routeBlockedAppends moves the appends that wait for an overdue quorum to routes, which check for a partition.
func (l *localAppends) routeBlockedAppends() {
	var blocked []*localAppend
	for waiting := l.first; waiting != nil; waiting = waiting.next {
		if replica := l.router.engine.Find(waiting.key); !waiting.hasEnded && replica != nil && l.router.isQuorumOverdue(replica) {
			blocked = append(blocked, waiting)
		}
	}
	for _, moved := range blocked {
		l.removeAppend(moved)
		moved.abandonAttempt()
		l.router.routeRequest(moved.key, &moved.pendingRequest)
	}
}

func (r *Router) isQuorumOverdue(replica *replication.Replica) bool {
	_, neededCount := r.links.ListOverdueVoters(replica.Record())
	return neededCount > 0
}

func (l *localAppends) removeAppend(ended *localAppend) {
	for ended.hasEnded = true; l.first != nil && l.first.hasEnded; {
		removed := l.first
		l.first, removed.next = removed.next, nil
	}
}

func (l *localAppends) handleResponse(ended *localAppend, response *wire.Response) {
	if response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_REDIRECT {
		l.removeAppend(ended)
		ended.recordFailure(response)
		ended.redirectCount++
		l.router.statistics.Redirects++
		l.router.routeRequest(ended.key, &ended.pendingRequest)
		return
	}
	if response.Error.GetIsDiskFull() {
		// The route repeats it, while the document gets an owner or replicas with space.
		l.removeAppend(ended)
		ended.recordFailure(response)
		l.router.routeRequest(ended.key, &ended.pendingRequest)
		return
	}
	l.router.statistics.RequestsByForwards[0]++
	l.answerAppend(ended, response)
}

func (l *localAppends) answerAppend(ended *localAppend, response *wire.Response) {
	l.removeAppend(ended)
	if env := l.router.env; timing.IsNeeded(response, env.Clock.Now()-ended.submittedAt) {
		timing.Extend(response).AddService(env, ended.service, ended.submittedAt)
	}
	ended.response, l.answered = response, append(l.answered, ended)
	l.replyTimer.RunWithin(0)
}

func (l *localAppends) deliverResponses() {
	// A callback may add to answered.
	for index := 0; index < len(l.answered); index++ {
		answered := l.answered[index]
		l.router.statistics.PendingRequests--
		answered.done(answered.response, l.router.links.Self())
		// The append stays in the list while an earlier one is unanswered.
		answered.pendingRequest, answered.response = pendingRequest{}, nil
	}
	clear(l.answered)
	l.answered = l.answered[:0]
}

func (l *localAppends) expireAppends() {
	now := l.router.env.Clock.Now()
	var expired []*localAppend
	for waiting := l.first; waiting != nil; waiting = waiting.next {
		switch {
		case waiting.hasEnded:
		case waiting.deadline <= now:
			expired = append(expired, waiting)
		default:
			l.expiryTimer.RunWithin(max(waiting.deadline-now, minExpiryInterval))
		}
	}
	for _, ended := range expired {
		l.router.statistics.Timeouts++
		l.answerAppend(ended, &wire.Response{Error: newTimeoutError()})
	}
}
