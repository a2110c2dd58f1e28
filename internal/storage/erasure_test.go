package storage_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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
	store.DeleteRange([]byte("m"), []byte("n"))
	store.EraseRange([]byte("m"), []byte("n"))
	store.commitAndSync()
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

// documentSet is documents whose keys each start with their index.
type documentSet struct {
	store   *pebbleStore
	random  *rand.Rand
	secrets map[int][][]byte
	live    contents
}

func newDocumentSet(store *pebbleStore) *documentSet {
	return &documentSet{store, rand.New(rand.NewPCG(1, 1)), map[int][][]byte{}, contents{}}
}

// writeValue writes a secret with up to maxBytes of random or repetitive text.
func (d *documentSet) writeValue(index, maxBytes int) {
	secret, text := makeRandomBytes(48), makeRandomBytes(d.random.IntN(maxBytes))
	if index%16 < 8 {
		text = bytes.Repeat(text[:len(text)/8], 8)
	}
	key, value := fmt.Sprintf("d%04d/%d", index, d.random.IntN(8)), slices.Concat(secret, text)
	d.store.Set([]byte(key), value)
	d.store.Commit(0)
	d.secrets[index], d.live[key] = append(d.secrets[index], secret), string(value)
}

func (d *documentSet) eraseDocument(index int) (secrets [][]byte) {
	prefix := fmt.Sprintf("d%04d/", index)
	d.store.EraseRange([]byte(prefix), []byte(prefix+"\xff"))
	maps.DeleteFunc(d.live, func(key, _ string) bool { return strings.HasPrefix(key, prefix) })
	return d.secrets[index]
}

// finishErasures runs step until no erasure has a record.
func (d *documentSet) finishErasures(t *testing.T, step func()) {
	for deadline, hasRecord := time.Now().Add(time.Minute), true; hasRecord; time.Sleep(time.Millisecond) {
		require.True(t, time.Now().Before(deadline))
		step()
		d.store.Commit(0)
		hasRecord = false
		d.store.Scan([]byte("\x00e"), []byte("\x00f"), func(_, _ []byte) bool { hasRecord = true; return false })
	}
}

func TestErasureOfSmallRangesWritesNoTable(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	documents := newDocumentSet(openDirectory(t, directory))
	for index := range 3000 {
		documents.writeValue(index%1000, 1+index%7*index%11*400)
		if index%1000 == 999 {
			documents.store.close()
			documents.store = openDirectory(t, directory)
		}
	}
	tables, _ := filepath.Glob(filepath.Join(directory, "*.sst"))
	var secrets [][]byte
	for index := 0; index < 1000; index += 37 {
		documents.writeValue(index, 100)
		documents.writeValue(index+1, 100)
		secrets = append(secrets, documents.eraseDocument(index)...)
	}
	documents.finishErasures(t, func() {})
	require.Empty(t, listFilesContaining(directory, secrets))
	remainingTables, _ := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.Equal(t, tables, remainingTables)

	documents.store.close()
	documents.store = openDirectory(t, directory)
	defer documents.store.close()
	require.Equal(t, documents.live, readContents(documents.store))
}

// blockingFS holds each compaction at the sync of its first table, until resumed is closed.
type blockingFS struct {
	vfs.FS
	isBlocked *atomic.Bool
	resumed   chan struct{}
}

func (fs blockingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if category == "pebble-compaction" {
		file = blockingFile{file, fs}
	}
	return file, err
}

type blockingFile struct {
	vfs.File
	fs blockingFS
}

func (f blockingFile) SyncData() error {
	f.fs.isBlocked.Store(true)
	<-f.fs.resumed
	return f.File.SyncData()
}

func TestErasureReachesTheOutputOfARunningCompaction(t *testing.T) {
	t.Parallel()
	const cacheBytes = 16 << 10
	directory, fs := t.TempDir(), blockingFS{vfs.Default, &atomic.Bool{}, make(chan struct{})}
	store, err := tryOpenStore(t, fs, directory, cacheBytes)
	require.NoError(t, err)
	defer store.close()
	documents := newDocumentSet(store)
	documents.writeValue(1, 100)
	for flushCount := 0; !fs.isBlocked.Load(); flushCount++ {
		require.Less(t, flushCount, 3000)
		store.fill("z", 1, 2*cacheBytes)
		time.Sleep(10 * time.Millisecond)
	}
	secrets := documents.eraseDocument(1)
	time.AfterFunc(500*time.Millisecond, func() { close(fs.resumed) })
	documents.finishErasures(t, func() {})
	require.Eventually(t, func() bool { return len(listFilesContaining(directory, secrets)) == 0 }, 10*time.Second, 10*time.Millisecond)
}

func TestValueWrittenIntoARangeDuringItsErasureSurvives(t *testing.T) {
	t.Parallel()
	const cacheBytes = 4 << 10
	documents := newDocumentSet(openSizedStore(t, newCrashableFS(), cacheBytes))
	defer documents.store.close()
	documents.eraseDocument(0)
	documents.store.Commit(0)
	documents.eraseDocument(1)
	for range 30 {
		documents.writeValue(1, cacheBytes)
	}
	documents.finishErasures(t, func() {})
	require.Equal(t, documents.live, readContents(documents.store))
}

func TestPowerLossDuringAnErasureKeepsOtherDocuments(t *testing.T) {
	t.Parallel()
	fs := newCrashableFS()
	documents := newDocumentSet(openStore(t, fs))
	for index := range 200 {
		documents.writeValue(index%100, 3000)
	}
	documents.store.close()
	recorder := &crashRecorder{random: rand.New(rand.NewPCG(2, 2))}
	documents.store = openStore(t, recorder.wrapFS(fs))
	before := maps.Clone(documents.live)
	for index := 0; index < 100; index += 7 {
		documents.eraseDocument(index)
	}
	documents.finishErasures(t, func() {})
	documents.store.close()
	for _, image := range recorder.images {
		restarted := openStore(t, image.fs)
		require.Contains(t, []contents{before, documents.live}, readContents(restarted))
		require.Empty(t, restarted.ListDamage())
		restarted.close()
	}
}
