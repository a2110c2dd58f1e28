package storage

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/format/disk"
)

const (
	// An erasure removes its bytes from the log by writing the memtable's segment again, if that has at most
	// maxRewriteBytes. A flush would cost more, because every 16 tables start a compaction however small they are.
	maxRewriteBytes = 2 << 20
	// maxErasureFlushDelay is how long erasures wait for the flush of a larger memtable.
	maxErasureFlushDelay = 3 * time.Second
)

// Each unfinished erasure has a record with a random key in this range, so it survives a crash.
var erasureKeys = disk.KeyRange{Start: []byte("\x00e"), End: []byte("\x00f")}

// erasure is a deleted range whose bytes may still be in the store's files.
type erasure struct {
	disk.KeyRange
	recordKey []byte
	// needsCompaction is set if the range cannot be erased in place. A compaction needs isFlushed.
	needsCompaction atomic.Bool
	// isFlushed is set if Pebble has the deletion.
	isFlushed, isFinished, isCompacted bool
	// isLarge is set above maxPatchBytes, and isCompactionDeferred if the compaction did not fit on the disk.
	isLarge, isCompactionDeferred bool
}

func (e *erasure) prefersCompaction() bool { return e.isLarge || e.needsCompaction.Load() }

func requireCompaction(erasures []*erasure, bounds disk.KeyRange) {
	for _, current := range erasures {
		if current.Overlaps(bounds) {
			current.needsCompaction.Store(true)
		}
	}
}

// erasureQueue holds the unfinished erasures on the store's goroutine. They go in batches, one at a time,
// first out of the log and then to the eraser.
type erasureQueue struct {
	waiting, running []*erasure
	// ranges includes the ranges of all of them.
	ranges rangeSet
}

func (q *erasureQueue) isEmpty() bool { return len(q.waiting)+len(q.running) == 0 }

func (q *erasureQueue) addErasure(bounds disk.KeyRange, recordKey []byte, needsCompaction bool) {
	added := &erasure{KeyRange: bounds, recordKey: recordKey}
	added.needsCompaction.Store(needsCompaction)
	q.waiting = append(q.waiting, added)
	q.ranges.addRange(bounds)
}

// handleWrite keeps the eraser from taking a new value of key for an erased one.
func (q *erasureQueue) handleWrite(key []byte) {
	if !q.isEmpty() && q.ranges.findEnd(key) != nil {
		requireCompaction(slices.Concat(q.waiting, q.running), disk.NewPointRange(key))
	}
}

// takeBatch returns the waiting erasures, or nil while a batch is running.
func (q *erasureQueue) takeBatch(isFlushed bool) []*erasure {
	if len(q.running) > 0 {
		return nil
	}
	q.running, q.waiting = q.waiting, nil
	for _, current := range q.running {
		current.isFlushed = isFlushed
	}
	return q.running
}

// EraseRange implements host.Store.
func (s *Store) EraseRange(start, end []byte) {
	if string(start) < string(end) {
		s.eraseRange(disk.KeyRange{Start: bytes.Clone(start), End: bytes.Clone(end)}, false)
	}
}

func (s *Store) eraseRange(bounds disk.KeyRange, needsCompaction bool) {
	recordKey := slices.Concat(erasureKeys.Start, []byte(rand.Text()))
	s.DeleteRange(bounds.Start, bounds.End)
	s.Set(recordKey, encodeRange(bounds))
	s.erasures.addErasure(bounds, recordKey, needsCompaction)
}

// resumeErasures compacts the ranges that the previous run has not erased, because it may have written to them again.
func (s *Store) resumeErasures() {
	recordKeys, ranges := s.scanRangeRecords(erasureKeys)
	s.erasures.ranges = newRangeSet()
	for index, bounds := range ranges {
		s.erasures.addErasure(bounds, recordKeys[index], true)
	}
	if len(s.flushes) > 0 {
		// Pebble may lack the deletions. The commit after the last flush starts the erasures.
		return
	}
	if batch := s.erasures.takeBatch(true); batch != nil {
		s.eraser.batches <- batch
	}
}

// serveEraser ends the running batch if the eraser has returned it.
func (s *Store) serveEraser() {
	q := &s.erasures
	select {
	case barrier := <-s.eraser.barriers:
		close(barrier)
	case batch := <-s.eraser.results:
		for _, current := range batch {
			if current.isCompactionDeferred {
				s.Set(makePurgeKey(time.Unix(0, 0)), encodeRange(current.KeyRange))
				s.scheduleFlush(maxErasureFlushDelay)
			} else if current.isFinished && !current.isCompacted {
				s.Set(makePurgeKey(getNextPurgeTime()), encodeRange(current.KeyRange))
				s.scheduleFlush(maxDeletionFlushDelay)
			}
			if current.isFinished {
				s.Delete(current.recordKey)
			} else {
				q.waiting = append(q.waiting, current)
			}
		}
		q.running, q.ranges = nil, newRangeSet()
		for _, current := range q.waiting {
			q.ranges.addRange(current.KeyRange)
		}
	default:
	}
}

// startErasures removes the waiting erasures from the log, or schedules the flush that does. It follows a commit.
func (s *Store) startErasures() {
	var flushDelay time.Duration
	switch {
	case len(s.erasures.running) > 0 || len(s.flushes) > 0:
		return
	case s.active.countBytes() > maxRewriteBytes:
		flushDelay = maxErasureFlushDelay
	case !slices.ContainsFunc(s.erasures.waiting, (*erasure).prefersCompaction):
		batch := s.erasures.takeBatch(false)
		s.log.replaceSegment(s.segment, s.active.encodeRecords(), func() { s.eraser.batches <- batch })
		return
	}
	s.scheduleFlush(flushDelay)
}
