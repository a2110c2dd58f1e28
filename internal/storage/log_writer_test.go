package storage_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// hungLogFS holds each sync of the log until resumed is closed.
type hungLogFS struct{ blockingFS }

func (fs hungLogFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if category == "write-ahead-log" {
		file = blockingFile{file, fs.blockingFS}
	}
	return file, err
}

func TestCommitWaitsForAHungSyncAtTheQueueLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const valueCount = 80
		fs := hungLogFS{blockingFS{vfs.NewMem(), &atomic.Bool{}, make(chan struct{})}}
		store := openStore(t, fs)
		var commitCount atomic.Int64
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			for index := range valueCount {
				store.Set(fmt.Append(nil, "k", index), make([]byte, mebibyte))
				store.Commit(0)
				commitCount.Add(1)
			}
		}()
		synctest.Wait()
		assert.EqualValues(t, 1+64, commitCount.Load(), "one commit is being synced, and 64 MiB are queued")

		close(fs.resumed)
		<-finished
		store.close()
		store = openStore(t, fs)
		defer store.close()
		require.Equal(t, valueCount, store.countKeysWithPrefix("k"))
	})
}
