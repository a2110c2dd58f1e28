package socket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
)

// echoReceiver returns each message to its sender.
type echoReceiver struct {
	conn  *Conn
	ended chan error
}

func (r echoReceiver) ReceiveMessage() error {
	data, err := r.conn.ReadMessage(1 << 20)
	if err == nil {
		r.conn.Send(bytes.Clone(data))
	}
	return err
}

func (r echoReceiver) HandleEnd(err error) {
	r.conn.Close(CloseNormal, "")
	r.ended <- err
}

func TestReaderMissesNoInputAndIsIdleBetweenMessages(t *testing.T) {
	hub, random := NewHub(Limits{}, capacitytest.NewLoop().Gate, nil), rand.New(rand.NewPCG(1, 2))
	conns, clients := connectClients(t, hub, 1)
	conn, client, ended := conns[0], clients[0], make(chan error, 1)
	conn.Serve(echoReceiver{conn, ended})
	for index := range 500 {
		payload := bytes.Repeat([]byte{byte(index)}, 1+random.IntN(1<<random.IntN(18)))
		for frame := ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(payload))); len(frame) > 0; runtime.Gosched() {
			count, err := client.Write(frame[:1+random.IntN(len(frame))])
			require.NoError(t, err)
			frame = frame[count:]
		}
		echo, err := wsutil.ReadServerBinary(client)
		require.NoError(t, err)
		require.True(t, bytes.Equal(payload, echo))
	}
	require.Eventually(t, conn.reader.isIdle.Load, testTimeout, time.Millisecond)

	// The end of the input arrives together with a message.
	require.NoError(t, wsutil.WriteClientBinary(client, newPayload(0)))
	require.NoError(t, client.(interface{ CloseWrite() error }).CloseWrite())
	requirePayloads(t, client, 1)
	require.ErrorIs(t, <-ended, io.EOF)
	conn.terminated.Wait()
	require.Zero(t, hub.Statistics().ConnectionCount)
}

func TestIdleReaderEndsWhenTheNodeClosesItsSocket(t *testing.T) {
	conns, _ := connectClients(t, NewHub(Limits{}, capacitytest.NewLoop().Gate, nil), 1)
	ended := make(chan error, 1)
	conns[0].Serve(echoReceiver{conns[0], ended})
	require.Eventually(t, conns[0].reader.isIdle.Load, testTimeout, time.Millisecond)
	conns[0].closeSocket()
	require.Error(t, <-ended)
}
