package load

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/test/audit/history"
)

const tickInterval = 50 * time.Millisecond

// nativeClient carries several sessions on one connection at a time.
type nativeClient struct {
	*workload
	sessions []*session
	// drainStart is 0 until typing stops. drainSeqs then has the seq that each session must reach.
	drainStart time.Duration
	drainSeqs  map[*session]uint64
}

// runEditor edits two skewed documents and views a third.
func (w *workload) runEditor(ctx context.Context) {
	client := &nativeClient{workload: w}
	for _, editProbability := range []float64{selectElement(w.random, []float64{0.25, 0.25, 0.25, 1}), 0.1, 0} {
		client.addSession(w.selectHotDocument(), editProbability)
	}
	client.runConnections(ctx)
}

// runStorms repeatedly opens all storm documents for editing at one site, which pulls them there.
func (w *workload) runStorms(ctx context.Context) {
	for w.sleepAround(ctx, 5*time.Second) {
		client := &nativeClient{workload: w}
		for _, document := range w.stormDocuments {
			client.addSession(document, 0.015)
			if w.drawBoolean(0.5) { // A node confirms the opens of many such writers by their first commits.
				client.addSession(document, 0)
				writer := client.sessions[len(client.sessions)-1]
				writer.skipsHistory, writer.typedCount = true, 1
			}
		}
		stormContext, cancel := context.WithTimeout(ctx, 8*time.Second)
		client.runConnections(stormContext)
		cancel()
	}
}

func (c *nativeClient) addSession(document string, editProbability float64) {
	c.sessions = append(c.sessions, &session{
		workload: c.workload, document: document, clientID: c.generateName("session"), editProbability: editProbability,
	})
}

// runConnections types until ctx ends, and then waits for its acks and deliveries.
func (c *nativeClient) runConnections(ctx context.Context) {
	for ; !c.isDrained(ctx); time.Sleep(retryDelay) {
		node := c.selectNode()
		connection, err := dialNative(node)
		if err != nil {
			continue
		}
		go connection.closeWhenSilent()
		outcome := newFailure(c.serveConnection(ctx, node, connection))
		connection.close()
		for _, s := range c.sessions {
			s.detach(outcome)
		}
	}
	for _, s := range c.sessions {
		event := s.beginSessionEvent(history.Drain)
		event.Start = c.drainStart
		c.recordEvent(event)
	}
}

func (c *nativeClient) isDrained(ctx context.Context) bool {
	if ctx.Err() == nil {
		return false
	}
	if c.drainStart == 0 {
		c.drainStart, c.drainSeqs = c.recorder.GetTime(), map[*session]uint64{}
		for _, s := range c.sessions {
			c.drainSeqs[s] = c.getLastSeq(s.document)
		}
	}
	isBehind := func(s *session) bool { return s.ackedCount < s.typedCount || s.receivedSeq < c.drainSeqs[s] }
	return !slices.ContainsFunc(c.sessions, isBehind) || c.recorder.GetTime() > c.drainStart+operationTimeout
}

// drawDisconnectTime mixes short connections with ones so long that a reconnect cannot hide a stalled subscription.
func (w *workload) drawDisconnectTime() time.Time {
	return time.Now().Add(w.drawDuration(selectElement(w.random, []time.Duration{time.Second, 5 * time.Second, time.Minute})))
}

// serveConnection returns why the connection ended.
func (c *nativeClient) serveConnection(ctx context.Context, node Node, connection *socket) error {
	sessionsByID := map[uint32]*session{}
	ticks, pings, disconnectAt := time.Tick(tickInterval), time.Tick(10*time.Second), c.drawDisconnectTime()
	for !c.isDrained(ctx) && (ctx.Err() != nil || time.Now().Before(disconnectAt)) {
		select {
		case <-pings:
			connection.sendFrame(&protocol.ClientMessage{Body: &protocol.ClientMessage_Ping{Ping: &protocol.Ping{Nonce: 1}}})
		case <-ticks:
			if messages := c.collectMessages(ctx, node, sessionsByID); len(messages) > 0 {
				connection.sendFrame(messages...)
			}
		case frame, isOpen := <-connection.messages:
			if !isOpen {
				return connection.err
			}
			for _, message := range decodeFrame(frame) {
				if cause := message.GetGoAway(); cause != nil {
					c.sessions[0].handleClosed(cause)
					return errors.New(cause.Code)
				}
				if s := sessionsByID[message.Id]; s != nil && s.id == message.Id {
					s.handleMessage(message)
				}
			}
		}
	}
	return errors.New("the client disconnected")
}

func (c *nativeClient) collectMessages(
	ctx context.Context, node Node, sessionsByID map[uint32]*session,
) (messages []*protocol.ClientMessage) {
	for _, s := range c.sessions {
		if ctx.Err() == nil {
			s.typeEdits()
		}
		if time.Now().Before(s.retryAt) {
			continue
		}
		if s.id == 0 {
			messages = append(messages, s.encodeOpen(node, uint32(len(sessionsByID)+1))...)
			sessionsByID[s.id] = s
		}
		messages = append(messages, s.encodeAppends()...)
		if !c.IsUpgrading && c.drawBoolean(s.editProbability/2) {
			messages = append(messages, s.encodeBroadcast())
		}
	}
	return messages
}
