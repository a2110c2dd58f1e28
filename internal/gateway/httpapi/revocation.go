package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"time"
	"unicode/utf8"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/convert"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/security/auth"
)

const (
	// maxRevocationBytes holds a subject and a prefix of which every byte is escaped.
	maxRevocationBytes = 4 << 10
	// revokedCallTimeout is how long a request may continue after a revocation of its token. Its connection is then closed.
	revokedCallTimeout = time.Second
)

// revocationBody is the request and the response of POST /v1/revocations.
type revocationBody struct {
	Subject string `json:"subject"`
	// Prefix is required, because its omission must not revoke a subject for every tenant.
	Prefix *string `json:"prefix"`
}

// ServeRevocations serves a request whose path is /v1/revocations.
func (h *Handler) ServeRevocations(w http.ResponseWriter, r *http.Request) {
	h.serveCall(w, r, func(c *call) *protocol.Error {
		if r.Method != http.MethodPost {
			return problem.RefuseMethod(w, r, http.MethodPost)
		}
		body, failure := c.readRevocation()
		if failure = cmp.Or(CheckRequestHead(r), failure); failure != nil {
			return failure
		}
		grant, failure := c.config.Verifier.AuthorizeRevocation(auth.GetBearerToken(r), *body.Prefix)
		if failure != nil {
			return failure
		}
		c.target.DocumentID, c.target.Tenant, c.receivedAt = *body.Prefix, grant.Tenant(), time.Now()
		if _, failure = c.submitRequest(convert.NewRevokeRequest(body.Subject, grant)); failure == nil {
			writeJSON(w, http.StatusOK, body)
		}
		return failure
	})
}

func (c *call) readRevocation() (body revocationBody, failure *protocol.Error) {
	const form = `the body must be the JSON object {"subject": "...", "prefix": "..."}`
	data, failure := c.readBody(maxRevocationBytes, protocol.NewError(protocol.CodeInvalidRequest, "%s, in at most %d bytes", form, maxRevocationBytes))
	if failure != nil {
		return body, failure
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	switch err := decoder.Decode(&body); {
	case err != nil:
		return body, protocol.NewError(protocol.CodeInvalidRequest, "%s: %v", form, err)
	case !json.Valid(data) || !utf8.Valid(data):
		return body, protocol.NewError(protocol.CodeInvalidRequest, "%s, once and in UTF-8", form)
	case body.Prefix == nil:
		return body, protocol.NewError(protocol.CodeInvalidRequest, `"prefix" is missing; the empty prefix "" covers every document`)
	default:
		return body, convert.ValidateRevocation(body.Subject, *body.Prefix)
	}
}

// watchRevocation ends the call if grant is revoked before stop: a wait ends at once, and a transfer after revokedCallTimeout.
func (c *call) watchRevocation(grant *auth.Grant, scope auth.Scope) (stop func()) {
	if grant.Subject() == "" {
		return func() {}
	}
	ctx, cancel := context.WithCancel(c.request.Context())
	request, finished := c.request.WithContext(ctx), make(chan struct{})
	c.request = request
	stopWatch := c.config.Verifier.WatchRevocation(grant, scope, func(failure *protocol.Error) {
		c.revocation.Store(failure)
		cancel()
		select {
		case <-finished:
		case <-time.After(revokedCallTimeout):
			socket.CloseConnection(request)
		}
	})
	return func() {
		stopWatch()
		close(finished)
		cancel()
	}
}
