package yjs

import (
	"bytes"
	"slices"
)

// Outline knows which IDs a document has inserted and deleted, and which of them Yjs would apply. It keeps no content
// but that of pending elements, so it needs a small part of the memory of a Document. The zero value is empty.
type Outline struct {
	// document may lack the blocks below clientState.integrated, which no method of an Outline reads.
	document Document
	// trimmedBytes is the memory after the last trimBlocks, and addedBytes that of the updates since.
	trimmedBytes, addedBytes int
}

// Apply adds update.
func (o *Outline) Apply(update *Update) {
	o.document.memoryBytes = 0 // This prevents a compaction, which needs every block.
	o.document.Apply(update)
	// A trim visits every client and every pending block, so it waits until the memory has doubled.
	if o.addedBytes += update.MemoryBytes(); o.addedBytes > o.trimmedBytes {
		o.trimBlocks()
	}
}

// trimBlocks discards the blocks that Yjs would apply.
func (o *Outline) trimBlocks() {
	o.trimmedBytes, o.addedBytes = 0, 0
	g := newIntegrator(&o.document)
	for client, state := range o.document.clients {
		clock := g.integrateStored(client)
		state.sortBlocks()
		if count := state.searchBlock(clock); count > 0 {
			// The copies release the update's bytes, and the array of its blocks.
			state.blocks = slices.Concat(state.blocks[count:])
			for index := range state.blocks {
				state.blocks[index].encoded = bytes.Clone(state.blocks[index].encoded)
			}
		}
		o.trimmedBytes += clientMemoryBytes
		for _, pending := range state.blocks {
			o.trimmedBytes += blockMemoryBytes + len(pending.encoded)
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
