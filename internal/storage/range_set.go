package storage

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/bivane/fabric/internal/format/disk"
)

// rangeSet is a union of key ranges, stored as disjoint ranges in order.
type rangeSet struct{ *btree.BTreeG[disk.KeyRange] }

func newRangeSet() rangeSet {
	isLess := func(a, b disk.KeyRange) bool { return bytes.Compare(a.Start, b.Start) < 0 }
	return rangeSet{btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true, Degree: 8})}
}

// addRange keeps the slices of added.
func (s rangeSet) addRange(added disk.KeyRange) {
	for {
		last := s.findLastFrom(added.End)
		if last.End == nil || bytes.Compare(last.End, added.Start) < 0 {
			s.Set(added)
			return
		}
		s.Delete(last)
		added = added.Union(last)
	}
}

// findLastFrom returns the last range that starts at or before key, or an empty range.
func (s rangeSet) findLastFrom(key []byte) (last disk.KeyRange) {
	s.Descend(disk.KeyRange{Start: key}, func(candidate disk.KeyRange) bool {
		last = candidate
		return false
	})
	return last
}

// findEnd returns the end of the range that contains key, or nil.
func (s rangeSet) findEnd(key []byte) []byte {
	if end := s.findLastFrom(key).End; bytes.Compare(key, end) < 0 {
		return end
	}
	return nil
}

// overlapsRange reports whether some key of bounds is in the set.
func (s rangeSet) overlapsRange(bounds disk.KeyRange) (overlaps bool) {
	s.Descend(disk.KeyRange{Start: bounds.End}, func(candidate disk.KeyRange) bool {
		overlaps = candidate.Overlaps(bounds)
		return bytes.Equal(candidate.Start, bounds.End)
	})
	return overlaps
}
