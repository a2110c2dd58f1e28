package yjs

import "slices"

// HasDependencies reports whether the document and update together hold every element that the new part
// of update follows, refers to or deletes. Otherwise Yjs would apply only a part of it.
func (d *Document) HasDependencies(update *Update) bool {
	_, hasDependencies := d.ExtendVector(nil, d.Subtract(update))
	return hasDependencies
}

// ExtendVector treats the elements below vector as part of the document. It returns the entries that
// the state vector has with update, for the clients that insert in it, and whether that state includes all
// of update and every element that update refers to or deletes.
func (d *Document) ExtendVector(vector StateVector, update *Update) (extension StateVector, hasDependencies bool) {
	extension, hasDependencies = make(StateVector, len(update.insertions)), true
	for _, insertion := range update.insertions {
		inserted, clock := d.getClient(insertion.client).inserted, vector[insertion.client]
		for _, next := range insertion.blocks {
			if clock = inserted.findGap(clock); next.start > clock {
				hasDependencies = false
				break
			}
			clock = max(clock, next.end)
		}
		extension[insertion.client] = clock
	}
	isMissing := func(id itemID) bool {
		return id.clock >= d.getClient(id.client).inserted.findGap(max(vector[id.client], extension[id.client]))
	}
	for _, insertion := range update.insertions {
		for _, next := range insertion.blocks {
			if _, found := next.findDependency(isMissing); found {
				return extension, false
			}
		}
	}
	return extension, hasDependencies && !slices.ContainsFunc(update.deletions, func(deletion clientRanges) bool {
		return isMissing(itemID{deletion.client, deletion.ranges[len(deletion.ranges)-1].end - 1})
	})
}
