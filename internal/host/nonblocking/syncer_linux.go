package nonblocking

import (
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These and the two structures below are from linux/aio_abi.h.
const (
	commandSyncData = 3
	flagUseEventFD  = 1
)

type controlBlock struct {
	_               [2]uint64
	command         uint16
	_               int16
	descriptor      uint32
	_               [4]uint64
	flags           uint32
	eventDescriptor uint32
}

type completionEvent struct {
	_      [2]uint64
	result int64
	_      int64
}

// syncer is an AIO context whose completions wake Go's network poller through an eventfd.
type syncer struct {
	context, eventDescriptor uintptr
	// done is the callback of the sync in progress. idleSyncers guards it.
	done func(error)
}

// idleSyncers grows to the largest number of concurrent syncs. Destroying a context takes tens of
// milliseconds, so they last until the process ends.
var idleSyncers struct {
	sync.Mutex
	syncers []*syncer
}

// WriteAt writes all of data to a file, for writes that only copy to the page cache.
func WriteAt(descriptor uintptr, data []byte, offset int64) (written int, err error) {
	for written < len(data) {
		byteCount, _, errno := unix.RawSyscall6(unix.SYS_PWRITE64, descriptor,
			uintptr(unsafe.Pointer(&data[written])), uintptr(len(data)-written), uintptr(offset)+uintptr(written), 0, 0)
		if errno == 0 {
			written += int(byteCount)
		} else if errno != unix.EINTR {
			return written, os.NewSyscallError("pwrite", errno)
		}
	}
	return written, nil
}

// StartSyncData submits fdatasync(2) of descriptor, as DataSyncer describes. If the kernel refuses the
// submission, as it does once other processes have used up fs.aio-max-nr, a goroutine makes the call.
func StartSyncData(descriptor uintptr, done func(error)) {
	if s, err := acquireSyncer(done); err != nil || !s.submitSync(descriptor) {
		go func() { done(os.NewSyscallError("fdatasync", CallBlocking(unix.SYS_FDATASYNC, descriptor, 0, 0, 0))) }()
	}
}

// submitSync releases the syncer and returns false if the kernel refuses the sync.
func (s *syncer) submitSync(descriptor uintptr) bool {
	block := &controlBlock{
		command: commandSyncData, descriptor: uint32(descriptor), flags: flagUseEventFD, eventDescriptor: uint32(s.eventDescriptor),
	}
	_, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, s.context, 1, uintptr(unsafe.Pointer(&block)))
	if errno != 0 {
		s.releaseSyncer()
	}
	return errno == 0
}

func acquireSyncer(done func(error)) (*syncer, error) {
	idleSyncers.Lock()
	defer idleSyncers.Unlock()
	if last := len(idleSyncers.syncers) - 1; last >= 0 {
		s := idleSyncers.syncers[last]
		idleSyncers.syncers, s.done = idleSyncers.syncers[:last], done
		return s, nil
	}
	s := &syncer{done: done}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&s.context)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_setup", errno)
	}
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, s.context, 0, 0) // The context is valid.
		return nil, os.NewSyscallError("eventfd", err)
	}
	s.eventDescriptor = uintptr(descriptor)
	events, err := os.NewFile(s.eventDescriptor, "eventfd").SyscallConn()
	if err != nil {
		return nil, err
	}
	// The poller is edge-triggered and each completion is an edge, so the eventfd is never read.
	go func() {
		panic(events.Read(func(uintptr) bool {
			s.collectCompletion()
			return false
		}))
	}()
	return s, nil
}

func (s *syncer) collectCompletion() {
	var event completionEvent
	var timeout unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, s.context, 0, 1,
		uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timeout)), 0)
	switch {
	case errno == unix.EINTR:
		s.collectCompletion()
	case errno != 0:
		panic(os.NewSyscallError("io_getevents", errno))
	case count == 1 && event.result < 0:
		s.finishSync(os.NewSyscallError("fdatasync", syscall.Errno(-event.result)))
	case count == 1:
		s.finishSync(nil)
	}
}

func (s *syncer) finishSync(err error) { s.releaseSyncer()(err) }

// releaseSyncer makes the syncer idle, and returns the callback of its last sync.
func (s *syncer) releaseSyncer() func(error) {
	idleSyncers.Lock()
	defer idleSyncers.Unlock()
	done := s.done
	idleSyncers.syncers, s.done = append(idleSyncers.syncers, s), nil
	return done
}
