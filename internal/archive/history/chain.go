package history

import (
	"cmp"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

// chain is the fewest segments that cover what the archive has of one log. Both ends of their ranges ascend. Neighbours
// may overlap, because two owners have uploaded the same entries, or leave a gap.
type chain []*wire.ObjectName

// buildChain sorts segments by their first index.
func buildChain(segments []*wire.ObjectName) (selected chain) {
	slices.SortStableFunc(segments, func(a, b *wire.ObjectName) int {
		return cmp.Or(cmp.Compare(a.FirstIndex, b.FirstIndex), cmp.Compare(b.LastIndex, a.LastIndex))
	})
	for _, segment := range segments {
		switch count := len(selected); {
		case segment.LastIndex <= selected.getLastIndex():
		case count > 1 && segment.FirstIndex <= selected[count-2].LastIndex+1:
			selected[count-1] = segment
		default:
			selected = append(selected, segment)
		}
	}
	return selected
}

func (c chain) getLastIndex() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].LastIndex
}

// findRun returns the segments from the one with the log index firstIndex up to the next gap.
func (c chain) findRun(firstIndex uint64) chain {
	start, _ := slices.BinarySearchFunc(c, firstIndex, func(segment *wire.ObjectName, index uint64) int { return cmp.Compare(segment.LastIndex, index) })
	if start == len(c) || c[start].FirstIndex > firstIndex {
		return nil
	}
	end := start + 1
	for end < len(c) && c[end].FirstIndex <= c[end-1].LastIndex+1 {
		end++
	}
	return c[start:end]
}

// findEdit returns the index of the first segment that may have the edit seq, or -1.
func (c chain) findEdit(seq uint64) int {
	return slices.IndexFunc(c, func(segment *wire.ObjectName) bool { return segment.PreviousSeq < seq && seq <= segment.LastSeq })
}

// listRuns divides c at its gaps.
func (c chain) listRuns() (runs []chain) {
	for len(c) > 0 {
		run := c.findRun(c[0].FirstIndex)
		runs, c = append(runs, run), c[len(run):]
	}
	return runs
}

// resolveRange returns the segments with every log index from firstIndex to lastIndex, or nil if the archive has a gap there.
// It is the only proof of coverage, for reads, lists of versions, restores and the expiry.
func (c chain) resolveRange(firstIndex, lastIndex uint64) chain {
	run := c.findRun(firstIndex)
	if end := slices.IndexFunc(run, func(segment *wire.ObjectName) bool { return segment.LastIndex >= lastIndex }); end >= 0 {
		return run[:end+1]
	}
	return nil
}

// resolveEdits is resolveRange for the edits after the seq after, up to endSeq.
func (c chain) resolveEdits(after, endSeq uint64) chain {
	first, last := c.findEdit(after+1), c.findEdit(endSeq)
	if first < 0 || last < first {
		return nil
	}
	return c[first:].resolveRange(c[first].FirstIndex, c[last].LastIndex)
}

// selectEdits omits the segments without an edit, such as the parts of a large snapshot.
func (c chain) selectEdits() chain {
	return selectNames(c, func(segment *wire.ObjectName) bool { return segment.PreviousSeq < segment.LastSeq })
}
