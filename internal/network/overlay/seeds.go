package overlay

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// seedContactCount is the number of seeds that a node joins through, unless it is a seed. A
	// seed joins through all, so that seeds which start apart do not found separate rings.
	seedContactCount = 2
	// The interval of the dials grows to maxSeedBackoff until the node is on a ring. A dial that has taken
	// that long no longer keeps the next seed waiting.
	minSeedBackoff = 100 * time.Millisecond
	maxSeedBackoff = time.Second
	// On a ring the interval is minSeedInterval. For a node that is no seed it is at least seedIntervalPerLink
	// for each of its links, so that a large cluster does not overload its seeds, and a small part of one finds them soon.
	minSeedInterval     = 2 * time.Second
	seedIntervalPerLink = 250 * time.Millisecond
	// In one of seedRecheckRounds, a seed address that may lead to another node by now is dialled without a sign of a split.
	seedRecheckRounds = 16
	// seedWarningInterval is the time between warnings that no seed answers.
	seedWarningInterval = 10 * time.Second
)

// seedDialler contacts the seeds until each has answered, and again whenever the cluster may have
// parts that do not know each other's addresses. It never gives up.
type seedDialler struct {
	overlay *Overlay
	// seeds excludes this node's own address. The one that was dialled longest ago is first.
	seeds      []*seed
	isSeed     bool
	timer      *host.Timer
	roundCount int
	warnedAt   time.Duration
}

type seed struct {
	address string
	// peer last answered at address, and may be this node itself. It is nil before the first answer.
	peer       *link.Peer
	isDialling bool
	dialledAt  time.Duration
}

func newSeedDialler(o *Overlay) *seedDialler {
	d := &seedDialler{overlay: o}
	d.timer = o.env.Clock.NewTimer(d.runRound)
	for _, address := range slices.Compact(slices.Sorted(slices.Values(o.config.Seeds))) {
		if address == o.env.Self.Address {
			d.isSeed = true
		} else {
			d.seeds = append(d.seeds, &seed{address: address})
		}
	}
	o.env.Random.Shuffle(len(d.seeds), func(i, j int) { d.seeds[i], d.seeds[j] = d.seeds[j], d.seeds[i] })
	return d
}

// ListSeedAddresses returns the configured seeds other than this node's own address.
func (o *Overlay) ListSeedAddresses() (addresses []string) {
	for _, s := range o.seeds.seeds {
		addresses = append(addresses, s.address)
	}
	return addresses
}

// ContactSeeds starts to join through the seeds, unless the overlay already does.
func (o *Overlay) ContactSeeds() {
	if !o.seeds.timer.IsPending() {
		o.seeds.timer.Reset(0)
	}
}

// ResetSeeds discards the answers of the seeds, and joins through them again.
func (o *Overlay) ResetSeeds() {
	for _, s := range o.seeds.seeds {
		s.peer = nil
	}
	o.seeds.roundCount = 0
	o.seeds.timer.Reset(0)
}

// JoinDelay is the time within which a running node dials a seed again while it is not on a ring, and learns its neighbours.
const JoinDelay = 2 * maxSeedBackoff

// RedialSeeds asks every seed for the sites around this node, which merges the rings of the seeds with this one.
func (o *Overlay) RedialSeeds() {
	for range o.seeds.seeds {
		o.seeds.dialFirst(func(*seed) bool { return true })
	}
}

// listPeers returns the nodes that have answered, one for each seed.
func (d *seedDialler) listPeers() (peers []*link.Peer) {
	for _, s := range d.seeds {
		if s.peer != nil {
			peers = append(peers, s.peer)
		}
	}
	return peers
}

func (d *seedDialler) haveAllAnswered() bool {
	return !slices.ContainsFunc(d.seeds, func(s *seed) bool { return s.peer == nil })
}

func (d *seedDialler) runRound() {
	d.timer.Reset(d.drawInterval())
	d.roundCount++
	missingCount := seedContactCount
	if d.isSeed {
		missingCount = len(d.seeds)
	}
	for _, s := range d.seeds {
		if s.peer != nil || s.isDialling && d.overlay.env.Clock.Now()-s.dialledAt < maxSeedBackoff {
			missingCount--
		}
	}
	if d.overlay.upkeep.isOnRing() {
		// A seed that was down may return on another ring.
		missingCount = max(missingCount, 1)
	}
	for range missingCount {
		d.dialFirst(func(s *seed) bool { return s.peer == nil })
	}
	// A ring that knows of no unreachable site may still lack sites that joined through a node that has been removed since.
	if slices.ContainsFunc(d.seeds, d.mayLeadElsewhere) && (d.roundCount%seedRecheckRounds == 0 || d.mayBeSplit()) {
		d.dialFirst(d.mayLeadElsewhere)
	} else {
		d.dialFirst(func(s *seed) bool { return s.peer != nil && d.overlay.sites.isExcluded(s.peer.Node()) })
	}
}

func (d *seedDialler) drawInterval() time.Duration {
	switch o := d.overlay; {
	case !o.upkeep.isOnRing():
		return o.env.DrawBackoff(minSeedBackoff, maxSeedBackoff, d.roundCount, 4)
	case d.isSeed:
		return o.addJitter(minSeedInterval)
	default:
		return o.addJitter(max(minSeedInterval, time.Duration(o.links.Statistics().HealthyLinks)*seedIntervalPerLink))
	}
}

// mayLeadElsewhere reports whether another dial of a seed that has answered may reach another process.
// An address that its node does not advertise may be that of a load balancer.
func (d *seedDialler) mayLeadElsewhere(s *seed) bool {
	return s.peer != nil && (s.peer.Node().Address != s.address || s.peer.IsSuspected() || d.isSeed && !s.peer.IsConnected())
}

// mayBeSplit reports whether nodes may be running that this one has no address for.
func (d *seedDialler) mayBeSplit() bool {
	o := d.overlay
	return o.links.ClusterID() == 0 || len(o.sites.ring) == 1 || slices.ContainsFunc(directions[:], func(step direction) bool {
		_, unreachable := o.sites.ring.listAdjacent(o.local.ringID, step, neighbourCount)
		return len(unreachable) > 0
	})
}

func (d *seedDialler) dialFirst(accept func(*seed) bool) {
	index := slices.IndexFunc(d.seeds, func(s *seed) bool { return !s.isDialling && accept(s) })
	if index < 0 {
		return
	}
	o, s := d.overlay, d.seeds[index]
	d.seeds = append(slices.Delete(d.seeds, index, index+1), s)
	s.isDialling, s.dialledAt = true, o.env.Clock.Now()
	o.links.DialSeed(s.address, func(peer *link.Peer, err error) {
		if err != nil || peer.IsSelf() {
			d.finishDial(s, peer, err)
			return
		}
		request := &wire.OverlayMessage{Query: o.exchanger.buildQuery(queryRing)}
		o.exchanger.exchangeWithPeer(peer, request, func(_ *wire.OverlayMessage, err error) { d.finishDial(s, peer, err) })
	})
}

func (d *seedDialler) finishDial(s *seed, peer *link.Peer, err error) {
	o := d.overlay
	s.isDialling = false
	if err == nil {
		s.peer, d.isSeed = peer, d.isSeed || peer.IsSelf()
	} else if now := o.env.Clock.Now(); !o.upkeep.isOnRing() && now-d.warnedAt >= seedWarningInterval {
		d.warnedAt = now
		o.env.Logger.Warn("cannot join the overlay through a seed", "seed", s.address, "error", err)
	}
}
