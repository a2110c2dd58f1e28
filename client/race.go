package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// hedgeDelay is how long an attempt runs before the next candidate joins it. Each further one
	// waits half as long again.
	hedgeDelay = 200 * time.Millisecond
	// dialTimeout doubles with each attempt that reaches it, up to maxDialTimeout.
	dialTimeout    = 5 * time.Second
	maxDialTimeout = 20 * time.Second
	probeTimeout   = 1500 * time.Millisecond
	// ownDialCount concurrent attempts are a Client's own budget, while the process has fewer than maxUncrowdedDialCount.
	ownDialCount, maxUncrowdedDialCount = 3, 256

	minBackoff = 100 * time.Millisecond
	maxBackoff = 3 * time.Second
)

// hedgeBudget bounds, for the whole process, the attempts beyond each Client's own budget. When thousands of Clients
// connect together, dials are slow because of the other dials, and more hedges would make them all time out.
var hedgeBudget = semaphore.NewWeighted(16)

// processDialCount counts the handshakes that the process has in progress.
var processDialCount atomic.Int32

// candidate is a set of equivalent nodes. Attempts go through urls in rotation, from nextIndex.
type candidate struct {
	urls      []string
	nextIndex int
	dialing   bool
	// retryAt ends the delay that an overloaded node has asked for.
	retryAt time.Duration
}

func (c *candidate) takeURL() string {
	c.nextIndex++
	return c.urls[(c.nextIndex-1)%len(c.urls)]
}

// racePlan describes a race, which dials candidates in order, and starts the next when one fails or is
// slow. The first node to send Hello becomes the Client's connection.
type racePlan struct {
	candidates []candidate
	// firstCount candidates start together, and at least one.
	firstCount int
	// headStart replaces hedgeDelay if it is longer.
	headStart time.Duration
	// preference is nil if any site will do.
	preference *preference
	// delay precedes the first attempt, unless urgent is signalled.
	delay  time.Duration
	urgent chan struct{}
	// hedgeHold is how long after delay only a failure starts a further attempt, unless something waits for the connection.
	hedgeHold time.Duration
	// probeInterval is set if the Client has a working connection. It separates the passes over the
	// candidates, which are then not hedged and must answer within probeTimeout.
	probeInterval time.Duration
	// cause is why the winner replaces the current connection, if there is one.
	cause error
}

// race is a racePlan in progress.
type race struct {
	racePlan
	query     string
	cancel    context.CancelFunc
	preferred preferredAttempts
	// isExpedited is set once something waits for the connection.
	isExpedited atomic.Bool

	// The goroutine of runRace owns the remaining fields.
	failures     chan failedAttempt
	dialingCount int
	timeout      time.Duration
	hedgesFrom   time.Duration
}

type failedAttempt struct {
	candidate *candidate
	err       error
}

// getBackoff returns a jittered exponential delay. attemptCount starts at 0.
func getBackoff(attemptCount int) time.Duration {
	return addJitter(min(minBackoff<<min(attemptCount, 10), maxBackoff) / 2)
}

// addJitter returns a delay from minimum to twice that.
func addJitter(minimum time.Duration) time.Duration { return minimum + rand.N(minimum+1) }

// drawProbeDelay spreads the clients that return to a site, and the moves that they cause, over interval.
func drawProbeDelay(interval time.Duration) time.Duration { return interval/8 + rand.N(interval*7/8+1) }

// waitFor returns true after delay or a signal, and false if ctx ends first.
func waitFor(ctx context.Context, delay time.Duration, signal <-chan struct{}) bool {
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-signal:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// signalWithoutBlocking does nothing if signal is full or nil.
func signalWithoutBlocking(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// startRace replaces the race in progress, if any.
func (c *Client) startRace(plan racePlan) {
	c.stopRace()
	if len(plan.candidates) == 0 {
		return
	}
	ctx, cancel := context.WithCancel(c.ctx)
	c.race = &race{
		racePlan: plan, query: c.buildQuery(false), cancel: cancel,
		failures: make(chan failedAttempt, len(plan.candidates)), timeout: dialTimeout,
	}
	go c.runRace(ctx, c.race)
}

// restartRace abandons the attempts and the backoff of the current race.
func (c *Client) restartRace() {
	plan := c.race.racePlan
	plan.delay = 0
	c.startRace(plan)
}

func (c *Client) stopRace() {
	if c.race != nil {
		c.race.cancel()
		c.race = nil
	}
}

func (c *Client) runRace(ctx context.Context, r *race) {
	candidates := slices.Clone(r.candidates)
	for round, delay := 0, r.delay; waitFor(ctx, delay, r.getUrgentSignal(round)); round++ {
		for c.mustDelayRace(r) && waitFor(ctx, hedgeDelay, nil) {
			continue
		}
		if round == 0 {
			c.consultStandby(ctx, r)
			r.hedgesFrom = readClock() + r.hedgeHold
		}
		if round == 0 && r.preference != nil {
			go c.retryPreferredSite(ctx, r)
		}
		nextHedgeDelay := max(hedgeDelay, r.headStart)
		for index := 0; index < len(candidates) && ctx.Err() == nil; index++ {
			for !c.startAttempt(ctx, r, &candidates[index]) && ctx.Err() == nil {
				r.waitForFailure(ctx, addJitter(nextHedgeDelay))
			}
			if (round > 0 || index+1 >= r.firstCount) && !r.waitToHedge(ctx, nextHedgeDelay) {
				nextHedgeDelay = min(nextHedgeDelay*3/2, maxBackoff)
			}
		}
		delay = max(getBackoff(round), drawProbeDelay(r.probeInterval))
	}
}

// mustDelayRace reports whether a new connection would restart a transfer or a search, or add work for a busy node.
func (c *Client) mustDelayRace(r *race) bool {
	c.mutex.Lock()
	defer c.unlock()
	return c.isTransferring() || r.probeInterval > 0 && c.connection != nil && (c.connection.wasRecentlyBusy() || c.connection.isLocating)
}

// getUrgentSignal returns nil after the first round, so that typing does not shorten a backoff.
func (r *race) getUrgentSignal(round int) <-chan struct{} {
	if round > 0 {
		return nil
	}
	return r.urgent
}

// isYielding reports whether the race is that of a crowd's Client, and nothing waits for it yet.
func (r *race) isYielding() bool { return r.hedgeHold > 0 && !r.isExpedited.Load() }

// waitToHedge is waitForFailure that repeats timeout during hedgeHold.
func (r *race) waitToHedge(ctx context.Context, timeout time.Duration) (hasFailure bool) {
	for !r.waitForFailure(ctx, timeout) {
		if readClock() >= r.hedgesFrom || !r.isYielding() || ctx.Err() != nil {
			return false
		}
	}
	return true
}

// waitForFailure reports whether an attempt failed within timeout.
func (r *race) waitForFailure(ctx context.Context, timeout time.Duration) bool {
	select {
	case failure := <-r.failures:
		failure.candidate.dialing, failure.candidate.retryAt = false, readClock()+getOverloadDelay(failure.err)
		r.dialingCount--
		if errors.Is(failure.err, context.DeadlineExceeded) {
			r.timeout = min(2*r.timeout, maxDialTimeout)
		}
		return true
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return false
}

// startAttempt dials next, unless it is being dialled. It returns false if it may not hedge.
func (c *Client) startAttempt(ctx context.Context, r *race, next *candidate) bool {
	if next.dialing || len(next.urls) == 0 || readClock() < next.retryAt {
		return true
	}
	isProcessCrowded := processDialCount.Load() >= maxUncrowdedDialCount
	usesSharedBudget := r.dialingCount >= max(ownDialCount, r.firstCount) || r.dialingCount > 0 && isProcessCrowded && !c.isFailingOverWithEdits()
	if r.dialingCount > 0 && r.probeInterval > 0 || usesSharedBudget && !hedgeBudget.TryAcquire(1) {
		return false
	}
	baseURL, timeout := next.takeURL(), r.timeout
	if r.probeInterval > 0 {
		timeout = probeTimeout
	}
	next.dialing = true
	r.dialingCount++
	go func() {
		conn, err := c.dialForRace(ctx, r, baseURL, timeout)
		if usesSharedBudget {
			hedgeBudget.Release(1)
		}
		if err == nil {
			c.waitForPreferredSite(ctx, r, conn)
		}
		if !c.finishAttempt(ctx, conn, err) {
			r.failures <- failedAttempt{next, err}
		}
	}()
	return true
}

func (c *Client) dialForRace(ctx context.Context, r *race, baseURL string, timeout time.Duration) (*connection, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if r.probeInterval > 0 {
		return c.dialNearerNode(ctx, baseURL, r.query)
	}
	if r.preference == nil || !slices.Contains(r.preference.urls, baseURL) {
		return c.dialNode(ctx, baseURL, r.query)
	}
	attempt := &preferredAttempt{readClock(), make(chan struct{})}
	r.preferred.last.Store(attempt)
	conn, err := c.dialNode(ctx, baseURL, r.query)
	if err != nil {
		r.preferred.hasAnswered.CompareAndSwap(false, GetErrorCode(err) != "")
		close(attempt.failed)
	}
	return conn, err
}

func (c *Client) finishAttempt(ctx context.Context, conn *connection, err error) (isAdopted bool) {
	c.mutex.Lock()
	defer c.unlock()
	switch ended := ctx.Err() != nil; {
	case conn != nil && (ended || c.isTransferring()):
		go conn.stream.Close()
	case ended:
	case conn != nil:
		c.adoptConnection(conn, c.race.cause)
		return true
	default:
		c.lastDialError = err
		if c.config.OnDialError != nil {
			c.queueCallback(func() { c.config.OnDialError(err) })
		}
	}
	return false
}
