// Package problem converts the fabric's errors to client errors, and writes those as RFC 9457
// problem details.
package problem

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
)

// statusByCode holds the codes whose status is not 503 (retryable) or 400 (terminal).
var statusByCode = map[string]int{
	protocol.CodeTokenMissing:        http.StatusUnauthorized,
	protocol.CodeTokenInvalid:        http.StatusUnauthorized,
	protocol.CodeTokenExpired:        http.StatusUnauthorized,
	protocol.CodeTokenRevoked:        http.StatusUnauthorized,
	protocol.CodeTooManyRevocations:  http.StatusConflict,
	protocol.CodePermissionDenied:    http.StatusForbidden,
	protocol.CodeClientIDTaken:       http.StatusForbidden,
	protocol.CodeOriginForbidden:     http.StatusForbidden,
	protocol.CodeNotFound:            http.StatusNotFound,
	protocol.CodeUnknownEndpoint:     http.StatusNotFound,
	protocol.CodeMethodNotAllowed:    http.StatusMethodNotAllowed,
	protocol.CodeClientSeqGap:        http.StatusConflict,
	protocol.CodeClientSeqReused:     http.StatusConflict,
	protocol.CodeClientExpired:       http.StatusConflict,
	protocol.CodeAlreadyApplied:      http.StatusConflict,
	protocol.CodeExpectedSeqMismatch: http.StatusConflict,
	protocol.CodeSnapshotBeyondEnd:   http.StatusConflict,
	protocol.CodeSnapshotIncomplete:  http.StatusConflict,
	protocol.CodeMissingDependency:   http.StatusConflict,
	protocol.CodeHistoryChanged:      http.StatusConflict,
	protocol.CodeMoveRefused:         http.StatusConflict,
	protocol.CodeUpgradePending:      http.StatusConflict,
	protocol.CodeInvalidCursor:       http.StatusGone,
	protocol.CodeAlreadyExists:       http.StatusConflict,
	protocol.CodeHistoryExpired:      http.StatusGone,
	protocol.CodeDeleted:             http.StatusGone,
	protocol.CodeEditTooLarge:        http.StatusRequestEntityTooLarge,
	protocol.CodeDocumentTooLarge:    http.StatusRequestEntityTooLarge,
	protocol.CodePresenceTooLarge:    http.StatusRequestEntityTooLarge,
	protocol.CodeDiskFull:            http.StatusInsufficientStorage,
	protocol.CodeOverloaded:          http.StatusTooManyRequests,

	protocol.CodeResidencyConflict:      http.StatusForbidden,
	protocol.CodeResidencyUnsatisfiable: http.StatusUnprocessableEntity,
}

// details is the body of an error response. Its type is the default, "about:blank".
type details struct {
	Type          string  `json:"type"`
	Title         string  `json:"title"`
	Status        int     `json:"status"`
	Detail        string  `json:"detail"`
	Code          string  `json:"code"`
	Retryable     bool    `json:"retryable"`
	RetryAfterMs  uint32  `json:"retry_after_ms,omitempty"`
	Seq           *uint64 `json:"seq,omitempty"`
	NextClientSeq uint64  `json:"next_client_seq,omitempty"`
}

// FromWire converts an error of the fabric. It returns nil for nil.
func FromWire(failure *wire.Error) *protocol.Error {
	if failure == nil {
		return nil
	}
	code := strings.ToLower(strings.TrimPrefix(failure.Code.String(), "ERROR_CODE_"))
	if failure.Code == wire.ErrorCode_ERROR_CODE_REDIRECT || failure.Code == wire.ErrorCode_ERROR_CODE_FENCED {
		code = protocol.CodeUnavailable
	}
	if failure.IsDiskFull {
		code = protocol.CodeDiskFull
	}
	converted := protocol.NewError(code, "%s", failure.Message)
	converted.Seq, converted.NextClientSeq = failure.Seq, failure.NextClientSeq
	converted.RetryAfterMs = cmp.Or(failure.RetryAfterMs, converted.RetryAfterMs)
	return converted
}

// GetStatus returns the HTTP status of failure.
func GetStatus(failure *protocol.Error) int {
	if status, found := statusByCode[failure.Code]; found {
		return status
	}
	if failure.Retryable {
		return http.StatusServiceUnavailable
	}
	return http.StatusBadRequest
}

// Write sends failure as the response.
func Write(w http.ResponseWriter, failure *protocol.Error) {
	status := GetStatus(failure)
	body := details{
		Type: "about:blank", Title: http.StatusText(status), Status: status, Detail: failure.Message, Code: failure.Code,
		Retryable: failure.Retryable, RetryAfterMs: failure.RetryAfterMs, NextClientSeq: failure.NextClientSeq,
	}
	if failure.Code == protocol.CodeExpectedSeqMismatch || failure.Code == protocol.CodeSnapshotBeyondEnd ||
		failure.Code == protocol.CodeInProgress && failure.Seq > 0 {
		body.Seq = &failure.Seq
	}
	header := w.Header()
	header.Set("Content-Type", "application/problem+json")
	header.Set("Cache-Control", "no-store")
	if failure.Retryable {
		header.Set("Retry-After", strconv.Itoa(int(failure.RetryAfterMs+999)/1000))
	}
	if status == http.StatusUnauthorized {
		header.Set("WWW-Authenticate", `Bearer realm="bivane"`)
	}
	encoded, _ := json.Marshal(body) // Every field has a JSON encoding.
	encoded = append(encoded, '\n')
	// With a length, the response is complete as soon as it is flushed.
	header.Set("Content-Length", strconv.Itoa(len(encoded)))
	w.WriteHeader(status)
	_, _ = w.Write(encoded) // It fails only if the client has disconnected.
}

// RefuseMethod sets the Allow header, and returns the error for a request with any other method.
func RefuseMethod(w http.ResponseWriter, r *http.Request, allowed ...string) *protocol.Error {
	w.Header().Set("Allow", strings.Join(allowed, ", "))
	return protocol.NewError(protocol.CodeMethodNotAllowed,
		"the method is %.16s; this endpoint allows %s", r.Method, strings.Join(allowed, ", "))
}
