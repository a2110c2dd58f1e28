package client

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// The clients that a busy site sends away spread over its first neighbours, if those are not much farther.
const (
	maxAlternativeSites  = 3
	maxAlternativeExcess = 30 * time.Millisecond
)

// avoidSite moves to a site near that of conn, and delays the return by conn.avoidDuration.
func (c *Client) avoidSite(conn *connection) {
	now := readClock()
	maps.DeleteFunc(c.avoidedUntil, func(_ string, until time.Duration) bool { return until <= now })
	if c.avoidedUntil == nil {
		c.avoidedUntil = map[string]time.Duration{}
	}
	c.avoidedUntil[conn.hello.Site] = now + conn.avoidDuration
	sites := slices.DeleteFunc(slices.Clone(c.sites[:min(len(c.sites), maxCandidateSites)]), func(site Site) bool {
		return c.avoidedUntil[site.Name] > 0 || slices.Contains(site.URLs, conn.baseURL)
	})
	go c.moveToAlternative(conn, sites[:min(len(sites), maxAlternativeSites)])
}

func (c *Client) moveToAlternative(current *connection, sites []Site) {
	for _, index := range rand.Perm(len(sites)) {
		if next := c.dialAlternative(current, sites[index]); next != nil {
			c.replaceConnection(current, next, func() {})
			return
		}
	}
}

// dialAlternative returns nil unless site works and is near enough.
func (c *Client) dialAlternative(current *connection, site Site) *connection {
	ctx, cancel := context.WithTimeout(current.ctx, probeTimeout)
	defer cancel()
	conn, err := c.dialProbe(ctx, site)
	if err != nil {
		return nil
	}
	result, err := conn.measureRTT(ctx, measurement.isReliable)
	c.mutex.Lock()
	defer c.unlock()
	if err != nil || result.rtt > current.rtt+maxAlternativeExcess {
		conn.close(errProbeEnded)
		return nil
	}
	return conn
}

// getAvoidanceDelay returns the time until the Client may return to every site that has sent it away.
func (c *Client) getAvoidanceDelay() (delay time.Duration) {
	for _, until := range c.avoidedUntil {
		delay = max(delay, until-readClock())
	}
	return delay
}
