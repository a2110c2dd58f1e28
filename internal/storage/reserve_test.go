package storage_test

import (
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/host"
)

func TestStoreWritesDeletesAndRestartsAfterAnotherProcessHasFilledTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newReservingFS(t)
		store := fs.openStore(t, 0)
		store.fill("a", 10, mebibyte)
		store.fill("m", 40, mebibyte)
		fs.fillDisk(t, store, 0)
		require.NoError(t, store.MeasureSpace())
		require.InDelta(t, fs.space.Load().ReserveBytes, fs.space.Load().FreeBytes, 8*mebibyte)

		store.fill("b", 3, mebibyte)
		store.close()
		store = fs.openStore(t, 0)
		defer store.close()
		store.DeleteRange([]byte("m"), []byte("n"))
		store.runIdleTurns(5 * time.Second)
		require.Len(t, readContents(store), 13)
		require.Less(t, fs.sumFileBytes(".sst")+fs.sumFileBytes(".wal"), int64(15*mebibyte))
	})
}

// The store never gets more than its reserve, however its tables overlap.
func TestSmallDiskThatFillsUpToItsReserveReturnsDeletedSpace(t *testing.T) {
	const diskBytes, prefixCount = 160 * mebibyte, 8
	synctest.Test(t, func(t *testing.T) {
		fs := newReservingFS(t)
		fs.sizeBytes = diskBytes
		fs.capacityBytes.Store(diskBytes)
		store := fs.openStore(t, 0)
		defer store.close()
		roundCount := 0
		for ; fs.space.Load().GetPressure(host.PressureNone) < host.PressureExhausted; roundCount++ {
			for prefix := range prefixCount {
				store.Set(fmt.Appendf(nil, "k%d-%04d", prefix, roundCount), makeRandomBytes(mebibyte/prefixCount))
			}
			store.commitAndSync()
			store.runIdleTurns(time.Second)
		}
		require.Greater(t, roundCount, 120, "the reserve has taken more than a quarter of the disk")

		store.DeleteRange([]byte("k2"), []byte("k4"))
		store.runIdleTurns(10 * time.Second)
		require.False(t, fs.space.Load().IsLow())
		require.Len(t, readContents(store), roundCount*(prefixCount-2))
		require.NotContains(t, fs.logOutput.String(), "aborted a compaction")
	})
}

// journal/bugs/runaway-writer-takes-reserve.md
func TestStoreOutlastsAProcessThatTakesEveryFreedBlock(t *testing.T) {
	fs := newReservingFS(t)
	store, err := tryOpenStore(t, fs, fs.directory, 0)
	require.NoError(t, err)
	var symptom error
	for syncID := uint64(1); syncID <= 100 && symptom == nil; syncID++ {
		fs.setFreeBytes(0)
		store.Set([]byte("key"), makeRandomBytes(1000))
		store.Commit(syncID)
		select {
		case symptom = <-store.failures:
			require.ErrorIs(t, symptom, syscall.ENOSPC)
		case <-store.syncIDs:
		}
	}
	knownbug.ExpectFailure(t, symptom)
}
