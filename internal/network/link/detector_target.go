package link

import "time"

// detectorTarget keeps the methods of liveness.Target out of the API of Peer. The detector runs
// only while the peer has a control connection.
type detectorTarget struct{ *Peer }

func (t detectorTarget) EstimateResponseTime() time.Duration {
	rtt := assumedRTT
	if _, isMeasured := t.RTT(); isMeasured {
		rtt = t.monitor.rtt.UpperBound()
	}
	rtt += 2 * t.manager.QueueingDelay()
	switch {
	case t.control.isEstablished():
		return rtt
	case t.control.phase == phaseOpen:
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

func (t detectorTarget) SendProbe() { t.monitor.sendProbe() }

func (t detectorTarget) HandleOverdue() {
	t.monitor.setHealth(health{isOverdue: true, isDiskStalled: t.monitor.health.isDiskStalled})
	t.manager.startIsolationCheck(t.Peer)
}

func (t detectorTarget) HandleSilence() {
	for _, c := range t.connections.all {
		if c != t.control && c.isEstablished() && !c.isBulk() && c.progressAt > t.control.progressAt {
			t.manager.closeConnection(t.control, errSilent)
			return
		}
	}
	t.monitor.markSuspected(errSilent)
}
