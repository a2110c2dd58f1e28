package yjs

import (
	"cmp"
	"slices"
	"sort"

	"github.com/bivane/fabric/internal/format/allocation"
)

// Estimated heap bytes per entry, spare slice and map capacity included.
const (
	blockMemoryBytes  = 56
	rangeMemoryBytes  = 24
	clientMemoryBytes = 160
)

// minGrowthBytes keeps a small document from compacting itself every few updates.
const minGrowthBytes = 128 << 10

// Document is the union of updates. Of two elements with one ID it keeps the first, as Yjs does.
// The zero value is an empty document. It is not safe for concurrent use.
type Document struct {
	// KeepsDeleted makes every encoding include deleted content, as gc: false does in Yjs. Once set, it stays set.
	KeepsDeleted bool
	// Yield, unless it is nil, runs between the steps of a long encoding or compaction. A clone has none.
	Yield func()

	clients map[uint64]*clientState
	// compacted is the result of the last Compact, or nil if the document has changed since.
	compacted   []byte
	memoryBytes int
	// encodedBytes and blockCount are those of Cost.
	encodedBytes, blockCount int
	// baselineBytes is memoryBytes after the last compaction.
	baselineBytes int
	hasDiscarded  bool
	// areValuesChecked is set from deleteOverwrittenValues until the next insertion.
	areValuesChecked bool
}

type clientState struct {
	// blocks are disjoint, and ascending unless isUnsorted is set.
	blocks     []block
	isUnsorted bool
	// inserted is exactly the clocks of blocks.
	inserted rangeBuffer
	// deleted may name elements that have not arrived yet.
	deleted rangeBuffer
	// integrated caches a clock below which Yjs keeps no element pending.
	integrated uint64
}

// emptyClient is the read-only state of every unknown client.
var emptyClient clientState

func (d *Document) getClient(client uint64) *clientState {
	return cmp.Or(d.clients[client], &emptyClient)
}

func (d *Document) ensureClient(client uint64) *clientState {
	state := d.clients[client]
	if state == nil {
		if d.clients == nil {
			d.clients = map[uint64]*clientState{}
		}
		state = &clientState{}
		d.clients[client] = state
		d.memoryBytes += clientMemoryBytes
	}
	return state
}

// Subtract returns the part of update that the document lacks: update itself if all of it is new.
func (d *Document) Subtract(update *Update) *Update {
	var insertions []clientBlocks
	var deletions []clientRanges
	isReduced := false
	for _, insertion := range update.insertions {
		blocks, overlaps := d.getClient(insertion.client).inserted.subtractFromBlocks(insertion)
		isReduced = isReduced || overlaps
		if len(blocks) > 0 {
			insertions = append(insertions, clientBlocks{insertion.client, blocks})
		}
	}
	for _, deletion := range update.deletions {
		ranges := d.getClient(deletion.client).deleted.subtractFromSet(deletion.ranges)
		isReduced = isReduced || !slices.Equal(ranges, deletion.ranges)
		if len(ranges) > 0 {
			deletions = append(deletions, clientRanges{deletion.client, ranges})
		}
	}
	if !isReduced {
		return update
	}
	return &Update{insertions: insertions, deletions: deletions}
}

// subtractBlocks returns the parts of the blocks outside known, and whether any part is inside.
func subtractBlocks(source clientBlocks, known rangeSet) (remainder []block, overlaps bool) {
	isKnown := func(candidate block) bool { return known.overlapsRange(candidate.clockRange) }
	if !slices.ContainsFunc(source.blocks, isKnown) {
		return source.blocks, false
	}
	// A state usually continues what is known, and the remainder then needs no copy.
	blocks := source.blocks
	for len(blocks) > 0 && known.containsRange(blocks[0].clockRange) {
		blocks = blocks[1:]
	}
	if len(blocks) == 0 {
		return nil, true
	}
	if !slices.ContainsFunc(blocks, isKnown) && 2*len(blocks) >= len(source.blocks) {
		return blocks, true
	}
	newCount := 0
	for _, next := range blocks {
		if !known.containsRange(next.clockRange) {
			newCount++
		}
	}
	remainder = allocation.MakeSlice[block](newCount)
	for _, next := range blocks {
		if !isKnown(next) {
			remainder = append(remainder, next)
			continue
		}
		slicer := newBlockSlicer(source.client, next)
		for part, isContained := range known.partitionRange(next.clockRange) {
			if !isContained {
				sliced := slicer.sliceItem(part)
				remainder = append(remainder, block{part, appendItem(nil, &sliced)})
			}
		}
	}
	return remainder, true
}

// Apply adds update to the document and returns the part that was new. The document refers to the
// update's bytes until it is compacted, which happens whenever its memory has doubled.
func (d *Document) Apply(update *Update) *Update {
	if len(d.clients) == 0 {
		// The first update is usually a snapshot, which is compact already.
		defer func() { d.baselineBytes = d.memoryBytes }()
	} else if d.memoryBytes > 2*d.baselineBytes+minGrowthBytes {
		_, _ = d.Compact() // The content is intact after an error, and the next Compact reports it.
		d.baselineBytes = d.memoryBytes
	}
	added := d.Subtract(update)
	if added.IsEmpty() {
		return added
	}
	d.compacted = nil
	d.memoryBytes += len(update.encoded)
	d.encodedBytes += len(update.encoded)
	for _, insertion := range added.insertions {
		d.areValuesChecked, d.blockCount = false, d.blockCount+len(insertion.blocks)
		state := d.ensureClient(insertion.client)
		if last := len(state.blocks) - 1; last >= 0 && state.blocks[last].start > insertion.blocks[0].start {
			state.isUnsorted = true
		}
		inserted := make(rangeSet, 0, 1)
		for _, next := range insertion.blocks {
			inserted = inserted.appendRange(next.clockRange)
		}
		if len(state.blocks) == 0 {
			state.blocks = slices.Clip(insertion.blocks) // The next append copies them, before any sort.
		} else {
			if count := len(state.blocks) + len(insertion.blocks); count > cap(state.blocks) && count > allocation.LargeBytes/blockMemoryBytes {
				state.blocks = append(allocation.MakeSlice[block](count+count/16), state.blocks...)
			}
			state.blocks = append(state.blocks, insertion.blocks...)
		}
		state.inserted.addSet(inserted)
		d.memoryBytes += len(insertion.blocks)*blockMemoryBytes + (len(inserted)-1)*rangeMemoryBytes
	}
	for _, deletion := range added.deletions {
		state := d.ensureClient(deletion.client)
		state.deleted.addSet(deletion.ranges)
		d.memoryBytes += len(deletion.ranges) * rangeMemoryBytes
	}
	return added
}

// StateVector returns, for each client, the end of the elements that the document holds without a
// gap from clock 0. A peer that sends everything above it therefore fills every gap.
func (d *Document) StateVector() StateVector {
	vector := make(StateVector, len(d.clients))
	for client, state := range d.clients {
		if inserted := state.inserted.getSet(); len(inserted) > 0 && inserted[0].start == 0 {
			vector[client] = inserted[0].end
		}
	}
	return vector
}

// Clone returns an independent copy, which shares the bytes of the updates, and each client's blocks until either adds to them.
func (d *Document) Clone() *Document {
	clone := *d
	clone.Yield = nil
	clone.clients = make(map[uint64]*clientState, len(d.clients))
	for client, state := range d.clients {
		state.sortBlocks()
		state.blocks = slices.Clip(state.blocks) // The next append copies them, before any sort.
		clone.clients[client] = &clientState{
			state.blocks, state.isUnsorted, state.inserted.cloneBuffer(), state.deleted.cloneBuffer(), state.integrated,
		}
	}
	return &clone
}

// MemoryBytes estimates the heap memory that the document retains.
func (d *Document) MemoryBytes() int {
	return d.memoryBytes
}

// GetCost returns MemoryBytes, and what an encoding needs beside it.
func (d *Document) GetCost() Cost { return Cost{d.memoryBytes, d.encodedBytes, d.blockCount} }

func (d *Document) listDeletions(clients []uint64) (deletions []clientRanges) {
	for _, client := range clients {
		if deleted := d.clients[client].deleted.getSet(); len(deleted) > 0 {
			deletions = append(deletions, clientRanges{client, deleted})
		}
	}
	return deletions
}

func (s *clientState) sortBlocks() {
	if s.isUnsorted {
		slices.SortFunc(s.blocks, func(a, b block) int { return cmp.Compare(a.start, b.start) })
		s.isUnsorted = false
	}
}

// searchBlock returns the index of the first of the sorted blocks that ends after clock.
func (s *clientState) searchBlock(clock uint64) int { return searchBlocks(s.blocks, clock) }

func searchBlocks(blocks []block, clock uint64) int {
	return sort.Search(len(blocks), func(index int) bool { return blocks[index].end > clock })
}
