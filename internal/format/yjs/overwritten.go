package yjs

import (
	"cmp"
	"slices"
)

// blockID locates a block in a document with sorted blocks.
type blockID struct {
	client uint64
	index  int
}

// mapWrite is a block without a right origin, which is a map value if the root of its origins has a map key.
type mapWrite struct {
	blockID
	clockRange
	origin itemID
}

// compareWrites orders writes that follow elements of one block as Yjs does, from left to right.
func compareWrites(a, b mapWrite) int {
	return cmp.Or(cmp.Compare(b.origin.clock, a.origin.clock), cmp.Compare(a.client, b.client), cmp.Compare(b.start, a.start))
}

// deleteOverwrittenValues deletes every value of a map key but the rightmost. Each client does that by
// itself, so no update deletes the loser of concurrent writes. It requires sorted blocks.
func (d *Document) deleteOverwrittenValues() {
	if len(d.listOverwrittenValues(nil)) == 0 {
		return
	}
	// A write that clients keep pending has not replaced anything yet.
	for client, ranges := range d.listOverwrittenValues(d.getIntegratedVector()) {
		state := d.clients[client]
		state.deleted = state.deleted.addSet(normalizeRanges(ranges))
	}
}

// listOverwrittenValues omits deleted values. It considers the blocks below vector, or all if that is nil.
func (d *Document) listOverwrittenValues(vector StateVector) map[uint64][]clockRange {
	firstWrites, successors := d.indexWrites(vector)
	overwritten := map[uint64][]clockRange{}
	for _, writes := range firstWrites {
		winner := findWinner(writes, successors)
		for len(writes) > 0 {
			next := writes[len(writes)-1]
			writes = append(writes[:len(writes)-1], successors[next.blockID]...)
			if next.blockID != winner && len(rangeSet{next.clockRange}.subtractSet(d.clients[next.client].deleted)) > 0 {
				overwritten[next.client] = append(overwritten[next.client], next.clockRange)
			}
		}
	}
	return overwritten
}

// indexWrites returns the writes without an origin by parent and key, and the others by the block of their origin.
func (d *Document) indexWrites(vector StateVector) (firstWrites map[string][]mapWrite, successors map[blockID][]mapWrite) {
	firstWrites, successors = map[string][]mapWrite{}, map[blockID][]mapWrite{}
	for client, state := range d.clients {
		for index, source := range state.blocks {
			yielder(d.Yield).countBlock(index)
			// Y.mergeUpdates drops flagMapKey from a block with an origin.
			if flags := source.encoded[0]; flags&flagRightOrigin != 0 || flags&(flagOrigin|flagMapKey) == 0 ||
				vector != nil && source.end > vector[client] {
				continue
			}
			header := source.decode()
			write := mapWrite{blockID{client, index}, source.clockRange, header.origin}
			if header.flags&flagOrigin == 0 {
				firstWrites[string(header.encodedParent)] = append(firstWrites[string(header.encodedParent)], write)
			} else if predecessor, found := d.findBlock(header.origin); found {
				successors[predecessor] = append(successors[predecessor], write)
			}
		}
	}
	return firstWrites, successors
}

// findWinner returns the rightmost of the first writes of one key and of all their successors.
func findWinner(candidates []mapWrite, successors map[blockID][]mapWrite) (winner blockID) {
	for len(candidates) > 0 {
		rightmost := slices.MaxFunc(candidates, compareWrites)
		winner, candidates = rightmost.blockID, nil
		for _, next := range successors[winner] {
			// The block's own next element competes with a write that follows an inner one.
			if next.origin.clock == rightmost.end-1 || next.client > winner.client {
				candidates = append(candidates, next)
			}
		}
	}
	return winner
}

func (d *Document) findBlock(id itemID) (_ blockID, found bool) {
	state := d.getClient(id.client)
	index := state.searchBlock(id.clock)
	return blockID{id.client, index}, index < len(state.blocks) && state.blocks[index].start <= id.clock
}
