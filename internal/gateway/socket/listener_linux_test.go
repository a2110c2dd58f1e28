package socket_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/host/admission"
)

func TestBusyListenerSkipsAConnectionWhoseClientHasGivenUp(t *testing.T) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer tcp.Close()
	loop := capacitytest.NewLoop()
	loop.SetClientDelay(admission.Edit, admission.BusyDelay)
	var clients [2]net.Conn
	for index := range clients {
		clients[index], err = net.Dial("tcp", tcp.Addr().String())
		require.NoError(t, err)
		defer clients[index].Close()
	}
	clients[0].Close()
	time.Sleep(150 * time.Millisecond) // The kernel measures the idle time.

	accepted, err := socket.NewListener(tcp, socket.ListenerConfig{Gate: loop.Gate, MaxConnections: 100}).Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.Equal(t, clients[1].LocalAddr().String(), accepted.RemoteAddr().String())
}
