package backup

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/semaphore"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

func TestLargeDocumentsAreReadWithinTheLimitAndOutlastAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sizeBytes = maxPendingBytes / 3
		var readingBytes atomic.Int64
		overloadEnd := time.Now().Add(10 * retryTimeout)
		cluster := &Cluster{Call: func(_ context.Context, call *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
			response := &wire.Response{}
			switch {
			case time.Now().Before(overloadEnd):
				response.Error = &wire.Error{Code: wire.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfterMs: 1000}
			case call.GetRequest().GetRead().GetBackup().GetMaxSizeBytes() > 0:
				response.Error = &wire.Error{Code: wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE, SizeBytes: sizeBytes}
			default:
				assert.LessOrEqual(t, readingBytes.Add(sizeBytes), int64(maxPendingBytes))
				time.Sleep(time.Second)
				readingBytes.Add(-sizeBytes)
				response.Page = &wire.Page{HistoryId: 1, Seq: 1, Snapshot: &wire.Snapshot{Seq: 1}}
			}
			return &wire.MaintenanceResult{Response: response}, nil
		}}
		memory := semaphore.NewWeighted(maxPendingBytes)
		var copies sync.WaitGroup
		for index := range 20 {
			copies.Go(func() {
				listed := &wire.KeyedRecord{Key: location.DocumentKey(fmt.Sprint(index)), Record: &wire.Record{Configuration: &wire.Configuration{}}}
				document, err := cluster.copyDocument(t.Context(), listed, memory)
				assert.NoError(t, err)
				assert.Equal(t, uint64(1), document.Seq)
			})
		}
		copies.Wait()
	})
}

func TestReadIsRepeatedAfterALongTransferFails(t *testing.T) {
	checkRetriesAfterLongTransfers(t, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}})
}

func TestRestoreIsRepeatedAfterALongUploadFails(t *testing.T) {
	checkRetriesAfterLongTransfers(t, &wire.Request{Operation: &wire.Request_Restore{}})
}

func checkRetriesAfterLongTransfers(t *testing.T, request *wire.Request) {
	for failureCount, isSuccessExpected := range map[int]bool{2: true, 4: false} {
		synctest.Test(t, func(t *testing.T) {
			callCount := 0
			cluster := &Cluster{Call: func(context.Context, *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
				time.Sleep(2 * retryTimeout)
				if callCount++; callCount <= failureCount {
					return &wire.MaintenanceResult{Response: wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the link has failed")}, nil
				}
				return &wire.MaintenanceResult{Response: &wire.Response{}}, nil
			}}
			_, err := cluster.submitRequest(t.Context(), "", location.DocumentKey("d"), request)
			assert.Equal(t, isSuccessExpected, err == nil, "failureCount %d: %v", failureCount, err)
		})
	}
}
