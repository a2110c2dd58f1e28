package yjs

import "slices"

// HasDependencies reports whether the document and update together hold every element that the new part
// of update follows, refers to or deletes. Otherwise Yjs would apply only a part of it.
func (d *Document) HasDependencies(update *Update) bool {
	added := d.Subtract(update)
	extendedClocks := make(map[uint64]uint64, len(added.insertions))
	for _, insertion := range added.insertions {
		inserted := make(rangeSet, 0, 1)
		for _, next := range insertion.blocks {
			inserted = inserted.appendRange(next.clockRange)
		}
		prefix := slices.Clone(d.getClient(insertion.client).inserted).addSet(inserted)[0]
		if prefix.start > 0 || prefix.end < inserted[len(inserted)-1].end {
			return false
		}
		extendedClocks[insertion.client] = prefix.end
	}
	isMissing := func(id itemID) bool {
		inserted := d.getClient(id.client).inserted
		isStored := len(inserted) > 0 && inserted[0].start == 0 && id.clock < inserted[0].end
		return !isStored && id.clock >= extendedClocks[id.client]
	}
	for _, insertion := range added.insertions {
		for _, next := range insertion.blocks {
			if header := next.decode(); header.flags&flagOrigin != 0 && isMissing(header.origin) ||
				header.flags&flagRightOrigin != 0 && isMissing(header.rightOrigin) ||
				header.hasParent && isMissing(header.parent) {
				return false
			}
		}
	}
	return !slices.ContainsFunc(added.deletions, func(deletion clientRanges) bool {
		return isMissing(itemID{deletion.client, deletion.ranges[len(deletion.ranges)-1].end - 1})
	})
}
