// Package standby checks the nodes for which clients keep standby connections at this one.
//
// A client that only listens would have to ping its node many times a second to notice a failure soon. One
// probe between two nodes does that for all their clients, and an active link needs none.
package standby

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// checkInterval is the most that a failure waits for the first probe, on a link without other traffic.
	checkInterval = 60 * time.Millisecond
	// warningSilence exceeds the time in which TCP repairs a lost probe between nearby sites.
	warningSilence = 100 * time.Millisecond
	// maxWatchedCount bounds the probes that clients, who need no token for a standby, can cause.
	maxWatchedCount = 32
	// maxReportedReplicas of a node's documents name nearly all of its followers.
	maxReportedReplicas = 256
)

// warningLevel is the last warning about one silence.
type warningLevel uint8

const (
	warnedOfNothing warningLevel = iota
	warnedOfSilence
	warnedOfFailure
)

type watchedPeer struct {
	*link.Peer
	level warningLevel
}

// Watcher probes the watched nodes, and warns their clients and followers when one falls silent.
type Watcher struct {
	// OnWarning, unless it is nil, passes a warning to the node's clients. It does not block.
	OnWarning func(site, node string, hasFailed bool)

	links   *link.Manager
	overlay *overlay.Overlay
	engine  *replication.Engine
	watched []*watchedPeer
	// timer is pending while watched is not empty.
	timer *host.Timer
}

// NewWatcher returns a Watcher that watches no node.
func NewWatcher(env *host.Environment, links *link.Manager, ring *overlay.Overlay, engine *replication.Engine) *Watcher {
	w := &Watcher{links: links, overlay: ring, engine: engine}
	w.timer = env.Clock.NewTimer(w.checkPeers)
	return w
}

func (w *Watcher) findIndex(site, node string) int {
	return slices.IndexFunc(w.watched, func(peer *watchedPeer) bool { return peer.Node().Name == node && peer.Node().Site == site })
}

// SetWatched starts or ends the checks of a node. It ignores an unknown node, and any beyond maxWatchedCount.
func (w *Watcher) SetWatched(site, node string, isWatched bool) {
	switch index := w.findIndex(site, node); {
	case index >= 0 && !isWatched:
		w.watched[index].Unwatch()
		w.watched = slices.Delete(w.watched, index, index+1)
	case index < 0 && isWatched && len(w.watched) < maxWatchedCount:
		if peer := w.findPeer(site, node); peer != nil {
			peer.Watch()
			w.watched = append(w.watched, &watchedPeer{Peer: peer})
			w.timer.RunWithin(checkInterval)
		}
	}
}

func (w *Watcher) findPeer(siteName, nodeName string) *link.Peer {
	if site := w.overlay.PeekSite(siteName); site != nil && site != w.overlay.LocalSite() {
		if node := site.FindNode(nodeName); node != nil {
			return w.links.GetPeer(node.Node)
		}
	}
	return nil
}

func (w *Watcher) checkPeers() {
	for _, peer := range w.watched {
		// The link dials a suspected peer again by itself, at a slower rate.
		if !peer.IsSuspected() && peer.GetTimeSinceRoundTrip() >= checkInterval/2 {
			peer.Probe()
		}
		w.updateLevel(peer)
		w.timer.RunWithin(checkInterval)
	}
}

// HandleHealthChange warns at once if peer is watched and has become suspected.
func (w *Watcher) HandleHealthChange(peer *link.Peer) {
	if index := w.findIndex(peer.Node().Site, peer.Node().Name); index >= 0 {
		w.updateLevel(w.watched[index])
	}
}

func (w *Watcher) updateLevel(peer *watchedPeer) {
	previous := peer.level
	switch {
	case peer.IsSuspected():
		peer.level = warnedOfFailure
	case !peer.IsOverdue():
		peer.level = warnedOfNothing
	case peer.SilenceDuration() >= warningSilence:
		peer.level = warnedOfSilence
	}
	if peer.level <= previous || w.links.IsIsolated() {
		return
	}
	if w.OnWarning != nil {
		w.OnWarning(peer.Node().Site, peer.Node().Name, peer.level == warnedOfFailure)
	}
	if previous == warnedOfNothing {
		w.reportSilence(peer.Peer)
	}
}

// reportSilence lets the other voters of peer's documents check it meanwhile, so that the clients' first requests find
// them ready to vote. They discount timeouts.ProbeDelay, which is the wait before a probe, and these probes have none.
func (w *Watcher) reportSilence(peer *link.Peer) {
	silence, count := peer.SilenceDuration()+timeouts.ProbeDelay, 0
	for _, replica := range w.engine.ListLoaded() {
		if record := replica.Record(); location.Owner(record).GetName() == peer.Node().Name {
			peer.ReportSilence(silence, record)
			if count++; count == maxReportedReplicas {
				return
			}
		}
	}
}
