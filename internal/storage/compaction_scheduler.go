package storage

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// grantRetryInterval is how soon a refused compaction notices that Pebble allows more of them.
const grantRetryInterval = 100 * time.Millisecond

// compactionScheduler implements pebble.CompactionScheduler. It grants as many compactions as Pebble's own, but none
// before enableGrants, because pebble.Open would wait for them. It is also the pebble.CompactionGrantHandle of each.
type compactionScheduler struct {
	db pebble.DBForCompaction
	// grantMutex is held during calls of db, and precedes Pebble's locks. mutex follows them.
	grantMutex     sync.Mutex
	isUnregistered bool

	mutex                     sync.Mutex
	runningCount              int
	isEnabled, isRetryPending bool
}

func (s *compactionScheduler) enableGrants() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isEnabled = true
}

func (s *compactionScheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

func (s *compactionScheduler) Unregister() {
	s.grantMutex.Lock()
	defer s.grantMutex.Unlock()
	s.isUnregistered = true
}

// TrySchedule takes a grant, or else schedules another attempt.
func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isEnabled && s.runningCount < s.db.GetAllowedWithoutPermission() {
		s.runningCount++
		return true, s
	}
	if !s.isRetryPending {
		s.isRetryPending = true
		time.AfterFunc(grantRetryInterval, s.retryGrants)
	}
	return false, nil
}

func (s *compactionScheduler) retryGrants() {
	s.mutex.Lock()
	s.isRetryPending = false
	s.mutex.Unlock()
	s.grantWaiting()
}

// grantWaiting starts the compactions that were refused, as far as there are grants.
func (s *compactionScheduler) grantWaiting() {
	s.grantMutex.Lock()
	defer s.grantMutex.Unlock()
	for !s.isUnregistered {
		if isWaiting, _ := s.db.GetWaitingCompaction(); !isWaiting {
			return
		}
		if isGranted, _ := s.TrySchedule(); !isGranted {
			return
		}
		if !s.db.Schedule(s) {
			s.returnGrant()
			return
		}
	}
}

func (s *compactionScheduler) returnGrant() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCount--
}

func (s *compactionScheduler) Done() {
	s.returnGrant()
	s.grantWaiting()
}

func (*compactionScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
