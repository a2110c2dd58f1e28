package routing

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
)

// An early read travels with a route's first lookup. The home shard's voters pass it to the owner, which
// answers the router directly, so the lookup costs only a detour and not a round trip. It is just a
// shortcut over links that are open: the router also sends its ordinary attempt when it has the record,
// and the owner serves whichever copy arrives first. journal/decisions/distant-opens.md has the figures.
const (
	// earlyReadPathCount voters get the read, because the router cannot know which is on the way to the owner.
	earlyReadPathCount = 3
	// lostAnswerDelay is how long the owner leaves an ordinary attempt unanswered if it has answered the early read.
	lostAnswerDelay = time.Second
)

// sendEarlyRead takes the voters of the home shard, nearest first.
func (t *route) sendEarlyRead(voters []*link.Peer) {
	index := slices.IndexFunc(t.requests, func(p *pendingRequest) bool { return p.request.GetRead() != nil && p.call == nil })
	if index < 0 || t.record != nil || t.lookup.hasSentEarlyRead || t.router.links.IsBusy() {
		return
	}
	env, pending := t.router.env, t.requests[index]
	t.lookup.hasSentEarlyRead, pending.earlyID = true, env.NewID()
	request := CopyRequest(pending.request)
	request.EarlyId, pending.sentAt = pending.earlyID, env.Clock.Now()
	request.SetElapsed(env.Clock.Now() - pending.receivedAt)
	for _, voter := range voters[:min(len(voters), earlyReadPathCount)] {
		sendIfConnected(voter, t.key, &wire.EarlyRead{Origin: env.Self.Name, OriginBootId: env.BootID, Request: request})
	}
}

func sendIfConnected(peer *link.Peer, key string, early *wire.EarlyRead) {
	if peer.IsConnected() {
		peer.Send(&wire.Message{Key: key, Body: &wire.Message_EarlyRead{EarlyRead: early}})
	}
}

// HandleEarlyRead passes an early read on to the owner, or serves it there.
func (r *Router) HandleEarlyRead(key string, early *wire.EarlyRead) {
	if early.IsForOwner {
		if origin := r.links.FindPeer(early.Origin); origin != nil && origin.IsConnected() && origin.BootID() == early.OriginBootId {
			r.HandleRequest(origin, wire.NewRequestMessage(key, early.Request))
		}
		return
	}
	record := location.Newest(r.handler.FindRegistered(key), r.findRecord(key))
	if record == nil || record.Configuration.Deleted || r.links.IsBusy() {
		return
	}
	request := stampRequest(early.Request, record, false)
	request.EarlyId, request.ElapsedMs = early.Request.EarlyId, early.Request.ElapsedMs
	owner := r.links.GetPeer(location.FindExpectedOwner(record))
	sendIfConnected(owner, key, &wire.EarlyRead{Origin: early.Origin, OriginBootId: early.OriginBootId, Request: request, IsForOwner: true})
}

// isEarly reports whether no call waits for the response.
func (a *arrival) isEarly() bool { return a.request.EarlyId != 0 && a.message.CallId == 0 }

// joinEarlierCopy reports whether another copy of the request serves it.
func (a *arrival) joinEarlierCopy() bool {
	router, id := a.router, a.request.EarlyId
	switch first := router.earlyReads[id]; {
	case id == 0:
		return false
	case first == nil:
		router.earlyReads[id] = a
		router.env.Clock.AfterFunc(timeouts.Request, func() { delete(router.earlyReads, id) })
		return false
	case a.isEarly():
	case !first.isEarly() || first.outcome == outcomeFailed:
		return false
	case first.outcome == outcomePending:
		first.message = a.message
	default:
		// The router cancels this call when the answer arrives, so it sees the redirect only if that was lost.
		router.env.Clock.AfterFunc(lostAnswerDelay, func() {
			first.outcome = outcomeFailed
			a.sendRedirect(nil, false)
		})
	}
	return true
}

// HandleEarlyResponse takes the successful answer to an early read.
func (r *Router) HandleEarlyResponse(from *link.Peer, key string, response *wire.Response) {
	active := r.routes[key]
	if active == nil {
		return
	}
	// Any later request may have arrived after the owner's quorum round (I3).
	if index := slices.IndexFunc(active.requests, func(p *pendingRequest) bool { return p.earlyID == response.EarlyId }); index >= 0 {
		active.handleAnswer(active.requests[index], response, from)
	}
}
