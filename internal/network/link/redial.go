package link

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// A suspected peer that nothing waits for is redialled at a node-wide rate. Without that bound, an
// overloaded node suspects hundreds of peers, and redialling them all keeps it overloaded.
const (
	minRedialDelay = 25 * time.Millisecond
	// demandPeriod is how long an unwatched peer is redialled promptly after a probe or a call.
	demandPeriod           = 3 * time.Second
	backgroundDialInterval = 200 * time.Millisecond
	// A node that is not busy dials faster if it must, so that peers which stay down do not hide one that returns.
	minBackgroundRedialDelay = 2 * timeouts.MaxRedialDelay
	maxBackgroundRedialDelay = 5 * timeouts.MaxRedialDelay
	// maxRepeatedDials bounds the prompt redials of unwatched peers.
	maxRepeatedDials = 8
)

// redialQueue dials the suspected peers that nothing waits for, one at a time.
type redialQueue struct {
	manager *Manager
	// peers holds each suspected peer once, and some that have returned. The last one was dialled last.
	peers []*Peer
	timer *host.Timer
}

func (q *redialQueue) addPeer(p *Peer) {
	if !slices.Contains(q.peers, p) {
		q.peers = append(q.peers, p)
	}
	q.timer.RunWithin(backgroundDialInterval)
}

func (q *redialQueue) dialNext() {
	m := q.manager
	q.peers = slices.DeleteFunc(q.peers, func(p *Peer) bool { return !p.IsSuspected() })
	if len(q.peers) == 0 {
		return
	}
	interval := backgroundDialInterval
	if !m.ShouldDeferDials() {
		interval = min(interval, maxBackgroundRedialDelay/time.Duration(len(q.peers)))
	}
	q.timer.Reset(m.StretchInterval(interval, timeouts.MaxRedialDelay))
	index := slices.IndexFunc(q.peers, func(p *Peer) bool {
		return p.control == nil && m.env.Clock.Now()-p.dialler.dialledAt >= minBackgroundRedialDelay
	})
	if index < 0 {
		return
	}
	next := q.peers[index]
	q.peers = slices.Delete(q.peers, index, index+1)
	// A removed node is not dialled, and leaves the queue.
	if next.dialler.ensureControl() != nil {
		q.peers = append(q.peers, next)
	}
}
