package operations

import (
	"time"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/placement/repair"
)

// A census reads the metadata of every replica. Its result is reused for censusLifetimeFactor times
// its duration, so that monitoring takes a small share of the event loop on a node of any size.
const (
	censusLifetimeFactor = 30
	minCensusLifetime    = time.Second
)

const maxCensusWait = 2 * time.Second

func (m *Manager) takeFreshCensus(done func(repair.Census)) {
	startedAt := m.Env.Clock.Now()
	m.Repairer.TakeCensus(func(census repair.Census) {
		m.census.storeResult(census, max(minCensusLifetime, censusLifetimeFactor*(m.Env.Clock.Now()-startedAt)))
		done(census)
	})
}

// takeCensusForOperator is takeFreshCensus, but a node that is overloaded after maxCensusWait answers with its
// last census. It then never calls itself safe to stop.
func (m *Manager) takeCensusForOperator(done func(repair.Census)) {
	var timer *host.Timer
	timer = m.Env.Clock.AfterFunc(maxCensusWait, func() {
		if m.census.last == nil || !m.Env.Admission.IsOverloaded() {
			timer.Reset(maxRefreshWait)
			return
		}
		last := *m.census.last
		last.AtRiskGroups = max(last.AtRiskGroups, 1)
		done(last)
	})
	m.takeFreshCensus(func(census repair.Census) {
		if timer.IsPending() {
			timer.Stop()
			done(census)
		}
	})
}

// GetRecentCensus is a census for callers that poll. It may call done before it returns.
func (m *Manager) GetRecentCensus(done func(repair.Census)) {
	m.census.getResult(m.takeFreshCensus, done)
}
