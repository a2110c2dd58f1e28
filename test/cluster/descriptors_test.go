package cluster_test

import (
	"context"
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

func TestConnectionsLeaveFileDescriptorsForTheStore(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 512
	cluster := launchertest.Start(t, launcher.Config{})
	node := cluster.Nodes()[0]
	require.NoError(t, node.Kill())
	script := fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptorLimit)
	limited := startProcess(t, t.TempDir(), append([]string{"/bin/sh", "-c", script, "sh"}, node.Argv()...)...)
	limited.waitForOutput(t, "ready=true")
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
