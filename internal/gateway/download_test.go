package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/gatewaytest"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

func TestDownloadsOfLargeSnapshotsShareABudget(t *testing.T) {
	fabric, data := servicetest.New(t), make([]byte, protocol.MaxDocumentBytes)
	fabric.SetInterceptor(func(documentID string, _ *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
		snapshot := &wire.Snapshot{Seq: 1}
		if documentID == "large" {
			snapshot.Data, data = data, data[1:] // No two downloads share a buffer.
		}
		done(&wire.Response{Page: &wire.Page{Seq: 1, Snapshot: snapshot}})
	})
	gate := capacitytest.NewLoop().Gate
	gate.SetMemory(11*protocol.MaxDocumentBytes, 0)
	server := gatewaytest.Start(t, gateway.Config{Service: fabric, Gate: gate})
	startDownload := func(documentID string) (status int, cancel func()) {
		response, err := http.Get(server.URL + "/v1/docs/" + documentID)
		require.NoError(t, err)
		cancel = func() { response.Body.Close() }
		t.Cleanup(cancel)
		return response.StatusCode, cancel
	}
	requireStatus := func(expected int, documentID string) (cancel func()) {
		status, cancel := startDownload(documentID)
		require.Equal(t, expected, status)
		return cancel
	}

	var cancelLast func()
	for range 8 {
		cancelLast = requireStatus(http.StatusOK, "large")
	}
	requireStatus(http.StatusTooManyRequests, "large")
	requireStatus(http.StatusOK, "small")
	cancelLast()
	require.Eventually(t, func() bool {
		status, _ := startDownload("large")
		return status == http.StatusOK
	}, time.Minute, time.Millisecond)
}
