package storage_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/storage"
)

// Every data block is intact, but the table's range includes the node's metadata.
func TestDamagedIndexDoesNotKeepTheNodeDown(t *testing.T) {
	store, value := openStore(t, newCrashableFS()), makeRandomBytes(100)
	store.Set(disk.TableNode.Key("identity"), value)
	store.fill("k", 100, 1000)
	store = store.cutPower().(*pebbleStore)
	path, _ := findInTables(t, store.fs, string(value))
	store.close()
	fs := store.fs.(*crashableFS).CrashClone(vfs.CrashCloneCfg{})
	flipBit(t, fs, path, findIndexOffset(t, fs, path))

	store, err := tryOpenStore(t, fs, "/data", 0)
	if err == nil {
		store.close()
	} else {
		require.ErrorIs(t, err, storage.ErrCorrupt)
	}
	knownbug.ExpectFailure(t, err)
}

func findIndexOffset(t *testing.T, fs vfs.FS, path string) int {
	comparer := *sstable.DefaultComparer
	comparer.Name = "bivane.1"
	schema := colblk.DefaultKeySchema(&comparer, 16)
	reader, err := sstable.NewMemReader(readFile(t, fs, path), sstable.ReaderOptions{Comparer: &comparer, KeySchemas: sstable.MakeKeySchemas(&schema)})
	require.NoError(t, err)
	defer reader.Close()
	layout, err := reader.Layout()
	require.NoError(t, err)
	return int(layout.Index[0].Offset)
}
