package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/bivane/fabric/internal/format/disk"
)

const (
	// minFreeBytes is the part of the reserve that only the log may use. Open requires it.
	minFreeBytes      = 4 << 20
	spacePollInterval = 250 * time.Millisecond

	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// A compaction checks the free space after each spaceCheckBytes of output.
	spaceCheckBytes = 1 << 20
	// compactionRetryDelay follows an aborted compaction. Pebble would repeat one of level 0 at once.
	compactionRetryDelay = 5 * time.Second
	abortWarningInterval = time.Minute
)

// errCompactionAborted is no failure of the store. Pebble deletes the compaction's output and keeps its input.
var errCompactionAborted = errors.New("the compaction would fill the disk")

// spaceError is an ErrDiskFull that ends when requiredBytes are free.
type spaceError struct{ freeBytes, requiredBytes uint64 }

func (e *spaceError) Error() string {
	return fmt.Sprintf("%v: %d bytes are free, and the node needs %d", ErrDiskFull, e.freeBytes, e.requiredBytes)
}

func (*spaceError) Unwrap() error { return ErrDiskFull }

// GetRequiredFreeBytes returns the free space at which to repeat an Open that has returned ErrDiskFull in err.
func GetRequiredFreeBytes(err error) uint64 {
	if shortage, found := errors.AsType[*spaceError](err); found {
		return shortage.requiredBytes
	}
	return minFreeBytes
}

// checkFreeSpace returns an error that wraps ErrDiskFull if directory has less than requiredBytes free.
func checkFreeSpace(fs vfs.FS, directory string, requiredBytes uint64) error {
	usage, err := fs.GetDiskUsage(directory)
	if err == nil && usage.AvailBytes < requiredBytes {
		return &spaceError{usage.AvailBytes, requiredBytes}
	}
	return err
}

// compactionLimitFS aborts a compaction before it takes the space of the log and the next flush. A compaction needs space
// for a second copy of its input, and the store works without it.
type compactionLimitFS struct {
	vfs.FS
	directory string
	space     *spaceMeter
	draining  <-chan struct{}
	logger    *slog.Logger
	warnings  rate.Sometimes
	// abortedAt is the time of the last abort, or nil.
	abortedAt atomic.Pointer[time.Time]
}

// isShortOfSpace reports whether the running compactions may only be repeating an aborted one.
func (f *compactionLimitFS) isShortOfSpace() bool {
	abortedAt := f.abortedAt.Load()
	return abortedAt != nil && time.Since(*abortedAt) < 2*compactionRetryDelay
}

// compactUntilAbort is compactRange, but returns errCompactionAborted after the abort of any compaction. Pebble
// repeats an aborted compaction of its own before it starts a requested one, which may thus wait without end.
func (f *compactionLimitFS) compactUntilAbort(ctx context.Context, db *pebble.DB, bounds disk.KeyRange) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	previousAbort := f.abortedAt.Load()
	go func() {
		for sleepFor(ctx, spacePollInterval) {
			if f.abortedAt.Load() != previousAbort {
				cancel(errCompactionAborted)
			}
		}
	}()
	err := compactRange(ctx, db, bounds)
	if errors.Is(err, context.Canceled) {
		return context.Cause(ctx)
	}
	return err
}

func (f *compactionLimitFS) checkSpace() error {
	err := f.space.checkSpace(spaceCheckBytes)
	if errors.Is(err, ErrDiskFull) {
		f.abortedAt.Store(new(time.Now()))
		f.warnings.Do(func() {
			f.logger.Warn("aborted a compaction that does not fit on the disk; deleted data keeps its space until more is free", "data_dir", f.directory)
		})
		return errCompactionAborted
	}
	return err
}

func (f *compactionLimitFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != compactionCategory {
		return f.FS.Create(path, category)
	}
	if abortedAt := f.abortedAt.Load(); abortedAt != nil {
		select {
		case <-time.After(compactionRetryDelay - time.Since(*abortedAt)):
		case <-f.draining:
			return nil, errCompactionAborted
		}
	}
	if err := f.checkSpace(); err != nil {
		return nil, err
	}
	file, err := f.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return &compactionFile{File: file, fs: f}, nil
}

func (f *compactionLimitFS) Unwrap() vfs.FS { return f.FS }

type compactionFile struct {
	vfs.File
	fs             *compactionLimitFS
	uncheckedBytes int
}

func (f *compactionFile) Write(data []byte) (int, error) {
	if f.uncheckedBytes += len(data); f.uncheckedBytes > spaceCheckBytes {
		f.uncheckedBytes = 0
		if err := f.fs.checkSpace(); err != nil {
			return 0, err
		}
	}
	return f.File.Write(data)
}
