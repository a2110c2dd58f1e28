package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// preferenceGrace is by how much another site must answer earlier than the preferred one.
	preferenceGrace = 50 * time.Millisecond
	// resetGrace applies after a connection was closed. A site that has crashed refuses at once, so one that
	// is only slow suggests that the client has travelled, which its RTT to that site then shows.
	resetGrace = 400 * time.Millisecond
	// Attempts that start within maxSimultaneousGap meet the same network.
	maxSimultaneousGap = 5 * time.Millisecond
	// While no node answers, the preferred site gets a new attempt after each retryInterval, because one that
	// began during an outage of the client's network may never finish. An idle client waits maxBackoff.
	retryInterval = 400 * time.Millisecond
	// maxFirstRetryCount bounds those attempts before the first connection, when a busy node is the likelier cause.
	maxFirstRetryCount = 4
	// They start once a handshake with the most distant site would have finished, and get past a load
	// balancer's choice of a node that hangs.
	maxHandshakeDuration, firstRetryInterval = 1280 * time.Millisecond, 150 * time.Millisecond
	// balancedAttemptCount is the usual preference.extraAttemptCount behind a load balancer.
	balancedAttemptCount = 3
	// handshakeRoundTrips allows for TLS 1.2.
	handshakeRoundTrips = 4
)

// retryBudget bounds the repeated attempts of the whole process.
var retryBudget = semaphore.NewWeighted(64)

// preference describes the site that a race leaves only if it has failed. A client cannot tell that from
// a failure of its own network, until another site answers while this one does not.
type preference struct {
	// site is empty for seeds.
	site string
	urls []string
	// rtt is 0 before the first connection.
	rtt time.Duration
	// grace is how long an attempt that is in progress may still take once another site has answered.
	grace time.Duration
	// extraAttemptCount is the number of attempts that a load balancer gets to choose a node that works.
	extraAttemptCount int
}

// preferredAttempts tracks a race's attempts at its preferred site. It is safe for concurrent use.
type preferredAttempts struct {
	last atomic.Pointer[preferredAttempt]
	// hasAnswered is set once the site has refused an attempt, which shows that the network works.
	hasAnswered atomic.Bool
}

type preferredAttempt struct {
	dialedAt time.Duration
	failed   chan struct{}
}

func (a *preferredAttempts) getIdleDuration() time.Duration {
	return readClock() - cmp.Or(a.last.Load(), &preferredAttempt{}).dialedAt
}

// retryPreferredSite runs beside runRace.
func (c *Client) retryPreferredSite(ctx context.Context, r *race) {
	interval := max(retryInterval+rand.N(retryInterval/4), (handshakeRoundTrips+1)*r.preference.rtt)
	if r.preference.rtt == 0 {
		interval = firstRetryInterval
		waitFor(ctx, maxHandshakeDuration, nil)
	}
	for count := 0; waitFor(ctx, max(interval/4, interval-r.preferred.getIdleDuration()), nil) && !r.preferred.hasAnswered.Load(); {
		idleDuration := r.preferred.getIdleDuration()
		isUrgent := !r.isYielding() && (count < maxFirstRetryCount || r.preference.rtt > 0 && c.isAwaitingConnection())
		if idleDuration < interval || !isUrgent && idleDuration < maxBackoff || !retryBudget.TryAcquire(1) {
			continue
		}
		count++
		go func() {
			defer retryBudget.Release(1)
			c.dialPreferredSite(ctx, r, max(probeTimeout, interval))
		}()
	}
}

func (c *Client) isAwaitingConnection() bool {
	c.mutex.Lock()
	defer c.unlock()
	return c.hasQueuedEdits() || c.waiterCount > 0 || c.connectionWaiterCount.Load() > 0
}

func (c *Client) dialPreferredSite(ctx context.Context, r *race, timeout time.Duration) {
	if conn, err := c.dialForRace(ctx, r, r.preference.urls[rand.N(len(r.preference.urls))], timeout); err == nil {
		c.finishAttempt(ctx, conn, nil)
	}
}

// waitForPreferredSite delays the adoption of conn until the preferred site has had the same chance to
// answer. If it answers, ctx ends.
func (c *Client) waitForPreferredSite(ctx context.Context, r *race, conn *connection) {
	p := r.preference
	if p == nil || p.rtt == 0 || p.site == conn.hello.Site {
		return
	}
	attemptCount := p.extraAttemptCount
	if lag := conn.handshakeDuration - r.preferred.getIdleDuration(); lag < -maxSimultaneousGap {
		attemptCount++
	} else {
		waitFor(ctx, lag+p.grace, r.preferred.last.Load().failed)
	}
	for range attemptCount {
		// The failover must not depend on how promptly a connection of Config.Dial obeys its deadline.
		timeout, finished := conn.handshakeDuration+preferenceGrace, make(chan struct{})
		go func() {
			defer close(finished)
			c.dialPreferredSite(ctx, r, timeout)
		}()
		waitFor(ctx, timeout, finished)
	}
}
