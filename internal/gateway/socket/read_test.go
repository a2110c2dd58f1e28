package socket

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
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
