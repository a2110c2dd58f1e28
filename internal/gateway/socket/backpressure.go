package socket

import (
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/bivane/fabric/internal/gateway/upload"
)

const (
	// maxUnfinishedBytes bounds one connection's operations in progress. Each also counts
	// operationBytes, which allows 65,536 small ones.
	maxUnfinishedBytes = 32 << 20
	operationBytes     = 512

	// bytesPerMessage is how many bytes count as one more message for the rate limit.
	bytesPerMessage = 4 << 10
	// sessionsPerRate is how many sessions add Limits.MessagesPerSecond to the rate once.
	sessionsPerRate = 50
	// chargeInterval is the cost that accumulates before the rate limiter reads the clock.
	chargeInterval = 32

	heartbeatInterval = 100 * time.Millisecond
)

// Acquire waits until the connection may start an operation that holds size bytes. It fails only
// if the connection closes.
func (c *Conn) Acquire(size int) error {
	own, shared := getWeights(size)
	if err := c.acquireWeight(c.unfinished, own); err != nil || shared == 0 {
		return err
	}
	return c.acquireWeight(c.hub.unfinished, shared)
}

// Release ends an operation for which Acquire(size) succeeded. It is required after Close too.
func (c *Conn) Release(size int) {
	own, shared := getWeights(size)
	c.unfinished.Release(own)
	if shared > 0 {
		c.hub.unfinished.Release(shared)
	}
}

// getWeights returns what an operation takes from its connection and from the node. Small ones take
// nothing from the node, so typing never waits for another client's uploads.
func getWeights(size int) (own, shared int64) {
	own = int64(min(size+operationBytes, maxUnfinishedBytes))
	if size > upload.ChunkBytes {
		shared = own
	}
	return own, shared
}

func (c *Conn) acquireWeight(available *semaphore.Weighted, weight int64) (err error) {
	if !available.TryAcquire(weight) {
		c.waitWithHeartbeat(func() { err = available.Acquire(c.ctx, weight) })
	}
	return err
}

// IsCongested reports whether Options.OnDrain is still to come.
func (c *Conn) IsCongested() bool { return c.getDrainSignal() != nil }

// WaitForDrain returns when the connection is not congested, or is closed.
func (c *Conn) WaitForDrain() {
	if drained := c.getDrainSignal(); drained != nil {
		c.waitWithHeartbeat(func() {
			select {
			case <-drained:
			case <-c.ctx.Done():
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
	defer c.extendReadDeadline()
	if c.options.Heartbeat != nil {
		finished := make(chan struct{})
		defer close(finished)
		defer time.AfterFunc(heartbeatInterval, func() { c.sendHeartbeats(finished) }).Stop()
	}
	wait()
}

func (c *Conn) sendHeartbeats(finished <-chan struct{}) {
	for {
		c.Send(c.options.Heartbeat)
		c.FlushUnlessBlocked()
		select {
		case <-time.After(heartbeatInterval):
		case <-finished:
			return
		}
	}
}
