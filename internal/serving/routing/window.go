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

// A node must decode a peer's request before it can refuse it, and does that at the priority of a commit. So a flood must
// wait at its senders. Two kinds can reach one node from everywhere: a tenant's requests, and those for a home shard. The node
// marks its responses to these while they wait long, and each sender then bounds those in flight, as TCP bounds its packets.
// journal/decisions/tenant-shares.md and journal/bugs/home-shard-collapse.md have the measurements.
const (
	// throttleDelay is the wait for its tenant's share from which a request's response is marked.
	throttleDelay = admission.BusyDelay
	// shardThrottleDelay is the same for the whole wait of a request for a home shard.
	shardThrottleDelay = admission.MaxDelay / 4
	// saturationDelay is the delay that a peer reports from which it counts as marking every response, because those come too late.
	saturationDelay = admission.MaxDelay / 2
	// maxWindowAge is the age at which a request no longer leaves a window. The oldest would otherwise use each slot, and then time out.
	maxWindowAge = timeouts.RequestDeadline - 2*admission.MaxDelay
	// initialWindow is small, because all senders of a flood start together.
	initialWindow = 16
	// burstCredit is added for each marked success of a request that preceded the window, which thus starts at a quarter of what the
	// peer could serve. From initialWindow alone, it takes seconds to reach the share of a busy or distant peer.
	burstCredit = 0.25
	// windowGrowth is the fraction by which a full window grows in each round trip. It doubles instead from slowStartDelay after
	// its last reduction, because the peer's backlog has then ended.
	windowGrowth, slowStartDelay = 0.25, admission.MaxDelay
	// windowLifetime is how long a window outlasts its last marked response, so that the next burst waits too.
	windowLifetime = 30 * time.Second
)

type windowKey struct {
	peer   *link.Peer
	tenant admission.Tenant
	class  admission.Class
}

// Windows holds the few windows of a node. Requests for home shards have that of admission.NoTenant.
type Windows struct {
	clock   *host.Clock
	windows map[windowKey]*Window
}

// Window bounds the requests of one tenant and class that are in flight to one peer. Its methods accept nil, which has no bound.
type Window struct {
	limit         float64
	inFlightCount int
	waiting       []func()
	// A mark reduces limit only if its request was sent after reducedAt.
	reducedAt time.Duration
	// startTimer runs the waiting requests outside the code that has ended a call.
	startTimer, expiryTimer *host.Timer
}

func getWindowKey(peer *link.Peer, request *wire.Request) windowKey {
	return windowKey{peer, admission.Tenant(request.Tenant), ClassifyRequest(request)}
}

// isSaturated reports whether peer works, but is so far behind that it should get no optional message.
func isSaturated(peer *link.Peer) bool { return peer.GetBusyDelay() >= saturationDelay }

// isShardLoad reports whether request, which is for key, has the window of home shards. Commits wait for the class Control.
func isShardLoad(key string, request *wire.Request) bool {
	return location.IsShardKey(key) && ClassifyRequest(request) != admission.Control
}

// Find returns the window for sending request, which is for key, to peer. It is usually nil.
func (w *Windows) Find(peer *link.Peer, key string, request *wire.Request) *Window {
	if isSaturated(peer) && isShardLoad(key, request) {
		return w.reduceWindow(getWindowKey(peer, request), w.clock.Now()-peer.GetBusyDelay())
	}
	if len(w.windows) == 0 || request.Tenant == 0 && !isShardLoad(key, request) {
		return nil
	}
	return w.windows[getWindowKey(peer, request)]
}

// RecordResponse takes the response of peer, which may be nil, to a request that was sent at sentAt with a slot of window.
func (w *Windows) RecordResponse(peer *link.Peer, request *wire.Request, window *Window, sentAt time.Duration, response *wire.Response) {
	if response.GetIsThrottled() {
		reduced := w.reduceWindow(getWindowKey(peer, request), sentAt)
		if window == nil && response.Error == nil {
			reduced.limit += burstCredit
			reduced.startTimer.RunWithin(0)
		}
	} else if window != nil && response != nil && len(window.waiting) > 0 {
		if w.clock.Now() < window.reducedAt+slowStartDelay {
			window.limit += windowGrowth
		} else {
			window.limit++
		}
	}
}

// reduceWindow takes a mark for a request that was sent at sentAt.
func (w *Windows) reduceWindow(key windowKey, sentAt time.Duration) *Window {
	window := w.windows[key]
	if window == nil {
		window = w.addWindow(key)
	}
	window.expiryTimer.Reset(windowLifetime)
	if sentAt > window.reducedAt {
		window.limit, window.reducedAt = max(1, window.limit/2), w.clock.Now()
	}
	return window
}

func (w *Windows) addWindow(key windowKey) *Window {
	added := &Window{limit: initialWindow, reducedAt: w.clock.Now()}
	added.startTimer = w.clock.NewTimer(added.startWaiting)
	added.expiryTimer = w.clock.NewTimer(func() {
		// The requests that still wait keep the window, and leave at its pace.
		delete(w.windows, key)
	})
	w.windows[key] = added
	return added
}

// IsFull reports whether a new request must use AwaitSlot.
func (w *Window) IsFull() bool {
	return w != nil && (len(w.waiting) > 0 || float64(w.inFlightCount) >= w.limit)
}

// AwaitSlot calls start once a request may be sent, after those that are waiting. start may decline.
func (w *Window) AwaitSlot(start func()) { w.waiting = append(w.waiting, start) }

// TakeSlot precedes a call, and ReleaseSlot follows its end.
func (w *Window) TakeSlot() {
	if w != nil {
		w.inFlightCount++
	}
}

// ReleaseSlot ends a TakeSlot.
func (w *Window) ReleaseSlot() {
	if w != nil {
		w.inFlightCount--
		w.startTimer.RunWithin(0)
	}
}

func (w *Window) startWaiting() {
	for len(w.waiting) > 0 && float64(w.inFlightCount) < w.limit {
		start := w.waiting[0]
		w.waiting[0], w.waiting = nil, w.waiting[1:]
		start()
	}
}

// NewWindowRefusal returns the error of a request that has waited too long for its window to peer.
func NewWindowRefusal(peer *link.Peer, request *wire.Request) *wire.Error {
	format := "the token's tenant has more requests waiting than its share of node %q allows"
	if request.Tenant == 0 {
		format = "node %q, which has the document's home shard, is short of CPU time"
	}
	refusal := wire.NewError(wire.ErrorCode_ERROR_CODE_OVERLOADED, format, peer.Node().Name)
	refusal.RetryAfterMs = uint32(admission.MaxDelay.Milliseconds() / 2)
	return refusal
}
