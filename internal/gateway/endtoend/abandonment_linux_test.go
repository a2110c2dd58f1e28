package endtoend

import (
	"bufio"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResumedNodeDropsARequestWhoseClientHasClosedTheConnection(t *testing.T) {
	node := startCluster(t, 3).Nodes()[0]
	requireReply(t, node, "PUT /v1/docs/notes", "", 201, `{}`)
	require.NoError(t, node.Pause())
	require.Eventually(t, func() bool {
		response, err := (&http.Client{Timeout: time.Second}).Get(node.ClientURL + "/v1/sites")
		return err != nil || response.Body.Close() != nil
	}, testTimeout, time.Millisecond)
	conn, err := net.Dial("tcp", strings.TrimPrefix(node.ClientURL, "http://"))
	require.NoError(t, err)
	defer conn.Close()
	request, err := http.NewRequest(http.MethodDelete, node.ClientURL+"/v1/docs/notes", nil)
	require.NoError(t, err)
	require.NoError(t, request.Write(conn))
	time.Sleep(300 * time.Millisecond) // The client's timeout.
	require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	require.NoError(t, node.Resume())

	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.NotEqual(t, http.StatusGone, sendRequest(t, node, "GET /v1/docs/notes", "").StatusCode)
}
