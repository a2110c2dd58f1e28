package link

import (
	"time"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/liveness"
)

// healthMonitor derives a peer's health from the round trips on its control connection.
type healthMonitor struct {
	peer                       *Peer
	env                        *host.Environment
	health                     health
	unavailableAt, suspectedAt time.Duration
	// isKeepaliveResponder means that the other end sends this pair's keepalives.
	isKeepaliveResponder bool
	detector             *liveness.Detector
	rtt                  liveness.RTTEstimator
}

func (h *healthMonitor) setHealth(next health) {
	if next == h.health {
		return
	}
	m := h.peer.manager
	if h.health.isAvailable() {
		h.unavailableAt = m.env.Clock.Now()
	}
	if next.isOverdue && !h.health.isOverdue {
		m.overdueCount++
	} else if h.health.isOverdue && !next.isOverdue {
		m.overdueCount--
	}
	if next.isDiskStalled && !h.health.isDiskStalled {
		h.peer.calls.failCalls(ErrDiskStalled, func(call *Call) bool { return call.needsDisk })
	}
	h.health = next
	m.deferCallback(func() { m.handler.HandleHealthChange(h.peer) })
}

func (h *healthMonitor) markSuspected(cause error) {
	p := h.peer
	if h.health.isSuspected {
		return
	}
	m := p.manager
	m.env.Logger.Info("peer is suspected", "peer", p.node.Name, "cause", cause)
	m.statistics.SuspicionCount++
	h.suspectedAt = m.env.Clock.Now()
	h.detector.Stop()
	h.setHealth(health{isSuspected: true, isDiskStalled: h.health.isDiskStalled})
	p.calls.failAllCalls(ErrSuspected)
	if p.control != nil && p.control.dialState == dialInWindow {
		m.endDial(p.control, dialRepeated, false)
	}
	p.boot.retryHeldConnections()
	m.redials.addPeer(p)
	m.startIsolationCheck(p)
}

// handleProgress records a completed round trip. Incoming frames alone are no such evidence: they
// also arrive through a one-way partition.
func (h *healthMonitor) handleProgress() {
	if h.health.isSuspected {
		h.env.Logger.Info("peer is reachable again", "peer", h.peer.node.Name)
	}
	h.setHealth(health{isDiskStalled: h.health.isDiskStalled})
	h.detector.RecordAnswer()
	h.restartDetector()
	h.peer.manager.endIsolationCheck(h.peer)
}

func (h *healthMonitor) restartDetector() {
	h.detector.Stop()
	if h.isAwaited() && !h.health.isSuspected {
		h.detector.Await()
	}
}

func (h *healthMonitor) isAwaited() bool {
	p := h.peer
	return p.control != nil && p.control.dialState != dialQueued &&
		(len(p.calls.byID) > 0 || p.control.awaitedNumber > p.control.acknowledgedNumber)
}

func (h *healthMonitor) awaitAcknowledgement() {
	p := h.peer
	if p.control != nil && p.control.dialState != dialQueued && !h.health.isSuspected {
		p.control.awaitedNumber = p.control.sentNumber + 1
		h.detector.Await()
	}
}

func (h *healthMonitor) isDistant() bool {
	rtt, _ := h.peer.RTT()
	return rtt >= minAwaitedFrameRTT
}

func (h *healthMonitor) sendProbe() {
	p := h.peer
	p.control.awaitedNumber = p.control.sentNumber + 1
	p.manager.schedulePing(p.control)
}

func (h *healthMonitor) getSilenceTimeout() time.Duration {
	return min(silenceTimeout+4*(h.rtt.UpperBound()+h.peer.manager.QueueingDelay()), maxSilenceTimeout)
}

func (h *healthMonitor) estimateProbeTime() time.Duration {
	rtt, isMeasured := h.peer.RTT()
	switch {
	case h.health.isSuspected:
		return helloTimeout
	case !isMeasured:
		return 3 * assumedRTT
	case !h.peer.IsConnected():
		return 3*rtt + handshakeMargin
	default:
		return rtt
	}
}

func (h *healthMonitor) sendKeepalive(now time.Duration) {
	p := h.peer
	c := p.control
	if c == nil || !c.isEstablished() {
		return
	}
	silence := keepaliveSilence
	if h.isKeepaliveResponder || p.watchCount == 0 {
		silence = responderSilence
	}
	queueingDelay := p.manager.QueueingDelay()
	if queueingDelay > 0 && c.awaitedNumber > c.acknowledgedNumber {
		return
	}
	silence += 4 * queueingDelay
	if h.health.isSuspected {
		h.sendProbe()
	} else if now-c.progressAt >= silence && (p.watchCount > 0 || h.health.isDiskStalled || c.hasUnacknowledgedMessages()) {
		h.isKeepaliveResponder = false
		// No request waits, so the keepalive has a longer timeout than a probe.
		h.sendProbe()
		h.detector.Await()
	}
}
