package storage_test

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/storage"
)

// hungFlushFS holds the creation of each flushed table until resumed is closed.
type hungFlushFS struct {
	vfs.FS
	resumed chan struct{}
}

func (fs hungFlushFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(path, "new.sst") {
		<-fs.resumed
	}
	return fs.FS.Create(path, category)
}

// A follower stores appends without admission, so only the store can bound the memory of those that wait for the disk.
func TestMemtablesBehindASlowFlushFitASmallMemoryBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// These are the smallest memory_mb for the default cache_mb, and the runtime's part of it.
		const memoryMB, runtimeMB = 208, 128
		fs := hungFlushFS{vfs.NewMem(), make(chan struct{})}
		var reportedBytes atomic.Int64
		store, err := storage.Open(storage.Config{
			Directory: "/data", FS: sizedFS{fs, 1 << 30}, Logger: slog.New(slog.DiscardHandler), OnSync: func(uint64, time.Duration) {},
			MemoryBytes: runtimeMB * mebibyte, OnMemory: func(addedBytes int) { reportedBytes.Add(int64(addedBytes)) },
		})
		require.NoError(t, err)
		defer store.Close()
		var committedMB atomic.Int64
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			for index := range memoryMB + 1 {
				store.Set(fmt.Append(nil, "k", index), make([]byte, mebibyte))
				store.Commit(0)
				committedMB.Add(1)
			}
		}()
		synctest.Wait()
		assert.Less(t, committedMB.Load(), int64(runtimeMB/3))
		assert.InDelta(t, committedMB.Load(), reportedBytes.Load()/mebibyte, 1)
		close(fs.resumed)
		<-finished
	})
}
