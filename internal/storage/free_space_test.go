package storage_test

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/storage"
)

const mebibyte = 1 << 20

// quotaFS refuses a write after which the files of directory would exceed capacityBytes.
type quotaFS struct {
	vfs.FS
	directory     string
	capacityBytes atomic.Int64
	logOutput     strings.Builder
	sizeBytes     uint64
	// Without canPreallocate the store has no reserve, as if it had used that up.
	canPreallocate bool
	// space is the last measurement of the store.
	space atomic.Pointer[host.DiskSpace]
}

func newReservingFS(t *testing.T) *quotaFS {
	fs := newQuotaFS(t)
	fs.canPreallocate = true
	return fs
}

// fillDisk leaves freeBytes beside the reserve of store.
func (fs *quotaFS) fillDisk(t *testing.T, store *pebbleStore, freeBytes int64) {
	synctest.Wait()
	require.NoError(t, store.MeasureSpace())
	fs.setFreeBytes(freeBytes)
}

func (fs *quotaFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return preallocatingFile{file, fs, path}, err
}

// preallocatingFile makes preallocated blocks count in the file's size.
type preallocatingFile struct {
	vfs.File
	fs   *quotaFS
	path string
}

func (f preallocatingFile) Preallocate(offset, length int64) error {
	if !f.fs.canPreallocate {
		return errors.ErrUnsupported
	}
	return os.Truncate(f.path, offset+length)
}

func newQuotaFS(t *testing.T) *quotaFS {
	fs := &quotaFS{FS: vfs.Default, directory: t.TempDir(), sizeBytes: 1 << 40}
	fs.capacityBytes.Store(1 << 40)
	return fs
}

func (fs *quotaFS) sumFileBytes(suffix string) (byteCount int64) {
	entries, _ := os.ReadDir(fs.directory)
	for _, entry := range entries {
		// A quarantined file is a second link to a table.
		if info, err := entry.Info(); err == nil && strings.HasSuffix(entry.Name(), suffix) && !strings.HasSuffix(entry.Name(), ".quarantined") {
			byteCount += info.Size()
		}
	}
	return byteCount
}

func (fs *quotaFS) setFreeBytes(byteCount int64) {
	fs.capacityBytes.Store(fs.sumFileBytes("") + byteCount)
}

func (fs *quotaFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(0, fs.capacityBytes.Load()-fs.sumFileBytes(""))), TotalBytes: fs.sizeBytes}, nil
}

func (fs *quotaFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	return quotaFile{file, fs}, err
}

type quotaFile struct {
	vfs.File
	fs *quotaFS
}

func (f quotaFile) Write(data []byte) (int, error) {
	if f.fs.sumFileBytes("")+int64(len(data)) > f.fs.capacityBytes.Load() {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

// openStore panics at a failure of the store, because the operation that has failed never returns.
func (fs *quotaFS) openStore(t *testing.T, cacheBytes int64) *pebbleStore {
	s := &pebbleStore{t: t, syncIDs: make(chan uint64, 1<<12)}
	var err error
	s.Store, err = storage.Open(storage.Config{
		Directory: fs.directory, FS: fs, CacheBytes: cacheBytes, Logger: slog.New(slog.NewTextHandler(&fs.logOutput, nil)),
		OnFailure: func(err error) { panic(err) }, OnSpace: func(space host.DiskSpace) { fs.space.Store(&space) },
		OnSync: func(syncID uint64, _ time.Duration) {
			if syncID != 0 {
				s.syncIDs <- syncID
			}
		},
	})
	require.NoError(t, err)
	return s
}

func (s *pebbleStore) countKeysWithPrefix(prefix string) (keyCount int) {
	s.Scan([]byte(prefix), []byte(prefix+"\xff"), func(_, _ []byte) bool {
		keyCount++
		return true
	})
	return keyCount
}

func (s *pebbleStore) commitUntil(t *testing.T, condition func() bool) {
	for deadline := time.Now().Add(2 * time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the condition did not become true")
		s.Commit(0)
	}
}

func TestLeftoverTablesDoNotCountAsUsedSpace(t *testing.T) {
	for _, name := range []string{"new.sst", "000999.sst"} {
		fs := newQuotaFS(t)
		store := fs.openStore(t, 0)
		store.fill("k", 10, 1000)
		store.close()
		require.NoError(t, os.WriteFile(filepath.Join(fs.directory, name), make([]byte, 40*mebibyte), 0o600))
		fs.setFreeBytes(0)

		store = fs.openStore(t, 0)
		require.Equal(t, 10, store.countKeysWithPrefix("k"))
		store.close()
	}
}

func TestLogLargerThanTheFreeSpaceIsServedAndFlushedLater(t *testing.T) {
	const cacheBytes = 32 * mebibyte
	fs := newQuotaFS(t)
	store := fs.openStore(t, cacheBytes)
	store.fill("a", 45, mebibyte)
	store.close()
	fs.setFreeBytes(34 * mebibyte)

	for startIndex := range 3 {
		store = fs.openStore(t, cacheBytes)
		require.Equal(t, 45, store.countKeysWithPrefix("a"))
		require.Equal(t, 10*startIndex, store.countKeysWithPrefix("b"))
		store.fill(fmt.Sprint("b", startIndex), 10, 1000)
		store.close()
	}

	store = fs.openStore(t, cacheBytes)
	secret := makeRandomBytes(1000)
	store.Set([]byte("c"), secret)
	store.commitAndSync()
	store.EraseRange([]byte("c"), []byte("d"))
	store.commitAndSync()
	store.close()

	store = fs.openStore(t, cacheBytes)
	require.Zero(t, store.countKeysWithPrefix("c"))
	fs.setFreeBytes(1 << 30)
	store.commitUntil(t, func() bool { return fs.sumFileBytes(".wal") < mebibyte })
	store.commitUntil(t, func() bool { return len(listFilesContaining(fs.directory, [][]byte{secret})) == 0 })
	store.close()
	store = fs.openStore(t, cacheBytes)
	require.Equal(t, 45, store.countKeysWithPrefix("a"))
	require.Equal(t, 30, store.countKeysWithPrefix("b"))
	store.close()
}

func TestCompactionsThatDoNotFitStopNeitherFlushesNorTheStore(t *testing.T) {
	// Every table overlaps all others, so each compaction needs more than the free space.
	const tableCount, keysPerTable = 70, 16
	fs := newQuotaFS(t)
	store := fs.openStore(t, mebibyte/2)
	for tableIndex := range tableCount {
		fs.capacityBytes.Store(int64(tableIndex+12) * mebibyte)
		for keyIndex := range keysPerTable {
			store.Set(fmt.Appendf(nil, "k%04d-%04d", keyIndex, tableIndex), makeRandomBytes(mebibyte/keysPerTable))
		}
		store.commitAndSync()
		store.commitUntil(t, func() bool { return fs.sumFileBytes(".wal") < mebibyte })
	}
	require.Greater(t, int(store.Metrics().Levels[0].Sublevels), 64)

	// This erasure compacts all tables. It is aborted after its first output, and repeated.
	fs.setFreeBytes(40 * mebibyte)
	failedCount := store.Metrics().Compact.FailedCount
	store.EraseRange([]byte("k0000"), []byte("k0004"))
	store.commitUntil(t, func() bool { return store.Metrics().Compact.FailedCount > failedCount })

	fs.capacityBytes.Store(1 << 40)
	store.commitUntil(t, func() bool { return fs.sumFileBytes(".sst") < 60*mebibyte })
	require.Equal(t, tableCount*(keysPerTable-4), store.countKeysWithPrefix("k"))
	store.close()
}

func TestDeletedRangesAreReclaimedOnANearlyFullDisk(t *testing.T) {
	// Each table keeps some keys, so none can be dropped without a compaction.
	const groupCount = 600
	fs := newQuotaFS(t)
	store := fs.openStore(t, mebibyte/2)
	for index := range groupCount {
		store.fill(fmt.Sprint("k", index, "deleted"), 1, mebibyte/10)
		store.fill(fmt.Sprint("k", index, "kept"), 1, 100)
	}
	store.commitUntil(t, func() bool {
		return fs.sumFileBytes(".wal") < mebibyte && store.Metrics().Compact.NumInProgress == 0
	})
	fs.setFreeBytes(12 * mebibyte)
	for index := range groupCount {
		store.DeleteRange(fmt.Append(nil, "k", index, "d"), fmt.Append(nil, "k", index, "e"))
	}
	store.fill("z", 1, mebibyte) // This flushes the deletions.
	store.commitUntil(t, func() bool {
		fs.setFreeBytes(12 * mebibyte) // The deletion of obsolete tables must not make room.
		return fs.sumFileBytes(".sst") < 5*mebibyte
	})
	require.Equal(t, groupCount, store.countKeysWithPrefix("k"))
	store.close()
}
