package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// maxPendingEdits keeps every retry within the client's window.
	maxPendingEdits = 64
	reconnectDelay  = 20 * time.Millisecond
)

type clientKind int

const (
	// An editor has a session and pipelines its appends.
	editorClient clientKind = iota
	viewerClient
	// An HTTP client has no session and sends one append at a time.
	httpClient
	// A conditional client is an HTTP client that uses expected_seq.
	conditionalClient
)

// client follows the rules of the client libraries: after a retryable error or the end of its
// connection, it connects again and resends every unacknowledged edit.
type client struct {
	*document
	kind clientKind
	name string
	// chooseNode returns the node of the next connection.
	chooseNode func() *world.Node
	// onAck, if set, receives the time from the submission of each edit to its first ack.
	onAck func(time.Duration)

	writer     *checker.Writer
	reader     *checker.Reader
	routeToken []byte
	attempt    *attempt // nil between connections
	isClosed   bool
	// pending holds the edits after the first ackedCount.
	pending    []pendingEdit
	ackedCount uint64
}

type pendingEdit struct {
	data        []byte
	submittedAt time.Duration
	// expectedSeqs holds every expected_seq with which the edit was sent.
	expectedSeqs []uint64
}

// attempt is one connection of a client. It implements service.Listener.
type attempt struct {
	connection
	client    *client
	session   service.Session
	checkSeq  func(uint64)
	isOpened  bool
	sentCount uint64
	// isStalled is set from a retryable error of the subscription until its next event.
	isStalled bool
	// informedAt is the last time at which the subscriber had an event, or needed none.
	informedAt time.Duration
}

func (d *document) addClient(kind clientKind, chooseNode func() *world.Node) *client {
	d.counters["client.added"]++
	name := fmt.Sprint("client", d.counters["client.added"])
	c := &client{document: d, kind: kind, name: name, chooseNode: chooseNode, writer: d.history.AddWriter(name), reader: d.history.BeginRead(name, 0)}
	c.connect()
	return c
}

func (c *client) hasSession() bool { return c.kind == editorClient || c.kind == viewerClient }

func (c *client) connect() {
	if c.isClosed || c.attempt != nil {
		return
	}
	a := &attempt{connection: connectTo(c.chooseNode()), client: c, checkSeq: c.beginLinearizableRead(), informedAt: c.Now()}
	c.attempt = a
	c.tracef("%s of %s connects to %s", c.name, c.key, a.node)
	if c.hasSession() {
		c.reader.RecordReopen()
		options := service.OpenOptions{
			DocumentID: c.id, ClientID: c.name, Editor: c.kind == editorClient, After: c.reader.Position(), RouteToken: c.routeToken,
		}
		a.callService(func(s service.Service) { a.session = s.Open(options, a) })
	}
	c.sendPending()
}

func (c *client) disconnect() {
	if a := c.attempt; a != nil && c.hasSession() {
		defer a.callService(func(service.Service) { a.session.Close() })
	}
	c.attempt = nil
}

func (c *client) reconnect() {
	c.disconnect()
	c.AfterFunc(c.DrawDuration(0, 2*reconnectDelay), c.connect)
}

// checkConnection reconnects if the node has stopped.
func (c *client) checkConnection() {
	if c.attempt != nil && !c.attempt.isOpen() {
		c.reconnect()
	}
}

func (c *client) close() {
	c.isClosed = true
	c.disconnect()
}

// submitEdits adds count edits of at least sizeBytes each.
func (c *client) submitEdits(count, sizeBytes int) {
	if c.isClosed || c.kind == viewerClient {
		return
	}
	for range count {
		data := fmt.Appendf(make([]byte, sizeBytes), "%s/%d", c.name, c.ackedCount+uint64(len(c.pending))+1)
		c.writer.RecordSubmit(data)
		c.pending = append(c.pending, pendingEdit{data: data, submittedAt: c.Now()})
	}
	c.sendPending()
}

func (c *client) sendPending() {
	a := c.attempt
	if a == nil || !c.hasSession() && a.sentCount > c.ackedCount {
		return
	}
	a.sentCount = max(a.sentCount, c.ackedCount)
	unsent := c.pending[a.sentCount-c.ackedCount : min(len(c.pending), maxPendingEdits)]
	if len(unsent) == 0 {
		return
	}
	request := &wire.Append{ClientId: c.name, FirstClientSeq: a.sentCount + 1}
	if c.kind == conditionalClient {
		unsent, request.ExpectedSeq = unsent[:1], new(c.group.Seq())
		unsent[0].expectedSeqs = append(unsent[0].expectedSeqs, *request.ExpectedSeq)
	}
	for _, edit := range unsent {
		request.Edits = append(request.Edits, edit.data)
	}
	a.sentCount += uint64(len(unsent))
	firstClientSeq := request.FirstClientSeq
	firstEdit := &wire.Append{ClientId: c.name, FirstClientSeq: firstClientSeq, Edits: [][]byte{request.Edits[0]}}
	done := func(response *wire.Response) {
		if len(response.Acks) > 0 {
			c.lastAppend = firstEdit
		}
		a.handleAppendResponse(firstClientSeq, response)
	}
	if c.hasSession() {
		a.callService(func(service.Service) { a.session.Append(request, c.wrapCallback(a.connection, done)) })
	} else if a.isOpen() {
		c.submitRequest(a.node, &wire.Request{Operation: &wire.Request_Append{Append: request}}, done)
	}
}

func (a *attempt) handleAppendResponse(clientSeq uint64, response *wire.Response) {
	c := a.client
	for _, ack := range response.Acks {
		for offset := range uint64(ack.Count) {
			c.recordAck(checker.Ack{
				ClientSeq: clientSeq, Seq: ack.FirstSeq + offset, Epoch: ack.Epoch, Owner: ack.Owner, StoredAt: ack.StoredAt,
			})
			clientSeq++
		}
	}
	switch {
	case !a.isCurrent():
	case response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH && c.kind == conditionalClient:
		c.counters["client.expected_seq_mismatch"]++
		c.reconnect()
	case response.Error.IsRetryable():
		c.checkError(response.Error)
		c.reconnect()
	case response.Error != nil:
		c.checkError(response.Error)
		c.close()
	}
	c.sendPending()
}

func (c *client) recordAck(ack checker.Ack) {
	if c.group.FindSeq(c.name, ack.ClientSeq) != ack.Seq {
		c.reportf("I2 ack without commit", "%s acknowledged client_seq %d of %s as seq %d", c.id, ack.ClientSeq, c.name, ack.Seq)
	}
	c.writer.RecordAck(ack)
	if ack.ClientSeq <= c.ackedCount {
		c.counters["client.repeated_ack"]++
		return
	}
	if c.kind == conditionalClient && !slices.Contains(c.pending[0].expectedSeqs, ack.Seq-1) {
		c.reportf("expected_seq ignored", "%s applied an edit with expected_seq in %v as seq %d", c.id, c.pending[0].expectedSeqs, ack.Seq)
	}
	// Edits apply in order, so an ack also covers the earlier ones.
	for ; c.ackedCount < ack.ClientSeq; c.ackedCount++ {
		c.counters["client.ack"]++
		if c.onAck != nil {
			c.onAck(c.Now() - c.pending[0].submittedAt)
		}
		c.pending = c.pending[1:]
	}
}

func (a *attempt) isCurrent() bool { return a.client.attempt == a && a.isOpen() }
