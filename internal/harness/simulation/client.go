package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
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

// client compares what a testbed.Client receives with what its document has committed.
type client struct {
	*document
	*testbed.Client
	kind clientKind
	name string
	// onAck, if set, receives the time from the submission of each edit to its first ack.
	onAck func(time.Duration)

	subscription
	// expectedSeqs holds, by client_seq, every expected_seq with which the edit was sent.
	expectedSeqs map[uint64][]uint64
}

func (d *document) addClient(kind clientKind, chooseNode func() *world.Node) *client {
	c := d.newClient(kind)
	c.ChooseNode = chooseNode
	c.Connect()
	return c
}

// addReleasedClient adds an editor or a viewer that uses the gateways, as a client of the first release does.
func (d *document) addReleasedClient(kind clientKind, nodes []*world.Node) *client {
	c := d.newClient(kind)
	c.Nodes = nodes
	c.Connect()
	return c
}

// listNearestNodes returns home, and then the nodes of the other sites.
func (c *cluster) listNearestNodes(home *world.Node) []*world.Node {
	others := c.listNodes(func(node *world.Node) bool { return node.Self.Site != home.Self.Site })
	slices.SortStableFunc(others, func(a, b *world.Node) int { return cmp.Compare(c.GetRTT(home, a), c.GetRTT(home, b)) })
	return append([]*world.Node{home}, others...)
}

func (d *document) newClient(kind clientKind) *client {
	d.counters["client.added"]++
	c := &client{document: d, kind: kind, name: fmt.Sprint("client", d.counters["client.added"]), expectedSeqs: map[uint64][]uint64{}}
	c.reader = d.history.BeginRead(c.name, 0)
	c.Client = d.NewClient(testbed.ClientConfig{
		Options:    service.OpenOptions{DocumentID: d.id, ClientID: c.name, Editor: kind == editorClient, Residency: d.residency},
		HasSession: kind == editorClient || kind == viewerClient, History: d.history,
		OnConnect: c.handleConnect, OnAppend: c.observeAppend, OnOpened: c.handleOpened, OnPage: c.handlePage, OnError: c.handleError,
	})
	return c
}

// submitEdits adds count edits of at least sizeBytes each. A conditional client takes one at a time.
func (c *client) submitEdits(count, sizeBytes int) {
	if c.IsClosed() || c.kind == viewerClient {
		return
	}
	var edits [][]byte
	for index := range count {
		edits = append(edits, fmt.Appendf(make([]byte, sizeBytes), "%s/%d", c.name, c.AckedCount()+uint64(c.PendingCount()+index)+1))
	}
	submittedAt := c.Now()
	c.SubmitEdits(func(*wire.Response) {
		c.counters["client.ack"]++
		if c.onAck != nil {
			c.onAck(c.Now() - submittedAt)
		}
	}, edits...)
}

// observeAppend returns the check of the response to request.
func (c *client) observeAppend(request *wire.Append) func(*wire.Response) {
	clientSeq, allowed := request.FirstClientSeq, []wire.ErrorCode{}
	if c.kind == conditionalClient {
		request.ExpectedSeq = new(c.group.Seq())
		c.expectedSeqs[clientSeq] = append(c.expectedSeqs[clientSeq], c.group.Seq())
		allowed = append(allowed, wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH)
	}
	// A client that keeps its connection after an error also sees the refusals of the appends behind it.
	if c.Nodes != nil && clientSeq > c.AckedCount()+1 {
		allowed = append(allowed, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP)
	}
	firstEdit, through := &wire.Append{ClientId: c.name, FirstClientSeq: clientSeq, Edits: [][]byte{request.Edits[0]}}, c.Connection()
	return c.wrapCallback(through.Node, func(response *wire.Response) {
		if through == c.Connection() {
			c.checkError(response.Error, allowed...)
		}
		for _, ack := range response.Acks {
			c.lastAppend = firstEdit
			for offset := range uint64(ack.Count) {
				c.checkAck(clientSeq, ack.FirstSeq+offset)
				clientSeq++
			}
		}
	})
}

func (c *client) checkAck(clientSeq, seq uint64) {
	switch {
	case c.group.FindSeq(c.name, clientSeq) != seq:
		c.reportf("I2 ack without commit", "%s acknowledged client_seq %d of %s as seq %d", c.id, clientSeq, c.name, seq)
	case c.kind == conditionalClient && !slices.Contains(c.expectedSeqs[clientSeq], seq-1):
		c.reportf("expected_seq ignored", "%s applied an edit with expected_seq in %v as seq %d", c.id, c.expectedSeqs[clientSeq], seq)
	case clientSeq <= c.AckedCount():
		c.counters["client.repeated_ack"]++
	}
}
