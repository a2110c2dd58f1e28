package link

import (
	"errors"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	// assumedRTT exceeds the RTT of any terrestrial path. It applies until a link has a sample.
	assumedRTT = 450 * time.Millisecond
	// handshakeMargin allows for the CPU time of many simultaneous TLS handshakes.
	handshakeMargin = 100 * time.Millisecond
)

var errSilent = errors.New("no acknowledgement within the timeout")

// monitoredLink keeps the methods of reachability.Link out of the API of Peer. The detector runs
// only while the peer has a control connection.
type monitoredLink struct{ *Peer }

func (l monitoredLink) EstimateResponseTime() time.Duration {
	rtt := assumedRTT
	if _, isMeasured := l.RTT(); isMeasured {
		rtt = l.monitor.RTT.UpperBound()
	}
	rtt += 2 * l.manager.tracker.GetNetworkDelay()
	switch {
	case l.control.isEstablished():
		return rtt
	case l.control.phase == phaseOpen:
		return rtt + handshakeMargin
	default:
		return 2*rtt + handshakeMargin
	}
}

func (l monitoredLink) EstimateProbeTime() time.Duration {
	rtt, isMeasured := l.RTT()
	switch {
	case l.IsSuspected():
		return timeouts.MaxConnectionSilence
	case !isMeasured:
		return 3 * assumedRTT
	case !l.IsConnected():
		return 3*rtt + handshakeMargin
	default:
		return rtt
	}
}

func (l monitoredLink) FindAwaitedFrame() (time.Duration, bool) {
	for _, frame := range l.control.sent.unacknowledged {
		if frame.isAwaited {
			return frame.sentAt, true
		}
	}
	return 0, false
}

func (l monitoredLink) MayLosePackets() bool { return l.IsLossy() || l.manager.packetLoss.isHigh() }

func (l monitoredLink) SendProbe() { l.prober.sendProbe() }

func (l monitoredLink) CallForOutcome(request *wire.Message, timeout time.Duration, done func(error)) {
	l.Call(request, timeout, func(reply *wire.Message, err error) { done(wire.CheckOutcome(reply, err)) })
}

func (l monitoredLink) HandleSilence() {
	for _, c := range l.connections.all {
		if c != l.control && c.isEstablished() && !c.isBulk() && c.sent.progressAt > l.control.sent.progressAt {
			l.control.closeConnection(errSilent)
			return
		}
	}
	l.prober.markSuspected(errSilent)
}

func (l monitoredLink) HandleChange() {
	l.manager.local.deferCallback(func() { l.manager.handler.HandleHealthChange(l.Peer) })
}
