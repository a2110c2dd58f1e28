package gateway_test

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/yjs/pending/pendingtest"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

// scriptedConn is a hijacked connection with fixed input. It needs no port, of which fuzzing would
// run out.
type scriptedConn struct {
	net.Conn
	input  io.Reader
	mutex  sync.Mutex
	output bytes.Buffer
	closed chan struct{}
}

func (c *scriptedConn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.input.Read(buffer)
}

func (c *scriptedConn) Write(data []byte) (int, error)    { return c.output.Write(data) }
func (c *scriptedConn) TryWrite(data []byte) (int, error) { return c.Write(data) }
func (c *scriptedConn) CloseWrite() error                 { return nil }
func (c *scriptedConn) SetDeadline(time.Time) error       { return nil }
func (c *scriptedConn) SetReadDeadline(time.Time) error   { return nil }
func (c *scriptedConn) SetWriteDeadline(time.Time) error  { return nil }

func (c *scriptedConn) TryRead(buffer []byte) (int, error) { return c.Read(buffer) }

func (c *scriptedConn) WatchInput(onInput func(bool)) (func(), error) {
	onInput(true)
	return func() {}, nil
}

func (c *scriptedConn) Close() error {
	close(c.closed)
	return nil
}

type hijackableWriter struct {
	http.ResponseWriter
	conn *scriptedConn
}

func (w hijackableWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return socket.WrapStream(w.conn), bufio.NewReadWriter(bufio.NewReader(w.conn), bufio.NewWriter(io.Discard)), nil
}

// FuzzNativeProtocol sends frame as a binary message, and then rawBytes without framing. The gateway
// must answer with valid frames, end with a close frame, and leave no session open.
func FuzzNativeProtocol(f *testing.F) {
	for _, text := range []string{
		formatAppend(1, 2000), `id: 1 append {first_client_seq: 1 edits: "a" expected_seq: 0}`, `id: 1 set_presence {data: "a"}`,
		`id: 1 refresh_token {token: "a"}`, `id: 1 close {}`, `ping {nonce: 1}`,
		`id: 2 open {document_id: "notes" client_id: "d" after: 1 route_token: "a" suspected_site: "a"}`,
		`id: 2 request {document_id: "notes" read {after: 1 limit: 1}}`, `id: 2 request {document_id: "notes" delete {}}`,
		`id: 2 request {document_id: "notes" move {site: "a"}}`,
	} {
		f.Add(encodeFrame(f, openEditor, text), ws.MustCompileFrame(ws.MaskFrameWith(ws.NewBinaryFrame(encodeFrame(f, text)), [4]byte{})))
	}
	f.Fuzz(func(t *testing.T, frame, rawBytes []byte) {
		service := servicetest.New(t)
		gate := capacitytest.NewLoop().Gate
		handler, err := gateway.New(gateway.Config{Service: service, Gate: gate, YjsQueue: pendingtest.NewStore().OpenQueue(t, gate)})
		require.NoError(t, err)
		t.Cleanup(func() { _ = handler.Shutdown(t.Context()) }) // It reports the end of the context.
		input := append(ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(frame))), rawBytes...)
		conn := &scriptedConn{input: bytes.NewReader(input), closed: make(chan struct{})}
		request := httptest.NewRequest(http.MethodGet, "http://localhost/v1/ws", nil)
		request.Header = http.Header{
			"Upgrade": {"websocket"}, "Connection": {"Upgrade"}, "Sec-Websocket-Version": {"13"},
			"Sec-Websocket-Key": {"AAAAAAAAAAAAAAAAAAAAAA=="},
		}
		handler.ServeHTTP(hijackableWriter{httptest.NewRecorder(), conn}, request)
		<-conn.closed

		for {
			header, err := ws.ReadHeader(&conn.output)
			require.NoError(t, err)
			sent := ws.Frame{Header: header, Payload: conn.output.Next(int(header.Length))}
			if sent.Header.OpCode == ws.OpClose {
				break
			}
			if sent.Header.OpCode == ws.OpBinary {
				require.NoError(t, proto.Unmarshal(sent.Payload, &protocol.ServerFrame{}))
			}
		}
		require.Zero(t, conn.output.Len())
		require.Eventually(t, func() bool { return service.CountSessions() == 0 }, testTimeout, time.Millisecond)
	})
}
