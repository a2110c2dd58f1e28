package capacity

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/host/admission"
)

// Arrival is what has happened to an HTTP request before its handler.
type Arrival struct {
	// Wait has passed since the request reached the kernel.
	Wait time.Duration
	// IsAdmitted is set for the first request of a connection whose handshake was admitted.
	IsAdmitted bool
}

// AdmitHandshake waits until the node has the CPU time for a new connection, whose first bytes arrived
// before wait. A connection competes like an open, so neither excludes the other.
func (g *Gate) AdmitHandshake(wait time.Duration) Arrival {
	arrivedAt, isAdmitted := time.Now().Add(-wait), false
	if !g.IsHung() && g.WaitForAdmission(context.Background(), Arrival{Wait: wait}, admission.Read, 0) == nil {
		var hasExpired atomic.Bool
		isAdmitted = g.waitForStart(MaxAdmissionWait, func(start func()) {
			g.QueueHandshake(sliceDuration, start, func() {
				hasExpired.Store(true)
				start()
			})
		}) && !hasExpired.Load()
	}
	return Arrival{time.Since(arrivedAt), isAdmitted}
}

// QueueHandshake lends cost of CPU time to an admitted handshake after the reads that were admitted before it.
// After MaxAdmissionWait it calls expire instead, because a burst is admitted before the delay shows its cost.
func (g *Gate) QueueHandshake(cost time.Duration, start, expire func()) {
	g.Post(admission.Read, func() {
		if g.GetEventWait() >= MaxAdmissionWait {
			expire()
		} else {
			g.GrantCPU(admission.Read, cost, start)
		}
	})
}

// WaitForAdmission repeats AdmitRequest until it succeeds, ctx ends, or the request has waited for MaxAdmissionWait.
func (g *Gate) WaitForAdmission(ctx context.Context, arrival Arrival, class admission.Class, sizeBytes int) *protocol.Error {
	if arrival.IsAdmitted {
		g.Reserve(class, sizeBytes)
		return nil
	}
	return retryRefusals(ctx, MaxAdmissionWait-arrival.Wait, func() *protocol.Error { return g.AdmitRequest(class, sizeBytes) })
}
