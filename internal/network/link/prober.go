package link

import (
	"time"

	"github.com/bivane/fabric/internal/host/timeouts"
)

// From minAwaitedFrameRTT, the receiver acknowledges awaited frames by a timer, which saves the
// round trip of a probe. On a shorter link the saving does not pay for the timer.
const minAwaitedFrameRTT = 25 * time.Millisecond

// On a host that is short of CPU, keepalives are up to maxKeepaliveStretch further apart. They are most of an idle node's load.
const (
	keepaliveStretchUnit = 250 * time.Millisecond
	maxKeepaliveStretch  = 2 * timeouts.Keepalive
)

// prober sends the probes and keepalives of a control connection, and runs the peer's detector while
// something waits for that connection.
type prober struct {
	peer *Peer
	// isKeepaliveResponder means that the other end sends this pair's keepalives.
	isKeepaliveResponder bool
	// Until urgentUntil, a request or a failover may depend on the peer. isLazy is set if the last notice arrived after that.
	urgentUntil time.Duration
	isLazy      bool
}

// markUrgent keeps the detection of the peer's failure within timeouts.Failover for duration.
func (r *prober) markUrgent(duration time.Duration) {
	p := r.peer
	r.urgentUntil = max(r.urgentUntil, p.manager.env.Clock.Now()+duration)
	if r.isLazy && p.monitor.Detector.IsRunning() {
		p.monitor.Detector.Probe()
	}
	r.isLazy = false
}

// awaitAfterNotice probes a busy peer rarely if only upkeep waits for it. A node that hundreds have just connected to would
// otherwise spend its CPU on answering their probes (I10).
func (r *prober) awaitAfterNotice(stall time.Duration) {
	p := r.peer
	if r.isLazy = p.manager.env.Clock.Now() >= r.urgentUntil; r.isLazy {
		p.monitor.Detector.AwaitLazily()
	} else {
		p.monitor.Detector.AwaitAfterNotice(stall)
	}
}

func (r *prober) markSuspected(cause error) {
	p := r.peer
	if p.IsSuspected() {
		return
	}
	m := p.manager
	m.statistics.SuspicionCount++
	wasSilent := p.IsOverdue()
	p.monitor.MarkSuspected(cause)
	p.calls.failAllCalls(ErrSuspected)
	if p.control != nil && p.control.setup.dialState == dialInWindow {
		m.dials.endDial(p.control, dialRepeated, false)
	}
	p.boot.retryHeldConnections()
	m.redials.addPeer(p)
	if wasSilent || p.IsNeeded() {
		m.tracker.StartIsolationCheck(p.monitor)
	}
}

func (r *prober) handleRoundTrip() {
	r.peer.monitor.RecordRoundTrip()
	r.restartDetector()
}

func (r *prober) restartDetector() {
	detector := r.peer.monitor.Detector
	detector.Stop()
	if r.isAwaited() && !r.peer.IsSuspected() {
		detector.Await()
	}
}

func (r *prober) isAwaited() bool {
	p := r.peer
	return p.control != nil && !p.control.isQueued() &&
		(len(p.calls.byID) > 0 || p.control.sent.hasAwaitedFrame())
}

// needsUpdate reports whether the peer is in a state that only a connection can end.
func (r *prober) needsUpdate() bool { return r.peer.IsOverdue() || !r.peer.IsAvailable() }

func (r *prober) awaitAcknowledgement() {
	p := r.peer
	if p.control != nil && !p.control.isQueued() && !p.IsSuspected() {
		p.control.sent.awaitedNumber = p.control.sent.getNextNumber()
		p.monitor.Detector.Await()
	}
}

func (r *prober) isDistant() bool {
	rtt, _ := r.peer.RTT()
	return rtt >= minAwaitedFrameRTT
}

func (r *prober) sendProbe() {
	p := r.peer
	// A busy peer may acknowledge each probe only after the next one, and the probes would never end.
	if c := p.control; !p.IsBusy() || !c.sent.hasAwaitedFrame() {
		c.sent.awaitedNumber = c.sent.getNextNumber()
	}
	p.control.schedulePing()
}

func (r *prober) getSilenceTimeout() time.Duration {
	return min(timeouts.ConnectionSilence+4*(r.peer.monitor.RTT.UpperBound()+r.peer.GetDelay()), timeouts.MaxConnectionSilence)
}

func (r *prober) sendKeepalive(now time.Duration) {
	p := r.peer
	c := p.control
	if c == nil || !c.isEstablished() {
		return
	}
	silence := keepaliveSilence
	if r.isKeepaliveResponder || p.watchCount == 0 {
		silence = responderSilence
	}
	networkDelay := p.manager.tracker.GetNetworkDelay()
	if networkDelay > 0 && c.sent.hasAwaitedFrame() {
		return
	}
	silence += 4*networkDelay + p.manager.StretchInterval(keepaliveStretchUnit, maxKeepaliveStretch) - keepaliveStretchUnit
	if p.IsSuspected() {
		r.sendProbe()
	} else if now-c.sent.progressAt >= silence && (p.watchCount > 0 || p.monitor.IsDiskStalled() || c.hasUnacknowledgedPayload()) {
		r.isKeepaliveResponder = false
		// No request waits, so the keepalive has a longer timeout than a probe.
		r.sendProbe()
		p.monitor.Detector.Await()
	}
}
