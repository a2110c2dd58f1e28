package yjsocket_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/harness/knownbug"
)

// sendHandshake sends room unencoded, which net/url refuses to do. It returns the status and the later input.
func sendHandshake(t *testing.T, conn net.Conn, room string) (status int, input io.Reader) {
	t.Cleanup(func() { _ = conn.Close() })
	_, err := fmt.Fprintf(conn, "GET /yjs/%s?a=%%41 HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n", room)
	require.NoError(t, err)
	reader := bufio.NewReader(conn)
	response, err := http.ReadResponse(reader, nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode, reader
}

func TestRoomNameWithAStrayPercentGetsACloseCode(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	for _, room := range []string{"100%", "%%41", "a%4", "100%%20sure"} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(f.URL, "http://"))
		require.NoError(t, err)
		status, input := sendHandshake(t, conn, room)
		require.Equal(t, http.StatusSwitchingProtocols, status)
		header, err := ws.ReadHeader(input)
		require.NoError(t, err)
		payload, err := io.ReadAll(io.LimitReader(input, header.Length))
		require.NoError(t, err)
		code, reason := ws.ParseCloseFrameData(payload)
		require.EqualValues(t, 4400, code)
		require.Contains(t, reason, "encodeURIComponent")
	}
}

func TestRoomNameWithAStrayPercentGetsACloseCodeOverTLS(t *testing.T) {
	server := httptest.NewUnstartedServer(startFixture(t, gateway.Config{}).Gateway)
	server.Listener = socket.NewListener(server.Listener, socket.ListenerConfig{MaxConnections: 10})
	server.StartTLS()
	t.Cleanup(server.Close)
	conn, err := tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	require.NoError(t, err)
	var symptom error
	if status, _ := sendHandshake(t, conn, "100%"); status != http.StatusSwitchingProtocols {
		symptom = fmt.Errorf("the handshake got status %d, which y-websocket cannot read", status)
	}
	knownbug.ExpectFailure(t, symptom)
}
