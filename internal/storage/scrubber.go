package storage

import (
	"context"
	"errors"
	"math"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// scrubFileName holds the number of the last table that the running pass has verified.
	scrubFileName = "BIVANE_SCRUB"
	// A pass takes maxScrubPassDuration, or less in a store so small that the rate would be below
	// minScrubBytesPerSecond. Damage that a pass misses is found by the next, and so within five days.
	maxScrubPassDuration   = 48 * time.Hour
	minScrubBytesPerSecond = 256 << 10
	scrubPassPause         = time.Hour
	// scrubStartDelay lets the recovery of the replicas go first.
	scrubStartDelay = 10 * time.Second
	// Within a table, the scrub pauses after each slice, so that it delays no sync.
	scrubSliceBytes = 256 << 10
	scrubSlicePause = 5 * time.Millisecond
)

// scrubber reads every table periodically, so that damage in cold data is repaired while the other
// replicas are intact. A pass goes from the newest table to the oldest, so new tables cannot prolong it.
type scrubber struct {
	quarantine    *quarantine
	verifiedBytes atomic.Uint64
}

func (s *scrubber) runPasses(ctx context.Context) error {
	tables := s.quarantine.tables
	cursorPath := tables.getPath(scrubFileName)
	// Without a readable cursor, a new pass starts.
	text, _ := readFile(tables.options.FS, cursorPath)
	cursor, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		cursor = math.MaxUint64
	}
	for pause := scrubStartDelay; sleepFor(ctx, pause); {
		if cursor, pause, err = s.verifyNextTable(ctx, cursor); err != nil || ctx.Err() != nil {
			return err
		}
		if err := writeLine(tables.options.FS, cursorPath, strconv.FormatUint(cursor, 10)); err != nil {
			return err
		}
	}
	return nil
}

// verifyNextTable verifies the table with the highest number below cursor.
func (s *scrubber) verifyNextTable(ctx context.Context, cursor uint64) (nextCursor uint64, pause time.Duration, err error) {
	tables := s.quarantine.tables.listLiveTables(s.quarantine.db)
	var totalBytes uint64
	remainingCount := 0
	for number, table := range tables {
		totalBytes += table.sizeBytes
		if number < cursor {
			nextCursor = max(nextCursor, number)
			remainingCount++
		}
	}
	startedAt := time.Now()
	if remainingCount > 0 {
		err = s.quarantine.retryOperation(func() error { return s.verifyTable(ctx, nextCursor) })
	}
	if remainingCount <= 1 {
		return math.MaxUint64, scrubPassPause, err
	}
	bytesPerSecond := max(minScrubBytesPerSecond, float64(totalBytes)/maxScrubPassDuration.Seconds())
	duration := time.Duration(float64(tables[nextCursor].sizeBytes) / bytesPerSecond * float64(time.Second))
	return nextCursor, duration - time.Since(startedAt), err
}

// verifyTable skips the Bloom filter, without which reads are only slower.
func (s *scrubber) verifyTable(ctx context.Context, number uint64) error {
	table := s.quarantine.tables.listLiveTables(s.quarantine.db)[number]
	if table == nil {
		return nil
	}
	dropCachedPages(s.quarantine.tables.options.FS, table.path)
	reader, err := s.quarantine.tables.openTable(table.path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		// If a compaction has deleted the table meanwhile, its isolation does nothing.
		return &blockError{table.path, unknownOffset, err}
	case err != nil:
		return err
	}
	defer reader.Close()
	var sliceBytes uint64
	for _, current := range reader.blocks {
		if !table.overlapsRange(current.bounds) {
			continue
		}
		if err := reader.verifyBlock(current.Handle); err != nil {
			return err
		}
		s.verifiedBytes.Add(current.Length)
		if sliceBytes += current.Length; sliceBytes >= scrubSliceBytes {
			if sliceBytes = 0; !sleepFor(ctx, scrubSlicePause) {
				break
			}
		}
	}
	return nil
}

// sleepFor returns false if ctx ends first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
