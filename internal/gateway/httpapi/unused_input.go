package httpapi

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	conditionAdvice = "the conditions are the parameters expected_seq, for an append, and history_id"
	digestAdvice    = "the node checks no digest"
	overrideAdvice  = "send the method itself"
)

// unsupportedHeaders change the meaning of a request, so ignoring one would do what the client has not
// asked for. Other headers are ignored, because browsers and proxies add their own.
var unsupportedHeaders = map[string]string{
	"If-Match": conditionAdvice, "If-None-Match": conditionAdvice, "If-Range": conditionAdvice,
	"If-Modified-Since": conditionAdvice, "If-Unmodified-Since": conditionAdvice,
	"Content-Md5": digestAdvice, "Digest": digestAdvice, "Content-Digest": digestAdvice, "Repr-Digest": digestAdvice,
	"X-Http-Method-Override": overrideAdvice, "X-Http-Method": overrideAdvice, "X-Method-Override": overrideAdvice,
	"Range":           "select edits with the parameters after and limit",
	"Content-Range":   "send the whole body in one request",
	"Idempotency-Key": "the parameters client_id and client_seq make an append safe to repeat",
}

// CheckPlainRequest refuses a request with a body, an unsupported header, or other parameters than names.
func CheckPlainRequest(w http.ResponseWriter, r *http.Request, names ...string) *protocol.Error {
	limitBodyWait(w, r)
	return cmp.Or(CheckRequestHead(r, names...), refuseBody(r))
}

// CheckRequestHead is CheckPlainRequest for an endpoint that may take a body.
func CheckRequestHead(r *http.Request, names ...string) *protocol.Error {
	return cmp.Or(parseQuery(r.URL.RawQuery, names).failure, checkHeaders(r))
}

// limitBodyWait is needed because net/http reads the rest of a refused body, and would wait without limit.
func limitBodyWait(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength != 0 {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(service.RequestTimeout))
	}
}

func checkHeaders(r *http.Request) *protocol.Error {
	for name := range r.Header {
		if advice, found := unsupportedHeaders[name]; found {
			return protocol.NewError(protocol.CodeInvalidRequest, "the header %s is not supported; %s", name, advice)
		}
	}
	if count := len(r.Header["Authorization"]); count > 1 {
		return protocol.NewError(protocol.CodeInvalidRequest, "the header Authorization is given %d times", count)
	}
	return nil
}

// refuseBody accepts an empty body, also in the chunked encoding.
func refuseBody(r *http.Request) *protocol.Error {
	isEmpty := r.ContentLength == 0
	if r.ContentLength < 0 {
		_, err := io.ReadFull(r.Body, make([]byte, 1))
		isEmpty = errors.Is(err, io.EOF)
	}
	if isEmpty {
		return nil
	}
	return protocol.NewError(protocol.CodeInvalidRequest, "this endpoint takes no body; send content with POST /v1/docs/{id}/edits")
}
