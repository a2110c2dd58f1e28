package emulation

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxPollInterval bounds the lateness of a message that a client reads together with a later one.
const maxPollInterval = time.Millisecond

// enableArrivalTimes makes the kernel record when each segment reaches the socket. It fails only on a
// closed socket.
func enableArrivalTimes(socket syscall.RawConn) {
	_ = socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	})
}

// readWithArrivalTime reads without blocking, and returns when the last of the bytes reached the socket.
// A delay that started at the read would count the receiver's wait for a processor twice.
func readWithArrivalTime(descriptor uintptr, buffer []byte) (byteCount int, arrivedAt time.Duration, err error) {
	var control struct {
		header    unix.Cmsghdr
		timestamp unix.Timespec
	}
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	result, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&message)), 0)
	now := time.Now()
	arrivedAt = now.Sub(processStart)
	if errno != 0 {
		return 0, arrivedAt, errno
	}
	if control.header.Type == unix.SCM_TIMESTAMPNS {
		arrivedAt -= max(0, time.Duration(now.UnixNano()-control.timestamp.Nano()))
	}
	return int(result), arrivedAt, nil
}

// delayAck makes the next read acknowledge its bytes only if a full segment is unacknowledged.
func delayAck(descriptor int) {
	var isQuick int32
	// It fails only on a closed socket.
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK,
		uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
}
