package socket

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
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

// collectingReceiver sends its messages to result when the connection ends.
type collectingReceiver struct {
	conn     *Conn
	messages [][]byte
	result   chan [][]byte
}

func (r *collectingReceiver) ReceiveMessage() error {
	data, err := r.conn.ReadMessage(1 << 20)
	if err == nil {
		r.messages = append(r.messages, bytes.Clone(data))
	}
	return err
}

func (r *collectingReceiver) HandleEnd(error) {
	r.conn.Close(CloseNormal, "")
	r.result <- r.messages
}

func TestFailedWriteKeepsTheUnreadMessagesOfAConnectionThatDrainsInput(t *testing.T) {
	for name, sendMessage := range map[string]func(*Conn){
		"writer": func(conn *Conn) { conn.Send(newPayload(0)) },
		"inline": func(conn *Conn) {
			conn.hub.turn.Begin()
			conn.Send(newPayload(0))
			conn.hub.turn.End()
		},
	} {
		t.Run(name, func(t *testing.T) {
			hub := NewHub(Limits{}, capacitytest.NewLoop().Gate, nil)
			conns, clients := connectClientsWithOptions(t, hub, 1, Options{DrainsInput: true})
			conn, expected := conns[0], [][]byte{newPayload(1), newPayload(2), newPayload(3)}
			for _, payload := range expected {
				require.NoError(t, wsutil.WriteClientBinary(clients[0], payload))
			}
			// A process that exits with unread input resets its connection in the same way.
			stream := clients[0].(*tls.Conn).NetConn().(*net.TCPConn)
			require.NoError(t, stream.SetLinger(0))
			require.NoError(t, stream.Close())
			require.Eventually(t, func() bool {
				sendMessage(conn)
				return conn.InputContext().Err() != nil
			}, testTimeout, time.Millisecond)

			receiver := &collectingReceiver{conn: conn, result: make(chan [][]byte, 1)}
			conn.Serve(receiver)
			require.Equal(t, expected, <-receiver.result)
			conn.terminated.Wait()
			require.Zero(t, hub.Statistics().ConnectionCount)
		})
	}
}

func TestTimedOutWriteKeepsTheUnreadMessagesOfAConnectionThatDrainsInput(t *testing.T) {
	hub := NewHub(Limits{}, capacitytest.NewLoop().Gate, nil)
	conns, clients := connectClientsWithOptions(t, hub, 1, Options{DrainsInput: true})
	conn, expected := conns[0], [][]byte{newPayload(1), newPayload(2)}
	for _, payload := range expected {
		require.NoError(t, wsutil.WriteClientBinary(clients[0], payload))
	}
	hub.limits.WriteTimeout = 50 * time.Millisecond
	conn.Send(make([]byte, 32<<20))
	<-conn.InputContext().Done()

	receiver := &collectingReceiver{conn: conn, result: make(chan [][]byte, 1)}
	conn.Serve(receiver)
	require.Equal(t, expected, <-receiver.result)
	conn.terminated.Wait()
	require.EqualValues(t, 1, hub.Statistics().SlowConsumerCount)
}
