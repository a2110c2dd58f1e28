package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// partitionCheckInterval separates the checks of one peer. Without a connection to the peer, two in a
	// row must succeed, which lets this node's own redial finish if the peer has only just returned.
	partitionCheckInterval = 600 * time.Millisecond
	// partitionLifetime is how long a successful check counts.
	partitionLifetime = 2 * time.Second
)

// partitionCheck finds out whether other sites reach a peer that this node does not. That distinguishes
// a lost quorum, for which clients can only wait, from a partial partition, which they escape by using
// another site.
type partitionCheck struct {
	// timer is pending until the next check may start.
	timer *host.Timer
	// succeededAt is when the last successful check started, or 0.
	succeededAt    time.Duration
	confirmedUntil time.Duration
}

// checkPartition fails the requests if this site is isolated, or if other sites reach a quorum that
// this node does not.
func (t *route) checkPartition() {
	router := t.router
	if t.isClosed() || !t.failures.hasFailed() && t.target != nil && !t.target.IsSelf() && !t.target.IsOverdue() {
		return
	}
	overdue, neededCount := router.listOverdueVoters(t.record)
	if (t.failures.hasFailed() || neededCount > 0) && router.links.IsIsolated() {
		t.failAsIsolated("site %q reaches no other site")
		return
	}
	if neededCount <= 0 || location.IsShardKey(t.key) || router.links.QueueingDelay() > 0 {
		return
	}
	for _, peer := range overdue {
		if router.checkPeer(peer).confirmedUntil > router.env.Clock.Now() {
			neededCount--
		}
	}
	if neededCount <= 0 && slices.ContainsFunc(overdue, (*link.Peer).IsSuspected) {
		t.failAsIsolated("site %q cannot reach the document's replicas, but other sites can")
	}
}

func (t *route) failAsIsolated(format string) {
	t.failRequests(t.requests, wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, format, t.router.env.Self.Site))
}

// listOverdueVoters also returns how many of them a quorum needs.
func (r *Router) listOverdueVoters(record *wire.Record) (overdue []*link.Peer, neededCount int) {
	voterCount := 0
	for _, member := range record.GetConfiguration().GetMembers() {
		if location.IsVoter(member) {
			voterCount++
			if peer := r.links.GetPeer(member.Node); peer.IsOverdue() {
				overdue = append(overdue, peer)
			}
		}
	}
	return overdue, len(overdue) - (voterCount-1)/2
}

func (r *Router) isQuorumOverdue(replica *replication.Replica) bool {
	_, neededCount := r.listOverdueVoters(replica.Record())
	return neededCount > 0
}

// checkPeer asks witnesses to call peer, unless it has just done so.
func (r *Router) checkPeer(peer *link.Peer) *partitionCheck {
	check := r.partitionChecks[peer]
	if check == nil {
		check = &partitionCheck{timer: r.env.Clock.NewTimer(func() { r.HandleHealthChange(peer) })}
		r.partitionChecks[peer] = check
	}
	if check.timer.IsPending() {
		return check
	}
	check.timer.Reset(partitionCheckInterval)
	startedAt := r.env.Clock.Now()
	message := &wire.Message{Body: &wire.Message_ReachabilityCheck{
		ReachabilityCheck: &wire.ReachabilityCheck{Suspicion: newSuspicion(peer.Node(), peer.SilenceDuration())},
	}}
	for _, witness := range r.listWitnesses(peer) {
		witness.Call(message, lookupTimeout, func(reply *wire.Message, err error) {
			if wire.CheckOutcome(reply, err) != nil || check.succeededAt >= startedAt {
				return
			}
			// On an open connection, a live peer would have answered this node before the witness.
			if peer.IsConnected() || check.succeededAt != 0 {
				check.confirmedUntil = r.env.Clock.Now() + partitionLifetime
			}
			check.succeededAt = startedAt
			r.HandleHealthChange(peer)
		})
	}
	return check
}

// listWitnesses returns the 1st, 2nd, 4th, 8th... nearest of the connected peers at third sites. The
// partition may cover the whole region, and asking one after the other would cost a timeout for each.
func (r *Router) listWitnesses(silent *link.Peer) (witnesses []*link.Peer) {
	candidates := slices.DeleteFunc(slices.Clone(r.links.Peers()), func(peer *link.Peer) bool {
		site := peer.Node().Site
		return site == r.env.Self.Site || site == silent.Node().Site || !peer.IsConnected() || peer.IsOverdue()
	})
	slices.SortStableFunc(candidates, func(a, b *link.Peer) int { return cmp.Compare(r.estimateCall(a), r.estimateCall(b)) })
	for rank := 1; rank <= len(candidates); rank *= 2 {
		witnesses = append(witnesses, candidates[rank-1])
	}
	return witnesses
}

// HandleReachabilityCheck calls a node for from. The call has that node probe from in turn, so it is
// ready to vote when the clients of from arrive.
func (r *Router) HandleReachabilityCheck(from *link.Peer, message *wire.Message) {
	suspicion := message.GetReachabilityCheck().Suspicion
	reverse := newSuspicionMessage(&wire.Suspicion{Node: from.Node(), SilenceMs: suspicion.SilenceMs})
	r.links.GetPeer(suspicion.Node).Call(reverse, neighbourTimeout, func(_ *wire.Message, err error) {
		from.Reply(message, wire.NewOutcome(err))
	})
}
