package socket

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/bivane/fabric/internal/host/nonblocking"
)

func readPeerState(descriptor uintptr) peerState {
	info, err := nonblocking.GetTCPInfo(descriptor)
	if err != nil {
		return peerState{}
	}
	return peerState{
		hasClosed: info.State != unix.BPF_TCP_ESTABLISHED, idleTime: time.Duration(info.Last_data_recv) * time.Millisecond,
		outputIdleTime: time.Duration(info.Last_data_sent) * time.Millisecond,
	}
}

func readUnreadBytes(descriptor uintptr) int {
	unreadBytes, _ := unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) // It is 0 after an error.
	return unreadBytes
}

func limitUnsentBytes(descriptor uintptr) error {
	return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
}
