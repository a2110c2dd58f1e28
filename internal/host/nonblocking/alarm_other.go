//go:build !linux

package nonblocking

import (
	"math"
	"time"
)

// Alarm is a Go timer. Only the epoll-based runtime rounds those to milliseconds.
type Alarm struct{ timer *time.Timer }

// NewAlarm returns a stopped alarm that calls onExpiry after each expiry.
func NewAlarm(onExpiry func()) *Alarm {
	a := &Alarm{time.NewTimer(math.MaxInt64)}
	go func() {
		for range a.timer.C {
			onExpiry()
		}
	}()
	return a
}

// Reset makes the alarm expire after delay, replacing any earlier schedule.
func (a *Alarm) Reset(delay time.Duration) { a.timer.Reset(delay) }
