package testbed

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// These are the values of the first release's client libraries.
const (
	hedgeDelay                  = 200 * time.Millisecond
	dialTimeout, maxDialTimeout = 5 * time.Second, 20 * time.Second
	minBackoff, maxBackoff      = 100 * time.Millisecond, 3 * time.Second
	suspicionLifetime           = 2 * time.Second
)

// race dials nodes in order, and starts the next when one is slow. The first to answer replaces the
// client's connection. Unlike a real client, the model never returns to a nearer site by itself.
type race struct {
	*Client
	candidates []*world.Node
	isDialling []bool
	timeout    time.Duration
}

// startRace tries another failure domain than that of failed first, unless failed is nil.
func (c *Client) startRace(failed *world.Node) {
	r := &race{Client: c, candidates: slices.Clone(c.Nodes), isDialling: make([]bool, len(c.Nodes)), timeout: dialTimeout}
	c.race = r
	index := slices.IndexFunc(c.Nodes, func(node *world.Node) bool {
		return failed != nil && node.Self.FailureDomain != failed.Self.FailureDomain
	})
	if index >= 0 {
		r.dialCandidate(index)
	}
	r.continueRace(0, 0, hedgeDelay)
}

func (r *race) continueRace(roundIndex, candidateIndex int, delay time.Duration) {
	switch {
	case r.race != r:
	case candidateIndex == len(r.candidates):
		r.cluster.AfterFunc(r.cluster.DrawRetryDelay(nil, roundIndex), func() { r.continueRace(roundIndex+1, 0, hedgeDelay) })
	default:
		r.dialCandidate(candidateIndex)
		r.cluster.AfterFunc(delay, func() { r.continueRace(roundIndex, candidateIndex+1, min(delay*3/2, maxBackoff)) })
	}
}

func (r *race) dialCandidate(index int) {
	if r.isDialling[index] {
		return
	}
	c, startedAt, hasEnded := r.cluster, r.cluster.Now(), !r.candidates[index].IsRunning()
	isAbandoned := func() bool { return hasEnded || r.race != r }
	r.isDialling[index] = !hasEnded
	c.AfterFunc(r.timeout, func() {
		if !hasEnded {
			hasEnded, r.isDialling[index], r.timeout = true, false, min(2*r.timeout, maxDialTimeout)
		}
	})
	c.Dial(r.candidates[0], r.candidates[index], isAbandoned, func(connection Connection) {
		if isAbandoned() {
			return
		}
		if hasEnded, r.isDialling[index] = true, false; connection.IsOpen() {
			r.adoptConnection(connection, c.Now()-startedAt)
		}
	})
}

func (c *Client) adoptConnection(connection Connection, dialDuration time.Duration) {
	if c.attempt != nil {
		c.Options.SuspectedSite = c.attempt.Node.Self.Site
		c.cluster.AfterFunc(suspicionLifetime, func() { c.Options.SuspectedSite = "" })
	}
	c.Disconnect()
	s := connection.socket
	s.liveness = &liveness{World: c.cluster.World, socket: s, rtt: dialDuration / 2, onChange: func() {
		if c.race = nil; s.liveness.isSilent {
			c.startRace(connection.Node)
		}
	}}
	c.useConnection(connection)
}

// DrawRetryDelay returns how long a client waits after failure, which may be nil.
func (c *Cluster) DrawRetryDelay(failure *wire.Error, attemptCount int) time.Duration {
	minimum := max(time.Duration(failure.GetRetryAfterMs())*time.Millisecond, min(minBackoff<<min(attemptCount, 10), maxBackoff)/2)
	return c.DrawDuration(minimum, 2*minimum)
}
