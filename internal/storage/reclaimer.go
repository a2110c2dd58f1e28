package storage

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/bivane/fabric/internal/format/disk"
)

const (
	// maxDeletionFlushDelay is how long a range deletion stays in the memtable, where it frees nothing.
	maxDeletionFlushDelay = time.Minute
	// lowSpaceFlushDelay applies instead while the disk is low.
	lowSpaceFlushDelay = time.Second
	// The interval between passes doubles up to maxReclaimInterval while their compactions are aborted.
	reclaimInterval    = 15 * time.Second
	maxReclaimInterval = time.Minute
	// The store is compacted when its garbage exceeds minGarbageBytes and 1/garbageDivisor of its tables.
	// That writes at most two bytes for each one that it frees.
	minGarbageBytes = 24 << 20
	garbageDivisor  = 3
	// On a low disk, 1/lowSpaceGarbageDivisor of the tables suffices, and each range of minLargeRangeBytes is compacted at once.
	lowSpaceGarbageDivisor = 32
	minLargeRangeBytes     = 1 << 20
	// maxSampledRanges of a memtable's range deletions are measured.
	maxSampledRanges = 512
	// reclaimSliceTables are compacted at a time, so that the compactions which flushes need can run in between.
	reclaimSliceTables = 4
	// purgeDelay is how long the keys of a range that was erased in place may stay in blocks and indexes.
	purgeDelay = 12 * time.Hour
)

// Each range that awaits its purge has a record here. Its key continues with the deadline in Unix seconds.
var purgeKeys = disk.KeyRange{Start: []byte("\x00p"), End: []byte("\x00q")}

// getNextPurgeTime gives all ranges of one period the same deadline, so that no table is rewritten twice for them.
func getNextPurgeTime() time.Time { return time.Now().Truncate(purgeDelay).Add(purgeDelay) }

func makePurgeKey(deadline time.Time) []byte {
	return append(binary.BigEndian.AppendUint64(slices.Clone(purgeKeys.Start), uint64(deadline.Unix())), rand.Text()...)
}

// reclaimer compacts deleted data away. Pebble does so only under the pressure of new writes.
type reclaimer struct {
	quarantine  *quarantine
	compactions *compactionLimitFS
	// garbageBytes estimates what the range deletions since the last pass have covered. Pebble's own
	// estimate survives a restart, but omits level 0, so recountGarbage restores this one.
	garbageBytes atomic.Uint64
	space        *spaceMeter
	// wakeups has a capacity of 1.
	wakeups chan struct{}

	mutex sync.Mutex
	// largeRanges holds the large ones among those deletions, oldest first. Pebble has the first flushedCount.
	largeRanges  []garbageRange
	flushedCount int
}

type garbageRange struct {
	disk.KeyRange
	sizeBytes uint64
}

func newReclaimer(quarantine *quarantine, compactions *compactionLimitFS, space *spaceMeter) *reclaimer {
	return &reclaimer{quarantine: quarantine, compactions: compactions, space: space, wakeups: make(chan struct{}, 1)}
}

// handleFlush follows the flush of the deletions of the last countGarbage.
func (r *reclaimer) handleFlush() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.flushedCount = len(r.largeRanges)
	if r.space.isLow.Load() && !r.compactions.isShortOfSpace() {
		trySend(r.wakeups, struct{}{})
	}
}

func (r *reclaimer) listFlushedRanges() []garbageRange {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.largeRanges[:r.flushedCount]
}

func (r *reclaimer) forgetRanges(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.largeRanges, r.flushedCount = r.largeRanges[count:], r.flushedCount-count
}

// countGarbage precedes the flush of deleted.
func (r *reclaimer) countGarbage(deleted rangeSet) {
	byteCount, largeRanges := r.estimateBytes(deleted)
	r.garbageBytes.Add(byteCount)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.largeRanges = append(r.largeRanges, largeRanges...)
}

// recountGarbage counts the deletions that earlier runs have flushed to level 0.
func (r *reclaimer) recountGarbage() {
	// The flushes of Open have counted some of the same deletions.
	countedBytes, deleted := r.garbageBytes.Load(), newRangeSet()
	levels, _ := r.quarantine.db.SSTables() // Only its options can make it fail.
	for _, info := range levels[0] {
		// A compaction may have deleted the table, and the scrub reports any damage.
		_ = r.quarantine.tables.readDeletedRanges(uint64(info.BackingSSTNum), deleted)
	}
	byteCount, _ := r.estimateBytes(deleted)
	r.garbageBytes.Add(max(byteCount, countedBytes) - countedBytes)
}

func (r *reclaimer) estimateBytes(deleted rangeSet) (byteCount uint64, largeRanges []garbageRange) {
	step := 1 + deleted.Len()/maxSampledRanges
	for index := 0; index < deleted.Len(); index += step {
		bounds, _ := deleted.GetAt(index)
		// An estimate includes one block of each table even for an empty range. The flush reports any damage.
		withEdges, _ := r.quarantine.db.EstimateDiskUsage(bounds.Start, bounds.End)
		edges, _ := r.quarantine.db.EstimateDiskUsage(bounds.Start, bounds.Start)
		sizeBytes := withEdges - min(edges, withEdges)
		if byteCount += uint64(step) * sizeBytes; sizeBytes >= minLargeRangeBytes {
			// bounds points into the memtable.
			largeRanges = append(largeRanges, garbageRange{disk.KeyRange{Start: slices.Clone(bounds.Start), End: slices.Clone(bounds.End)}, sizeBytes})
		}
	}
	return byteCount, largeRanges
}

func (r *reclaimer) runPasses(ctx context.Context) error {
	r.recountGarbage()
	for interval := reclaimInterval; r.waitForPass(ctx, interval); {
		nextInterval := reclaimInterval
		for _, runStep := range []func(context.Context) error{r.reclaimLargeRanges, r.reclaimSpace, r.purgeRanges} {
			if err := r.quarantine.retryOperation(func() error { return runStep(ctx) }); errors.Is(err, errCompactionAborted) {
				nextInterval = min(2*interval, maxReclaimInterval)
			} else if err != nil {
				return err
			}
		}
		interval = nextInterval
	}
	return nil
}

// waitForPass returns false when ctx ends.
func (r *reclaimer) waitForPass(ctx context.Context, interval time.Duration) bool {
	select {
	case <-time.After(interval):
	case <-r.wakeups:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (r *reclaimer) reclaimLargeRanges(ctx context.Context) error {
	for _, large := range r.listFlushedRanges() {
		if !r.space.isLow.Load() {
			break
		}
		if err := r.compactions.compactUntilAbort(ctx, r.quarantine.db, large.KeyRange); err != nil {
			return err
		}
		r.forgetRanges(1)
		r.garbageBytes.Add(-min(large.sizeBytes, r.garbageBytes.Load()))
	}
	return nil
}

func (r *reclaimer) reclaimSpace(ctx context.Context) error {
	db, countedBytes, rangeCount := r.quarantine.db, r.garbageBytes.Load(), len(r.listFlushedRanges())
	metrics := db.Metrics()
	garbageBytes := max(countedBytes, metrics.Table.Garbage.RangeDeletionsBytesEstimate) + metrics.Table.Garbage.PointDeletionsBytesEstimate
	thresholdBytes := max(minGarbageBytes, uint64(metrics.Total().TablesSize)/garbageDivisor)
	if r.space.isLow.Load() {
		thresholdBytes = max(minLargeRangeBytes, uint64(metrics.Total().TablesSize)/lowSpaceGarbageDivisor)
	}
	if garbageBytes < thresholdBytes {
		return nil
	}
	levels, _ := db.SSTables() // Only its options can make it fail.
	ends := [][]byte{{0}}
	for tables := range slices.Chunk(levels[len(levels)-1], reclaimSliceTables) {
		ends = append(ends, disk.NewPointRange(tables[len(tables)-1].Largest.UserKey).End)
	}
	ends = append(ends, []byte{0xff})
	for index, end := range ends[1:] {
		if err := compactRange(ctx, db, disk.KeyRange{Start: ends[index], End: end}); err != nil {
			return err
		}
	}
	r.garbageBytes.Add(-countedBytes)
	r.forgetRanges(rangeCount)
	return nil
}

func (r *reclaimer) purgeRanges(ctx context.Context) error {
	db, now := r.quarantine.db, time.Now()
	makeBound := func(at time.Time) []byte {
		return binary.BigEndian.AppendUint64(slices.Clone(purgeKeys.Start), uint64(at.Unix()+1))
	}
	// A deadline beyond purgeDelay was written with a wrong clock.
	for _, due := range []disk.KeyRange{{Start: purgeKeys.Start, End: makeBound(now)}, {Start: makeBound(now.Add(purgeDelay)), End: purgeKeys.End}} {
		keys, ranges, err := readRangeRecords(db, due)
		for index := 0; index < len(ranges) && err == nil; index++ {
			if err = r.compactions.compactUntilAbort(ctx, db, ranges[index]); err == nil {
				err = db.Delete(keys[index], pebble.NoSync)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func compactRange(ctx context.Context, db *pebble.DB, bounds disk.KeyRange) error {
	for string(bounds.Start) < string(bounds.End) {
		if err := db.Compact(ctx, bounds.Start, bounds.End, false); !errors.Is(err, pebble.ErrCancelledCompaction) || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

// isCompactionRetryable reports whether a compaction was aborted for space, or cancelled by the excision of a damaged block.
func isCompactionRetryable(err error) bool {
	return errors.Is(err, errCompactionAborted) || errors.Is(err, pebble.ErrCancelledCompaction)
}
