package storage_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// listFilesContaining returns the extension of each file in directory that contains one of needles.
func listFilesContaining(directory string, needles [][]byte) (extensions []string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		data, _ := os.ReadFile(filepath.Join(directory, entry.Name()))
		for _, needle := range needles {
			if bytes.Contains(data, needle) {
				extensions = append(extensions, filepath.Ext(entry.Name()))
				break
			}
		}
	}
	return extensions
}

// writeSecrets spreads values under the prefix "m" over tables and log segments.
func writeSecrets(t *testing.T, store *pebbleStore, directory string) (secrets [][]byte) {
	for index := range 40 {
		secrets = append(secrets, makeRandomBytes(32))
		store.Set(fmt.Appendf(nil, "m%d", index%10), secrets[index])
		store.fill(fmt.Sprint("az"[index%2:][:1], index, "/"), 500, 2000)
	}
	// The store writes tables in the background.
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Subset(t, listFilesContaining(directory, secrets), []string{".wal", ".sst"})
	}, time.Minute, 50*time.Millisecond)
	return secrets
}

func waitUntilErased(t *testing.T, store *pebbleStore, directory string, secrets [][]byte) {
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		store.Commit(0)
		assert.Empty(t, listFilesContaining(directory, secrets))
	}, time.Minute, 50*time.Millisecond)
	require.Len(t, readContents(store), 40*500)
}

func TestErasureRemovesBytesFromLogsAndTables(t *testing.T) {
	directory := t.TempDir()
	store := openDirectory(t, directory)
	secrets := writeSecrets(t, store, directory)
	snapshot := store.NewSnapshot()
	store.DeleteRange([]byte("m"), []byte("n"))
	store.EraseRange([]byte("m"), []byte("n"))
	store.commitAndSync()
	value, _ := snapshot.Get([]byte("m9"))
	require.Equal(t, secrets[39], value)
	snapshot.Close()
	waitUntilErased(t, store, directory, secrets)

	store.fill("b", 20_000, 1000)
	store.close()
	store = openDirectory(t, directory)
	defer store.close()
	require.Len(t, readContents(store), 40_000)
}

func TestErasureResumesAfterRestart(t *testing.T) {
	directory := t.TempDir()
	store := openDirectory(t, directory)
	secrets := writeSecrets(t, store, directory)
	store.EraseRange([]byte("m"), []byte("n"))
	store.Commit(0)
	store.close()

	store = openDirectory(t, directory)
	defer store.close()
	waitUntilErased(t, store, directory, secrets)
}
