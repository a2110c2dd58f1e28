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
			p.closeExpiredConnection(now)
		}
		p.sendKeepalive(now)
		for _, c := range p.connections {
			if c.stream.IsBehind() {
				// The acknowledgement shows whether the request or its answer was lost.
				m.schedulePing(c)
			}
		}
		if c := p.bulk; c != nil {
			maps.DeleteFunc(c.pinnedKeys, func(_ string, number uint64) bool { return number <= c.acknowledgedNumber })
			if c.isEstablished && c.hasUnacknowledgedMessages() {
				m.schedulePing(c)
			}
		}
	}
	m.selectBusyLinks()
	m.widenIsolationCheck()
}

func (p *Peer) sendKeepalive(now time.Duration) {
	c := p.control
	if c == nil || !c.isEstablished {
		return
	}
	silence := keepaliveSilence
	if p.isKeepaliveResponder || p.watchCount == 0 {
		silence = responderSilence
	}
	queueingDelay := p.manager.QueueingDelay()
	if queueingDelay > 0 && c.awaitedNumber > c.acknowledgedNumber {
		return
	}
	silence += 4 * queueingDelay
	if p.health.isSuspected {
		p.sendProbe()
	} else if now-c.progressAt >= silence && (p.watchCount > 0 || p.health.isDiskStalled || c.hasUnacknowledgedMessages()) {
		p.isKeepaliveResponder = false
		// No request waits, so the keepalive has a longer timeout than a probe.
		p.sendProbe()
		p.detector.Await()
	}
}

func (p *Peer) closeExpiredConnection(now time.Duration) {
	for _, c := range p.connections {
		if err := p.checkExpiry(c, now); err != nil {
			p.manager.closeConnection(c, err)
			return
		}
	}
}

func (p *Peer) checkExpiry(c *connection, now time.Duration) error {
	switch {
	case !c.isEstablished:
	case c == p.control && p.health.isSuspected:
		// On a slow link the suspicion itself has taken seconds, which count toward the limit.
		if elapsed := now - p.suspectedAt; elapsed > p.getSilenceTimeout() ||
			elapsed > silenceTimeout && p.detector.SilenceDuration() > maxSilenceTimeout {
			return errSilent
		}
	case c.isBulk && c.hasUnacknowledgedMessages():
		if len(c.unacknowledged) > 0 && now-max(c.unacknowledged[0].sentAt, c.progressAt) > bulkTimeout+p.rtt.UpperBound() {
			return errSilent
		}
	case !c.isBulk && c != p.control:
		if now-c.progressAt > standbyTimeout {
			return errIdle
		}
	case now-max(c.progressAt, c.receivedAt) > idleTimeout && !p.isAwaited() && !c.hasUnacknowledgedMessages():
		return errIdle
	}
	return nil
}
