package socket_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/socket"
)

func TestFullListenerClosesItsOldestIdleConnection(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/wait" {
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		}
	}))
	server.Listener = socket.NewListener(server.Listener, socket.ListenerConfig{Gate: capacitytest.NewLoop().Gate, MaxConnections: 3, OnRefusal: func() {}})
	becameIdle := make(chan struct{}, 10)
	server.Config.ConnState = func(conn net.Conn, state http.ConnState) {
		if socket.RecordConnState(conn, state); state == http.StateIdle {
			becameIdle <- struct{}{}
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	dialServer := func() net.Conn {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		return conn
	}
	sendRequest := func(conn net.Conn, path string) error {
		if _, err := io.WriteString(conn, "GET "+path+" HTTP/1.1\r\nHost: node\r\n\r\n"); err != nil {
			return err
		}
		_, err := bufio.NewReader(conn).ReadString('\n') // The header is one write.
		if err == nil && path == "/" {
			<-becameIdle
		}
		return err
	}
	waiting, older, newer := dialServer(), dialServer(), dialServer()
	require.NoError(t, sendRequest(waiting, "/"))
	require.NoError(t, sendRequest(waiting, "/wait"))
	require.NoError(t, sendRequest(older, "/"))
	require.NoError(t, sendRequest(newer, "/"))

	require.NoError(t, sendRequest(dialServer(), "/wait"))
	require.Error(t, sendRequest(older, "/"))
	require.NoError(t, sendRequest(newer, "/wait"))
	require.Error(t, sendRequest(dialServer(), "/"), "every connection has a request in progress")
}
