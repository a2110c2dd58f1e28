package storage

import (
	"bytes"

	"github.com/tidwall/btree"
)

// keyRange is [start, end).
type keyRange struct{ start, end []byte }

// rangeSet is a union of key ranges, stored as disjoint ranges in order.
type rangeSet struct{ *btree.BTreeG[keyRange] }

func newRangeSet() rangeSet {
	isLess := func(a, b keyRange) bool { return bytes.Compare(a.start, b.start) < 0 }
	return rangeSet{btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true, Degree: 8})}
}

// addRange keeps the slices of added.
func (s rangeSet) addRange(added keyRange) {
	for {
		last := s.findLastFrom(added.end)
		if last.end == nil || bytes.Compare(last.end, added.start) < 0 {
			s.Set(added)
			return
		}
		s.Delete(last)
		if bytes.Compare(last.start, added.start) < 0 {
			added.start = last.start
		}
		if bytes.Compare(last.end, added.end) > 0 {
			added.end = last.end
		}
	}
}

// findLastFrom returns the last range that starts at or before key, or an empty range.
func (s rangeSet) findLastFrom(key []byte) (last keyRange) {
	s.Descend(keyRange{start: key}, func(candidate keyRange) bool {
		last = candidate
		return false
	})
	return last
}

// findEnd returns the end of the range that contains key, or nil.
func (s rangeSet) findEnd(key []byte) []byte {
	if end := s.findLastFrom(key).end; bytes.Compare(key, end) < 0 {
		return end
	}
	return nil
}
