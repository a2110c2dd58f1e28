package link

import "time"

// A suspected peer that nothing waits for is redialled at a node-wide rate. Without that bound, an
// overloaded node suspects hundreds of peers, and redialling them all keeps it overloaded.
const (
	minRedialDelay = 25 * time.Millisecond
	maxRedialDelay = time.Second
	// demandPeriod is how long an unwatched peer is redialled promptly after a probe or a call.
	demandPeriod           = 3 * time.Second
	backgroundDialInterval = 200 * time.Millisecond
	// maxRepeatedDials bounds the prompt redials of unwatched peers.
	maxRepeatedDials = 8
)

func (p *Peer) isDemanded() bool {
	return p.watchCount > 0 || p.manager.env.Clock.Now() < p.demandedUntil
}

// demandRedial notes that something waits for the suspected peer.
func (p *Peer) demandRedial() {
	p.demandedUntil = p.manager.env.Clock.Now() + demandPeriod
	p.scheduleRedial()
}

// scheduleRedial dials a suspected peer after a jittered exponential backoff, if it is demanded.
func (p *Peer) scheduleRedial() {
	if p.control != nil || p.redialTimer.IsPending() || !p.isDemanded() {
		return
	}
	env := p.manager.env
	delay := env.DrawBackoff(minRedialDelay, maxRedialDelay, p.failedDialCount, 4)
	p.redialTimer = env.Clock.AfterFunc(max(0, p.dialledAt+delay-env.Clock.Now()), p.redialControl)
}

func (p *Peer) redialControl() {
	if m := p.manager; p.watchCount > 0 || m.dials.counts[dialRepeated] < maxRepeatedDials {
		p.ensureControl()
	} else if p.isDemanded() {
		p.redialTimer.Reset(backgroundDialInterval)
	}
}

// requestRedial makes the suspicion of a peer that somebody asks about end when the peer returns.
func (p *Peer) requestRedial() {
	m := p.manager
	if p.isDemanded() {
		p.scheduleRedial()
	} else if p.control == nil && !p.isRedialQueued {
		p.isRedialQueued = true
		m.redialQueue = append(m.redialQueue, p)
		m.redialTimer.RunWithin(backgroundDialInterval)
	}
}

func (m *Manager) redialNext() {
	m.redialTimer.Reset(backgroundDialInterval)
	next := m.redialQueue[0]
	if m.env.Clock.Now()-next.dialledAt < 2*maxRedialDelay {
		return
	}
	m.redialQueue = m.redialQueue[1:]
	if len(m.redialQueue) == 0 {
		m.redialTimer.Stop()
	}
	next.isRedialQueued = false
	if next.health.isSuspected {
		next.ensureControl()
	}
}
