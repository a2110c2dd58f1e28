package cluster_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/dev"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/internal/harness/seaweedfs"
)

func requireProblem(t *testing.T, status int, code, method, url string) {
	t.Helper()
	refusal, _ := errors.AsType[*statusError](sendWithRetries(t.Context(), method, url, "", nil))
	require.NotNil(t, refusal, "%s %s", method, url)
	require.Equal(t, status, refusal.status, refusal.body)
	require.Contains(t, refusal.body, fmt.Sprintf(`"code":%q`, code))
}

// readText returns the concatenated snapshot and edits of one page.
func readText(t *testing.T, url string) (text string) {
	t.Helper()
	var page struct {
		Snapshot struct{ Data []byte }
		Edits    []struct{ Data []byte }
	}
	retryRequest(t, http.MethodGet, url, "", &page)
	text = string(page.Snapshot.Data)
	for _, edit := range page.Edits {
		text += string(edit.Data)
	}
	return text
}

// isArchived reports whether the node at adminURL has no pending upload.
func isArchived(adminURL string) bool {
	response, err := http.Get(adminURL + "/metrics")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	return err == nil && strings.Contains(string(metrics), "\nbivane_archive_pending_documents 0\n")
}

func waitUntilArchived(t *testing.T, nodes map[string]dev.ManifestNode) {
	waitUntil(t, func(c *assert.CollectT) {
		for _, node := range nodes {
			assert.True(c, isArchived(node.AdminURL), node.Name)
		}
	})
}

func TestHistoryOverHTTPAndInAShell(t *testing.T) {
	directory, notes := t.TempDir(), &document{id: "notes"}
	_, nodes := startDev(t, directory, "--sites=4")
	clientURL := nodes["london"].ClientURL
	notesURL := clientURL + "/v1/docs/notes"
	notes.appendEdit(t, nodes["paris"].ClientURL)
	var page struct{ Edits []struct{ Time string } }
	retryRequest(t, http.MethodGet, notesURL, "", &page)
	notes.appendEdit(t, nodes["paris"].ClientURL)
	retryRequest(t, http.MethodPut, notesURL+"/snapshot?seq=2", "erased", nil)

	first, both := notes.edits[0], strings.Join(notes.edits, "")
	require.Equal(t, "erased", readText(t, notesURL))
	require.Equal(t, both, readText(t, notesURL+"?at_seq=2"))
	require.Equal(t, first, readText(t, notesURL+"?at_time="+page.Edits[0].Time))
	var listed struct {
		Versions []struct {
			Seq      int
			Time     time.Time
			Subjects []string
		}
	}
	retryRequest(t, http.MethodGet, notesURL+"/versions", "", &listed)
	require.Equal(t, 2, listed.Versions[0].Seq)
	require.NotNil(t, listed.Versions[0].Subjects)
	for _, query := range []string{"?at_seq=3", "?at_seq=x", "?at_time=today", "?at_seq=1&at_time=" + page.Edits[0].Time, "/versions?limit=0"} {
		requireProblem(t, http.StatusBadRequest, "invalid_request", http.MethodGet, notesURL+query)
	}

	copyURL := clientURL + "/v1/docs/copy"
	for _, isNew := range []bool{true, false} {
		var result struct{ Created bool }
		retryRequest(t, http.MethodPut, copyURL+"?copy_from=notes&at_seq=1", "", &result)
		require.Equal(t, isNew, result.Created)
	}
	require.Equal(t, first, readText(t, copyURL))
	requireProblem(t, http.StatusConflict, "already_exists", http.MethodPut, copyURL+"?copy_from=notes")
	retryRequest(t, http.MethodPost, copyURL+"/edits", "more", nil)
	requireProblem(t, http.StatusConflict, "already_exists", http.MethodPut, copyURL+"?copy_from=notes&at_seq=1")
	requireProblem(t, http.StatusNotFound, "not_found", http.MethodPut, clientURL+"/v1/docs/other?copy_from=missing")
	requireProblem(t, http.StatusNotFound, "not_found", http.MethodGet, clientURL+"/v1/docs/other")

	runDoc := func(arguments ...string) string {
		return requireSuccess(t, "", append([]string{"doc", "--url", clientURL}, arguments...)...)
	}
	require.Equal(t, both, runDoc("read", "notes", "--raw", "--at-seq=2"))
	require.Equal(t, first, runDoc("read", "notes", "--raw", "--at-time", page.Edits[0].Time))
	require.Regexp(t, `^2\t20`, runDoc("versions", "notes"))
	runDoc("create", "present", "--copy-from=notes")
	require.Equal(t, "erased", runDoc("read", "present", "--raw"))

	beforeDeletion := time.Now().UTC().Format(time.RFC3339Nano)
	retryRequest(t, http.MethodDelete, notesURL, "", nil)
	requireProblem(t, http.StatusGone, "deleted", http.MethodGet, notesURL+"?at_seq=1")
	requireProblem(t, http.StatusGone, "deleted", http.MethodGet, notesURL+"/versions")
	requireSuccess(t, "", "restore", "--admin-url", nodes["paris"].AdminURL, "--archive-url", "file://"+filepath.Join(directory, "world", "archive"),
		"--document=notes", "--at-time", beforeDeletion, "--add-prefix=undone-")
	require.Equal(t, "erased", readText(t, clientURL+"/v1/docs/undone-notes"))
	requireSuccess(t, "", "restore", "--admin-url", nodes["paris"].AdminURL, "--archive-url", "file://"+filepath.Join(directory, "world", "archive"),
		"--document=notes", "--stored-before", beforeDeletion, "--add-prefix=earlier-")
	require.Equal(t, "erased", readText(t, clientURL+"/v1/docs/earlier-notes"))
}

func TestLargeCopyHasEveryEdit(t *testing.T) {
	_, nodes := startDev(t, t.TempDir(), "--sites=3")
	clientURL, expected := nodes["paris"].ClientURL, strings.Repeat("s", 3<<20)
	retryRequest(t, http.MethodPost, clientURL+"/v1/docs/large/edits", "replaced", nil)
	retryRequest(t, http.MethodPut, clientURL+"/v1/docs/large/snapshot?seq=1", expected, nil)
	for index, sizeBytes := range []int{1, 3 << 20, 1 << 20, 2, 3 << 19} {
		edit := strings.Repeat(fmt.Sprint(index), sizeBytes)
		retryRequest(t, http.MethodPost, clientURL+"/v1/docs/large/edits", edit, nil)
		expected += edit
	}
	retryRequest(t, http.MethodPut, clientURL+"/v1/docs/live?copy_from=large", "", nil)
	retryRequest(t, http.MethodPut, clientURL+"/v1/docs/large/snapshot?seq=6", "", nil)
	retryRequest(t, http.MethodPut, clientURL+"/v1/docs/archived?copy_from=large&at_seq=6", "", nil)
	for _, id := range []string{"live", "archived"} {
		require.True(t, expected == requireSuccess(t, "", "doc", "read", id, "--raw", "--url", clientURL), id)
	}
}

func TestClusterWithoutAnyDiskIsRestoredFromABucket(t *testing.T) {
	archiveURL, directory := seaweedfs.Start(t), t.TempDir()
	flags := []string{"--sites=4", "--archive-url", archiveURL, "--archive-interval=1s"}
	world, nodes := startDev(t, directory, flags...)
	var documents []*document
	for index := range 40 {
		next := &document{id: url.PathEscape(fmt.Sprintf("Team-%d/../%d", index%2, index))}
		next.appendEdit(t, nodes["paris"].ClientURL)
		next.appendEdit(t, nodes["london"].ClientURL)
		if documents = append(documents, next); index%3 == 0 {
			retryRequest(t, http.MethodPut, nodes["paris"].ClientURL+"/v1/docs/"+next.id+"/snapshot?seq=2", strings.Join(next.edits, ""), nil)
		}
	}
	retryRequest(t, http.MethodPut, nodes["paris"].ClientURL+"/v1/docs/empty", "", nil)
	retryRequest(t, http.MethodDelete, nodes["paris"].ClientURL+"/v1/docs/"+documents[0].id, "", nil)
	waitUntilArchived(t, nodes)
	waitUntil(t, func(c *assert.CollectT) {
		output, _ := runBivane(t, "", "restore", "--admin-url", nodes["paris"].AdminURL, "--archive-url", archiveURL,
			"--document=Team-0/../0", "--add-prefix", fmt.Sprint(time.Now().UnixNano()))
		assert.Contains(c, output, "it was deleted")
	})
	for _, node := range nodes {
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	world.stop(os.Interrupt)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "world")))

	_, nodes = startDev(t, directory, flags...)
	clientURL := nodes["amsterdam"].ClientURL
	restore := []string{"restore", "--admin-url", nodes["london"].AdminURL, "--archive-url", archiveURL, "--json"}
	interrupted := startProcess(t, "", append(append([]string{launchertest.GetBinary(t)}, restore...), "--concurrency=1")...)
	waitUntil(t, func(c *assert.CollectT) {
		assert.NoError(c, sendRequest(t.Context(), http.MethodGet, clientURL+"/v1/docs/"+documents[10].id, "", nil))
	})
	interrupted.stop(os.Kill)
	for range 2 {
		var outcome struct {
			DeletedCount int `json:"deleted_count"`
		}
		output := requireSuccess(t, "", restore...)
		require.NoError(t, json.Unmarshal([]byte(output[strings.Index(output, "{"):]), &outcome))
		require.Positive(t, outcome.DeletedCount)
		waitUntilArchived(t, nodes)
	}

	require.Empty(t, readText(t, clientURL+"/v1/docs/empty"))
	requireProblem(t, http.StatusGone, "deleted", http.MethodGet, clientURL+"/v1/docs/"+documents[0].id)
	for _, restored := range documents[1:] {
		restored.edits = restored.edits[:1]
		restored.appendEdit(t, clientURL) // It repeats the second edit.
		restored.appendEdit(t, clientURL)
		require.Equal(t, strings.Join(restored.edits, ""), readText(t, clientURL+"/v1/docs/"+restored.id))
	}
}
