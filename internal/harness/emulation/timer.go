package emulation

import (
	"context"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/nonblocking"
)

var (
	processStart = time.Now()
	// getScheduler starts the scheduler of NewTimer on first use.
	getScheduler = sync.OnceValue(newScheduler)
)

// getNow returns the monotonic time that this package uses.
func getNow() time.Duration { return time.Since(processStart) }

// scheduler multiplexes timers onto one alarm.
type scheduler struct {
	alarm *nonblocking.Alarm
	// due belongs to the alarm's goroutine.
	due []func()

	mutex sync.Mutex
	clock *host.Clock
	// armedAt is the time that the alarm is set to, or 0.
	armedAt time.Duration
}

// newScheduler returns a scheduler that runs until the process ends.
func newScheduler() *scheduler {
	s := &scheduler{clock: host.NewClock(processStart)}
	s.alarm = nonblocking.NewAlarm(s.runDueTimers)
	return s
}

func (s *scheduler) runDueTimers() {
	s.mutex.Lock()
	s.clock.SetNow(getNow())
	s.clock.RunTimers()
	s.armedAt = 0
	s.armAlarm()
	s.mutex.Unlock()
	for _, callback := range s.due {
		callback()
	}
	clear(s.due)
	s.due = s.due[:0]
}

func (s *scheduler) armAlarm() {
	if deadline, found := s.clock.NextDeadline(); found && (s.armedAt == 0 || deadline < s.armedAt) {
		s.armedAt = deadline
		s.alarm.Reset(deadline - getNow())
	}
}

// Timer is a timer with microsecond resolution. An idle Go runtime rounds its own timers up to a
// millisecond, which is the whole RTT between nearby sites.
type Timer struct {
	scheduler *scheduler
	timer     *host.Timer
}

// NewTimer returns a stopped timer. callback shares a goroutine with other timers and must not block.
func NewTimer(callback func()) *Timer {
	return getScheduler().newTimer(callback)
}

func (s *scheduler) newTimer(callback func()) *Timer {
	return &Timer{s, s.clock.NewTimer(func() { s.due = append(s.due, callback) })}
}

// Reset schedules the callback after delay, replacing any earlier schedule.
func (t *Timer) Reset(delay time.Duration) { t.resetAt(getNow() + delay) }

func (t *Timer) resetAt(deadline time.Duration) {
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.timer.Reset(deadline - s.clock.Now())
	s.armAlarm()
}

// Stop cancels the timer. A callback that is already due may still run.
func (t *Timer) Stop() {
	t.scheduler.mutex.Lock()
	defer t.scheduler.mutex.Unlock()
	t.timer.Stop()
}

// Sleep waits for duration on a Timer, or until ctx ends.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	elapsed := make(chan struct{})
	timer := NewTimer(func() { close(elapsed) })
	timer.Reset(duration)
	select {
	case <-elapsed:
		return nil
	case <-ctx.Done():
		timer.Stop()
		return ctx.Err()
	}
}
