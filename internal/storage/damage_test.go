package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/storage"
)

// writeClosedHistory returns the disk of a stopped store.
func writeClosedHistory(t *testing.T) (*history, *crashableFS) {
	h := writeHistory(openStore(t, newCrashableFS()), 1)
	h.store.close()
	// Otherwise a clone of the disk would have the last segment, which is flushed and deleted.
	fs := h.store.(*pebbleStore).fs.(*crashableFS)
	directory, err := fs.OpenDir("/data")
	require.NoError(t, err)
	require.NoError(t, errors.Join(directory.Sync(), directory.Close()))
	return h, fs
}

// readFiles returns the contents of every file but the lock.
func readFiles(t *testing.T, fs vfs.FS) map[string]string {
	files := map[string]string{}
	for _, path := range listFiles(t, fs, "") {
		files[path] = string(readFile(t, fs, path))
	}
	delete(files, "/data/LOCK")
	return files
}

func requireRefusedUnchanged(t *testing.T, fs vfs.FS) {
	before := readFiles(t, fs)
	_, err := tryOpenStore(t, fs, "/data", 0)
	require.ErrorIs(t, err, storage.ErrCorrupt)
	require.ErrorContains(t, err, "do not delete or empty the directory")
	require.Equal(t, before, readFiles(t, fs))
}

// The offsets cover data blocks, the filter, the index, the range deletions, the properties and the footer.
func TestBitFlipAnywhereInATableIsConfinedOrRefused(t *testing.T) {
	original, image := writeClosedHistory(t)
	outcomeCounts := map[string]int{}
	for _, path := range listFiles(t, image, ".sst") {
		size := len(readFile(t, image, path))
		for distance := 1; distance <= size; distance += min(max(50, distance-2000), 15_000) {
			fs := image.CrashClone(vfs.CrashCloneCfg{})
			flipBit(t, fs, path, size-distance)
			store, err := tryOpenStore(t, fs, "/data", 0)
			if err != nil {
				requireRefusedUnchanged(t, fs)
				outcomeCounts["refused"]++
				continue
			}
			h := &history{store, original.random, maps.Clone(original.expected)}
			if len(h.acknowledgeDamage(t)) > 0 {
				outcomeCounts["confined"]++
			} else if store.CountReadErrors() > 0 {
				outcomeCounts["read without the filter"]++
			}
			store.close()
		}
	}
	require.Len(t, outcomeCounts, 3, outcomeCounts)
}

func TestDamagedNodeMetadataStopsTheReadAndLaterStarts(t *testing.T) {
	store, key, value := openStore(t, newCrashableFS()), disk.TableNode.Key("identity"), makeRandomBytes(100)
	store.Set(key, value)
	store.commitAndSync()
	store = store.cutPower().(*pebbleStore)
	path, offset := findInTables(t, store.fs, string(value))
	flipBit(t, store.fs, path, offset)
	store.ReleaseCache()

	go func() {
		store.Get(key)
		t.Error("the read returned")
	}()
	require.ErrorIs(t, <-store.failures, storage.ErrCorrupt)
	require.Contains(t, listFiles(t, store.fs, ".sst"), path)
	requireRefusedUnchanged(t, store.fs.(*crashableFS).CrashClone(vfs.CrashCloneCfg{}))
}

func TestDamagedManifestLosesNoTable(t *testing.T) {
	original, image := writeClosedHistory(t)
	var manifestPath, markerPath string
	for _, path := range listFiles(t, image, "") {
		if strings.HasPrefix(path, "/data/MANIFEST") {
			manifestPath = path
		} else if strings.HasPrefix(path, "/data/marker.manifest") {
			markerPath = path
		}
	}
	manifest := readFile(t, image, manifestPath)
	for offset := 0; offset < len(manifest); offset += 3 {
		flipped, truncated := image.CrashClone(vfs.CrashCloneCfg{}), image.CrashClone(vfs.CrashCloneCfg{})
		flipBit(t, flipped, manifestPath, offset)
		requireRefusedUnchanged(t, flipped)
		file, err := truncated.Create(manifestPath, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(bytes.Clone(manifest[:offset]))
		require.NoError(t, errors.Join(err, file.Close()))
		requireRefusedUnchanged(t, truncated)
	}
	for _, path := range []string{manifestPath, markerPath, listFiles(t, image, ".sst")[1]} {
		fs := image.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, fs.Remove(path))
		requireRefusedUnchanged(t, fs)
	}
	original.store = openStore(t, image)
	defer original.store.close()
	require.Empty(t, original.checkReads(t))
}

func TestReadErrorLosesOnlyItsBlockAndOnlyIfItPersists(t *testing.T) {
	for _, failureCount := range []int64{1, 2, 4, 1 << 30} {
		h, fs := writeClosedHistory(t)
		key := h.chooseKey()
		path, offset := findInTables(t, fs, h.expected[string(key)])
		var readCount atomic.Int64
		h.store = openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if distance := int64(offset) - operation.Offset; operation.Kind == errorfs.OpFileReadAt && operation.Path == path &&
				0 <= distance && distance < 8<<10 && readCount.Add(1) <= failureCount {
				return syscall.EIO
			}
			return nil
		})))
		if failedKeys := h.acknowledgeDamage(t); failureCount <= 4 {
			require.Empty(t, failedKeys)
		} else {
			require.Contains(t, failedKeys, key)
			require.Less(t, len(failedKeys), keyCount/4)
		}
		h.store.close()
	}
}

// eraseByCompaction writes to the range after its erasure, which then cannot happen in place.
func (s *pebbleStore) eraseByCompaction(start, end string) {
	s.EraseRange([]byte(start), []byte(end))
	s.Set([]byte(start), nil)
	s.Delete([]byte(start))
}

func TestCompactionsPassADamagedBlockAndItsFilesAreKeptUntilDiscarded(t *testing.T) {
	for name, startCompaction := range map[string]func(*pebbleStore){
		"erasure": func(store *pebbleStore) { store.eraseByCompaction("n", "o") },
		"flushes": func(store *pebbleStore) { store.fill("x", 40, 10_000) },
	} {
		t.Run(name, func(t *testing.T) {
			h, fs := writeClosedHistory(t)
			store, key := openSizedStore(t, fs, 4<<10), h.chooseKey()
			defer store.close()
			h.store = store
			h.damageKey(t, key)
			originalPaths := listFiles(t, fs, ".sst")
			startCompaction(store)
			waitUntil := func(condition func() bool) {
				require.Eventually(t, func() bool {
					store.Commit(0)
					return condition()
				}, time.Minute, 5*time.Millisecond)
			}
			waitUntil(func() bool { return len(store.ListDamage()) > 0 })
			// The table with this erasure overlaps every other one, so all of them are compacted.
			store.eraseByCompaction("y", "z")
			waitUntil(func() bool {
				return !slices.ContainsFunc(listFiles(t, fs, ".sst"), func(path string) bool { return slices.Contains(originalPaths, path) })
			})

			require.Len(t, store.ListDamage(), 1)
			var kept []byte
			for _, path := range listFiles(t, fs, ".quarantined") {
				kept = append(kept, readFile(t, fs, path)...)
			}
			for key, value := range h.expected {
				if store.ListDamage()[0].Contains(disk.NewPointRange([]byte(key))) {
					require.True(t, bytes.Contains(kept, []byte(value[100:116])), "no kept file has the value of %s", key)
				}
			}
			require.Contains(t, h.acknowledgeDamage(t), key)
			store.DiscardDamagedFiles()
			waitUntil(func() bool { return len(listFiles(t, fs, ".quarantined")) == 0 })
		})
	}
}

func TestErasureReachesTheTablesThatAQuarantineHasCut(t *testing.T) {
	directory := t.TempDir()
	store := openDirectory(t, directory)
	store.fill("r", 200, 1000)
	value, _ := store.Get([]byte("r00000100"))
	store.close()
	openDirectory(t, directory).close()
	paths, _ := filepath.Glob(filepath.Join(directory, "*.sst"))
	flipBit(t, vfs.Default, paths[0], bytes.Index(readFile(t, vfs.Default, paths[0]), value[500:516]))

	store = openDirectory(t, directory)
	defer store.close()
	require.NotNil(t, host.CatchDamage(func() { readContents(store) }))
	store.AcknowledgeDamage(1)
	store.DiscardDamagedFiles()
	require.Eventually(t, func() bool {
		store.Commit(0)
		return len(listFilesContaining(directory, [][]byte{value[100:116]})) == 0
	}, time.Minute, 20*time.Millisecond)
	require.Greater(t, len(readContents(store)), 180)
}

func TestScrubIsPacedAndResumesAfterRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tableCount, tableBytes = 6, 2 << 20
		store := openStore(t, newCrashableFS())
		for index := range tableCount {
			store.fill(fmt.Sprint("r", index), tableBytes/4096, 4096)
			store = store.cutPower().(*pebbleStore)
		}
		flipBit(t, store.fs, listFiles(t, store.fs, ".sst")[0], tableBytes/2)

		// Each boot lasts for one table, and the damaged one is the last of a pass.
		for range tableCount {
			require.Empty(t, store.ListDamage())
			time.Sleep(15 * time.Second)
			require.Positive(t, store.CountScrubbedBytes())
			require.Less(t, store.CountScrubbedBytes(), uint64(2*tableBytes))
			store = store.cutPower().(*pebbleStore)
		}
		require.Len(t, store.ListDamage(), 1)

		// A later pass finds damage in a table that an earlier one has verified.
		time.Sleep(3 * time.Hour)
		require.Len(t, store.ListDamage(), 1)
		flipBit(t, store.fs, listFiles(t, store.fs, ".sst")[2], tableBytes/2)
		time.Sleep(3 * time.Hour)
		require.Len(t, store.ListDamage(), 2)
		store.close()
	})
}

func TestBlocksThatEachFailOneReadAreNotQuarantined(t *testing.T) {
	h, fs := writeClosedHistory(t)
	var failedBlocks sync.Map
	store := openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
			if _, hasFailed := failedBlocks.LoadOrStore(operation, true); !hasFailed {
				return syscall.EIO
			}
		}
		return nil
	})))
	defer store.close()
	h.store = store
	require.Empty(t, h.checkReads(t))
	require.Empty(t, store.ListDamage())
	require.Positive(t, store.CountReadErrors())
}

func TestTransientReadErrorAtAStartLosesNothing(t *testing.T) {
	for _, name := range []string{"MANIFEST", ".wal"} {
		for failingRead := int64(1); ; failingRead++ {
			_, fs := writeClosedHistory(t)
			store := openStore(t, fs)
			store.Set([]byte("unflushed"), []byte("value"))
			store.commitAndSync()
			expected := readContents(store)
			store.close()

			var readCount atomic.Int64
			store, err := tryOpenStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileRead && strings.Contains(operation.Path, name) && readCount.Add(1) == failingRead {
					return syscall.EIO
				}
				return nil
			})), "/data", 0)
			if err == nil {
				store.close()
			} else {
				require.ErrorContains(t, err, "check the disk, and start the node again", "read %d of %s", failingRead, name)
			}
			store = openStore(t, fs)
			require.Equal(t, expected, readContents(store))
			store.close()
			if readCount.Load() < failingRead {
				require.Positive(t, readCount.Load())
				break
			}
		}
	}
}
