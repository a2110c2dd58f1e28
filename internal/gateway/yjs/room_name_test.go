package yjs_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/socket"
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

func checkStrayPercents(t *testing.T, dial func() (net.Conn, error)) {
	for _, room := range []string{"100%", "%%41", "a%4", "100%%20sure"} {
		conn, err := dial()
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

func TestRoomNameWithAStrayPercentGetsACloseCode(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	checkStrayPercents(t, func() (net.Conn, error) { return net.Dial("tcp", strings.TrimPrefix(f.URL, "http://")) })
}

// startTLSServer serves a gateway with the listeners of a node.
func startTLSServer(t *testing.T, handshakeTimeout time.Duration) (address string, clientConfig *tls.Config) {
	certified := httptest.NewTLSServer(nil) // It only provides a certificate.
	certified.Close()
	server := httptest.NewUnstartedServer(startFixture(t, gateway.Config{}).Gateway)
	server.Listener = socket.NewTLSListener(socket.NewListener(server.Listener, socket.ListenerConfig{MaxConnections: 10}),
		socket.TLSConfig{Config: certified.TLS, HandshakeTimeout: handshakeTimeout, Logger: slog.New(slog.DiscardHandler)})
	server.Config.ConnContext = socket.AttachConn
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String(), certified.Client().Transport.(*http.Transport).TLSClientConfig
}

func TestRoomNameWithAStrayPercentGetsACloseCodeOverTLS(t *testing.T) {
	address, config := startTLSServer(t, testTimeout)
	checkStrayPercents(t, func() (net.Conn, error) { return tls.Dial("tcp", address, config) })
}

func TestTLSListenerExplainsItsRefusalOfPlaintext(t *testing.T) {
	address, _ := startTLSServer(t, testTimeout)
	response, err := http.Get("http://" + address)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
	text, err := bufio.NewReader(response.Body).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, text, "HTTPS")
}

func TestTLSListenerClosesASilentConnection(t *testing.T) {
	address, _ := startTLSServer(t, 10*time.Millisecond)
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(testTimeout)))
	_, err = conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
