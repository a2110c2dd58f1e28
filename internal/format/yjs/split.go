package yjs

import (
	"cmp"
	"slices"
	"unicode/utf8"
)

const (
	// pieceBytes is the size into which a long run of text or values is cut.
	pieceBytes = 16 << 10
	// deletionBytes is the usual size of a deleted range.
	deletionBytes = 4
)

// Pieces is an update, cut so that one receiver can get it in parts. It is immutable.
//
// An editor must not see a part by itself: y-prosemirror deletes a node whose required children have
// not arrived. Every implementation keeps an element pending while it lacks the element's origins or parent. A gap in the
// clocks is not enough: Yjs 13 waits for it to close, but Yjs 14 and yrs do not. So the last part has all deletions,
// and every element that the receiver could place without another one of the update. The other pieces descend.
type Pieces struct {
	// body holds the elements that depend on those in tail, which is never divided.
	body, tail []piece
	sizeBytes  int
	// isChain is set if every element but the first has its predecessor as its origin.
	isChain bool
}

// piece is a block, or a deleted range if its encoding is nil.
type piece struct {
	client uint64
	block
}

func (p piece) getSizeBytes() int { return max(len(p.encoded), deletionBytes) }

// Divide cuts the part of the update that a receiver with exactly vector lacks. A receiver with more
// elements may apply some parts early. A single value, such as a Uint8Array, cannot be cut.
func (u *Update) Divide(vector StateVector) (pieces Pieces) {
	for _, deletion := range u.deletions {
		for _, deleted := range deletion.ranges {
			pieces.tail = append(pieces.tail, piece{deletion.client, block{clockRange: deleted}})
		}
	}
	pieces.isChain = true
	for _, insertion := range u.SelectInsertions(vector).insertions {
		start := len(pieces.body)
		for index, source := range insertion.blocks {
			header, first := source.decode(), len(pieces.body)
			isHeldBack := index == 0 || !header.hasMissingReference(vector)
			if pieces.body = appendPieces(pieces.body, insertion.client, source, isHeldBack); isHeldBack {
				pieces.tail = append(pieces.tail, pieces.body[first])
				pieces.body = slices.Delete(pieces.body, first, first+1)
			}
			if index > 0 && (header.flags&flagOrigin == 0 || header.origin != itemID{insertion.client, insertion.blocks[index-1].end - 1}) {
				pieces.isChain = false
			}
		}
		slices.Reverse(pieces.body[start:])
	}
	pieces.sizeBytes = measurePieces(pieces.body) + measurePieces(pieces.tail)
	return pieces
}

// hasMissingReference reports whether a receiver with vector lacks an origin or the parent of the item.
func (i *item) hasMissingReference(vector StateVector) bool {
	isMissing := func(id itemID) bool { return id.clock >= vector[id.client] }
	return i.flags&flagOrigin != 0 && isMissing(i.origin) || i.flags&flagRightOrigin != 0 && isMissing(i.rightOrigin) ||
		i.hasParent && isMissing(i.parent)
}

// appendPieces cuts source in ascending order. With isFirst, its first element is a piece of its own.
func appendPieces(pieces []piece, client uint64, source block, isFirst bool) []piece {
	if kind := source.getKind(); !kind.isSequence() || kind.isTombstone() || !isFirst && len(source.encoded) <= pieceBytes {
		return append(pieces, piece{client, source})
	}
	for slicer := newBlockSlicer(client, source); slicer.clock < source.end; isFirst = false {
		minBytes := pieceBytes
		if isFirst {
			minBytes = 1
		}
		sliced := slicer.sliceItem(clockRange{slicer.clock, slicer.clock + slicer.cursor.countClocks(minBytes)})
		pieces = append(pieces, piece{client, block{sliced.clockRange, appendItem(nil, &sliced)}})
		if sliced.end == source.end {
			break
		}
	}
	return pieces
}

// countClocks returns the length of the fewest whole characters or values that have minBytes, or of all.
func (c *contentCursor) countClocks(minBytes int) (length uint64) {
	end := min(minBytes, len(c.remainder))
	if c.kind == kindString {
		for end < len(c.remainder) && !utf8.RuneStart(c.remainder[end]) {
			end++
		}
		return countUTF16Units(c.remainder[:end])
	}
	for elements := (decoder{data: c.remainder}); elements.offset < end; length++ {
		elements.skipElement(c.kind)
	}
	return length
}

// IsEmpty reports whether no piece is left.
func (p Pieces) IsEmpty() bool { return p.sizeBytes == 0 }

// IsAtomicForAnyReceiver reports whether the receiver may get other updates between the parts. That holds
// for one client's consecutive insertions without deletions: a part that applies early takes all later elements along.
func (p Pieces) IsAtomicForAnyReceiver() bool { return len(p.tail) <= 1 && p.isChain }

// SizeBytes estimates the size of the update that is left.
func (p Pieces) SizeBytes() int { return p.sizeBytes }

// MemoryBytes estimates the heap memory that the pieces retain.
func (p Pieces) MemoryBytes() int { return p.sizeBytes + (len(p.body)+len(p.tail))*blockMemoryBytes }

// CutPart returns the next update. It has about maxBytes at most, unless it is one piece or the last part.
func (p Pieces) CutPart(maxBytes int) (part []byte, remainder Pieces) {
	if p.sizeBytes <= maxBytes || len(p.body) == 0 {
		return encodePieces(slices.Concat(p.body, p.tail)), Pieces{}
	}
	var taken []piece
	taken, p.body = cutPieces(p.body, maxBytes)
	p.sizeBytes -= measurePieces(taken)
	return encodePieces(taken), p
}

func cutPieces(pieces []piece, maxBytes int) (taken, remainder []piece) {
	sizeBytes := 0
	for index, next := range pieces {
		if sizeBytes += next.getSizeBytes(); sizeBytes > maxBytes && index > 0 {
			return pieces[:index], pieces[index:]
		}
	}
	return pieces, nil
}

func measurePieces(pieces []piece) (sizeBytes int) {
	for _, next := range pieces {
		sizeBytes += next.getSizeBytes()
	}
	return sizeBytes
}

func encodePieces(pieces []piece) []byte {
	blocks, deleted := map[uint64][]block{}, map[uint64]rangeSet{}
	for _, next := range pieces {
		if next.encoded == nil {
			deleted[next.client] = append(deleted[next.client], next.clockRange)
		} else {
			blocks[next.client] = append(blocks[next.client], next.block)
		}
	}
	var update Update
	for _, client := range sortClients(blocks) {
		slices.SortFunc(blocks[client], func(a, b block) int { return cmp.Compare(a.start, b.start) })
		update.insertions = append(update.insertions, clientBlocks{client, blocks[client]})
	}
	for _, client := range sortClients(deleted) {
		update.deletions = append(update.deletions, clientRanges{client, deleted[client]})
	}
	return update.Encode()
}
