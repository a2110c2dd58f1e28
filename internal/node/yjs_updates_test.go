package node

import (
	"bytes"
	"log/slog"
	"math"
	"os"
	"strings"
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

func TestLargeYjsUpdatesLeaveTheReserveToSmallOnes(t *testing.T) {
	// The second size fits only without the headers of the file.
	for _, pasteBytes := range []int{yjsReserveBytes, yjsReserveBytes - 20} {
		n, queue := newNodeWithDirectory(t), pendingtest.NewStore().OpenQueue(t, capacitytest.NewLoop().Gate)
		for _, update := range []string{"keystroke", strings.Repeat("x", pasteBytes), "key"} {
			queue.Add(&pending.Entry{DocumentID: "notes", Accepted: [][]byte{[]byte(update)}})
		}
		require.NoError(t, n.getYjsReserve().Allocate())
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
