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
		next, result, err := c.measureSite(current.ctx, sites[index])
		if err != nil {
			continue
		}
		c.mutex.Lock()
		isNear := result.rtt <= current.rtt+maxAlternativeExcess
		c.unlock()
		if next.isMeasured = true; isNear {
			c.replaceConnection(current, next, func() {})
			return
		}
		next.stream.Close()
	}
}

func (c *Client) measureSite(ctx context.Context, site Site) (*connection, measurement, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := c.dialSite(ctx, site)
	if err != nil {
		return nil, measurement{}, err
	}
	result, err := conn.measureProbe(ctx)
	return conn, result, err
}

// getAvoidanceDelay returns the time until the Client may return to every site that has sent it away.
func (c *Client) getAvoidanceDelay() (delay time.Duration) {
	for _, until := range c.avoidedUntil {
		delay = max(delay, until-readClock())
	}
	return delay
}
