package socket

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"
)

// pipeStream is a Stream without a buffer.
type pipeStream struct{ net.Conn }

func (pipeStream) TryWrite([]byte) (int, error)          { return 0, nil }
func (pipeStream) TryRead([]byte) (int, error)           { return 0, errNoInput }
func (pipeStream) WatchInput(func(bool)) (func(), error) { return func() {}, nil }
func (pipeStream) CloseWrite() error                     { return nil }

func TestSilentClientTimesOutOnlyAfterItsDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond, secondCount = 1000, 600
		server, client := net.Pipe()
		conn, err := newConn(NewHub(Limits{}, capacitytest.NewLoop().Gate, nil), WrapStream(pipeStream{server}), nil, Options{})
		require.NoError(t, err)
		defer conn.closeSocket()
		conn.Send(make([]byte, bytesPerSecond*secondCount))
		go func() {
			for err := error(nil); err == nil; {
				time.Sleep(time.Second)
				_, err = io.CopyN(io.Discard, client, bytesPerSecond)
			}
		}()
		startedAt := time.Now()
		<-conn.Context().Done()
		require.Greater(t, time.Since(startedAt), secondCount*time.Second)
	})
}

// silentStream reports no input, as the poller of a paused process does not.
type silentStream struct {
	pipeStream
	input chan []byte
}

func (s silentStream) TryRead(buffer []byte) (int, error) {
	select {
	case data := <-s.input:
		return copy(buffer, data), nil
	default:
		return 0, errNoInput
	}
}

func TestReadTimeoutLooksForInputAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, client := net.Pipe()
		stream := silentStream{pipeStream{server}, make(chan []byte, 1)}
		conn, err := newConn(NewHub(Limits{}, capacitytest.NewLoop().Gate, nil), WrapStream(stream), nil, Options{})
		require.NoError(t, err)
		defer conn.closeSocket()
		frame := ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(newPayload(1))))
		stream.input <- frame[:100]
		ended := make(chan error, 1)
		conn.Serve(echoReceiver{conn, ended})
		synctest.Wait()
		stream.input <- frame[100:]
		echo, err := wsutil.ReadServerBinary(client)
		require.NoError(t, err)
		require.Equal(t, newPayload(1), echo)
	})
}
