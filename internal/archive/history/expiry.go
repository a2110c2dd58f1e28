package history

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

// selectStoredBy returns the objects that the store had at cutoffMs. Only these may cause a deletion, because a stolen node
// can upload a base or a tombstone with any time in its name.
func (l *Listing) selectStoredBy(cutoffMs int64) *Listing {
	earlier := &Listing{}
	for index, name := range l.names {
		if l.storedAt[index]().UnixMilli() <= cutoffMs {
			earlier.names = append(earlier.names, name)
		}
	}
	return earlier
}

// ListExpired returns the objects that no state of the document from cutoffMs on needs.
func (l *Listing) ListExpired(cutoffMs int64) []*wire.ObjectName {
	l = l.selectStoredBy(cutoffMs)
	// kept has the histories that are needed, and for each the base from which it is, or nil.
	kept, chains := map[uint64]*wire.ObjectName{}, map[uint64]chain{}
	var minGeneration uint64
	for _, t := range l.listTimelines() {
		base := t.findBase(cutoffMs)
		if kept[t.historyID], chains[t.historyID] = base, t.chain; base != nil {
			// Only a later generation is known to have replaced another history.
			minGeneration = max(minGeneration, t.generation)
		}
	}
	return l.selectNames(func(name *wire.ObjectName) bool {
		switch base := kept[name.HistoryId]; {
		case name.Kind == wire.ObjectKind_OBJECT_KIND_TOMBSTONE:
			return false
		case name.Generation < minGeneration:
			return true
		case name.Kind == wire.ObjectKind_OBJECT_KIND_SEGMENT:
			return name.LastIndex < base.GetFirstIndex() || name.TimeMs <= cutoffMs && !slices.Contains(chains[name.HistoryId], name)
		case name.Kind == wire.ObjectKind_OBJECT_KIND_BASE:
			return name.LastIndex < base.GetLastIndex() && name.TimeMs <= cutoffMs
		default:
			return name.LastIndex < base.GetFirstIndex()
		}
	})
}

// ListErasable returns every object but the first tombstone, if the document was deleted by cutoffMs.
func (l *Listing) ListErasable(cutoffMs int64) []*wire.ObjectName {
	tombstone := l.findTombstone()
	if tombstone == nil || tombstone.TimeMs > cutoffMs || !slices.Contains(l.selectStoredBy(cutoffMs).names, tombstone) {
		return nil
	}
	return l.selectNames(func(name *wire.ObjectName) bool { return name != tombstone })
}
