package socket

import (
	"time"

	"golang.org/x/sys/unix"
)

// isClosedAndIdle reports whether the peer of a TCP socket has closed it, and has sent no data for idleTime.
func isClosedAndIdle(descriptor uintptr, idleTime time.Duration) bool {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.State != unix.BPF_TCP_ESTABLISHED && time.Duration(info.Last_data_recv)*time.Millisecond >= idleTime
}
