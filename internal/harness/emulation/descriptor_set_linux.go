package emulation

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// descriptorSet finds readable descriptors without waiting. It is not safe for concurrent use.
type descriptorSet struct {
	epoll  int
	events [64]unix.EpollEvent
}

func newDescriptorSet() (*descriptorSet, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &descriptorSet{epoll: epoll}, os.NewSyscallError("epoll_create1", err)
}

func (s *descriptorSet) addDescriptor(descriptor int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, descriptor, &event))
}

func (s *descriptorSet) removeDescriptor(descriptor int) {
	_ = unix.EpollCtl(s.epoll, unix.EPOLL_CTL_DEL, descriptor, nil) // It fails only for a descriptor outside the set.
}

// visitReadable calls visit for readable descriptors, and reports whether there may be more.
func (s *descriptorSet) visitReadable(visit func(descriptor int)) (hasMore bool) {
	// An ordinary system call would wake the runtime's monitor thread.
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.epoll),
		uintptr(unsafe.Pointer(&s.events)), uintptr(len(s.events)), 0, 0, 0)
	if errno != 0 {
		return errno == unix.EINTR
	}
	for _, event := range s.events[:count] {
		visit(int(event.Fd))
	}
	return int(count) == len(s.events)
}
