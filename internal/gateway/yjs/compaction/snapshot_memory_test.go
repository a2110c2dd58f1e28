package compaction_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// journal/bugs/yjs-snapshot-exceeds-memory.md. The test is not parallel, because it measures the heap of the process.
func TestYjsSnapshotStaysWithinTheMemoryBudget(t *testing.T) {
	const budgetBytes = 16 << 20
	loop, fabric := capacitytest.NewLoop(), servicetest.New(t)
	handler := newRequestHandler(loop, fabric)
	target := httpapi.Target{DocumentID: documentID, MayAppend: true}
	_, failure := handler.StoreUpdate(t.Context(), target, encodeMapEntries(1))
	require.Nil(t, failure)
	_, failure = handler.StoreUpdate(t.Context(), target, yjstest.EncodeInsertion(2, 0, "x"))
	require.Nil(t, failure)
	loop.SetMemory(budgetBytes, 0)
	snapshot := &wire.Snapshot{Seq: 1, Data: encodeMapEntries(600_000)}
	startBytes := measureLiveHeap()
	var symptom error
	// The check has decoded the snapshot when it reads the second edit, and waits for that read.
	fabric.SetInterceptor(func(_ string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if usedBytes := measureLiveHeap() - startBytes; usedBytes > budgetBytes {
			symptom = fmt.Errorf("the snapshot's check holds %d bytes, and the budget is %d", usedBytes, budgetBytes)
		}
		done(execute())
	})
	failure = handler.PrepareSnapshot(t.Context(), &target, snapshot, nil)
	require.True(t, failure == nil || failure.Retryable, "%v", failure)
	require.NoError(t, symptom)
}
