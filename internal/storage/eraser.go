package storage

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const (
	// minErasureDelay lets erasures share a pass.
	minErasureDelay = time.Second
	// maxPatchBytes is the largest range that is erased in place while compactions fit on the disk. The compaction of a
	// larger one costs not much more than the range's own size, and frees its space at once.
	maxPatchBytes = 8 << 20
	// patchFileBytes of blocks are overwritten at a time, so that the patch file fits in minFreeBytes.
	patchFileBytes         = 1 << 20
	compactionPollInterval = 10 * time.Millisecond
)

// eraser removes ranges from Pebble's tables, after their deletion is durable and the log no longer has them.
//
// A compaction of a range rewrites tens of megabytes around it, however small it is. The eraser instead
// overwrites only the blocks that hold the range, with blocks of the same length that lack it.
type eraser struct {
	db          *pebble.DB
	quarantine  *quarantine
	compactions *compactionLimitFS
	patcher     patcher
	pacer       pacer
	// releaseCache empties the block cache.
	releaseCache func()
	// requestCommit makes the store's goroutine receive from results and barriers soon.
	requestCommit func()
	// A batch comes back in results when its pass has ended.
	batches, results chan []*erasure
	// The store's goroutine closes each of barriers between two of its reads.
	barriers chan chan struct{}
	// runningCompactions has the job ID of each as a key.
	runningCompactions sync.Map
}

func (e *eraser) runPasses(ctx context.Context) error {
	for {
		var batch []*erasure
		select {
		case batch = <-e.batches:
		case <-ctx.Done():
			return nil
		}
		if err := e.quarantine.retryOperation(func() error { return e.runPass(ctx, batch) }); err != nil {
			return err
		}
		sleepFor(ctx, minErasureDelay)
		e.results <- batch
		e.requestCommit()
	}
}

func (e *eraser) runPass(ctx context.Context, batch []*erasure) error {
	var inPlace []*erasure
	for _, current := range batch {
		if sizeBytes, err := e.db.EstimateDiskUsage(current.Start, current.End); err != nil {
			return err
		} else if sizeBytes > maxPatchBytes {
			current.isLarge = true
		}
		if !current.prefersCompaction() {
			inPlace = append(inPlace, current)
		}
	}
	if err := e.eraseInPlace(ctx, inPlace); err != nil {
		return err
	}
	var compactable []*erasure
	for _, current := range batch {
		current.isFinished = !current.prefersCompaction()
		if !current.isFinished && current.isFlushed {
			compactable = append(compactable, current)
		}
	}
	for index, current := range compactable {
		if err := e.compactions.compactUntilAbort(ctx, e.db, current.KeyRange); errors.Is(err, errCompactionAborted) {
			return e.deferCompactions(ctx, compactable[index:])
		} else if err != nil {
			return err
		}
		current.isFinished, current.isCompacted = true, true
	}
	return nil
}

// deferCompactions leaves the compactions of erasures to the reclaimer, and patches those without needsCompaction.
func (e *eraser) deferCompactions(ctx context.Context, erasures []*erasure) error {
	if err := e.eraseInPlace(ctx, erasures); err != nil {
		return err
	}
	for _, current := range erasures {
		current.isFinished, current.isCompactionDeferred = true, true
	}
	return nil
}

// eraseInPlace patches every table, and then those that compactions have meanwhile made from unpatched blocks.
func (e *eraser) eraseInPlace(ctx context.Context, erasures []*erasure) error {
	isVisited := map[uint64]bool{}
	for isRepeatDue := len(erasures) > 0; isRepeatDue; {
		isRepeatDue = false
		for number, table := range e.quarantine.tables.listLiveTables(e.db) {
			if !isVisited[number] {
				isVisited[number] = true
				wasAffected, err := e.patchTable(table, erasures)
				if err != nil {
					return err
				}
				isRepeatDue = isRepeatDue || wasAffected
			}
		}
		if isRepeatDue && !e.waitForEarlierReaders(ctx) {
			return ctx.Err()
		}
	}
	return nil
}

// patchTable reports whether table had keys of erasures, or may have had some and is deleted by now.
func (e *eraser) patchTable(table *liveTable, erasures []*erasure) (wasAffected bool, err error) {
	tables, ranges := e.quarantine.tables, newRangeSet()
	for _, current := range erasures {
		// A write to the range sets the flag before any table can have it.
		if table.overlapsRange(current.KeyRange) && !current.needsCompaction.Load() {
			ranges.addRange(current.KeyRange)
		}
	}
	if ranges.Len() == 0 {
		return false, nil
	}
	if table.isCut {
		requireCompaction(erasures, table.getBounds())
		return false, nil
	}
	reader, err := tables.openTable(table.path)
	if errors.Is(err, os.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	defer reader.Close()
	var patches []byte
	for index, current := range reader.blocks {
		if ranges.overlapsRange(current.bounds) {
			stored := make([]byte, current.Length+block.TrailerLen)
			if _, err := reader.file.ReadAt(stored, int64(current.Offset)); err != nil {
				return false, err
			}
			switch replacement, err := tables.eraseFromBlock(stored, ranges); {
			case errors.Is(err, errNeedsCompaction):
				requireCompaction(erasures, current.bounds)
			case err != nil:
				return false, err
			case replacement != nil:
				patches = appendPatch(patches, e.patcher.fs.PathBase(table.path), current.Offset, replacement)
			}
			e.pacer.pauseIfDue()
		}
		if len(patches) >= patchFileBytes || len(patches) > 0 && index == len(reader.blocks)-1 {
			if err := e.patcher.applyPatches(patches); err != nil {
				return false, err
			}
			patches, wasAffected = nil, true
		}
	}
	return wasAffected, nil
}

// waitForEarlierReaders returns when no later table can get the former contents of a patched block. A
// compaction may have read that block already, and a later one may find it in the cache, which the
// store's reads and ingestions fill. It returns false if ctx ends first.
func (e *eraser) waitForEarlierReaders(ctx context.Context) bool {
	barrier := make(chan struct{})
	e.barriers <- barrier
	e.requestCommit()
	select {
	case <-barrier:
	case <-ctx.Done():
		return false
	}
	e.quarantine.ingestMutex.Lock()
	e.releaseCache()
	e.quarantine.ingestMutex.Unlock()
	for jobID := range e.runningCompactions.Range {
		for _, isRunning := e.runningCompactions.Load(jobID); isRunning && sleepFor(ctx, compactionPollInterval); {
			_, isRunning = e.runningCompactions.Load(jobID)
		}
	}
	// Pebble reports the end of a compaction before it lists the new tables, under the mutex that this call takes.
	e.db.Metrics()
	return ctx.Err() == nil
}
