package objectstore_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/seaweedfs"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/storage/objectstore"
)

func openStore(t *testing.T, url string) host.ObjectStore {
	store, err := objectstore.Open(t.Context(), url)
	require.NoError(t, err)
	return store
}

func TestSimulatedStore(t *testing.T) { checkContract(t, world.New(world.Config{}).Objects) }

func TestBucket(t *testing.T) { checkContract(t, openStore(t, seaweedfs.Start(t))) }

func TestDirectory(t *testing.T) {
	parent := t.TempDir()
	checkContract(t, openStore(t, objectstore.FormatDirectoryURL(filepath.Join(parent, "an archive?"))))
	entries, err := os.ReadDir(parent)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func listKeys(t *testing.T, store host.ObjectStore, prefix, afterKey string) (keys []string) {
	require.NoError(t, store.ScanKeys(prefix, afterKey, func(key string, getStoredAt host.StoredAtFunc) bool {
		if _, isSimulated := store.(*world.ObjectStore); !isSimulated {
			require.WithinDuration(t, time.Now(), getStoredAt(), time.Hour)
		}
		keys = append(keys, key)
		return true
	}))
	return keys
}

// checkContract uses the keys of the archive, for the document IDs that a path or a URL would change.
func checkContract(t *testing.T, store host.ObjectStore) {
	documentIDs := []string{
		"a", "A", "a/b", "a-b", "a!", "a_2f", "../../x", "a%2Fb?c#d e+", "probe", strings.Repeat("é", 128), strings.Repeat("b", 199),
		strings.Repeat("b", 200), strings.Repeat("b", 201),
	}
	var keys []string
	putObject := func(clusterID uint64, documentID string, index uint64) {
		name := &wire.ObjectName{Generation: 1000, HistoryId: 1<<53 - 1, FirstIndex: index, LastIndex: 1 << 40, TimeMs: 1 << 42, EditTimeMs: 1 << 42}
		key := object.FormatDocumentPrefix(clusterID, documentID) + object.FormatName(name)
		require.NoError(t, store.PutObject(key, []byte(key)))
		keys = append(keys, key)
	}
	for _, documentID := range documentIDs {
		putObject(1, documentID, 1)
		putObject(1, documentID, 2)
	}
	for index := range uint64(1100) { // More than one page of an S3 listing.
		putObject(2, fmt.Sprint("many/", index%50), index)
	}
	putObject(3, "a", 1)
	require.NoError(t, store.PutObject(keys[0], []byte(keys[0])))
	slices.Sort(keys)
	require.Equal(t, keys, listKeys(t, store, "", ""))
	require.Equal(t, keys[6:], listKeys(t, store, "", keys[5]))
	objects, err := store.GetObjects(keys[:40])
	require.NoError(t, err)
	for index, data := range objects {
		require.Equal(t, keys[index], string(data))
	}

	clusterIDs, err := history.ListClusters(store)
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 2, 3}, clusterIDs)
	var scannedIDs []string
	for afterKey, hasMore := "", true; hasMore; {
		hasMore = false
		require.NoError(t, history.ScanDocuments(store, object.FormatClusterPrefix(1), afterKey, func(listing *history.Listing) bool {
			require.Equal(t, 2, listing.CountObjects())
			scannedIDs, afterKey, hasMore = append(scannedIDs, listing.DocumentID), history.SkipPrefix(listing.GetPrefix()), true
			return false
		}))
	}
	require.ElementsMatch(t, documentIDs, scannedIDs)
	for _, documentID := range documentIDs {
		require.Len(t, listKeys(t, store, object.FormatDocumentPrefix(1, documentID), ""), 2, documentID)
	}
	require.Len(t, listKeys(t, store, object.FormatIDPrefix(1, "a/"), ""), 2)
	require.Len(t, listKeys(t, store, object.FormatIDPrefix(1, strings.Repeat("b", 200)), ""), 4)
	require.Empty(t, listKeys(t, store, object.FormatDocumentPrefix(1, "missing"), ""))

	for range 2 {
		require.NoError(t, store.DeleteObjects(keys[:3]))
	}
	_, err = store.GetObjects(keys[2:4])
	require.ErrorIs(t, err, host.ErrNoObject)
	require.Equal(t, keys[3:], listKeys(t, store, "", ""))
}

func TestOpenRefusesBadURLs(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for _, name := range []string{"AWS_REGION", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"} {
		t.Setenv(name, "")
	}
	for url, expected := range map[string]string{
		"/var/archive":                  "must start with s3:// or file://",
		"file://archive":                "absolute path",
		"s3://key:secret@bucket":        "no credentials",
		"s3:///prefix?region=r":         "no bucket",
		"s3://bucket":                   "region or endpoint",
		"s3://bucket?endpoint=host:1":   "must start with https://",
		"s3://bucket?region=r&profile=": `"profile"`,
	} {
		_, err := objectstore.Open(t.Context(), url)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "secret@")
	}
}
