package storage

import (
	"runtime"
	"time"
)

const (
	// maxTableWriters is one flush and two compactions.
	maxTableWriters = 3
	workSlice       = 500 * time.Microsecond
	// minWorkPause lets the Go runtime poll sockets. While goroutines occupy every processor, it does so
	// only every 10 ms, and runtime.Gosched does not make it poll.
	minWorkPause = 100 * time.Microsecond
)

// pacer makes one goroutine of the store pause after each workSlice.
type pacer struct {
	// getInterval is Config.GetInterval for the goroutine's class.
	getInterval func(cost time.Duration) time.Duration
	resumedAt   time.Time
}

func (p *pacer) pauseIfDue() {
	if time.Since(p.resumedAt) < workSlice {
		return
	}
	if pause := p.getInterval(workSlice) - workSlice; pause >= minWorkPause || runtime.GOMAXPROCS(0) <= maxTableWriters {
		time.Sleep(max(pause, minWorkPause))
	}
	p.resumedAt = time.Now()
}

// getCompactionInterval makes compactions yield to the node's other work, until level 0 is half full.
// When it is full, flushes wait, and soon afterwards edits do.
func (s *Store) getCompactionInterval(cost time.Duration) time.Duration {
	if s.isCompactionUrgent.Load() {
		return cost
	}
	return s.log.config.GetInterval(cost)
}

func getUnpacedInterval(cost time.Duration) time.Duration { return cost }
