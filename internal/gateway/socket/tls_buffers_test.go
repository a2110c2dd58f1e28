package socket

import (
	"bytes"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
)

// heldConn keeps its writes in held while that is not nil.
type heldConn struct {
	net.Conn
	held *bytes.Buffer
}

func (c *heldConn) Write(data []byte) (int, error) {
	if c.held != nil {
		return c.held.Write(data)
	}
	return c.Conn.Write(data)
}

func TestIdleTLSConnectionsShareBuffersAndKeepTheirPartialRecords(t *testing.T) {
	const clientCount = 4
	hub, upgraded, random := NewHub(Limits{}, capacitytest.NewLoop().Gate, nil), make(chan *Conn, 1), rand.New(rand.NewPCG(1, 2))
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, _ := hub.Upgrade(w, r, Options{}) // The dial reports a failure.
		upgraded <- conn
	}))
	server.Listener = NewTLSListener(NewListener(server.Listener, ListenerConfig{MaxConnections: DefaultMaxConnections, Gate: hub.gate}),
		TLSConfig{Config: &tls.Config{Certificates: certified.TLS.Certificates}, HandshakeTimeout: testTimeout})
	server.Start()
	defer server.Close()

	var conns [clientCount]*Conn
	var clients [clientCount]net.Conn
	var streams [clientCount]heldConn
	for index := range clientCount {
		dialer := ws.Dialer{
			TLSConfig: certified.Client().Transport.(*http.Transport).TLSClientConfig,
			NetDial: func(_ context.Context, network, address string) (_ net.Conn, err error) {
				streams[index].Conn, err = net.Dial(network, address)
				return &streams[index], err
			},
		}
		client, _, _, err := dialer.Dial(t.Context(), strings.Replace(server.URL, "http", "wss", 1))
		require.NoError(t, err)
		defer client.Close()
		require.NoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
		clients[index], conns[index], streams[index].held = client, <-upgraded, &bytes.Buffer{}
		conns[index].Serve(echoReceiver{conns[index], make(chan error, 1)})
	}
	for round := range 50 {
		var payloads [clientCount][]byte
		for index, client := range clients {
			payloads[index] = bytes.Repeat([]byte{byte(round*clientCount + index)}, 1+random.IntN(1<<random.IntN(17)))
			require.NoError(t, wsutil.WriteClientBinary(client, payloads[index]))
			_, err := streams[index].Conn.Write(streams[index].held.Next(random.IntN(streams[index].held.Len())))
			require.NoError(t, err)
		}
		time.Sleep(time.Millisecond)
		for index, client := range clients {
			_, err := streams[index].held.WriteTo(streams[index].Conn)
			require.NoError(t, err)
			echo, err := wsutil.ReadServerBinary(client)
			require.NoError(t, err)
			require.True(t, bytes.Equal(payloads[index], echo))
		}
	}
	for _, conn := range conns {
		defer conn.closeSocket()
		// The test takes the place of the reader.
		require.Eventually(t, func() bool { return conn.reader.isIdle.CompareAndSwap(true, false) }, testTimeout, time.Millisecond)
		require.Zero(t, getTLSField[bytes.Buffer](conn.stream.(*encryptedConn).Conn, rawInputOffset).Cap())
	}
}
