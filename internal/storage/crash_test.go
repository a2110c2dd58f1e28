package storage_test

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/storage"
)

// crashableFS keeps Link apart from CrashClone. MemFS.Link takes its two locks in the opposite order of
// every other operation, so it can deadlock with a clone.
type crashableFS struct {
	*vfs.MemFS
	mutex sync.Mutex
}

func newCrashableFS() *crashableFS { return &crashableFS{MemFS: vfs.NewCrashableMem()} }

func (fs *crashableFS) Link(oldPath, newPath string) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.MemFS.Link(oldPath, newPath)
}

func (fs *crashableFS) CrashClone(config vfs.CrashCloneCfg) *crashableFS {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return &crashableFS{MemFS: fs.MemFS.CrashClone(config)}
}

// crashImage is what a power loss would have left.
type crashImage struct {
	fs           *crashableFS
	syncedCommit int
}

// crashRecorder takes an image before each operation that modifies a file system.
type crashRecorder struct {
	syncedCommit atomic.Int64
	mutex        sync.Mutex
	random       *rand.Rand
	images       []crashImage
}

func (r *crashRecorder) wrapFS(fs *crashableFS) vfs.FS {
	return asynchronousFS{errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			syncedCommit := int(r.syncedCommit.Load())
			config := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * r.random.IntN(3), RNG: r.random}
			r.images = append(r.images, crashImage{fs.CrashClone(config), syncedCommit})
		}
		return nil
	}))}
}

// asynchronousFS gives files the sync that DiskFS's log has.
type asynchronousFS struct{ vfs.FS }

func (fs asynchronousFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	return asynchronousFile{file}, err
}

type asynchronousFile struct{ vfs.File }

func (f asynchronousFile) StartSyncData(done func(error)) { go func() { done(f.SyncData()) }() }

// writeRandomCommits returns the contents after each commit. The key "commit" holds its index.
func writeRandomCommits(store *pebbleStore, recorder *crashRecorder) []contents {
	random := rand.New(rand.NewPCG(1, 1))
	current := contents{}
	commits := []contents{{}}
	setValue := func(key, value string) {
		store.Set([]byte(key), []byte(value))
		current[key] = value
	}
	for index := 1; index <= 60; index++ {
		setValue("commit", strconv.Itoa(index))
		for range 3 {
			setValue(fmt.Sprint("k", random.IntN(100)), strings.Repeat(strconv.Itoa(index), random.IntN(2000)))
		}
		prefix := fmt.Sprint("k", random.IntN(30))
		store.DeleteRange([]byte(prefix), []byte(prefix+"\xff"))
		maps.DeleteFunc(current, func(key, _ string) bool { return strings.HasPrefix(key, prefix) })
		commits = append(commits, maps.Clone(current))
		if random.IntN(3) == 0 {
			store.Commit(0)
		} else {
			store.commitAndSync()
			recorder.syncedCommit.Store(int64(index))
		}
	}
	return commits
}

func TestPowerLossAtAnyOperationKeepsEverySyncedCommit(t *testing.T) {
	const cacheBytes = 16 << 10
	recorder := &crashRecorder{random: rand.New(rand.NewPCG(2, 2))}
	store := openSizedStore(t, recorder.wrapFS(newCrashableFS()), cacheBytes)
	commits := writeRandomCommits(store, recorder)
	store.close()
	checkRestart := func(fs vfs.FS, syncedCommit int) {
		restarted := openSizedStore(t, fs, cacheBytes)
		defer restarted.close()
		recovered := readContents(restarted)
		index, _ := strconv.Atoi(recovered["commit"])
		require.GreaterOrEqual(t, index, syncedCommit)
		require.Equal(t, commits[index], recovered)
	}

	// Some restarts lose power again at each operation of their recovery.
	images := recorder.images
	recorder.images = nil
	for index, image := range images {
		if index%20 == 0 {
			recorder.syncedCommit.Store(int64(image.syncedCommit))
			checkRestart(recorder.wrapFS(image.fs), image.syncedCommit)
		} else {
			checkRestart(image.fs, image.syncedCommit)
		}
	}
	require.Greater(t, min(len(images), len(recorder.images)), 100)
	for _, image := range recorder.images {
		checkRestart(image.fs, image.syncedCommit)
	}
}

// unlockedFS lets a second store open the directory of one that has failed, as the end of a process does.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// The restart reads an ingestion from the page cache, and deletes the segment that it replaces. That is
// safe only because pebble.Open writes a new manifest.
func TestPowerLossAfterCrashBeforeManifestSyncKeepsEverySyncedCommit(t *testing.T) {
	const cacheBytes = 16 << 10
	fs := newCrashableFS()
	var isArmed atomic.Bool
	crashed := openSizedStore(t, unlockedFS{errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if isArmed.Load() && isSync && strings.Contains(operation.Path, "MANIFEST") {
			return errorfs.ErrInjected
		}
		return nil
	}))}, cacheBytes)
	isArmed.Store(true)
	crashed.fill("a", 1, 4*cacheBytes)
	require.ErrorIs(t, <-crashed.failures, errorfs.ErrInjected)

	restarted := openStore(t, fs)
	restarted.fill("b", 1, 10)
	recovered := restarted.cutPower()
	defer recovered.close()
	require.Equal(t, []string{"a00000000", "b00000000"}, slices.Sorted(maps.Keys(readContents(recovered))))
}

// writeSegment leaves one segment with three frames in directory.
func writeSegment(t *testing.T, directory string) (path string, data []byte) {
	store := openDirectory(t, directory)
	for _, prefix := range []string{"a", "b", "c"} {
		store.fill(prefix, 1, 1000)
	}
	store.close()
	paths, _ := filepath.Glob(filepath.Join(directory, "*.wal"))
	require.Len(t, paths, 1)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	return paths[0], data
}

func TestTornLastFrameIsDropped(t *testing.T) {
	directory := t.TempDir()
	path, data := writeSegment(t, directory)
	clear(data[2500:2600])
	require.NoError(t, os.WriteFile(path, data, 0o600))

	store := openDirectory(t, directory)
	defer store.close()
	require.Len(t, readContents(store), 2)
}

func TestGapInTheLogIsRefused(t *testing.T) {
	for _, isFirstSegmentMissing := range []bool{false, true} {
		directory := t.TempDir()
		path, _ := writeSegment(t, directory)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "00000002-00000000.wal"), nil, 0o600))
		if isFirstSegmentMissing {
			require.NoError(t, os.Remove(path))
		}
		_, err := tryOpenStore(t, storage.DiskFS, directory, 0)
		require.ErrorIs(t, err, storage.ErrCorrupt)
	}
}
