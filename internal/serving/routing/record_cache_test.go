package routing

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

func makeCacheKey(index int) string { return strings.Repeat("k", 500) + strconv.Itoa(index) }

func TestReplacedRecordsNeitherEvictOthersNorAccumulate(t *testing.T) {
	const capacity = 200
	records, expectedEpochs := newRecordCache(capacity), map[string]uint64{}
	indexes := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.5, 1, capacity-1)
	for epoch := range uint64(20_000) {
		key := makeCacheKey(int(indexes.Uint64()))
		records.setRecord(key, &wire.Record{Epoch: epoch})
		expectedEpochs[key] = epoch
		require.LessOrEqual(t, records.entryCount, 3*capacity)
	}
	for key, expected := range expectedEpochs {
		require.Equal(t, expected, records.findRecord(key).Epoch)
	}
}

func TestFullRecordCacheEvictsUnusedRecords(t *testing.T) {
	const capacity = 200
	records := newRecordCache(capacity)
	for index := range 10 * capacity {
		records.setRecord(makeCacheKey(index), &wire.Record{})
		require.NotNil(t, records.findRecord(makeCacheKey(0)))
	}
	require.Len(t, records.positions, capacity)
	require.Nil(t, records.findRecord(makeCacheKey(1)))
}
