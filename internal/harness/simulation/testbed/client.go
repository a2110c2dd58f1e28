package testbed

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// MaxSentEdits bounds a client's unacknowledged edits in flight, so that every retry is within its window.
	MaxSentEdits = 64
	// ReconnectDelay is the mean time between two connections of a client.
	ReconnectDelay = 20 * time.Millisecond
)

// ClientConfig describes a client of one document. The callbacks whose names start with On are optional.
type ClientConfig struct {
	// Options is used for each open. Without a session, only its two IDs are.
	Options service.OpenOptions
	// HasSession makes the client subscribe and pipeline its appends. Otherwise it sends one at a time, as over HTTP.
	HasSession bool
	// History, if set, checks the client's edits and acks.
	History *checker.Document
	// ChooseNode returns the node of the next connection.
	ChooseNode func() *world.Node
	// Nodes, if set, replaces ChooseNode and makes the client behave as one of the first release does: it
	// dials the gateways of these nodes, nearest first, pings a slow one, and leaves a silent one.
	Nodes []*world.Node

	// OnConnect runs before each connection is used, and may change Options.
	OnConnect func(Connection)
	// OnAppend sees each request before it is sent, and may change it. Its result receives the response.
	OnAppend func(*wire.Append) func(*wire.Response)
	OnOpened func(head *wire.Page, route service.RouteStatistics)
	// OnPage returns false to pause the subscription.
	OnPage func(*wire.Page) bool
	// OnError receives the errors of the subscription.
	OnError func(*wire.Error)
}

// Client follows the rules of the client libraries: after a retryable error or the end of its
// connection, it connects again and resends every unacknowledged edit. A terminal error closes it.
type Client struct {
	ClientConfig

	cluster  *Cluster
	writer   *checker.Writer
	attempt  *attempt // nil between connections
	race     *race    // nil unless the client is dialling
	isClosed bool
	// refusedOpenCount counts the refusals since the last successful open.
	refusedOpenCount int
	// pending holds the edits after the first ackedCount.
	pending    []pendingEdit
	ackedCount uint64
}

type pendingEdit struct {
	data        []byte
	submittedAt time.Duration
	onAck       func(*wire.Response)
}

// NewClient returns a client that is not connected yet.
func (c *Cluster) NewClient(config ClientConfig) *Client {
	client := &Client{ClientConfig: config, cluster: c}
	if config.History != nil {
		client.writer = config.History.AddWriter(config.Options.ClientID)
	}
	return client
}

// Connection returns the current connection, or nil between two.
func (c *Client) Connection() *Connection {
	if c.attempt == nil {
		return nil
	}
	return &c.attempt.Connection
}

// IsClosed reports whether the client has ended.
func (c *Client) IsClosed() bool { return c.isClosed }

// AckedCount returns the number of acknowledged edits.
func (c *Client) AckedCount() uint64 { return c.ackedCount }

// PendingCount returns the number of edits that wait for an ack.
func (c *Client) PendingCount() int { return len(c.pending) }

// PendingDuration returns how long the oldest of them has waited, or 0.
func (c *Client) PendingDuration() time.Duration {
	if len(c.pending) == 0 {
		return 0
	}
	return c.cluster.Now() - c.pending[0].submittedAt
}

// Connect opens a connection, unless the client has one or is closed.
func (c *Client) Connect() {
	switch {
	case c.isClosed || c.attempt != nil || c.race != nil:
	case c.Nodes != nil:
		c.startRace(nil)
	default:
		c.useConnection(ConnectTo(c.ChooseNode()))
	}
}

func (c *Client) useConnection(connection Connection) {
	a := &attempt{Connection: connection, client: c, hasSession: c.HasSession}
	c.attempt = a
	if c.OnConnect != nil {
		c.OnConnect(a.Connection)
	}
	if options := c.Options; a.hasSession {
		a.CallService(func(s service.Service) { a.session = s.Open(options, a) })
	}
	c.sendPending()
}

// UseSession runs action on the node's event loop, if the client has an open session.
func (c *Client) UseSession(action func(service.Session)) {
	if a := c.attempt; a != nil && a.hasSession {
		a.CallService(func(service.Service) { action(a.session) })
	}
}

// CloseSession ends the subscription. The client continues without a session until its edits are acknowledged.
func (c *Client) CloseSession() {
	c.HasSession = false
	c.attempt.closeSession()
}

// Disconnect ends the connection. The client waits for the next call of Connect.
func (c *Client) Disconnect() {
	ended := c.attempt
	c.attempt, c.race = nil, nil
	ended.closeSession()
	if ended != nil && ended.socket != nil {
		ended.socket.isClosed = true
	}
}

// AbandonConnection is Disconnect without telling the node, which keeps the session.
func (c *Client) AbandonConnection() { c.attempt = nil }

// Reconnect ends the connection, and opens another after a short delay.
func (c *Client) Reconnect() {
	c.Disconnect()
	c.cluster.AfterFunc(c.cluster.DrawDuration(0, 2*ReconnectDelay), c.Connect)
}

// CheckConnection reconnects if the node has stopped.
func (c *Client) CheckConnection() {
	if c.attempt != nil && !c.attempt.IsOpen() {
		c.Reconnect()
	}
}

// Close ends the client and abandons its pending edits.
func (c *Client) Close() {
	c.isClosed = true
	c.Disconnect()
}

// SubmitEdits adds edits. onAck, which may be nil, receives the response that first acknowledges each.
func (c *Client) SubmitEdits(onAck func(*wire.Response), edits ...[]byte) {
	for _, data := range edits {
		if c.writer != nil {
			c.writer.RecordSubmit(data)
		}
		c.pending = append(c.pending, pendingEdit{data, c.cluster.Now(), onAck})
	}
	c.sendPending()
}

func (c *Client) sendPending() {
	a := c.attempt
	if a == nil || a.failure != nil || !a.hasSession && a.sentCount > c.ackedCount {
		return
	}
	a.sentCount = max(a.sentCount, c.ackedCount)
	request := &wire.Append{ClientId: c.Options.ClientID, FirstClientSeq: a.sentCount + 1}
	for _, edit := range c.pending[a.sentCount-c.ackedCount : min(len(c.pending), MaxSentEdits)] {
		request.Edits = append(request.Edits, edit.data)
	}
	if len(request.Edits) > 0 {
		a.sendAppend(request)
	}
}

func (c *Client) recordAcks(clientSeq uint64, response *wire.Response) {
	for _, ack := range response.Acks {
		for offset := range uint64(ack.Count) {
			if c.writer != nil {
				c.writer.RecordAck(checker.Ack{
					ClientSeq: clientSeq, Seq: ack.FirstSeq + offset, Epoch: ack.Epoch, Owner: ack.Owner, StoredAt: ack.StoredAt,
				})
			}
			clientSeq++
		}
	}
	// Edits apply in order, so an ack also covers the earlier ones.
	for len(response.Acks) > 0 && c.ackedCount+1 < clientSeq {
		edit := c.pending[0]
		c.pending = c.pending[1:]
		c.ackedCount++
		if edit.onAck != nil {
			edit.onAck(response)
		}
	}
}
