package compaction_test

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

const documentID = "notes"

func encodeMapEntries(entryCount int) []byte {
	data := yjstest.Encode(1, entryCount, 1, 0)
	for index := range entryCount {
		data = fmt.Appendf(data, "\x28\x01\x01m\x06%06x\x01\x7d\x01", index)
	}
	return append(data, 0)
}

func getAllocatedBytes() uint64 {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return statistics.TotalAlloc
}

func newRequestHandler(loop *capacitytest.Loop, fabric *servicetest.Service) *compaction.Handler {
	return compaction.New(compaction.Config{
		Service: fabric, Gate: loop.Gate, Registerer: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
		CheckHealth: func() *protocol.Error { return nil },
	})
}

// The test is not parallel, because it measures the allocations of the process.
func TestRequestsWithoutMemoryDoNotDecodeTheirDocument(t *testing.T) {
	const requestCount = 50
	loop, fabric := capacitytest.NewLoop(), servicetest.New(t)
	handler := newRequestHandler(loop, fabric)
	storeUpdate := func(documentID string, data []byte) *protocol.Error {
		_, failure := handler.StoreUpdate(t.Context(), httpapi.Target{DocumentID: documentID}, data)
		return failure
	}
	require.Nil(t, storeUpdate(documentID, encodeMapEntries(100_000)))
	loop.SetMemory(4<<20, 0)
	require.Contains(t, storeUpdate(documentID, yjstest.EncodeInsertion(2, 0, "x")).GetMessage(), "memory_mb leaves it at most 4 MiB")
	loop.SetMemory(9<<20, 0)
	startBytes := getAllocatedBytes()
	require.Nil(t, storeUpdate(documentID, yjstest.EncodeInsertion(2, 0, "x")), "a single request may use the overdraft")
	requestBytes := getAllocatedBytes() - startBytes

	appends, results := make(chan func(), requestCount+1), make(chan *protocol.Error, requestCount+1)
	fabric.SetInterceptor(func(id string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetAppend() == nil || id != documentID {
			done(execute())
		} else {
			appends <- func() { done(execute()) }
		}
	})
	sendUpdate := func() { results <- storeUpdate(documentID, yjstest.EncodeInsertion(3, 0, "x")) }
	loop.SetMemory(16<<20, 0)
	go sendUpdate()
	finishAppend := <-appends
	startBytes = getAllocatedBytes()
	for range requestCount {
		go sendUpdate()
	}
	for range requestCount {
		require.Equal(t, protocol.CodeOverloaded, (<-results).GetCode())
	}
	require.Less(t, getAllocatedBytes()-startBytes, requestBytes)
	require.Nil(t, storeUpdate("small", yjstest.EncodeInsertion(1, 0, "old")), "a small document does not wait for a large one")

	fabric.SetInterceptor(nil)
	go sendUpdate()
	fabric.Run(finishAppend)
	require.Nil(t, <-results)
	require.Nil(t, <-results)
	require.Zero(t, loop.GetReservedBytes(admission.Background))
}

// journal/bugs/yjs-document-exceeds-memory-budget.md
func TestProviderSyncsADocumentThatTheNodeCannotDecode(t *testing.T) {
	loop, fabric := capacitytest.NewLoop(), servicetest.New(t)
	handler := newRequestHandler(loop, fabric)
	for _, update := range [][]byte{encodeMapEntries(100_000), yjstest.EncodeInsertion(2, 0, "x")} {
		_, failure := handler.StoreUpdate(t.Context(), httpapi.Target{DocumentID: documentID}, update)
		require.Nil(t, failure)
	}
	loop.SetMemory(4<<20, 0)
	var symptom error
	options := &service.OpenOptions{DocumentID: documentID}
	if _, failure := handler.MergePage(t.Context(), options, yjs.StateVector{}, fabric.ReadAll(documentID)); failure != nil {
		require.Equal(t, protocol.CodeOverloaded, failure.GetCode())
		symptom = errors.New(failure.GetMessage())
	}
	knownbug.ExpectFailure(t, symptom)
}
