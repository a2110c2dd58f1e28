package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// A client, its router and two voters must each find an owner silent before it is replaced. Reports
// let them do so at the same time, and not one after the other.
const (
	// suspicionSilence is the least that a client library or a link waits before it gives up on a node.
	suspicionSilence = 300 * time.Millisecond
	// maxReportedSilence exceeds what a detector can credit.
	maxReportedSilence = time.Second
	// reportInterval separates equal reports, which thousands of routes would otherwise send together.
	reportInterval = 50 * time.Millisecond
	// voterSearchCount nearest sites are asked for the record of a document whose owner site has failed.
	voterSearchCount = 3
	distantRTT       = 100 * time.Millisecond
	// dialMargin is how much longer than its estimate a dial may take before another voter is tried.
	dialMargin = 100 * time.Millisecond
)

// suspicionReports holds the reports that were sent in the current reportInterval.
type suspicionReports struct {
	sent      map[suspicionReport]bool
	expiresAt time.Duration
}

type suspicionReport struct{ silent, recipient *link.Peer }

// HandleHealthChange starts the checks of the routes that depend on an overdue peer.
func (r *Router) HandleHealthChange(peer *link.Peer) {
	if !peer.IsOverdue() {
		delete(r.partitionChecks, peer)
		return
	}
	r.local.routeBlockedAppends()
	for _, active := range r.listRoutesThrough(peer) {
		if active.target == peer {
			active.handleOverdueTarget()
		}
		active.checkPartition()
	}
}

// listRoutesThrough returns the routes that have peer as their target or as a member, in key order.
func (r *Router) listRoutesThrough(peer *link.Peer) (routes []*route) {
	isOnPeer := func(member *wire.Member) bool { return member.Node.Name == peer.Node().Name }
	for _, active := range r.routes {
		if active.target == peer || slices.ContainsFunc(active.record.GetConfiguration().GetMembers(), isOnPeer) {
			routes = append(routes, active)
		}
	}
	slices.SortFunc(routes, func(a, b *route) int { return cmp.Compare(a.key, b.key) })
	return routes
}

// HandleSuspicion probes the node that message names.
func (r *Router) HandleSuspicion(from *link.Peer, message *wire.Message) {
	suspicion := message.GetSuspicion()
	r.links.GetPeer(suspicion.Node).ConfirmSilence(time.Duration(suspicion.SilenceMs) * time.Millisecond)
	from.Reply(message, wire.NewOutcome(nil))
}

// probeSuspected has the links redial the suspected members of record promptly.
func (r *Router) probeSuspected(record *wire.Record) {
	for _, member := range record.GetConfiguration().GetMembers() {
		if peer := r.links.GetPeer(member.Node); peer.IsSuspected() {
			peer.Probe()
		}
	}
}

// handleOverdueTarget does not wait for the suspicion of a distant owner. The other voters will have
// checked it when the requests reach them, and relay these if it is alive.
func (t *route) handleOverdueTarget() {
	t.reportSilence(t.target, t.target.SilenceDuration())
	if rtt, _ := t.target.RTT(); rtt >= distantRTT && t.record != nil && !t.failures.hasFailed() && t.failures.avoided == nil && !t.router.links.IsCongested() {
		t.avoidTarget()
	}
}

func (t *route) avoidTarget() {
	t.failures.avoided = t.target
	t.enterWaiting(0)
}

// reportSilence asks the other voters to probe silent. Without a record, it first looks for them.
func (t *route) reportSilence(silent *link.Peer, silence time.Duration) {
	if t.record == nil {
		t.startLookup()
		return
	}
	reports := &t.router.reports
	if now := t.router.env.Clock.Now(); now >= reports.expiresAt {
		*reports = suspicionReports{map[suspicionReport]bool{}, now + reportInterval}
	}
	for _, member := range t.record.Configuration.Members {
		report := suspicionReport{silent, t.router.links.GetPeer(member.Node)}
		if location.IsVoter(member) && report.recipient != silent && !reports.sent[report] && !report.recipient.IsSuspected() {
			reports.sent[report] = true
			report.recipient.SendAwaited(newSuspicionMessage(newSuspicion(silent.Node(), silence)))
		}
	}
}

// reportOwner passes on what this node or a client has observed of the owner.
func (t *route) reportOwner() {
	if t.record == nil || t.record.Configuration.Deleted {
		return
	}
	node := location.FindExpectedOwner(t.record)
	if owner := t.router.links.GetPeer(node); node.Site == t.suspectedSite {
		owner.ConfirmSilence(suspicionSilence)
		t.reportSilence(owner, suspicionSilence)
	} else if owner != t.target {
		t.reportSilence(owner, owner.SilenceDuration())
	}
}

// suspectSite takes a client's report that site has stopped answering.
func (t *route) suspectSite(site string) {
	t.suspectedSite = site
	if t.target == nil || t.target.Node().Site != site {
		return
	}
	t.target.ConfirmSilence(suspicionSilence)
	if t.record == nil && t.lookup.outstandingCount == 0 {
		// The client has come to a site near the failed one, and the other voters are near that too.
		nearest := t.router.overlay.NearestSites()
		t.startLookup()
		t.askSites(nearest[:min(len(nearest), voterSearchCount)])
	}
}

// watchDial leaves a target whose dial takes too long. Without an RTT, the link needs over a second to fail.
func (t *route) watchDial() {
	router, target := t.router, t.target
	if target.IsConnected() || t.dialTimer.IsPending() {
		return
	}
	timeout := router.estimateCall(target) + dialMargin
	t.dialTimer = router.env.Clock.AfterFunc(timeout, func() {
		switch {
		case t.isClosed() || target.IsConnected():
		case t.record == nil || router.links.IsCongested():
			t.watchDial()
		default:
			t.reportSilence(target, timeout)
			t.avoidTarget()
		}
	})
}

// dialSuccessor connects to the voter that would replace the owner, so that a failover needs no dial.
func (t *route) dialSuccessor() {
	if t.record == nil || t.router.links.IsCongested() {
		return
	}
	if ranked := location.RankMembers(t.record); len(ranked) > 1 {
		if successor := t.router.links.GetPeer(ranked[1].Node); !successor.IsConnected() {
			successor.Probe()
		}
	}
}

func newSuspicion(node *wire.Node, silence time.Duration) *wire.Suspicion {
	return &wire.Suspicion{Node: node, SilenceMs: uint32(min(silence, maxReportedSilence).Milliseconds())}
}

func newSuspicionMessage(suspicion *wire.Suspicion) *wire.Message {
	return &wire.Message{Body: &wire.Message_Suspicion{Suspicion: suspicion}}
}
