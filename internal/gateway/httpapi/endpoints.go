package httpapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"math"
	"net/http"
	"net/url"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/convert"
	"github.com/bivane/fabric/internal/gateway/pagememo"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/serving/service"
)

var errEditTooLarge = protocol.NewError(protocol.CodeEditTooLarge, "the edit exceeds the limit of %d bytes (4 MiB)", service.MaxEditBytes)

func (c *call) createDocument() *protocol.Error {
	response, failure := c.submitRequest(&wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}})
	if failure == nil {
		return c.writeJobResult(newCreationResult(c.target.DocumentID, response.Created))
	}
	return failure
}

func newCreationResult(documentID string, isNew bool) jobResult {
	status := http.StatusOK
	if isNew {
		status = http.StatusCreated
	}
	return jobResult{status: status, body: createBody{ID: documentID, Created: isNew}}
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
	edits.Edits, edits.Subject, edits.IsBot, edits.TokenIssuedAt = [][]byte{data}, c.target.Subject, c.target.IsBot, c.target.TokenIssuedAt
	conflict := checkFirstEdit(edits)
	edits.RequiresDocument = conflict != nil
	request := &wire.Request{Operation: &wire.Request_Append{Append: edits}}
	if len(data) <= capacity.MaxSmallInputBytes {
		response, failure := c.submitRequest(request)
		return c.writeJobResult(newAppendResult(response, failure, conflict))
	}
	if edits.IsAnonymous {
		return c.serveAnonymousAppend(edits, conflict)
	}
	return c.serveJob(jobSpec{
		body: data,
		run: func(ctx context.Context) jobResult {
			// The fabric renews a fence count only until the request's deadline (I11).
			request.SetElapsed(time.Since(c.receivedAt))
			response, failure := c.submitStep(context.WithoutCancel(ctx), c.target, request)
			return newAppendResult(response, failure, conflict)
		},
		// An attempt at another node may have succeeded since a refusal.
		acceptJoined: func(result jobResult) (bool, *protocol.Error) { return result.failure == nil, nil },
	})
}

// newAppendResult takes the result of checkFirstEdit as conflict.
func newAppendResult(response *wire.Response, failure, conflict *protocol.Error) jobResult {
	if failure.GetCode() == protocol.CodeNotFound {
		failure = cmp.Or(conflict, failure)
	}
	if failure != nil {
		return jobResult{failure: failure}
	}
	ack := response.Acks[0]
	return newJobResult(ackBody{
		Seq: ack.FirstSeq, Epoch: ack.Epoch, Owner: ack.Owner, StoredAt: ack.StoredAt, HistoryID: ack.HistoryId,
		Hops: response.ForwardCount, LookupHops: response.LookupHops, Redirects: response.RedirectCount,
	}, nil)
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
	request.AcceptsInterim = true
	response, failure := c.submitRequest(request)
	if failure != nil {
		return failure
	}
	body := pageBody{page: response.Page, after: after}
	if pagememo.IsLarge(body.page) || c.stream != nil {
		return c.writeLargePage(body)
	}
	c.writeSmallPage(body)
	return nil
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
