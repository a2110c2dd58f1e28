package link

import (
	"errors"
	"maps"
	"time"

	"github.com/bivane/fabric/internal/host"
)

const (
	// sweepInterval is the period of the one timer that serves all idle links.
	sweepInterval = time.Second
	// keepaliveSilence makes every second sweep send a keepalive. The end that answers them waits
	// for responderSilence, so a pair has one exchange and not two.
	keepaliveSilence = 1250 * time.Millisecond
	responderSilence = 2500 * time.Millisecond
	// idleTimeout is long because a new connection costs two RTTs.
	idleTimeout = 30 * time.Minute
	// standbyTimeout closes the connection that lost a simultaneous dial.
	standbyTimeout = 3 * time.Second
	// bulkTimeout ends a bulk connection that delivers nothing. A frame may take any time while parts of it arrive.
	bulkTimeout = 4 * host.ProgressInterval
)

var errIdle = errors.New("connection is idle")

func (m *Manager) scheduleSweep() {
	m.sweepDueAt = m.env.Clock.Now() + sweepInterval
	m.sweepTimer.Reset(sweepInterval)
}

func (m *Manager) sweepLinks() {
	now := m.env.Clock.Now()
	lateness := now - m.sweepDueAt
	m.lag.Observe(now, lateness)
	m.scheduleSweep()
	for _, p := range m.peers {
		// After a local pause, acknowledgements may still wait in the socket buffers.
		if lateness < sweepInterval {
			p.connections.closeExpired(now)
		}
		p.monitor.sendKeepalive(now)
		for _, c := range p.connections.all {
			if c.stream.IsBehind() {
				// The acknowledgement shows whether the request or its answer was lost.
				m.schedulePing(c)
			}
		}
		if c := p.bulk.connection; c != nil {
			maps.DeleteFunc(c.pinnedKeys, func(_ string, number uint64) bool { return number <= c.acknowledgedNumber })
			if c.isEstablished() && c.hasUnacknowledgedMessages() {
				m.schedulePing(c)
			}
		}
	}
	m.selectBusyLinks()
	m.widenIsolationCheck()
}
