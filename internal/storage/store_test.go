package storage_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/storage"
)

// sizedFS reports a fixed amount of free space.
type sizedFS struct {
	vfs.FS
	freeBytes uint64
}

func (fs sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.freeBytes, TotalBytes: 1 << 40}, nil
}

type pebbleStore struct {
	*storage.Store
	t          require.TestingT
	fs         vfs.FS
	cacheBytes int64
	lastSyncID uint64
	syncIDs    chan uint64
	failures   chan error
}

func tryOpenStore(t require.TestingT, fs vfs.FS, directory string, cacheBytes int64) (s *pebbleStore, err error) {
	s = &pebbleStore{t: t, fs: fs, cacheBytes: cacheBytes, syncIDs: make(chan uint64, 1<<12), failures: make(chan error, 1)}
	storeFS := fs
	if _, hasQuota := fs.(*quotaFS); !hasQuota {
		storeFS = sizedFS{fs, 1 << 30}
	}
	s.Store, err = storage.Open(storage.Config{
		Directory: directory, FS: storeFS, CacheBytes: cacheBytes, Logger: slog.New(slog.DiscardHandler),
		OnFailure: func(err error) { s.failures <- err },
		OnSync: func(syncID uint64, _ time.Duration) {
			if syncID != 0 {
				s.syncIDs <- syncID
			}
		},
	})
	return s, err
}

func openStore(t require.TestingT, fs vfs.FS) *pebbleStore { return openSizedStore(t, fs, 0) }

func openSizedStore(t require.TestingT, fs vfs.FS, cacheBytes int64) *pebbleStore {
	s, err := tryOpenStore(t, fs, "/data", cacheBytes)
	require.NoError(t, err)
	return s
}

func openDirectory(t testing.TB, directory string) *pebbleStore {
	s, err := tryOpenStore(t, storage.DiskFS, directory, 0)
	require.NoError(t, err)
	return s
}

func (s *pebbleStore) startSync() {
	s.lastSyncID++
	s.Commit(s.lastSyncID)
}

// waitForSyncs returns the number of syncs that it took.
func (s *pebbleStore) waitForSyncs() (syncCount int) {
	for syncCount = 1; <-s.syncIDs < s.lastSyncID; {
		syncCount++
	}
	return syncCount
}

func (s *pebbleStore) commitAndSync() {
	s.startSync()
	s.waitForSyncs()
}

func (s *pebbleStore) cutPower() crashableStore {
	image := s.fs.(*crashableFS).CrashClone(vfs.CrashCloneCfg{})
	s.close()
	return openSizedStore(s.t, image, s.cacheBytes)
}

func (s *pebbleStore) close() { require.NoError(s.t, s.Close()) }

// fill writes count incompressible values under prefix.
func (s *pebbleStore) fill(prefix string, count, valueBytes int) {
	for index := range count {
		s.Set(fmt.Appendf(nil, "%s%08d", prefix, index), makeRandomBytes(valueBytes))
		s.Commit(0)
	}
	s.commitAndSync()
}

func makeRandomBytes(count int) []byte {
	data := make([]byte, count)
	rand.Read(data)
	return data
}

func TestLargestValueSurvivesRestart(t *testing.T) {
	directory, value := t.TempDir(), makeRandomBytes(128<<20)
	store := openDirectory(t, directory)
	store.Set([]byte("key"), value)
	store.Commit(0)
	store.close()

	store = openDirectory(t, directory)
	defer store.close()
	stored, _ := store.Get([]byte("key"))
	require.True(t, bytes.Equal(value, stored))
}

func TestLargeRangeDeletionKeepsItsNeighbours(t *testing.T) {
	store := openStore(t, newCrashableFS())
	store.fill("k", 3000, 10)
	store.DeleteRange([]byte("k00000001"), []byte("k00002999"))
	store.Set([]byte("k00002000"), nil)
	store.commitAndSync()

	restarted := store.cutPower()
	defer restarted.close()
	require.Len(t, readContents(restarted), 3)
}

func TestHungDiskBlocksNoCallAndWaitingCommitsShareASync(t *testing.T) {
	var disk sync.RWMutex
	store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			disk.RLock()
			defer disk.RUnlock()
		}
		return nil
	})))
	defer store.close()

	disk.Lock()
	for index := range 64 {
		key := fmt.Appendf(nil, "key%d", index)
		store.Set(key, make([]byte, 1<<20))
		store.startSync()
		_, found := store.Get(key)
		require.True(t, found)
	}
	require.Empty(t, store.syncIDs)
	disk.Unlock()
	// One sync was in progress, and the other commits fill two log segments.
	require.LessOrEqual(t, store.waitForSyncs(), 3)
}

func TestFailedWriteIsReportedAndNeverAcknowledged(t *testing.T) {
	for _, cause := range []error{syscall.ENOSPC, syscall.EIO} {
		for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSyncData} {
			var isFailing atomic.Bool
			store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing.Load() && operation.Kind == kind {
					return cause
				}
				return nil
			})))
			isFailing.Store(true)
			store.Set([]byte("key"), nil)
			store.startSync()
			failure := <-store.failures
			require.ErrorIs(t, failure, cause)
			require.ErrorContains(t, failure, "data directory /data")
			require.Empty(t, store.syncIDs)
		}
	}
}

func corruptLargestFile(t *testing.T, pattern string) {
	paths, _ := filepath.Glob(pattern)
	var largestPath string
	var largest []byte
	for _, path := range paths {
		if data, _ := os.ReadFile(path); len(data) > len(largest) {
			largestPath, largest = path, data
		}
	}
	largest[20_000]++
	require.NoError(t, os.WriteFile(largestPath, largest, 0o600))
}

func TestCorruptLogIsRefused(t *testing.T) {
	directory := t.TempDir()
	store := openDirectory(t, directory)
	for index := range 100 {
		store.fill(fmt.Sprint("k", index), 1, 1000)
	}
	store.close()
	corruptLargestFile(t, filepath.Join(directory, "*.wal"))

	_, err := tryOpenStore(t, storage.DiskFS, directory, 0)
	require.ErrorIs(t, err, storage.ErrCorrupt)
}

func TestUnsupportedFormatIsRefusedUnchanged(t *testing.T) {
	for version, expected := range map[string]string{"999": "disk format 999 is newer", "1": "disk format 1 is older"} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "BIVANE_FORMAT"), []byte(version+"\n"), 0o600))
		_, err := tryOpenStore(t, storage.DiskFS, directory, 0)
		require.ErrorContains(t, err, expected)
		entries, _ := os.ReadDir(directory)
		require.Len(t, entries, 1)
	}
}

func TestNearlyFullDiskIsRefused(t *testing.T) {
	_, err := storage.Open(storage.Config{Directory: "/data", FS: sizedFS{vfs.NewMem(), 1 << 20}})
	require.ErrorIs(t, err, storage.ErrDiskFull)
}

func TestDividedFlushKeepsEveryWriteAndDeletion(t *testing.T) {
	fs := vfs.NewMem()
	store, err := tryOpenStore(t, sizedFS{FS: fs}, "data", 8<<20)
	require.NoError(t, err)
	prefixes := []string{"m", "r\x00", "r\x01", "r\xff", "s", "y"}
	for _, prefix := range prefixes {
		store.fill(prefix+"old", 10, 100)
	}
	store.fill("r\x02", 2000, 10_000)
	store.DeleteRange([]byte("n"), []byte("t"))
	for _, prefix := range prefixes {
		store.fill(prefix+"new", 300, 10_000)
	}
	store.close()
	store, err = tryOpenStore(t, sizedFS{FS: fs}, "data", 8<<20)
	require.NoError(t, err)
	defer store.close()
	var counts []int
	for _, prefix := range prefixes {
		counts = append(counts, store.countKeysWithPrefix(prefix))
	}
	require.Equal(t, []int{310, 300, 300, 300, 300, 310}, counts)
}

func TestReadsBeforeTheFirstCommitDoNotFillTheCache(t *testing.T) {
	const cacheBytes, valueCount, valueBytes = 64 << 20, 4096, 4 << 10
	fs := vfs.NewMem()
	s := openSizedStore(t, fs, cacheBytes)
	for index := range valueCount {
		s.Set(fmt.Appendf(nil, "k%04d", index), make([]byte, valueBytes))
	}
	s.Commit(0)
	require.NoError(t, s.Close())

	s = openSizedStore(t, fs, cacheBytes)
	defer s.Close()
	measureCacheAfterScan := func() int64 {
		s.Scan([]byte("k"), []byte("l"), func(_, _ []byte) bool { return true })
		return s.Metrics().BlockCache.Size
	}
	require.Less(t, measureCacheAfterScan(), int64(valueCount*valueBytes/2))
	s.Commit(0)
	require.GreaterOrEqual(t, measureCacheAfterScan(), int64(valueCount*valueBytes))
}

func TestCompactionsWaitForTheFirstCommit(t *testing.T) {
	const compactedSublevelCount = 16
	fs := vfs.NewMem()
	for {
		// Each start flushes one table into level 0.
		s := openStore(t, fs)
		metrics := s.Metrics()
		require.Zero(t, metrics.Compact.Count+metrics.Compact.NumInProgress)
		s.fill("k", 2, 100)
		if metrics.Levels[0].Sublevels >= compactedSublevelCount {
			require.Eventually(t, func() bool { return s.Metrics().Compact.Count > 0 }, time.Minute, time.Millisecond)
			s.close()
			return
		}
		s.close()
	}
}
