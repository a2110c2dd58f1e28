package emulation

import (
	"slices"
	"sync"
	"time"
)

// burstDuration is how far a flow may run ahead of its share. It absorbs late wake-ups, and lets a
// small message pass without a timer.
const burstDuration = 2 * time.Millisecond

// bandwidthCap shares a rate equally between the flows that are busy.
type bandwidthCap struct {
	bytesPerSecond float64

	mutex sync.Mutex
	busy  []*flow
}

// flow is one connection's use of a bandwidthCap. A nil flow is unlimited.
type flow struct {
	limit     *bandwidthCap
	busyUntil time.Duration
}

func (c *bandwidthCap) newFlow() *flow {
	if c.bytesPerSecond == 0 {
		return nil
	}
	return &flow{limit: c}
}

// reserveBytes accounts for byteCount bytes and returns the time at which they may pass.
func (f *flow) reserveBytes(now time.Duration, byteCount int) time.Duration {
	passAt, _ := f.reserveIf(now, byteCount, true)
	return passAt
}

// tryReserve accounts for byteCount bytes only if they may pass now.
func (f *flow) tryReserve(now time.Duration, byteCount int) bool {
	_, isReserved := f.reserveIf(now, byteCount, false)
	return isReserved
}

func (f *flow) reserveIf(now time.Duration, byteCount int, canWait bool) (time.Duration, bool) {
	if f == nil {
		return now, true
	}
	c := f.limit
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.busy = append(slices.DeleteFunc(c.busy, func(other *flow) bool { return other == f || other.busyUntil <= now }), f)
	seconds := float64(byteCount) * float64(len(c.busy)) / c.bytesPerSecond
	busyUntil := max(f.busyUntil, now) + time.Duration(seconds*float64(time.Second))
	passAt := max(now, busyUntil-burstDuration)
	if passAt > now && !canWait {
		return passAt, false
	}
	f.busyUntil = busyUntil
	return passAt, true
}
