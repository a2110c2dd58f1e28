package operations

import (
	"time"

	"github.com/bivane/fabric/internal/placement/repair"
)

// A census reads the metadata of every replica. Its result is reused for censusLifetimeFactor times
// its duration, so that monitoring takes a small share of the event loop on a node of any size.
const (
	censusLifetimeFactor = 30
	minCensusLifetime    = time.Second
	// maxCensusWait is how long a caller waits for a new census when an older one exists.
	maxCensusWait = time.Second
)

type censusCache struct {
	last *repair.Census
	// expiresAt is also in the future while a census runs to replace last.
	expiresAt time.Duration
}

func (m *Manager) takeFreshCensus(done func(repair.Census)) {
	startedAt := m.Env.Clock.Now()
	m.Repairer.TakeCensus(func(census repair.Census) {
		now := m.Env.Clock.Now()
		m.census = censusCache{&census, now + max(minCensusLifetime, censusLifetimeFactor*(now-startedAt))}
		done(census)
	})
}

// GetRecentCensus is a census for callers that poll. It may call done before it returns.
func (m *Manager) GetRecentCensus(done func(repair.Census)) {
	switch now := m.Env.Clock.Now(); {
	case m.census.last == nil:
		m.takeFreshCensus(done)
	case now < m.census.expiresAt:
		done(*m.census.last)
	default:
		m.census.expiresAt = now + nodeQueryTimeout
		timer := m.Env.Clock.AfterFunc(maxCensusWait, func() { done(*m.census.last) })
		m.takeFreshCensus(func(repair.Census) {
			if timer.IsPending() {
				timer.Reset(0)
			}
		})
	}
}
