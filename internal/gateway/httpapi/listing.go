package httpapi

import (
	"cmp"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/convert"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/security/auth"
)

// maxWaitSeconds is below the idle timeouts that load balancers have by default.
const maxWaitSeconds = 50

var (
	listEndpoint    = endpoint{permission: auth.Read, serve: (*call).listDocuments, parameters: []string{"prefix", "after", "limit"}, isForPrefix: true}
	changesEndpoint = endpoint{permission: auth.Read, serve: (*call).readChanges, parameters: []string{"prefix", "cursor", "wait_s"}, isForPrefix: true}
)

type listBody struct {
	Documents []protocol.ListedDocumentJSON `json:"documents"`
	More      bool                          `json:"more"`
}

// ServeChanges serves a request whose path is /v1/changes.
func (h *Handler) ServeChanges(w http.ResponseWriter, r *http.Request) {
	h.serveCall(w, r, func(c *call) *protocol.Error {
		if r.Method != http.MethodGet {
			return problem.RefuseMethod(w, r, http.MethodGet)
		}
		return c.servePrefixEndpoint(changesEndpoint)
	})
}

func (c *call) servePrefixEndpoint(selected endpoint) *protocol.Error {
	query := parseQuery(c.request.URL.RawQuery, selected.parameters)
	c.target.DocumentID, _ = query.getString("prefix")
	if failure := cmp.Or(query.failure, protocol.ValidatePrefix("prefix", c.target.DocumentID)); failure != nil {
		return failure
	}
	return c.serveEndpoint(selected)
}

func (c *call) listDocuments() *protocol.Error {
	after, _ := c.query.getString("after")
	request, failure := convert.NewListRequest(c.target.DocumentID, after, *cmp.Or(c.query.getNumber("limit", 1), new(uint64)))
	if failure = cmp.Or(c.query.failure, failure); failure != nil {
		return failure
	}
	response, failure := c.submitRequest(request)
	if failure != nil {
		return failure
	}
	list := convert.DocumentList(response.SummaryPage)
	body := listBody{Documents: []protocol.ListedDocumentJSON{}, More: list.More}
	for _, listed := range list.Documents {
		body.Documents = append(body.Documents, listed.ToJSON())
	}
	writeJSON(c.response, http.StatusOK, body)
	return nil
}

func (c *call) readChanges() *protocol.Error {
	cursor, _ := c.query.getString("cursor")
	waitSeconds := *cmp.Or(c.query.getNumber("wait_s", 0), new(uint64))
	if c.query.failure != nil {
		return c.query.failure
	}
	waitUntil := c.receivedAt.Add(time.Duration(min(waitSeconds, maxWaitSeconds)) * time.Second)
	var page *protocol.ChangePage
	for {
		request, _ := convert.NewChangesRequest(c.target.DocumentID, cursor)
		response, failure := c.submitRequest(request)
		if failure == nil {
			page = convert.ChangePage(response.SummaryPage)
			cursor = page.Cursor
		}
		// A request that waits anyway skips a poll for which the node has no capacity.
		if failure != nil && failure.Code != protocol.CodeOverloaded {
			return failure
		}
		if len(page.GetChanges()) > 0 || page.GetMore() || !c.waitForNextPoll(waitUntil) {
			if revocation := c.revocation.Load(); revocation != nil || page == nil {
				return cmp.Or(revocation, failure)
			}
			writeJSON(c.response, http.StatusOK, page.ToJSON())
			return nil
		}
		c.receivedAt = time.Now()
	}
}

// waitForNextPoll reports whether the request should poll again. It may not once its token has expired.
func (c *call) waitForNextPoll(waitUntil time.Time) bool {
	remaining := time.Until(waitUntil)
	if remaining <= 0 {
		return false
	}
	select {
	case <-time.After(min(remaining, protocol.ChangePollInterval-rand.N(protocol.ChangePollInterval/4))):
		_, failure := c.config.Verifier.AuthorizePrefix(auth.GetBearerToken(c.request), c.target.DocumentID, auth.Read)
		return failure == nil && !c.config.IsStopping()
	case <-c.request.Context().Done():
		return false
	}
}
