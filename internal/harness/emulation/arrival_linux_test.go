package emulation

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestArrivalTimeIsNotTheTimeOfTheRead(t *testing.T) {
	listener := listenOnLoopback(t)
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	socket, err := receiver.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	enableArrivalTimes(socket)

	// The kernel enables timestamps asynchronously, so the first segments may have none.
	require.Eventually(t, func() bool {
		var arrivedAt, readAt time.Duration
		sentAt := getNow()
		_, _ = sender.Write([]byte{1})
		_ = socket.Read(func(descriptor uintptr) bool {
			readAt = getNow()
			_, arrivedAt, err = readWithArrivalTime(descriptor, make([]byte, 1))
			return err == nil
		})
		return sentAt <= arrivedAt && arrivedAt < readAt
	}, time.Minute, time.Millisecond)
}
