package overlay

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// MaxHopCount bounds the inter-site hops of a route.
	MaxHopCount = 16
	// greedyHopCount is the hop from which a route ignores latency, to arrive within MaxHopCount.
	greedyHopCount = 8
	// maxAttemptCount bounds the next hops that one node tries for one route.
	maxAttemptCount = 16
)

// router forwards calls toward a ring position.
type router struct {
	overlay *Overlay
	env     *host.Environment
}

// route is one node's part in forwarding a call.
type route struct {
	request  *wire.Routed
	deadline time.Duration
	// failed holds the peers that declined the call or became suspected during it.
	failed       []*link.Peer
	attemptCount int
	finish       func(*wire.Routed)
}

func (r *route) canUse(node *Node) bool {
	return node.peer == nil || !node.peer.IsSuspected() && !slices.Contains(r.failed, node.peer)
}

func (r *route) fail(format string, arguments ...any) {
	r.finish(&wire.Routed{HopCount: r.request.HopCount, Failure: fmt.Sprintf(format, arguments...)})
}

func wrapRouted(routed *wire.Routed) *wire.Message {
	return &wire.Message{Body: &wire.Message_Routed{Routed: routed}}
}

// Route delivers payload to the range node of the live site closest to position, and calls done
// exactly once, in a later event. The reply returns by the reverse path. A hop that fails is
// retried on another entry, so payload may be delivered more than once.
func (o *Overlay) Route(
	position uint64, payload *wire.Message, timeout time.Duration, done func(reply *wire.Message, hopCount int, err error),
) {
	current := &route{request: &wire.Routed{Position: position, Payload: payload}, deadline: o.env.Clock.Now() + timeout}
	current.finish = func(reply *wire.Routed) {
		o.statistics.RouteCount++
		if reply.Failure != "" {
			o.statistics.RouteFailureCount++
			done(nil, int(reply.HopCount), errors.New(reply.Failure))
			return
		}
		done(reply.Payload, int(reply.HopCount), nil)
	}
	// The local range node goes first: it has the links to the other sites' nodes for position.
	o.router.sendHop(current, o.RangePeer(o.local, position), false)
}

func (r *router) handleRouted(from *link.Peer, message *wire.Message, request *wire.Routed) {
	current := &route{
		request:  request,
		deadline: r.env.Clock.Now() + time.Duration(request.TimeoutMs)*time.Millisecond - r.env.Admission.GetEventWait(),
		finish:   func(reply *wire.Routed) { from.Reply(message, wrapRouted(reply)) },
	}
	switch {
	case current.deadline < r.env.Clock.Now():
		// The call has timed out while it waited for this node.
	case request.Final:
		r.deliverRoute(current)
	default:
		r.advanceRoute(current)
	}
}

func (r *router) advanceRoute(current *route) {
	o := r.overlay
	position := current.request.Position
	next := r.selectNextHop(current)
	switch {
	case next != nil && current.request.HopCount >= MaxHopCount:
		current.fail("route to position %#x exceeded %d hops", position, MaxHopCount)
	case next != nil:
		r.sendHop(current, o.getPeer(next.selectNode(position, current.canUse)), false)
	case !o.upkeep.isOnRing() && !o.isOnlySite():
		current.finish(&wire.Routed{Declined: true, Failure: fmt.Sprintf("node %s has not joined the overlay", r.env.Self.Name)})
	default:
		if node := o.local.selectNode(position, current.canUse); node != nil && node != o.self {
			r.sendHop(current, o.getPeer(node), true)
		} else {
			r.deliverRoute(current)
		}
	}
}

// selectNextHop returns the usable site with the lowest Koala cost among those that are strictly
// closer to the position than the local site, or nil if there is none.
func (r *router) selectNextHop(current *route) *Site {
	o := r.overlay
	position, alpha := current.request.Position, o.config.Alpha
	if current.request.HopCount >= greedyHopCount {
		alpha = 1
	}
	localDistance := float64(computeRingDistance(o.local.ringID, position)) + 1
	var best *Site
	bestCost := math.Inf(1)
	for _, site := range o.sites.ring {
		if !isCloser(site, o.local, position) || site.name == current.request.ExcludedSite {
			continue
		}
		cost := alpha*float64(computeRingDistance(site.ringID, position))/localDistance +
			(1-alpha)*float64(site.rtt)/float64(unknownRTT)
		if slices.ContainsFunc(current.failed, func(peer *link.Peer) bool { return peer.Node().Site == site.name }) {
			// The site's other nodes have probably failed too.
			cost++
		}
		if cost >= bestCost {
			continue
		}
		node := site.selectNode(position, current.canUse)
		if node != nil && !site.isInTable && !node.isConnected() {
			// A handshake takes two RTTs, which is more than the detour through the table.
			cost++
		}
		if node != nil && cost < bestCost {
			best, bestCost = site, cost
		}
	}
	if best != nil {
		best.usedAt = r.env.Clock.Now()
	}
	return best
}

func (r *router) sendHop(current *route, peer *link.Peer, isFinal bool) {
	request, timeout := current.request, current.deadline-r.env.Clock.Now()
	forwarded := &wire.Routed{
		Position: request.Position, HopCount: request.HopCount, Payload: request.Payload,
		TimeoutMs: uint32(max(0, timeout.Milliseconds())), Final: isFinal, ExcludedSite: request.ExcludedSite,
	}
	if peer.Node().Site != r.overlay.local.name {
		forwarded.HopCount++
	}
	current.attemptCount++
	peer.Call(wrapRouted(forwarded), timeout, func(message *wire.Message, _ error) {
		reply := message.GetRouted()
		switch {
		case reply != nil && !reply.Declined:
			current.finish(reply)
		case r.env.Clock.Now() >= current.deadline:
			current.fail("route to position %#x timed out at node %s", request.Position, peer.Node().Name)
		case current.attemptCount == maxAttemptCount:
			current.fail("route to position %#x failed on %d next hops of node %s", request.Position, maxAttemptCount, r.env.Self.Name)
		default:
			// After a mere connection reset the same peer is still the right next hop.
			if reply != nil || peer.IsSuspected() {
				current.failed = append(current.failed, peer)
			}
			r.advanceRoute(current)
		}
	})
}

func (r *router) deliverRoute(current *route) {
	payload := current.request.Payload
	reply := func(message *wire.Message) {
		current.finish(&wire.Routed{HopCount: current.request.HopCount, Payload: message})
	}
	if payload == nil {
		current.fail("routed message has no payload")
	} else if request := payload.GetOverlay(); request != nil {
		reply(wrapMessage(&wire.OverlayMessage{Sites: r.overlay.exchanger.answerQuery(request.Query, nil)}))
	} else {
		r.overlay.handler.HandleRouted(payload, reply)
	}
}
