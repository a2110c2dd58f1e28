// Package client is the Go library for the Bivane fabric.
//
// A Client keeps one WebSocket connection to the nearest site that works, and carries any number of
// Sessions on it. When a node fails the Client moves to another, resends unacknowledged edits, which
// are applied once, and resumes each subscription without a gap. The application sees only a delay.
//
// Every method is safe for concurrent use. The callbacks of one Client run one at a time and in
// order, never inside a method call. A callback may call any method, Append and Read included, but the
// callbacks of all sessions wait until it returns.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Config configures a Client. Exactly one of URLs and Sites is required.
type Config struct {
	// URLs are client URLs of any nodes. The Client starts at the first to answer, and moves to the
	// site with the least RTT. It looks for that site again when its network changes.
	URLs []string
	// SiteHint, from an earlier Client with the same URLs, saves the search while the network is the same.
	SiteHint []byte
	// Sites lists the sites to use, nearest first. The Client keeps the slice and does not modify it.
	Sites []Site
	// DocumentID names the Client's main document. In each site it prefers the node that routes that
	// document, which saves a hop. The default is the document of an editor's session, at the cost of one
	// reconnect. A crowd of viewers leaves it empty, and so spreads over the nodes.
	DocumentID string
	// Token returns a JWT for a document. It is called for each request, and for a session whenever
	// its token is about to expire or was refused. A session retries after an error.
	Token func(ctx context.Context, documentID string) (string, error)
	// Dial opens TCP connections. The default is net.Dialer.DialContext.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// TLSConfig is used for https URLs. Nil means the defaults of crypto/tls.
	TLSConfig *tls.Config
	// KeepaliveInterval is the silence after which a connection that awaits no answer is checked. It
	// bounds how long a viewer stays with a silent node. By default the node chooses 1.4 or 10 s, by its load.
	KeepaliveInterval time.Duration
	// ReturnInterval is the longest time between two attempts to return to a nearer site. The default is 30 s.
	ReturnInterval time.Duration
	// DisableStandby saves the second connection that a Client with a visible session keeps to another failure
	// domain. A listener then needs about 2 s instead of 0.3 s to leave a silent node.
	DisableStandby bool

	// OnConnect reports each new connection.
	OnConnect func(site, node string)
	// OnDisconnect reports why a connection ended.
	OnDisconnect func(error)
	// OnDialError reports each failed attempt to connect. The Client keeps trying.
	OnDialError func(error)
}

// Client is a connection to the fabric that survives the failure of nodes and sites.
type Client struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc

	// mutex guards the Client and all of its connections and Sessions.
	mutex sync.Mutex
	// sites is in order of preference.
	sites []Site
	// seedURLs is nil unless sites is discovered.
	seedURLs   []string
	connection *connection
	// connected is closed while connection is not nil.
	connected chan struct{}
	sessions  map[*Session]struct{}
	// mainSession is the editor whose document is the default of Config.DocumentID, or nil.
	mainSession           *Session
	connectionWaiterCount atomic.Int32
	// standby is nil unless the Client keeps, or is about to dial, a standby connection.
	standby *standbyKeeper
	// nodeWatcherCount counts the results of WatchNode that have not ended.
	nodeWatcherCount int
	failover
	locator
	callbackQueue
}

// New returns a Client, which connects in the background.
func New(config Config) (*Client, error) {
	if (len(config.URLs) == 0) == (len(config.Sites) == 0) {
		return nil, errors.New("exactly one of Config.URLs and Config.Sites is required")
	}
	for _, seedURL := range config.URLs {
		if _, err := parseBaseURL(seedURL); err != nil {
			return nil, err
		}
	}
	for _, site := range config.Sites {
		if len(site.URLs) == 0 {
			return nil, fmt.Errorf("site %q has no URLs", site.Name)
		}
	}
	config.ReturnInterval = cmp.Or(config.ReturnInterval, 30*time.Second)
	if config.KeepaliveInterval < 0 || config.ReturnInterval < 0 {
		return nil, errors.New("neither Config.KeepaliveInterval nor Config.ReturnInterval may be negative")
	}
	c := &Client{
		config: config, sites: config.Sites, seedURLs: config.URLs, connected: make(chan struct{}), sessions: map[*Session]struct{}{},
	}
	c.backlogChanged.L, c.blocked = &c.mutex, make(chan struct{})
	if err := c.initializeLocator(); err != nil {
		return nil, err
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.mutex.Lock()
	defer c.unlock()
	c.startFirstRace()
	return c, nil
}

// SetSites replaces the list of sites, nearest first, and reconnects. With an empty list the Client
// stays offline, and edits are queued until the next call.
func (c *Client) SetSites(sites []Site) {
	c.mutex.Lock()
	defer c.unlock()
	c.stopRace()
	c.dropConnection(errSitesReplaced)
	c.stopStandby()
	c.sites, c.seedURLs, c.failover = sites, nil, failover{}
	c.startFirstRace()
}

// WaitConnected returns nil once the Client has a connection.
func (c *Client) WaitConnected(ctx context.Context) error {
	_, err := c.waitForConnection(ctx)
	return err
}

func (c *Client) waitForConnection(ctx context.Context) (*connection, error) {
	c.connectionWaiterCount.Add(1)
	defer c.connectionWaiterCount.Add(-1)
	for {
		c.mutex.Lock()
		current := c.connection
		connected := c.connected
		lastError := c.lastDialError
		c.mutex.Unlock()
		switch {
		case current != nil:
			return current, nil
		case ctx.Err() != nil:
			return nil, joinLastError(ctx, lastError)
		}
		select {
		case <-connected:
		case <-ctx.Done():
		case <-c.ctx.Done():
			return nil, ErrClosed
		}
	}
}

// joinLastError returns the error of ctx, which has ended, with the failure that was being retried.
func joinLastError(ctx context.Context, lastError error) error {
	if lastError == nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w; the last attempt failed: %w", ctx.Err(), lastError)
}

// Close closes the connection and every Session. Unacknowledged edits may or may not be applied;
// Session.Flush waits for them.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.unlock()
	c.cancel()
	c.dropConnection(ErrClosed)
	c.stopStandby()
	for session := range c.sessions {
		session.endSession(ErrClosed)
	}
}
