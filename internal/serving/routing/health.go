package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/reachability"
)

// The reachability package decides who can be reached. This file is how routes act on its verdicts.

const (
	// voterSearchCount nearest sites are asked for the record of a document whose owner site has failed.
	voterSearchCount = 3
	// dialMargin is how much longer than its estimate a dial may take before another voter is tried.
	dialMargin = 100 * time.Millisecond
)

// HandleHealthChange reviews the routes that depend on peer.
func (r *Router) HandleHealthChange(peer *link.Peer) {
	if !peer.IsOverdue() {
		r.unblockRoutes(peer)
		return
	}
	r.local.routeBlockedRequests()
	for _, active := range r.listRoutesThrough(peer) {
		if active.target == peer {
			active.handleOverdueTarget()
		}
		active.checkQuorum()
	}
}

// registerBlockingVoters reports whether a quorum of record needs an overdue voter, and then remembers them all.
func (r *Router) registerBlockingVoters(record *wire.Record) bool {
	names, neededCount := r.links.ListOverdueVoters(record)
	if neededCount > 0 {
		for _, name := range names {
			r.blockingVoters[name] = true
		}
	}
	return neededCount > 0
}

func (r *Router) unblockRoutes(returned *link.Peer) {
	if !r.blockingVoters[returned.Node().Name] {
		return
	}
	delete(r.blockingVoters, returned.Node().Name)
	for _, active := range r.listRoutesThrough(returned) {
		if active.phase == routeBlocked && !r.registerBlockingVoters(active.record) {
			active.followRecord(active.record)
		}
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

// checkQuorum fails the requests if their clients would do better at another site.
func (t *route) checkQuorum() {
	router := t.router
	if t.isClosed() || !t.failures.hasFailed() && t.phase == routeSending && !t.target.IsSelf() && !t.target.IsOverdue() {
		return
	}
	state := router.links.CheckQuorum(t.record, t.failures.hasFailed())
	if state == reachability.QuorumReachable {
		return
	}
	router.registerBlockingVoters(t.record)
	if state == reachability.QuorumIsolated {
		t.failAsIsolated("site %q reaches no other site")
	} else if state == reachability.QuorumPartitioned && !location.IsShardKey(t.key) {
		router.handler.HandlePartition(t.record)
		t.failAsIsolated("site %q cannot reach the document's replicas, but other sites can")
	}
}

func (t *route) failAsIsolated(format string) {
	t.failRequests(t.requests, wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, format, t.router.env.Self.Site))
}

func (t *route) handleOverdueTarget() {
	t.reportSilence(t.target, t.target.SilenceDuration())
	if t.record != nil && !t.failures.hasFailed() && t.failures.avoided == nil && t.target.ShouldBypass() {
		t.avoidTarget()
	}
	t.scheduleResend()
}

func (t *route) avoidTarget() {
	t.failures.avoided = t.target
	t.enterWaiting(0)
}

// reportSilence asks the other voters to probe silent. Without a record, it first looks for them.
func (t *route) reportSilence(silent *link.Peer, silence time.Duration) {
	if t.record == nil {
		t.startLookup()
	} else {
		silent.ReportSilence(silence, t.record)
	}
}

// reportOwner passes on what this node or a client has observed of the owner.
func (t *route) reportOwner() {
	if t.record == nil || t.record.Configuration.Deleted {
		return
	}
	node := location.FindExpectedOwner(t.record)
	if node.Site == t.suspectedSite {
		owner := t.router.links.GetPeer(node)
		owner.ConfirmSilence(timeouts.ClientSilence)
		t.reportSilence(owner, timeouts.ClientSilence)
	} else if node.Name != t.target.Node().Name {
		if owner := t.router.links.GetPeer(node); owner.IsOverdue() || !owner.IsConnected() {
			t.reportSilence(owner, owner.SilenceDuration())
		}
	}
}

// suspectSite takes a client's report that site has stopped answering.
func (t *route) suspectSite(site string) {
	t.suspectedSite = site
	if t.phase != routeSending || t.target.Node().Site != site {
		return
	}
	t.target.ConfirmSilence(timeouts.ClientSilence)
	if t.record == nil && t.lookup.outstandingCount == 0 && !t.target.IsBusy() {
		// The client has come to a site near the failed one, and the other voters are near that too.
		nearest := t.router.overlay.NearestSites()
		t.startLookup()
		t.askSites(nearest[:min(len(nearest), voterSearchCount)])
	}
}

// watchDial leaves a target whose dial takes too long. Without an RTT, the link needs over a second to fail.
func (t *route) watchDial() {
	target := t.target
	if target.IsConnected() || t.dialTimer.IsPending() {
		return
	}
	timeout := t.router.estimateCall(target) + dialMargin
	t.dialTimer = t.router.env.Clock.AfterFunc(timeout, func() {
		if t.record != nil && target.IsDialSilent() {
			t.reportSilence(target, timeout)
			t.avoidTarget()
		} else {
			t.watchDial()
		}
	})
}

// DescribeDelay returns why the pending requests for key get no answer, or nil if that is unknown.
func (r *Router) DescribeDelay(key string) *wire.Error {
	active := r.routes[key]
	switch {
	case active == nil:
		return nil
	case active.failures.cause != nil:
		return active.failures.cause
	case active.record == nil && !location.IsShardKey(key):
		// The request to the home shard has started later, so it has not failed yet.
		return r.DescribeDelay(location.HomeShardKey(key))
	}
	if names, neededCount := r.links.ListOverdueVoters(active.record); neededCount > 0 {
		return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "no owner answered in time: a quorum needs %d of the nodes %q", neededCount, names)
	}
	return nil
}
