package nonblocking

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm is a timerfd in Go's network poller. Unlike a Go timer, it is not rounded up to a millisecond,
// does not wake the runtime's monitor thread, and does not run ahead of sockets that are readable.
type Alarm struct{ descriptor uintptr }

// NewAlarm returns a stopped alarm that lasts until the process ends. Its goroutine calls onExpiry after
// each expiry, and sometimes without one.
func NewAlarm(onExpiry func()) *Alarm {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		panic(fmt.Sprintf("timerfd_create: %v", err))
	}
	a := &Alarm{uintptr(descriptor)}
	go a.awaitExpiries(onExpiry)
	return a
}

// Reset makes the alarm expire after delay, replacing any earlier schedule.
func (a *Alarm) Reset(delay time.Duration) {
	// A value of 0 would stop the timerfd.
	value := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.descriptor, 0, uintptr(unsafe.Pointer(&value)), 0, 0, 0); errno != 0 {
		panic(fmt.Sprintf("timerfd_settime(%v): %v", delay, errno))
	}
}

// awaitExpiries never reads the descriptor: the poller is edge-triggered, and Reset clears the expiry count.
func (a *Alarm) awaitExpiries(onExpiry func()) {
	raw, err := os.NewFile(a.descriptor, "timerfd").SyscallConn()
	if err == nil {
		err = raw.Read(func(uintptr) bool {
			onExpiry()
			return false
		})
	}
	panic(fmt.Sprintf("wait for a timerfd: %v", err))
}
