package storage

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/bivane/fabric/internal/format/disk"
)

const (
	// minErasureDelay lets erasures share a pass.
	minErasureDelay = 200 * time.Millisecond
	// erasureIdleFactor is the time between two passes, in multiples of the duration of the first.
	erasureIdleFactor = 4
)

// Each unfinished erasure has a record with a random key in this range, so it survives a crash.
var erasureKeys = disk.KeyRange{Start: []byte("\x00e"), End: []byte("\x00f")}

func encodeErasure(start, end []byte) (key, value []byte) {
	return slices.Concat(erasureKeys.Start, []byte(rand.Text())), encodeRange(disk.KeyRange{Start: start, End: end})
}

// eraser removes deleted ranges from Pebble's tables. A flush has deleted their log segments before.
type eraser struct {
	db         *pebble.DB
	quarantine *quarantine
	// isWaiting means that a pass could start at once. Until then, erasures collect in the memtable.
	isWaiting atomic.Bool
	onWaiting func()
	wakeup    chan struct{}
}

func newEraser(db *pebble.DB, quarantine *quarantine, onWaiting func()) *eraser {
	return &eraser{db: db, quarantine: quarantine, onWaiting: onWaiting, wakeup: make(chan struct{}, 1)}
}

func (e *eraser) schedulePass() {
	e.isWaiting.Store(false)
	trySend(e.wakeup, struct{}{})
}

func (e *eraser) runPasses(ctx context.Context) error {
	for {
		startedAt := time.Now()
		if err := e.quarantine.retryOperation(func() error { return e.runPass(ctx) }); err != nil {
			return err
		}
		if !sleepFor(ctx, max(minErasureDelay, erasureIdleFactor*time.Since(startedAt))) {
			return nil
		}
		e.isWaiting.Store(true)
		e.onWaiting()
		select {
		case <-e.wakeup:
			e.isWaiting.Store(false)
		case <-ctx.Done():
			return nil
		}
	}
}

func (e *eraser) runPass(ctx context.Context) error {
	keys, ranges, err := readRangeRecords(e.db, erasureKeys)
	if err != nil {
		return err
	}
	for index, erased := range ranges {
		// The excision of a damaged block cancels the compactions that overlap it.
		for err = pebble.ErrCancelledCompaction; errors.Is(err, pebble.ErrCancelledCompaction); {
			err = e.db.Compact(ctx, erased.Start, erased.End, false)
		}
		if err != nil {
			return err
		}
		if err := e.db.Delete(keys[index], pebble.NoSync); err != nil {
			return err
		}
	}
	return nil
}
