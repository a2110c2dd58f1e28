package endtoend

import (
	"bufio"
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
	"github.com/bivane/fabric/internal/harness/launcher"
)

type abandonedRequest struct {
	method, path string
	bodyBytes    int
	// isAccepted selects a connection that the node has accepted before its pause, which the listener cannot drop.
	isAccepted bool
}

func TestResumedNodeDropsARequestWhoseClientHasClosedTheConnection(t *testing.T) {
	const maxPauseCount = 8
	node := startCluster(t, 3).Nodes()[0]
	requireReply(t, node, "PUT /v1/docs/notes", "", 201, `{}`)
	var requests []abandonedRequest
	for _, isAccepted := range []bool{false, true} {
		// The large body does not fit the node's receive buffer.
		requests = append(requests, abandonedRequest{http.MethodPost, "/edits", 600_000, isAccepted},
			abandonedRequest{http.MethodPost, "/edits", 1, isAccepted}, abandonedRequest{http.MethodDelete, "", 0, isAccepted})
	}
	// A busy node resets an abandoned connection in its accept queue. That request is repeated until it gets its 503.
	for pauseCount := 0; len(requests) > 0; pauseCount++ {
		require.Less(t, pauseCount, maxPauseCount, "the node has reset these requests after every pause: %+v", requests)
		requests = abandonDuringPause(t, node, requests)
		page, err := newClient(t, node).Read(newContext(t), "notes", client.ReadOptions{})
		require.NoError(t, err)
		require.Zero(t, page.Seq)
	}
}

// abandonDuringPause requires a 503 for each of requests, except for those that the listener resets.
func abandonDuringPause(t *testing.T, node *launcher.Node, requests []abandonedRequest) (resetRequests []abandonedRequest) {
	conns := make([]*net.TCPConn, len(requests))
	for index, abandoned := range requests {
		if abandoned.isAccepted {
			conns[index] = dialClientPort(t, node)
			waitUntilAccepted(t, conns[index])
		}
	}
	require.NoError(t, node.Pause())
	require.Eventually(t, func() bool {
		response, err := (&http.Client{Timeout: time.Second}).Get(node.ClientURL + "/v1/sites")
		return err != nil || response.Body.Close() != nil
	}, testTimeout, time.Millisecond)
	for index, abandoned := range requests {
		if !abandoned.isAccepted {
			conns[index] = dialClientPort(t, node)
		}
		request, err := http.NewRequest(abandoned.method, node.ClientURL+"/v1/docs/notes"+abandoned.path, strings.NewReader(strings.Repeat("x", abandoned.bodyBytes)))
		require.NoError(t, err)
		require.NoError(t, request.Write(conns[index]))
	}
	time.Sleep(300 * time.Millisecond) // The client's timeout.
	for _, conn := range conns {
		require.NoError(t, conn.CloseWrite())
	}
	require.NoError(t, node.Resume())

	for index, abandoned := range requests {
		response, err := io.ReadAll(conns[index])
		if !abandoned.isAccepted && len(response) == 0 && errors.Is(err, syscall.ECONNRESET) {
			t.Logf("the node has reset %+v", abandoned)
			resetRequests = append(resetRequests, abandoned)
			continue
		}
		require.NoError(t, err, "%+v", abandoned)
		require.Contains(t, string(response), "HTTP/1.1 503 ", "%+v", abandoned)
		require.Contains(t, string(response), "the client closed the connection", "%+v", abandoned)
	}
	return resetRequests
}

func dialClientPort(t *testing.T, node *launcher.Node) *net.TCPConn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(node.ClientURL, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	return conn.(*net.TCPConn)
}

// waitUntilAccepted completes one request on conn, and leaves it open.
func waitUntilAccepted(t *testing.T, conn net.Conn) {
	request, err := http.NewRequest(http.MethodGet, "http://"+conn.RemoteAddr().String()+"/v1/sites", nil)
	require.NoError(t, err)
	require.NoError(t, request.Write(conn))
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
}
