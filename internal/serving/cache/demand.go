package cache

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// A transfer from another node ends after one of these periods without demand, so that it does not delay
// the transfers behind it. A retry within the period joins it. One that has had no chunk loses only its turn.
const (
	queuedIdleTimeout = timeouts.Request
	activeIdleTimeout = lifetime
)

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
	r, now, timeout := &t.receiver, t.document.cache.env.Clock.Now(), queuedIdleTimeout
	if slices.ContainsFunc(t.waiters, func(w waiter) bool { return w.hasDemand() }) {
		r.demandedAt = now
	}
	if r.hasContent {
		timeout = activeIdleTimeout
	}
	if now-r.demandedAt >= timeout {
		return errNoDemand
	}
	return nil
}
