package link

import (
	"errors"
	"time"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	// sweepInterval is the period of the one timer that serves all idle links.
	sweepInterval = time.Second
	// keepaliveSilence makes every second sweep send a keepalive. The end that answers them waits
	// for responderSilence, so a pair has one exchange and not two.
	keepaliveSilence = timeouts.Keepalive - sweepInterval*3/4
	responderSilence = timeouts.Keepalive + sweepInterval/2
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
}

func (s *sweeper) scheduleSweep() {
	s.dueAt = s.manager.env.Clock.Now() + sweepInterval
	s.timer.Reset(sweepInterval)
}

func (s *sweeper) sweepLinks() {
	m := s.manager
	now, inputTime := m.env.Clock.Now(), m.tracker.GetInputTime()
	lateness := now - s.dueAt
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
	m.uplink.meter.rate.ageEstimates()
}
