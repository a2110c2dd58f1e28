package storage

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/bivane/fabric/internal/host"
)

// The reserve is what the store needs to delete data: space for its log, a flush and a compaction. The last two never
// exceed the stored data. journal/decisions/disk-reserve.md has the alternatives.
const (
	logReserveBytes = 2 * reserveFileBytes
	// A flush writes one memtable while the next one fills.
	flushMemtableCount = 2
	// Compactions are sized in units of 1/unitsPerDisk of the disk, up to maxUnitBytes. A memtable has at most that share
	// of the disk too, which keeps the reserve at about a tenth of a small one.
	unitsPerDisk = 160
	maxUnitBytes = 32 << 20
	// The largest compaction merges all of level 0 with all of the level below, which may be at three times its target.
	level0MemtableCount, baseLevelUnitCount = 8, 2
	compactedBaseUnitCount                  = 3 * baseLevelUnitCount
	// A deeper one merges a table with about a dozen others. Two of them fit in the same space.
	tablesPerUnit = 2
	// The margin above the reserve is 1/marginDivisor of the disk, up to maxMarginBytes.
	marginDivisor  = 10
	maxMarginBytes = 1 << 30
	// The space is measured whenever a memtable has grown by 1/measurementsPerMemtable of its limit.
	measurementsPerMemtable = 8
)

// spaceMeter sizes the reserve, and measures the space above it.
type spaceMeter struct {
	db                       *pebble.DB
	reserve                  *reserveFS
	memtableBytes, unitBytes int64
	onMeasured               func(host.DiskSpace)
	// requests has a capacity of 1.
	requests chan struct{}
	// unflushedBytes is the size of all memtables. The flags describe the last measurement.
	unflushedBytes    atomic.Int64
	isLow, isCritical atomic.Bool
	// mutex keeps the calls of onMeasured in the order of their measurements.
	mutex sync.Mutex
}

func newSpaceMeter(config Config) (*spaceMeter, error) {
	usage, err := config.FS.GetDiskUsage(config.Directory)
	if err != nil {
		return nil, err
	}
	shareBytes := max(int64(usage.TotalBytes/unitsPerDisk), smallMemtableBytes)
	m := &spaceMeter{
		memtableBytes: min(memtableCacheRatio*config.CacheBytes, maxMemtableBytes, int64(config.MemoryBytes/memtableDivisor), shareBytes),
		unitBytes:     min(shareBytes, maxUnitBytes),
		onMeasured:    config.OnSpace, requests: make(chan struct{}, 1),
	}
	m.reserve = &reserveFS{FS: config.FS, directory: config.Directory, onRelease: m.requestMeasurement}
	m.reserve.adoptFiles()
	return m, nil
}

// limitCompactions makes those of options fit in the reserve, and reports the space that they free.
func (m *spaceMeter) limitCompactions(options *pebble.Options) {
	options.LBaseMaxBytes = baseLevelUnitCount * m.unitBytes
	for level, sizeBytes := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(sizeBytes, m.unitBytes/tablesPerUnit)
	}
	options.EventListener.TableDeleted = func(pebble.TableDeleteInfo) { m.requestMeasurement() }
}

func (m *spaceMeter) requestMeasurement() { trySend(m.requests, struct{}{}) }

// setUnflushedBytes runs on the store's goroutine.
func (m *spaceMeter) setUnflushedBytes(byteCount int64) {
	stepBytes := max(1, m.memtableBytes/measurementsPerMemtable)
	if m.unflushedBytes.Swap(byteCount)/stepBytes != byteCount/stepBytes {
		m.requestMeasurement()
	}
}

func (m *spaceMeter) serveRequests(ctx context.Context) error {
	for {
		select {
		case <-m.requests:
			if err := m.measureSpace(); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (m *spaceMeter) measureSpace() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	metrics := m.db.Metrics()
	usage, err := m.reserve.GetDiskUsage(m.reserve.directory)
	if err != nil {
		return err
	}
	// A compaction that is running has taken its output from the reserve, and returns its input when it ends.
	borrowedBytes := metrics.Compact.InProgressBytes + int64(metrics.Table.Local.ObsoleteSize+metrics.Table.Local.ZombieSize)
	space := host.DiskSpace{
		FreeBytes: int64(usage.AvailBytes) + borrowedBytes, SizeBytes: int64(usage.TotalBytes), ReserveBytes: m.computeReserveBytes(metrics),
		MarginBytes: min(int64(usage.TotalBytes/marginDivisor), maxMarginBytes),
	}
	m.isLow.Store(space.IsLow())
	m.isCritical.Store(space.GetPressure(host.PressureNone) == host.PressureCritical)
	m.onMeasured(space)
	m.reserve.resizeFiles(space.ReserveBytes)
	return nil
}

func (m *spaceMeter) computeReserveBytes(metrics *pebble.Metrics) int64 {
	unflushedBytes := m.unflushedBytes.Load()
	storedBytes := unflushedBytes + int64(metrics.Table.Local.LiveSize)
	flushBytes := max(unflushedBytes, flushMemtableCount*m.memtableBytes)
	level0Bytes := max(metrics.Levels[0].TablesSize, level0MemtableCount*max(m.memtableBytes, m.unitBytes))
	compactionBytes := level0Bytes + compactedBaseUnitCount*m.unitBytes
	return logReserveBytes + min(storedBytes, flushBytes) + min(storedBytes, compactionBytes)
}

// RequestSpaceMeasurement makes the store notice soon what other processes have written or deleted. It is safe for concurrent use.
func (s *Store) RequestSpaceMeasurement() { s.space.requestMeasurement() }

// IsSpaceCritical reports whether the rest of the reserve is needed for deletions. It is safe for concurrent use.
func (s *Store) IsSpaceCritical() bool { return s.space.isCritical.Load() }

// CheckSpace returns an error that wraps ErrDiskFull unless the log and a flush can take sizeBytes more. They may use the
// reserve, so the write must be one that cannot be refused. It is safe for concurrent use.
func (s *Store) CheckSpace(sizeBytes int) error { return s.space.checkSpace(2 * int64(sizeBytes)) }

// checkSpace returns an error that wraps ErrDiskFull unless sizeBytes fit beside the space of the log and the next flush.
func (m *spaceMeter) checkSpace(sizeBytes int64) error {
	return checkFreeSpace(m.reserve, m.reserve.directory, uint64(sizeBytes+m.unflushedBytes.Load()+minFreeBytes))
}
