package storage

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A memtable is flushed at memtableCacheRatio times Config.CacheBytes, up to maxMemtableBytes and its share of the disk.
	// Large ones save compactions, and only a busy node fills them.
	memtableCacheRatio = 2
	maxMemtableBytes   = 64 << 20
	// It is also flushed maxMemtableAge after it has passed smallMemtableBytes.
	smallMemtableBytes = 1 << 20
	maxMemtableAge     = 20 * time.Second
	// A memtable has at most 1/memtableDivisor of Config.MemoryBytes, and so have sealedMemtableCount that wait for a slow
	// disk beside the last one. The log's queue has 1/logQueueDivisor.
	memtableDivisor     = 16
	sealedMemtableCount = 2
	logQueueDivisor     = 14
	// Flushes wait for running compactions at maxSublevels in level 0, which Pebble does not do for ingestions.
	maxSublevels         = 64
	sublevelPollInterval = 10 * time.Millisecond
)

// startSegment makes a new memtable the target of writes.
func (s *Store) startSegment(number uint64) {
	s.segment, s.active = segment{number, rand.Uint32()}, newMemtable()
	s.memtables = slices.Insert(s.memtables, 0, s.active)
	s.flushAt, s.isActiveLarge = time.Time{}, false
}

// scheduleFlush flushes the active memtable within delay, or when earlier flushes have ended.
func (s *Store) scheduleFlush(delay time.Duration) {
	if s.flushAt.IsZero() || time.Until(s.flushAt) > delay {
		s.flushAt = time.Now().Add(delay)
		time.AfterFunc(delay, s.requestCommit)
	}
}

func (s *Store) isRotationDue() bool {
	byteCount := s.active.countBytes()
	if byteCount >= smallMemtableBytes && !s.isActiveLarge {
		s.isActiveLarge = true
		s.scheduleFlush(maxMemtableAge)
	}
	if s.space.isLow.Load() && s.active.deleted.Len() > 0 {
		s.scheduleFlush(lowSpaceFlushDelay)
	}
	return int64(byteCount) >= s.space.memtableBytes || len(s.flushes) == 0 && !s.flushAt.IsZero() && time.Until(s.flushAt) <= 0
}

// rotateSegment seals the active memtable. Its flush starts when the log calls onSealed.
func (s *Store) rotateSegment() (onSealed func()) {
	sealMemtable(s.active, s.segment)
	sealed := make(chan struct{})
	s.startFlush(s.active, s.segment, sealed, s.erasures.takeBatch(true))
	s.startSegment(s.segment.number + 1)
	return func() { close(sealed) }
}

// startFlush flushes table after the earlier memtables and when ready is closed. It then passes erasures to the eraser.
func (s *Store) startFlush(table *memtable, source segment, ready chan struct{}, erasures []*erasure) {
	flushed := make(chan struct{})
	prerequisites := append(slices.Clone(s.flushes), ready)
	s.goroutines.Go(func() {
		if !s.waitUntilFlushable(prerequisites) || !s.waitForFlushSpace(table) {
			return
		}
		s.fail.check(s.flusher.flushMemtable(table, source))
		if erasures != nil {
			s.eraser.batches <- erasures
		}
		close(flushed)
		s.requestCommit()
	})
	s.flushes = append(s.flushes, flushed)
}

// waitUntilFlushable returns false if the store is draining. The next Open then does the flush.
func (s *Store) waitUntilFlushable(prerequisites []chan struct{}) bool {
	for _, prerequisite := range prerequisites {
		select {
		case <-prerequisite:
		case <-s.draining:
			return false
		}
	}
	s.isCompactionUrgent.Store(s.db.Metrics().Levels[0].Sublevels >= maxSublevels/2)
	for s.isLevel0Full() {
		select {
		case <-time.After(sublevelPollInterval):
		case <-s.draining:
			return false
		}
	}
	return true
}

// isLevel0Full is false while no compaction can empty level 0. After an abort, only a flush may start the next one.
func (s *Store) isLevel0Full() bool {
	metrics := s.db.Metrics()
	return metrics.Levels[0].Sublevels >= maxSublevels && metrics.Compact.NumInProgress > 0 && !s.compactions.isShortOfSpace()
}

// waitForFlushSpace returns false if the store is draining. The store fails with ErrDiskFull if Commit waits too.
func (s *Store) waitForFlushSpace(table *memtable) bool {
	for isFirstCheck := true; ; isFirstCheck = false {
		err := s.flusher.checkSpace(table)
		if !errors.Is(err, ErrDiskFull) || s.isCommitBlocked.Load() {
			s.fail.check(err)
			return true
		}
		if isFirstCheck {
			s.log.config.Logger.Warn("a flush does not fit on the disk; erasures wait until more space is free", "data_dir", s.log.config.Directory, "error", err)
		}
		select {
		case <-time.After(spacePollInterval):
		case <-s.draining:
			return false
		}
	}
}

// releaseFlushedMemtables waits for flushes only while the sealed memtables exceed maxSealedBytes.
func (s *Store) releaseFlushedMemtables() {
	for len(s.flushes) > 0 {
		var sealedBytes int
		for _, table := range s.memtables[2:] {
			sealedBytes += table.countBytes()
		}
		if sealedBytes > s.maxSealedBytes {
			s.isCommitBlocked.Store(true)
			<-s.flushes[0]
			s.isCommitBlocked.Store(false)
		}
		select {
		case <-s.flushes[0]:
			s.flushes = s.flushes[1:]
			s.memtables = slices.Delete(s.memtables, len(s.memtables)-1, len(s.memtables))
		default:
			return
		}
	}
}
