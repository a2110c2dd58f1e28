package yjs

import (
	"fmt"
	"math"
	"slices"
)

// Cost is the heap memory of decoded updates.
type Cost struct {
	// RetainedBytes is the result of MemoryBytes.
	RetainedBytes int
	// encodedBytes is the size of the updates, and blockCount the number of their blocks.
	encodedBytes, blockCount int
}

// Add returns the cost of both.
func (c Cost) Add(other Cost) Cost {
	return Cost{c.RetainedBytes + other.RetainedBytes, c.encodedBytes + other.encodedBytes, c.blockCount + other.blockCount}
}

// GetEncodingBytes returns what an encoding, a compaction or a plan needs beside RetainedBytes: its result, and the rope
// from which that is joined.
func (c Cost) GetEncodingBytes() int {
	return c.encodedBytes + min(c.encodedBytes, c.blockCount*minReferencedBytes)
}

// GetPeakBytes returns the memory during an encoding.
func (c Cost) GetPeakBytes() int { return c.RetainedBytes + c.GetEncodingBytes() }

// GetCheckBytes returns the memory during Document.FindDiscardedContent, which is that of an encoding without its result.
func (c Cost) GetCheckBytes() int { return c.GetPeakBytes() - c.encodedBytes }

// MeasureUpdate returns the cost of parsing data, which may be several updates, without allocating it. That of invalid
// data ends at the error. yield may be nil.
func MeasureUpdate(data []byte, yield func()) Cost {
	cost, inDeletions := Cost{RetainedBytes: len(data), encodedBytes: len(data)}, false
	d := updateDecoder{decoder: decoder{data: data, yield: yield}, maxEntries: math.MaxInt}
	for d.offset < len(data) {
		d.scanUpdate(func(_ uint64, isDeletion bool) {
			cost.RetainedBytes, inDeletions = cost.RetainedBytes+clientMemoryBytes, isDeletion
		}, func(clockRange) {
			if inDeletions {
				cost.RetainedBytes += rangeMemoryBytes
			} else {
				cost.RetainedBytes, cost.blockCount = cost.RetainedBytes+blockMemoryBytes, cost.blockCount+1
			}
		})
	}
	return cost
}

// scanUpdate reads one update and keeps nothing. It calls startSection for each client's blocks or deletions, and then visit for the clocks of each.
func (d *updateDecoder) scanUpdate(startSection func(client uint64, isDeletion bool), visit func(clockRange)) {
	for sectionCount := d.readCount(); sectionCount > 0 && d.err == nil; sectionCount-- {
		count, id := d.readCount(), itemID{d.readUint(), d.readUint()}
		for startSection(id.client, false); count > 0 && d.err == nil; count-- {
			next := d.readBlock(id)
			id.clock = next.end
			if d.yield.countBlock(count); d.err == nil && next.getKind() != kindSkip {
				visit(next.clockRange)
			}
		}
	}
	for sectionCount := d.readCount(); sectionCount > 0 && d.err == nil; sectionCount-- {
		client, count := d.readUint(), d.readCount()
		for startSection(client, true); count > 0 && d.err == nil; count-- {
			visit(d.readDeletion(client))
		}
	}
}

// verifyEncoding returns an error unless encoded is valid, and inserts and deletes exactly the IDs that the document does.
func (d *Document) verifyEncoding(encoded []byte) error {
	type sectionID struct {
		client     uint64
		isDeletion bool
	}
	sections, current := map[sectionID]*rangeSet{}, new(rangeSet)
	scanner := updateDecoder{decoder: decoder{data: encoded, yield: d.Yield}, maxEntries: math.MaxInt}
	scanner.scanUpdate(func(client uint64, isDeletion bool) {
		if sections[sectionID{client, isDeletion}] != nil || d.clients[client] == nil {
			scanner.fail("client %d is unknown, or listed twice", client)
		}
		current = new(rangeSet)
		sections[sectionID{client, isDeletion}] = current
	}, func(next clockRange) {
		if len(*current) > 0 && next.start < (*current)[len(*current)-1].end {
			scanner.fail("the clocks from %d on are out of order", next.start)
		}
		*current = current.appendRange(next)
	})
	if err := scanner.finish(); err != nil {
		return fmt.Errorf("verify compacted document: %w", err)
	}
	isEqual := func(expected rangeSet, id sectionID) bool {
		return sections[id] == nil && len(expected) == 0 || sections[id] != nil && slices.Equal(expected, *sections[id])
	}
	for client, state := range d.clients {
		if !isEqual(state.inserted.getSet(), sectionID{client, false}) || !isEqual(state.deleted.getSet(), sectionID{client, true}) {
			return fmt.Errorf("verify compacted document: the IDs of client %d differ", client)
		}
	}
	return nil
}
