package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bivane/fabric/client/protocol"
)

const (
	// searchInterval is the longest time between two searches for the nearest site.
	searchInterval = 10 * time.Minute
	// rttTolerance is the change of an RTT, beyond its jitter, that shows a change of location.
	rttTolerance = 3 * time.Millisecond
	// A measurement that is off by less than maxRecheckedError continues for recheckSampleCount samples.
	maxRecheckedError  = 50 * time.Millisecond
	recheckSampleCount = 6
	// A busy node delays a search by one to two times maxBusyWait at most, because it may be everyone's seed.
	maxBusyWait = 5 * time.Second
)

// location is the result of a search: the nearest site, and what identifies the network that it holds for.
type location struct {
	site      string
	networkID uint32
	measurement
	searchedAt time.Time
	// expiresAt is when the next search is due.
	expiresAt time.Duration
}

// locator is the state with which a Client that has seeds finds its nearest site. Client.mutex guards it.
type locator struct {
	// siteMap is the last Hello.SiteMap, as of siteMapAt.
	siteMap   []byte
	siteMapAt time.Duration
	// home is nil until located is closed.
	home    *location
	located chan struct{}
	// incompleteCount counts the consecutive searches that may have missed the nearest site.
	incompleteCount int
}

// FindNearestURL returns the client URL of a node at the nearest site, for an HTTP or y-websocket client.
// config.URLs is required. It retries until ctx ends.
func FindNearestURL(ctx context.Context, config Config) (string, error) {
	if len(config.URLs) == 0 {
		return "", errors.New("FindNearestURL requires Config.URLs")
	}
	config.SiteHint = nil
	c, err := New(config)
	if err != nil {
		return "", err
	}
	defer c.Close()
	select {
	case <-c.located:
	case <-ctx.Done():
	}
	conn, err := c.waitForConnection(ctx)
	if err != nil {
		return "", err
	}
	return conn.baseURL, ctx.Err()
}

// HandleNetworkChange tells the Client that the machine has woken or has another network. The Client
// notices that by itself once it has something to send, so this only helps one that is receiving.
func (c *Client) HandleNetworkChange() {
	c.mutex.Lock()
	defer c.unlock()
	if conn := c.connection; conn != nil && !conn.silent {
		conn.sendPing()
		conn.timer.Reset(pingDelay)
		signalWithoutBlocking(conn.networkChanges)
	} else if c.race != nil {
		c.restartRace()
	}
}

// isAtDistantSeed reports whether the first search is likely to replace the current connection.
func (c *Client) isAtDistantSeed() bool {
	return c.seedURLs != nil && c.home == nil && c.connection.handshakeDuration > minDistantHandshake
}

// trackLocation searches for the nearest site whenever that is due, until conn is dropped.
func (c *Client) trackLocation(conn *connection) {
	for isChecked := conn.isMeasured; conn.ctx.Err() == nil; isChecked = false {
		if !isChecked {
			c.checkLocation(conn)
		}
		c.mutex.Lock()
		conn.isLocating = false
		delay := c.getAvoidanceDelay()
		if c.home != nil {
			delay = max(delay, c.home.expiresAt-readClock())
		}
		c.unlock()
		waitFor(conn.ctx, delay, conn.networkChanges)
	}
}

func (c *Client) checkLocation(conn *connection) {
	wasBusy := c.waitWhileBusy(conn)
	c.mutex.Lock()
	conn.isLocating = true
	home, isAvoiding := c.home, c.getAvoidanceDelay() > 0
	c.unlock()
	switch {
	case home == nil || home.hasChanged(conn):
		c.searchSites(conn, searchOptions{trustsHandshake: !wasBusy, isIncomplete: wasBusy})
	case readClock() >= home.expiresAt && !isAvoiding:
		c.renewProvisionalSites(conn)
		c.searchSites(conn, searchOptions{isRoutine: true, isIncomplete: wasBusy})
	}
}

// renewProvisionalSites replaces the site map and the sites of conn.hello with those of a second handshake.
func (c *Client) renewProvisionalSites(conn *connection) {
	if !conn.hello.GetHasProvisionalSites() {
		return
	}
	ctx, cancel := context.WithTimeout(conn.ctx, dialTimeout)
	defer cancel()
	probe, err := c.dialNode(ctx, conn.baseURL, "map=1")
	if err != nil {
		return
	}
	go probe.stream.Close()
	c.mutex.Lock()
	defer c.unlock()
	if probe.hello.Site == conn.hello.Site {
		conn.hello.Sites, conn.hello.HasProvisionalSites = probe.hello.Sites, probe.hello.HasProvisionalSites
	}
}

func (c *Client) waitWhileBusy(conn *connection) (wasBusy bool) {
	for deadline := readClock() + addJitter(maxBusyWait); ; wasBusy = true {
		c.mutex.Lock()
		delay := min(deadline, conn.busyUntil) - readClock()
		c.unlock()
		if delay <= 0 || !waitFor(conn.ctx, delay, nil) {
			return wasBusy
		}
	}
}

// hasChanged reports whether conn contradicts l. After a failover, the RTT to a neighbour may exceed
// that to l.site as far as the triangle inequality allows, so the clients of a failed site do not all search.
func (l *location) hasChanged(conn *connection) bool {
	var listed *protocol.Site
	if conn.hello.Site != l.site {
		index := slices.IndexFunc(conn.hello.Sites, func(site *protocol.Site) bool { return site.Name == l.site })
		if index < 0 {
			return true
		}
		listed = conn.hello.Sites[index]
	} else if conn.hello.GetNetworkId() != l.networkID {
		return true
	}
	distance := convertMilliseconds(listed.GetRttMs())
	minRTT, maxRTT := max(l.rtt, distance-l.rtt), l.rtt+distance
	computeExcess := func(result measurement) time.Duration {
		return max(minRTT-result.rtt, result.rtt-maxRTT) - rttTolerance - l.jitter - result.jitter
	}
	result, err := conn.measureRTT(conn.ctx, func(result measurement) bool {
		excess := computeExcess(result)
		return excess <= 0 || result.isReliable() && excess > maxRecheckedError || result.sampleCount == recheckSampleCount
	})
	return err == nil && computeExcess(result) > 0 && (conn.hello.Site == l.site || l.confirmChange(conn, listed))
}

// confirmChange measures site, which is l.site, itself. If it does not answer, conn is the result of a failover.
func (l *location) confirmChange(conn *connection, site *protocol.Site) bool {
	ctx, cancel := context.WithTimeout(conn.ctx, dialTimeout)
	defer cancel()
	probe, err := conn.client.dialProbe(ctx, convertSite(site, conn.baseURL))
	if err != nil {
		return false
	}
	context.AfterFunc(ctx, func() { probe.close(errProbeEnded) })
	return probe.hello.Site != l.site || l.hasChanged(probe)
}

// setHome records the result of a search. If a nearer site may have been missed, the next search
// comes as soon as a return after a failover would.
func (c *Client) setHome(home location, isIncomplete bool) {
	interval := addJitter(searchInterval / 2)
	if isIncomplete {
		interval = min(interval, drawProbeDelay(min(c.config.ReturnInterval, searchInterval)<<min(c.incompleteCount, 16)))
		c.incompleteCount++
	} else {
		c.incompleteCount = 0
	}
	if c.home == nil {
		close(c.located)
	}
	home.expiresAt, c.home = readClock()+interval, &home
}

func newLocation(conn *connection, result measurement) location {
	return location{site: conn.hello.Site, networkID: conn.hello.GetNetworkId(), measurement: result, searchedAt: time.Now()}
}

func convertMilliseconds(durationMs float64) time.Duration {
	return time.Duration(durationMs * float64(time.Millisecond))
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
