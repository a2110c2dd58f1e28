package history

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

// selectStoredBy returns the objects that the store had at cutoffMs. Only these may cause a deletion, because a stolen node
// can upload a base or a tombstone with any time in its name.
func (l *Listing) selectStoredBy(cutoffMs int64) *Listing {
	earlier := NewListing(l.store, l.ClusterID, l.DocumentID)
	for index, name := range l.names {
		if l.storedAt[index]().UnixMilli() <= cutoffMs {
			earlier.names = append(earlier.names, name)
		}
	}
	return earlier
}

// ListExpired returns the objects that no state of the document from cutoffMs on needs. It first reads those that replace them.
func (l *Listing) ListExpired(cutoffMs int64) (expired []*wire.ObjectName, err error) {
	timelines := l.listTimelines()
	l = l.selectStoredBy(cutoffMs)
	for _, t := range l.listTimelines() {
		// Until its own base is old enough, a revived history needs an earlier base than its ancestor does.
		if t.generation < timelines[0].generation {
			continue
		}
		base := t.findBase(cutoffMs)
		superseded, err := t.listSuperseded(base.GetFirstIndex(), cutoffMs)
		if err != nil {
			return nil, err
		}
		if expired = append(expired, superseded...); base == nil {
			continue
		}
		// Only a later generation is known to have replaced another history.
		replaced := selectNames(l.names, func(name *wire.ObjectName) bool {
			switch {
			case name.Kind == wire.ObjectKind_OBJECT_KIND_TOMBSTONE || name.HistoryId != t.historyID:
				return name.Kind != wire.ObjectKind_OBJECT_KIND_TOMBSTONE && name.Generation < t.generation
			case name.Kind == wire.ObjectKind_OBJECT_KIND_BASE:
				return name.LastIndex < base.LastIndex && name.TimeMs <= cutoffMs
			default:
				return name.LastIndex < base.FirstIndex
			}
		})
		if expired = append(expired, replaced...); len(replaced) > 0 {
			if _, err := l.readValues(base); err != nil {
				return nil, err
			}
		}
	}
	return expired, nil
}

// listSuperseded returns the segments from firstIndex on that the chain makes redundant. That may lack replaced snapshots and their
// parts, so only the segments after the last snapshot are.
func (t *timeline) listSuperseded(firstIndex uint64, cutoffMs int64) (superseded []*wire.ObjectName, err error) {
	var snapshotIndex uint64
	for _, segment := range t.segments {
		if segment.SnapshotSeq > 0 {
			snapshotIndex = max(snapshotIndex, segment.LastIndex)
		}
	}
	isVerified := map[*wire.ObjectName]bool{}
	for _, segment := range t.segments {
		if segment.FirstIndex <= snapshotIndex || segment.LastIndex < firstIndex || segment.TimeMs > cutoffMs {
			continue
		}
		covering := t.chain.resolveRange(segment.FirstIndex, segment.LastIndex)
		if len(covering) == 0 || slices.Contains(covering, segment) {
			continue
		}
		for _, name := range selectNames(covering, func(name *wire.ObjectName) bool { return !isVerified[name] }) {
			if _, err := t.readCommands(name); err != nil {
				return nil, err
			}
			isVerified[name] = true
			clear(t.contents)
		}
		superseded = append(superseded, segment)
	}
	return superseded, nil
}

// ListErasable returns every object but the first tombstone, if the document was deleted by cutoffMs.
func (l *Listing) ListErasable(cutoffMs int64) []*wire.ObjectName {
	tombstone := l.findTombstone()
	if tombstone == nil || tombstone.TimeMs > cutoffMs || !slices.Contains(l.selectStoredBy(cutoffMs).names, tombstone) {
		return nil
	}
	return selectNames(l.names, func(name *wire.ObjectName) bool { return name != tombstone })
}
