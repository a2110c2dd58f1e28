package placement

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// Each reversal multiplies the saving that the next move needs by reversalBase.
	reversalBase     = 4
	reversalHalfLife = 2 * time.Hour
	maxReversalCount = 6
	// operatorHold is how long a document stays where an operator put it, unless a new editor opens it.
	operatorHold = time.Minute
	// maxEntryHistoryAge covers the transfer of the largest document.
	maxEntryHistoryAge = 2 * time.Minute
)

func readHistory(replica *replication.Replica) *wire.PlacementHistory {
	return disk.Decode[wire.PlacementHistory](replica.Configuration().PlacementHistory)
}

// computeAge returns the age of history. One from the future, written by a skewed clock, ages too.
func computeAge(history *wire.PlacementHistory, now time.Time) time.Duration {
	return now.Sub(time.Unix(history.UnixSeconds, 0)).Abs()
}

func countReversals(history *wire.PlacementHistory, now time.Time) float64 {
	return float64(history.ReversalCount) * math.Exp2(-float64(computeAge(history, now))/float64(reversalHalfLife))
}

// ReversalCount returns the number of moves that this node planned back toward a previous site.
func (p *Placer) ReversalCount() uint64 { return p.reversalCount }

// restoreHistory continues from what the previous owner knew.
func (t *tracker) restoreHistory() {
	clock, history := t.placer.env.Clock, readHistory(t.replica)
	now, age := clock.Now(), computeAge(history, clock.WallTime())
	if history.Reason == wire.MoveReason_MOVE_REASON_OPERATOR {
		t.heldUntil = now + operatorHold - age
	} else if t.notBefore > 0 {
		t.settledDigest = history.PeopleDigest
	}
	switch {
	case len(t.entries) > 0:
	case t.isFailover:
		// What the failed owner saw since is lost. The same people probably still work together.
		t.restoreEntries(history.Entries, now, now, true)
		t.regroupDeadline, t.outageDeadline = now+handoffPeriod, now+outagePeriod
	case age <= maxEntryHistoryAge:
		t.restoreEntries(history.Entries, now-age, now, false)
		t.outageDeadline = now - age + decodeMilliseconds(history.OutageMilliseconds)
	}
}

func (t *tracker) encodeHistory(target *overlay.Site, reason wire.MoveReason) []byte {
	p, previous := t.placer, readHistory(t.replica)
	wallTime := p.env.Clock.WallTime()
	entries := t.weighEntries()
	next := &wire.PlacementHistory{
		Reason: reason, SourceSite: p.env.Self.Site, TargetSite: target.Name(),
		UnixSeconds: wallTime.Unix(), ReversalCount: float32(countReversals(previous, wallTime)),
		EntryDigest: t.computeEntryDigest(entries), PeopleDigest: t.peopleDigest,
		OutageMilliseconds: encodeMilliseconds(t.outageDeadline - p.env.Clock.Now()),
	}
	// After an operator's move, a person whom the next owner took for new would end the operatorHold.
	isComplete := reason == wire.MoveReason_MOVE_REASON_OPERATOR
	isNeeded := func(e *entry) bool {
		return (e.hasSessions() || e.isCutOff) && e.site != target.Name() || e.requestCount >= minRequestCount
	}
	if isComplete || slices.ContainsFunc(t.entries, isNeeded) {
		next.Entries = t.describeEntries(p.env.Clock.Now(), isComplete)
	}
	// Closed sessions and commands are facts. The other reasons are predictions, which can be wrong.
	isPrediction := reason == wire.MoveReason_MOVE_REASON_SAVING ||
		reason == wire.MoveReason_MOVE_REASON_EDITORS_LEFT && (!t.hasSessions() || t.isSettled(entries))
	source, local := p.overlay.PeekSite(previous.SourceSite), p.overlay.LocalSite()
	isBackward := source != nil && p.overlay.EstimateRTT(source, target) < p.overlay.EstimateRTT(source, local)
	// A second move for the same editors corrects the first in any direction, as in a cycle of three sites.
	isCorrection := len(entries) > 1 && t.wasMovedFor(entries) && previous.PeopleDigest == t.peopleDigest && !local.HasImpairedNode()
	if isPrediction && (isBackward || isCorrection) {
		next.ReversalCount = min(next.ReversalCount+1, maxReversalCount)
		p.reversalCount++
	}
	return disk.Encode(next)
}

// computeEntryDigest hashes the entry sites and whether each can host, so that the recovery of a site
// from which a document has spilled counts as a change of its editors.
func (t *tracker) computeEntryDigest(entries []weightedSite) (digest uint32) {
	for _, entry := range entries {
		digest += uint32(entry.RingID())
		if !acceptsReplica(entry.Site, t.replica.Group()) || entry.isUnfit() {
			digest += uint32(entry.RingID() >> 32)
		}
	}
	return digest
}

// DescribeReason says why an owned document is at this site.
func (p *Placer) DescribeReason(replica *replication.Replica) string {
	history := readHistory(replica)
	requiredSite, policyReason := p.findRequiredSite(replica.Group())
	switch site := p.env.Self.Site; {
	case site == requiredSite:
		return policyReason
	case history.TargetSite == "" && replica.ID() == 1:
		return "created here"
	case history.SourceSite == site:
		return fmt.Sprintf("a move to %s is in progress, was abandoned, or was undone by a failover", history.TargetSite)
	case history.TargetSite != site:
		return "took over when the previous owner failed, stopped or was drained"
	case history.Reason == wire.MoveReason_MOVE_REASON_OPERATOR:
		return fmt.Sprintf("an operator moved it from %s", history.SourceSite)
	case history.Reason == wire.MoveReason_MOVE_REASON_EDITORS_LEFT:
		return fmt.Sprintf("followed its editors from %s", history.SourceSite)
	default:
		return fmt.Sprintf("its editors' combined latency is lower here than at %s", history.SourceSite)
	}
}
