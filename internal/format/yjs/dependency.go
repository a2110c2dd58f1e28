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
