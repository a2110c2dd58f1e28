package yjs

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"sort"

	"github.com/bivane/fabric/internal/format/allocation"
)

// blockID locates a block in a document with sorted blocks.
type blockID struct {
	client uint64
	index  int
}

// blockNumber counts the blocks of all clients from 1. The number 0 is no block.
type blockNumber uint32

// writeStatus says what a block is to the map key at the root of its origins.
type writeStatus byte

const (
	writeUnresolved writeStatus = iota
	writeWithoutKey
	writeOverwritten
	writeRightmost
)

// mapWrite is a block without a right origin, which is a map value if the root of its origins has a map key.
type mapWrite struct {
	client uint64
	item
}

// compareWrites orders writes that follow elements of one block as Yjs does, from left to right.
func compareWrites(a, b *mapWrite) int {
	return cmp.Or(cmp.Compare(b.origin.clock, a.origin.clock), cmp.Compare(a.client, b.client), cmp.Compare(b.start, a.start))
}

// deleteOverwrittenValues deletes every value of a map key but the rightmost. Each client does that by
// itself, so no update deletes the loser of concurrent writes. It requires sorted blocks.
func (d *Document) deleteOverwrittenValues() {
	if d.areValuesChecked {
		return
	}
	if d.areValuesChecked = true; len(d.listOverwrittenValues(nil)) == 0 {
		return
	}
	// A write that clients keep pending has not replaced anything yet.
	for client, ranges := range d.listOverwrittenValues(d.getIntegratedVector()) {
		state := d.clients[client]
		state.deleted.addSet(normalizeRanges(ranges))
	}
}

// keySlot is an entry of a hash table with linear probing. A Go map would need more memory than the document.
type keySlot struct {
	hash uint32
	// rightmost is one of the key's writes without an origin.
	rightmost blockNumber
}

// writeIndex holds the trees that the writes form through their origins.
type writeIndex struct {
	document *Document
	clients  []uint64
	// firstNumbers has the number of each client's first block.
	firstNumbers map[uint64]blockNumber
	keys         []keySlot
	seed         maphash.Seed
	// These are indexed by blockNumber. successors has the rightmost write that would replace a block.
	predecessors, successors []blockNumber
	statuses                 []writeStatus
}

// listOverwrittenValues omits deleted values. It considers the blocks below vector, or all if that is nil.
func (d *Document) listOverwrittenValues(vector StateVector) map[uint64][]clockRange {
	x := newWriteIndex(d)
	if x == nil {
		return nil
	}
	x.visitWrites(vector, x.addWrite)
	for _, slot := range x.keys {
		winner := slot.rightmost
		for x.successors[winner] != 0 {
			winner = x.successors[winner]
		}
		x.statuses[winner] = writeRightmost
	}
	x.statuses[0] = writeWithoutKey
	overwritten := map[uint64][]clockRange{}
	x.visitWrites(vector, func(number blockNumber, client uint64, source block) {
		if x.resolveStatus(number) == writeOverwritten && len(rangeSet{source.clockRange}.subtractSet(d.clients[client].deleted.getSet())) > 0 {
			overwritten[client] = append(overwritten[client], source.clockRange)
		}
	})
	return overwritten
}

// newWriteIndex returns nil if the document has no map key.
func newWriteIndex(d *Document) *writeIndex {
	x := &writeIndex{document: d, clients: sortClients(d.clients), firstNumbers: map[uint64]blockNumber{}, seed: maphash.MakeSeed()}
	nextNumber, keyCount := blockNumber(1), 0
	for _, client := range x.clients {
		x.firstNumbers[client] = nextNumber
		nextNumber += blockNumber(len(d.clients[client].blocks))
	}
	x.visitWrites(nil, func(_ blockNumber, _ uint64, source block) {
		if source.encoded[0]&flagOrigin == 0 {
			keyCount++
		}
	})
	if keyCount == 0 {
		return nil
	}
	slotCount := keyCount + keyCount/2 + 1
	x.keys, x.statuses = allocation.MakeSlice[keySlot](slotCount)[:slotCount], make([]writeStatus, nextNumber)
	x.predecessors, x.successors = make([]blockNumber, nextNumber), make([]blockNumber, nextNumber)
	return x
}

func (x *writeIndex) visitWrites(vector StateVector, visit func(number blockNumber, client uint64, source block)) {
	for _, client := range x.clients {
		firstNumber, clock := x.firstNumbers[client], vector[client]
		for index, source := range x.document.clients[client].blocks {
			yielder(x.document.Yield).countBlock(index)
			// Y.mergeUpdates drops flagMapKey from a block with an origin.
			if flags := source.encoded[0]; flags&flagRightOrigin == 0 && flags&(flagOrigin|flagMapKey) != 0 && (vector == nil || source.end <= clock) {
				visit(firstNumber+blockNumber(index), client, source)
			}
		}
	}
}

func (x *writeIndex) getWrite(number blockNumber) mapWrite {
	client := x.clients[sort.Search(len(x.clients), func(index int) bool { return x.firstNumbers[x.clients[index]] > number })-1]
	return mapWrite{client, x.document.clients[client].blocks[number-x.firstNumbers[client]].decode()}
}

func (x *writeIndex) addWrite(number blockNumber, client uint64, source block) {
	write := mapWrite{client, source.decode()}
	if write.flags&flagOrigin == 0 {
		x.statuses[number] = writeOverwritten
		x.keepRightmost(&x.findKey(write.encodedParent).rightmost, number, &write)
		return
	}
	id, found := x.document.findBlock(write.origin)
	if !found {
		return
	}
	predecessor := x.firstNumbers[id.client] + blockNumber(id.index)
	x.predecessors[number] = predecessor
	// The block's own next element competes with a write that follows an inner one.
	if write.origin.clock == x.document.clients[id.client].blocks[id.index].end-1 || client > id.client {
		x.keepRightmost(&x.successors[predecessor], number, &write)
	}
}

// findKey returns the slot of a parent and key, which is empty for a new one.
func (x *writeIndex) findKey(encodedParent []byte) *keySlot {
	hash := maphash.Bytes(x.seed, encodedParent)
	for index := hash >> 32 % uint64(len(x.keys)); ; index = (index + 1) % uint64(len(x.keys)) {
		slot := &x.keys[index]
		if slot.rightmost == 0 || slot.hash == uint32(hash) && bytes.Equal(x.getWrite(slot.rightmost).encodedParent, encodedParent) {
			slot.hash = uint32(hash)
			return slot
		}
	}
}

func (x *writeIndex) keepRightmost(rightmost *blockNumber, number blockNumber, write *mapWrite) {
	if *rightmost != 0 {
		if other := x.getWrite(*rightmost); compareWrites(write, &other) < 0 {
			return
		}
	}
	*rightmost = number
}

// resolveStatus records the result for the whole path to the root. A cycle of origins has no key.
func (x *writeIndex) resolveStatus(number blockNumber) writeStatus {
	ancestor := number
	for ; x.statuses[ancestor] == writeUnresolved; ancestor = x.predecessors[ancestor] {
		x.statuses[ancestor] = writeWithoutKey
	}
	if x.statuses[ancestor] != writeWithoutKey {
		for next := number; next != ancestor; next = x.predecessors[next] {
			x.statuses[next] = writeOverwritten
		}
	}
	return x.statuses[number]
}

func (d *Document) findBlock(id itemID) (_ blockID, found bool) {
	state := d.getClient(id.client)
	index := state.searchBlock(id.clock)
	return blockID{id.client, index}, index < len(state.blocks) && state.blocks[index].start <= id.clock
}
