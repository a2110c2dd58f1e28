package client

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/bivane/fabric/client/internal/standby"
	"github.com/bivane/fabric/client/protocol"
)

const (
	// standbyDelay keeps the second handshake out of an open and out of short programs. After a failure,
	// failoverStandbyDelay keeps it out of the crowd's reconnect.
	standbyDelay, failoverStandbyDelay = 2 * time.Second, 10 * time.Second
	// Each failed attempt multiplies the delay by standbyBackoffFactor, because a full node pays a handshake for it.
	standbyBackoffFactor, maxStandbyDelay = 4, 5 * time.Minute
	// A standby waits while the process has maxDialCountForStandby handshakes in progress, which others need sooner.
	maxDialCountForStandby = 32
	// An isolated node still answers pings when its neighbour calls it failed, and answers "site_isolated" a little later.
	isolationCheckCount, isolationCheckInterval = 2, 80 * time.Millisecond
	// The standby's node has found a crash at most warningLag after the Client. Its answer to a crowd may take maxAnswerDelay.
	warningLag, maxAnswerDelay = 100 * time.Millisecond, 2 * time.Second
	// standbyKeepaliveInterval is within the timeouts of nodes, proxies and NATs.
	standbyKeepaliveInterval = 25 * time.Second
)

var (
	errNoStandby      = errors.New("no node takes a standby connection")
	errStandbyRefused = errors.New("the node has no capacity for a standby connection")
)

// standbyKeeper keeps an idle connection to another failure domain than that of primary. The node there warns the
// Client when primary's node falls silent, and replaces it without a handshake. Client.mutex guards it.
type standbyKeeper struct {
	primary *connection
	// spare is nil while there is no such connection.
	spare  *connection
	cancel context.CancelFunc
	// failedUntil is the end of the last warning that primary's node has failed.
	failedUntil time.Duration
	// isYielding is set from the loss of a crowded primary until the Client's reconnect delay has ended.
	isYielding bool
	// cancelWait, unless it is nil, is called for each Pong of spare.
	cancelWait context.CancelFunc
}

func (c *Client) needsStandby() bool {
	for session := range c.sessions {
		if !session.options.Hidden {
			return true
		}
	}
	return c.nodeWatcherCount > 0
}

// startStandby does nothing if the Client has a keeper, or needs none.
func (c *Client) startStandby() {
	conn := c.connection
	if c.standby != nil || c.config.DisableStandby || conn == nil || conn.hello.AcceptsStandby == nil || !c.needsStandby() {
		return
	}
	ctx, cancel := context.WithCancel(c.ctx)
	c.standby = &standbyKeeper{primary: conn, cancel: cancel}
	delay := standbyDelay
	if c.hasLastFailed {
		delay = failoverStandbyDelay
	}
	go c.keepStandby(ctx, c.standby, delay)
}

func (c *Client) stopStandby() {
	if k := c.standby; k != nil {
		c.standby = nil
		k.cancel()
		if k.spare != nil && k.spare != c.connection {
			k.spare.close(errProbeEnded)
		}
	}
}

// keepStandby runs without c.mutex until stopStandby.
func (c *Client) keepStandby(ctx context.Context, k *standbyKeeper, delay time.Duration) {
	for failureCount := 0; waitFor(ctx, addJitter(delay), nil); failureCount++ {
		for c.mustDelayStandby(k) && waitFor(ctx, addJitter(standbyDelay), nil) {
			continue
		}
		delay = min(standbyBackoffFactor*delay, maxStandbyDelay)
		spare, err := c.dialStandby(ctx, k, failureCount)
		if errors.Is(err, errStandbyRefused) && failureCount > 0 {
			delay = maxStandbyDelay // Both sites have been tried, and a full node stays full.
		}
		if err != nil {
			continue
		}
		for waitFor(ctx, standbyKeepaliveInterval, spare.ctx.Done()) && c.pingStandby(k, spare) {
			delay, failureCount = failoverStandbyDelay, -1
		}
	}
}

// mustDelayStandby reports whether a handshake would add to a load. Waiting costs no node anything, so it adds no backoff.
func (c *Client) mustDelayStandby(k *standbyKeeper) bool {
	c.mutex.Lock()
	defer c.unlock()
	isDisplacedWithCrowd := readClock() < c.crowdSettledAt && c.findSite(k.primary) > 0
	return processDialCount.Load() >= maxDialCountForStandby || k.primary.delaysPings() || isDisplacedWithCrowd
}

func (c *Client) dialStandby(ctx context.Context, k *standbyKeeper, failureCount int) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	baseURL, query := c.chooseStandbyNode(k, failureCount)
	if baseURL == "" {
		return nil, errNoStandby
	}
	spare, err := c.dialOptionalNode(ctx, baseURL, query)
	if err != nil {
		return nil, err
	}
	if !spare.hello.GetAcceptsStandby() {
		go spare.stream.Close()
		return nil, errStandbyRefused
	}
	c.mutex.Lock()
	defer c.unlock()
	// If sites share a URL, DNS or anycast chooses among them.
	if c.standby != k || spare.hello.Site == k.primary.hello.Site {
		go spare.stream.Close()
		return nil, errNoStandby
	}
	k.spare = spare
	spare.startReader()
	spare.sendStandby(&protocol.Standby{Site: k.primary.hello.Site, Node: k.primary.hello.Node})
	return spare, nil
}

// chooseStandbyNode returns an empty baseURL if there is no such node, or if this is no time to dial one.
func (c *Client) chooseStandbyNode(k *standbyKeeper, failureCount int) (baseURL, query string) {
	c.mutex.Lock()
	defer c.unlock()
	if !c.confirmStandbyNeed(k) || c.connection != k.primary {
		return "", ""
	}
	var sites []standby.Site
	for _, site := range c.sites[:min(len(c.sites), maxCandidateSites)] {
		sites = append(sites, standby.Site{FailureDomain: site.FailureDomain, IsUsable: len(site.URLs) > 0 && c.avoidedUntil[site.Name] < readClock()})
	}
	currentIndex := c.findSite(k.primary)
	if currentIndex >= len(sites) {
		return "", ""
	}
	index := standby.ChooseSite(sites, currentIndex, failureCount)
	if index < 0 {
		return "", ""
	}
	// The clients of one node choose alike, so that few nodes have to watch it.
	site := c.sites[index]
	nodeIndex := c.findDocumentNode(site)
	if nodeIndex < 0 {
		nodeIndex = protocol.SelectNodeIndex(k.primary.hello.Node, len(site.URLs))
	}
	return site.URLs[nodeIndex], c.buildQuery(false)
}

// confirmStandbyNeed stops k if the Client no longer needs it, and reports whether it still runs.
func (c *Client) confirmStandbyNeed(k *standbyKeeper) bool {
	if c.standby == k && !c.needsStandby() {
		c.stopStandby()
	}
	return c.standby == k
}

// pingStandby reports whether spare is still the standby. It closes one that has not answered the previous ping.
func (c *Client) pingStandby(k *standbyKeeper, spare *connection) bool {
	c.mutex.Lock()
	defer c.unlock()
	if !c.confirmStandbyNeed(k) || spare.ctx.Err() != nil {
		return false
	}
	if !spare.hasReceivedSincePing() {
		spare.close(errSilent)
		return false
	}
	if readClock()-c.editedAt < standbyKeepaliveInterval {
		// The node warns its standbys in the order of their last reports.
		spare.sendMessage(&protocol.ClientMessage{Body: &protocol.ClientMessage_PrimarySilenceMs{}})
	}
	spare.sendPing()
	return true
}

func (c *connection) sendStandby(body *protocol.Standby) {
	c.sendMessage(&protocol.ClientMessage{Body: &protocol.ClientMessage_Standby{Standby: body}})
}

// reportToStandby has the fabric check the node while the Client still waits for it.
func (c *Client) reportToStandby(silence time.Duration) {
	if k := c.standby; k != nil && k.spare != nil && k.spare.ctx.Err() == nil && !c.isTransferring() {
		k.spare.sendMessage(&protocol.ClientMessage{Body: &protocol.ClientMessage_PrimarySilenceMs{PrimarySilenceMs: uint32(max(1, silence.Milliseconds()))}})
	}
}

// consultStandby precedes the dials that replace a lost connection. If its node has failed, the standby says so and takes over,
// which ends ctx. Only the Client's own site is dialled meanwhile: a crowd's abandoned handshakes would delay those answers.
func (c *Client) consultStandby(ctx context.Context, r *race) {
	answered, timeout := c.requestWarning()
	if answered == nil {
		return
	}
	if r.preference != nil {
		go c.dialPreferredSite(ctx, r, dialTimeout)
	}
	waitFor(ctx, timeout, answered)
	waitFor(ctx, warningLag, nil)
}

// requestWarning returns a channel that is closed when the standby has answered or ended, or nil if there is nothing to ask.
func (c *Client) requestWarning() (answered <-chan struct{}, timeout time.Duration) {
	c.mutex.Lock()
	defer c.unlock()
	k := c.standby
	if c.connection != nil || k == nil || k.spare == nil || k.spare.ctx.Err() != nil {
		return nil, 0
	}
	if k.isYielding = false; c.reviewStandby(k) {
		return nil, 0
	}
	k.spare.sendMessage(&protocol.ClientMessage{Body: &protocol.ClientMessage_PrimarySilenceMs{}})
	k.spare.sendPing()
	ctx, cancel := context.WithCancel(k.spare.ctx)
	k.cancelWait = cancel
	return ctx.Done(), k.spare.rtt + min(k.primary.reconnectSpread, maxAnswerDelay)
}

// handleStandbyMessage takes the messages of the spare connection. Any other than these says that its node is
// busy or is closing the connection.
func (c *Client) handleStandbyMessage(k *standbyKeeper, message *protocol.ServerMessage) {
	switch body := message.Body.(type) {
	case nil:
	case *protocol.ServerMessage_Pong:
		if k.cancelWait != nil {
			k.cancelWait()
		}
	case *protocol.ServerMessage_StandbyWarning:
		if body.StandbyWarning == protocol.StandbyWarning_STANDBY_WARNING_FAILED {
			k.failedUntil = readClock() + suspicionLifetime
			for count := range isolationCheckCount {
				c.runAfter(time.Duration(count+1)*isolationCheckInterval, func() { c.checkPrimary(k) })
			}
		}
		c.checkPrimary(k)
	default:
		k.spare.close(errProbeEnded)
	}
}

// checkPrimary follows a warning.
func (c *Client) checkPrimary(k *standbyKeeper) {
	if conn := k.primary; c.connection == conn && describePrimary(conn) == standby.Answering {
		conn.sendPing()
		conn.timer.Reset(conn.rtt + pingRepeatDelay)
	}
	c.reviewStandby(k)
}

func describePrimary(conn *connection) standby.Primary {
	switch cause := context.Cause(conn.ctx); {
	case GetErrorCode(cause) == protocol.CodeSiteIsolated:
		return standby.Isolated
	case cause != nil:
		return standby.Lost
	case conn.isBusy() || conn.isTransferring():
		return standby.Excused
	case conn.hasReceivedSincePing():
		return standby.Answering
	default:
		return standby.Pinged
	}
}

// reviewStandby adopts the spare connection if that is due, and reports whether it has.
func (c *Client) reviewStandby(k *standbyKeeper) (isAdopted bool) {
	if k == nil || c.standby != k || k.spare == nil || k.spare.ctx.Err() != nil {
		return false
	}
	now, conn := readClock(), k.primary
	delayMs, isDue := standby.ComputeTakeoverDelay(standby.Situation{
		Primary: describePrimary(conn), HasFailureWarning: now < k.failedUntil, IsIdle: conn.wasIdle,
		PingAgeMs: convertToMilliseconds(now - conn.pingedAt),
		RTTMs:     convertToMilliseconds(conn.rtt), QueueingDelayMs: convertToMilliseconds(conn.getQueueingDelay(now)),
	})
	if !isDue {
		return false
	}
	if delayMs > 0 {
		c.runAfter(convertMilliseconds(delayMs), func() { c.reviewStandby(k) })
		return false
	}
	if k.isYielding {
		k.failedUntil = math.MaxInt64 // Asking again would double the frames of the crowd.
		return false
	}
	if c.connection == conn {
		if conn.isIdle() && conn.isCrowded() {
			c.failConnection(conn, errSilent)
			return false
		}
		c.suspectSite(conn)
		c.dropConnection(errSilent)
	}
	k.spare.sendStandby(&protocol.Standby{})
	c.adoptConnection(k.spare, nil)
	return true
}
