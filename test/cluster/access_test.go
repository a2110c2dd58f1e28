package cluster_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/node/admin"
)

const withoutTokenKeys = "--token-key-files="

func TestNodeWithoutTokenKeysServesNothingInAClusterWithTokens(t *testing.T) {
	d := prepareDeployment(t)
	nodes := d.startCluster(0)
	d.waitUntilWritable(0)
	nodes[2].stop(os.Kill)
	// Machine 2 has the cluster state on its disk, and machine 3 has to learn it.
	for _, machine := range []int{2, 3} {
		d.startNode(machine, 0, withoutTokenKeys)
		clientURL, adminURL := "https://"+d.getAddress(machine, clientPort), "http://"+d.getAddress(machine, adminPort)
		require.Equal(t, http.StatusServiceUnavailable, d.getStatus(http.MethodDelete, clientURL+"/v1/docs/notes", ""))
		d.waitUntilRefused(machine, "has no token_key_files")
		for _, path := range []string{"/v1/docs/notes", "/yjs/notes"} {
			require.Equal(t, http.StatusServiceUnavailable, d.getStatus(http.MethodGet, clientURL+path, ""))
		}
		requireRefusal(t, "has no token_key_files", d.directory, "doc", "delete", "notes", "--timeout=1s", "--ca-file=ca.crt", "--url", clientURL)
		requireRefusal(t, "has no token_key_files", d.directory, "status", "--admin-url", adminURL)
		require.Equal(t, http.StatusServiceUnavailable, d.getStatus(http.MethodPost, adminURL+admin.PathMaintenanceCall, ""))
	}
	d.waitUntilWritable(0)
}

func TestTokensAreOffOnceEveryNodeHasStartedWithoutKeys(t *testing.T) {
	d := prepareDeployment(t)
	for machine, node := range d.startCluster(0) {
		if machine > 0 {
			d.waitUntilRefused(0, "requires tokens")
		}
		require.Zero(t, node.stop(syscall.SIGTERM))
		d.startNode(machine, 0, withoutTokenKeys)
	}
	d.token = ""
	for machine := range 3 {
		d.waitUntilWritable(machine)
	}
}

func TestNodeOfARemovedAuthorityLosesItsConnections(t *testing.T) {
	d := prepareDeployment(t)
	requireSuccess(t, d.directory, "cert", "ca", "--dir=old")
	d.removeFiles("node-3.crt", "node-3.key")
	requireSuccess(t, d.directory, "cert", "node", "--dir=old", "--out=.", "--site=site-3", "--node=node-3", "--host=127.0.0.1")
	authority, err := os.ReadFile(d.getPath("ca.crt"))
	require.NoError(t, err)
	oldAuthority, err := os.ReadFile(d.getPath("old/ca.crt"))
	require.NoError(t, err)
	for _, name := range []string{"ca.crt", "peers.crt"} {
		require.NoError(t, os.WriteFile(d.getPath(name), []byte(string(authority)+string(oldAuthority)), 0o600))
	}
	for machine := range 3 {
		d.startNode(machine, 0, "--ca-file=peers.crt")
	}
	requireSuccess(t, d.directory, d.buildInitArguments(0, "60s")...)
	d.startNode(3, 0)
	d.waitUntilWritable(3)

	require.NoError(t, os.WriteFile(d.getPath("peers.crt"), authority, 0o600))
	waitUntil(t, func(t *assert.CollectT) {
		assert.Equal(t, http.StatusServiceUnavailable, d.getStatus(http.MethodGet, "https://"+d.getAddress(3, clientPort)+"/v1/docs/notes", d.token))
	})
	d.waitUntilWritable(0)
}

func prepareStoppedClusterWithoutTokens(t *testing.T) *deployment {
	d := prepareDeployment(t)
	var nodes []*process
	for machine := range 3 {
		nodes = append(nodes, d.startNode(machine, 0, withoutTokenKeys))
	}
	requireSuccess(t, d.directory, d.buildInitArguments(0, "60s")...)
	d.waitUntilWritable(2)
	for _, node := range nodes {
		node.stop(os.Kill)
	}
	return d
}

func TestCutOffNodeThatMissedTheStartOfTokensTakesNoRemoval(t *testing.T) {
	d := prepareStoppedClusterWithoutTokens(t)
	// The only running node with keys is paused, so node-2 cannot learn of them.
	require.NoError(t, d.startNode(0, 0).Process.Signal(syscall.SIGSTOP))
	d.startNode(2, 0, withoutTokenKeys)
	// The caller cannot read data_dir.
	cookie := d.takeCookie(2)
	remove := []string{"node", "remove", "--lost", "--force", "node-1", "--ca-dir=.", "--admin-url=http://" + d.getAddress(2, adminPort)}
	requireRefusal(t, admin.CookieFileName, d.directory, remove...)
	requireRefusal(t, admin.CookieFileName, d.directory, append(remove, "--token", cookie+"A")...)
	require.Contains(t, requireSuccess(t, d.directory, append(remove, "--token", cookie)...), `Removed node "node-1"`)
}

// takeCookie returns the admin cookie of a machine, and deletes its file.
func (d *deployment) takeCookie(machine int) string {
	name := fmt.Sprintf("data-%d/%s", machine, admin.CookieFileName)
	cookie, err := os.ReadFile(d.getPath(name))
	require.NoError(d.t, err)
	d.removeFiles(name)
	return string(cookie)
}

func TestNodeWithoutKeysRequiresItsCookieOnlyToChangeState(t *testing.T) {
	d := prepareStoppedClusterWithoutTokens(t)
	d.removeFiles("data-0")
	for machine := range 3 {
		d.startNode(machine, 1, withoutTokenKeys)
	}
	d.waitUntilWritable(0)
	adminURL := "--admin-url=http://" + d.getAddress(0, adminPort)
	waitUntil(t, func(t *assert.CollectT) {
		assert.Equal(t, http.StatusOK, d.getStatus(http.MethodGet, "http://"+d.getAddress(0, adminPort)+admin.PathReady, ""))
	})
	requireSuccess(t, d.directory, "node", "drain", "--cancel", "node-1", "--ca-dir=.", adminURL)
	information, err := os.Stat(d.getPath("data-0/" + admin.CookieFileName))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), information.Mode())

	d.takeCookie(0)
	requireSuccess(t, d.directory, "status", adminURL)
	requireSuccess(t, d.directory, "backup", "all.backup", adminURL)
	for _, command := range [][]string{{"init"}, {"node", "drain", "--cancel", "node-1"}, {"restore", "all.backup"}} {
		requireRefusal(t, admin.CookieFileName, d.directory, append(command, adminURL)...)
	}
}

func TestNodeThatMissedTheStartOfTokensServesNothing(t *testing.T) {
	d := prepareStoppedClusterWithoutTokens(t)
	// The request waits at a node whose disk knows of no tokens, while the other nodes start with them.
	d.startNode(2, 0, withoutTokenKeys)
	status := make(chan int)
	go func() {
		status <- d.getStatus(http.MethodDelete, "https://"+d.getAddress(2, clientPort)+"/v1/docs/notes", "")
	}()
	d.startNode(0, 0)
	d.startNode(1, 0)
	require.Equal(t, http.StatusServiceUnavailable, <-status)
	d.waitUntilRefused(2, "has no token_key_files")
	d.waitUntilWritable(0)
}

func TestNodeWithoutKeysOrClusterTakesNoRemoval(t *testing.T) {
	d := prepareDeployment(t)
	d.startNode(3, 0, withoutTokenKeys)
	requireRefusal(t, "no cluster yet", d.directory, "node", "remove", "--lost", "--force", "node-1", "--admin-url=http://"+d.getAddress(3, adminPort))
}

func TestNodeWhoseLastTokenKeyIsRevokedIsNotReady(t *testing.T) {
	d := prepareDeployment(t)
	d.startCluster(0)
	d.waitUntilWritable(0)
	key, err := os.ReadFile(d.getPath("token.pub"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(d.getPath("token.pub"), nil, 0o600))
	d.waitUntilRefused(0, "no file in token_key_files has a key")

	require.NoError(t, os.WriteFile(d.getPath("token.pub"), key, 0o600))
	waitUntil(t, func(t *assert.CollectT) {
		assert.Equal(t, http.StatusOK, d.getStatus(http.MethodGet, "http://"+d.getAddress(0, adminPort)+"/readyz", ""))
	})
}

func TestStatusNamesNodesWithoutTokenKeys(t *testing.T) {
	d := prepareDeployment(t)
	nodes := d.startCluster(0)
	d.waitUntilWritable(0)
	waitForState := func(expected string) {
		waitUntil(t, func(collect *assert.CollectT) {
			output := requireSuccess(t, d.directory, "status", "--token", d.token, "--admin-url=http://"+d.getAddress(0, adminPort))
			assert.Regexp(collect, `node-2 +site-2 +`+expected, output)
		})
	}
	require.Zero(t, nodes[2].stop(syscall.SIGTERM))
	node := d.startNode(2, 0, withoutTokenKeys)
	waitForState("no_token_keys")

	key, err := os.ReadFile(d.getPath("token.pub"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(d.getPath("copy.pub"), key, 0o600))
	require.Zero(t, node.stop(syscall.SIGTERM))
	d.startNode(2, 0, "--token-key-files=copy.pub")
	waitForState("healthy")
	require.NoError(t, os.WriteFile(d.getPath("copy.pub"), nil, 0o600))
	waitForState("no_token_keys")
}

// journal/bugs/node-without-token-keys.md
func TestCutOffNodeThatMissedTheStartOfTokensAnswersNoAdminCall(t *testing.T) {
	d := prepareStoppedClusterWithoutTokens(t)
	require.NoError(t, d.startNode(0, 0).Process.Signal(syscall.SIGSTOP))
	d.startNode(2, 0, withoutTokenKeys)
	status := 0
	waitUntil(t, func(t *assert.CollectT) {
		status = d.getStatus(http.MethodGet, "http://"+d.getAddress(2, adminPort)+admin.PathStatus, "")
		assert.Contains(t, []int{http.StatusOK, http.StatusUnauthorized, http.StatusForbidden}, status)
	})
	var symptom error
	if status == http.StatusOK {
		symptom = errors.New("a caller without a token or the cookie has read the status")
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/bugs/node-without-token-keys.md
func TestOneNodeWithTokenKeysDoesNotStopAClusterWithoutTokens(t *testing.T) {
	d := prepareStoppedClusterWithoutTokens(t)
	for machine := range 3 {
		d.startNode(machine, 0, withoutTokenKeys)
	}
	d.waitUntilWritable(0)
	d.startNode(3, 0).waitForOutput(t, "ready=true")
	d.waitUntilRefused(0, "has no token_key_files") // A fix needs a wait for the new node's entry instead.
	var symptom error
	if status := d.getStatus(http.MethodGet, "https://"+d.getAddress(0, clientPort)+"/v1/docs/notes", ""); status != http.StatusOK {
		require.Equal(t, http.StatusServiceUnavailable, status)
		symptom = errors.New("a node of the original cluster refuses a read")
	}
	knownbug.ExpectFailure(t, symptom)
}
