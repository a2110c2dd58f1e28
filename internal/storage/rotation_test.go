package storage_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bivane/fabric/internal/harness/knownbug"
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
		// This is the smallest memory_mb for the default cache_mb.
		const memoryMB = 208
		fs := hungFlushFS{vfs.NewMem(), make(chan struct{})}
		store := openStore(t, fs)
		defer store.close()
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
		var symptom error
		if committedMB.Load() > memoryMB {
			symptom = fmt.Errorf("memtables hold %d MiB, and memory_mb may be %d", committedMB.Load(), memoryMB)
		}
		close(fs.resumed)
		<-finished
		knownbug.ExpectFailure(t, symptom)
	})
}
