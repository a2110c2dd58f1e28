package placement

import (
	"fmt"
	"math"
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
	// maxEntryHistoryCount bounds the history, which every location record carries, of an automatic move.
	maxEntryHistoryCount = 6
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
	if age > maxEntryHistoryAge {
		return
	}
	if history.Reason == wire.MoveReason_MOVE_REASON_OPERATOR {
		t.heldUntil = now + operatorHold - age
	}
	for _, known := range history.Entries {
		switch e := t.getEntry(known.Site); {
		case e == nil || e.requestCount > 0:
		case known.EditorCount == 0:
			e.requestCount, e.requestGap = minRequestCount, time.Duration(known.GapMilliseconds)*time.Millisecond
			e.requestedAt = now - age - time.Duration(known.SilenceMilliseconds)*time.Millisecond
		default:
			e.credit = activity{float64(known.Activity), t.typingTime}
			e.creditedCount = int(known.EditorCount)
			e.reconnectDeadline = now + reconnectPeriod
		}
	}
}

func (t *tracker) encodeHistory(target *overlay.Site, reason wire.MoveReason) []byte {
	p, previous := t.placer, readHistory(t.replica)
	wallTime := p.env.Clock.WallTime()
	next := &wire.PlacementHistory{
		Reason: reason, SourceSite: p.env.Self.Site, TargetSite: target.Name(),
		UnixSeconds: wallTime.Unix(), ReversalCount: float32(countReversals(previous, wallTime)),
		EntryDigest: computeEntryDigest(t.weighEntries()), Entries: t.describeEntries(target, reason),
	}
	// Closed sessions and commands are facts. The other reasons are predictions, which can be wrong.
	isPrediction := reason == wire.MoveReason_MOVE_REASON_SAVING || reason == wire.MoveReason_MOVE_REASON_EDITORS_LEFT && !t.hasSessions()
	if source := p.overlay.PeekSite(previous.SourceSite); isPrediction && source != nil &&
		p.overlay.EstimateRTT(source, target) < p.overlay.EstimateRTT(source, p.overlay.LocalSite()) {
		next.ReversalCount = min(next.ReversalCount+1, maxReversalCount)
		p.reversalCount++
	}
	return disk.Encode(next)
}

// describeEntries returns what the next owner must know of the entry sites. After an operator's move
// that is every editor, because one that it took for new would end the operatorHold.
func (t *tracker) describeEntries(target *overlay.Site, reason wire.MoveReason) (entries []*wire.EntryHistory) {
	isComplete := reason == wire.MoveReason_MOVE_REASON_OPERATOR
	for _, e := range t.entries {
		switch {
		case len(entries) == maxEntryHistoryCount && !isComplete:
		case e.editorCount > 0 && (e.site != target.Name() || isComplete):
			entries = append(entries, &wire.EntryHistory{
				Site: e.site, EditorCount: uint32(e.editorCount), Activity: float32(t.sumActivity(e, maxActivity)),
			})
		case e.editorCount == 0 && e.requestCount >= minRequestCount:
			silence := t.placer.env.Clock.Now() - e.requestedAt
			entries = append(entries, &wire.EntryHistory{
				Site: e.site, SilenceMilliseconds: uint32(silence.Milliseconds()), GapMilliseconds: uint32(e.requestGap.Milliseconds()),
			})
		}
	}
	return entries
}

// computeEntryDigest hashes the entry sites and whether each can host, so that the recovery of a site
// from which a document has spilled counts as a change of its editors.
func computeEntryDigest(entries []weightedSite) (digest uint32) {
	for _, entry := range entries {
		digest += uint32(entry.RingID())
		if !entry.CanHost() {
			digest += uint32(entry.RingID() >> 32)
		}
	}
	return digest
}

// DescribeReason says why an owned document is at this site.
func (p *Placer) DescribeReason(replica *replication.Replica) string {
	history := readHistory(replica)
	requiredSite, policyReason := p.findRequiredSite(replica.Key())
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
