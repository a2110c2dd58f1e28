package storage

import (
	"bytes"
	"cmp"
	"runtime"
	"slices"

	"github.com/tidwall/btree"

	"github.com/bivane/fabric/internal/format/disk"
)

const (
	// indexEntryBytes approximates the memory of a key in the index.
	indexEntryBytes = 56
	cacheLineBytes  = 64
	// maxUnindexedWrites take under a millisecond to index.
	maxUnindexedWrites = 2048
)

// memtable holds the writes of one log segment.
type memtable struct {
	*keyOrder
	// points has the last write of each key, unless a later range deletion covers the key.
	points *btree.BTreeG[indexEntry]
	// unindexed has the writes that points lacks. Inserting them in key order saves cache misses.
	unindexed     []indexEntry
	unindexedKeys keyFilter
	// deleted hides keys of older memtables and of Pebble.
	deleted rangeSet
	// fileBytes is the size of the sealed memtable as a table, or 0 until the flusher has measured it.
	fileBytes uint64
}

func newMemtable() *memtable {
	order := &keyOrder{}
	isLess := func(a, b indexEntry) bool { return order.compareKeys(a, b) < 0 }
	points := btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true, Degree: 16})
	return &memtable{keyOrder: order, points: points, deleted: newRangeSet()}
}

func (m *memtable) countBytes() int {
	return m.byteCount + indexEntryBytes*(m.points.Len()+len(m.unindexed)+m.deleted.Len())
}

// applyRecord copies r.
func (m *memtable) applyRecord(r record) { m.applyStoredRecord(m.addRecord(r)) }

// applyStoredRecord takes a record that the arena has. Its address is above those of all earlier ones.
func (m *memtable) applyStoredRecord(at address) {
	r := m.getRecord(at)
	if r.kind == kindDeleteRange {
		m.deleteRange(disk.KeyRange{Start: r.key, End: r.value})
		return
	}
	m.unindexedKeys.addKey(r.key)
	m.unindexed = append(m.unindexed, makeIndexEntry(r.key, at))
	if len(m.unindexed) == maxUnindexedWrites {
		m.indexWrites()
	}
}

// indexWrites moves the unindexed writes to points. Without any, it does not modify the memtable.
func (m *memtable) indexWrites() {
	if len(m.unindexed) == 0 {
		return
	}
	slices.SortFunc(m.unindexed, func(a, b indexEntry) int {
		if order := m.compareKeys(a, b); order != 0 {
			return order
		}
		return cmp.Compare(a.address, b.address)
	})
	var hint btree.PathHint
	for _, entry := range m.unindexed {
		m.points.SetHint(entry, &hint)
	}
	m.unindexed, m.unindexedKeys = m.unindexed[:0], keyFilter{}
}

func (m *memtable) deleteRange(deleted disk.KeyRange) {
	m.indexWrites()
	var entries []indexEntry
	for covered := m.newCursor(deleted); covered.isValid; covered.advance() {
		entries = append(entries, covered.iterator.Item())
	}
	for _, entry := range entries {
		m.points.Delete(entry)
	}
	m.deleted.addRange(deleted)
}

// encodeRecords returns the records that build an equal memtable, which lack every overwritten or deleted value.
func (m *memtable) encodeRecords() (records []byte) {
	m.indexWrites()
	for deleted := m.deleted.Iter(); deleted.Next(); {
		records = appendRecord(records, record{kindDeleteRange, deleted.Item().Start, deleted.Item().End})
	}
	m.visitPoints(wholeFlush.KeyRange, func(r record) bool {
		records = appendRecord(records, r)
		return true
	})
	return records
}

// findRecord returns the write that decides the value of key, if the memtable has one.
func (m *memtable) findRecord(key []byte) (r record, found bool) {
	if m.unindexedKeys.mayContain(key) {
		m.indexWrites()
	}
	if entry, found := m.points.Get(m.makeSearchEntry(key)); found {
		return m.getRecord(entry.address), true
	}
	return record{kind: kindDelete}, m.deleted.findEnd(key) != nil
}

// visitPoints visits the point writes within bounds in key order until visit returns false.
func (m *memtable) visitPoints(bounds disk.KeyRange, visit func(record) bool) {
	var touched byte
	visitEntry := func(entry indexEntry) bool {
		write := m.getRecord(entry.address)
		return bytes.Compare(write.key, bounds.Start) < 0 || bytes.Compare(write.key, bounds.End) < 0 && visit(write)
	}
	m.points.Walk(func(entries []indexEntry) bool {
		if len(entries) == 0 || bytes.Compare(m.getRecord(entries[len(entries)-1].address).key, bounds.Start) < 0 {
			return true
		}
		// These loads are independent, so the processor overlaps their cache misses.
		for _, entry := range entries {
			data := m.getBytes(entry.address)
			touched += data[0] + data[min(cacheLineBytes, len(data)-1)] + data[min(2*cacheLineBytes, len(data)-1)]
		}
		return !slices.ContainsFunc(entries, func(entry indexEntry) bool { return !visitEntry(entry) })
	})
	runtime.KeepAlive(touched)
}

// hasWrites reports whether the indexed table has a point write or a range deletion within bounds.
func (m *memtable) hasWrites(bounds disk.KeyRange) (found bool) {
	m.visitPoints(bounds, func(record) bool {
		found = true
		return false
	})
	return found || slices.ContainsFunc(m.deleted.Items(), bounds.Overlaps)
}

// cursor iterates over the point writes in a range of a memtable.
type cursor struct {
	record
	isValid  bool
	table    *memtable
	iterator btree.IterG[indexEntry]
	end      []byte
}

func (m *memtable) newCursor(bounds disk.KeyRange) cursor {
	m.indexWrites()
	c := cursor{table: m, iterator: m.points.Iter(), end: bounds.End}
	c.loadRecord(c.iterator.Seek(m.makeSearchEntry(bounds.Start)))
	return c
}

func (c *cursor) advance() { c.loadRecord(c.iterator.Next()) }

func (c *cursor) loadRecord(hasEntry bool) {
	if hasEntry {
		c.record = c.table.getRecord(c.iterator.Item().address)
	}
	c.isValid = hasEntry && bytes.Compare(c.key, c.end) < 0
}
