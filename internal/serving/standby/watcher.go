// Package standby checks the nodes for which clients keep standby connections at this one.
//
// A client that only listens would have to ping its node many times a second to notice a failure soon. This node
// learns of a silence from its own link, from the other voters or from any typist, and tells all the clients.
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
	// probeInterval is how long a failure goes unnoticed at most, if nobody waits for the node.
	probeInterval = 750 * time.Millisecond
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
	// reportedAt is when the other voters last got a report, or 0.
	reportedAt time.Duration
}

// Watcher probes the watched nodes, and warns their clients and followers when one falls silent.
type Watcher struct {
	// OnWarning, unless it is nil, passes a warning to the node's clients. It does not block.
	OnWarning func(site, node string, hasFailed bool)

	clock              *host.Clock
	links              *link.Manager
	overlay            *overlay.Overlay
	engine             *replication.Engine
	watched            []*watchedPeer
	nextClientReportAt time.Duration
	// probeTimer is pending while watched is not empty, and warningTimer while a silence is too short for a warning.
	probeTimer, warningTimer *host.Timer
}

// NewWatcher returns a Watcher that watches no node.
func NewWatcher(env *host.Environment, links *link.Manager, ring *overlay.Overlay, engine *replication.Engine) *Watcher {
	w := &Watcher{clock: env.Clock, links: links, overlay: ring, engine: engine}
	w.probeTimer, w.warningTimer = env.Clock.NewTimer(w.probePeers), env.Clock.NewTimer(w.updateLevels)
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
			w.probeTimer.RunWithin(probeInterval)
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

func (w *Watcher) probePeers() {
	for _, peer := range w.watched {
		// The link dials a suspected peer again by itself, and its keepalives suffice under load (I10).
		if !peer.IsSuspected() && !peer.IsUnderLoad() && peer.GetTimeSinceRoundTrip() >= probeInterval/2 {
			peer.Probe()
		}
		w.probeTimer.RunWithin(probeInterval)
	}
}

// HandleClientReport checks a watched node that has not answered a client for silence. The report counts toward
// the suspicion only for as long as that node has not answered this one either.
func (w *Watcher) HandleClientReport(site, node string, silence time.Duration) {
	index := w.findIndex(site, node)
	if index < 0 {
		return
	}
	peer := w.watched[index]
	if silence = min(silence, timeouts.ClientSilence); peer.GetTimeSinceRoundTrip() >= silence && !peer.IsUnderLoad() {
		peer.ConfirmSilence(silence + timeouts.ProbeDelay)
		// A report to the voters visits every loaded replica, and clients must not cause many.
		if now := w.clock.Now(); now >= w.nextClientReportAt && !w.wasJustReported(peer) {
			w.nextClientReportAt = now + timeouts.ProbeStep
			w.reportSilence(peer, silence)
		}
	}
}

// HandleHealthChange warns the clients of peer, if it is watched and that is due.
func (w *Watcher) HandleHealthChange(peer *link.Peer) {
	if index := w.findIndex(peer.Node().Site, peer.Node().Name); index >= 0 {
		w.updateLevel(w.watched[index])
	}
}

func (w *Watcher) updateLevels() {
	for _, peer := range w.watched {
		w.updateLevel(peer)
	}
}

func (w *Watcher) updateLevel(peer *watchedPeer) {
	previous := peer.level
	switch {
	case peer.IsSuspected():
		peer.level = warnedOfFailure
	case !peer.IsOverdue():
		peer.level = warnedOfNothing
	case peer.SilenceDuration() >= warningSilence || w.wasJustReported(peer):
		peer.level = warnedOfSilence
	default:
		w.warningTimer.RunWithin(warningSilence - peer.SilenceDuration())
	}
	if peer.level <= previous || w.links.IsIsolated() {
		return
	}
	if w.OnWarning != nil {
		w.OnWarning(peer.Node().Site, peer.Node().Name, peer.level == warnedOfFailure)
	}
	w.reportSilence(peer, peer.SilenceDuration())
}

func (w *Watcher) wasJustReported(peer *watchedPeer) bool {
	return peer.reportedAt != 0 && w.clock.Now() < peer.reportedAt+timeouts.MaxStall
}

// reportSilence lets the other voters of peer's documents check it meanwhile, so that the clients' first requests find
// them ready to vote. A detector discounts timeouts.ProbeDelay, which is its own wait before a probe, and silence has none.
func (w *Watcher) reportSilence(peer *watchedPeer, silence time.Duration) {
	if w.wasJustReported(peer) {
		return
	}
	peer.reportedAt = w.clock.Now()
	count := 0
	for _, replica := range w.engine.ListLoaded() {
		if record := replica.Record(); location.Owner(record).GetName() == peer.Node().Name {
			peer.ReportSilence(silence+timeouts.ProbeDelay, record)
			if count++; count == maxReportedReplicas {
				return
			}
		}
	}
}
