package yjs_test

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
)

func TestInputThatEndsWithinAMessageIsNotConfirmed(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	entry, _ := f.startForeignGateway()
	for _, url := range []string{f.URL + "/yjs/notes", entry.URL + "/yjs/notes", f.URL + "/hocuspocus"} {
		stream, buffer, _, err := ws.Dial(t.Context(), strings.Replace(url, "http", "ws", 1))
		require.NoError(t, err)
		defer stream.Close()
		_, err = stream.Write(ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(make([]byte, 100))))[:50])
		require.NoError(t, err)
		require.NoError(t, stream.(*net.TCPConn).CloseWrite())
		var input io.Reader = stream
		if buffer != nil {
			input = buffer
		}
		var header ws.Header
		var payload []byte
		for header.OpCode != ws.OpClose {
			header, err = ws.ReadHeader(input)
			require.NoError(t, err)
			payload, err = io.ReadAll(io.LimitReader(input, header.Length))
			require.NoError(t, err)
		}
		code, _ := ws.ParseCloseFrameData(payload)
		require.EqualValues(t, websocket.StatusTryAgainLater, code, url)
	}
}

// closingNetwork has a node that closes each upstream with 1000 after its first message, as release 0.4.0 does after a read timeout.
type closingNetwork struct{ *unlabelledNetwork }

func (closingNetwork) DialNode(context.Context, *wire.Node) (net.Conn, error) {
	dialled, accepted := net.Pipe()
	go func() {
		if _, err := ws.Upgrade(accepted); err == nil {
			_, _ = wsutil.ReadClientBinary(accepted)
			_ = ws.WriteFrame(accepted, ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusNormalClosure, "")))
			_, _ = io.Copy(io.Discard, accepted)
		}
	}()
	return dialled, nil
}

func TestProxiedClientEndsWithItsUpstream(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	_, network := f.startForeignGateway()
	client := f.startGateway(gateway.Config{Service: labelledService{f.service}, ProxyNetwork: closingNetwork{network}}).dialClient()
	client.sendMessage(yjs.MessageUpdate, encodeInsertion(1, 0, "relayed"))
	client.expectClose(websocket.StatusTryAgainLater, "unavailable")
}

func TestHocuspocusUpdateThatNoRoomHasReceivedIsNotConfirmed(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	lookups := make(chan func(), 1)
	f.service.SetInterceptor(func(_ string, _ *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
		lookups <- func() { done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "no quorum")) }
	})
	f.query = "residency=europe"
	update := encodeInsertion(1, 0, "typed")

	beforeToken := f.dialProvider()
	beforeToken.sendMessage(yjs.MessageUpdate, update)
	beforeToken.expectUnconfirmedClose(websocket.StatusTryAgainLater)

	duringLookup := f.dialProvider()
	duringLookup.sendMessage(yjs.MessageToken, nil)
	duringLookup.sendMessage(yjs.MessageUpdate, update)
	duringLookup.sendMessage(yjs.MessageClose, nil)
	duringLookup.waitUntilRead()
	f.service.Run(<-lookups)
	duringLookup.expectUnconfirmedClose(websocket.StatusTryAgainLater)
}
