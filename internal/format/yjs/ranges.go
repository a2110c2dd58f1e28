package yjs

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// clockRange is the half-open interval [start, end) of one client's clocks.
type clockRange struct {
	start, end uint64
}

func (r clockRange) getLength() uint64 {
	return r.end - r.start
}

// rangeSet holds ascending, non-empty ranges that neither overlap nor touch.
type rangeSet []clockRange

// normalizeRanges converts non-empty ranges in any order to a rangeSet, in place.
func normalizeRanges(ranges []clockRange) rangeSet {
	slices.SortFunc(ranges, func(a, b clockRange) int { return cmp.Compare(a.start, b.start) })
	set := rangeSet(ranges[:0])
	for _, next := range ranges {
		set = set.appendRange(next)
	}
	return set
}

// appendRange adds a range that starts no earlier than the last one.
func (s rangeSet) appendRange(next clockRange) rangeSet {
	if last := len(s) - 1; last >= 0 && next.start <= s[last].end {
		s[last].end = max(s[last].end, next.end)
		return s
	}
	return append(s, next)
}

// addSet returns the union of both sets. It reuses the memory of s, and never that of other.
func (s rangeSet) addSet(other rangeSet) rangeSet {
	if len(other) == 0 {
		return s
	}
	first := sort.Search(len(s), func(index int) bool { return s[index].end >= other[0].start })
	var storage [4]clockRange
	merged, next := rangeSet(storage[:0]), first
	for _, added := range other {
		for ; next < len(s) && s[next].start <= added.start; next++ {
			merged = merged.appendRange(s[next])
		}
		merged = merged.appendRange(added)
	}
	for ; next < len(s) && s[next].start <= merged[len(merged)-1].end; next++ {
		merged = merged.appendRange(s[next])
	}
	return slices.Replace(s, first, next, merged...)
}

// searchRange returns the index of the first range that ends after clock.
func (s rangeSet) searchRange(clock uint64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].end > clock })
}

// partitionRange yields the consecutive parts of whole, each with whether the set contains it.
func (s rangeSet) partitionRange(whole clockRange) iter.Seq2[clockRange, bool] {
	return func(yield func(clockRange, bool) bool) {
		index := s.searchRange(whole.start)
		for clock := whole.start; clock < whole.end; {
			end, isContained := whole.end, index < len(s) && s[index].start <= clock
			if isContained {
				end = min(end, s[index].end)
				index++
			} else if index < len(s) {
				end = min(end, s[index].start)
			}
			if !yield(clockRange{clock, end}, isContained) {
				return
			}
			clock = end
		}
	}
}

// subtractSet returns the parts of s that other does not contain.
func (s rangeSet) subtractSet(other rangeSet) (remainder rangeSet) {
	for _, whole := range s {
		for part, isContained := range other.partitionRange(whole) {
			if !isContained {
				remainder = append(remainder, part)
			}
		}
	}
	return remainder
}

// overlapsRange reports whether the set contains any clock of other.
func (s rangeSet) overlapsRange(other clockRange) bool {
	index := s.searchRange(other.start)
	return index < len(s) && s[index].start < other.end
}

// containsRange reports whether the set contains every clock of other.
func (s rangeSet) containsRange(other clockRange) bool {
	index := s.searchRange(other.start)
	return index < len(s) && s[index].start <= other.start && other.end <= s[index].end
}

// maxMovedRangeCount bounds the ranges that one addition to a rangeBuffer moves, apart from a flush.
const maxMovedRangeCount = 1024

// rangeBuffer is the union of two sets. An addition to a rangeSet moves all later ranges, so a series in
// descending order would take quadratic time. Here such additions collect in recent, and are merged together.
type rangeBuffer struct{ flushed, recent rangeSet }

// getSet flushes the buffer. The caller must not modify the result.
func (b *rangeBuffer) getSet() rangeSet {
	if len(b.recent) > 0 {
		b.flushed, b.recent = b.flushed.addSet(b.recent), nil
	}
	return b.flushed
}

func (b *rangeBuffer) addSet(other rangeSet) {
	if index := len(b.flushed) - maxMovedRangeCount; index <= 0 || len(other) == 0 || b.flushed[index].start <= other[0].start {
		b.flushed = b.flushed.addSet(other)
	} else if b.recent = b.recent.addSet(other); len(b.recent) > maxMovedRangeCount {
		b.getSet()
	}
}

func (b *rangeBuffer) cloneBuffer() rangeBuffer {
	return rangeBuffer{flushed: slices.Clone(b.getSet())}
}

// subtractFromSet returns the parts of source that the buffer does not contain.
func (b *rangeBuffer) subtractFromSet(source rangeSet) rangeSet {
	if len(b.recent) > 0 {
		source = source.subtractSet(b.recent)
	}
	return source.subtractSet(b.flushed)
}

// subtractFromBlocks is subtractBlocks with the ranges of the buffer.
func (b *rangeBuffer) subtractFromBlocks(source clientBlocks) (remainder []block, overlaps bool) {
	if len(b.recent) > 0 {
		source.blocks, overlaps = subtractBlocks(source, b.recent)
	}
	remainder, overlapsFlushed := subtractBlocks(source, b.flushed)
	return remainder, overlaps || overlapsFlushed
}
