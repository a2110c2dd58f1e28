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

func TestEachAttemptOfASlowSnapshotIsAnsweredWithinTheRequestTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ownerDelay = time.Minute
		for _, checkDuration := range []time.Duration{0, 3 * time.Second, 4400 * time.Millisecond, 10 * time.Second} {
			handler := httpapi.New(httpapi.Config{
				Service: slowOwner{delay: ownerDelay}, Yjs: slowCheck{duration: checkDuration},
				Gate: capacitytest.NewLoop().Gate, CountError: func(*protocol.Error) {},
			})
			firstStartedAt := time.Now()
			for status := 0; status != http.StatusOK; {
				response, startedAt := httptest.NewRecorder(), time.Now()
				handler.ServeDocument(response, httptest.NewRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=1", strings.NewReader("x")), "notes/snapshot")
				status = response.Code
				require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, status)
				require.Less(t, time.Since(startedAt), service.RequestTimeout)
				require.LessOrEqual(t, time.Since(firstStartedAt), checkDuration+ownerDelay, "a repetition has started the work again")
			}
		}
	})
}
