package pending

import (
	"maps"
	"slices"

	"github.com/bivane/fabric/internal/format/yjs"
)

// Document is what a Backlog needs to know of the stored content. yjs.Document and yjs.Outline implement it.
type Document interface {
	Subtract(update *yjs.Update) *yjs.Update
	ExtendVector(vector yjs.StateVector, update *yjs.Update) (extension yjs.StateVector, hasDependencies bool)
	StateVector() yjs.StateVector
}

// Backlog holds the updates of one client that must not overtake earlier changes of its Y.Doc. Yjs would apply
// their deletions, and keep their insertions pending.
//
// y-websocket sends updates as soon as its socket is open, but its offline edits only in a sync step 2. Without
// that, the state vector of its sync step 1 tells which insertions precede the updates.
type Backlog struct {
	// Claimed is that state vector. It is nil if the client has sent none, or once the document is known to cover it.
	Claimed yjs.StateVector
	// IsOrdered is set once the client is known to have no unsent offline edits.
	IsOrdered bool
	// Held is in the order of arrival.
	Held [][]byte
}

// TakeReady removes the first held updates that document has or may get now, and returns the edits for the
// latter. They may be appended one by one. accepted has the insertions that precede them and that document may still
// lack, and is extended by the edits.
func (b *Backlog) TakeReady(document Document, accepted yjs.StateVector) (edits [][]byte) {
	// A client that has reconnected sends its updates again.
	for len(b.Held) > 0 && document.Subtract(yjs.ParseValidUpdate(b.Held[0])).IsEmpty() {
		b.Held = b.Held[1:]
	}
	if len(b.Held) == 0 {
		b.Held = nil
		return nil
	}
	count, edits, vector := b.findCompletePrefix(document, accepted)
	if b.Claimed != nil || count < len(b.Held) {
		// A later update may supply what an earlier one or the claim lacks, and then both must be one edit.
		merged := b.MergeHeld(document)
		if extension, hasDependencies := document.ExtendVector(accepted, merged); hasDependencies && b.isClaimCovered(document, accepted, extension) {
			maps.Copy(accepted, extension)
			*b = Backlog{IsOrdered: true}
			return [][]byte{merged.Encode()}
		}
		// Without a state vector, the missing dependency may be an offline edit that precedes the prefix.
		if count == 0 || !b.IsOrdered && b.Claimed == nil || !b.isClaimCovered(document, accepted, nil) {
			return nil
		}
	}
	maps.Copy(accepted, vector)
	*b = Backlog{IsOrdered: true, Held: slices.Concat(b.Held[count:])}
	return edits
}

// MergeHeld returns the part of others and of the held updates that document lacks.
func (b *Backlog) MergeHeld(document Document, others ...[]byte) *yjs.Update {
	return document.Subtract(yjs.ParseValidUpdate(yjs.MergeValidUpdates(slices.Concat(others, b.Held))))
}

// findCompletePrefix counts the first held updates of which each follows its dependencies. edits has their
// new parts, and vector extends accepted by them.
func (b *Backlog) findCompletePrefix(document Document, accepted yjs.StateVector) (count int, edits [][]byte, vector yjs.StateVector) {
	vector = maps.Clone(accepted)
	for index, data := range b.Held {
		update := document.Subtract(yjs.ParseValidUpdate(data))
		extension, hasDependencies := document.ExtendVector(vector, update)
		if !hasDependencies {
			return index, edits, vector
		}
		maps.Copy(vector, extension)
		if !update.IsEmpty() {
			edits = append(edits, update.Encode())
		}
	}
	return len(b.Held), edits, vector
}

func (b *Backlog) isClaimCovered(document Document, accepted, extension yjs.StateVector) bool {
	stored := document.StateVector()
	for client, clock := range b.Claimed {
		if clock > max(stored[client], accepted[client], extension[client]) {
			return false
		}
	}
	return true
}

// SplitPending returns the edits for an update that is stored whether or not document has its dependencies, and the
// update's extension of accepted. An owner refuses an edit that deletes while some of its insertions stay pending, so
// those insertions come first, in an edit that no editor shows.
func SplitPending(document Document, accepted yjs.StateVector, update *yjs.Update) (edits [][]byte, extension yjs.StateVector) {
	extension, hasDependencies := document.ExtendVector(accepted, update)
	if !hasDependencies && update.HasDeletions() {
		if waiting := update.SelectInsertions(extension); !waiting.IsEmpty() {
			var first yjs.Document
			first.Apply(waiting)
			return [][]byte{waiting.Encode(), first.Subtract(update).Encode()}, extension
		}
	}
	return [][]byte{update.Encode()}, extension
}
