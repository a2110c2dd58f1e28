package node

import (
	"bytes"
	"log/slog"
	"math"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/yjs/pending"
	"github.com/bivane/fabric/internal/gateway/yjs/pending/pendingtest"
	"github.com/bivane/fabric/internal/node/config"
	"github.com/bivane/fabric/internal/storage"
)

// fullFS creates no file once isFull is set.
type fullFS struct {
	vfs.FS
	isFull atomic.Bool
}

func (fs *fullFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.isFull.Load() {
		return nil, syscall.ENOSPC
	}
	return fs.FS.Create(path, category)
}

func newNodeWithDirectory(t *testing.T) *node {
	n := &node{
		config: &config.Config{DataDirectory: t.TempDir()}, platform: Platform{FS: &fullFS{FS: storage.DiskFS}},
		logger: slog.New(slog.DiscardHandler), storeCtx: t.Context(),
	}
	var err error
	n.store, err = storage.Open(storage.Config{Directory: n.config.DataDirectory, FS: n.platform.FS, Logger: n.logger})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.store.Close()) })
	return n
}

func TestFileOfYjsUpdatesStaysUntilTheStoreHasThem(t *testing.T) {
	n, gate := newNodeWithDirectory(t), capacitytest.NewLoop().Gate
	saved := pendingtest.NewStore().OpenQueue(t, gate)
	saved.Add(&pending.Entry{DocumentID: "notes", Accepted: [][]byte{[]byte("keystroke")}})
	require.NoError(t, n.writeYjsUpdates(saved.TakeSnapshot(pending.ScopeUnwritten)))

	store := pendingtest.NewStore()
	store.SetSpace(0)
	require.NoError(t, n.importYjsUpdates(store.OpenQueue(t, gate)))
	require.FileExists(t, n.getYjsUpdatesPath())
	store.SetSpace(math.MaxInt)
	require.NoError(t, n.importYjsUpdates(store.OpenQueue(t, gate)))
	require.NoFileExists(t, n.getYjsUpdatesPath())
	require.True(t, bytes.Contains(store.Crash(0).ReadContent(), []byte("keystroke")))
}

func TestReadErrorKeepsTheFileOfYjsUpdates(t *testing.T) {
	n := newNodeWithDirectory(t)
	require.NoError(t, os.Symlink(yjsUpdatesFileName, n.getYjsUpdatesPath()))
	require.ErrorIs(t, n.importYjsUpdates(nil), syscall.ELOOP)
	require.FileExists(t, n.getYjsUpdatesPath())
}

func TestLargeYjsUpdatesLeaveTheReserveToSmallOnes(t *testing.T) {
	// The second size fits only without the headers of the file.
	for _, missingBytes := range []int{0, 20} {
		n, queue := newNodeWithDirectory(t), pendingtest.NewStore().OpenQueue(t, capacitytest.NewLoop().Gate)
		for _, update := range []string{"keystroke", strings.Repeat("x", n.store.GetFinalBytes()-missingBytes), "key"} {
			queue.Add(&pending.Entry{DocumentID: "notes", Accepted: [][]byte{[]byte(update)}})
		}
		n.platform.FS.(*fullFS).isFull.Store(true)
		require.NoError(t, n.writeSmallestYjsUpdates(queue.TakeSnapshot(pending.ScopeUnwritten)))
		var saved []string
		require.NoError(t, n.readYjsUpdates(func(entry *pending.Entry) { saved = append(saved, string(entry.Accepted[0])) }))
		require.Equal(t, []string{"keystroke", "key"}, saved)
	}
}

func TestDamagedFileOfYjsUpdatesIsDiscarded(t *testing.T) {
	n, queue := newNodeWithDirectory(t), pendingtest.NewStore().OpenQueue(t, capacitytest.NewLoop().Gate)
	require.NoError(t, os.WriteFile(n.getYjsUpdatesPath(), []byte("damaged content"), 0o600))
	require.NoError(t, n.importYjsUpdates(queue))
	require.Zero(t, queue.CountEntries())
	require.NoFileExists(t, n.getYjsUpdatesPath())
}
