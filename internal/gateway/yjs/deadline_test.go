package yjs_test

import (
	"context"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
	"github.com/bivane/fabric/internal/serving/service"
)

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
