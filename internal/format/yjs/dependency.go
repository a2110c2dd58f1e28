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

// IsStateWithDeletedContent reports whether the update has content that it deletes, and that Yjs would apply to an empty document.
// A merge of updates counts too, because the snapshot of a document that keeps deleted content has the same bytes.
func (u *Update) IsStateWithDeletedContent() bool {
	if !u.HasDeletions() {
		return false
	}
	vector, _ := new(Document).ExtendVector(nil, u)
	deleted := u.getDeletionsByClient()
	return slices.ContainsFunc(u.insertions, func(insertion clientBlocks) bool {
		return slices.ContainsFunc(insertion.blocks, func(next block) bool {
			// A Y.Doc discards no content while that is pending.
			return next.end <= vector[insertion.client] && !next.getKind().isTombstone() && deleted[insertion.client].overlapsRange(next.clockRange)
		})
	})
}
