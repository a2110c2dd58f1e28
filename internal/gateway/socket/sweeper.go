package socket

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/nonblocking"
)

const (
	// The interval between the starts of two sweeps is intervalPerConnection for each connection of the
	// first, up to maxSweepInterval. That is several times the cost of a write.
	intervalPerConnection = 40 * time.Microsecond
	maxSweepInterval      = 6 * time.Millisecond
	// connectionsPerWorker is how many connections of a sweep justify one more processor.
	connectionsPerWorker = 512
	// A worker writes for as long as its last yield took, within these bounds, and then yields again. It
	// so delays an ack by little, and still gets half of a processor whose event loop is saturated.
	minTimeSlice = 200 * time.Microsecond
	maxTimeSlice = 4 * time.Millisecond
)

// sweeper writes the deliveries of large audiences outside the event loop. A sweep flushes each pending
// connection once, so the number of writes depends on the audience and not on the rate of edits.
// journal/fan-out.md has the figures.
type sweeper struct {
	mutex     sync.Mutex
	pending   []*Conn
	isRunning bool
}

func (s *sweeper) addConnections(conns ...*Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending = append(s.pending, conns...)
	if !s.isRunning {
		s.isRunning = true
		go s.runSweeps()
	}
}

func (s *sweeper) runSweeps() {
	for conns := s.takePending(nil); len(conns) > 0; conns = s.takePending(conns) {
		startedAt := time.Now()
		current := &sweep{conns: conns}
		var workers sync.WaitGroup
		for range min(len(conns)/connectionsPerWorker, runtime.GOMAXPROCS(0)-1) {
			workers.Go(current.flushConnections)
		}
		current.flushConnections()
		workers.Wait()
		interval := min(time.Duration(len(conns))*intervalPerConnection, maxSweepInterval)
		// An idle Go runtime rounds a sleep up to a millisecond.
		time.Sleep((interval - time.Since(startedAt)).Truncate(time.Millisecond))
	}
}

// takePending returns the connections of the next sweep, and reuses the array of finished. After an
// empty result the caller must exit.
func (s *sweeper) takePending(finished []*Conn) (conns []*Conn) {
	clear(finished)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	conns, s.pending = s.pending, finished[:0]
	s.isRunning = len(conns) > 0
	return conns
}

// sweep is one pass over conns, which its workers share.
type sweep struct {
	conns      []*Conn
	takenCount atomic.Int64
}

func (s *sweep) flushConnections() {
	startedAt, timeSlice := time.Now(), minTimeSlice
	for count := s.takenCount.Add(1); count <= int64(len(s.conns)); count = s.takenCount.Add(1) {
		if elapsed := time.Since(startedAt); elapsed > timeSlice {
			nonblocking.Yield()
			startedAt, timeSlice = time.Now(), min(max(time.Since(startedAt)-elapsed, minTimeSlice), maxTimeSlice)
		}
		s.conns[count-1].flushScheduled(priorityDelivery)
	}
}
