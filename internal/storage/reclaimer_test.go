package storage_test

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// runIdleTurns commits turnCount times in duration, as the event loop of a quiet node does.
func (s *pebbleStore) runIdleTurns(duration time.Duration) {
	const turnCount = 100
	for range turnCount {
		s.Commit(0)
		time.Sleep(duration / turnCount)
	}
}

func readTables(t *testing.T, fs vfs.FS) (data []byte) {
	for _, path := range listFiles(t, fs, ".sst") {
		data = append(data, readFile(t, fs, path)...)
	}
	return data
}

func TestQuietStoreFreesTheSpaceOfDeletedRanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const documentCount, documentBytes = 2000, 20_000
		fs := vfs.NewMem()
		store := openSizedStore(t, fs, 4<<20)
		defer store.close()
		for index := range documentCount {
			store.fill(fmt.Sprintf("d%04d/", index*7%documentCount), 1, documentBytes)
		}
		store.runIdleTurns(time.Minute)
		for index := range documentCount {
			if index%10 > 0 {
				store.DeleteRange(fmt.Appendf(nil, "d%04d/", index), fmt.Appendf(nil, "d%04d0", index))
			}
		}
		store.runIdleTurns(2 * time.Minute)
		require.Less(t, len(readTables(t, fs)), 2*documentCount/10*documentBytes)
		require.Len(t, readContents(store), documentCount/10)
	})
}

func TestKeysOfARangeThatWasErasedInPlaceArePurged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, clientID := vfs.NewMem(), makeRandomBytes(32)
		store := openStore(t, fs)
		store.Set(append([]byte("m"), clientID...), makeRandomBytes(500))
		store.fill("a", 1000, 1000)
		store.fill("z", 1000, 1000)
		store.runIdleTurns(time.Minute)
		store.EraseRange([]byte("m"), []byte("n"))
		store.runIdleTurns(10 * time.Second)
		store.close()

		store = openStore(t, fs)
		defer store.close()
		require.True(t, bytes.Contains(readTables(t, fs), clientID))
		store.runIdleTurns(12*time.Hour + time.Minute)
		require.False(t, bytes.Contains(readTables(t, fs), clientID))
	})
}

// fillLastLevel flushes a table that overlaps all later ones, which Pebble therefore ingests into level 0.
func (s *pebbleStore) fillLastLevel() {
	s.DeleteRange([]byte("y"), []byte("z"))
	s.runIdleTurns(2 * time.Minute)
}

func TestRestartedStoreFreesTheSpaceOfEarlierDeletions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const documentCount, documentBytes = 400, 100_000
		fs := vfs.NewMem()
		store := openSizedStore(t, fs, 32<<20)
		store.fillLastLevel()
		for index := range documentCount {
			store.fill(fmt.Sprintf("d%04d/", index), 1, documentBytes)
		}
		store.runIdleTurns(time.Minute)
		// Each run deletes 16 MB, which is below the threshold.
		for _, bounds := range [][2]string{{"d0010", "d0170"}, {"d0200", "d0360"}} {
			store.DeleteRange([]byte(bounds[0]), []byte(bounds[1]))
			store.runIdleTurns(2 * time.Minute)
			store.close()
			store = openSizedStore(t, fs, 32<<20)
		}
		defer store.close()
		require.Less(t, len(readTables(t, fs)), 100*documentBytes)
		require.Len(t, readContents(store), 80)
	})
}
