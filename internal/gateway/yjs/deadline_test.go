package yjs_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/serving/service"
)

// ownerDelay lets one request to the owner fit the deadline, but not two.
const ownerDelay = 2600 * time.Millisecond

// slowOwner executes each request at once, and answers it after ownerDelay. Like a router, it reports
// unavailable instead if that is after the request's deadline.
type slowOwner struct {
	mutex sync.Mutex
	// totalDelay is the sum of the delays, which does not depend on the machine's load.
	totalDelay time.Duration
}

func (o *slowOwner) interceptRequest(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
	response, delay := execute(), min(ownerDelay, max(0, timeouts.RequestDeadline-request.GetElapsed()))
	if delay < ownerDelay {
		response = wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the request timed out")
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.totalDelay += delay
	time.AfterFunc(delay, func() { done(response) })
}

// sendToSlowOwner returns an error if the gateway has waited for the owner for over service.RequestTimeout.
func (f *fixture) sendToSlowOwner(method, path string, body []byte) (status int, lateness error) {
	owner := &slowOwner{}
	f.service.SetInterceptor(owner.interceptRequest)
	defer f.service.SetInterceptor(nil)
	request, err := http.NewRequest(method, f.URL+path, bytes.NewReader(body))
	require.NoError(f.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	if owner.totalDelay > service.RequestTimeout {
		lateness = fmt.Errorf("%s %s has waited %v for the owner", method, path, owner.totalDelay)
	}
	return response.StatusCode, lateness
}

// runForEachYjsRequest stores text, and passes a request that reads it and then writes.
func runForEachYjsRequest(t *testing.T, text string, run func(f *fixture, method, path string, body []byte)) {
	stored, added := encodeInsertion(1, 0, text), encodeInsertion(2, 0, "added")
	for method, request := range map[string]struct {
		path string
		body []byte
	}{
		http.MethodPost:  {"/yjs/notes", nil},
		http.MethodPatch: {"/yjs/notes", added},
		http.MethodPut:   {"/v1/docs/notes/snapshot?seq=1", yjs.MergeValidUpdates([][]byte{stored, added})},
	} {
		t.Run(method, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(stored)
			run(f, method, request.path, request.body)
		})
	}
}

func TestStepsOfAYjsRequestShareOneDeadline(t *testing.T) {
	t.Parallel()
	runForEachYjsRequest(t, "small", func(f *fixture, method, path string, body []byte) {
		status, lateness := f.sendToSlowOwner(method, path, body)
		require.NoError(f.t, lateness)
		require.Equal(f.t, http.StatusServiceUnavailable, status)
		f.sendRequest(method, path, body, http.StatusOK)
	})
}

func TestYjsRequestOnALargeDocumentIsAnsweredWithinTheRequestTimeout(t *testing.T) {
	t.Parallel()
	runForEachYjsRequest(t, strings.Repeat("x", 2<<20), func(f *fixture, method, path string, body []byte) {
		status, lateness := f.sendToSlowOwner(method, path, body)
		if method != http.MethodPut { // The write of a snapshot gets less than ownerDelay.
			require.Equal(f.t, http.StatusOK, status, "the work must be able to finish")
		}
		knownbug.ExpectFailure(f.t, lateness)
	})
}

// cancellingService calls cancel before it returns from Submit with the response.
type cancellingService struct {
	service.Service
	cancel context.CancelFunc
}

func (s cancellingService) Submit(documentID string, request *wire.Request, done func(*wire.Response)) {
	responses := make(chan *wire.Response, 1)
	s.Service.Submit(documentID, request, func(response *wire.Response) { responses <- response })
	done(<-responses)
	s.cancel()
}

func TestUpdateIsNotAppendedAfterItsClientHasLeft(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	for range 30 { // The read sees either its response or the cancellation first.
		ctx, cancel := context.WithCancel(t.Context())
		handler := compaction.New(compaction.Config{
			Service: cancellingService{f.service, cancel}, Gate: capacitytest.NewLoop().Gate, Registerer: prometheus.NewRegistry(),
		})
		_, failure := handler.StoreUpdate(ctx, httpapi.Target{DocumentID: documentID}, offlineEdit)
		require.EqualValues(t, 1, f.service.ReadAll(documentID).Seq)
		require.True(t, failure.GetRetryable())
	}
}

func TestFinishedWorkOfABusyNodeIsNotDiscardedAtTheDeadline(t *testing.T) {
	const stepDuration = 1600 * time.Millisecond
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	f.service.SetInterceptor(func(_ string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		response := execute()
		time.AfterFunc(stepDuration, func() { done(response) })
	})
	handler := compaction.New(compaction.Config{Service: f.service, Gate: capacitytest.NewLoop().Gate, Registerer: prometheus.NewRegistry()})
	// The node has spent stepDuration on the request, and its read takes as long again.
	_, failure := handler.StoreUpdate(t.Context(), httpapi.Target{DocumentID: documentID, ReceivedAt: time.Now().Add(-stepDuration)}, offlineEdit)
	require.Nil(t, failure)
}
