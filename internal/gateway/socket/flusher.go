package socket

import (
	"runtime"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/host/nonblocking"
)

const (
	// connectionsPerWorker is how many pending connections justify one more processor.
	connectionsPerWorker = 128
	// flushBatchSize is how many connections a worker takes at once.
	flushBatchSize = 8
	maxTimeSlice   = 4 * time.Millisecond
)

// flusher writes the deliveries to many subscribers outside the event loop. A connection is pending at
// most once, so its deliveries share a write when the workers fall behind.
type flusher struct {
	mutex       sync.Mutex
	pending     []*Conn
	workerCount int
}

func (f *flusher) addConnections(conns ...*Conn) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.pending = append(f.pending, conns...)
	maxWorkers := max(1, runtime.GOMAXPROCS(0)-1) // One processor is left to the event loop.
	for ; len(f.pending) > f.workerCount*connectionsPerWorker && f.workerCount < maxWorkers; f.workerCount++ {
		f.pending[0].hub.gate.Tasks.Add(f.runWorker)
	}
}

func (f *flusher) runWorker() {
	var batch [flushBatchSize]*Conn
	slice := nonblocking.StartTimeSlice(maxTimeSlice)
	for count := f.takePending(batch[:]); count > 0; count = f.takePending(batch[:]) {
		for _, conn := range batch[:count] {
			conn.flushScheduled(priorityDelivery)
		}
		slice.YieldIfExpired()
	}
}

// takePending moves the oldest pending connections to batch. After a count of 0 the worker must exit.
func (f *flusher) takePending(batch []*Conn) (count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	count = copy(batch, f.pending)
	if count == 0 {
		f.workerCount--
	}
	clear(f.pending[:count])
	f.pending = f.pending[count:]
	return count
}
