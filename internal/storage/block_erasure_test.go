package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/golang/snappy"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
)

func TestEveryDocumentOfACompressedBlockIsErasedInPlace(t *testing.T) {
	const blockCount, documentCount, editCount = 40, 26, 3
	tables, random := tableDirectory{options: buildOptions(Config{}, &yieldingFS{}, nil, nil)}, rand.New(rand.NewPCG(1, 1))
	for range blockCount {
		var rows []*blockRow
		for index := range documentCount * editCount {
			key := fmt.Appendf(nil, "d%04d/%d/%x", index/editCount, index%editCount, random.Uint32())
			value := fmt.Appendf(nil, `{"ops":[{"retain":%d},{"insert":"%x","attributes":{"font":"serif"}}]}`, random.IntN(500), random.Uint64())
			rows = append(rows, &blockRow{pebble.MakeInternalKey(key, 0, pebble.InternalKeyKindSet), value})
		}
		// snappy.Encode skips the most matches after an incompressible value.
		incompressible := rows[random.IntN(len(rows))]
		for range random.IntN(3000) {
			incompressible.value = append(incompressible.value, byte(random.Uint32()))
		}
		trailer := block.MakeTrailer(byte(block.SnappyCompressionIndicator), 0)
		stored := append(snappy.Encode(nil, tables.encodeBlock(rows)), trailer[:]...)

		for index := range documentCount {
			erased := newRangeSet()
			erased.addRange(disk.KeyRange{Start: fmt.Appendf(nil, "d%04d/", index), End: fmt.Appendf(nil, "d%04d0", index)})
			replacement, err := tables.eraseFromBlock(stored, erased)
			require.NoError(t, err)
			require.Len(t, replacement, len(stored))

			actual, err := tables.decodeBlock(replacement[:len(stored)-block.TrailerLen], block.SnappyCompressionIndicator)
			require.NoError(t, err)
			start := index * editCount
			require.Empty(t, bytes.Trim(actual[start].value, "\x00"))
			require.Equal(t, slices.Concat(rows[:start], rows[start+editCount:]), slices.Delete(actual, start, start+1))
		}
	}
}
