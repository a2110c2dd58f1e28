package room_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/serving/service"
)

// retryReadAfterAnEdit repeats a refused read of a document whose erasure outlasts a request, and which has changed since.
func retryReadAfterAnEdit(t *testing.T) (body string, duration time.Duration) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(secretEdits...)
	f.service.AddFlags(documentID, wire.FlagYjs)
	snapshotCount := 0
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		switch {
		case request.GetRead() != nil && request.GetElapsed() >= service.RequestTimeout:
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the deadline has passed"))
		case request.GetSnapshot() == nil:
			done(execute())
		default:
			// The first erasure does not end, so the retry cannot find its result.
			if snapshotCount++; snapshotCount > 1 {
				time.AfterFunc(service.RequestTimeout, func() { f.service.Run(func() { done(execute()) }) })
			}
		}
	})
	require.Contains(t, f.sendRequest(http.MethodGet, "/v1/docs/notes", nil, http.StatusServiceUnavailable), "still being discarded")
	f.postEdits(encodeInsertion(9, 0, "x"))
	startedAt := time.Now()
	body = f.sendRequest(http.MethodGet, "/v1/docs/notes", nil, http.StatusOK)
	return body, time.Since(startedAt)
}

func TestRetriedReadOutlastsTheErasureOfAChangingDocument(t *testing.T) {
	body, _ := retryReadAfterAnEdit(t)
	require.Contains(t, body, `"edits":[]`)
}

func TestRetriedReadOfAChangingYjsDocumentIsAnsweredWithinTheRequestTimeout(t *testing.T) {
	var symptom error
	if _, duration := retryReadAfterAnEdit(t); duration > service.RequestTimeout {
		symptom = fmt.Errorf("the read took %v", duration)
	}
	knownbug.ExpectFailure(t, symptom)
}
