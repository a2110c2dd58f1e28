package emulation

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestPowerLossDropsOnlyUnsyncedWrites(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.Mkdir(directory, 0o700))
	t.Chdir(directory)
	fs := startNetwork(t, 0, Config{}).dialler.NewFS(vfs.Default, directory)
	writeFile := func(file vfs.File, err error) vfs.File {
		require.NoError(t, err)
		_, err = file.Write([]byte("synced"))
		require.NoError(t, err)
		require.NoError(t, file.SyncData())
		_, err = file.Write([]byte(" later"))
		require.NoError(t, err)
		return file
	}
	defer writeFile(fs.Create("open", "")).Close()
	require.NoError(t, writeFile(fs.Create("closed", "")).Close())
	require.NoError(t, fs.Rename("closed", "renamed"))
	complete := writeFile(fs.Create("complete", ""))
	require.NoError(t, complete.Sync())
	require.NoError(t, complete.Close())

	require.NoError(t, DropUnsyncedWrites(directory))
	for name, expected := range map[string]string{"open": "synced", "renamed": "synced", "complete": "synced later"} {
		data, err := os.ReadFile(name)
		require.NoError(t, err)
		require.Equal(t, expected, string(data), name)
	}
}

func TestDiskFaultsApplyToTheirTarget(t *testing.T) {
	network, directory := startNetwork(t, 0, Config{SyncDuration: testRTT}), t.TempDir()
	fs := network.dialler.NewFS(vfs.Default, directory)
	file, err := fs.Create(filepath.Join(directory, "file"), "")
	require.NoError(t, err)
	defer file.Close()

	network.setFaults(t, Fault{Nodes: []string{"a-1"}, DiskFull: true, ClockOffset: -time.Hour})
	_, err = file.Write([]byte("data"))
	require.ErrorIs(t, err, syscall.ENOSPC)
	usage, _ := fs.GetDiskUsage(directory)
	require.Zero(t, usage.AvailBytes)
	require.Equal(t, []time.Duration{-time.Hour, 0}, []time.Duration{network.dialler.ClockOffset(), network.acceptor.ClockOffset()})

	network.setFaults(t, Fault{Nodes: []string{"b-1"}, DiskFull: true}, Fault{Nodes: []string{"a-1"}, SyncDelay: testRTT})
	_, err = file.Write([]byte("data"))
	require.NoError(t, err)
	startedAt := time.Now()
	require.NoError(t, file.SyncData())
	require.GreaterOrEqual(t, time.Since(startedAt), 2*testRTT)
}
