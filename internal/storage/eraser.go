package storage

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// minErasureDelay lets erasures share a pass.
	minErasureDelay = 200 * time.Millisecond
	// erasureIdleFactor is the time between two passes, in multiples of the duration of the first.
	erasureIdleFactor = 4
)

// Each unfinished erasure has a record with a random key in this range, so it survives a crash.
var erasureKeysStart, erasureKeysEnd = []byte("\x00e"), []byte("\x00f")

type erasure struct{ key, start, end []byte }

func encodeErasure(start, end []byte) (key, value []byte) {
	return slices.Concat(erasureKeysStart, []byte(rand.Text())), slices.Concat(binary.AppendUvarint(nil, uint64(len(start))), start, end)
}

func decodeErasure(key, value []byte) erasure {
	startLength, headerLength := binary.Uvarint(value)
	bounds := bytes.Clone(value[headerLength:])
	return erasure{bytes.Clone(key), bounds[:startLength], bounds[startLength:]}
}

// eraser removes deleted ranges from Pebble's tables. A flush has deleted their log segments before.
type eraser struct {
	db *pebble.DB
	// isWaiting means that a pass could start at once. Until then, erasures collect in the memtable.
	isWaiting atomic.Bool
	onWaiting func()
	fail      failureHandler
	wakeup    chan struct{}
}

func newEraser(db *pebble.DB, onWaiting func(), fail failureHandler) *eraser {
	return &eraser{db: db, onWaiting: onWaiting, fail: fail, wakeup: make(chan struct{}, 1)}
}

func (e *eraser) schedulePass() {
	e.isWaiting.Store(false)
	select {
	case e.wakeup <- struct{}{}:
	default:
	}
}

func (e *eraser) runPasses(ctx context.Context) {
	for {
		startedAt := time.Now()
		if err := e.runPass(ctx); err != nil && ctx.Err() == nil {
			e.fail(err)
		}
		select {
		case <-time.After(max(minErasureDelay, erasureIdleFactor*time.Since(startedAt))):
		case <-ctx.Done():
			return
		}
		e.isWaiting.Store(true)
		e.onWaiting()
		select {
		case <-e.wakeup:
			e.isWaiting.Store(false)
		case <-ctx.Done():
			return
		}
	}
}

func (e *eraser) runPass(ctx context.Context) error {
	var erasures []erasure
	live := &liveView{db: e.db}
	records := reader{base: live, fail: e.fail}
	records.Scan(erasureKeysStart, erasureKeysEnd, func(key, value []byte) bool {
		erasures = append(erasures, decodeErasure(key, value))
		return true
	})
	if err := live.closeSpareIterator(); err != nil {
		return err
	}
	for _, pending := range erasures {
		if err := e.db.Compact(ctx, pending.start, pending.end, false); err != nil {
			return err
		}
		if err := e.db.Delete(pending.key, pebble.NoSync); err != nil {
			return err
		}
	}
	return nil
}
