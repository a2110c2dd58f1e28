package link

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// burstDuration is how far the sent bytes may be ahead of the uplink's rate, or make up for a late timer.
	burstDuration = 4 * time.Millisecond
	// After minIdleDuration, a message starts a new transfer.
	minIdleDuration = 200 * time.Millisecond
	// pacingHeadroom lets a socket catch up after it has waited for its congestion window.
	pacingHeadroom = 1.02
)

// uplink decides which large message leaves the node next, and when. It sends them at the rate that the
// path to other sites takes without a queue, so the small messages, which it does not delay, find none.
// Each socket is paced at that rate too, or one message would be a queue by itself.
type uplink struct {
	manager *Manager
	meter   uplinkMeter
	// ready holds each queue that may be able to send once. The peers of one class take turns.
	ready *admission.Queue[*SendQueue]
	timer *host.Timer
	// creditBytes is what may be sent at creditedAt. A message may overdraw it.
	creditBytes float64
	creditedAt  time.Duration
	// paced holds the bulk connections to other sites that may have bytes in transit.
	paced []*connection
	// excessBytes estimates what the sockets still hold from a time when the rate was far too high.
	excessBytes float64
}

func (u *uplink) initialize(m *Manager) {
	*u = uplink{manager: m, ready: admission.NewQueue[*SendQueue](initialWindowBytes), timer: m.env.Clock.NewTimer(u.sendMessages)}
	u.meter = uplinkMeter{uplink: u, rate: newUplinkRate(), timer: m.env.Clock.NewTimer(u.meter.runStep)}
	u.creditedAt = -burstDuration
}

func (u *uplink) isUsedBy(p *Peer) bool { return p.node.Site != u.manager.env.Self.Site }

func (u *uplink) addQueue(q *SendQueue) {
	if !u.isUsedBy(q.peer) {
		for q.canSend() {
			q.sendMessage()
		}
	} else if !q.isReady && q.canSend() {
		q.isReady = true
		u.ready.Push(q.class, q)
	}
}

func (u *uplink) updateCredit() {
	now, rate := u.manager.env.Clock.Now(), u.meter.rate.bytesPerSecond
	u.creditBytes, u.creditedAt = min(u.creditBytes+rate*(now-u.creditedAt).Seconds(), rate*burstDuration.Seconds()), now
}

// admitBurst reports whether sizeBytes may leave for p at once, without pacing.
func (u *uplink) admitBurst(p *Peer, sizeBytes int) bool {
	if !u.isUsedBy(p) {
		return true
	}
	if u.updateCredit(); u.creditBytes < float64(sizeBytes) {
		return false
	}
	u.creditBytes -= float64(sizeBytes)
	return true
}

func (u *uplink) sendMessages() {
	u.updateCredit()
	for class, found := u.ready.SelectClass(); found; class, found = u.ready.SelectClass() {
		if u.creditBytes < 0 {
			u.timer.Reset(time.Duration(-u.creditBytes/u.meter.rate.bytesPerSecond*float64(time.Second)) + host.NextTurnDelay)
			return
		}
		q := u.ready.Pop(class)
		if q.isReady = false; q.canSend() {
			u.paceConnection(q.peer.bulk.connection)
			sizeBytes := q.sendMessage()
			u.creditBytes -= float64(sizeBytes)
			u.addQueue(q)
			u.ready.Charge(class, int64(sizeBytes))
		}
	}
}

func (u *uplink) paceConnection(c *connection) {
	if !slices.Contains(u.paced, c) {
		if env := u.manager.env; c.isEstablished() && env.Clock.Now()-c.sent.progressAt > minIdleDuration {
			env.Network.TuneForBulk(c.id)
		}
		u.paced = append(u.paced, c)
		u.setPacingRate(c, u.meter.rate.bytesPerSecond)
		u.meter.scheduleStep()
	}
}

func (u *uplink) setPacingRate(c *connection, bytesPerSecond float64) {
	if rate := int(pacingHeadroom * bytesPerSecond); rate != c.bulk.pacingRate {
		c.bulk.pacingRate = rate
		u.manager.env.Network.SetPacingRate(c.id, rate)
	}
}

// applyRate gives each socket the whole rate, because they take turns. Those with excessBytes all send at
// once, and so must share it.
func (u *uplink) applyRate() {
	transitBytes := float64(u.countBytesInTransit())
	for _, c := range u.paced {
		rate := u.meter.rate.getPacingRate(u.manager.env.Clock.Now())
		if u.excessBytes > 0 {
			rate *= max(float64(c.getBacklogBytes())/(transitBytes+1), 0.25/float64(len(u.paced)))
		}
		u.setPacingRate(c, rate)
	}
	u.sendMessages()
}

// drainExcess accounts for what the sockets have sent in one uplinkProbeInterval.
func (u *uplink) drainExcess(transitBytes int) {
	if u.excessBytes <= 0 {
		return
	}
	sentBytes := u.meter.rate.getPacingRate(u.manager.env.Clock.Now()) * uplinkProbeInterval.Seconds()
	if u.excessBytes = min(u.excessBytes-sentBytes, float64(transitBytes)); u.excessBytes <= 0 {
		for _, p := range u.manager.peers {
			p.bulk.addQueues()
		}
	}
}

// countBytesInTransit also forgets the connections that have none.
func (u *uplink) countBytesInTransit() (sizeBytes int) {
	u.paced = slices.DeleteFunc(u.paced, func(c *connection) bool { return c.isClosed() || !c.hasUnacknowledgedMessages() })
	for _, c := range u.paced {
		sizeBytes += c.getBacklogBytes()
	}
	return sizeBytes
}
