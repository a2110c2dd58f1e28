package capacity

import (
	"sync"
	"time"

	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/nonblocking"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// readerBatchSize readers are woken together.
const readerBatchSize = 16

// readerQueue holds the readers whose client sockets have become readable while the node is short of CPU, or in a burst.
//
// Go would run them all before it polls the network again, and with 10,000 clients that takes a second.
// Each step of a commit would wait for such a round, and so would the peers' probes and the admin port.
type readerQueue struct {
	mutex   sync.Mutex
	waiting *admission.Queue[waitingReader]
	// isDispatching is set while the goroutine of dispatchReaders runs.
	isDispatching bool
}

type waitingReader struct {
	read     func()
	queuedAt time.Time
}

// IsShortOfCPU reports whether readers have to wait.
func (g *Gate) IsShortOfCPU() bool { return g.GetDelay(admission.Control) >= timeouts.BusyDelay }

// ScheduleRead runs read, for a socket that has become readable, as one of Tasks. Waiting readers get half of the
// CPU time. class is that of the connection's last request, so a typist does not wait behind a crowd that opens documents.
func (g *Gate) ScheduleRead(class admission.Class, read func()) {
	if g.mustQueueReader(class) {
		g.queueReader(class, read)
	} else {
		g.Tasks.Add(read)
	}
}

// WaitToRead is ScheduleRead for a reader that has its own goroutine.
func (g *Gate) WaitToRead(class admission.Class) (wait time.Duration) {
	if !g.mustQueueReader(class) {
		return 0
	}
	started, queuedAt := make(chan struct{}), time.Now()
	g.queueReader(class, func() { close(started) })
	<-started
	return time.Since(queuedAt)
}

func (g *Gate) mustQueueReader(class admission.Class) bool {
	// A crowd's sockets become readable faster than the delay can show it.
	isBurst := class > admission.Edit && g.Tasks.CountWaiting() >= readerBatchSize
	return isBurst || g.IsShortOfCPU() || g.getReaderWait(class) > 0
}

func (g *Gate) queueReader(class admission.Class, read func()) {
	q := &g.readers
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting.Push(class, waitingReader{read, time.Now()})
	if !q.isDispatching {
		q.isDispatching = true
		go g.dispatchReaders()
	}
}

func (g *Gate) dispatchReaders() {
	// The first pause lets all the other readable sockets join the queue.
	nonblocking.Yield()
	started := make(chan struct{})
	for slice := nonblocking.StartTimeSlice(timeouts.BusyDelay); g.wakeReaders(); slice.YieldIfExpired() {
		// On several processors, the next batches would otherwise pile up in Tasks, ahead of a typist.
		g.Tasks.Add(func() { started <- struct{}{} })
		<-started
	}
}

// wakeReaders returns false if none waits, and dispatchReaders must then exit.
func (g *Gate) wakeReaders() bool {
	q := &g.readers
	q.mutex.Lock()
	defer q.mutex.Unlock()
	class, found := q.waiting.SelectClass()
	g.SetClientDelay(admission.Edit, q.getWait(admission.Edit))
	g.SetClientDelay(admission.Read, q.getWait(admission.Read))
	for range min(q.waiting.Len(class), readerBatchSize) {
		g.Tasks.Add(q.waiting.Pop(class).read)
		q.waiting.Charge(class, 1)
	}
	q.isDispatching = found
	return found
}

func (g *Gate) getReaderWait(class admission.Class) time.Duration {
	g.readers.mutex.Lock()
	defer g.readers.mutex.Unlock()
	return g.readers.getWait(class)
}

// getWait requires q.mutex.
func (q *readerQueue) getWait(class admission.Class) time.Duration {
	if q.waiting.Len(class) == 0 {
		return 0
	}
	return time.Since(q.waiting.Peek(class).queuedAt)
}
