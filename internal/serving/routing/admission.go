package routing

import (
	"time"

	"github.com/bivane/fabric/internal/format/location"
)

const (
	// coldWindowDelay divided by the queueing delay is the number of further cold routes that may run.
	coldWindowDelay = time.Second
	// One more runs for each queuedRoutesPerSlot that wait, so that a crowd at one node is not serialized.
	queuedRoutesPerSlot = 8
)

// coldWindow limits the routes without a record while the network is congested. Each costs dozens of
// packets, so a burst of them queues here, where it delays no edit and its timeouts waste nothing.
type coldWindow struct {
	admittedCount int
	queue         []*route
}

type admissionState uint8

const (
	admissionNone admissionState = iota
	admissionQueued
	admissionGranted
)

// requestAdmission reports whether the route may start an attempt. If not, its retryTimer runs when it may.
func (t *route) requestAdmission() bool {
	if t.record != nil || t.suspectedSite != "" || location.IsShardKey(t.key) {
		return true
	}
	if t.admission == admissionNone {
		t.admission = admissionQueued
		t.router.cold.queue = append(t.router.cold.queue, t)
		t.router.admitColdRoutes()
		return false
	}
	return t.admission == admissionGranted
}

// releaseAdmission follows the end of each request.
func (t *route) releaseAdmission() {
	if t.admission == admissionGranted {
		t.admission = admissionNone
		t.router.cold.admittedCount--
		t.router.admitColdRoutes()
	}
}

func (r *Router) admitColdRoutes() {
	window, delay := &r.cold, r.links.QueueingDelay()
	for len(window.queue) > 0 {
		if next := window.queue[0]; !next.isClosed() && next.record == nil {
			if delay > 0 && window.admittedCount > int(coldWindowDelay/delay)+len(window.queue)/queuedRoutesPerSlot {
				return
			}
			window.admittedCount++
			next.admission = admissionGranted
			next.retryTimer.Reset(0)
		}
		window.queue[0], window.queue = nil, window.queue[1:]
	}
}
