package node

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListenWaitsForThePortOfAnExitingProcess(t *testing.T) {
	previous, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	attemptCount := 0
	listener, err := listenWhenFree(t.Context(), net.ListenConfig{Control: func(string, string, syscall.RawConn) error {
		if attemptCount++; attemptCount == 2 {
			return previous.Close()
		}
		return nil
	}}, previous.Addr().String())
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}
