package httpapi_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/serving/service"
)

type slowCheck struct {
	httpapi.Yjs
	duration time.Duration
}

func (s slowCheck) PrepareSnapshot(context.Context, *httpapi.Target, *wire.Snapshot, *protocol.Fence) *protocol.Error {
	time.Sleep(s.duration)
	return nil
}

type slowOwner struct {
	service.Service
	delay time.Duration
}

func (s slowOwner) Submit(_ string, _ *wire.Request, reply func(*wire.Response)) {
	time.AfterFunc(s.delay, func() { reply(&wire.Response{}) })
}

func writeSnapshot(checkDuration, ownerDelay time.Duration) (status int) {
	handler := httpapi.New(httpapi.Config{
		Service: slowOwner{delay: ownerDelay}, Yjs: slowCheck{duration: checkDuration},
		Gate: capacitytest.NewLoop().Gate, CountError: func(*protocol.Error) {},
	})
	response := httptest.NewRecorder()
	handler.ServeDocument(response, httptest.NewRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=1", strings.NewReader("x")), "notes/snapshot")
	return response.Code
}

func TestCheckAndWriteOfASnapshotShareOneDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, checkDuration := range []time.Duration{0, 3 * time.Second, 4400 * time.Millisecond} {
			startedAt := time.Now()
			require.Equal(t, http.StatusServiceUnavailable, writeSnapshot(checkDuration, time.Minute))
			require.Less(t, time.Since(startedAt), service.RequestTimeout)
		}
		require.Equal(t, http.StatusOK, writeSnapshot(10*time.Second, 900*time.Millisecond))
	})
}
