package operations

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

const (
	rateWindow = 5 * time.Second
	// The most recent owner changes that a node or a site, and the whole cluster, report.
	maxSiteMoves    = 8
	maxClusterMoves = 50
)

// rateMeter counts events in fixed windows, without a timer.
type rateMeter struct {
	windowIndex          int64
	count, previousCount int
}

func (r *rateMeter) addEvents(now time.Duration, count int) {
	if index := int64(now / rateWindow); index == r.windowIndex+1 {
		*r = rateMeter{windowIndex: index, previousCount: r.count}
	} else if index != r.windowIndex {
		*r = rateMeter{windowIndex: index}
	}
	r.count += count
}

// computeRate returns the events a second in the last complete window.
func (r *rateMeter) computeRate(now time.Duration) float32 {
	r.addEvents(now, 0)
	return float32(float64(r.previousCount) / rateWindow.Seconds())
}

// minuteCounter counts the events of the last minute, to the second, without a timer.
type minuteCounter [time.Minute / time.Second]struct {
	second time.Duration
	count  int
}

func (c *minuteCounter) addEvent(now time.Duration) {
	bucket := &c[now%time.Minute/time.Second]
	if second := now.Truncate(time.Second); bucket.second != second {
		bucket.second, bucket.count = second, 0
	}
	bucket.count++
}

func (c *minuteCounter) countEvents(now time.Duration) (count int) {
	for _, bucket := range c {
		if now-bucket.second < time.Minute {
			count += bucket.count
		}
	}
	return count
}

type ownerChange struct {
	documentID, fromSite, cause string
	time                        time.Duration
}

// activity is the recent work of a node.
type activity struct {
	edits rateMeter
	moves minuteCounter
	// ownerChanges is oldest first.
	ownerChanges []ownerChange
}

// RecordEdits counts edits that reached this node as their owner.
func (m *Manager) RecordEdits(count int) { m.activity.edits.addEvents(m.Env.Clock.Now(), count) }

// RecordOwnerChange records that this node took a document over from another site.
func (m *Manager) RecordOwnerChange(documentID, fromSite string, isFailover bool) {
	change := ownerChange{documentID, fromSite, "failover", m.Env.Clock.Now()}
	if !isFailover {
		change.cause = "move"
		m.activity.moves.addEvent(change.time)
	}
	changes := append(m.activity.ownerChanges, change)
	m.activity.ownerChanges = changes[max(0, len(changes)-maxSiteMoves):]
}

func (m *Manager) listOwnerChanges() (changes []*wire.OwnerChange) {
	for _, change := range m.activity.ownerChanges {
		changes = append(changes, &wire.OwnerChange{
			DocumentId: change.documentID, FromSite: change.fromSite, ToSite: m.Env.Self.Site,
			Cause: change.cause, AgeSeconds: float32((m.Env.Clock.Now() - change.time).Seconds()),
		})
	}
	return changes
}

func selectNewest(changes []*wire.OwnerChange, count int) []*wire.OwnerChange {
	slices.SortFunc(changes, func(a, b *wire.OwnerChange) int { return cmp.Compare(a.AgeSeconds, b.AgeSeconds) })
	return changes[:min(count, len(changes))]
}
