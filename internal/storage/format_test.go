package storage_test

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/storage"
)

// expectedFileName holds the keys and values that the writer of a fixture has left in its store.
const expectedFileName = "expected.json"

var shouldWriteFixture = flag.Bool("write-fixture", false, "write the store of the current disk format, if it is missing")

// The fixture has a compacted and an ingested table, a sealed and an open segment, every kind of
// record, and an unfinished erasure.
func TestStoreOfEachFormatOpensWhole(t *testing.T) {
	if *shouldWriteFixture {
		writeFixture(t, fmt.Sprintf("testdata/format-%d.zip", disk.FormatVersion))
	}
	for version := disk.MinFormatVersion; version < disk.FormatVersion; version++ {
		require.FileExists(t, fmt.Sprintf("testdata/format-%d.zip", version))
	}
	paths, err := filepath.Glob("testdata/format-*.zip")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkFixture(t, path) })
	}
}

func checkFixture(t *testing.T, path string) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	encoded, err := os.ReadFile(filepath.Join(directory, expectedFileName))
	require.NoError(t, err)
	var expected contents
	require.NoError(t, json.Unmarshal(encoded, &expected))
	require.NotEmpty(t, expected)

	store := openDirectory(t, directory)
	defer store.close()
	require.Equal(t, expected, readContents(store))
	// Unlike the scan, a lookup depends on the stored Bloom filters.
	for key, value := range expected {
		stored, _ := store.Get([]byte(key))
		require.Equal(t, value, string(stored))
	}
	version, err := os.ReadFile(filepath.Join(directory, "BIVANE_FORMAT"))
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintln(disk.InitialFormatVersion), string(version), "opening a store leaves it readable for the previous release")
}

// writeFixtureRound overwrites and deletes some keys of the earlier rounds.
func writeFixtureRound(store *pebbleStore, expected contents, round, keyCount int) {
	makePrefix := func(number int) string { return fmt.Sprintf("%c%08dv", disk.TableReplicaData, number) }
	for index := range keyCount {
		key, value := fmt.Sprint(makePrefix(index%10), index*round), strings.Repeat(fmt.Sprint(round, index), 20)
		store.Set([]byte(key), []byte(value))
		expected[key] = value
	}
	deletedKey, erasedPrefix := fmt.Sprint(makePrefix(0), 10*round), makePrefix(round)
	store.Delete([]byte(deletedKey))
	store.EraseRange([]byte(erasedPrefix), []byte(erasedPrefix+"\xff"))
	maps.DeleteFunc(expected, func(key, _ string) bool { return key == deletedKey || strings.HasPrefix(key, erasedPrefix) })
	store.commitAndSync()
}

func writeFixture(t *testing.T, path string) {
	// A round of fullKeyCount keys fills a memtable.
	const cacheBytes, fullKeyCount = 16 << 10, 300
	require.NoFileExists(t, path)
	var mustFailFlush atomic.Bool
	fs := errorfs.Wrap(storage.DiskFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if mustFailFlush.Load() && strings.HasSuffix(operation.Path, ".sst") && operation.Kind == errorfs.OpCreate {
			return errorfs.ErrInjected
		}
		return nil
	}))
	directory, expected := t.TempDir(), contents{}
	store, err := tryOpenStore(t, fs, directory, cacheBytes)
	require.NoError(t, err)
	waitForMetrics := func(isReached func(*pebble.Metrics) bool) {
		require.Eventually(t, func() bool { return isReached(store.Metrics()) }, time.Minute, time.Millisecond)
	}
	writeTable := func(round int) {
		ingestCount := store.Metrics().Ingest.Count
		writeFixtureRound(store, expected, round, fullKeyCount)
		waitForMetrics(func(metrics *pebble.Metrics) bool { return metrics.Ingest.Count > ingestCount })
	}
	for index := 0; store.Metrics().Compact.DefaultCount == 0; index++ {
		writeTable(1 + index%2)
	}
	writeTable(3)
	mustFailFlush.Store(true)
	writeFixtureRound(store, expected, 4, fullKeyCount)
	writeFixtureRound(store, expected, 5, 20)
	require.ErrorIs(t, <-store.failures, errorfs.ErrInjected)

	encoded, err := json.Marshal(expected)
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, expectedFileName), encoded, 0o600)))
	file, err := os.Create(path)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), file.Close()))
}
