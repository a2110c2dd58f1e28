package cluster_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/internal/security/pki"
)

func openIdleConnections(t *testing.T, address string, count int) (connections []net.Conn) {
	for range count {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		connections = append(connections, connection)
	}
	return connections
}

func startWithDescriptorLimit(t *testing.T, directory string, descriptorLimit int, argv []string) *process {
	script := fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptorLimit)
	limited := startProcess(t, directory, append([]string{"/bin/sh", "-c", script, "sh"}, argv...)...)
	limited.waitForOutput(t, "ready=true")
	return limited
}

func TestConnectionsLeaveFileDescriptorsForTheStore(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 512
	cluster := launchertest.Start(t, launcher.Config{})
	node := cluster.Nodes()[0]
	require.NoError(t, node.Kill())
	limited := startWithDescriptorLimit(t, t.TempDir(), descriptorLimit, node.Argv())
	editor, err := client.New(client.Config{Sites: []client.Site{{Name: node.Site, URLs: []string{node.ClientURL}}}})
	require.NoError(t, err)
	defer editor.Close()
	session, err := editor.Open("large", client.SessionOptions{})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	_, err = session.Append(ctx, nil)
	require.NoError(t, err)
	requireSuccess(t, t.TempDir(), "backup", "all.backup", "--admin-url", node.AdminURL)

	var idle []net.Conn
	for _, address := range []string{node.ClientURL, node.AdminURL, node.PeerAddress()} {
		idle = append(idle, openIdleConnections(t, strings.TrimPrefix(address, "http://"), descriptorLimit)...)
	}
	// These edits fill a log segment and a memtable, so the store creates files.
	for range 10 {
		_, err = session.Append(ctx, make([]byte, protocol.MaxEditBytes))
		require.NoError(t, err)
	}
	limited.waitForOutput(t, "refused a connection above the limit")

	for _, connection := range idle {
		connection.Close()
	}
	(&document{id: "notes"}).appendEdit(t, node.ClientURL)
	retryRequest(t, http.MethodGet, node.AdminURL+"/readyz", "", nil)
}

func TestPeerConnectionsLeaveFileDescriptorsForTheStore(t *testing.T) {
	const descriptorLimit, machine = 256, 3
	d := prepareDeployment(t)
	d.startCluster(0)
	limited := startWithDescriptorLimit(t, d.directory, descriptorLimit, append([]string{launchertest.GetBinary(t)}, d.buildNodeArguments(machine, 0)...))
	credentials, err := pki.LoadCredentials(d.getPath("ca.crt"), d.getPath("node-4.crt"), d.getPath("node-4.key"))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()

	dialer := tls.Dialer{Config: credentials.PeerConfig()}
	for count := 0; count < descriptorLimit || !strings.Contains(limited.readOutput(), "least recently used peer connection"); count++ {
		connection, err := dialer.DialContext(ctx, "tcp", d.getAddress(machine, peerPort))
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		require.NotContains(t, limited.readOutput(), "too many open files")
	}
	d.waitUntilWritable(machine)
}
