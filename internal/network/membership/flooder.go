package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// minFloodInterval lets changes share frames.
	minFloodInterval = 50 * time.Millisecond
	// maxFloodInterval bounds how long a new connection to a gossip peer waits. Others then send nothing.
	maxFloodInterval = time.Second
	// Each link that takes part in a burst carries nearly all of it. So a burst goes to only burstPeerCount
	// peers, and the others get a digest when it has ended, or after maxBurstDuration.
	burstPeerCount   = 4
	maxBurstDuration = 5 * time.Second
	// Lazy entries go to lazyPeerCount fixed peers in each lazyInterval. Those links alone may not connect
	// the cluster, so each lazyRepairPeriod-th round also compares digests with the next other peer.
	lazyInterval     = time.Second
	lazyPeerCount    = 2
	lazyRepairPeriod = 5
)

// flooder spreads the cluster state to the nodes that receive no messages from this one.
type flooder struct {
	env     *host.Environment
	links   *link.Manager
	overlay *overlay.Overlay
	timer   *host.Timer
	// floodedAt is the time of the last flood, and floodedAllAt that of the last one to all gossip peers.
	floodedAt, floodedAllAt time.Duration
	lazyTimer               *host.Timer
	lazyRoundCount          int
}

func startFlooder(env *host.Environment, links *link.Manager, ring *overlay.Overlay) {
	f := &flooder{env: env, links: links, overlay: ring}
	f.timer = env.Clock.AfterFunc(maxFloodInterval, f.floodChanges)
	f.lazyTimer = env.Clock.AfterFunc(lazyInterval, f.spreadLazyEntries)
	links.SubscribeState(func([]*wire.ClusterEntry) { f.timer.RunWithin(max(0, f.floodedAt+minFloodInterval-env.Clock.Now())) })
}

func (f *flooder) floodChanges() {
	f.timer.Reset(maxFloodInterval)
	f.floodedAt = f.env.Clock.Now()
	peers := f.overlay.GossipPeers()
	if len(peers) > burstPeerCount && f.links.State().IsChangingFast() && f.floodedAt-f.floodedAllAt < maxBurstDuration {
		peers = f.sortPeers(peers)[:burstPeerCount]
	} else {
		f.floodedAllAt = f.floodedAt
	}
	for _, peer := range peers {
		peer.SendState()
	}
}

func (f *flooder) spreadLazyEntries() {
	f.lazyTimer.Reset(lazyInterval)
	f.lazyRoundCount++
	peers := f.sortPeers(slices.DeleteFunc(f.overlay.GossipPeers(), func(peer *link.Peer) bool { return !peer.IsConnected() }))
	for index, peer := range peers {
		if index < lazyPeerCount || index*lazyRepairPeriod == f.lazyRoundCount%(len(peers)*lazyRepairPeriod) {
			peer.SendLazyState()
		}
	}
}

// sortPeers gives each node its own stable, random order of peers.
func (f *flooder) sortPeers(peers []*link.Peer) []*link.Peer {
	rankPeer := func(peer *link.Peer) uint64 { return xxhash.Sum64String(peer.Node().Name) * f.env.BootID }
	slices.SortFunc(peers, func(a, b *link.Peer) int { return cmp.Compare(rankPeer(a), rankPeer(b)) })
	return peers
}
