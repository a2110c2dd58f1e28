// Package httpapi serves the document endpoints of the HTTP API.
package httpapi

import (
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/convert"
	"github.com/bivane/fabric/internal/gateway/download"
	"github.com/bivane/fabric/internal/gateway/pagememo"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

// Config holds the dependencies of a Handler.
type Config struct {
	Service    service.Service
	Verifier   *auth.Verifier
	Gate       *capacity.Gate
	Hub        *socket.Hub
	CountError func(*protocol.Error)
	Yjs        Yjs
	Downloads  download.Source
	// IsStopping reports that the node waits for its requests to end.
	IsStopping func() bool
}

// Handler serves the paths under /v1/docs/.
type Handler struct {
	config                    Config
	plainRuns, compressedRuns pagememo.Memo[[]byte]
	jobs                      *jobTable
}

// endpoint writes its response, or returns an error without writing.
type endpoint struct {
	permission auth.Permission
	serve      func(*call) *protocol.Error
	// parameters are those that serve reads. Every endpoint also takes history_id.
	parameters []string
	hasBody    bool
	// auditedAction, unless it is empty, names the request in the log.
	auditedAction string
	// isForPrefix makes the target a prefix, and not a document.
	isForPrefix bool
}

var (
	readEndpoint = endpoint{
		permission: auth.Read, serve: (*call).readDocument, parameters: []string{"after", "limit", "known_seq", "at_seq", "at_time"},
	}
	appendEndpoint = endpoint{
		permission: auth.Write, serve: (*call).appendEdit, parameters: []string{"client_id", "client_seq", "expected_seq", "known_seq", "residency"},
		hasBody: true,
	}
	snapshotEndpoint = endpoint{
		permission: auth.Snapshot, serve: (*call).writeSnapshot, parameters: []string{"seq", "fence_count", "is_retry", "snapshot_index"}, hasBody: true,
	}
	moveEndpoint = endpoint{
		permission: auth.Admin, auditedAction: "move", serve: (*call).moveDocument, parameters: []string{"site", "fence_count", "is_retry"},
	}
)

// endpoints is indexed by the path after the document ID, and then by method.
var endpoints = map[string]map[string]endpoint{
	"": {
		http.MethodPut:    {permission: auth.Write, serve: (*call).createOrCopy, parameters: []string{"copy_from", "at_seq", "residency"}},
		http.MethodGet:    readEndpoint,
		http.MethodHead:   readEndpoint,
		http.MethodDelete: {permission: auth.Admin, auditedAction: "delete", serve: (*call).deleteDocument},
	},
	"/edits":    {http.MethodPost: appendEndpoint},
	"/snapshot": {http.MethodPut: snapshotEndpoint},
	"/location": {http.MethodGet: {permission: auth.Read, serve: (*call).locateDocument}},
	"/versions": {http.MethodGet: {permission: auth.History, serve: (*call).listVersions, parameters: []string{"before", "limit"}}},
	"/move":     {http.MethodPost: moveEndpoint},
}

// New returns a Handler.
func New(config Config) *Handler { return &Handler{config: config, jobs: newJobTable()} }

// ServeDocument serves a request whose escaped path is /v1/docs/ followed by path.
func (h *Handler) ServeDocument(w http.ResponseWriter, r *http.Request, path string) {
	h.serveCall(w, r, func(c *call) *protocol.Error { return c.dispatchRequest(path) })
}

// ServeCollection serves a request whose path is /v1/docs.
func (h *Handler) ServeCollection(w http.ResponseWriter, r *http.Request) {
	h.serveCall(w, r, func(c *call) (failure *protocol.Error) {
		if r.Method == http.MethodGet {
			return c.servePrefixEndpoint(listEndpoint)
		} else if r.Method != http.MethodPost {
			return problem.RefuseMethod(w, r, http.MethodGet, http.MethodPost)
		}
		selected := endpoint{permission: auth.Write, serve: (*call).createWithGeneratedID, parameters: []string{"prefix", "residency"}}
		query := parseQuery(r.URL.RawQuery, selected.parameters)
		prefix, _ := query.getString("prefix")
		c.target.DocumentID, failure = convert.DrawIDStem(prefix)
		if failure = cmp.Or(query.failure, failure); failure != nil {
			return failure
		}
		return c.serveEndpoint(selected)
	})
}

func (h *Handler) serveCall(w http.ResponseWriter, r *http.Request, dispatch func(*call) *protocol.Error) {
	limitBodyWait(w, r)
	c := &call{Handler: h, response: w, request: r, controller: http.NewResponseController(w), isAbandoned: socket.WatchAbandonment(r)}
	defer func() { c.bodyMemory.Release() }()
	if failure := dispatch(c); failure != nil {
		h.config.CountError(failure)
		if c.stream != nil {
			panic(http.ErrAbortHandler) // The status has been sent, so only an incomplete body can report the failure.
		}
		c.writeError(failure)
	}
}

func (c *call) dispatchRequest(path string) *protocol.Error {
	escapedID, _, _ := strings.Cut(path, "/")
	methods, found := endpoints[path[len(escapedID):]]
	if !found {
		return protocol.NewError(protocol.CodeUnknownEndpoint,
			"a document has no endpoint %.100q; write a slash in its ID as %%2F", path[len(escapedID):])
	}
	return c.dispatchMethod(escapedID, methods)
}

func (c *call) dispatchMethod(escapedID string, methods map[string]endpoint) (failure *protocol.Error) {
	selected, found := methods[c.request.Method]
	if !found {
		return problem.RefuseMethod(c.response, c.request, slices.Sorted(maps.Keys(methods))...)
	}
	if c.target.DocumentID, failure = ParseDocumentID(escapedID); failure != nil {
		return failure
	}
	return c.serveEndpoint(selected)
}

func (c *call) serveEndpoint(selected endpoint) *protocol.Error {
	authorize := c.config.Verifier.Authorize
	if selected.isForPrefix {
		authorize = c.config.Verifier.AuthorizePrefix
	}
	grant, failure := authorize(auth.GetBearerToken(c.request), c.target.DocumentID, selected.permission)
	if failure != nil {
		return failure
	}
	c.grant = grant
	if selected.auditedAction != "" {
		c.config.Verifier.LogAction(selected.auditedAction, grant, c.target.DocumentID)
	}
	defer c.watchRevocation(grant, auth.Scope{ID: c.target.DocumentID, IsPrefix: selected.isForPrefix})()
	if failure = c.parseInput(selected); failure != nil {
		return failure
	}
	if failure = c.target.ApplyGrant(grant, selected.permission, c.query.getOptionalString("residency")); failure != nil {
		return failure
	}
	if failure = c.config.Hub.AdmitRequest(c.target.Tenant); failure != nil {
		c.response.Header().Set("Connection", "close") // An idle connection would keep its socket.
		return failure
	}
	defer c.config.Hub.EndRequest(c.target.Tenant)
	class := admission.Read
	if selected.hasBody {
		class = admission.Edit
	}
	socket.RecordClass(c.request, class)
	arrival := socket.TakeArrival(c.request)
	c.receivedAt = time.Now().Add(-arrival.Wait)
	if failure = c.checkEventLoop(); failure != nil {
		return failure
	}
	if failure = c.config.Gate.WaitForTenant(c.request.Context(), capacity.MaxAdmissionWait-arrival.Wait, c.target.Tenant, class); failure != nil {
		return failure
	}
	arrival.Wait = time.Since(c.receivedAt)
	if failure = c.config.Gate.WaitForAdmission(c.request.Context(), arrival, class, callBytes); failure != nil {
		return failure
	}
	defer c.config.Gate.Release(class, callBytes)
	return selected.serve(c)
}

// parseInput refuses each part of the request that selected would not use.
func (c *call) parseInput(selected endpoint) *protocol.Error {
	c.query = parseQuery(c.request.URL.RawQuery, append([]string{"history_id"}, selected.parameters...))
	if historyID := c.query.getNumber("history_id", 1); historyID != nil {
		c.target.HistoryID = *historyID
	}
	c.target.KeepsDeleted = !c.query.getBoolean("gc", true)
	if failure := cmp.Or(c.query.failure, checkHeaders(c.request)); failure != nil || selected.hasBody {
		return failure
	}
	return refuseBody(c.request)
}

// ParseDocumentID decodes and validates a percent-encoded document ID.
func ParseDocumentID(escaped string) (string, *protocol.Error) {
	documentID, err := url.PathUnescape(escaped)
	if err != nil {
		return "", protocol.NewError(protocol.CodeInvalidDocumentID, "the document ID has an %v", err)
	}
	// The fabric keeps the ID, which must not keep the whole request line in memory.
	return strings.Clone(documentID), protocol.ValidateDocumentID(documentID)
}
