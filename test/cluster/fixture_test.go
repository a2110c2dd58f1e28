package cluster_test

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/harness/dev"
)

var shouldWriteFixture = flag.Bool("write-fixture", false, "write the stored cluster of the current disk format, if it is missing")

// TestStoredClustersOpen starts this build on the data directories that each disk format wrote. The
// nodes get other addresses than they had.
func TestStoredClustersOpen(t *testing.T) {
	if *shouldWriteFixture {
		writeFixture(t, getFixturePath(disk.FormatVersion))
	}
	for version := disk.MinFormatVersion; version < disk.FormatVersion; version++ {
		t.Run(fmt.Sprint("format-", version), func(t *testing.T) {
			checkFixtureDocuments(t, startFixtureCluster(t, getFixturePath(version)))
		})
	}
	t.Run("format-4-release", func(t *testing.T) {
		checkFixtureDocuments(t, startFixtureCluster(t, "testdata/format-4-release.zip"))
	})
}

// The second release wrote this cluster. Its document "forgotten" has these edits, and a snapshot at seq 2:
//
//	seq 1       "creator", without known_seq
//	seq 2       "compacted"
//	seq 3 to 5  "idle"
//	seq 6       "restarted"
//	then        16,600 other clients, after which the document forgot those up to about seq 8,200
//	seq 16,607  "restarted" again, with client_seq 1
func TestClientsThatTheSecondReleaseForgotAreRebuilt(t *testing.T) {
	url := startFixtureCluster(t, "testdata/format-3-release.zip")
	checkFixtureDocuments(t, url)
	formatURL := func(clientID string, clientSeq int) string {
		return fmt.Sprintf("%s/v1/docs/forgotten/edits?client_id=%s&client_seq=%d", url, clientID, clientSeq)
	}
	for _, edit := range []struct {
		clientID               string
		clientSeq, expectedSeq int
	}{{"idle", 1, 3}, {"idle", 3, 5}, {"restarted", 1, 16607}, {"idle", 4, 16608}, {"new", 1, 16609}} {
		var reply ack
		retryRequest(t, http.MethodPost, formatURL(edit.clientID, edit.clientSeq), fmt.Sprint(edit.clientID, edit.clientSeq), &reply)
		require.Equal(t, edit.expectedSeq, reply.Seq, "%v", edit)
	}
	// This edit has the 8 bytes of a digest and is under the snapshot, so its receipt could be that of a large edit too.
	require.ErrorContains(t, sendWithRetries(t.Context(), http.MethodPost, formatURL("creator", 1), "creator1", nil), "already_applied")
	var reply ack
	retryRequest(t, http.MethodPost, formatURL("creator", 2), "creator2", &reply)
	require.Equal(t, 16610, reply.Seq)
	require.ErrorContains(t, sendWithRetries(t.Context(), http.MethodPost, formatURL("compacted", 1)+"&known_seq=1", "compacted1", nil), "client_expired")
}

// startFixtureCluster returns the client URL of one node.
func startFixtureCluster(t *testing.T, path string) string {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(directory, "world"), archive))
	_, nodes := startDev(t, directory)
	return nodes["london"].ClientURL
}

func getFixturePath(version int) string { return fmt.Sprintf("testdata/format-%d.zip", version) }

func createFixtureDocuments(t *testing.T, nodes map[string]dev.ManifestNode) {
	url := nodes["paris"].ClientURL
	for _, id := range []string{"plain", "compacted", "moved", "deleted"} {
		stored := &document{id: id}
		for range 3 {
			stored.appendEdit(t, url)
		}
	}
	retryRequest(t, http.MethodPut, url+"/v1/docs/empty", "", nil)
	retryRequest(t, http.MethodPut, url+"/v1/docs/compacted/snapshot?seq=2", "state at 2", nil)
	retryRequest(t, http.MethodDelete, url+"/v1/docs/deleted", "", nil)
	requireSuccess(t, "", "doc", "move", "moved", "--site=new-york", "--url", url)
}

func checkFixtureDocuments(t *testing.T, url string) {
	(&document{id: "empty"}).checkEdits(t, url)
	for _, id := range []string{"plain", "moved"} {
		stored := &document{id: id, edits: []string{"edit 1 of " + id, "edit 2 of " + id, "edit 3 of " + id}}
		stored.checkEdits(t, url)
		// The first append retries client_seq 3.
		stored.edits = stored.edits[:2]
		stored.appendEdit(t, url)
		stored.appendEdit(t, url)
		stored.checkEdits(t, url)
	}

	type content struct {
		Seq  int
		Data []byte
	}
	var page struct {
		Snapshot content
		Edits    []content
	}
	retryRequest(t, http.MethodGet, url+"/v1/docs/compacted", "", &page)
	require.Equal(t, content{2, []byte("state at 2")}, page.Snapshot)
	require.Equal(t, []content{{3, []byte("edit 3 of compacted")}}, page.Edits)

	require.ErrorContains(t, sendWithRetries(t.Context(), http.MethodGet, url+"/v1/docs/deleted", "", nil), "HTTP 410")
	(&document{id: "new"}).appendEdit(t, url)
}

func writeFixture(t *testing.T, path string) {
	require.NoFileExists(t, path)
	directory := t.TempDir()
	// These ports differ from the free ones that the test gets.
	world, nodes := startDev(t, directory, "--sites=5", "--base-port=12900")
	createFixtureDocuments(t, nodes)
	require.Zero(t, world.stop(os.Interrupt))

	stored := t.TempDir()
	require.NoError(t, os.Rename(filepath.Join(directory, "world", "layout.json"), filepath.Join(stored, "layout.json")))
	for _, node := range nodes {
		require.NoError(t, os.CopyFS(filepath.Join(stored, "nodes", node.Name, "data"), os.DirFS(node.DataDirectory)))
	}
	file, err := os.Create(path)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(stored)), archive.Close(), file.Close()))
}
