package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gobwas/ws"

	"github.com/bivane/fabric/client/protocol"
)

const (
	// A measurement sends its pings without waiting for the answers, at intervals that double. So it has a
	// result after one RTT, and no single stall of the client or its network delays them all.
	maxSampleCount      = 8
	firstSampleInterval = 5 * time.Millisecond
	// reliableSampleCount samples show the jitter, of which maxJitter is believed.
	reliableSampleCount = 4
	maxJitter           = 10 * time.Millisecond
	// The nonce of such a ping has timedNonceBit, and the low bits of the microsecond at which it was sent.
	timedNonceBit = 1 << 31
	// maxRequestWait bounds how long unanswered Requests delay a voluntary change of node.
	maxRequestWait      = 2 * time.Second
	requestPollInterval = 10 * time.Millisecond
)

var errProbeEnded = errors.New("the probe has ended")

// measurement is the least of several RTT samples. jitter is its distance from the second least.
type measurement struct {
	rtt, jitter time.Duration
	sampleCount int
}

func (m measurement) isReliable() bool { return m.sampleCount >= reliableSampleCount }

func newTimedNonce() uint32 { return timedNonceBit | uint32(readClock().Microseconds()) }

// recordTimedPong passes the RTT to measureRTT. It does not need Client.mutex.
func (c *connection) recordTimedPong(nonce uint32) {
	select {
	case c.rttSamples <- time.Duration((newTimedNonce()-nonce)&^timedNonceBit) * time.Microsecond:
	default:
	}
}

// measureRTT passes the result so far to isSufficient after each sample, until that returns true or the
// samples end. It runs without Client.mutex.
func (c *connection) measureRTT(ctx context.Context, isSufficient func(measurement) bool) (result measurement, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for len(c.rttSamples) > 0 {
		<-c.rttSamples
	}
	go c.sendTimedPings(ctx)
	for samples := []time.Duration(nil); len(samples) == 0 || !isSufficient(result) && len(samples) < maxSampleCount; {
		select {
		case sample := <-c.rttSamples:
			samples = append(samples, sample)
		case <-ctx.Done():
			return result, ctx.Err()
		case <-c.ctx.Done():
			return result, c.ctx.Err()
		}
		slices.Sort(samples)
		if result.rtt, result.sampleCount = samples[0], len(samples); result.isReliable() {
			result.jitter = min(samples[1]-samples[0], maxJitter)
		}
	}
	return result, nil
}

func (c *connection) sendTimedPings(ctx context.Context) {
	for index := 0; index < maxSampleCount && ctx.Err() == nil; index++ {
		ping := &protocol.ClientMessage{Body: &protocol.ClientMessage_Ping{Ping: &protocol.Ping{Nonce: newTimedNonce()}}}
		_ = c.writeFrame(protocol.AppendToFrame(make([]byte, ws.MaxHeaderSize), ping)) // The reader reports a failure.
		waitFor(ctx, firstSampleInterval<<index, nil)
	}
}

// handleProbeMessage takes the messages of a connection that the Client has not adopted. Any but a Pong
// says that the node is busy or is closing the connection.
func (c *connection) handleProbeMessage(message *protocol.ServerMessage) {
	if nonce := message.GetPong().GetNonce(); nonce&timedNonceBit != 0 {
		c.recordTimedPong(nonce)
	} else if message.Body != nil {
		c.close(errProbeEnded)
	}
}

// dialProbe returns a connection to site on which measureRTT works. It runs without c.mutex.
func (c *Client) dialProbe(ctx context.Context, site Site) (*connection, error) {
	conn, err := c.dialSite(ctx, site)
	if err != nil {
		return nil, err
	}
	conn.isMeasured = true
	isBusy := conn.isBusy() || conn.avoidDuration > 0
	if conn.startReader(); isBusy {
		conn.close(errProbeEnded)
	}
	return conn, nil
}

// dialSite connects to one node of site. It runs without c.mutex.
func (c *Client) dialSite(ctx context.Context, site Site) (*connection, error) {
	c.mutex.Lock()
	nodes, query := c.newCandidate(site), c.buildQuery(readClock()-c.siteMapAt > searchInterval)
	c.unlock()
	if len(site.URLs) == 0 {
		return nil, errors.New("the site has no usable URL")
	}
	return c.dialOptionalNode(ctx, nodes.takeURL(), query)
}

// replaceConnection adopts next in place of current, which works, once that repeats no transfer or
// Request. prepare runs before that, with c.mutex held. replaceConnection runs without it.
func (c *Client) replaceConnection(current, next *connection, prepare func()) {
	for deadline := readClock() + maxRequestWait; current.ctx.Err() == nil && next.ctx.Err() == nil; time.Sleep(requestPollInterval) {
		c.mutex.Lock()
		isIdle := !c.isTransferring() && (len(current.requests) == 0 || readClock() > deadline)
		if isIdle && c.connection == current && next.ctx.Err() == nil {
			prepare()
			c.adoptConnection(next, errNearerSite)
			c.unlock()
			return
		}
		c.unlock()
	}
	next.close(errProbeEnded)
}
