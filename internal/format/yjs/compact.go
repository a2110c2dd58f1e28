package yjs

import (
	"math"
	"slices"
)

// Compact is EncodeCompacted that also replaces the document's blocks by those of the result.
func (d *Document) Compact() ([]byte, error) {
	if d.compacted != nil {
		return d.compacted, nil
	}
	encoded, err := d.EncodeCompacted()
	if err != nil {
		return nil, err
	}
	previous := d.clients
	for _, state := range previous {
		state.blocks = nil // The old and the new blocks are never in memory together.
	}
	update, err := parseUpdate(encoded, math.MaxInt, d.Yield)
	if err != nil {
		panic(err)
	}
	result := Document{KeepsDeleted: d.KeepsDeleted, Yield: d.Yield, hasDiscarded: d.hasDiscarded}
	result.Apply(update)
	for client, state := range result.clients {
		state.integrated = previous[client].integrated
	}
	result.compacted, result.areValuesChecked = encoded, d.areValuesChecked
	*d = result
	return encoded, nil
}

// EncodeCompacted discards deleted content unless KeepsDeleted is set, joins adjacent blocks, and returns the
// whole document as one update, which the caller must not modify. The result is read again and compared
// with the document's inserted and deleted IDs. An error reports a bug, and the document keeps its content.
func (d *Document) EncodeCompacted() ([]byte, error) {
	if d.compacted != nil {
		return d.compacted, nil
	}
	encoded := d.EncodeDifference(nil)
	if err := d.verifyEncoding(encoded); err != nil {
		return nil, err
	}
	return encoded, nil
}

// HasDiscardedContent reports whether an encoding of the document has omitted deleted content.
func (d *Document) HasDiscardedContent() bool { return d.hasDiscarded }

// EncodeDifference returns a compact update with the elements above vector and with all deletions.
func (d *Document) EncodeDifference(vector StateVector) []byte {
	return d.buildDifference(vector).joinParts(d.Yield)
}

// FindDiscardedContent is HasDiscardedContent after an encoding of the whole document, whose result it does not allocate.
func (d *Document) FindDiscardedContent() bool {
	d.buildDifference(nil)
	return d.hasDiscarded
}

func (d *Document) buildDifference(vector StateVector) *rope {
	clients, sectionCount := sortClients(d.clients), uint64(0)
	for client, state := range d.clients {
		state.sortBlocks()
		if state.searchBlock(vector[client]) < len(state.blocks) {
			sectionCount++
		}
	}
	if !d.KeepsDeleted && sectionCount > 0 {
		d.deleteOverwrittenValues()
	}
	orphans := newOrphanFinder(d)
	buffer := rope{tail: appendUints(nil, sectionCount)}
	joiner := itemJoiner{inversions: d.listInversions()}
	for _, client := range clients {
		joiner.client = client
		d.joinBlocks(&joiner, vector[client], orphans)
		if joiner.section.structCount > 0 {
			joiner.section.flushSection(&buffer, client)
		}
	}
	buffer.tail = appendDeletions(buffer.tail, d.listDeletions(clients))
	return &buffer
}

// joinBlocks gives joiner its client's elements from clock on. Deleted ones become tombstones, which
// keep their origins because an offline client may have inserted next to them.
func (d *Document) joinBlocks(joiner *itemJoiner, clock uint64, orphans *orphanFinder) {
	state := d.clients[joiner.client]
	discarded := state.deleted.getSet()
	if d.KeepsDeleted {
		discarded = nil
	}
	// Yjs lists every tombstone in its delete set, so a peer's delete set would otherwise be new.
	var tombstones rangeSet
	for index := state.searchBlock(clock); index < len(state.blocks); index++ {
		yielder(d.Yield).countBlock(index)
		source := state.blocks[index]
		missing := clockRange{max(source.start, clock), source.end}
		hasContent := !source.getKind().isTombstone()
		isOrphan := !d.KeepsDeleted && orphans.isOrphan(joiner.client, index)
		if isOrphan || !hasContent {
			tombstones = tombstones.appendRange(missing)
		}
		if isOrphan {
			joiner.addItem(item{clockRange: missing, kind: kindGC})
			d.hasDiscarded = d.hasDiscarded || hasContent
			continue
		}
		slicer := newBlockSlicer(joiner.client, source)
		for part, isDiscarded := range discarded.partitionRange(missing) {
			sliced := slicer.sliceItem(part)
			if isDiscarded {
				sliced.kind, sliced.payload = kindDeleted, nil
				d.hasDiscarded = d.hasDiscarded || hasContent
			}
			joiner.addItem(sliced)
		}
	}
	joiner.flushItem()
	state.deleted.addSet(tombstones)
}

// itemJoiner encodes one client's ascending items and joins each run into one struct.
type itemJoiner struct {
	client  uint64
	section sectionEncoder
	// inversions is the result of listInversions.
	inversions map[itemID]uint64
	// pending is the run so far, or has length 0. Its own payload is ignored.
	pending item
	payload rope
}

func (j *itemJoiner) addItem(next item) {
	if j.canJoin(&next) {
		j.pending.end = next.end
	} else {
		j.flushItem()
		j.pending = next
	}
	j.payload.appendData(next.payload)
}

// canJoin reports whether next is exactly what splitting the joined struct would produce.
//
// Yjs also requires that nothing lies between the two in the document. The encoding does not need
// that: next depends only on the run and on the run's right origin, so integrating it directly after
// the run is a valid causal order, and a concurrent insertion splits the struct again.
func (j *itemJoiner) canJoin(next *item) bool {
	run := &j.pending
	if run.getLength() == 0 || run.end != next.start || run.kind != next.kind || !next.kind.isSequence() {
		return false
	}
	if next.kind == kindGC {
		return true
	}
	if origin, exists := j.inversions[itemID{j.client, next.start}]; exists && origin < next.end {
		return false
	}
	// Integrating a map value deletes its predecessor, which joining them would prevent.
	if (run.flags|next.flags)&flagMapKey != 0 && next.kind != kindDeleted {
		return false
	}
	return next.flags&flagOrigin != 0 && next.origin == itemID{j.client, next.start - 1} &&
		run.flags&flagRightOrigin == next.flags&flagRightOrigin && run.rightOrigin == next.rightOrigin
}

func (j *itemJoiner) flushItem() {
	if j.pending.getLength() > 0 {
		j.section.addItem(&j.pending, &j.payload)
		j.pending.clockRange = clockRange{}
	}
}

// PlanMerge returns what updates would add to the document once it is compacted, and the size that it
// would then have. The document does not change.
func (d *Document) PlanMerge(updates []*Update) (added *Update, sizeBytes int) {
	merged := d.Clone()
	for _, update := range updates {
		merged.baselineBytes = merged.memoryBytes // A compaction would copy the blocks that merged shares.
		merged.Apply(update)
	}
	encoded := merged.EncodeDifference(nil)
	return d.parseAddition(encoded), len(encoded)
}

// IsChangedBy reports whether update adds more than the deletions that Yjs derives from the document itself.
func (d *Document) IsChangedBy(update *Update) bool {
	added := d.Subtract(update)
	if added.IsEmpty() || added.HasInsertions() {
		return added.HasInsertions()
	}
	collected := d.Clone()
	collected.KeepsDeleted = false
	collected.buildDifference(nil)
	return !collected.Subtract(added).IsEmpty()
}

// HasContentDiscardedBy reports whether update has only a tombstone for an element whose content the document has.
func (d *Document) HasContentDiscardedBy(update *Update) bool {
	for _, insertion := range update.insertions {
		tombstones := insertion.listTombstones()
		for _, stored := range d.getClient(insertion.client).blocks {
			if !stored.getKind().isTombstone() && tombstones.overlapsRange(stored.clockRange) {
				return true
			}
		}
	}
	return false
}

// DeletesContentOf reports whether update has the content of an element that the document has deleted. That includes
// the deletions that Yjs derives, once the whole document has been encoded.
func (d *Document) DeletesContentOf(update *Update) bool {
	return slices.ContainsFunc(update.insertions, func(insertion clientBlocks) bool {
		deleted := d.getClient(insertion.client).deleted.getSet()
		return slices.ContainsFunc(insertion.blocks, func(next block) bool {
			return !next.getKind().isTombstone() && deleted.overlapsRange(next.clockRange)
		})
	})
}

// OmitDeletedContent returns the update with tombstones for the elements that it both inserts and deletes.
func (u *Update) OmitDeletedContent() *Update {
	deletions, result := u.getDeletionsByClient(), u
	for index, insertion := range u.insertions {
		deleted := deletions[insertion.client]
		hasDeletedContent := func(next block) bool { return !next.getKind().isTombstone() && deleted.overlapsRange(next.clockRange) }
		if !slices.ContainsFunc(insertion.blocks, hasDeletedContent) {
			continue
		}
		if result == u {
			result = &Update{insertions: slices.Clone(u.insertions), deletions: u.deletions}
		}
		blocks := make([]block, 0, len(insertion.blocks))
		for _, next := range insertion.blocks {
			if !hasDeletedContent(next) {
				blocks = append(blocks, next)
				continue
			}
			slicer := newBlockSlicer(insertion.client, next)
			for part, isDeleted := range deleted.partitionRange(next.clockRange) {
				sliced := slicer.sliceItem(part)
				if isDeleted {
					sliced.kind, sliced.payload = kindDeleted, nil
				}
				blocks = append(blocks, block{part, appendItem(nil, &sliced)})
			}
		}
		result.insertions[index].blocks = blocks
	}
	return result
}

// MergeValidUpdates returns one update with the effect of all, which ParseUpdate has accepted. It
// keeps deleted content.
func MergeValidUpdates(updates [][]byte) []byte {
	if len(updates) == 1 {
		return updates[0]
	}
	var merger updateMerger
	for _, data := range updates {
		merger.addUpdate(ParseValidUpdate(data))
	}
	return merger.encodeMerge()
}
