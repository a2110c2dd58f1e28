package cluster_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/internal/node/admin"
)

const (
	machineCount = 6
	clientPort   = 0
	peerPort     = 1
	adminPort    = 2
)

// deployment is a cluster that is set up with the operator's commands and the example configuration.
// Machine i has its own ports and data directory, and by default runs node-i of site-i.
type deployment struct {
	t         *testing.T
	directory string
	basePort  int
	token     string
}

func prepareDeployment(t *testing.T) *deployment {
	t.Parallel()
	ports, err := launcher.ReservePorts(machineCount * launcher.PortsPerNode)
	require.NoError(t, err)
	t.Cleanup(func() { ports.Close() })
	d := &deployment{t: t, directory: t.TempDir(), basePort: ports.First}
	example, err := os.ReadFile("../../deploy/node.toml")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(d.getPath("node.toml"), example, 0o600))
	requireSuccess(t, d.directory, "cert", "ca", "--dir=.")
	for machine := range machineCount {
		d.issueCertificate(machine, fmt.Sprint("site-", machine), "127.0.0.1")
	}
	d.createTokenKey()
	return d
}

func (d *deployment) getPath(name string) string { return filepath.Join(d.directory, name) }

func (d *deployment) getAddress(machine, port int) string {
	return fmt.Sprint("127.0.0.1:", d.basePort+machine*launcher.PortsPerNode+port)
}

func (d *deployment) removeFiles(names ...string) {
	for _, name := range names {
		require.NoError(d.t, os.RemoveAll(d.getPath(name)))
	}
}

func (d *deployment) issueCertificate(machine int, site, host string) {
	name := fmt.Sprint("node-", machine)
	d.removeFiles(name+".crt", name+".key")
	requireSuccess(d.t, d.directory, "cert", "node", "--dir=.", "--site", site, "--node", name, "--host", host)
}

func (d *deployment) createTokenKey() {
	d.removeFiles("token.key", "token.pub")
	requireSuccess(d.t, d.directory, "token", "keygen")
	d.token = strings.TrimSpace(requireSuccess(d.t, d.directory, "token", "--all", "--permissions=admin"))
}

func (d *deployment) buildNodeArguments(machine, seedMachine int, overrides ...string) []string {
	name := fmt.Sprint("node-", machine)
	return append([]string{
		"node", "--config=node.toml", "--log-format=text",
		fmt.Sprint("--data-dir=data-", machine), "--seeds", d.getAddress(seedMachine, peerPort),
		"--cert-file", name + ".crt", "--key-file", name + ".key", "--tls-cert-file", name + ".crt", "--tls-key-file", name + ".key",
		"--peer-listen", d.getAddress(machine, peerPort), "--client-listen",
		d.getAddress(machine, clientPort), "--admin-listen", d.getAddress(machine, adminPort),
	}, overrides...)
}

func (d *deployment) startNode(machine, seedMachine int, overrides ...string) *process {
	p := startProcess(d.t, d.directory,
		slices.Insert(d.buildNodeArguments(machine, seedMachine, overrides...), 0, launchertest.GetBinary(d.t))...)
	p.waitForOutput(d.t, "node started")
	return p
}

func (d *deployment) buildInitArguments(machine int, wait string) []string {
	return []string{"init", "--wait", wait, "--token", d.token, "--admin-url=http://" + d.getAddress(machine, adminPort)}
}

// startCluster creates a cluster on three machines from firstMachine.
func (d *deployment) startCluster(firstMachine int) (nodes []*process) {
	for offset := range 3 {
		nodes = append(nodes, d.startNode(firstMachine+offset, firstMachine))
	}
	require.Contains(d.t, requireSuccess(d.t, d.directory, d.buildInitArguments(firstMachine, "60s")...), "Created the cluster")
	for _, node := range nodes {
		node.waitForOutput(d.t, "ready=true")
	}
	return nodes
}

// getStatus returns the HTTP status of a request, 200 for any success, or 0 without a reply.
func (d *deployment) getStatus(method, url, token string) int {
	authority, _ := os.ReadFile(d.getPath("ca.crt"))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
	err := admin.Client{URL: url, Token: token, HTTP: &http.Client{Transport: transport}}.Call(d.t.Context(), method, "", nil, nil)
	if refusal, isRefusal := errors.AsType[*admin.Error](err); isRefusal {
		return refusal.Status
	} else if err != nil {
		return 0
	}
	return http.StatusOK
}

func (d *deployment) waitUntilWritable(machine int) {
	url := "https://" + d.getAddress(machine, clientPort) + "/v1/docs/notes/edits"
	waitUntil(d.t, func(t *assert.CollectT) { assert.Equal(t, http.StatusOK, d.getStatus(http.MethodPost, url, d.token)) })
}

func TestDeploymentRequiresTokensAndReloadsItsKeys(t *testing.T) {
	d := prepareDeployment(t)
	nodes := d.startCluster(0)
	require.Contains(t, requireSuccess(t, d.directory, d.buildInitArguments(1, "0s")...), "already exists")
	d.waitUntilWritable(0)

	documentURL, adminURL := "https://"+d.getAddress(0, clientPort)+"/v1/docs/notes", "http://"+d.getAddress(0, adminPort)
	writerToken := strings.TrimSpace(requireSuccess(t, d.directory, "token", "--all", "--permissions=write"))
	require.Equal(t, http.StatusUnauthorized, d.getStatus(http.MethodGet, documentURL, ""))
	require.Equal(t, http.StatusOK, d.getStatus(http.MethodGet, adminURL+"/healthz", ""))
	for _, path := range []string{"/metrics", "/debug/pprof/heap", admin.PathStatistics} {
		require.Equal(t, http.StatusUnauthorized, d.getStatus(http.MethodGet, adminURL+path, ""))
		require.Equal(t, http.StatusForbidden, d.getStatus(http.MethodGet, adminURL+path, writerToken))
		require.Equal(t, http.StatusOK, d.getStatus(http.MethodGet, adminURL+path, d.token))
	}
	require.Contains(t, []int{http.StatusNotFound, http.StatusMethodNotAllowed},
		d.getStatus(http.MethodPost, adminURL+admin.PathReloadFaults, d.token))

	d.createTokenKey()
	d.issueCertificate(0, "site-0", "localhost")
	require.NoError(t, nodes[0].Process.Signal(syscall.SIGHUP))
	documentURL = strings.Replace(documentURL, "127.0.0.1", "localhost", 1)
	waitUntil(t, func(t *assert.CollectT) {
		assert.Equal(t, http.StatusOK, d.getStatus(http.MethodGet, documentURL, d.token))
	})
	require.Equal(t, http.StatusUnauthorized, d.getStatus(http.MethodGet, documentURL, writerToken))
	// This node gets no signal.
	d.waitUntilWritable(1)

	require.NoError(t, os.WriteFile(d.getPath("node-0.crt"), []byte("truncated"), 0o600))
	require.NoError(t, nodes[0].Process.Signal(syscall.SIGHUP))
	nodes[0].waitForOutput(t, "the previous ones stay in use")
	require.Equal(t, http.StatusOK, d.getStatus(http.MethodGet, documentURL, d.token))
}
