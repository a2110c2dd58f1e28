package endtoend

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/operations/backup/archive"
)

const backedUpCount = 60

func startFilledCluster(t *testing.T) tokenCluster {
	c := startTokenCluster(t, 4)
	for index := range backedUpCount {
		require.Equal(t, "ok", c.getCode(c.Nodes()[1], c.Token(), fmt.Sprintf("POST /v1/docs/doc-%d/edits", index), bytes.NewReader([]byte("edit"))))
	}
	return c
}

// startAdminProxy returns the flag for a proxy to node. onLateCall precedes each call once most home shards have been listed.
func startAdminProxy(t *testing.T, node *launcher.Node, onLateCall func(*http.Request)) string {
	target, err := url.Parse(node.AdminURL)
	require.NoError(t, err)
	var callCount atomic.Int64
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			if r.SetURL(target); callCount.Add(1) > location.ShardCount*3/4 {
				onLateCall(r.Out)
			}
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	})
	t.Cleanup(proxy.Close)
	return "--admin-url=" + proxy.URL
}

func requireWholeBackup(t *testing.T, content []byte) {
	documentIDs := map[string]bool{}
	summary, err := archive.Scan(bytes.NewReader(content), func(document *archive.Document) error {
		require.False(t, documentIDs[document.Id], document.Id)
		documentIDs[document.Id] = true
		return nil
	})
	require.NoError(t, err)
	require.Empty(t, summary.Failures)
	require.Len(t, documentIDs, backedUpCount)
	require.EqualValues(t, backedUpCount, summary.DocumentCount)
}

func TestBackupToStandardOutputOutlastsARestartOfItsNode(t *testing.T) {
	c := startFilledCluster(t)
	node := c.Nodes()[0]
	var restart sync.Once
	flag := startAdminProxy(t, node, func(*http.Request) { restart.Do(func() { assert.NoError(t, errors.Join(node.Kill(), node.Start())) }) })
	requireWholeBackup(t, []byte(runCommand(t, c.Cluster, "backup", "-", flag)))
	require.NoFileExists(t, "-")
	_, err := c.RunCommand(newContext(t), "restore", "-")
	require.ErrorContains(t, err, "cannot use standard input")
}

func TestBackupWhoseTokenEndsIsResumed(t *testing.T) {
	c, file := startFilledCluster(t), filepath.Join(t.TempDir(), "backup")
	flag := startAdminProxy(t, c.Nodes()[0], func(r *http.Request) { r.Header.Set("Authorization", "Bearer expired") })
	_, err := c.RunCommand(newContext(t), "backup", file, flag)
	require.ErrorContains(t, err, "--resume "+file+".partial-")
	require.NoFileExists(t, file)
	partials, err := filepath.Glob(file + ".partial-*")
	require.NoError(t, err)
	_, err = c.RunCommand(newContext(t), "backup", partials[0], "--verify")
	require.ErrorContains(t, err, "the backup was interrupted")
	_, err = c.RunCommand(newContext(t), "backup", file, "--resume", partials[0], "--part=1/2")
	require.ErrorContains(t, err, "needs --part 1/1")

	runCommand(t, c.Cluster, "backup", file, "--resume", partials[0])
	content, err := os.ReadFile(file)
	require.NoError(t, err)
	requireWholeBackup(t, content)
	_, err = startTokenCluster(t, 3).RunCommand(newContext(t), "backup", file+"2", "--resume", partials[0])
	require.ErrorContains(t, err, "another cluster")
}
