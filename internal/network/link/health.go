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
	if p.IsSuspected() {
		p.dialler.demandRedial()
	} else if !p.IsSelf() && p.dialler.ensureControl() != nil && p.control.dialState != dialQueued {
		p.monitor.detector.Probe()
	}
}

// ConfirmSilence is Probe for a peer that has not answered someone else for silence. The part of that
// time in which it has not answered this node either counts toward the suspicion.
func (p *Peer) ConfirmSilence(silence time.Duration) {
	p.Probe()
	if p.monitor.detector.IsRunning() {
		p.monitor.detector.ExtendSilence(max(p.manager.env.Clock.Now()-silence, p.control.progressAt))
	}
}

// SilenceDuration returns how long an overdue peer has not answered, or 0 for any other.
func (p *Peer) SilenceDuration() time.Duration {
	if !p.IsOverdue() {
		return 0
	}
	return p.monitor.detector.SilenceDuration()
}

// IsOverdue reports that a probe is unanswered for about RTT + 50 ms. A suspected peer is overdue.
func (p *Peer) IsOverdue() bool { return p.IsSuspected() || p.monitor.health.isOverdue }

// IsSuspected reports that the peer stayed silent while awaited, or that a dial failed. A suspected
// peer is redialled until it returns.
func (p *Peer) IsSuspected() bool { return p.monitor.health.isSuspected }

// IsAvailable reports that the peer is not suspected and its disk is not stalled.
func (p *Peer) IsAvailable() bool { return !p.IsSuspected() && !p.monitor.health.isDiskStalled }

// DownDuration returns how long the peer has been unavailable, or 0 if it is available.
func (p *Peer) DownDuration() time.Duration {
	if p.IsAvailable() {
		return 0
	}
	return p.manager.env.Clock.Now() - p.monitor.unavailableAt
}
