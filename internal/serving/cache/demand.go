package cache

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// idleTimeout is how long a transfer from another node continues without demand, so that a retry joins it. It then ends,
// and no longer delays others. A later retry continues after the content that has arrived.
const idleTimeout = timeouts.Request

var errNoDemand = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document's transfer has ended, because it had no reader")

// Demand keeps the transfers of one read running.
type Demand struct{ isCancelled bool }

// Cancel declares that the read's response will be ignored. Its done still runs. d may be nil.
func (d *Demand) Cancel() {
	if d != nil {
		d.isCancelled = true
	}
}

// waiter is a load or a stream that needs the next content of a transfer.
type waiter struct {
	resume    func(*wire.Error)
	hasDemand func() bool
}

// checkDemand returns errNoDemand once the transfer's idle timeout has ended.
func (t *transfer) checkDemand() *wire.Error {
	r, now := &t.receiver, t.document.cache.env.Clock.Now()
	if slices.ContainsFunc(t.waiters, func(w waiter) bool { return w.hasDemand() }) {
		r.demandedAt = now
	}
	if now-r.demandedAt >= idleTimeout {
		return errNoDemand
	}
	return nil
}
