package generator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/checker"
)

const repairPollInterval = 500 * time.Millisecond

// faultState holds the faults that hit a replica of one document.
type faultState struct {
	impacts   []impact
	isProbing bool
	// failovers holds those that the faults have forced. Subscribers read it without the document's mutex.
	failovers atomic.Pointer[[]*failover]
}

// failover is the effect on a document's clients of one fault at its owner.
type failover struct {
	fault *trackedFault
	// longestWaits holds the longest latency of each kind that overlaps the fault, or 0 without an edit.
	longestWaits [result.WaitKindCount]atomic.Int64
}

// impact is the effect of one fault on one document.
type impact struct {
	fault                     *trackedFault
	wasOwnerHit, isQuorumLost bool
	isRecovered               bool
	// isIndirect is set if the document is probed although the fault is not known to have hit a replica.
	isIndirect bool
}

func (d *document) handleFaultStart(fault *trackedFault) {
	g, state := d.generator, &d.faultState
	owner, hasOwner := g.world.SiteIndexes[d.location.owner]
	// The owner's site may be known before the replicas of a recent move are.
	wasOwnerHit := hasOwner && fault.Scope != scenario.ScopeNode && g.faults.siteFaultCounts[owner].Load() > 0 && fault.HitsSite(owner)
	var hitReplicas []replica
	for _, replica := range d.location.replicas {
		if fault.targets[replica.Node] {
			hitReplicas, wasOwnerHit = append(hitReplicas, replica), wasOwnerHit || replica.Site == owner
		}
	}
	// A document may have followed its users to the target without any response showing it yet.
	mayHaveArrived := d.location.isRefreshing && slices.ContainsFunc(g.world.ListReplicaSites(d.getUserSite()), fault.HitsSite)
	if !wasOwnerHit && len(hitReplicas) == 0 && !mayHaveArrived && !d.isBeingCreatedAt(fault) {
		return
	}
	state.impacts = append(state.impacts, impact{fault: fault, wasOwnerHit: wasOwnerHit})
	if wasOwnerHit {
		state.failovers.Store(new(append(slices.Clone(state.listFailovers()), &failover{fault: fault})))
	}
	if len(hitReplicas) > 0 && !state.hasQuorum(d.location.replicas) {
		for index := range state.impacts {
			impact := &state.impacts[index]
			impact.isQuorumLost = impact.isQuorumLost || impact.fault.getHealedAt() == workload.Never
		}
	}
	if len(hitReplicas) > 0 && (fault.Kind == scenario.Destroy || fault.Kind == scenario.Wipe) {
		replicaCount, site := len(d.location.replicas), d.getUserSite()
		g.repairs.startTask(func(ctx context.Context) {
			repairTime := workload.Never
			if d.waitUntilRepaired(ctx, site, hitReplicas, replicaCount) {
				repairTime = g.getTime() - fault.Start
			}
			g.recorder.updateMeasurements(func(m *result.Measurements) { m.Faults[fault.index].Repair.Record(result.ToMilliseconds(repairTime)) })
		})
	}
}

// isBeingCreatedAt reports whether a user at or beside the target of fault has opened the document, and no query has listed its replicas yet.
func (d *document) isBeingCreatedAt(fault *trackedFault) bool {
	return len(d.location.replicas) == 0 && slices.ContainsFunc(d.members, func(m *member) bool {
		return (m.isOpening || d.location.isRefreshing && m.hasSession()) && slices.ContainsFunc(d.generator.world.ListReplicaSites(m.plan.Site), fault.HitsSite)
	})
}

// hasQuorum reports whether a majority of replicas run and are on one side of every full partition.
func (s *faultState) hasQuorum(replicas []replica) bool {
	canCommunicate := func(a, b replica) bool {
		return !slices.ContainsFunc(s.impacts, func(i impact) bool {
			isAHit, isBHit := i.fault.targets[a.Node], i.fault.targets[b.Node]
			isSeparated := i.fault.Kind == scenario.Isolate && !i.fault.IsPartial && isAHit != isBHit
			return i.fault.isInForce() && (isSeparated || i.fault.StopsReplicas() && (isAHit || isBHit))
		})
	}
	return slices.ContainsFunc(replicas, func(candidate replica) bool {
		voteCount := 0
		for _, voter := range replicas {
			if canCommunicate(candidate, voter) {
				voteCount++
			}
		}
		return 2*voteCount > len(replicas)
	})
}

// waitUntilRepaired polls until the document has replicaCount replicas and none of lostReplicas.
func (d *document) waitUntilRepaired(ctx context.Context, site int, lostReplicas []replica, replicaCount int) bool {
	g := d.generator
	isLost := func(r replica) bool { return slices.Contains(lostReplicas, r) }
	for sleepFor(ctx, repairPollInterval) {
		g.faults.repairSlots <- struct{}{}
		answer, err := d.queryLocation(ctx, site)
		<-g.faults.repairSlots
		if err == nil && len(answer.Replicas) >= replicaCount && !slices.ContainsFunc(g.convertReplicas(answer), isLost) {
			return true
		}
	}
	return false
}

func (s *faultState) listFailovers() []*failover {
	if failovers := s.failovers.Load(); failovers != nil {
		return *failovers
	}
	return nil
}

// observeWait notes an ack or a delivery that took from start to end, which is workload.Never without an ack. It
// does not need the document's mutex.
func (s *faultState) observeWait(kind result.WaitKind, start, end time.Duration) {
	wait := workload.Never
	if end != workload.Never {
		wait = end - start
	}
	for _, f := range s.listFailovers() {
		if end < f.fault.Start || start >= max(f.fault.End, f.fault.getHealedAt()) {
			continue
		}
		longest := &f.longestWaits[kind]
		for previous := longest.Load(); previous < int64(wait) && !longest.CompareAndSwap(previous, int64(wait)); {
			previous = longest.Load()
		}
	}
}

// wasOwnerHitSince reports whether a fault may have caused a change of owner after the given time.
func (s *faultState) wasOwnerHitSince(since time.Duration) bool {
	return slices.ContainsFunc(s.impacts, func(i impact) bool {
		return i.wasOwnerHit && since < max(i.fault.End, i.fault.getHealedAt())
	})
}

// getLastHeal returns when the last fault that hit the document healed, or workload.Never.
func (s *faultState) getLastHeal() time.Duration {
	lastHeal := workload.BeforeWarmup
	for _, impact := range s.impacts {
		lastHeal = max(lastHeal, impact.fault.getHealedAt())
	}
	return lastHeal
}

func (s *faultState) wasHitBy(fault *trackedFault) bool {
	return slices.ContainsFunc(s.impacts, func(i impact) bool { return i.fault == fault })
}

// listFaultsDuring returns the indexes of the faults that overlap, with the recovery from them, the interval from start to end, and that
// have hit the member's site or a replica of its document. hasOverlap is also set by a fault that has hit neither.
func (m *member) listFaultsDuring(start, end time.Duration) (indexes []int, hasOverlap bool) {
	d := m.document
	for _, fault := range d.generator.faults.faults {
		if end < fault.Start || start > fault.End+checker.MaxRecoveryTime {
			continue
		}
		isDirect := func(i impact) bool { return i.fault == fault && !i.isIndirect }
		if fault.isSiteHit[m.plan.Site] || slices.ContainsFunc(d.faultState.impacts, isDirect) {
			indexes = append(indexes, fault.index)
		}
		hasOverlap = true
	}
	return indexes, hasOverlap
}

// isUnaffected reports whether the interval from start to end overlaps only faults that listFaultsDuring omits, and at least one.
func (m *member) isUnaffected(start, end time.Duration) bool {
	indexes, hasOverlap := m.listFaultsDuring(start, end)
	return hasOverlap && len(indexes) == 0
}

func (d *document) handleFaultHeal(fault *trackedFault) {
	state := &d.faultState
	if state.wasHitBy(fault) && !d.isDeleted && !state.isProbing && state.getLastHeal() != workload.Never {
		state.isProbing = true
		site, lastHeal := d.getUserSite(), state.getLastHeal()
		d.generator.requests.startTask(func(ctx context.Context) { d.probeRecovery(ctx, site, lastHeal) })
	}
}

// probeRecovery writes until a probe that was sent after the last heal is acknowledged.
func (d *document) probeRecovery(ctx context.Context, userSite int, lastHeal time.Duration) {
	g := d.generator
	g.faults.probeSlots <- struct{}{}
	defer func() { <-g.faults.probeSlots }()
	if g.job.Scenario.ProbeTenant == scenario.DocumentTenant {
		g.faults.probeTenants.Store(d.plan.ID, nil)
		defer g.faults.probeTenants.Delete(d.plan.ID)
	}
	for isProbing := true; isProbing; {
		site, sentAt := g.faults.findHealthySite(userSite), g.getTime()
		ack, err := d.writeMarker(ctx, "probe", site)
		if err != nil {
			d.reportFailure(fmt.Sprintf("the probe write at %s after the heal at %.3f s", g.world.Sites[site].Name, lastHeal.Seconds()),
				err)
		}
		d.withLock(func() {
			probedHeal := lastHeal
			lastHeal = d.faultState.getLastHeal()
			isComplete := lastHeal == probedHeal || err != nil
			if isComplete {
				d.recordRecovery(lastHeal, result.Recovery{
					Document: d.plan.ID, IsWritable: err == nil, SentAfterMs: result.ToMilliseconds(sentAt - lastHeal),
					Route:    result.Route{EntrySite: cmp.Or(ack.EntrySite, g.world.Sites[site].Name), Owner: cmp.Or(ack.Owner, d.location.owner)},
					StoredAt: ack.StoredAt, ForwardCount: ack.ForwardCount, RedirectCount: ack.RedirectCount, WasRetried: ack.Resent,
				})
			}
			isProbing = !isComplete && lastHeal != workload.Never
			d.faultState.isProbing = isProbing
		})
	}
}

func (d *document) recordRecovery(lastHeal time.Duration, probe result.Recovery) {
	recoveryTime, elapsed := workload.Never, d.generator.getTime()-lastHeal
	probe.HealedAtSeconds, probe.RecoveryMs = lastHeal.Seconds(), result.ToMilliseconds(elapsed)
	if probe.IsWritable {
		recoveryTime = elapsed
		d.history.RecordRecovery(recoveryTime)
		d.refreshLocationLater()
	}
	d.generator.recorder.updateMeasurements(func(m *result.Measurements) {
		for index := range d.faultState.impacts {
			if impact := &d.faultState.impacts[index]; !impact.isRecovered {
				impact.isRecovered = true
				m.Faults[impact.fault.index].Recovery.Record(result.ToMilliseconds(recoveryTime))
				probe.Faults = append(probe.Faults, impact.fault.index)
			}
			if impact := d.faultState.impacts[index]; impact.fault.getHealedAt() == lastHeal {
				probe.Fault = impact.fault.index
			}
		}
		m.Recoveries.RecordProbe(probe)
	})
}

func (s *faultState) recordImpacts(m *result.Measurements) {
	for _, impact := range s.impacts {
		if impact.isQuorumLost {
			m.Faults[impact.fault.index].QuorumLostDocuments++
		}
	}
	for _, f := range s.listFailovers() {
		if !slices.ContainsFunc(s.impacts, func(i impact) bool { return i.fault == f.fault && i.isQuorumLost }) {
			var waits [result.WaitKindCount]time.Duration
			for kind := range waits {
				waits[kind] = time.Duration(f.longestWaits[kind].Load())
			}
			m.Faults[f.fault.index].RecordFailover(waits)
		}
	}
	if slices.ContainsFunc(s.impacts, func(i impact) bool { return i.isQuorumLost }) {
		m.QuorumLostDocuments++
	}
}
