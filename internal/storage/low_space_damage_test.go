package storage_test

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/host"
)

// journal/bugs/damage-on-low-disk-stops-node.md
func TestDamagedBlockOnANearlyFullDiskDoesNotStopTheStore(t *testing.T) {
	fs := newQuotaFS(t)
	store, err := tryOpenStore(t, fs, fs.directory, 0)
	require.NoError(t, err)
	prefix := string(makeReplicaKey(0))
	key, value := []byte(prefix+"last"), makeRandomBytes(1000)
	store.Set(key, value)
	store.fill(prefix, 8, mebibyte)
	store.close()
	store, err = tryOpenStore(t, fs, fs.directory, 0)
	require.NoError(t, err)

	paths, err := filepath.Glob(filepath.Join(fs.directory, "*.sst"))
	require.NoError(t, err)
	index := slices.IndexFunc(paths, func(path string) bool { return bytes.Contains(readFile(t, fs, path), value) })
	require.NotEqual(t, -1, index)
	flipBit(t, fs, paths[index], bytes.Index(readFile(t, fs, paths[index]), value))
	fs.setFreeBytes(4 * mebibyte)
	store.ReleaseCache()

	// The read never returns if the store fails.
	finished := make(chan struct{})
	go func() {
		_ = host.CatchDamage(func() { store.Get(key) })
		close(finished)
	}()
	select {
	case failure := <-store.failures:
		require.NoError(t, failure)
	case <-finished:
		require.True(t, slices.ContainsFunc(store.ListDamage(), disk.NewPointRange(key).Overlaps))
		store.close()
	}
}
