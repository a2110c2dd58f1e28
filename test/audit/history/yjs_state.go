package history

import "slices"

// ResidentAuthorBit is set in the authors of resident documents, whose text repeats ResidentMarker.
const ResidentAuthorBit = 1 << 30

// Span is a run of one Yjs author's characters that an update inserts or deletes.
type Span struct {
	Author     uint64 `json:"author"`
	Clock      uint64 `json:"clock"`
	Length     uint64 `json:"length"`
	IsDeletion bool   `json:"is_deletion,omitzero"`
	// Digest is empty for a deletion, and for an insertion whose text was garbage-collected.
	Digest string `json:"digest,omitzero"`
}

// GenerateText returns the characters that the span's author inserts at its clocks.
func (s Span) GenerateText() []byte {
	text := make([]byte, s.Length)
	for index := range text {
		if position := s.Author + s.Clock + uint64(index); s.Author&ResidentAuthorBit != 0 {
			text[index] = ResidentMarker[position%uint64(len(ResidentMarker))]
		} else {
			text[index] = 'a' + byte(position*0x9e3779b97f4a7c15>>40%26)
		}
	}
	return text
}

// YjsState is the set of inserted and deleted characters of a Yjs document. Its intervals neither
// touch nor overlap, and are never changed in place, so a shallow clone is independent.
type YjsState map[YjsKey][]interval

// YjsKey selects the insertions or the deletions of an author.
type YjsKey struct {
	Author     uint64
	IsDeletion bool
}

type interval struct{ start, end uint64 }

// GetKey returns the part of a YjsState that the span changes.
func (s Span) GetKey() YjsKey { return YjsKey{s.Author, s.IsDeletion} }

// ApplySpans adds spans to the state.
func (s YjsState) ApplySpans(spans ...Span) {
	for _, span := range spans {
		merged := interval{span.Clock, span.Clock + span.Length}
		var separate []interval
		for _, other := range s[span.GetKey()] {
			if other.end < merged.start || merged.end < other.start {
				separate = append(separate, other)
			} else {
				merged = interval{min(merged.start, other.start), max(merged.end, other.end)}
			}
		}
		s[span.GetKey()] = append(separate, merged)
	}
}

// FindFirstMissingClock returns the lowest clock from start on that the state lacks.
func (s YjsState) FindFirstMissingClock(key YjsKey, start uint64) uint64 {
	index := slices.IndexFunc(s[key], func(held interval) bool { return held.start <= start && start < held.end })
	if index < 0 {
		return start
	}
	return s[key][index].end
}

// Contains reports whether s has every insertion and deletion of other.
func (s YjsState) Contains(other YjsState) bool {
	for key, intervals := range other {
		if slices.ContainsFunc(intervals, func(expected interval) bool { return s.FindFirstMissingClock(key, expected.start) < expected.end }) {
			return false
		}
	}
	return true
}
