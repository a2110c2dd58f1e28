package nonblocking

import (
	"syscall"
	_ "unsafe" // For go:linkname.
)

// The runtime keeps these two linkable and their signatures stable (go.dev/issue/67401).

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// CallBlocking makes a slow system call, and first hands its processor to another thread. An ordinary
// call keeps the processor until the runtime's monitor notices, which takes 10 to 20 ms in a busy process.
//
//go:uintptrescapes
func CallBlocking(number, first, second, third, fourth uintptr) error {
	for {
		if errno := callWithoutProcessor(number, first, second, third, fourth); errno == 0 {
			return nil
		} else if errno != syscall.EINTR {
			return errno
		}
	}
}

//go:nosplit
//go:norace
func callWithoutProcessor(number, first, second, third, fourth uintptr) syscall.Errno {
	enterBlockingSyscall()
	_, _, errno := syscall.RawSyscall6(number, first, second, third, fourth, 0, 0)
	exitSyscall()
	return errno
}
