package link

import (
	"errors"
	"time"
)

const (
	// assumedRTT exceeds the RTT of any terrestrial path. It applies until a link has a sample.
	assumedRTT = 450 * time.Millisecond
	// From minAwaitedFrameRTT, the receiver acknowledges awaited frames by a timer, which saves the
	// round trip of a probe. On a shorter link the saving does not pay for the timer.
	minAwaitedFrameRTT = 25 * time.Millisecond
	// With more than maxOverdueCount overdue peers, the cause is not one lost packet.
	maxOverdueCount = 3
	// handshakeMargin allows for the CPU time of many simultaneous TLS handshakes.
	handshakeMargin = 100 * time.Millisecond
)

var errSilent = errors.New("no acknowledgement within the timeout")

type health struct {
	isOverdue, isSuspected, isDiskStalled bool
}

func (h health) isAvailable() bool { return !h.isSuspected && !h.isDiskStalled }

// Probe checks the peer now, and dials if necessary. It is cheap to repeat.
func (p *Peer) Probe() {
	if p.health.isSuspected {
		p.demandRedial()
	} else if !p.IsSelf() && p.ensureControl() != nil && p.control.dialState != dialQueued {
		p.detector.Probe()
	}
}

// ConfirmSilence is Probe for a peer that has not answered someone else for silence. The part of that
// time in which it has not answered this node either counts toward the suspicion.
func (p *Peer) ConfirmSilence(silence time.Duration) {
	p.Probe()
	if p.detector.IsRunning() {
		p.detector.ExtendSilence(max(p.manager.env.Clock.Now()-silence, p.control.progressAt))
	}
}

// SilenceDuration returns how long an overdue peer has not answered, or 0 for any other.
func (p *Peer) SilenceDuration() time.Duration {
	if !p.IsOverdue() {
		return 0
	}
	return p.detector.SilenceDuration()
}

// IsOverdue reports that a probe is unanswered for about RTT + 50 ms. A suspected peer is overdue.
func (p *Peer) IsOverdue() bool { return p.IsSuspected() || p.health.isOverdue }

// IsSuspected reports that the peer stayed silent while awaited, or that a dial failed. A suspected
// peer is redialled until it returns.
func (p *Peer) IsSuspected() bool { return p.health.isSuspected }

// IsAvailable reports that the peer is not suspected and its disk is not stalled.
func (p *Peer) IsAvailable() bool { return !p.IsSuspected() && !p.health.isDiskStalled }

// DownDuration returns how long the peer has been unavailable, or 0 if it is available.
func (p *Peer) DownDuration() time.Duration {
	if p.IsAvailable() {
		return 0
	}
	return p.manager.env.Clock.Now() - p.unavailableAt
}

func (p *Peer) setHealth(next health) {
	if next == p.health {
		return
	}
	m := p.manager
	if p.health.isAvailable() {
		p.unavailableAt = m.env.Clock.Now()
	}
	if next.isOverdue && !p.health.isOverdue {
		m.overdueCount++
	} else if p.health.isOverdue && !next.isOverdue {
		m.overdueCount--
	}
	if next.isDiskStalled && !p.health.isDiskStalled {
		p.failCalls(ErrDiskStalled, func(call *Call) bool { return call.needsDisk })
	}
	p.health = next
	m.deferCallback(func() { m.handler.HandleHealthChange(p) })
}

func (p *Peer) markSuspected(cause error) {
	if p.health.isSuspected {
		return
	}
	m := p.manager
	m.env.Logger.Info("peer is suspected", "peer", p.node.Name, "cause", cause)
	m.statistics.SuspicionCount++
	p.suspectedAt = m.env.Clock.Now()
	p.detector.Stop()
	p.setHealth(health{isSuspected: true, isDiskStalled: p.health.isDiskStalled})
	p.failAllCalls(ErrSuspected)
	if p.control != nil && p.control.dialState == dialInWindow {
		m.endDial(p.control, dialRepeated, false)
	}
	p.releaseChallengers()
	m.redials.addPeer(p)
	m.startIsolationCheck(p)
}

// handleProgress records a completed round trip. Incoming frames alone are no such evidence: they
// also arrive through a one-way partition.
func (p *Peer) handleProgress() {
	if p.health.isSuspected {
		p.manager.env.Logger.Info("peer is reachable again", "peer", p.node.Name)
	}
	p.setHealth(health{isDiskStalled: p.health.isDiskStalled})
	p.detector.RecordAnswer()
	p.restartDetector()
	p.manager.endIsolationCheck(p)
}

func (p *Peer) restartDetector() {
	p.detector.Stop()
	if p.isAwaited() && !p.health.isSuspected {
		p.detector.Await()
	}
}

func (p *Peer) isAwaited() bool {
	return p.control != nil && p.control.dialState != dialQueued &&
		(len(p.calls) > 0 || p.control.awaitedNumber > p.control.acknowledgedNumber)
}

func (p *Peer) awaitAcknowledgement() {
	if p.control != nil && p.control.dialState != dialQueued && !p.health.isSuspected {
		p.control.awaitedNumber = p.control.sentNumber + 1
		p.detector.Await()
	}
}

func (p *Peer) isDistant() bool {
	rtt, _ := p.RTT()
	return rtt >= minAwaitedFrameRTT
}

func (p *Peer) sendProbe() {
	p.control.awaitedNumber = p.control.sentNumber + 1
	p.manager.schedulePing(p.control)
}

// detectorTarget keeps the methods of liveness.Target out of the API of Peer. The detector runs
// only while the peer has a control connection.
type detectorTarget struct{ *Peer }

func (t detectorTarget) EstimateResponseTime() time.Duration {
	rtt := assumedRTT
	if _, isMeasured := t.RTT(); isMeasured {
		rtt = t.rtt.UpperBound()
	}
	rtt += 2 * t.manager.QueueingDelay()
	switch {
	case t.control.isEstablished:
		return rtt
	case t.control.isOpen:
		return rtt + handshakeMargin
	default:
		return 2*rtt + handshakeMargin
	}
}

func (t detectorTarget) FindAwaitedFrame() (time.Duration, bool) {
	for _, frame := range t.control.unacknowledged {
		if frame.isAwaited {
			return frame.sentAt, true
		}
	}
	return 0, false
}

// IsCongested also covers the onset, when no late answer has arrived yet.
func (t detectorTarget) IsCongested() bool {
	return t.manager.overdueCount > maxOverdueCount || t.manager.QueueingDelay() > 0
}

func (t detectorTarget) SendProbe() { t.sendProbe() }

func (t detectorTarget) HandleOverdue() {
	t.setHealth(health{isOverdue: true, isDiskStalled: t.health.isDiskStalled})
	t.manager.startIsolationCheck(t.Peer)
}

func (t detectorTarget) HandleSilence() {
	for _, c := range t.connections {
		if c != t.control && c.isEstablished && !c.isBulk && c.progressAt > t.control.progressAt {
			t.manager.closeConnection(t.control, errSilent)
			return
		}
	}
	t.markSuspected(errSilent)
}
