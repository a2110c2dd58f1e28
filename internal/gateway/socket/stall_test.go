package socket

import (
	"net"
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// unwokenStream never wakes a blocked writer, and has room for one more byte at each of freeCount attempts.
type unwokenStream struct {
	pipeStream
	freeCount int
}

func (s *unwokenStream) TryWrite([]byte) (int, error) {
	count := min(s.freeCount, 1)
	s.freeCount -= count
	return count, nil
}

func TestWriteFailsOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unread, _ := net.Pipe()
		conn := WrapStream(&unwokenStream{pipeStream: pipeStream{unread}, freeCount: 15})
		_, err := conn.Write(make([]byte, 10))
		require.NoError(t, err)
		count, err := conn.Write(make([]byte, 10))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, 5, count)
	})
}
