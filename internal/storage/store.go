// Package storage implements host.Store as a write-ahead log and memtables in front of Pebble.
//
// A write goes to the active memtable, and Commit appends it to that memtable's log segment. A full
// memtable becomes a sorted table that Pebble ingests, after which its segment is deleted. Pebble
// reads and compacts the tables. Its own write path is unused, because it can block its caller, and
// costs two goroutine switches for each sync and a skiplist insertion for each key.
package storage

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/host"
)

// Config configures a Store.
type Config struct {
	Directory string
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// CacheBytes bounds the block cache, and determines the size of a memtable. 0 selects DefaultCacheBytes.
	CacheBytes int64
	// MaxOpenFiles bounds the tables that are open for reading. 0 selects Pebble's default.
	MaxOpenFiles int
	// MemoryBytes is the memory of the Go runtime, of which the memtables and the commits that wait for a sync
	// take less than a third. 0 selects defaultMemoryBytes.
	MemoryBytes int
	// OnMemory, unless it is nil, receives each change of the memtables' size in whole MiB, inside Open or Commit.
	OnMemory func(addedBytes int)
	// OnSync runs after each sync, on any goroutine or inside Commit, and must not block. syncID is the
	// highest one that the sync covers, or 0 if no Commit requested it. duration is 0 if there was nothing
	// to write. Both are 0 after background work that the next Commit continues.
	OnSync func(syncID uint64, duration time.Duration)
	// OnFailure runs once, on any goroutine, after a failed write or damage that the store cannot confine. The
	// operation that failed never returns, so the process must end.
	OnFailure func(error)
	// OnSpace, unless it is nil, receives each measurement of the disk, the first during Open. It must not block.
	OnSpace func(host.DiskSpace)
	// GetInterval paces compactions and erasures, as admission.Controller.GetInterval does. nil selects full speed.
	GetInterval func(cost time.Duration) time.Duration
	Logger      *slog.Logger
}

// Store implements host.Store. Keys that start with byte 0 are reserved.
type Store struct {
	reader
	db          *pebble.DB
	cache       *pebble.Cache
	log         *logWriter
	flusher     *flusher
	eraser      *eraser
	scrubber    *scrubber
	lock        *pebble.Lock
	checksums   *checksumFS
	compactions *compactionLimitFS
	reserve     *reserveFS
	space       *spaceMeter

	// active is the first of memtables, and segment is its part of the log.
	active  *memtable
	segment segment
	// flushAt is the time to flush the active memtable, or zero while nothing requires that.
	flushAt       time.Time
	isActiveLarge bool
	// reportedBytes is the sum of the calls of Config.OnMemory.
	maxSealedBytes, reportedBytes int
	// uncommitted holds the records since the last Commit.
	uncommitted []byte
	// flushes has a channel for each other memtable, oldest first, that is closed when Pebble has it.
	flushes            []chan struct{}
	erasures           erasureQueue
	isCompactionUrgent atomic.Bool
	// isCommitBlocked is set while Commit waits for a flush.
	isCommitBlocked atomic.Bool

	// endStart lifts the limit of startCacheBytes, and lets compactions run.
	endStart func()
	// opened is closed when Open succeeds.
	opened         chan struct{}
	draining       <-chan struct{}
	stopGoroutines context.CancelFunc
	goroutines     sync.WaitGroup
}

// Open opens or creates the store in config.Directory.
func Open(config Config) (*Store, error) {
	config.FS = cmp.Or(config.FS, DiskFS)
	config.CacheBytes = cmp.Or(config.CacheBytes, DefaultCacheBytes)
	if config.GetInterval == nil {
		config.GetInterval = getUnpacedInterval
	}
	config.MemoryBytes = cmp.Or(config.MemoryBytes, defaultMemoryBytes)
	if config.OnMemory == nil {
		config.OnMemory = func(int) {}
	}
	if config.OnSpace == nil {
		config.OnSpace = func(host.DiskSpace) {}
	}
	lock, err := prepareDirectory(config.FS, config.Directory)
	if err != nil {
		return nil, describeFailure(config.Directory, err)
	}
	space, err := newSpaceMeter(config)
	if err != nil {
		return nil, errors.Join(describeFailure(config.Directory, err), lock.Close())
	}
	config.FS = space.reserve
	fail := newFailureHandler(config)
	s := &Store{
		reader: reader{fail: fail}, lock: lock, log: newLogWriter(config, fail), checksums: &checksumFS{FS: failStopFS{config.FS, fail}},
		cache: pebble.NewCache(config.CacheBytes), reserve: space.reserve, space: space,
		maxSealedBytes: sealedMemtableCount * config.MemoryBytes / memtableDivisor,
	}
	// Pebble holds its own reference.
	defer s.cache.Unref()
	scheduler, growCache := &compactionScheduler{}, s.cache.Reserve(int(max(0, config.CacheBytes-startCacheBytes)))
	s.endStart = sync.OnceFunc(func() {
		growCache()
		scheduler.enableGrants()
	})
	ctx, cancel := context.WithCancel(context.Background())
	s.opened, s.draining, s.stopGoroutines = make(chan struct{}), ctx.Done(), cancel
	s.compactions = &compactionLimitFS{FS: s.checksums, directory: config.Directory, space: space, draining: s.draining, logger: config.Logger}
	s.compactions.warnings.Interval = abortWarningInterval
	fs, backgroundDamage := &yieldingFS{FS: s.compactions, getCompactionInterval: s.getCompactionInterval}, make(chan *blockError, 1)
	options := buildOptions(config, fs, backgroundDamage, fail)
	options.Cache, options.Lock, options.Experimental.CompactionScheduler = s.cache, lock, scheduler
	space.limitCompactions(options)
	s.eraser = &eraser{
		patcher: patcher{s.checksums, config.Directory}, pacer: pacer{getInterval: config.GetInterval},
		compactions: s.compactions, releaseCache: s.emptyCache, requestCommit: s.requestCommit,
		batches: make(chan []*erasure, 1), results: make(chan []*erasure, 1), barriers: make(chan chan struct{}, 1),
	}
	options.EventListener.CompactionBegin = func(info pebble.CompactionInfo) { s.eraser.runningCompactions.Store(info.JobID, nil) }
	options.EventListener.CompactionEnd = func(info pebble.CompactionInfo) { s.eraser.runningCompactions.Delete(info.JobID) }
	if err := s.openTables(tableDirectory{options, config.Directory}, config.Logger); err != nil {
		cancel()
		return nil, errors.Join(describeFailure(config.Directory, err), lock.Close())
	}
	fs.isServing.Store(true)
	s.startGoroutines(ctx, backgroundDamage)
	close(s.opened)
	return s, nil
}

func (s *Store) openTables(tables tableDirectory, logger *slog.Logger) error {
	if err := s.eraser.patcher.finishPatches(); err != nil {
		return err
	}
	found, err := inspectStore(tables)
	if err != nil {
		return err
	}
	if err := found.removeLeftovers(); err != nil {
		return err
	}
	if err := checkFreeSpace(tables.options.FS, tables.path, minFreeBytes); err != nil {
		return err
	}
	if s.db, err = pebble.Open(tables.path, tables.options); err != nil {
		return err
	}
	s.space.db, s.quarantine = s.db, newQuarantine(s.db, tables, s.checksums, s.space, logger)
	s.flusher = &flusher{tables, s.quarantine, newReclaimer(s.quarantine, s.compactions, s.space)}
	if err := s.recoverSegments(found.unflushed); err != nil {
		return errors.Join(err, s.db.Close())
	}
	s.base = &view{db: s.db}
	s.startSegment(found.getLastNumber() + 1)
	s.quarantine.loadRecords(s.scanRangeRecords(damageKeys))
	s.resumeErasures()
	// The process that found these ranges may have ended before anyone saw its count.
	s.checksums.errorCount.Add(uint64(len(s.ListDamage())))
	s.updateUnflushedBytes()
	if err := s.ReserveFinalBytes(minFinalBytes); err != nil {
		logger.Warn("no disk space is reserved for unstored y-websocket updates", "error", err)
	}
	return errors.Join(s.space.measureSpace(), s.base.closeSpareIterator())
}

func (s *Store) startGoroutines(ctx context.Context, backgroundDamage <-chan *blockError) {
	s.eraser.db, s.eraser.quarantine, s.scrubber = s.db, s.quarantine, &scrubber{quarantine: s.quarantine}
	serveQuarantine := func(ctx context.Context) error { return s.quarantine.serveRequests(ctx, backgroundDamage) }
	for _, run := range []func(context.Context) error{
		s.eraser.runPasses, s.scrubber.runPasses, s.flusher.reclaimer.runPasses, serveQuarantine, s.space.serveRequests,
	} {
		s.goroutines.Go(func() {
			if err := run(ctx); ctx.Err() == nil {
				s.fail.check(err)
			}
		})
	}
}

// requestCommit makes an idle event loop run a turn.
func (s *Store) requestCommit() { s.log.config.OnSync(0, 0) }

// Close makes the committed writes durable.
func (s *Store) Close() error {
	s.Drain()
	return errors.Join(s.base.closeSpareIterator(), s.db.Close(), s.lock.Close())
}

// Drain makes the committed writes durable and stops the store's goroutines. It suffices before
// the process ends.
func (s *Store) Drain() {
	s.stopGoroutines()
	s.log.drainQueue()
	s.goroutines.Wait()
}

// Set implements host.Store.
func (s *Store) Set(key, value []byte) {
	s.erasures.handleWrite(key)
	s.addWrite(kindSet, key, value)
}

// Delete implements host.Store.
func (s *Store) Delete(key []byte) { s.addWrite(kindDelete, key, nil) }

// DeleteRange implements host.Store.
func (s *Store) DeleteRange(start, end []byte) {
	if string(start) < string(end) {
		s.addWrite(kindDeleteRange, start, end)
		s.scheduleFlush(maxDeletionFlushDelay)
	}
}

func (s *Store) addWrite(kind recordKind, key, value []byte) {
	s.uncommitted = appendRecord(s.uncommitted, record{kind, key, value})
	s.active.applyRecord(record{kind, key, value})
}

// Commit implements host.Store. It blocks only while the store's share of Config.MemoryBytes waits for the disk.
func (s *Store) Commit(syncID uint64) {
	s.endStart()
	s.fail.check(s.base.closeSpareIterator())
	s.releaseFlushedMemtables()
	if len(s.erasures.running) > 0 {
		s.serveEraser()
	}
	s.updateUnflushedBytes()
	target := s.segment
	var onSealed func()
	if s.isRotationDue() {
		s.uncommitted, onSealed = appendRecord(s.uncommitted, record{kind: kindSeal}), s.rotateSegment()
	}
	if len(s.uncommitted) > 0 || syncID != 0 {
		s.log.appendCommit(target, s.uncommitted, syncID, onSealed)
		s.uncommitted = resetBuffer(s.uncommitted)
	}
	if len(s.erasures.waiting) > 0 {
		s.startErasures()
	}
}

func (s *Store) updateUnflushedBytes() {
	byteCount := 0
	for _, table := range s.memtables {
		byteCount += table.countBytes()
	}
	s.space.setUnflushedBytes(int64(byteCount))
	if roundedBytes := byteCount >> 20 << 20; roundedBytes != s.reportedBytes {
		s.log.config.OnMemory(roundedBytes - s.reportedBytes)
		s.reportedBytes = roundedBytes
	}
}

// GetFS returns the file system on which other files of the directory may use the reserve.
func (s *Store) GetFS() vfs.FS { return s.reserve }

// ListDamage implements host.Quarantine.
func (s *Store) ListDamage() []disk.KeyRange { return s.quarantine.listDamage() }

// AcknowledgeDamage implements host.Quarantine.
func (s *Store) AcknowledgeDamage(count int) {
	for _, key := range s.quarantine.removeRanges(count) {
		s.Delete(key)
	}
}

// DiscardDamagedFiles implements host.Quarantine.
func (s *Store) DiscardDamagedFiles() {
	trySend(s.quarantine.discardRequests, struct{}{})
	// A table keeps the bytes that were cut out of it, where no erasure of their range reaches them. The
	// erasure of an unused key makes Pebble rewrite each remaining part, and then delete the table.
	for _, table := range s.quarantine.tables.listLiveTables(s.db) {
		for _, part := range table.parts {
			if table.isCut {
				unused := disk.NewPointRange(slices.Concat(part.Start, []byte{0}, []byte(rand.Text())))
				s.eraseRange(unused, true)
			}
		}
	}
}

// CountReadErrors returns the number of reads of a block that have failed since Open. It is safe for concurrent use.
func (s *Store) CountReadErrors() uint64 { return s.checksums.errorCount.Load() }

// CountScrubbedBytes returns how much the scrub has verified since Open. It is safe for concurrent use.
func (s *Store) CountScrubbedBytes() uint64 { return s.scrubber.verifiedBytes.Load() }

// ReleaseCache empties the block cache and frees its memory. It is safe for concurrent use.
func (s *Store) ReleaseCache() {
	s.emptyCache()
	trimCacheHeap()
}

func (s *Store) emptyCache() {
	cancelReservation := s.cache.Reserve(int(s.cache.MaxSize()))
	cancelReservation()
}

// Metrics returns Pebble's metrics. It is safe for concurrent use.
func (s *Store) Metrics() *pebble.Metrics { return s.db.Metrics() }
