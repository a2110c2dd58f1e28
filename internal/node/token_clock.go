package node

import (
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

// tokenClock is the time by which tokens expire. After a comparison with the peers it advances with the
// monotonic clock, so a step of the system's clock has no effect until the peers have confirmed it.
type tokenClock struct {
	getWallTime    func() time.Time
	lastComparison atomic.Pointer[clockComparison]
}

type clockComparison struct {
	// agreedTime is the wall time of a majority at measuredAt, and offset its difference from the node's.
	agreedTime, measuredAt time.Time
	offset                 time.Duration
}

func (c *tokenClock) readTime() time.Time {
	if last := c.lastComparison.Load(); last != nil {
		return last.agreedTime.Add(time.Since(last.measuredAt))
	}
	return c.getWallTime()
}

// isConfirmed reports whether readTime has been compared with another site's clock.
func (c *tokenClock) isConfirmed() bool { return c.lastComparison.Load() != nil }

// checkOffset returns an error while the node's clock disagrees with its peers.
func (c *tokenClock) checkOffset() *wire.Error {
	last := c.lastComparison.Load()
	if last == nil || last.offset == 0 {
		return nil
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the node's clock differs from that of its peers by %v: check its time synchronization", -last.offset.Round(time.Second))
}

// compareClocks runs on the event loop. A node without tokens has no use for a right clock.
func (n *node) compareClocks() {
	if !n.access.canCompareClocks {
		return
	}
	clock := &n.secrets.tokenClock
	n.fabric.MeasureClockOffset(func(offset, medianOffset time.Duration) {
		wasWrong := clock.checkOffset() != nil
		clock.lastComparison.Store(&clockComparison{agreedTime: n.env.Clock.WallTime().Add(offset), measuredAt: time.Now(), offset: offset})
		// A revocation that is dated a second early would spare a token that has just been issued.
		n.fabric.Revocations().SetTime(n.env.Clock.WallTime().Add(medianOffset), n.config.MaxTokenLifetime)
		if failure := clock.checkOffset(); failure != nil && !wasWrong {
			n.logger.Error("tokens are checked by the time of the peers", "reason", failure.Message)
		}
	})
}
