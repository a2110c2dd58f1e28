package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/prefetch"
)

func TestPrefetchFindsTheEntriesOfItsKeysAndToleratesAbsentOnes(t *testing.T) {
	f, keys := newFixture(), make([]string, prefetch.MaxBatchSize)
	for index := range keys {
		keys[index] = location.DocumentKey(fmt.Sprint("document-", index))
	}
	for _, key := range keys {
		f.PrefetchStates(keys)
		f.CreateState(key, newState(1, 2, 3))
		require.Equal(t, []*entry{f.entries.findEntry(key)}, f.entries.prefetchEntries(nil, []uint64{location.Position(key)}))
	}
}
