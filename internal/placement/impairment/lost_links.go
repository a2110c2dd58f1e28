package impairment

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	maxLostLinkCount = 4
	// lostLinkPeriod lets this node replace a silent connection after a partition of its whole site has healed.
	lostLinkPeriod = timeouts.ConnectionSilence + timeouts.MaxRedialDelay
)

// lostLinks finds out whether this node alone has lost links that its documents need, while it still has others.
type lostLinks struct {
	// peers are overdue here, although other sites have reached them.
	peers []*link.Peer
	// returnedPeers have each restarted the period once since the first of peers was added.
	returnedPeers []*link.Peer
	// Siblings have reached one of them without a pause from firstReachedAt to reachedAt. renewedAt is when that or a report last happened.
	firstReachedAt, reachedAt, renewedAt time.Duration
}

func (l *lostLinks) addPeer(peer *link.Peer, now time.Duration) {
	if l.renewedAt = now; len(l.peers) < maxLostLinkCount && !slices.Contains(l.peers, peer) {
		l.peers = append(l.peers, peer)
	}
}

// probePeers returns the nodes that the siblings should probe too.
func (l *lostLinks) probePeers() (nodes []*wire.Node) {
	for _, peer := range l.peers {
		peer.Probe()
		nodes = append(nodes, peer.Node())
	}
	return nodes
}

// recordReached takes a sibling's answer that it reaches one of the peers.
func (l *lostLinks) recordReached(now time.Duration) {
	if l.reachedAt == 0 || now-l.reachedAt > answerLifetime {
		l.firstReachedAt = now
	}
	l.reachedAt, l.renewedAt = now, now
}

// recordReturn restarts the period, because a suspected peer has returned. After a large partition the links return over
// many seconds, and in another order at each node of a site. A peer counts once, or one that flaps would hide the loss.
func (l *lostLinks) recordReturn(peer *link.Peer, now time.Duration) {
	if len(l.peers) > 0 && !slices.Contains(l.returnedPeers, peer) {
		l.returnedPeers, l.firstReachedAt = append(l.returnedPeers, peer), now
	}
}

// finishRound forgets the peers that have returned, and reports whether the loss of the others is confirmed.
func (l *lostLinks) finishRound(now time.Duration) (isConfirmed bool) {
	l.peers = slices.DeleteFunc(l.peers, func(peer *link.Peer) bool { return !peer.IsOverdue() })
	if len(l.peers) == 0 || now-l.renewedAt > windowDuration {
		*l = lostLinks{}
	}
	return now-l.reachedAt <= answerLifetime && l.reachedAt-l.firstReachedAt >= lostLinkPeriod
}

// probeForSibling reports whether this node reaches one of nodes, and probes them for the next check.
func probeForSibling(links *link.Manager, nodes []*wire.Node) (isReached bool) {
	for _, node := range nodes[:min(len(nodes), maxLostLinkCount)] {
		peer := links.GetPeer(node)
		peer.Probe()
		isReached = isReached || peer.IsConnected() && !peer.IsOverdue()
	}
	return isReached
}
