package nonblocking

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// watcher is an edge-triggered epoll set that is itself a descriptor in Go's network poller. One goroutine
// so waits for any number of sockets, where Go's poller needs a goroutine and its stack for each.
type watcher struct {
	descriptor int

	mutex sync.Mutex
	// callbacks is indexed by an ID, because a descriptor may be reused before its last event is handled.
	callbacks map[int32]func(mayHaveEnded bool)
	lastID    int32
}

var getWatcher = sync.OnceValues(func() (*watcher, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return nil, err
	}
	w := &watcher{descriptor: descriptor, callbacks: map[int32]func(bool){}}
	go w.awaitEvents()
	return w, nil
})

// WatchInput calls onInput, which must not block, whenever input arrives and once if there already is some.
// Until mayHaveEnded has been true, a read that does not fill its buffer leaves nothing for the next one. The
// caller closes the connection before it calls stop.
func (c *Conn) WatchInput(onInput func(mayHaveEnded bool)) (stop func(), err error) {
	w, err := getWatcher()
	if err != nil {
		return nil, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.lastID++; w.callbacks[w.lastID] != nil; {
		w.lastID++
	}
	id := w.lastID
	var addErr error
	err = c.raw.Control(func(socket uintptr) {
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: id}
		addErr = unix.EpollCtl(w.descriptor, unix.EPOLL_CTL_ADD, int(socket), &event)
	})
	if err := errors.Join(err, addErr); err != nil {
		return nil, err
	}
	w.callbacks[id] = onInput
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.callbacks, id)
	}, nil
}

func (w *watcher) awaitEvents() {
	var events [256]unix.EpollEvent
	raw, err := os.NewFile(uintptr(w.descriptor), "epoll").SyscallConn()
	if err == nil {
		err = raw.Read(func(descriptor uintptr) bool {
			for isFull := true; isFull; {
				count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&events)), uintptr(len(events)), 0, 0, 0)
				if isFull = errno == unix.EINTR || int(count) == len(events); errno == 0 {
					w.handleEvents(events[:count])
				}
			}
			return false
		})
	}
	panic(fmt.Sprintf("wait for an epoll descriptor: %v", err))
}

func (w *watcher) handleEvents(events []unix.EpollEvent) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, event := range events {
		if onInput := w.callbacks[event.Fd]; onInput != nil {
			onInput(event.Events != unix.EPOLLIN)
		}
	}
}
