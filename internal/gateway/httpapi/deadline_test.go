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

// slowYjs takes duration for all steps of an update or a compaction together.
type slowYjs struct {
	httpapi.Yjs
	duration time.Duration
}

func (s slowYjs) StoreUpdate(context.Context, httpapi.Target, []byte) (uint64, *protocol.Error) {
	time.Sleep(s.duration)
	return 1, nil
}

func (s slowYjs) CompactDocument(context.Context, httpapi.Target) (httpapi.Compaction, *protocol.Error) {
	time.Sleep(s.duration)
	return httpapi.Compaction{Seq: 1}, nil
}

// slowPages answers each request with an empty page at seq 1 after delay.
type slowPages slowOwner

func (s slowPages) Submit(_ string, _ *wire.Request, reply func(*wire.Response)) {
	time.AfterFunc(s.delay, func() { reply(&wire.Response{Page: &wire.Page{Seq: 1}}) })
}

func TestEachAttemptOfASlowYjsRequestIsAnsweredWithinTheRequestTimeout(t *testing.T) {
	// One request to the owner fits the deadline, but not two.
	const ownerDelay, workDuration = 2600 * time.Millisecond, 20 * time.Second
	for method, body := range map[string]string{http.MethodPost: "", http.MethodPatch: strings.Repeat("x", 2<<20)} {
		synctest.Test(t, func(t *testing.T) {
			handler := httpapi.New(httpapi.Config{
				Service: slowPages{delay: ownerDelay}, Yjs: slowYjs{duration: workDuration},
				Gate: capacitytest.NewLoop().Gate, CountError: func(*protocol.Error) {},
			})
			firstStartedAt := time.Now()
			for status := 0; status != http.StatusOK; {
				response, startedAt := httptest.NewRecorder(), time.Now()
				handler.ServeYjsDocument(response, httptest.NewRequest(method, "/yjs/notes", strings.NewReader(body)), "notes")
				status = response.Code
				require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, status, method)
				require.Less(t, time.Since(startedAt), service.RequestTimeout, method)
				require.LessOrEqual(t, time.Since(firstStartedAt), workDuration+ownerDelay, "a repetition of %s has started the work again", method)
			}
		})
	}
}
