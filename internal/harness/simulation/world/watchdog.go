package world

import (
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/node/eventloop"
)

// getWatchdog returns the production watchdog, whose timer runs after the present goroutine as in Go.
func (b *boot) getWatchdog() *eventloop.Watchdog {
	if b.watchdog != nil {
		return b.watchdog
	}
	goroutine := &Goroutine{processor: &b.processor}
	b.watchdog = eventloop.NewWatchdog(eventloop.WatchdogConfig{
		Admission: b.environment.Admission, Now: b.getUptime, GetCPUTime: func() time.Duration { return b.node.CPUTime },
		AfterFunc: func(delay time.Duration, callback func()) func() {
			isStopped := false
			b.node.world.AfterFunc(delay, func() {
				if !isStopped {
					goroutine.Run(0, callback)
					b.processor.runNext(goroutine)
				}
			})
			return func() { isStopped = true }
		},
		AnswerUnread: func(notice *wire.Frame) {
			for _, id := range slices.Sorted(maps.Keys(b.endpoints)) {
				if receiver := b.endpoints[id]; receiver != nil && receiver.isOpen && len(receiver.reader.steps) > receiver.unreadNoticeCount {
					b.Send(id, notice)
					goroutine.Run(WriteCost, func() {})
				}
			}
		},
	}, func(onExpiry func()) *probeAlarm { return &probeAlarm{Goroutine{processor: &b.processor}, onExpiry} })
	return b.watchdog
}
