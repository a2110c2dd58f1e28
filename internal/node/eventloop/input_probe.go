package eventloop

import (
	"sync/atomic"
	"time"
)

// minProbeInterval keeps the cost of probes to a few microseconds in each interval.
const minProbeInterval = 25 * time.Millisecond

// InputProbe measures how long input waits before a goroutine reads it from its socket. Each reader that
// posts an event makes Go run the loop next, so the loop and its timers stay punctual while thousands of
// other readers wait for the CPU. An alarm that expires at once waits in the same queue as they do.
type InputProbe struct {
	alarm         Alarm
	sentAt        time.Duration
	isOutstanding atomic.Bool
}

// NewInputProbe returns a probe that uses one alarm.
func NewInputProbe[A Alarm](newAlarm func(onExpiry func()) A) *InputProbe {
	p := &InputProbe{}
	p.alarm = newAlarm(func() { p.isOutstanding.Store(false) })
	return p
}

// MeasureDelay runs before each turn, so an idle loop sends no probes.
func (p *InputProbe) MeasureDelay(now time.Duration) time.Duration {
	if p.isOutstanding.Load() {
		// A probe that is found outstanding has on average done half of its waiting.
		return 2 * (now - p.sentAt)
	}
	if now >= p.sentAt+minProbeInterval {
		p.sentAt = now
		p.isOutstanding.Store(true)
		p.alarm.Reset(0)
	}
	return 0
}
