package endtoend

import (
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
)

func TestResumedNodeDropsARequestWhoseClientHasClosedTheConnection(t *testing.T) {
	node := startCluster(t, 3).Nodes()[0]
	requireReply(t, node, "PUT /v1/docs/notes", "", 201, `{}`)
	require.NoError(t, node.Pause())
	require.Eventually(t, func() bool {
		response, err := (&http.Client{Timeout: time.Second}).Get(node.ClientURL + "/v1/sites")
		return err != nil || response.Body.Close() != nil
	}, testTimeout, time.Millisecond)
	var conns []*net.TCPConn
	// The large body does not fit the node's receive buffer.
	for _, abandoned := range []struct {
		method, path string
		bodyBytes    int
	}{{http.MethodPost, "/edits", 600_000}, {http.MethodPost, "/edits", 1}, {http.MethodDelete, "", 0}} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(node.ClientURL, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		request, err := http.NewRequest(abandoned.method, node.ClientURL+"/v1/docs/notes"+abandoned.path, strings.NewReader(strings.Repeat("x", abandoned.bodyBytes)))
		require.NoError(t, err)
		require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
		require.NoError(t, request.Write(conn))
		conns = append(conns, conn.(*net.TCPConn))
	}
	time.Sleep(300 * time.Millisecond) // The client's timeout.
	for _, conn := range conns {
		require.NoError(t, conn.CloseWrite())
	}
	require.NoError(t, node.Resume())

	for _, conn := range conns {
		response, err := io.ReadAll(conn)
		if len(response) == 0 && errors.Is(err, syscall.ECONNRESET) {
			continue // A busy node closes an abandoned connection without reading its request.
		}
		require.NoError(t, err)
		require.Contains(t, string(response), "HTTP/1.1 503 ")
		require.Contains(t, string(response), "the client closed the connection")
	}
	page, err := newClient(t, node).Read(newContext(t), "notes", client.ReadOptions{})
	require.NoError(t, err)
	require.Zero(t, page.Seq)
}
