package socket

import (
	"context"
	"time"

	"github.com/bivane/fabric/internal/gateway/capacity"
	"golang.org/x/time/rate"
)

const (
	// maxUnfinishedBytes bounds one connection's operations in progress. Each also counts
	// capacity.OperationBytes, which allows 65,536 small ones.
	maxUnfinishedBytes = 32 << 20

	// bytesPerMessage is how many bytes count as one more message for the rate limit.
	bytesPerMessage = 4 << 10
	// sessionsPerRate is how many sessions add Limits.MessagesPerSecond to the rate once.
	sessionsPerRate = 50
	// chargeInterval is the cost that accumulates before the rate limiter reads the clock.
	chargeInterval = 32

	heartbeatInterval = 100 * time.Millisecond
)

// Acquire waits until the connection may start an operation that holds size bytes, so that one client
// cannot take the node's whole budget. It fails only if the connection closes.
func (c *Conn) Acquire(size int) error { return c.AcquireWithContext(c.ctx, size) }

// AcquireWithContext is Acquire, but fails only if ctx ends.
func (c *Conn) AcquireWithContext(ctx context.Context, size int) (err error) {
	if weight := getWeight(size); !c.unfinished.TryAcquire(weight) {
		c.waitWithHeartbeat(func() { err = c.unfinished.Acquire(ctx, weight) })
	}
	return err
}

// Release ends an operation for which Acquire(size) succeeded. It is required after Close too.
func (c *Conn) Release(size int) { c.unfinished.Release(getWeight(size)) }

func getWeight(size int) int64 { return int64(min(size+capacity.OperationBytes, maxUnfinishedBytes)) }

// IsCongested reports whether Options.OnDrain is still to come.
func (c *Conn) IsCongested() bool { return c.getDrainSignal() != nil }

// HasBacklog reports whether more than a small message for each session waits for a write in progress. Output that
// can be merged should then wait, long before the connection is congested.
func (c *Conn) HasBacklog() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writing && c.queuedBytes >= reservationBytes*int(max(1, c.sessionCount.Load()))
}

// WaitForDrain returns when the connection is not congested, or InputContext has ended.
func (c *Conn) WaitForDrain() {
	if drained := c.getDrainSignal(); drained != nil {
		c.waitWithHeartbeat(func() {
			select {
			case <-drained:
			case <-c.InputContext().Done():
			}
		})
	}
}

func (c *Conn) getDrainSignal() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.drained
}

// SetSessionCount scales the rate limit of a connection that carries many users.
func (c *Conn) SetSessionCount(count int) { c.sessionCount.Store(int64(count)) }

// throttleInput charges a message of size bytes, and waits if the connection is above its rate.
func (c *Conn) throttleInput(size int) {
	c.unchargedCost += 1 + size/bytesPerMessage
	if c.unchargedCost < chargeInterval {
		return
	}
	if c.limiter == nil {
		c.limiter = rate.NewLimiter(rate.Limit(c.hub.limits.MessagesPerSecond), c.hub.limits.MessagesPerSecond)
	}
	now, scale := time.Now(), 1+float64(c.sessionCount.Load())/sessionsPerRate
	c.limiter.SetLimitAt(now, rate.Limit(scale*float64(c.hub.limits.MessagesPerSecond)))
	var delay time.Duration
	for c.unchargedCost > 0 {
		cost := min(c.unchargedCost, c.limiter.Burst())
		delay = c.limiter.ReserveN(now, cost).DelayFrom(now)
		c.unchargedCost -= cost
	}
	if delay > 0 {
		c.waitWithHeartbeat(func() {
			select {
			case <-time.After(delay):
			case <-c.ctx.Done():
			}
		})
	}
}

// waitWithHeartbeat runs wait. Meanwhile the client's pings are not read, so heartbeats tell it
// that the node works.
func (c *Conn) waitWithHeartbeat(wait func()) {
	if c.options.Heartbeat != nil {
		finished := make(chan struct{})
		defer close(finished)
		defer time.AfterFunc(heartbeatInterval, func() { c.sendHeartbeats(finished) }).Stop()
	}
	wait()
}

func (c *Conn) sendHeartbeats(finished <-chan struct{}) {
	for {
		c.Enqueue(c.options.Heartbeat)
		c.FlushUnlessHung()
		select {
		case <-time.After(heartbeatInterval):
		case <-finished:
			return
		}
	}
}
