package yjs

import (
	"bytes"
	"slices"
)

// Outline knows which IDs a document has inserted and deleted, and which of them Yjs would apply. It keeps no content
// but that of pending elements, so it needs a small part of the memory of a Document. The zero value is empty.
type Outline struct {
	// document lacks the blocks below clientState.integrated, which no method of an Outline reads.
	document Document
}

// Apply adds update.
func (o *Outline) Apply(update *Update) {
	d := &o.document
	d.memoryBytes = 0 // This prevents a compaction, which needs every block.
	added := d.Apply(update)
	g := newIntegrator(d)
	for _, insertion := range added.insertions {
		clock, state := g.integrateStored(insertion.client), d.clients[insertion.client]
		state.sortBlocks()
		if count := state.searchBlock(clock); count > 0 {
			// The copies release the update's bytes, and the array of its blocks.
			state.blocks = slices.Concat(state.blocks[count:])
			for index := range state.blocks {
				state.blocks[index].encoded = bytes.Clone(state.blocks[index].encoded)
			}
		}
	}
}

// Subtract is Document.Subtract.
func (o *Outline) Subtract(update *Update) *Update { return o.document.Subtract(update) }

// ExtendVector is Document.ExtendVector.
func (o *Outline) ExtendVector(vector StateVector, update *Update) (extension StateVector, hasDependencies bool) {
	return o.document.ExtendVector(vector, update)
}

// StateVector is Document.StateVector.
func (o *Outline) StateVector() StateVector { return o.document.StateVector() }
