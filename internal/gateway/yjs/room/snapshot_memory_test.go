package room_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/harness/knownbug"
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
	loop.SetMemory(budgetBytes, 0)
	snapshot := &wire.Snapshot{Seq: 1, Data: encodeMapEntries(400_000)}
	startBytes := measureLiveHeap()
	results := make(chan *protocol.Error, 1)
	go func() { results <- handler.PrepareSnapshot(t.Context(), &target, snapshot, nil) }()
	var symptom error
	for len(results) == 0 && symptom == nil {
		if usedBytes := measureLiveHeap() - startBytes; usedBytes > budgetBytes {
			symptom = fmt.Errorf("the snapshot's check holds %d bytes, and the budget is %d", usedBytes, budgetBytes)
		}
	}
	failure = <-results
	require.True(t, failure == nil || failure.Retryable, "%v", failure)
	knownbug.AllowFailure(t, symptom)
}
