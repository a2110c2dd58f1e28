package client

import "time"

// The sites that take over a crowded node's clients need seconds for them all, and cannot tell a typist from the others
// before they have paid for its reconnect. So the queue is at the clients, where an edit ends the wait.
const (
	// A Client that awaits no answer delays its reconnect by up to Pong.reconnect_spread_ms, and by proportionally less
	// within quietPeriod of an edit.
	quietPeriod = 10 * time.Second
	// A node is crowded if its spread exceeds maxUncrowdedSpread. Up to that, the pace of the standby's warnings suffices.
	maxUncrowdedSpread = 4 * time.Second
	// A crowded node's Client that awaits no answer hedges no dial for 1/hedgeHoldDivisor of the spread, which leaves the farther sites to typists.
	hedgeHoldDivisor = 8
	// For crowdSettlingPeriod to twice that, a Client that has had to leave its nearest site dials neither a standby nor
	// a site in between. Each would cost a handshake for all the crowd, and its return would then discard them.
	crowdSettlingPeriod = 45 * time.Second
)

func (c *connection) isCrowded() bool { return c.reconnectSpread > maxUncrowdedSpread }

// isIdle reports whether no edit or request waits for the connection.
func (c *connection) isIdle() bool {
	for _, session := range c.sessions {
		if len(session.queue.edits) > 0 {
			return false
		}
	}
	return c.awaitedCount == 0
}

// hasQueuedEdits requires c.mutex.
func (c *Client) hasQueuedEdits() bool {
	for session := range c.sessions {
		if len(session.queue.edits) > 0 {
			return true
		}
	}
	return false
}

// isFailingOverWithEdits reports whether the Client is a typist that has lost a crowded node, whose hedges must not wait for
// those of the quiet Clients in its process. A silence does not count, because a process that is short of CPU time finds many. It runs without c.mutex.
func (c *Client) isFailingOverWithEdits() bool {
	c.mutex.Lock()
	defer c.unlock()
	return c.connection == nil && readClock() < c.crowdSettledAt && c.hasQueuedEdits()
}

// drawReconnectDelay leaves the first eighth of the spread to the clients that were waiting at the failure, or have just had edits.
func (c *Client) drawReconnectDelay(failed *connection) time.Duration {
	quietFraction := float64(min(readClock()-c.editedAt, quietPeriod)) / float64(quietPeriod)
	return drawProbeDelay(time.Duration(quietFraction * float64(failed.reconnectSpread)))
}
