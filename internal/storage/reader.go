package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/bivane/fabric/internal/format/disk"
)

// reader implements host.Reader by merging memtables over a view.
type reader struct {
	// memtables is ordered from the newest. The view may already have the writes of the oldest ones.
	memtables []*memtable
	base      view
	fail      failureHandler
}

// Get implements host.Reader.
func (r *reader) Get(key []byte) ([]byte, bool) {
	for _, table := range r.memtables {
		if write, found := table.findRecord(key); found && write.kind == kindSet {
			return bytes.Clone(write.value), true
		} else if found {
			return nil, false
		}
	}
	value, found, err := r.base.getValue(key)
	r.fail.check(err)
	return value, found
}

// Scan implements host.Reader.
func (r *reader) Scan(start, end []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(start, end) >= 0 {
		return
	}
	iterator, err := r.base.acquireIterator(keyRange{start, end})
	r.fail.check(err)
	prefixLength := disk.GetPrefixLength(start)
	hasOnePrefix := prefixLength == disk.GetPrefixLength(end) && bytes.HasPrefix(end, start[:prefixLength])
	stored := storedScan{reader: r, iterator: iterator, end: end, hasOnePrefix: hasOnePrefix}
	stored.seekKey(start)
	cursors := make([]cursor, 0, 2)
	for _, table := range r.memtables {
		cursors = append(cursors, table.newCursor(keyRange{start, end}))
	}
	r.mergeScans(cursors, &stored, visit)
	r.fail.check(r.base.releaseIterator(iterator))
}

func (r *reader) mergeScans(cursors []cursor, stored *storedScan, visit func(key, value []byte) bool) {
	for index := findLowestCursor(cursors); index >= 0; index = findLowestCursor(cursors) {
		write := cursors[index].record
		if !stored.visitBelow(write.key, visit) {
			return
		}
		if write.kind == kindSet && findDeletedEnd(r.memtables[:index], write.key) == nil && !visit(write.key, write.value) {
			return
		}
		for older := index; older < len(cursors); older++ {
			if cursors[older].isValid && bytes.Equal(cursors[older].key, write.key) {
				cursors[older].advance()
			}
		}
		if stored.isValid && bytes.Equal(stored.iterator.Key(), write.key) {
			stored.isValid = stored.iterator.Next()
		}
	}
	stored.visitBelow(stored.end, visit)
}

// findLowestCursor returns the index of the first cursor at the lowest key, or -1 if all have ended.
func findLowestCursor(cursors []cursor) int {
	lowest := -1
	for index := range cursors {
		if cursors[index].isValid && (lowest < 0 || bytes.Compare(cursors[index].key, cursors[lowest].key) < 0) {
			lowest = index
		}
	}
	return lowest
}

// findDeletedEnd returns the end of a range deletion in memtables that covers key, or nil.
func findDeletedEnd(memtables []*memtable, key []byte) []byte {
	for _, table := range memtables {
		if end := table.deleted.findEnd(key); end != nil {
			return end
		}
	}
	return nil
}

// storedScan is the part of a scan that reads Pebble.
type storedScan struct {
	*reader
	iterator *pebble.Iterator
	end      []byte
	// hasOnePrefix means that all keys of the scan share a prefix, so Bloom filters apply.
	hasOnePrefix bool
	isValid      bool
}

func (s *storedScan) seekKey(key []byte) {
	switch {
	case bytes.Compare(key, s.end) >= 0:
		s.isValid = false
	case s.hasOnePrefix:
		s.isValid = s.iterator.SeekPrefixGE(key)
	default:
		s.isValid = s.iterator.SeekGE(key)
	}
}

// visitBelow visits the keys below end that no memtable's range deletes. It returns false if visit did.
func (s *storedScan) visitBelow(end []byte, visit func(key, value []byte) bool) bool {
	for s.isValid && bytes.Compare(s.iterator.Key(), end) < 0 {
		if deletedEnd := findDeletedEnd(s.memtables, s.iterator.Key()); deletedEnd != nil {
			s.seekKey(deletedEnd)
			continue
		}
		value, err := s.iterator.ValueAndErr()
		s.fail.check(err)
		if !visit(s.iterator.Key(), value) {
			return false
		}
		s.isValid = s.iterator.Next()
	}
	s.fail.check(s.iterator.Error())
	return true
}
