package client

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/client/protocol"
)

// A node is silent after firstPingDelay + pongTimeout and two RTTs without a byte. The node answers pings
// itself, so the latency of an owner plays no part. The times grow with the connection's queueing delay, so
// that overload causes neither more pings nor reconnects. Silence only starts a search: the Client leaves
// when another site has answered, and this one still has not.
const (
	firstPingDelay = 40 * time.Millisecond
	// pingDelay follows an answered ping.
	pingDelay = 100 * time.Millisecond
	// An unanswered ping is repeated, because a further packet lets TCP repair a loss in one RTT and not in 200 ms.
	pingRepeatDelay = 25 * time.Millisecond
	// With firstPingDelay and two short RTTs, pongTimeout covers the 220 ms for which a healthy node may stall.
	pongTimeout     = 160 * time.Millisecond
	idlePongTimeout = 400 * time.Millisecond
	remeasureDelay  = time.Second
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
	awaitedCount            int
	awaitedSince            time.Duration
	pingNonce, sampledNonce uint32
	pingedAt                time.Duration
	isPingRepeated          bool
	// isPingAwaited is set if the last ping stands for data that another socket has sent to the node.
	isPingAwaited bool
	// silent is set while the Client looks for a replacement.
	silent bool
	// nodeKeepaliveInterval and reconnectSpread are those of the last answer to a ping.
	nodeKeepaliveInterval, reconnectSpread time.Duration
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
		c.timer.Reset(c.getPingDelay())
	}
}

// recordAnswer bounds the RTT, which no ping corrects on a connection that gets its answers in time.
func (c *connection) recordAnswer() {
	c.rtt = min(c.rtt, readClock()-c.awaitedSince)
	c.addAwaited(-1)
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
		timeout := max(c.getPongTimeout(), 3*c.getQueueingDelay(now))
		if !c.isPingRepeated {
			timeout /= 2
		}
		deadline = c.pingedAt + c.rtt + timeout
	} else if c.awaitedCount > 0 {
		deadline = max(silentSince, c.awaitedSince) + max(c.getPingDelay(), 3*c.getQueueingDelay(now))
	}
	switch {
	case now < deadline:
		c.timer.Reset(deadline - now)
	case pinged && !c.isPingRepeated:
		c.isPingRepeated = true
		c.writePing()
		c.client.reportToStandby(now - c.getWaitStart(silentSince))
		// If this timer was late, the client's own process is slow, and may not have read the answer yet.
		c.queueingDelay, c.queueingAt = max(c.getQueueingDelay(now), min(4*(now-deadline), pingDelay)), now
		c.timer.Reset(pingRepeatDelay)
	case pinged:
		c.writePing()
		c.silent = true
		c.timer.Reset(time.Second)
		c.client.handleSilence(c)
	default:
		c.sendPing()
		c.timer.Reset(c.rtt + pingRepeatDelay)
	}
}

// getWaitStart returns since when a node that has an unanswered ping has owed an answer.
func (c *connection) getWaitStart(silentSince time.Duration) time.Duration {
	if c.awaitedCount == 0 {
		return c.pingedAt + c.rtt
	}
	return max(silentSince, min(c.awaitedSince, c.pingedAt)+c.rtt)
}

func (c *connection) getKeepaliveInterval() time.Duration {
	if c.wasRecentlyBusy() {
		return max(c.client.config.KeepaliveInterval, busyKeepaliveInterval)
	}
	return cmp.Or(c.client.config.KeepaliveInterval, c.nodeKeepaliveInterval, defaultKeepaliveInterval)
}

func (c *connection) getPingDelay() time.Duration {
	if c.delaysPings() {
		return busyPingDelay
	}
	if c.pingedAt < c.awaitedSince {
		return min(c.rtt+firstPingDelay, pingDelay)
	}
	return pingDelay
}

func (c *connection) getPongTimeout() time.Duration {
	if c.isTransferring() {
		return stallTimeout
	}
	if c.awaitedCount == 0 && !c.isPingAwaited {
		return idlePongTimeout
	}
	return pongTimeout
}

func (c *connection) sendPing() {
	c.pingNonce, c.pingedAt = max((c.pingNonce+1)&^timedNonceBit, 1), readClock()
	c.isPingRepeated, c.isPingAwaited = false, false
	c.writePing()
}

func (c *connection) writePing() {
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
		c.reconnectSpread = time.Duration(pong.GetReconnectSpreadMs()) * time.Millisecond
	}
	if now := readClock(); pong.Nonce == c.pingNonce && c.sampledNonce != c.pingNonce {
		c.sampledNonce = c.pingNonce
		sample := now - c.pingedAt
		// A sample below rtt shows a queue at the time of the previous one, which may be long ago.
		c.queueingDelay, c.queueingAt = max(c.queueingDelay, c.rtt-sample), max(c.queueingAt, c.adoptedAt)
		c.queueingDelay, c.queueingAt = max(c.getQueueingDelay(now), sample-c.rtt), now
		c.rtt = min(sample, c.rtt+(sample-c.rtt)/8)
	}
}

func (c *connection) getQueueingDelay(now time.Duration) time.Duration {
	return time.Duration(float64(c.queueingDelay) / math.Exp2(float64(now-c.queueingAt)/float64(queueingHalfLife)))
}
