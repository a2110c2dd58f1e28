package testbed

import (
	"time"

	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// These are the values of the first release's client libraries, which cannot be changed any more.
const (
	pingDelay        = 100 * time.Millisecond
	pongTimeout      = 200 * time.Millisecond
	queueingHalfLife = 2 * time.Second
)

// liveness is how a client of the first release detects a silent node: it pings while it awaits an
// answer, and lengthens its timeouts by three times the recent queueing delay. A nil liveness does nothing.
type liveness struct {
	*world.World
	socket *socket
	// onChange runs when isSilent has changed.
	onChange func()

	isSilent, isCheckScheduled        bool
	rtt, queueingDelay, queueingAt    time.Duration
	awaitedCount                      int
	awaitedSince, inputAt, lastPingAt time.Duration
}

func (l *liveness) addAwaited(delta int) {
	if l == nil {
		return
	}
	if l.awaitedCount += delta; l.awaitedCount == delta {
		l.awaitedSince = l.Now()
		l.scheduleCheck(pingDelay)
	}
}

func (l *liveness) noteInput() {
	if l == nil {
		return
	}
	if l.inputAt = l.Now(); l.isSilent {
		l.isSilent = false
		l.scheduleCheck(pingDelay)
		l.onChange()
	}
}

func (l *liveness) scheduleCheck(delay time.Duration) {
	if !l.isCheckScheduled {
		l.isCheckScheduled = true
		l.AfterFunc(delay, l.checkSilence)
	}
}

func (l *liveness) checkSilence() {
	l.isCheckScheduled = false
	isPinged, deadline := l.lastPingAt > l.inputAt, max(l.inputAt, l.awaitedSince)+max(pingDelay, 3*l.getQueueingDelay())
	if isPinged {
		deadline = l.lastPingAt + l.rtt + max(pongTimeout, 3*l.getQueueingDelay())
	}
	switch now := l.Now(); {
	case l.socket.isClosed || l.isSilent || !isPinged && l.awaitedCount == 0:
	case now < deadline:
		l.scheduleCheck(deadline - now)
	case isPinged:
		l.isSilent = true
		l.onChange()
	default:
		l.lastPingAt = now
		l.socket.sendPing(func() { l.handlePong(now) })
		l.scheduleCheck(l.rtt + pingDelay)
	}
}

func (l *liveness) handlePong(pingedAt time.Duration) {
	if sample := l.Now() - pingedAt; pingedAt == l.lastPingAt {
		l.queueingDelay, l.queueingAt = max(l.getQueueingDelay(), (sample-l.rtt).Abs()), l.Now()
		l.rtt = min(sample, l.rtt+(sample-l.rtt)/8)
	}
}

func (l *liveness) getQueueingDelay() time.Duration {
	return l.queueingDelay >> ((l.Now() - l.queueingAt) / queueingHalfLife)
}
