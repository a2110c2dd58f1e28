package overlay

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/coordinate"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// piggybackBytesPerSecond is the node's budget for repeated announcements and table entries.
	// Announcements of a change do not wait for it.
	piggybackBytesPerSecond = 200
	// reannounceInterval is the least time between unchanged announcements to one peer.
	reannounceInterval = 10 * time.Second
	// minAnnounceInterval is the least time between announcements of changed latencies to one peer.
	minAnnounceInterval = 250 * time.Millisecond
	// A coordinate or a replica RTT has changed when it differs this much from the announced one.
	coordinateThreshold = 3 * time.Millisecond
	replicaRTTThreshold = time.Millisecond
	reconcileInterval   = time.Second
)

// announcer tracks the changes of the local site that peers must hear of.
type announcer struct {
	overlay *Overlay
	env     *host.Environment
	peers   map[*link.Peer]*peerState
	// version rises when coordinate or replicaRTT is replaced.
	version    uint64
	coordinate coordinate.Coordinate
	replicaRTT time.Duration
	// budgetAvailableAt is the time from which piggybackBytesPerSecond allows the next piggyback.
	budgetAvailableAt time.Duration
}

// peerState records the announcements that this node and one peer have exchanged.
type peerState struct {
	sentDigest, receivedDigest uint32
	sentVersion                uint64
	sentAt                     time.Duration
	isReconciling              bool
}

func (a *announcer) getPeerState(peer *link.Peer) *peerState {
	state := a.peers[peer]
	if state == nil {
		state = &peerState{}
		a.peers[peer] = state
	}
	return state
}

// updateAnnouncement makes changed latencies due on every link, and pushes a changed node list to
// the watched peers.
func (a *announcer) updateAnnouncement() {
	o := a.overlay
	if o.local.coordinate.MeasureDisplacement(a.coordinate) > coordinateThreshold ||
		(o.local.replicaRTT-a.replicaRTT).Abs() > max(replicaRTTThreshold, o.local.replicaRTT/10) {
		a.version++
		a.coordinate, a.replicaRTT = o.local.coordinate, o.local.replicaRTT
	}
	for _, peer := range o.table.watched {
		if state := a.getPeerState(peer); state.sentDigest != o.local.digest && !peer.IsSuspected() {
			peer.Send(wrapMessage(&wire.OverlayMessage{Announcement: a.buildAnnouncement(state)}))
		}
	}
}

// buildAnnouncement returns the announcement for a peer and records it as sent.
func (a *announcer) buildAnnouncement(state *peerState) *wire.Announcement {
	o := a.overlay
	announcement := &wire.Announcement{
		Coordinate: o.local.coordinate.Encode(), ReplicaRttUs: encodeMicroseconds(o.local.replicaRTT), SiteDigest: o.local.digest,
	}
	if state.sentDigest != o.local.digest {
		announcement.NodeList = o.local.nodeList
	}
	state.sentDigest = o.local.digest
	state.sentVersion = a.version
	state.sentAt = a.env.Clock.Now()
	return announcement
}

// FillPiggyback returns the upkeep for the next frame to a peer, which is usually nil.
func (o *Overlay) FillPiggyback(to *link.Peer) *wire.Piggyback {
	state, now := o.announcer.getPeerState(to), o.env.Clock.Now()
	elapsed := now - state.sentAt
	if state.sentDigest != o.local.digest || state.sentVersion != o.announcer.version && elapsed >= minAnnounceInterval {
		return &wire.Piggyback{Announcement: o.announcer.buildAnnouncement(state)}
	}
	isRemote := to.Node().Site != o.local.name
	if elapsed < reannounceInterval || isRemote && now < o.announcer.budgetAvailableAt {
		return nil
	}
	piggyback := &wire.Piggyback{Announcement: o.announcer.buildAnnouncement(state)}
	if site := o.sites.ring[o.env.Random.IntN(len(o.sites.ring))]; site != o.local && site.IsLive() {
		piggyback.Sites = []*wire.SiteReport{o.sites.buildReport(site, nil)}
	}
	if isRemote {
		o.announcer.budgetAvailableAt = now + time.Duration(piggyback.SizeVT())*time.Second/piggybackBytesPerSecond
	}
	return piggyback
}

// HandlePiggyback merges the upkeep of a received frame.
func (o *Overlay) HandlePiggyback(from *link.Peer, piggyback *wire.Piggyback) {
	o.announcer.mergeAnnouncement(from, piggyback.GetAnnouncement())
	o.sites.mergeReports(piggyback.GetSites())
}

// mergeAnnouncement returns the sender's site, or nil if announcement is nil or the sender is lost.
func (a *announcer) mergeAnnouncement(from *link.Peer, announcement *wire.Announcement) *Site {
	o := a.overlay
	if announcement == nil {
		return nil
	}
	wasKnown := o.sites.byName[from.Node().Site] != nil
	site := o.sites.registerPeer(from)
	if site == nil {
		return nil
	}
	o.sites.mergeNodeList(site, announcement.NodeList)
	if site != o.local {
		o.sites.setLatencies(site, announcement.Coordinate, announcement.ReplicaRttUs, a.env.Clock.Now())
		o.observeSite(site)
	}
	state := a.getPeerState(from)
	state.receivedDigest = announcement.SiteDigest
	switch {
	case site.digest == announcement.SiteDigest || state.isReconciling:
	case wasKnown:
		a.reconcileNodes(from, state, site)
	default:
		// The site was evicted, and the next rebuild probably evicts it again.
		a.reconcileLater(from, state, site)
	}
	return site
}

// reconcileNodes swaps copies of the peer's node list with the peer until their digests agree.
func (a *announcer) reconcileNodes(peer *link.Peer, state *peerState, site *Site) {
	state.isReconciling = true
	request := &wire.OverlayMessage{Sites: []*wire.SiteReport{a.overlay.sites.buildReport(site, nil)}}
	a.overlay.exchanger.exchangeWithPeer(peer, request, func(_ *wire.OverlayMessage, err error) {
		state.isReconciling = false
		if err == nil {
			a.reconcileLater(peer, state, site)
		}
	})
}

// reconcileLater calls reconcileNodes after reconcileInterval, if site is still known and still differs.
func (a *announcer) reconcileLater(peer *link.Peer, state *peerState, site *Site) {
	state.isReconciling = true
	a.env.Clock.AfterFunc(reconcileInterval, func() {
		state.isReconciling = false
		if a.overlay.sites.byName[site.name] == site && site.digest != state.receivedDigest {
			a.reconcileNodes(peer, state, site)
		}
	})
}
