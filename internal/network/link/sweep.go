package link

import (
	"errors"
	"time"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	// sweepInterval is the period of the one timer that serves all idle links.
	sweepInterval = time.Second
	// keepaliveSilence makes every second sweep send a keepalive. The end that answers them waits
	// for responderSilence, so a pair has one exchange and not two.
	keepaliveSilence = timeouts.Keepalive - sweepInterval*3/4
	responderSilence = timeouts.Keepalive + sweepInterval/2
	// Timers are less than maxIdleLateness late on a host with CPU to spare. maxLatenessSample keeps one pause from counting for long.
	maxIdleLateness     = 500 * time.Microsecond
	maxLatenessSample   = 50 * time.Millisecond
	latenessSampleCount = 4
	// idleTimeout is long because a new connection costs two RTTs.
	idleTimeout = 30 * time.Minute
	// standbyTimeout closes the connection that lost a simultaneous dial.
	standbyTimeout = 3 * time.Second
	// bulkTimeout ends a bulk connection that delivers nothing. A frame may take any time while parts of it arrive.
	bulkTimeout = 4 * host.ProgressInterval
)

var errIdle = errors.New("connection is idle")

// sweeper does the periodic work of all links.
type sweeper struct {
	manager *Manager
	// timer is always pending, for dueAt.
	timer *host.Timer
	dueAt time.Duration
	// meanLateness averages how late the last few sweeps have run.
	meanLateness time.Duration
}

// GetCPUWait returns the delay of the event loop, or the lateness of this node's timers in the last seconds if that is higher. It shows a
// shortage of CPU even to a node that has little work of its own, and whose queues are empty whenever it runs.
func (m *Manager) GetCPUWait() time.Duration {
	return max(m.sweeper.meanLateness, m.env.Admission.GetDelay(admission.Edit))
}

// StretchInterval returns how far apart the steps of optional upkeep should be now, if they are interval apart on an idle host.
// The result grows with GetCPUWait, up to maxInterval (I10).
func (m *Manager) StretchInterval(interval, maxInterval time.Duration) time.Duration {
	stretched := float64(interval) * float64(m.GetCPUWait()) / float64(maxIdleLateness)
	return max(interval, min(time.Duration(stretched), maxInterval))
}

func (s *sweeper) scheduleSweep() {
	s.dueAt = s.manager.env.Clock.Now() + sweepInterval
	s.timer.Reset(sweepInterval)
}

func (s *sweeper) sweepLinks() {
	m := s.manager
	now, inputTime := m.env.Clock.Now(), m.tracker.GetInputTime()
	lateness := now - s.dueAt
	s.meanLateness += (min(lateness, maxLatenessSample) - s.meanLateness) / latenessSampleCount
	s.scheduleSweep()
	for _, p := range m.peers {
		// After a local pause, acknowledgements may still wait in the socket buffers.
		if lateness < sweepInterval {
			p.connections.closeExpired(inputTime)
		}
		p.prober.sendKeepalive(inputTime)
		for _, c := range p.connections.all {
			if c.state.stream.IsBehind() {
				// The acknowledgement shows whether the request or its answer was lost.
				c.schedulePing()
			}
		}
		p.bulk.sweepConnection()
		p.monitor.ExpireLoad()
	}
	m.updatePacketLoss()
	m.activeLinks.selectActiveLinks()
	m.tracker.WidenIsolationCheck()
	m.uplink.meter.rate.ageEstimates(m.env.Clock.Now())
}
