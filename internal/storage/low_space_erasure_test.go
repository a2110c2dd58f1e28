package storage_test

import (
	"fmt"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// writeOverlappingTables spreads 12 MiB under each of the prefixes "a", "m" and "z" over tableCount tables in level 0, and
// leaves too little space for their compaction. It returns the start of each value under "m".
func writeOverlappingTables(t *testing.T, fs *quotaFS, tableCount int) (store *pebbleStore, secrets [][]byte) {
	const valueCount, valueBytes = 96, mebibyte / 8
	store = fs.openStore(t, int64(3*valueCount*valueBytes/tableCount/2))
	for tableIndex := range tableCount {
		fs.setFreeBytes(int64(20+72/tableCount) * mebibyte) // quotaFS counts both links to an ingested table.
		for index := range valueCount / tableCount {
			for _, prefix := range []string{"a", "m", "z"} {
				value := makeRandomBytes(valueBytes)
				store.Set(fmt.Appendf(nil, "%s%02d-%02d", prefix, tableIndex, index), value)
				if prefix == "m" {
					secrets = append(secrets, value[:32])
				}
			}
		}
		store.commitAndSync()
		store.commitUntil(t, func() bool { return fs.sumFileBytes(".wal") < mebibyte })
	}
	fs.setFreeBytes(7 * mebibyte)
	return store, secrets
}

func (s *pebbleStore) finishErasures(t *testing.T) {
	s.commitUntil(t, func() bool { return s.countKeysWithPrefix("\x00e") == 0 })
}

func TestLargeRangeIsErasedWithoutSpaceForItsCompaction(t *testing.T) {
	// With 24 tables, Pebble repeats a compaction of its own, and never starts that of the erasure.
	for _, tableCount := range []int{3, 24} {
		t.Run(fmt.Sprint(tableCount, " tables"), func(t *testing.T) {
			t.Parallel()
			fs := newQuotaFS(t)
			store, secrets := writeOverlappingTables(t, fs, tableCount)
			store.EraseRange([]byte("m"), []byte("n"))
			store.finishErasures(t)
			require.Empty(t, listFilesContaining(fs.directory, secrets))
			store.close()

			fs.setFreeBytes(1 << 30)
			store = fs.openStore(t, 0)
			defer store.close()
			store.commitUntil(t, func() bool { return fs.sumFileBytes(".sst") < 26*mebibyte })
			require.Len(t, readContents(store), 2*len(secrets))
			require.Empty(t, store.ListDamage())
		})
	}
}

func TestErasureThatNeedsSpaceKeepsNewValuesAndBlocksNoOther(t *testing.T) {
	t.Parallel()
	fs := newQuotaFS(t)
	store, secrets := writeOverlappingTables(t, fs, 3)
	defer store.close()
	store.EraseRange([]byte("m"), []byte("n"))
	store.Set([]byte("m-new"), []byte("value"))
	store.finishErasures(t)

	secret := makeRandomBytes(1000)
	store.Set([]byte("s"), secret)
	store.commitAndSync()
	store.EraseRange([]byte("s"), []byte("t"))
	store.finishErasures(t)
	require.Empty(t, listFilesContaining(fs.directory, [][]byte{secret}))

	fs.setFreeBytes(1 << 30)
	store.commitUntil(t, func() bool { return fs.sumFileBytes(".sst") < 26*mebibyte })
	require.Empty(t, listFilesContaining(fs.directory, secrets))
	require.Equal(t, "value", readContents(store)["m-new"])
}

// deleteFromLevel0 deletes 30 MiB of tables in level 0 that have 10 MiB of other data, with 10 MiB free.
func deleteFromLevel0(t *testing.T, fs *quotaFS) {
	store := fs.openStore(t, 32*mebibyte)
	store.fillLastLevel()
	store.fill("a", 10, mebibyte)
	store.fill("m", 30, mebibyte)
	store.runIdleTurns(time.Minute)
	fs.fillDisk(t, store, 10*mebibyte)
	store.DeleteRange([]byte("m"), []byte("n"))
	store.runIdleTurns(10 * time.Minute)
	require.Len(t, readContents(store), 10)
	require.Less(t, store.Metrics().Compact.FailedCount, int64(20))
	store.close()
}

func TestSpaceReturnsWhenLevel0HasMoreLiveDataThanTheFreeSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newReservingFS(t)
		deleteFromLevel0(t, fs)
		require.LessOrEqual(t, fs.sumFileBytes(".sst"), int64(20*mebibyte))
	})
}

func TestCompactionWithoutAReserveIsRetriedRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newQuotaFS(t)
		deleteFromLevel0(t, fs)
		require.Contains(t, fs.logOutput.String(), "aborted a compaction")
	})
}

// eraseBehindLargeMemtable erases a value of a memtable of 25 MiB that writeValues fills, with 20 MiB free. It
// returns the extensions of the files that still have the value.
func eraseBehindLargeMemtable(t *testing.T, fs *quotaFS, writeValues func(*pebbleStore)) (extensions []string) {
	secret := makeRandomBytes(1000)
	store := fs.openStore(t, 0)
	store.Set([]byte("s"), secret)
	writeValues(store)
	store.commitAndSync()
	fs.fillDisk(t, store, 20*mebibyte)
	store.EraseRange([]byte("s"), []byte("t"))
	expected := readContents(store)
	store.runIdleTurns(time.Minute)
	store.close()
	extensions = listFilesContaining(fs.directory, [][]byte{secret})

	fs.setFreeBytes(1 << 30)
	store = fs.openStore(t, 0)
	defer store.close()
	require.True(t, maps.Equal(expected, readContents(store)), "the contents differ after the restart")
	return extensions
}

func TestFlushNeedsOnlyTheSpaceOfItsTable(t *testing.T) {
	for name, writeValues := range map[string]func(*pebbleStore){
		"erased values": func(store *pebbleStore) {
			store.fill("m", 25, mebibyte)
			store.EraseRange([]byte("m"), []byte("n"))
		},
		"overwritten values": func(store *pebbleStore) {
			for range 25 {
				store.fill("m", 1, mebibyte)
			}
		},
		"compressible values": func(store *pebbleStore) {
			for index := range 25 {
				store.Set(fmt.Append(nil, "m", index), make([]byte, mebibyte))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { require.Empty(t, eraseBehindLargeMemtable(t, newQuotaFS(t), writeValues)) })
		})
	}
}

func TestErasureEndsBehindAFlushThatDoesNotFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Empty(t, eraseBehindLargeMemtable(t, newReservingFS(t), func(store *pebbleStore) { store.fill("m", 25, mebibyte) }))
	})
}
