package placement

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
)

// outage is the last period in which a peer was unavailable. endedAt is 0 while it lasts.
type outage struct{ startedAt, endedAt time.Duration }

// HandleHealthChange records the start or the end of an outage of peer.
func (p *Placer) HandleHealthChange(peer *link.Peer) {
	now := p.env.Clock.Now()
	last, isKnown := p.outages[peer]
	switch isDown := isKnown && last.endedAt == 0; {
	case !peer.IsAvailable() && !isDown:
		p.outages[peer] = outage{startedAt: now}
	case peer.IsAvailable() && isDown:
		p.outages[peer] = outage{last.startedAt, now}
	}
}

// isCatchingUp reports whether node has just returned from an outage that was long enough for repairs. It then has the
// writes that have waited for it, and a removal for each replaced replica, so the moves that undo those repairs wait.
func (p *Placer) isCatchingUp(node *wire.Node) bool {
	last := p.outages[p.links.GetPeer(node)]
	return last.endedAt-last.startedAt >= timeouts.OpenRepair && p.env.Clock.Now() < last.endedAt+timeouts.Recovery
}
