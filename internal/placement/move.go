package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 10 * time.Second
	// spillFailureCount failed moves in a row send the document to the next best site.
	spillFailureCount = 3
	// After an outage, thousands of documents return at once, and busy nodes take minutes for that. A few of them have most of the edits.
	// So each unfinished move to a node beyond freeMoveCount raises the latency that the edits of a further document must have lost here.
	freeMoveCount       = 128
	savingPerQueuedMove = 2 * time.Millisecond
	backlogRetryDelay   = 4 * time.Second
)

// OfferOwnership prepares for the move that may follow when this site's editors subscribe at owner.
func (p *Placer) OfferOwnership(key string, owner *link.Peer) {
	if !p.followsEditors() || p.links.IsBusy() {
		return
	}
	if site := p.overlay.PeekSite(owner.Node().Site); site == nil || p.overlay.EstimateRTT(p.overlay.LocalSite(), site) > localRadius {
		p.migrator.SendOffer(key, owner, p.replicaCount-1)
	}
}

// CancelOtherMove abandons a slow move that delays an operator's move to siteName, unless that site cannot host it. It always
// calls done, with whether it has abandoned a move.
func (p *Placer) CancelOtherMove(replica *replication.Replica, siteName string, isFenced func() bool, done func(hasCancelled bool)) {
	canCancel := func() bool {
		return p.migrator.CanReplaceMove(replica, admission.Move) && p.migrator.HasOtherTarget(replica, siteName) && !isFenced()
	}
	if !canCancel() {
		done(false)
		return
	}
	p.overlay.ResolveSite(siteName, func(site *overlay.Site, err error) {
		if err != nil || !canHost(site, replica.Group()) || !canCancel() {
			done(false)
			return
		}
		if t := p.trackers[replica]; t != nil && siteName == p.env.Self.Site {
			// No move records the hold in the history, and the editors would restart the abandoned one.
			t.heldUntil = p.env.Clock.Now() + operatorHold
		}
		p.migrator.ReplaceMove(replica, admission.Move, func() { done(true) })
	})
}

// MoveToSite moves an owned document on an operator's command, unless isFenced returns true when the move would start.
func (p *Placer) MoveToSite(replica *replication.Replica, siteName string, isFenced func() bool, done func(error)) {
	p.overlay.ResolveSite(siteName, func(site *overlay.Site, err error) {
		switch {
		case !p.migrator.CanMove(replica) || isFenced():
			done(migration.ErrBusy)
		case err != nil:
			done(err)
		case !slices.ContainsFunc(site.Nodes(), p.GetConstraints(replica.Group()).HasLabel):
			done(fmt.Errorf("no node of site %q has the label %q, which is the document's residency", siteName, replica.Group().Residency))
		default:
			owner := p.findNewOwner(replica.Group(), site)
			if owner == nil {
				done(fmt.Errorf("every node of site %q is down, draining or full", siteName))
				return
			}
			p.migrator.Move(replica, p.buildOperatorPlan(replica, site, owner), func(err error) {
				if err != nil && p.migrator.HasRefusedSize(replica.Key(), owner.Node()) && p.FindHost(replica.Group(), site) != nil {
					p.MoveToSite(replica, siteName, isFenced, done)
				} else {
					done(err)
				}
			})
		}
	})
}

// findNewOwner returns the node of target that takes group, or else one that has refused its size, or nil.
func (p *Placer) findNewOwner(group location.Group, target *overlay.Site) *link.Peer {
	return cmp.Or(p.FindHost(group, target), p.findUsualHost(group, target))
}

func (p *Placer) buildOperatorPlan(replica *replication.Replica, target *overlay.Site, owner *link.Peer) migration.Plan {
	t := p.trackers[replica]
	if t == nil {
		t = &tracker{placer: p, replica: replica}
	}
	return t.buildPlan(target, owner, wire.MoveReason_MOVE_REASON_OPERATOR)
}

func (t *tracker) buildPlan(target *overlay.Site, owner *link.Peer, reason wire.MoveReason) migration.Plan {
	// Only repair changes the number of voters, because the nodes' own settings may differ.
	voterCount := max(location.MinVoterCount, location.CountVoters(t.replica.Configuration()))
	return migration.Plan{Voters: []*wire.Node{owner.Node()}, FollowerCount: voterCount - 1, History: t.encodeHistory(target, reason)}
}

// startMove moves the document to target, which saves each edit gain.
func (t *tracker) startMove(target *overlay.Site, reason wire.MoveReason, gain time.Duration) {
	p, owner := t.placer, t.placer.findNewOwner(t.replica.Group(), target)
	if owner == nil {
		t.scheduleReview(reviewInterval)
		return
	}
	plan := t.buildPlan(target, owner, reason)
	// The move's own reversal must not revive the expired writers that it is leaving.
	reversalCount := t.countReversals()
	plan.IsObsolete = func() bool {
		entries := t.weighEntriesAfter(reversalCount)
		return len(entries) == 0 || target.IsSpilling(location.Position(t.replica.Key())) ||
			p.scoreSite(entries, target) >= p.scoreSite(entries, p.overlay.LocalSite())
	}
	t.runPlan(plan, gain)
}

// runPlan starts the move, unless it undoes a failover or a repair, and documents that gain more are waiting.
func (t *tracker) runPlan(plan migration.Plan, gain time.Duration) {
	env, moveCounts, target := t.placer.env, t.placer.moveCounts, plan.Voters[0].Name
	// The queue of any other move is at its target, which spills when that is too long.
	isReturn := t.isFailover || target == env.Self.Name
	if isReturn && gain*time.Duration(t.editCount) < time.Duration(moveCounts[target]-freeMoveCount)*savingPerQueuedMove {
		t.notBefore = env.Clock.Now() + env.DrawBackoff(backlogRetryDelay, backlogRetryDelay, 0, 2)
		t.deferUntil(t.notBefore)
		return
	}
	moveCounts[target]++
	plan.Priority = &wire.Priority{
		SavingPerByte: gain.Seconds() * max(1, sumWeights(t.weighEntries())) / float64(1+t.replica.StateMachine().SizeBytes()),
	}
	t.isMoving = true
	t.placer.migrator.Move(t.replica, plan, func(err error) {
		t.isMoving = false
		if moveCounts[target]--; moveCounts[target] == 0 {
			delete(moveCounts, target)
		}
		switch {
		case err == nil:
			t.ownerSaving, t.replicaSaving, t.failureCount = 0, 0, 0
		case errors.Is(err, migration.ErrBusy) || errors.Is(err, migration.ErrAbandoned):
			t.failureCount++
		default:
			env.Logger.Debug("move failed", "key", t.replica.Key(), "site", plan.Voters[0].Site, "error", err)
			t.failureCount, t.failedSite = t.failureCount+1, plan.Voters[0].Site
		}
		t.notBefore = env.Clock.Now() + env.DrawBackoff(minRetryDelay, maxRetryDelay, t.failureCount, 2)
		t.deferUntil(t.notBefore)
	})
}

// takeExcludedSite returns the site that one review must not choose, if there is one.
func (t *tracker) takeExcludedSite() (site string) {
	if t.failureCount >= spillFailureCount {
		site = t.failedSite
	}
	if t.placer.env.Clock.Now() > t.notBefore+maxRetryDelay {
		t.failureCount, t.failedSite = 0, ""
	}
	return site
}
