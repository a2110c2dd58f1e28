package overlay

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// seedContactCount is the number of seeds that a node joins through, unless it is a seed. A
	// seed joins through all, so that seeds which start apart do not found separate rings.
	seedContactCount = 2
	minSeedBackoff   = 100 * time.Millisecond
	// maxSeedBackoff applies until the node is on a ring, and maxRoundInterval from then on.
	maxSeedBackoff = time.Second
	// seedWarningInterval is the time between warnings that no seed answers.
	seedWarningInterval = 10 * time.Second
)

type seedState struct {
	// pending holds the addresses that have not answered, and queue those of them that are not
	// being dialled.
	pending, queue []string
	peers          []*link.Peer
	warnedAt       time.Duration
}

func (o *Overlay) initializeSeeds() {
	addresses := slices.Compact(slices.Sorted(slices.Values(o.config.Seeds)))
	contactCount := seedContactCount
	if index := slices.Index(addresses, o.env.Self.Address); index >= 0 {
		addresses = slices.Delete(addresses, index, index+1)
		contactCount = len(addresses)
	}
	o.env.Random.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	o.seeds.pending, o.seeds.queue = addresses, slices.Clone(addresses)
	for range contactCount {
		o.env.Clock.AfterFunc(0, func() { o.contactNextSeed(minSeedBackoff) })
	}
}

// contactNextSeed tries the queued seeds in turn until one answers.
func (o *Overlay) contactNextSeed(backoff time.Duration) {
	if len(o.seeds.queue) == 0 {
		return
	}
	address := o.seeds.queue[0]
	o.seeds.queue = o.seeds.queue[1:]
	finish := func(peer *link.Peer, err error) {
		if err != nil {
			o.retrySeed(address, backoff, err)
			return
		}
		o.seeds.pending = slices.DeleteFunc(o.seeds.pending, func(other string) bool { return other == address })
		if peer.IsSelf() {
			// The address is an alias of this node, which is therefore a seed.
			for range len(o.seeds.queue) {
				o.contactNextSeed(minSeedBackoff)
			}
			return
		}
		o.seeds.peers = append(o.seeds.peers, peer)
	}
	o.links.DialSeed(address, func(peer *link.Peer, err error) {
		if err != nil || peer.IsSelf() {
			finish(peer, err)
			return
		}
		request := &wire.OverlayMessage{Query: o.buildQuery(queryRing)}
		o.exchangeWithPeer(peer, request, func(_ *wire.OverlayMessage, err error) { finish(peer, err) })
	})
}

func (o *Overlay) retrySeed(address string, backoff time.Duration, cause error) {
	o.seeds.queue = append(o.seeds.queue, address)
	limit := maxRoundInterval
	if !o.upkeep.isOnRing {
		limit = maxSeedBackoff
		if now := o.env.Clock.Now(); now-o.seeds.warnedAt >= seedWarningInterval {
			o.seeds.warnedAt = now
			o.env.Logger.Warn("cannot join the overlay through a seed", "seed", address, "error", cause)
		}
	}
	o.env.Clock.AfterFunc(o.addJitter(backoff), func() { o.contactNextSeed(min(backoff*3/2, limit)) })
}
