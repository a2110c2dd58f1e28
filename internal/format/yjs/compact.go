package yjs

import (
	"fmt"
	"slices"
)

// Compact discards deleted content, joins adjacent blocks, and returns the whole document as one
// update, which the caller must not modify. The result is parsed again and compared with the
// document's inserted and deleted IDs. An error reports a bug, and the document keeps its content.
func (d *Document) Compact() ([]byte, error) {
	if d.compacted != nil {
		return d.compacted, nil
	}
	encoded := d.encodeCompacted()
	update, err := ParseUpdate(encoded)
	if err != nil {
		return nil, fmt.Errorf("verify compacted document: %w", err)
	}
	var result Document
	result.Apply(update)
	for client, state := range d.clients {
		compacted := result.getClient(client)
		if !slices.Equal(state.inserted, compacted.inserted) || !slices.Equal(state.deleted, compacted.deleted) {
			return nil, fmt.Errorf("verify compacted document: the IDs of client %d differ", client)
		}
	}
	result.compacted = encoded
	*d = result
	return encoded, nil
}

func (d *Document) encodeCompacted() []byte {
	clients, sectionCount := sortClients(d.clients), uint64(0)
	for _, state := range d.clients {
		state.sortBlocks()
		if len(state.blocks) > 0 {
			sectionCount++
		}
	}
	orphans := newOrphanFinder(d)
	buffer := appendUints(nil, sectionCount)
	var joiner itemJoiner
	for _, client := range clients {
		state := d.clients[client]
		if len(state.blocks) == 0 {
			continue
		}
		joiner.client = client
		// Yjs lists every tombstone in its delete set, so a peer's delete set would otherwise be new.
		var tombstones rangeSet
		for index, next := range state.blocks {
			isOrphan := orphans.isOrphan(client, index)
			if isOrphan || next.getKind().isTombstone() {
				tombstones = tombstones.appendRange(next.clockRange)
			}
			if isOrphan {
				joiner.addItem(item{clockRange: next.clockRange, kind: kindGC})
			} else {
				joiner.addBlock(next, state.deleted)
			}
		}
		state.deleted = state.deleted.addSet(tombstones)
		joiner.flushItem()
		buffer = joiner.section.flushSection(buffer, client)
	}
	return appendDeletions(buffer, d.listDeletions(clients))
}

// itemJoiner encodes one client's ascending items and joins each run into one struct.
type itemJoiner struct {
	client  uint64
	section sectionEncoder
	// pending is the run so far, or has length 0. The joiner owns its payload.
	pending item
}

// addBlock adds source with its deleted parts reduced to tombstones. A tombstone keeps its origins,
// because an offline client may have inserted next to it.
func (j *itemJoiner) addBlock(source block, deleted rangeSet) {
	slicer := newBlockSlicer(j.client, source)
	for part, isDeleted := range deleted.partitionRange(source.clockRange) {
		sliced := slicer.sliceItem(part)
		if isDeleted {
			sliced.kind, sliced.payload = kindDeleted, nil
		}
		j.addItem(sliced)
	}
}

func (j *itemJoiner) addItem(next item) {
	payload := j.pending.payload
	if j.canJoin(&next) {
		j.pending.end = next.end
	} else {
		j.flushItem()
		j.pending, payload = next, payload[:0]
	}
	j.pending.payload = append(payload, next.payload...)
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
	// Integrating a map value deletes its predecessor, which joining them would prevent.
	if (run.flags|next.flags)&flagMapKey != 0 && next.kind != kindDeleted {
		return false
	}
	return next.flags&flagOrigin != 0 && next.origin == itemID{j.client, next.start - 1} &&
		run.flags&flagRightOrigin == next.flags&flagRightOrigin && run.rightOrigin == next.rightOrigin
}

func (j *itemJoiner) flushItem() {
	if j.pending.getLength() > 0 {
		j.section.addItem(&j.pending)
		j.pending.clockRange = clockRange{}
	}
}

// MergeValidUpdates returns one update with the effect of all, which ParseUpdate has accepted.
func MergeValidUpdates(updates [][]byte) []byte {
	if len(updates) == 1 {
		return updates[0]
	}
	var merged Document
	for _, data := range updates {
		update, err := ParseUpdate(data)
		if err != nil {
			panic(err)
		}
		merged.Apply(update)
	}
	return merged.encodeCompacted()
}
