package node

import (
	"bytes"
	"log/slog"
	"math"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/yjs/pending"
	"github.com/bivane/fabric/internal/gateway/yjs/pending/pendingtest"
	"github.com/bivane/fabric/internal/node/config"
	"github.com/bivane/fabric/internal/storage"
)

func newNodeWithDirectory(t *testing.T) *node {
	return &node{
		config: &config.Config{DataDirectory: t.TempDir()}, platform: Platform{FS: storage.DiskFS},
		logger: slog.New(slog.DiscardHandler), storeCtx: t.Context(),
	}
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
