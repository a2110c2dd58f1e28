package capacity

import (
	"time"

	"github.com/bivane/fabric/internal/host/admission"
)

const (
	acceptBatchSize = 16
	acceptBatchCost = 160 * time.Microsecond

	pongDelayStep  = 100 * time.Millisecond
	pongDelayCount = 3
	// After maxPingPause, a client may have forgotten the variation of its RTT.
	maxPingPause = time.Second
)

// GetAcceptPause returns how long a listener waits before it accepts connection number acceptedCount. The
// pauses grow with the node's delay, up to where it accepts 1,500 connections a second. The kernel's queue
// of 4,096 then still drains within a request's timeout.
func (g *Gate) GetAcceptPause(acceptedCount int) time.Duration {
	if acceptedCount%acceptBatchSize != 0 {
		return 0
	}
	return g.GetInterval(admission.Read, acceptBatchCost)
}

// PongPacer slows the pings of one client that ignores Busy, which would send ten a second. Such a client
// waits three times the recent variation of its RTT before a ping, and as long for the pong. So a series of
// pongs has rising delays, each within the timeout that its predecessor has caused.
type PongPacer struct {
	pingCount int
	// dueAt is the time of the last pong.
	dueAt time.Duration
}

// ChooseDelay returns the delay of the pong for a ping that has arrived now.
func (p *PongPacer) ChooseDelay(now time.Duration, isBusyAndAwaited bool) time.Duration {
	if now < p.dueAt {
		return 0 // A connection has at most one timer.
	}
	if p.pingCount++; !isBusyAndAwaited || now-p.dueAt > maxPingPause {
		p.pingCount = 0
	}
	delay := time.Duration(p.pingCount%pongDelayCount) * pongDelayStep
	p.dueAt = now + delay
	return delay
}
