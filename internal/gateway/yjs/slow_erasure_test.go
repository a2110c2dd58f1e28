package yjs_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/serving/service"
)

// Any read that waited for the whole document or for a snapshot would get 503 at its deadline.
func TestRetriedReadOfAChangingYjsDocumentIsAnsweredWithinTheRequestTimeout(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(secretEdits...)
	f.postEdits(encodeInsertion(8, 0, strings.Repeat("x", 2<<20)), encodeInsertion(9, 0, "second page"))
	f.service.AddFlags(documentID, wire.FlagYjs)
	secondPageAfter := uint64(len(secretEdits) + 1)
	var wasRead atomic.Bool
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		switch {
		case request.GetSnapshot() != nil:
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE, "no snapshot is ever stored"))
		case request.GetRead().GetAfter() == secondPageAfter:
			time.AfterFunc(service.RequestTimeout, func() {
				f.service.Run(func() { done(execute()) })
				wasRead.Store(true)
			})
		default:
			done(execute())
		}
	})
	require.Contains(t, f.sendRequest(http.MethodGet, "/v1/docs/notes", nil, http.StatusServiceUnavailable), "still being checked")
	require.Eventually(t, wasRead.Load, time.Minute, time.Millisecond)
	for clock := range 2 {
		f.postEdits(encodeInsertion(10, clock, "x"))
		require.Contains(t, f.sendRequest(http.MethodGet, "/v1/docs/notes", nil, http.StatusOK), `"edits":[]`)
	}
}
