package node

import (
	"bytes"
	"log/slog"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/node/config"
	"github.com/bivane/fabric/internal/storage"
)

func TestDamagedFileYieldsNoChangedYjsUpdate(t *testing.T) {
	n := &node{config: &config.Config{DataDirectory: t.TempDir()}, platform: Platform{FS: storage.DiskFS}}
	expected := []room.Record{
		&room.UnstoredUpdates{DocumentID: "a", Subject: "user", Held: [][]byte{[]byte("held")}, Claimed: yjs.StateVector{1: 3}},
		&room.UnstoredUpdates{DocumentID: "b", HistoryID: 7, Accepted: [][]byte{[]byte("accepted")}, IsOrdered: true},
	}
	var encoded bytes.Buffer
	require.NoError(t, room.WriteRecords(&encoded, expected))
	checkFile := func(data []byte) error {
		require.NoError(t, os.WriteFile(n.getYjsUpdatesPath(), data, 0o600))
		saved, closeFile, err := n.openYjsUpdates()
		defer closeFile()
		if err == nil || saved != nil {
			require.Len(t, saved, 2)
			var copied bytes.Buffer
			require.NoError(t, room.WriteRecords(&copied, []room.Record{saved[0], saved[1]}))
			require.Equal(t, encoded.Bytes(), copied.Bytes())
		}
		return err
	}
	require.NoError(t, checkFile(encoded.Bytes()))
	for index := range encoded.Len() {
		require.Error(t, checkFile(encoded.Bytes()[:index]))
		for bit := range 8 {
			damaged := bytes.Clone(encoded.Bytes())
			damaged[index] ^= 1 << bit
			require.Error(t, checkFile(damaged))
		}
	}
}

func TestReadErrorKeepsTheFileOfYjsUpdates(t *testing.T) {
	n := &node{config: &config.Config{DataDirectory: t.TempDir()}, platform: Platform{FS: storage.DiskFS}}
	require.NoError(t, os.Symlink(yjsUpdatesFileName, n.getYjsUpdatesPath()))
	require.ErrorIs(t, n.resumeYjsUpdates(), syscall.ELOOP)
	require.FileExists(t, n.getYjsUpdatesPath())
}

func TestRetainedYjsUpdatesLeaveTheReserveToInterruptedOnes(t *testing.T) {
	n := &node{config: &config.Config{DataDirectory: t.TempDir()}, platform: Platform{FS: storage.DiskFS}, logger: slog.New(slog.DiscardHandler)}
	var encoded bytes.Buffer
	require.NoError(t, room.WriteRecords(&encoded, []room.Record{
		&room.UnstoredUpdates{DocumentID: "a", IsRetained: true, Held: [][]byte{make([]byte, yjsReserveBytes)}},
	}))
	retained, err := room.ReadRecords(bytes.NewReader(encoded.Bytes()), int64(encoded.Len()))
	require.NoError(t, err)
	require.NoError(t, n.getYjsReserve().Allocate())
	require.NoError(t, n.writeYjsReserve([]room.Record{retained[0], &room.UnstoredUpdates{DocumentID: "b", Held: [][]byte{[]byte("keystroke")}}}))
	content, err := os.ReadFile(n.getYjsUpdatesPath())
	require.NoError(t, err)
	require.Contains(t, string(content), "keystroke")
}
