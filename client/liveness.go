package client

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/client/protocol"
)

// A node is silent after pingDelay + RTT + pongTimeout without a byte. The node answers pings itself,
// so the latency of an owner plays no part. Both times grow with the connection's queueing delay, so
// that overload causes neither more pings nor reconnects.
const (
	pingDelay      = 100 * time.Millisecond
	pongTimeout    = 200 * time.Millisecond
	remeasureDelay = time.Second
	// queueingHalfLife is how fast a queueing delay is forgotten.
	queueingHalfLife = 2 * time.Second

	defaultKeepaliveInterval = 10 * time.Second
)

// clockStart is the Unix epoch, so that readClock is also positive on the earlier clock of testing/synctest.
var clockStart = time.Now().Add(time.Until(time.Unix(0, 0)))

// readClock returns a monotonic time.
func readClock() time.Duration { return time.Since(clockStart) }

// liveness detects a node that has stopped answering. Client.mutex guards all but readingSince.
type liveness struct {
	// readingSince is when the reader started to wait for bytes. It is math.MaxInt64 while the reader
	// is busy, so neither a slow callback nor a large message counts as silence.
	readingSince atomic.Int64
	timer        *time.Timer
	rtt          time.Duration
	// queueingDelay is the highest recent excess of a round trip over rtt, as of queueingAt.
	queueingDelay, queueingAt time.Duration
	// awaitedCount counts the Opens, Appends and Requests without an answer.
	awaitedCount int
	awaitedSince time.Duration
	pingNonce    uint32
	pingedAt     time.Duration
	// silent is set while the Client looks for a replacement.
	silent bool
	// nodeKeepaliveInterval is that of the last answer to a ping.
	nodeKeepaliveInterval time.Duration
}

// silenceRecorder reads from a connection's stream and maintains readingSince.
type silenceRecorder connection

func (r *silenceRecorder) Read(buffer []byte) (int, error) {
	r.readingSince.Store(int64(readClock()))
	defer r.readingSince.Store(math.MaxInt64)
	return r.stream.Read(buffer)
}

func (c *connection) addAwaited(delta int) {
	previousCount := c.awaitedCount
	c.awaitedCount += delta
	if previousCount == 0 && delta > 0 {
		c.awaitedSince = readClock()
		c.timer.Reset(pingDelay)
	}
}

// remeasureRTT corrects the first sample, which has any queueing delay of the crowd that connected with it.
func (c *connection) remeasureRTT() {
	c.client.mutex.Lock()
	defer c.client.unlockAndDispatch()
	if c.client.connection == c && c.hasReceivedSincePing() && !c.isBusy() {
		c.sendPing()
	}
}

func (c *connection) hasReceivedSincePing() bool {
	return c.pingedAt <= time.Duration(c.readingSince.Load())
}

// handleInput runs after each received frame.
func (c *connection) handleInput() {
	if c.silent {
		c.silent = false
		c.timer.Reset(pingDelay)
		c.client.seekNearerSite()
	}
	c.sendHeldRequests()
	if c.awaitedCount == 0 {
		c.timer.Reset(c.getKeepaliveInterval()) // Cheaper than a wake-up after each edit.
	}
}

func (c *connection) checkLiveness() {
	c.client.mutex.Lock()
	defer c.client.unlockAndDispatch()
	if c.client.connection != c {
		return
	}
	if c.silent {
		// The silence may end in the middle of a large frame, long before handleInput runs.
		c.timer.Reset(time.Second)
		if c.hasReceivedSincePing() {
			c.handleInput()
		}
		return
	}
	if c.isBusy() {
		c.timer.Reset(c.busyUntil - readClock())
		return
	}
	c.resumeAfterBusy()
	now := readClock()
	silentSince := min(now, time.Duration(c.readingSince.Load()))
	pinged := c.pingNonce != 0 && c.pingedAt > silentSince
	deadline := silentSince + c.getKeepaliveInterval()
	if pinged {
		deadline = c.pingedAt + c.rtt + max(c.getPongTimeout(), 3*c.getQueueingDelay(now))
	} else if c.awaitedCount > 0 {
		deadline = max(silentSince, c.awaitedSince) + max(c.getPingDelay(), 3*c.getQueueingDelay(now))
	}
	switch {
	case now < deadline:
		c.timer.Reset(deadline - now)
	case pinged:
		c.silent = true
		c.timer.Reset(time.Second)
		c.client.handleSilence(c)
	default:
		c.sendPing()
		c.timer.Reset(c.rtt + pingDelay)
	}
}

func (c *connection) getKeepaliveInterval() time.Duration {
	if c.wasRecentlyBusy() {
		return max(c.client.config.KeepaliveInterval, busyKeepaliveInterval)
	}
	return cmp.Or(c.client.config.KeepaliveInterval, c.nodeKeepaliveInterval, defaultKeepaliveInterval)
}

func (c *connection) getPingDelay() time.Duration {
	if c.wasRecentlyBusy() {
		return busyPingDelay
	}
	return pingDelay
}

func (c *connection) getPongTimeout() time.Duration {
	if c.isTransferring() {
		return stallTimeout
	}
	return pongTimeout
}

func (c *connection) sendPing() {
	c.pingNonce, c.pingedAt = max((c.pingNonce+1)&^timedNonceBit, 1), readClock()
	c.sendMessage(&protocol.ClientMessage{Body: &protocol.ClientMessage_Ping{Ping: &protocol.Ping{Nonce: c.pingNonce}}})
}

// handlePong updates the RTT, which falls at once and rises slowly, and the queueing delay.
func (c *connection) handlePong(pong *protocol.Pong) {
	if pong.Nonce&timedNonceBit != 0 {
		c.recordTimedPong(pong.Nonce)
	}
	if pong.Nonce == 0 {
		c.recordProgress() // The node is still reading what the client has sent.
	} else {
		c.nodeKeepaliveInterval = time.Duration(pong.KeepaliveMs) * time.Millisecond
	}
	if now := readClock(); pong.Nonce == c.pingNonce {
		sample := now - c.pingedAt
		c.queueingDelay, c.queueingAt = max(c.getQueueingDelay(now), (sample-c.rtt).Abs()), now
		c.rtt = min(sample, c.rtt+(sample-c.rtt)/8)
	}
}

func (c *connection) getQueueingDelay(now time.Duration) time.Duration {
	return c.queueingDelay >> ((now - c.queueingAt) / queueingHalfLife)
}
