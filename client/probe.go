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
	// A measurement sends its pings without waiting for the answers, so it takes little more than one RTT.
	rttSampleCount    = 3
	rttSampleInterval = 10 * time.Millisecond
	// The nonce of such a ping has timedNonceBit, and the low bits of the microsecond at which it was sent.
	timedNonceBit = 1 << 31
	// maxRequestWait bounds how long unanswered Requests delay a voluntary change of node.
	maxRequestWait = 2 * time.Second
)

var errUnsuitable = errors.New("the node is busy or is closing the connection")

// measurement is the least of several RTT samples. jitter is its distance from the second least.
type measurement struct{ rtt, jitter time.Duration }

func newTimedNonce() uint32 { return timedNonceBit | uint32(readClock().Microseconds()) }

// recordTimedPong passes the RTT to measureRTT. It does not need Client.mutex.
func (c *connection) recordTimedPong(nonce uint32) {
	select {
	case c.rttSamples <- time.Duration((newTimedNonce()-nonce)&^timedNonceBit) * time.Microsecond:
	default:
	}
}

// measureRTT runs without Client.mutex, while another goroutine reads the connection.
func (c *connection) measureRTT(ctx context.Context) (measurement, error) {
	for index := 0; index < rttSampleCount && (index == 0 || waitFor(ctx, rttSampleInterval, nil)); index++ {
		ping := &protocol.ClientMessage{Body: &protocol.ClientMessage_Ping{Ping: &protocol.Ping{Nonce: newTimedNonce()}}}
		_ = c.writeFrame(protocol.AppendToFrame(make([]byte, ws.MaxHeaderSize), ping)) // The reader reports a failure.
	}
	var samples [rttSampleCount]time.Duration
	for index := range samples {
		select {
		case samples[index] = <-c.rttSamples:
		case <-ctx.Done():
			return measurement{}, context.Cause(ctx)
		}
	}
	slices.Sort(samples[:])
	return measurement{samples[0], samples[1] - samples[0]}, nil
}

// measureProbe is measureRTT for a connection that has no reader yet. It closes the connection after an error.
func (c *connection) measureProbe(ctx context.Context) (measurement, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		if err := c.readTimedPongs(); err != nil {
			cancel(err)
		}
	}()
	result, err := c.measureRTT(ctx)
	if err != nil {
		go c.stream.Close()
	}
	return result, err
}

func (c *connection) readTimedPongs() error {
	if c.isBusy() || c.avoidDuration > 0 {
		return errUnsuitable
	}
	for count := 0; count < rttSampleCount; {
		messages, _, err := c.readMessages(nil)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(messages, func(message *protocol.ServerMessage) bool { return message.GetPong().GetNonce() == 0 }) {
			return errUnsuitable
		}
		for _, message := range messages {
			c.recordTimedPong(message.GetPong().Nonce)
			count++
		}
	}
	return nil
}

// dialSite connects to one node of site. It runs without c.mutex.
func (c *Client) dialSite(ctx context.Context, site Site) (*connection, error) {
	c.mutex.Lock()
	nodes, query := c.newCandidate(site), c.buildQuery(readClock()-c.siteMapAt > searchInterval)
	c.unlock()
	if len(site.URLs) == 0 {
		return nil, errors.New("the site has no usable URL")
	}
	return c.dialNode(ctx, nodes.takeURL(), query)
}

// replaceConnection adopts next in place of current, which works, once that repeats no transfer or
// Request. prepare runs before that, with c.mutex held. replaceConnection runs without it.
func (c *Client) replaceConnection(current, next *connection, prepare func()) {
	for deadline := readClock() + maxRequestWait; current.ctx.Err() == nil; waitFor(current.ctx, rttSampleInterval, nil) {
		c.mutex.Lock()
		if c.connection == current && !c.isTransferring() && (len(current.requests) == 0 || readClock() > deadline) {
			prepare()
			c.adoptConnection(next, errNearerSite)
			c.unlock()
			return
		}
		c.unlock()
	}
	next.stream.Close()
}
