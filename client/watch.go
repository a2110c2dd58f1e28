package client

import (
	"context"
	"time"

	"github.com/bivane/fabric/client/internal/standby"
	"github.com/bivane/fabric/client/protocol"
)

// minCheckInterval lets a typist cause one ping for every other keystroke at most.
const minCheckInterval = 200 * time.Millisecond

// CheckNode pings the node, unless it has just answered. Call it after sending to the URL of WatchNode
// something that has no answer, so that the Client notices a failure as soon as it does for its own edits.
// While the Client has no node, call it instead of sending, which ends any delay of the reconnect.
func (c *Client) CheckNode() {
	c.mutex.Lock()
	defer c.unlock()
	conn := c.connection
	if c.editedAt = readClock(); conn == nil {
		c.expediteReconnect()
	} else if describePrimary(conn) == standby.Answering && !conn.delaysPings() && readClock()-conn.pingedAt >= minCheckInterval {
		conn.sendPing()
		conn.isPingAwaited = true
		conn.timer.Reset(conn.rtt + pingRepeatDelay)
	}
}

// ReportEdit says that an edit has arrived from the URL of WatchNode. When a crowded node fails, the clients with recent edits reconnect first.
func (c *Client) ReportEdit() {
	c.mutex.Lock()
	defer c.unlock()
	c.editedAt = readClock()
}

// ReportRefusal makes the Client leave the node at baseURL, if it still uses that. Call it when a connection to the
// URL of WatchNode fails in its handshake, because a node that is full keeps the connections that it has.
func (c *Client) ReportRefusal(baseURL string) {
	c.mutex.Lock()
	defer c.unlock()
	if conn := c.connection; conn != nil && conn.baseURL == baseURL {
		c.avoidNode(conn, protocol.NewError(protocol.CodeOverloaded, "the node at %s has refused another connection", baseURL))
	}
}

// ReportIsolation makes the Client leave the site of baseURL, if it still uses that node. Call it when a connection to the URL of
// WatchNode ends with "site_isolated", because a site that is cut off from only some others still answers pings.
func (c *Client) ReportIsolation(baseURL string) {
	c.mutex.Lock()
	defer c.unlock()
	if conn := c.connection; conn != nil && conn.baseURL == baseURL {
		c.failConnection(conn, protocol.NewError(protocol.CodeSiteIsolated, "the node at %s has closed another connection for that reason", baseURL))
	}
}

// WatchNode returns the client URL of the node that the Client uses, and a context that ends when the Client
// leaves that node or ctx ends. A y-websocket or HTTP client that then connects again shares the Client's choice of
// site and its failover. A Client with seeds first finds its nearest site, unless the seed is near.
func (c *Client) WatchNode(ctx context.Context) (baseURL string, connected context.Context, err error) {
	for {
		conn, err := c.waitForConnection(ctx)
		if err != nil {
			return "", nil, err
		}
		if connected = c.addNodeWatcher(ctx, conn); connected != nil {
			return conn.baseURL, connected, nil
		}
		waitFor(ctx, requestPollInterval, conn.ctx.Done())
		if ctx.Err() != nil {
			return "", nil, ctx.Err()
		}
	}
}

// addNodeWatcher returns nil if conn has ended, or is likely to be replaced soon.
func (c *Client) addNodeWatcher(ctx context.Context, conn *connection) context.Context {
	c.mutex.Lock()
	defer c.unlock()
	if c.connection != conn || c.isAtDistantSeed() {
		return nil
	}
	c.nodeWatcherCount++
	c.startStandby()
	connected, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(conn.ctx, cancel)
	context.AfterFunc(connected, func() {
		stop()
		c.mutex.Lock()
		defer c.unlock()
		c.nodeWatcherCount--
	})
	return connected
}
