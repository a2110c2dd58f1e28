package cache

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/host"
)

// minRetainedBytes keeps a document out of the cache if its content costs about as much as a confirmation.
const minRetainedBytes = 4 << 10

// document is the cached content of one document, and the work that waits for more of it.
type document struct {
	cache *Cache
	key   string
	// version is the newest that a confirmation has named. It only predicts what the next one will need.
	version version
	// segments are in order of their starts, and do not overlap.
	segments  []*segment
	sizeBytes int
	transfers []*transfer
	loads     map[loadID]*load
	// userCount includes streamCount.
	userCount, streamCount int
	// isForBackup is set while a backup is the document's only reader at this node.
	isForBackup bool
	usedAt      time.Duration
	// receivedAt is when a transfer last received content, or 0.
	receivedAt time.Duration
	// isEligible is set once a confirmation has shown that this node satisfies the document's residency.
	isEligible bool
	// discardTimer is nil unless a foreign document has been released.
	discardTimer *host.Timer
}

// acquireDocument returns the document of key. The caller must release it.
func (c *Cache) acquireDocument(key string) *document {
	d := c.documents[key]
	if d == nil {
		d = &document{cache: c, key: key}
		c.documents[key] = d
	}
	d.usedAt = c.env.Clock.Now()
	return d.acquire()
}

func (d *document) acquire() *document {
	d.userCount++
	return d
}

func (d *document) release() {
	d.userCount--
	if d.userCount == 0 && d.sizeBytes < minRetainedBytes {
		d.removeSegments(func(*segment) bool { return true })
	} else if d.userCount == 0 && d.mayBeForeign() {
		d.scheduleDiscard()
	}
}

// setVersion drops the other histories and the older snapshots, unless they are being read.
func (d *document) setVersion(confirmed version) {
	if confirmed.historyID == d.version.historyID && confirmed.snapshotIndex <= d.version.snapshotIndex {
		return
	}
	d.version = confirmed
	d.removeSegments(func(s *segment) bool {
		isReplaced := s.start.HistoryID != confirmed.historyID || s.snapshot != nil && s.start.SnapshotIndex < confirmed.snapshotIndex
		return isReplaced && s.pinCount == 0 && !s.isDownloaded()
	})
}

func (d *document) removeSegments(isRemoved func(*segment) bool) {
	d.segments = slices.DeleteFunc(d.segments, func(s *segment) bool {
		if !isRemoved(s) {
			return false
		}
		d.cache.memory.removeSegment(s)
		return true
	})
	if d.userCount == 0 && len(d.segments) == 0 {
		delete(d.cache.documents, d.key)
	}
}

// countSegments returns the number of segments that start at or before position.
func (d *document) countSegments(position Position) int {
	index, found := slices.BinarySearchFunc(d.segments, position, func(s *segment, target Position) int { return comparePositions(s.start, target) })
	if found {
		index++
	}
	return index
}

// findSegment returns the segment with the snapshot or the edit at position, or nil. It may be incomplete.
func (d *document) findSegment(position Position) *segment {
	if count := d.countSegments(position); count > 0 && d.segments[count-1].hasPosition(position) {
		return d.segments[count-1]
	}
	return nil
}

// skipCached returns the part of needed from the first byte that is not cached, and the size of what
// precedes it. It stops once that size has reached maxBytes.
func (d *document) skipCached(needed span, maxBytes int) (remaining span, cachedBytes int) {
	cachedBytes = -needed.Offset
	for !needed.isEmpty() && cachedBytes < maxBytes {
		s := d.findSegment(needed.Position)
		if s == nil || s.missingBytes > 0 {
			needed.Offset = len(s.getData(needed.Position))
			return needed, cachedBytes + needed.Offset
		}
		editCount := len(s.listEdits(needed))
		cachedBytes += s.sizeBytes / max(1, len(s.edits)) * max(1, editCount)
		needed.Position = needed.skipEdits(editCount)
	}
	return needed, cachedBytes
}

// isCached reports whether the byte at position is cached.
func (d *document) isCached(position Position) bool {
	s := d.findSegment(position)
	return s != nil && (s.missingBytes == 0 || position.Offset < len(s.getData(position)))
}

// findGapEnd returns the seq after which edits are cached again, or 0 if none are after start.
func (d *document) findGapEnd(start Position) uint64 {
	first := start.skipEdits(0)
	if start.SnapshotIndex != 0 && d.findSegment(first) != nil {
		return first.Seq
	}
	if index := d.countSegments(first); index < len(d.segments) {
		if next := d.segments[index]; next.start.HistoryID == start.HistoryID && next.snapshot == nil {
			return next.start.Seq
		}
	}
	return 0
}
