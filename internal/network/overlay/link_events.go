package overlay

import (
	"time"

	"github.com/bivane/fabric/internal/network/coordinate"
	"github.com/bivane/fabric/internal/network/link"
)

// HandleRTT records an RTT sample of a link, and returns its excess over the usual RTT if it is late, or 0. It ignores a
// late sample that an impairment explains, because an idle link would keep that RTT long after the impairment has ended.
func (o *Overlay) HandleRTT(peer *link.Peer, sample time.Duration) (excess time.Duration) {
	name := peer.Node().Site
	if name == o.local.name {
		return 0
	}
	filter := o.filters[name]
	if filter == nil {
		filter = &coordinate.Filter{}
		o.filters[name] = filter
	}
	previous, wasMeasured := filter.RTT()
	if wasMeasured && IsLate(sample, previous) {
		if excess = sample - previous; o.HasUplinkDelay(peer.Node()) {
			return 0
		}
	}
	filter.Add(o.env.Clock.Now(), sample)
	if current, _ := filter.RTT(); wasMeasured && (current-previous).Abs() <= previous/50 {
		return excess
	}
	if site := o.sites.byName[name]; site != nil {
		site.filter = filter
		o.observeSite(site)
		o.table.scheduleLazyRebuild()
		if !wasMeasured && site.isInTable {
			o.table.scheduleRebuild()
		}
	}
	return excess
}

// observeSite feeds the site's coordinate and measured RTT to the estimator.
func (o *Overlay) observeSite(site *Site) {
	if site.isMeasured() && site.announcedAt >= 0 {
		rtt, _ := site.filter.RTT()
		o.estimator.Observe(site.ringID, site.coordinate, rtt)
		site.observedAt = o.env.Clock.Now()
	}
}

// HandleRestart repeats the announcement to a peer that has lost its memory.
func (o *Overlay) HandleRestart(peer *link.Peer) {
	o.announcer.getPeerState(peer).sentDigest = 0
	o.table.scheduleRebuild()
}

// HandleHealthChange updates the table after a peer failed or returned.
func (o *Overlay) HandleHealthChange(peer *link.Peer) {
	site := o.sites.byName[peer.Node().Site]
	if site == nil {
		return
	}
	if node := site.FindNode(peer.Node().Name); node != nil {
		o.attachPeer(node, peer)
	}
	if peer.IsSuspected() && (peer.IsNeeded() || !o.IsJoined()) && site != o.local && !o.links.ShouldDeferDials() {
		o.upkeep.probeSite(site, peer)
	}
	o.table.scheduleRebuild()
}

// probeSite finds out whether more of a site than the suspected peer has failed. It probes the node
// that takes over the peer's range, and all nodes once two are suspected. Probing all at once would
// flood a site with handshakes whenever one of its nodes fails.
func (u *upkeep) probeSite(site *Site, suspected *link.Peer) {
	index, found := site.searchNode(suspected.Node().Name)
	if !found {
		return
	}
	var remaining []*Node
	for _, node := range site.nodes {
		if !node.isSuspected() {
			remaining = append(remaining, node)
		}
	}
	if len(remaining) > 0 && len(remaining) == len(site.nodes)-1 {
		remaining = []*Node{remaining[index%len(remaining)]}
	}
	for _, node := range remaining {
		u.overlay.getPeer(node).Probe()
	}
}
