package cluster_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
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

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/security/pki"
)

// fleet is a deployment from an inventory, with two nodes at each site. The operator's directory has the keys, and no node's has.
type fleet struct {
	*deployment
	nodes []*process
}

func provisionFleet(t *testing.T, nodeCount int) *fleet {
	ports, err := launcher.ReservePorts(nodeCount * launcher.PortsPerNode)
	require.NoError(t, err)
	t.Cleanup(func() { ports.Close() })
	f := &fleet{deployment: &deployment{t: t, directory: t.TempDir(), basePort: ports.First}, nodes: make([]*process, nodeCount)}
	inventory := "node,site,host,client_listen,peer_listen,admin_listen\n"
	for index := range nodeCount {
		inventory += fmt.Sprintf("node-%d,site-%d,127.0.0.1,%s,%s,%s\n", index, index/2,
			f.getAddress(index, clientPort), f.getAddress(index, peerPort), f.getAddress(index, adminPort))
	}
	require.NoError(t, os.WriteFile(f.getPath("inventory.csv"), []byte(inventory), 0o600))
	require.NoError(t, os.WriteFile(f.getPath("settings.toml"), []byte("data_dir = 'data'\nlog_format = 'text'\n"), 0o600))
	require.Contains(t, f.runProvision(), fmt.Sprintf("%d created", nodeCount))
	f.token = strings.TrimSpace(requireSuccess(t, f.directory, "token", "--all", "--permissions=admin", "--subject=olga"))
	for index := range nodeCount {
		f.startMachine(index)
	}
	requireSuccess(t, f.directory, f.buildInitArguments(0, "60s")...)
	for index := range nodeCount {
		f.waitUntilReady(index)
	}
	return f
}

func (f *fleet) runProvision(flags ...string) string {
	return requireSuccess(f.t, f.directory, append([]string{"provision", "inventory.csv", "--settings=settings.toml"}, flags...)...)
}

func (f *fleet) getNodePath(index int, name string) string {
	return f.getPath(fmt.Sprintf("nodes/node-%d/%s", index, name))
}

func (f *fleet) startMachine(index int) {
	f.nodes[index] = startProcess(f.t, f.getNodePath(index, ""), launchertest.GetBinary(f.t), "node", "--config=node.toml")
	f.nodes[index].waitForOutput(f.t, "node started")
}

func (f *fleet) getAdminURL(index int) string { return "http://" + f.getAddress(index, adminPort) }

func (f *fleet) checkReadiness(index int) error {
	return sendRequest(f.t.Context(), http.MethodGet, f.getAdminURL(index)+admin.PathReady, "", nil)
}

func (f *fleet) waitUntilReady(index int) {
	waitUntil(f.t, func(t *assert.CollectT) { assert.NoError(t, f.checkReadiness(index)) })
}

// buildCommand returns the arguments of an operator's command at the node with index.
func (f *fleet) buildCommand(index int, arguments ...string) []string {
	return append(arguments, "--token", f.token, "--admin-url", f.getAdminURL(index))
}

func (f *fleet) runCommand(arguments ...string) string {
	return requireSuccess(f.t, f.directory, f.buildCommand(0, arguments...)...)
}

func (f *fleet) trustAuthorities(files ...string) *tls.Config {
	roots := x509.NewCertPool()
	for _, file := range files {
		require.True(f.t, roots.AppendCertsFromPEM(f.readFile(file)))
	}
	return &tls.Config{RootCAs: roots}
}

func (f *fleet) readFile(name string) []byte {
	content, err := os.ReadFile(f.getPath(name))
	require.NoError(f.t, err)
	return content
}

func (f *fleet) dialNodes(tlsConfig *tls.Config, indexes ...int) (clients []*client.Client) {
	for _, index := range indexes {
		dialed, err := client.New(client.Config{
			URLs: []string{"https://" + f.getAddress(index, clientPort)}, TLSConfig: tlsConfig,
			Token: func(context.Context, string) (string, error) { return f.token, nil },
		})
		require.NoError(f.t, err)
		f.t.Cleanup(dialed.Close)
		clients = append(clients, dialed)
	}
	return clients
}

// reloadNodes returns when each running node has read its files again.
func (f *fleet) reloadNodes() {
	const message = "reloaded certificates"
	for _, node := range f.nodes {
		if count := strings.Count(node.readOutput(), message); node.Process.Signal(syscall.SIGHUP) == nil {
			waitUntil(f.t, func(t *assert.CollectT) { assert.Greater(t, strings.Count(node.readOutput(), message), count) })
		}
	}
}

func TestInventoryIsDeployedRenewedAndHasAMachineRevokedUnderLoad(t *testing.T) {
	const nodeCount, stolen = 30, 7
	f := provisionFleet(t, nodeCount)
	require.Contains(t, requireSuccess(t, f.getNodePath(stolen, ""), "node", "--config=node.toml", "--check"), `node "node-7" of site "site-3" is valid`)
	tlsConfig := f.trustAuthorities("certs/ca.crt")
	load := startTypistsWith(t, f.dialNodes(tlsConfig, 0, stolen-1, stolen, 12, 29), 4)

	require.Contains(t, f.runProvision("--renew"), "30 renewed, 0 reconfigured")
	for index := range nodeCount {
		renewed, err := pki.ReadCertificate(f.getNodePath(index, "node.crt"))
		require.NoError(t, err)
		waitUntil(t, func(t *assert.CollectT) {
			if connection, err := tls.Dial("tcp", f.getAddress(index, clientPort), tlsConfig); assert.NoError(t, err) {
				assert.True(t, renewed.Equal(connection.ConnectionState().PeerCertificates[0]))
				connection.Close()
			}
		})
	}
	load.waitForProgress()
	load.logLongestAck("renewal")

	// Even with an operator's token, the files of a machine do not suffice.
	removal := f.buildCommand(stolen, "site", "remove", "--lost", "--force", "site-0")
	requireRefusal(t, "needs the key of the cluster's authority", f.getNodePath(stolen, ""), removal...)
	requireSuccess(t, f.directory, "cert", "ca", "--dir=forged")
	requireRefusal(t, "no authority in the ca_file", f.directory, append(removal, "--ca-dir=forged")...)
	requireRefusal(t, "has never had a node", f.directory, f.buildCommand(0, "cert", "revoke", "node-77")...)

	f.runCommand("cert", "revoke", "node-7")
	requireLockedOut := func() {
		waitUntil(t, func(t *assert.CollectT) { assert.ErrorContains(t, f.checkReadiness(stolen), "was revoked") })
	}
	requireLockedOut()
	f.nodes[0].waitForOutput(t, "action=revoke-certificates subject=olga target=node/node-7")
	load.waitForProgress()
	load.logLongestAck("revocation")
	f.nodes[stolen].stop(os.Kill)
	f.startMachine(stolen)
	requireLockedOut()

	f.runCommand("node", "remove", "--lost", "--force", "node-7", "--wait")
	status := &wire.ClusterStatus{}
	require.NoError(t, json.Unmarshal([]byte(f.runCommand("status", "--json")), status))
	require.Len(t, status.Nodes, nodeCount-1)
	require.Zero(t, status.UnderReplicatedSplits+status.UnreachableNodes)
	load.waitForProgress()
	load.stopAndVerify()
}

func TestAuthorityIsReplacedUnderLoadWhileANodeIsDown(t *testing.T) {
	const removed, absent = 9, 7
	f := provisionFleet(t, 10)
	f.runCommand("node", "remove", "node-9")
	f.nodes[removed].stop(os.Kill)
	f.nodes[absent].stop(os.Kill)

	requireSuccess(t, f.directory, "cert", "ca", "--dir=new")
	oldAuthority, newAuthority := f.readFile("certs/ca.crt"), f.readFile("new/ca.crt")
	load := startTypistsWith(t, f.dialNodes(f.trustAuthorities("certs/ca.crt", "new/ca.crt"), 0, 2), 2)
	distributeAuthorities := func(directory string, content []byte, flags ...string) {
		require.NoError(t, os.WriteFile(f.getPath(filepath.Join(directory, "ca.crt")), content, 0o600))
		f.runProvision(append(flags, "--ca-dir", directory)...)
		f.reloadNodes()
		load.waitForProgress()
	}
	distributeAuthorities("certs", slices.Concat(oldAuthority, newAuthority))
	distributeAuthorities("new", slices.Concat(newAuthority, oldAuthority), "--renew")
	distributeAuthorities("new", newAuthority)

	// The operator has omitted a step, which the next node with an empty disk reports.
	require.NoError(t, os.RemoveAll(f.getNodePath(absent, "data")))
	f.startMachine(absent)
	f.nodes[absent].waitForOutput(t, "bivane cert endorse")
	require.Contains(t, f.runCommand("cert", "endorse", "--ca-dir=new"), `Signed "removed-node/node-9"`)
	f.waitUntilReady(absent)

	// Only the key has leaked.
	f.runProvision("--ca-dir=new", "--renew")
	f.reloadNodes()
	f.runCommand("cert", "revoke", "node-2", "--ca-dir=new", "--keep", f.getNodePath(2, "node.crt"))
	f.waitUntilReady(2)
	load.waitForProgress()
	load.stopAndVerify()
}

func TestRevivalIsSignedByTheOperator(t *testing.T) {
	f := provisionFleet(t, 12)
	writer := f.dialNodes(f.trustAuthorities("certs/ca.crt"), 0)[0]
	session, err := writer.Open("notes", client.SessionOptions{})
	require.NoError(t, err)
	_, err = session.Append(t.Context(), []byte("first"))
	require.NoError(t, err)
	location, err := writer.Locate(t.Context(), "notes")
	require.NoError(t, err)
	// The owner and the operator's node are at site-0.
	var lostSites []string
	for _, replica := range location.Replicas {
		if replica.Site != "site-0" {
			lostSites = append(lostSites, replica.Site)
		}
	}
	for index, node := range f.nodes {
		if slices.Contains(lostSites, fmt.Sprint("site-", index/2)) {
			node.stop(os.Kill)
		}
	}
	for _, site := range lostSites {
		f.runCommand("site", "remove", "--lost", "--force", site)
	}
	revival := f.buildCommand(0, "revive", "notes", "--accept-data-loss")
	requireRefusal(t, "needs the key of the cluster's authority", f.directory, append(revival, "--ca-dir=nowhere")...)
	require.Contains(t, requireSuccess(t, f.directory, revival...), "revived from")
	f.nodes[0].waitForOutput(t, "action=revive subject=olga target=notes")
	page, err := writer.ReadAll(t.Context(), "notes", 0)
	require.NoError(t, err)
	require.Equal(t, "first", string(page.Edits[0].Data))
}
