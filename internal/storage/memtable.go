package storage

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tidwall/btree"
)

// indexEntryBytes approximates the memory of a key in the index.
const indexEntryBytes = 56

// searchKeyAddress stands for memtable.searchKey.
const searchKeyAddress address = math.MaxUint64

// indexEntry has no pointers. It holds the first 24 bytes of its key, padded with zeros, so that most
// comparisons do not read the arena.
type indexEntry struct {
	high, middle, low uint64
	address           address
}

func makeIndexEntry(key []byte, at address) indexEntry {
	var head [24]byte
	copy(head[:], key)
	return indexEntry{binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:]), binary.BigEndian.Uint64(head[16:]), at}
}

// keyOrder orders the index entries of one arena.
type keyOrder struct {
	arena
	// searchKey is the key of the search in progress, which is not in the arena.
	searchKey []byte
}

func (o *keyOrder) getKey(at address) []byte {
	if at == searchKeyAddress {
		return o.searchKey
	}
	return o.getRecord(at).key
}

func (o *keyOrder) makeSearchEntry(key []byte) indexEntry {
	o.searchKey = key
	return makeIndexEntry(key, searchKeyAddress)
}

func (o *keyOrder) isLess(a, b indexEntry) bool {
	switch {
	case a.high != b.high:
		return a.high < b.high
	case a.middle != b.middle:
		return a.middle < b.middle
	case a.low != b.low:
		return a.low < b.low
	default:
		return bytes.Compare(o.getKey(a.address), o.getKey(b.address)) < 0
	}
}

// memtable holds the writes of one log segment.
type memtable struct {
	*keyOrder
	// points has the last write of each key, unless a later range deletion covers the key.
	points *btree.BTreeG[indexEntry]
	// deleted hides keys of older memtables and of Pebble.
	deleted rangeSet
	// undoLog and committedDeleted restore the state at the last markCommitted.
	undoLog          []undoStep
	committedDeleted rangeSet
}

// undoStep restores entry in the index if wasPresent, and otherwise removes it.
type undoStep struct {
	entry      indexEntry
	wasPresent bool
}

func newMemtable() *memtable {
	order, deleted := &keyOrder{}, newRangeSet()
	points := btree.NewBTreeGOptions(order.isLess, btree.Options{NoLocks: true, Degree: 16})
	return &memtable{keyOrder: order, points: points, deleted: deleted, committedDeleted: deleted}
}

func (m *memtable) countBytes() int {
	return m.byteCount + indexEntryBytes*(m.points.Len()+m.deleted.Len())
}

// applyRecord copies r.
func (m *memtable) applyRecord(r record) {
	at := m.addRecord(r)
	if r.kind == kindDeleteRange {
		stored := m.getRecord(at)
		m.deleteRange(keyRange{stored.key, stored.value})
		return
	}
	entry := makeIndexEntry(r.key, at)
	previous, wasPresent := m.points.Set(entry)
	if wasPresent {
		entry = previous
	}
	m.undoLog = append(m.undoLog, undoStep{entry, wasPresent})
}

func (m *memtable) deleteRange(deleted keyRange) {
	firstStep := len(m.undoLog)
	for covered := m.newCursor(deleted); covered.isValid; covered.advance() {
		m.undoLog = append(m.undoLog, undoStep{covered.iterator.Item(), true})
	}
	for _, step := range m.undoLog[firstStep:] {
		m.points.Delete(step.entry)
	}
	if m.deleted == m.committedDeleted {
		m.deleted = rangeSet{m.deleted.Copy()}
	}
	m.deleted.addRange(deleted)
}

func (m *memtable) markCommitted() { m.undoLog, m.committedDeleted = m.undoLog[:0], m.deleted }

// copyCommitted returns a read-only copy of the state at the last markCommitted. The trees are copied on write.
func (m *memtable) copyCommitted() *memtable {
	points := m.points.Copy()
	for _, step := range slices.Backward(m.undoLog) {
		if step.wasPresent {
			points.Set(step.entry)
		} else {
			points.Delete(step.entry)
		}
	}
	return &memtable{keyOrder: m.keyOrder, points: points, deleted: m.committedDeleted}
}

// findRecord returns the write that decides the value of key, if the memtable has one.
func (m *memtable) findRecord(key []byte) (r record, found bool) {
	if entry, found := m.points.Get(m.makeSearchEntry(key)); found {
		return m.getRecord(entry.address), true
	}
	return record{kind: kindDelete}, m.deleted.findEnd(key) != nil
}

// cursor iterates over the point writes in a range of a memtable.
type cursor struct {
	record
	isValid  bool
	table    *memtable
	iterator btree.IterG[indexEntry]
	end      []byte
}

func (m *memtable) newCursor(bounds keyRange) cursor {
	c := cursor{table: m, iterator: m.points.Iter(), end: bounds.end}
	c.loadRecord(c.iterator.Seek(m.makeSearchEntry(bounds.start)))
	return c
}

func (c *cursor) advance() { c.loadRecord(c.iterator.Next()) }

func (c *cursor) loadRecord(hasEntry bool) {
	if hasEntry {
		c.record = c.table.getRecord(c.iterator.Item().address)
	}
	c.isValid = hasEntry && bytes.Compare(c.key, c.end) < 0
}
