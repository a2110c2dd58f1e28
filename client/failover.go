package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/bivane/fabric/client/protocol"
)

const (
	// maxCandidateSites bounds the sites that one race dials.
	maxCandidateSites = 16
	// stableLifetime is the age from which the failure of a connection adds no backoff.
	stableLifetime = 2 * time.Second
	// maxUnstableCount connections in a row may fail younger than that before the backoff starts.
	maxUnstableCount = 3
	// Config.ReturnInterval doubles with each return that ends in a quick failure, this many times at most.
	maxReturnDoublings = 3
	// suspicionLifetime is how long an Open names the site that the Client left.
	suspicionLifetime = 2 * time.Second
)

// Causes of a disconnect.
var (
	errSilent        = errors.New("the node did not answer a ping")
	errNearerSite    = errors.New("a nearer site or node is available")
	errSitesReplaced = errors.New("the list of sites was replaced")
)

// failover is the state that decides which node a Client uses. Its methods require Client.mutex.
type failover struct {
	race          *race
	lastDialError error
	// editedAt is when the Client last had an edit, an ack or a broadcast.
	editedAt time.Duration
	// crowdSettledAt ends the time after the failure of a crowded node in which the Client dials only what it needs.
	crowdSettledAt time.Duration
	// hasFailed is set once a connection has failed.
	hasFailed bool
	// hasLastFailed says that the last connection has failed. It is false after a return to a nearer site.
	hasLastFailed bool
	// unstableCount counts consecutive connections that failed within stableLifetime.
	unstableCount  int
	suspectedSite  string
	suspectedUntil time.Duration
	// avoidedUntil holds the sites that have sent the Client away.
	avoidedUntil map[string]time.Duration
}

// startFirstRace gives the nearest site a head start. Seeds have no order, so they start together.
func (c *Client) startFirstRace() {
	first := racePlan{candidates: c.listCandidates(c.sites, nil)}
	switch {
	case c.home != nil && c.seedURLs != nil:
		first.headStart, first.preference = (handshakeRoundTrips+1)*c.home.rtt, &preference{urls: c.sites[0].URLs}
	case len(c.seedURLs) > 0:
		first.firstCount, first.preference = len(c.seedURLs), &preference{urls: c.seedURLs}
	case len(c.sites) == 1 && len(c.sites[0].URLs) > 0:
		first.preference = &preference{urls: c.sites[0].URLs}
	}
	c.startRace(first)
}

func (c *Client) newCandidate(site Site) candidate {
	if index := c.findDocumentNode(site); index >= 0 {
		return candidate{urls: site.URLs, nextIndex: index}
	}
	return candidate{urls: site.URLs, nextIndex: rand.N(max(1, len(site.URLs)))}
}

// orderSites returns the sites in the order to try after failed has failed. If its whole failure
// domain may be unusable without refusing connections, a site in another one comes first.
func (c *Client) orderSites(failed *connection, cause error) []Site {
	index, isolated := c.findSite(failed), GetErrorCode(cause) == protocol.CodeSiteIsolated
	if index < 0 {
		return c.sites
	}
	sites, otherIndex := slices.Clone(c.sites), 2
	if isolated || errors.Is(cause, errSilent) {
		otherIndex = 0
	}
	if isolated {
		moveSite(sites, index, min(len(sites), maxCandidateSites)-1)
	}
	if other := slices.IndexFunc(sites, func(site Site) bool { return site.FailureDomain != c.sites[index].FailureDomain }); other > otherIndex {
		moveSite(sites, other, otherIndex)
	}
	return sites
}

func moveSite(sites []Site, from, to int) {
	moved := sites[from]
	_ = slices.Insert(slices.Delete(sites, from, from+1), to, moved) // Both work in place.
}

// listCandidates returns a candidate for each of sites and each seed. failed may be nil.
func (c *Client) listCandidates(sites []Site, failed *connection) (candidates []candidate) {
	for _, site := range sites[:min(len(sites), maxCandidateSites)] {
		nodes := c.newCandidate(site)
		if failed != nil && slices.Contains(site.URLs, failed.baseURL) {
			// Any node but the failed one, so that its clients spread over the others.
			nodes.nextIndex = slices.Index(site.URLs, failed.baseURL) + 1 + rand.N(max(1, len(site.URLs)-1))
		}
		candidates = append(candidates, nodes)
	}
	for index := range c.seedURLs {
		candidates = append(candidates, candidate{urls: c.seedURLs[index : index+1]})
	}
	return candidates
}

// findSite returns the index in c.sites of conn's site, or -1.
func (c *Client) findSite(conn *connection) int {
	return slices.IndexFunc(c.sites, func(site Site) bool {
		return conn != nil && (site.Name == conn.hello.Site || slices.Contains(site.URLs, conn.baseURL))
	})
}

// planFailover returns the race that replaces failed.
func (c *Client) planFailover(failed *connection, cause error) racePlan {
	plan := racePlan{candidates: c.listCandidates(c.orderSites(failed, cause), failed), firstCount: 2}
	if GetErrorCode(cause) == protocol.CodeSiteIsolated {
		return plan
	}
	plan.preference = &preference{site: failed.hello.Site, urls: []string{failed.baseURL}, rtt: max(1, failed.rtt), grace: preferenceGrace}
	if index := c.findSite(failed); index >= 0 && !failed.isBalanced() && len(c.sites[index].URLs) > 0 {
		plan.preference.urls = c.sites[index].URLs
		if c.seedURLs != nil && !errors.Is(cause, errSilent) {
			plan.preference.grace = resetGrace
		}
		return plan
	}
	// The URL has worked, while those that its nodes advertise may be private.
	plan.candidates = slices.DeleteFunc(plan.candidates, func(other candidate) bool { return slices.Equal(other.urls, plan.preference.urls) })
	plan.candidates = slices.Insert(plan.candidates, 0, candidate{urls: plan.preference.urls})
	plan.preference.extraAttemptCount = balancedAttemptCount
	if errors.Is(cause, errSilent) {
		plan.preference.extraAttemptCount = 1 // If the whole site is silent, each one delays the failover.
	}
	return plan
}

// failConnection replaces conn, unless it has been replaced already.
func (c *Client) failConnection(conn *connection, cause error) {
	if c.connection != conn {
		return
	}
	idle := conn.isIdle()
	conn.wasIdle = idle
	c.dropConnection(cause)
	code := GetErrorCode(cause)
	if code == "" || code == protocol.CodeSiteIsolated || code == protocol.CodeUnavailable {
		c.suspectSite(conn)
	} else {
		c.stopStandby() // The node has sent the Client away, and the others of its site probably work.
	}
	if c.standby != nil {
		c.standby.isYielding = idle && conn.isCrowded()
	}
	if c.reviewStandby(c.standby) {
		return
	}
	next := c.planFailover(conn, cause)
	if idle {
		next.firstCount = 1
	}
	c.unstableCount++
	if readClock()-conn.adoptedAt > stableLifetime {
		c.unstableCount = 0
	}
	if c.unstableCount > 1 {
		next.preference = nil // A site that accepts connections and then drops them must not hold the Client.
	}
	if c.unstableCount > maxUnstableCount {
		next.delay = getBackoff(c.unstableCount - maxUnstableCount)
	} else if idle {
		next.delay, next.urgent = c.drawReconnectDelay(conn), make(chan struct{}, 1)
		if conn.isCrowded() {
			next.hedgeHold = conn.reconnectSpread / hedgeHoldDivisor
		}
	}
	if delay := getOverloadDelay(cause); delay > 0 {
		next.delay, next.urgent = max(next.delay, delay), nil
	}
	c.startRace(next)
}

// handleSilence looks for another node, but keeps conn until it has found one. So a stall of the
// client's own network or process costs no reconnect.
func (c *Client) handleSilence(conn *connection) {
	plan := c.planFailover(conn, errSilent)
	plan.cause = errSilent
	c.startRace(plan)
}

// avoidNode moves to another node, and keeps conn until one answers. If no other URL is known, it dials
// the same one again, which may be a load balancer.
func (c *Client) avoidNode(conn *connection, cause *Error) {
	if c.connection != conn || c.race != nil && !errors.Is(c.race.cause, errNearerSite) {
		return
	}
	all := c.listCandidates(c.sites, conn)
	others := slices.DeleteFunc(slices.Clone(all), func(next candidate) bool {
		return len(next.urls) == 1 && strings.TrimSuffix(next.urls[0], "/") == conn.baseURL
	})
	if len(others) == 0 {
		others = all
	}
	c.startRace(racePlan{candidates: others, cause: cause, delay: getBackoff(c.unstableCount)})
	c.unstableCount++
}

func (c *Client) suspectSite(conn *connection) {
	c.suspectedSite, c.suspectedUntil = conn.hello.Site, readClock()+suspicionLifetime
}

func (c *Client) getSuspectedSite() string {
	if readClock() > c.suspectedUntil {
		return ""
	}
	return c.suspectedSite
}

// expediteReconnect ends the delay of an idle Client, because something now waits for the connection.
func (c *Client) expediteReconnect() {
	if c.race != nil {
		c.race.isExpedited.Store(true)
		signalWithoutBlocking(c.race.urgent)
	}
}

// adoptConnection makes conn the Client's connection. cause is why it replaces the current one, if there is one.
func (c *Client) adoptConnection(conn *connection, cause error) {
	if errors.Is(cause, errSilent) && conn.hello.Node != c.connection.hello.Node {
		c.suspectSite(c.connection)
	}
	c.dropConnection(cause)
	c.connection, c.lastDialError = conn, nil
	close(c.connected)
	c.stopStandby()
	c.startStandby()
	c.learnSites(conn)
	if c.config.OnConnect != nil {
		c.queueCallback(func() { c.config.OnConnect(conn.hello.Site, conn.hello.Node) })
	}
	conn.activate()
	for session := range c.sessions {
		session.sendOpen()
	}
	if conn.avoidDuration > 0 {
		c.avoidSite(conn)
	}
	if c.seedURLs != nil {
		conn.isLocating, conn.networkChanges = true, make(chan struct{}, 1)
		go c.trackLocation(conn)
	}
	c.seekNearerSite()
}

// seekNearerSite replaces the current race with a slow one among the sites before the current one, and
// the main document's node.
func (c *Client) seekNearerSite() {
	c.stopRace()
	const maxNearerSites = 3
	var candidates []candidate
	var avoidedUntil time.Duration
	nearerCount := max(0, c.findSite(c.connection))
	for index, site := range c.sites[:min(nearerCount, maxNearerSites)] {
		// The sites behind one that has sent the Client away wait too, or its clients would gather at the first of them.
		avoidedUntil = max(avoidedUntil, c.avoidedUntil[site.Name])
		nearer := c.newCandidate(site)
		if nearer.retryAt = avoidedUntil; index > 0 {
			nearer.retryAt = max(avoidedUntil, c.crowdSettledAt)
		}
		candidates = append(candidates, nearer)
	}
	candidates = append(candidates, c.listDocumentCandidates()...)
	interval := c.config.ReturnInterval << min(max(0, c.unstableCount-1), maxReturnDoublings)
	delay := drawProbeDelay(interval)
	// A hedge has won, or a distant site was the first to return from a wide outage.
	if !c.hasFailed || nearerCount > maxNearerSites {
		delay /= 8
	}
	if nearerCount > 0 {
		delay = max(delay, candidates[0].retryAt-readClock())
	}
	c.startRace(racePlan{candidates: candidates, cause: errNearerSite, delay: delay, probeInterval: interval})
}

// dropConnection closes the current connection, if there is one.
func (c *Client) dropConnection(cause error) {
	conn := c.connection
	if conn == nil {
		return
	}
	c.connection, c.connected = nil, make(chan struct{})
	c.hasLastFailed = !errors.Is(cause, errNearerSite)
	c.hasFailed = c.hasFailed || c.hasLastFailed
	if c.hasLastFailed && conn.isCrowded() {
		c.crowdSettledAt = readClock() + addJitter(crowdSettlingPeriod)
	}
	conn.close(cause)
	conn.timer.Stop()
	for _, session := range conn.sessions {
		session.detachConnection()
	}
	if c.config.OnDisconnect != nil {
		c.queueCallback(func() { c.config.OnDisconnect(cause) })
	}
}
