package routing

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

// A node must decode a peer's request before it knows the tenant, and does that at the priority of a commit. So a flood
// must wait at its sender. A node marks the responses to a tenant that it is limiting, and each sender then bounds that
// tenant's requests in flight, as TCP bounds its packets. journal/decisions/tenant-shares.md has the measurements.
const (
	// throttleDelay is the wait for its tenant's share from which a request's response is marked.
	throttleDelay = admission.BusyDelay
	// initialWindow is small, because all senders of a flood start together.
	initialWindow = 16
	// windowGrowth is the fraction by which a full window grows in each round trip.
	windowGrowth = 0.25
	// windowLifetime is how long a window outlasts its last marked response, so that the next burst waits too.
	windowLifetime = 30 * time.Second
)

type windowKey struct {
	peer   *link.Peer
	tenant admission.Tenant
	class  admission.Class
}

// TenantWindows holds the windows of the few tenants that a peer is limiting.
type TenantWindows struct {
	clock   *host.Clock
	windows map[windowKey]*TenantWindow
}

// TenantWindow bounds the requests of one tenant and class that are in flight to one peer. Its methods accept nil, which has no bound.
type TenantWindow struct {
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

// Find returns the window for sending request to peer, or nil.
func (w *TenantWindows) Find(peer *link.Peer, request *wire.Request) *TenantWindow {
	if len(w.windows) == 0 {
		return nil
	}
	return w.windows[getWindowKey(peer, request)]
}

// RecordResponse takes the response of peer, which may be nil, to a request that was sent at sentAt.
func (w *TenantWindows) RecordResponse(peer *link.Peer, request *wire.Request, sentAt time.Duration, response *wire.Response) {
	window := w.Find(peer, request)
	switch {
	case response.GetIsThrottled():
		if window == nil {
			window = w.addWindow(getWindowKey(peer, request))
		}
		window.expiryTimer.Reset(windowLifetime)
		if sentAt > window.reducedAt {
			window.limit, window.reducedAt = max(1, window.limit/2), w.clock.Now()
		}
	case window != nil && response != nil && len(window.waiting) > 0:
		window.limit += windowGrowth
	}
}

func (w *TenantWindows) addWindow(key windowKey) *TenantWindow {
	added := &TenantWindow{limit: initialWindow, reducedAt: w.clock.Now()}
	added.startTimer = w.clock.NewTimer(added.startWaiting)
	added.expiryTimer = w.clock.NewTimer(func() {
		// The requests that still wait keep the window, and leave at its pace.
		delete(w.windows, key)
	})
	w.windows[key] = added
	return added
}

// IsFull reports whether a new request must use AwaitSlot.
func (w *TenantWindow) IsFull() bool {
	return w != nil && (len(w.waiting) > 0 || float64(w.inFlightCount) >= w.limit)
}

// AwaitSlot calls start once a request may be sent, after those that are waiting. start may decline.
func (w *TenantWindow) AwaitSlot(start func()) { w.waiting = append(w.waiting, start) }

// TakeSlot precedes a call, and ReleaseSlot follows its end.
func (w *TenantWindow) TakeSlot() {
	if w != nil {
		w.inFlightCount++
	}
}

// ReleaseSlot ends a TakeSlot.
func (w *TenantWindow) ReleaseSlot() {
	if w != nil {
		w.inFlightCount--
		w.startTimer.RunWithin(0)
	}
}

func (w *TenantWindow) startWaiting() {
	for len(w.waiting) > 0 && float64(w.inFlightCount) < w.limit {
		start := w.waiting[0]
		w.waiting[0], w.waiting = nil, w.waiting[1:]
		start()
	}
}

// NewShareRefusal returns the error of a request that has waited too long for its tenant's window.
func NewShareRefusal(peer *link.Peer) *wire.Error {
	refusal := wire.NewError(wire.ErrorCode_ERROR_CODE_OVERLOADED, "the token's tenant has more requests waiting than its share of node %q allows", peer.Node().Name)
	refusal.RetryAfterMs = uint32(admission.MaxDelay.Milliseconds() / 2)
	return refusal
}
