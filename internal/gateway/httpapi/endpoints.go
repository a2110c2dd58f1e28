package httpapi

import (
	"cmp"
	"crypto/rand"
	"math"
	"net/http"
	"net/url"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/convert"
	"github.com/bivane/fabric/internal/gateway/pagememo"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/serving/routing"
	"github.com/bivane/fabric/internal/serving/service"
)

// replyMargin lets the fabric's more specific error arrive before a deadline.
const replyMargin = 200 * time.Millisecond

var (
	errEditTooLarge = protocol.NewError(protocol.CodeEditTooLarge,
		"the edit exceeds the limit of %d bytes (4 MiB)", service.MaxEditBytes)
	errSnapshotTooLarge = protocol.NewError(protocol.CodeDocumentTooLarge,
		"the snapshot exceeds the document limit of %d bytes (128 MiB)", service.MaxDocumentBytes)
)

func (c *call) createDocument() *protocol.Error {
	response, failure := c.submitRequest(&wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}})
	if failure == nil {
		c.writeCreated(response.Created)
	}
	return failure
}

func (c *call) writeCreated(isNew bool) {
	status := http.StatusOK
	if isNew {
		status = http.StatusCreated
	}
	writeJSON(c.response, status, createBody{ID: c.target.DocumentID, Created: isNew})
}

func (c *call) createWithGeneratedID() *protocol.Error {
	response, failure := c.submitRequest(convert.NewGeneratedCreate())
	if failure == nil {
		c.response.Header().Set("Location", "/v1/docs/"+url.PathEscape(response.DocumentId))
		writeJSON(c.response, http.StatusCreated, createBody{ID: response.DocumentId, Created: true})
	}
	return failure
}

func (c *call) deleteDocument() *protocol.Error {
	_, failure := c.submitRequest(&wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}})
	if failure == nil {
		c.response.WriteHeader(http.StatusNoContent)
	}
	return failure
}

// parseAppend returns the append that query describes, without its edit.
func parseAppend(query *query) (*wire.Append, *protocol.Error) {
	clientID, identified := query.getString("client_id")
	clientSeq, expectedSeq := query.getNumber("client_seq", 1), query.getNumber("expected_seq", 0)
	if identified != (clientSeq != nil) {
		query.recordError("the parameters client_id and client_seq require each other")
	}
	knownSeq := query.getNumber("known_seq", 0)
	if knownSeq != nil && !identified {
		query.recordError("the parameter known_seq requires client_id")
	}
	if query.failure != nil {
		return nil, query.failure
	}
	if !identified {
		// The fabric's own retries of this request need an identity (I4).
		return &wire.Append{ClientId: service.MakeRequestClientID(rand.Text()), FirstClientSeq: 1, ExpectedSeq: expectedSeq, IsAnonymous: true}, nil
	}
	return &wire.Append{ClientId: clientID, FirstClientSeq: *clientSeq, ExpectedSeq: expectedSeq, KnownSeq: knownSeq}, protocol.ValidateClientID(clientID)
}

// checkFirstEdit returns why edits cannot start a document, which they then must not create.
func checkFirstEdit(edits *wire.Append) (conflict *protocol.Error) {
	switch {
	case service.IsForeignAlias(edits.ClientId, edits.Subject):
		return problem.FromWire(service.NewClientIDTakenError(edits.ClientId, edits.Subject))
	case edits.FirstClientSeq > 1:
		conflict = protocol.NewError(protocol.CodeClientSeqGap, "client_seq is %d, and the document does not exist", edits.FirstClientSeq)
	case edits.GetExpectedSeq() > 0:
		conflict = protocol.NewError(protocol.CodeExpectedSeqMismatch, "expected_seq is %d, and the document does not exist", *edits.ExpectedSeq)
	default:
		return nil
	}
	conflict.NextClientSeq = 1
	return conflict
}

func (c *call) appendEdit() *protocol.Error {
	edits, failure := parseAppend(c.query)
	if failure != nil {
		return failure
	}
	data, failure := c.readBody(service.MaxEditBytes, errEditTooLarge)
	if failure != nil {
		return failure
	}
	edits.Edits, edits.Subject, edits.IsBot = [][]byte{data}, c.target.Subject, c.target.IsBot
	conflict := checkFirstEdit(edits)
	edits.RequiresDocument = conflict != nil
	response, failure := c.submitRequest(&wire.Request{Operation: &wire.Request_Append{Append: edits}})
	if failure.GetCode() == protocol.CodeNotFound {
		failure = cmp.Or(conflict, failure)
	}
	if failure != nil {
		return failure
	}
	ack := response.Acks[0]
	writeJSON(c.response, http.StatusOK, ackBody{
		Seq: ack.FirstSeq, Epoch: ack.Epoch, Owner: ack.Owner, StoredAt: ack.StoredAt, HistoryID: ack.HistoryId,
		Hops: response.ForwardCount, LookupHops: response.LookupHops, Redirects: response.RedirectCount,
	})
	return nil
}

func (c *call) readDocument() *protocol.Error {
	query, read := c.query, &wire.Read{}
	if after := query.getNumber("after", 0); after != nil {
		read.After = *after
	}
	query.getNumber("known_seq", 0) // A linearizable page is at least as recent as any that the client knows.
	if limit := query.getNumber("limit", 0); limit != nil {
		read.Limit = new(uint32(min(*limit, math.MaxInt32)))
	}
	request, failure := c.buildReadRequest(read)
	if failure != nil {
		return failure
	}
	after := read.After
	response, failure := c.submitRequest(request)
	if failure != nil {
		return failure
	}
	body := pageBody{response.Page, after}
	if pagememo.IsLarge(body.page) {
		return c.writeLargePage(body)
	}
	c.writeSmallPage(body)
	return nil
}

func (c *call) writeSnapshot() *protocol.Error {
	query := c.query
	seq, snapshotIndex, fence := query.getNumber("seq", 1), query.getNumber("snapshot_index", 0), query.getFence()
	if seq == nil {
		query.recordError("the parameter seq is required")
	}
	if query.failure != nil {
		return query.failure
	}
	data, failure := c.readBody(service.MaxDocumentBytes, errSnapshotTooLarge)
	if failure != nil {
		return failure
	}
	snapshot := &wire.Snapshot{Seq: *seq, Data: data}
	if snapshotIndex != nil {
		snapshot.Base = &wire.SnapshotBase{Seq: *seq, SnapshotIndex: *snapshotIndex}
	}
	if failure = c.submitSnapshot(snapshot, fence); failure.GetCode() == protocol.CodeExpectedSeqMismatch {
		return protocol.NewError(protocol.CodeUnavailable, "%s", failure.Message)
	}
	return failure
}

func (c *call) submitSnapshot(snapshot *wire.Snapshot, fence *protocol.Fence) (failure *protocol.Error) {
	c.target.ReceivedAt = c.receivedAt
	if failure = c.config.Yjs.PrepareSnapshot(c.request.Context(), &c.target, snapshot, fence); failure != nil {
		return failure
	}
	// The check and the write share one timeout. A document whose check alone exceeds it must still get its snapshot, in one more second.
	checkDuration := time.Since(c.receivedAt)
	if checkDuration > routing.GetTimeout(0) {
		checkDuration = routing.GetTimeout(0) - time.Second
	}
	c.receivedAt, c.deadline = time.Now(), time.After(routing.GetTimeout(len(snapshot.Data))-checkDuration+replyMargin)
	_, failure = c.submitRequest(convert.ApplyFence(&wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}, fence))
	if failure == nil {
		writeJSON(c.response, http.StatusOK, snapshotBody{Seq: snapshot.Seq})
	}
	return failure
}

func (c *call) locateDocument() *protocol.Error {
	return c.serveLocation(wire.NewLocateRequest())
}

func (c *call) moveDocument() *protocol.Error {
	site, _ := c.query.getString("site")
	fence := c.query.getFence()
	if failure := cmp.Or(c.query.failure, protocol.ValidateSiteName(site)); failure != nil {
		return failure
	}
	return c.serveLocation(convert.ApplyFence(&wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: site}}}, fence))
}

func (c *call) serveLocation(request *wire.Request) *protocol.Error {
	response, failure := c.submitRequest(request)
	if failure == nil {
		writeJSON(c.response, http.StatusOK, convert.Location(response.Location))
	}
	return failure
}
