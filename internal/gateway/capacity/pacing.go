package capacity

import (
	"time"

	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	acceptBatchSize = 16
	acceptBatchCost = 320 * time.Microsecond
	// maxAcceptPause leaves a node 50 new connections a second, however busy it is.
	maxAcceptPause = acceptBatchSize * 20 * time.Millisecond

	// readBatchInterval leaves half of a client's timeout for the answer to a ping that has waited meanwhile.
	readBatchInterval = timeouts.ClientSilence / 2
	// minBatchedRequests in that interval exceeds what a person types.
	minBatchedRequests = 3

	pongDelayStep  = 100 * time.Millisecond
	pongDelayCount = 3
	// After maxPingPause, a client may have forgotten the variation of its RTT.
	maxPingPause = time.Second
)

// GetAcceptPause returns how long a listener waits before it accepts connection number acceptedCount. A
// connection costs nothing in the kernel's queue, and nearly a whole handshake if it is accepted and refused,
// so the pause is as long as edits or sockets wait. It does not grow with a backlog of reads. Connections wait for that
// in AdmitHandshake, because those that overflow the kernel's queue return only after up to half a minute.
func (g *Gate) GetAcceptPause(acceptedCount int) time.Duration {
	if acceptedCount%acceptBatchSize != 0 {
		return 0
	}
	return min(acceptBatchCost+max(g.GetDelay(admission.Edit), g.getReaderWait(admission.Read)), maxAcceptPause)
}

// GetHTTPAcceptPause replaces GetAcceptPause while new connections carry HTTP requests. Each of those is due an
// answer within its timeout, whereas a WebSocket that waits mostly replaces one that still works.
func (g *Gate) GetHTTPAcceptPause(acceptedCount int) time.Duration {
	return min(g.GetAcceptPause(acceptedCount), g.GetInterval(admission.Control, acceptBatchCost))
}

// ReadPacer makes a busy node read the socket of a client that sends a lot in batches. System calls are most
// of the cost of a refusal, so refusing a flood one request at a time would take the CPU from admitted work.
type ReadPacer struct {
	// requestCount requests have arrived in the interval that lasts until intervalEnd.
	requestCount int
	intervalEnd  time.Duration
}

// ChoosePause returns how long a reader waits that has just emptied its socket of requestCount requests.
func (p *ReadPacer) ChoosePause(now time.Duration, requestCount int) time.Duration {
	if now >= p.intervalEnd {
		p.requestCount, p.intervalEnd = 0, now+readBatchInterval
	}
	if p.requestCount += requestCount; p.requestCount < minBatchedRequests {
		return 0
	}
	return p.intervalEnd - now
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
