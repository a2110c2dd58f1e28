package cache

import (
	"container/list"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// A run of edits ends at each multiple of segmentEditCount, so that a small page is a slice of one segment.
	segmentEditCount = 4096
	maxSegmentBytes  = 2 << 20
	// overheadBytes is the memory of a decoded edit or snapshot, apart from its data.
	overheadBytes = 160
)

// segment is the unit of eviction: a snapshot, a run of edits, or one edit that arrives in fragments.
// It only grows at its end, so readers may keep slices of it.
type segment struct {
	document *document
	start    Position
	snapshot *wire.Snapshot
	edits    []*wire.Edit
	// missingBytes is how much of the data of the snapshot, or of the only edit, has not arrived.
	missingBytes      int
	isAllocating      bool
	allocationWaiters []func()
	// sizeBytes includes missingBytes.
	sizeBytes               int
	pinCount                int
	usedAt, downloadedUntil time.Duration
	element                 *list.Element
}

func (s *segment) hasPosition(position Position) bool {
	if s.snapshot != nil {
		return comparePositions(s.start, position) == 0
	}
	return comparePositions(s.start, position) <= 0 && comparePositions(position, s.start.skipEdits(len(s.edits))) < 0
}

// listEdits returns the edits of needed, which starts in s.
func (s *segment) listEdits(needed span) []*wire.Edit {
	return slices.Clip(s.edits[needed.Seq-s.start.Seq : min(needed.endSeq-s.start.Seq, uint64(len(s.edits)))])
}

// getData returns what has arrived of the snapshot or the edit at position. It accepts a nil segment.
func (s *segment) getData(position Position) []byte {
	switch {
	case s == nil:
		return nil
	case s.snapshot != nil:
		return s.snapshot.Data
	default:
		return s.edits[position.Seq-s.start.Seq].Data
	}
}

// storeContent adds the content of page to the cache. It fails if the node has no memory for it.
func (d *document) storeContent(page *wire.Page, fragment *wire.Fragment) *wire.Error {
	if fragment != nil {
		return d.storeFragment(page, int(fragment.Offset), int(fragment.TotalBytes))
	}
	if page.Snapshot != nil {
		if failure := d.storeFragment(page, 0, len(page.Snapshot.Data)); failure != nil {
			return failure
		}
	}
	return d.storeEdits(page.HistoryId, page.Edits)
}

// storeFragment ignores data that does not continue what is cached.
func (d *document) storeFragment(page *wire.Page, offset, totalBytes int) *wire.Error {
	start := Position{HistoryID: page.HistoryId, SnapshotIndex: page.SnapshotIndex, Seq: page.Snapshot.GetSeq()}
	if page.Snapshot == nil {
		start.SnapshotIndex, start.Seq = 0, page.Edits[0].Seq-1
	}
	s := d.findSegment(start)
	stored, data := s.getData(start), getFirstData(page)
	if offset > len(stored) || s != nil && offset+len(data) <= len(stored) {
		return nil
	}
	if s == nil {
		if failure := d.cache.memory.reserveBytes(totalBytes + overheadBytes); failure != nil {
			return failure
		}
		s = d.addSegment(start)
		s.addBytes(totalBytes + overheadBytes)
		if len(data) < totalBytes {
			stored = s.allocateData(totalBytes)
		}
	}
	if len(data) < totalBytes {
		data = append(stored, data[len(stored)-offset:]...)
	}
	s.missingBytes, s.snapshot = totalBytes-len(data), page.Snapshot
	if page.Snapshot == nil {
		s.edits = page.Edits
	}
	s.setData(data)
	return nil
}

// setData replaces the snapshot or the only edit with a copy that has data.
func (s *segment) setData(data []byte) {
	if s.snapshot != nil {
		s.snapshot = &wire.Snapshot{Seq: s.start.Seq, Data: data}
	} else {
		s.edits = []*wire.Edit{s.edits[0].CopyWithData(data)}
	}
}

// allocateData returns the buffer for the fragments of s. A large one follows later, and transfers wait for it.
func (s *segment) allocateData(totalBytes int) []byte {
	if totalBytes <= maxSegmentBytes {
		return make([]byte, 0, totalBytes)
	}
	s.isAllocating = true
	s.document.cache.env.Allocate(totalBytes, func(buffer []byte) {
		if s.isAllocating = false; s.missingBytes > 0 {
			s.setData(append(buffer, s.getData(s.start)...))
		}
		for _, resume := range s.allocationWaiters {
			resume()
		}
		s.allocationWaiters = nil
	})
	return nil
}

func (d *document) storeEdits(historyID uint64, edits []*wire.Edit) *wire.Error {
	for len(edits) > 0 {
		added := span{Position{HistoryID: historyID, Seq: edits[0].Seq - 1}, edits[len(edits)-1].Seq}
		switch s := d.findSegment(added.Position); {
		case s == nil:
			endSeq := min(added.endSeq, getAlignedEnd(added.Seq))
			if gapEndSeq := d.findGapEnd(added.Position); gapEndSeq != 0 {
				endSeq = min(endSeq, gapEndSeq)
			}
			if failure := d.storeRun(added.Position, edits[:endSeq-added.Seq]); failure != nil {
				return failure
			}
			edits = edits[endSeq-added.Seq:]
		case s.missingBytes > 0:
			s.edits, s.missingBytes = []*wire.Edit{edits[0]}, 0
		default:
			edits = edits[len(s.listEdits(added)):]
		}
	}
	return nil
}

// getAlignedEnd returns the first multiple of segmentEditCount above seq.
func getAlignedEnd(seq uint64) uint64 { return seq - seq%segmentEditCount + segmentEditCount }

// storeRun stores edits, which start at start, are not cached and fit one segment.
func (d *document) storeRun(start Position, edits []*wire.Edit) *wire.Error {
	sizeBytes := getMemoryBytes(&wire.Page{Edits: edits})
	if failure := d.cache.memory.reserveBytes(sizeBytes); failure != nil {
		return failure
	}
	var s *segment
	if start.Seq%segmentEditCount != 0 {
		s = d.findSegment(Position{HistoryID: start.HistoryID, Seq: start.Seq - 1})
	}
	if s == nil || s.missingBytes > 0 || s.sizeBytes+sizeBytes > maxSegmentBytes {
		s = d.addSegment(start)
	}
	s.edits = append(s.edits, edits...)
	s.addBytes(sizeBytes)
	return nil
}

func getMemoryBytes(page *wire.Page) int {
	sizeBytes := len(page.Snapshot.GetData())
	for _, edit := range page.Edits {
		sizeBytes += len(edit.Data) + overheadBytes
	}
	return sizeBytes
}

func (d *document) addSegment(start Position) *segment {
	s := &segment{document: d, start: start}
	d.segments = slices.Insert(d.segments, d.countSegments(start), s)
	d.cache.memory.addSegment(s)
	return s
}

func (s *segment) addBytes(sizeBytes int) {
	s.sizeBytes += sizeBytes
	s.document.sizeBytes += sizeBytes
}
