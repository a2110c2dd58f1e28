package yjs

import "slices"

// HasDependencies reports whether Yjs would apply all of the new part of update to the document. It keeps
// pending whatever follows, refers to or deletes an element that is missing or pending itself.
func (d *Document) HasDependencies(update *Update) bool {
	_, hasDependencies := d.ExtendVector(nil, d.Subtract(update))
	return hasDependencies
}

// ExtendVector treats the elements below vector as applied to the document. It returns the entries that
// a Y.Doc's state vector has with update, for the clients that insert in it, and whether Yjs would apply all of update.
func (d *Document) ExtendVector(vector StateVector, update *Update) (extension StateVector, hasDependencies bool) {
	g := newExtendedIntegrator(d, vector, update)
	extension, hasDependencies = make(StateVector, len(update.insertions)), true
	for _, insertion := range update.insertions {
		if !g.integrateElement(itemID{insertion.client, insertion.blocks[len(insertion.blocks)-1].end - 1}) {
			hasDependencies = false
		}
		extension[insertion.client] = g.getClock(insertion.client)
	}
	return extension, hasDependencies && !slices.ContainsFunc(update.deletions, func(deletion clientRanges) bool {
		return !g.integrateElement(itemID{deletion.client, deletion.ranges[len(deletion.ranges)-1].end - 1})
	})
}

// IsEmpty reports whether the document has no element.
func (d *Document) IsEmpty() bool {
	for _, state := range d.clients {
		if len(state.blocks) > 0 {
			return false
		}
	}
	return true
}

// IsReadableState reports whether Yjs would apply some insertion of the update to an empty document.
func (u *Update) IsReadableState() bool {
	vector, _ := new(Document).ExtendVector(nil, u)
	return slices.ContainsFunc(u.insertions, func(insertion clientBlocks) bool { return vector[insertion.client] > 0 })
}

// IsStateWithDeletedContent reports whether the update may be the state of a Y.Doc that keeps deleted content. A Y.Doc
// divides its structs where it deletes, so a struct that is deleted in part shows a merge of updates instead.
func (u *Update) IsStateWithDeletedContent() (hasDeletedContent bool) {
	if !u.HasDeletions() {
		return false
	}
	vector, _ := new(Document).ExtendVector(nil, u)
	deleted := make(map[uint64]rangeSet, len(u.deletions))
	for _, deletion := range u.deletions {
		deleted[deletion.client] = deletion.ranges
	}
	for _, insertion := range u.insertions {
		for _, next := range insertion.blocks {
			// A Y.Doc discards no content while that is pending.
			if next.end > vector[insertion.client] || next.getKind().isTombstone() || !deleted[insertion.client].overlapsRange(next.clockRange) {
				continue
			}
			if len(rangeSet{next.clockRange}.subtractSet(deleted[insertion.client])) > 0 {
				return false
			}
			hasDeletedContent = true
		}
	}
	return hasDeletedContent
}
