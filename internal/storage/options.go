package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/bivane/fabric/internal/format/disk"
)

const (
	// DefaultCacheBytes is the default of Config.CacheBytes.
	DefaultCacheBytes  = 16 << 20
	defaultMemoryBytes = 896 << 20
	// startCacheBytes bounds the block cache until the first Commit. A start reads each block once, and on a virtual machine
	// the first use of a page can cost far more than its read.
	startCacheBytes = 4 << 20
	// pebbleMemtableBytes is small because only the eraser writes to Pebble's memtable.
	pebbleMemtableBytes = 64 << 10
	bloomBitsPerKey     = 10
	// writebackBytes is how much of a table may be dirty in the page cache, ahead of the log's next sync.
	writebackBytes = 512 << 10
)

// newComparer returns the bytewise order, with Bloom filters on the prefixes that package disk defines.
func newComparer() *pebble.Comparer {
	comparer := *pebble.DefaultComparer
	comparer.Name = "bivane.1"
	comparer.Split = disk.GetPrefixLength
	comparer.ImmediateSuccessor = appendNextPrefix
	return &comparer
}

// appendNextPrefix appends the lowest key that is above all keys with prefix.
func appendNextPrefix(buffer, prefix []byte) []byte {
	next := append(append(buffer, prefix...), 0)
	if disk.GetPrefixLength(next[len(buffer):]) > len(prefix) {
		return next
	}
	next = next[:len(next)-1]
	for next[len(next)-1] == 0xff {
		next = next[:len(next)-1]
	}
	next[len(next)-1]++
	return next
}

// buildOptions makes Pebble report to backgroundDamage a block that its own goroutines cannot read. It retries them.
func buildOptions(config Config, fs *yieldingFS, backgroundDamage chan<- *blockError, fail failureHandler) *pebble.Options {
	options := &pebble.Options{
		FS:       fs,
		Comparer: newComparer(),
		// A newer Pebble format cannot be read by older builds, so it needs a new disk.FormatVersion.
		FormatMajorVersion:         pebble.FormatValueSeparation,
		DisableWAL:                 true,
		MaxOpenFiles:               config.MaxOpenFiles,
		MemTableSize:               pebbleMemtableBytes,
		BytesPerSync:               writebackBytes,
		L0CompactionThreshold:      16,
		L0StopWritesThreshold:      math.MaxInt32, // The store delays its own flushes, at maxSublevels.
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		Logger:                     pebbleLogger{config.Logger, fail},
		EventListener: &pebble.EventListener{
			// The default ends the process. The operation that found the corruption also gets it as an error.
			DataCorruption: func(pebble.DataCorruptionInfo) {},
			BackgroundError: func(err error) {
				if cause := findBlockError(err); cause != nil {
					trySend(backgroundDamage, cause)
				} else if !isCompactionRetryable(err) && !errors.Is(err, context.Canceled) {
					fail(err)
				}
			},
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	options.Levels[0].BlockSize = 8 << 10
	options.Levels[0].IndexBlockSize = 32 << 10
	options.Experimental.FileCacheShards = 1
	// An excise hides a deleted range of a table but leaves its bytes in the file.
	options.Experimental.EnableDeleteOnlyCompactionExcises = func() bool { return false }
	// An ingestion that waits among Pebble's memtables is durable only through Pebble's log.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// Keys with one prefix are not versions of one value, so they are all read equally often.
	options.Experimental.SpanPolicyFunc = func([]byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, nil, nil
	}
	options.EnsureDefaults()
	return options
}

type pebbleLogger struct {
	logger *slog.Logger
	fail   failureHandler
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("storage engine event", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("storage engine error", "error", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.fail(fmt.Errorf(format, arguments...))
}
