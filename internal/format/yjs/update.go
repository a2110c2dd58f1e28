// Package yjs implements the part of the Yjs v1 encoding that a server needs: validation, state
// vectors, differences, and merging with garbage collection. It also encodes the sync and awareness
// messages of y-websocket. It does no I/O.
//
// A Yjs document is a set of elements, each identified by (client, clock), and a set of deleted IDs.
// Both only grow. This package maintains the two sets and never computes the order of a sequence, which
// every client derives from the origins of its elements.
package yjs

import (
	"cmp"
	"math"
	"slices"

	"github.com/bivane/fabric/internal/format/allocation"
)

// Update is a valid Yjs v1 update. It is immutable and refers to the bytes it was parsed from.
type Update struct {
	// Both lists have one non-empty entry per client, in descending client order.
	insertions []clientBlocks
	deletions  []clientRanges
	// encoded is nil unless the update was parsed.
	encoded []byte
}

// clientBlocks holds ascending, disjoint blocks. There may be gaps between them.
type clientBlocks struct {
	client uint64
	blocks []block
}

type clientRanges struct {
	client uint64
	ranges rangeSet
}

// ParseUpdate validates data. Unlike Yjs it refuses trailing bytes, because a v2 update and many
// other byte strings start like an empty v1 update.
func ParseUpdate(data []byte) (*Update, error) {
	return parseUpdate(data, math.MaxInt, nil)
}

// ParseValidUpdate parses data that ParseUpdate has accepted or that this package has encoded.
func ParseValidUpdate(data []byte) *Update {
	update, err := ParseUpdate(data)
	if err != nil {
		panic(err)
	}
	return update
}

// IsDeletion reports whether data is an update that deletes something and inserts nothing.
func IsDeletion(data []byte) bool {
	if len(data) == 0 || data[0] != 0 {
		return false
	}
	update, err := ParseUpdate(data)
	return err == nil && !update.IsEmpty()
}

// ParseClientUpdate also bounds the clients, structs and deleted ranges of an update, because one takes
// as little as 2 bytes to encode and about 50 to hold.
func ParseClientUpdate(data []byte) (*Update, error) {
	return parseUpdate(data, getClientEntryLimit(data), nil)
}

func parseUpdate(data []byte, maxEntries int, yield yielder) (*Update, error) {
	d := updateDecoder{decoder: decoder{data: data, yield: yield}, maxEntries: maxEntries}
	update := &Update{insertions: d.readInsertions(), deletions: d.readDeletions(), encoded: data}
	if err := d.finish(); err != nil {
		return nil, updateError{err}
	}
	return update, nil
}

type updateDecoder struct {
	decoder
	entryCount, maxEntries int
	// known, unless it is nil, has the elements whose blocks readInsertions omits. hasOmitted is set once it has.
	known      *Document
	hasOmitted bool
}

func (d *updateDecoder) readDeletion(client uint64) clockRange {
	start, length := d.readUint(), d.readUint()
	if length == 0 || start+length > maxSafeInteger {
		d.fail("deletion %d:%d has invalid length %d", client, start, length)
	}
	return clockRange{start, start + length}
}

// parseAddition returns what the valid update in data adds to the document. It allocates no block that the document has.
func (d *Document) parseAddition(data []byte) *Update {
	parser := updateDecoder{decoder: decoder{data: data}, maxEntries: math.MaxInt, known: d}
	update := &Update{insertions: parser.readInsertions(), deletions: parser.readDeletions()}
	if err := parser.finish(); err != nil {
		panic(err)
	}
	if !parser.hasOmitted {
		update.encoded = data
	}
	return d.Subtract(update)
}

// readCount returns the length of a list, which is small enough to allocate at once.
func (d *updateDecoder) readCount() int {
	const minEntryBytes = 2
	count := d.readUint()
	if count > uint64(len(d.data)-d.offset)/minEntryBytes {
		d.fail("a list of %d entries is truncated", count)
	} else if d.entryCount += int(count); d.entryCount > d.maxEntries {
		d.fail("more than %d structs and deletions", d.maxEntries)
	}
	if d.err != nil {
		return 0
	}
	return int(count)
}

func (d *updateDecoder) readInsertions() []clientBlocks {
	insertions := make([]clientBlocks, d.readCount())
	for index := range insertions {
		count, id := d.readCount(), itemID{d.readUint(), d.readUint()}
		var known rangeSet
		if d.known != nil {
			known = d.known.getClient(id.client).inserted.getSet()
		}
		var blocks []block
		for remaining := count; remaining > 0 && d.err == nil; remaining-- {
			next := d.readBlock(id)
			id.clock = next.end
			d.yield.countBlock(remaining)
			switch {
			case d.err != nil || next.getKind() == kindSkip:
			case len(known) > 0 && known.containsRange(next.clockRange):
				d.hasOmitted = true
			case blocks == nil:
				blocks = append(allocation.MakeSlice[block](remaining), next)
			default:
				blocks = append(blocks, next)
			}
		}
		insertions[index] = clientBlocks{id.client, blocks}
	}
	sortSections(&d.decoder, insertions, func(section clientBlocks) uint64 { return section.client })
	return slices.DeleteFunc(insertions, func(section clientBlocks) bool { return len(section.blocks) == 0 })
}

func (d *updateDecoder) readDeletions() []clientRanges {
	deletions := make([]clientRanges, d.readCount())
	for index := range deletions {
		client, ranges := d.readUint(), make([]clockRange, 0, d.readCount())
		for len(ranges) < cap(ranges) && d.err == nil {
			ranges = append(ranges, d.readDeletion(client))
		}
		deletions[index] = clientRanges{client, normalizeRanges(ranges)}
	}
	sortSections(&d.decoder, deletions, func(section clientRanges) uint64 { return section.client })
	return slices.DeleteFunc(deletions, func(section clientRanges) bool { return len(section.ranges) == 0 })
}

// sortSections sorts by descending client, and fails d if a client has two sections.
func sortSections[Section any](d *decoder, sections []Section, getClient func(Section) uint64) {
	slices.SortFunc(sections, func(a, b Section) int { return cmp.Compare(getClient(b), getClient(a)) })
	for index := 1; index < len(sections); index++ {
		if client := getClient(sections[index]); client == getClient(sections[index-1]) {
			d.fail("client %d is listed twice", client)
			return
		}
	}
}

// IsEmpty reports whether the update neither inserts nor deletes.
func (u *Update) IsEmpty() bool {
	return len(u.insertions) == 0 && len(u.deletions) == 0
}

// HasInsertions reports whether the update holds at least one element.
func (u *Update) HasInsertions() bool {
	return len(u.insertions) > 0
}

// HasDeletions reports whether the update deletes at least one element.
func (u *Update) HasDeletions() bool {
	return len(u.deletions) > 0
}

func (u *Update) getDeletionsByClient() map[uint64]rangeSet {
	deletions := make(map[uint64]rangeSet, len(u.deletions))
	for _, deletion := range u.deletions {
		deletions[deletion.client] = deletion.ranges
	}
	return deletions
}

// listTombstones returns the clocks of the blocks without content.
func (c clientBlocks) listTombstones() (tombstones rangeSet) {
	for _, next := range c.blocks {
		if next.getKind().isTombstone() {
			tombstones = tombstones.appendRange(next.clockRange)
		}
	}
	return tombstones
}

// HasMapWrites reports whether the update may set a map key, which deletes a concurrent value of that key
// or the new one.
func (u *Update) HasMapWrites() bool {
	return slices.ContainsFunc(u.insertions, func(insertion clientBlocks) bool {
		return slices.ContainsFunc(insertion.blocks, func(next block) bool { return next.encoded[0]&flagMapKey != 0 })
	})
}

// MemoryBytes estimates the heap memory that a parsed update retains.
func (u *Update) MemoryBytes() int {
	sizeBytes := len(u.encoded)
	for _, insertion := range u.insertions {
		sizeBytes += clientMemoryBytes + len(insertion.blocks)*blockMemoryBytes
	}
	for _, deletion := range u.deletions {
		sizeBytes += clientMemoryBytes + len(deletion.ranges)*rangeMemoryBytes
	}
	return sizeBytes
}

// CountDeletions returns the number of elements that the update deletes, or limit if that is lower.
func (u *Update) CountDeletions(limit int) int {
	count := uint64(0)
	for _, deletion := range u.deletions {
		for _, deleted := range deletion.ranges {
			count = min(count+deleted.getLength(), uint64(limit))
		}
	}
	return int(count)
}

// Encode returns the update's bytes. The caller must not modify them.
func (u *Update) Encode() []byte {
	if u.encoded != nil {
		return u.encoded
	}
	buffer := rope{tail: appendUints(nil, uint64(len(u.insertions)))}
	var section sectionEncoder
	for _, insertion := range u.insertions {
		for _, next := range insertion.blocks {
			section.addBlock(next)
		}
		section.flushSection(&buffer, insertion.client)
	}
	buffer.tail = appendDeletions(buffer.tail, u.deletions)
	return buffer.joinParts(nil)
}

func appendDeletions(buffer []byte, deletions []clientRanges) []byte {
	buffer = appendUints(buffer, uint64(len(deletions)))
	for _, deletion := range deletions {
		buffer = appendUints(buffer, deletion.client, uint64(len(deletion.ranges)))
		for _, deleted := range deletion.ranges {
			buffer = appendUints(buffer, deleted.start, deleted.getLength())
		}
	}
	return buffer
}

// sectionEncoder encodes one client's ascending blocks, with a skip struct for each gap.
type sectionEncoder struct {
	clockRange
	structCount uint64
	body        rope
}

func (e *sectionEncoder) addBlock(next block) {
	e.beginStruct(next.clockRange)
	e.body.appendData(next.encoded)
}

// addItem takes payload instead of that of next.
func (e *sectionEncoder) addItem(next *item, payload *rope) {
	e.beginStruct(next.clockRange)
	e.body.tail = appendItemHeader(e.body.tail, next, payload.getLength())
	e.body.takeRope(payload)
}

func (e *sectionEncoder) beginStruct(next clockRange) {
	if e.structCount == 0 {
		e.start = next.start
	} else if next.start > e.end {
		e.body.tail = appendUints(e.body.tail, uint64(kindSkip), next.start-e.end)
		e.structCount++
	}
	e.end = next.end
	e.structCount++
}

// flushSection appends the section to buffer and resets the encoder.
func (e *sectionEncoder) flushSection(buffer *rope, client uint64) {
	buffer.tail = appendUints(buffer.tail, e.structCount, client, e.start)
	buffer.takeRope(&e.body)
	*e = sectionEncoder{body: e.body}
}
