package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/bivane/fabric/internal/format/disk"
)

const (
	// Pebble ingests these two files together.
	salvageTableName, damageTableName = "salvage.sst", "damage.sst"
	// keptFileSuffix ends the name of a hard link to a table that had keys in a damaged range.
	keptFileSuffix = ".quarantined"
	// maxIsolationCount is the number of times that damage may interrupt one operation. Beyond it the
	// disk is failing as a whole.
	maxIsolationCount = 1000
)

// Each unacknowledged damaged range has a record in damageKeys. Newer records have lower keys.
var damageKeys = disk.KeyRange{Start: []byte("\x00D"), End: []byte("\x00E")}

// quarantine removes damaged blocks from Pebble, which cannot read past one or compact its table.
//
// It copies the readable keys around the block to a new table. One ingestion then excises that span from
// every level, adds the copy, and records the ranges that were lost. A range deletion would hide the
// same keys, but the compaction that applies it would have to read the block.
type quarantine struct {
	db        *pebble.DB
	tables    tableDirectory
	checksums *checksumFS
	space     *spaceMeter
	logger    *slog.Logger
	// discardRequests has capacity 1. A quarantine cancels the pending request.
	discardRequests chan struct{}

	// ingestMutex keeps a flush from adding keys to a span between its copy and its excision.
	ingestMutex sync.Mutex
	// listMutex is held from an excision until its ranges are listed. Pebble makes the copy visible a moment
	// after the excision, so a reader holds it too while it creates its iterator.
	listMutex sync.Mutex
	// ranges holds the unacknowledged ranges, oldest first, and recordKeys the key of each one's record.
	ranges     []disk.KeyRange
	recordKeys [][]byte
}

func newQuarantine(db *pebble.DB, tables tableDirectory, checksums *checksumFS, space *spaceMeter, logger *slog.Logger) *quarantine {
	return &quarantine{db: db, tables: tables, checksums: checksums, space: space, logger: logger, discardRequests: make(chan struct{}, 1)}
}

// loadRecords takes the records in damageKeys, in key order.
func (q *quarantine) loadRecords(keys [][]byte, ranges []disk.KeyRange) {
	slices.Reverse(keys)
	slices.Reverse(ranges)
	q.recordKeys, q.ranges = keys, ranges
}

func (q *quarantine) listDamage() []disk.KeyRange {
	q.listMutex.Lock()
	defer q.listMutex.Unlock()
	return q.ranges
}

// removeRanges takes the first count ranges off the list, and returns the keys of their records.
func (q *quarantine) removeRanges(count int) [][]byte {
	q.listMutex.Lock()
	defer q.listMutex.Unlock()
	keys := q.recordKeys[:count]
	q.recordKeys, q.ranges = q.recordKeys[count:], q.ranges[count:]
	return keys
}

// retryOperation repeats operation until no damaged block interrupts it.
func (q *quarantine) retryOperation(operation func() error) error {
	var cause *blockError
	for range maxIsolationCount {
		err := operation()
		if cause = findBlockError(err); cause == nil {
			return err
		}
		if err := q.isolateBlock(cause); err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: %d reads have failed, and the last was of the %w", ErrCorrupt, maxIsolationCount, cause)
}

// ingestTables atomically adds the tables with names to Pebble, which reads other tables to choose their levels.
func (q *quarantine) ingestTables(names []string) error {
	var paths []string
	for _, name := range names {
		paths = append(paths, q.tables.getPath(name))
	}
	return q.retryOperation(func() error {
		q.ingestMutex.Lock()
		defer q.ingestMutex.Unlock()
		return q.db.Ingest(context.Background(), paths)
	})
}

// isolateBlock removes the block of cause from Pebble. Nothing is lost if the block can be read after all.
func (q *quarantine) isolateBlock(cause *blockError) error {
	q.ingestMutex.Lock()
	defer q.ingestMutex.Unlock()
	work := &salvage{db: q.db, tables: q.tables, space: q.space}
	for range maxIsolationCount {
		if _, err := work.includeBlock(cause); err != nil || work.span.End == nil {
			return err
		}
		// The edges of the span can lie in further damaged blocks, which it then has to include.
		err := q.replaceSpan(work, cause)
		if cause = findBlockError(err); cause == nil || errors.Is(err, ErrCorrupt) {
			return err
		}
	}
	return fmt.Errorf("%w: the damage around the %w has no end", ErrCorrupt, cause)
}

func (q *quarantine) replaceSpan(work *salvage, cause *blockError) error {
	if err := q.tables.writeTable(salvageTableName, work.copySpan); err != nil {
		return err
	}
	if slices.ContainsFunc(work.lost, disk.NodeMetadata.Overlaps) {
		return newMetadataError(cause)
	}
	// A block may also fail between its verification and the excision.
	defer q.checksums.retainBlocks()()
	if err := work.verifyEdges(); err != nil {
		return err
	}
	recordKeys, err := q.writeRecords(work.lost)
	if err := errors.Join(err, q.keepFiles(work.lost)); err != nil {
		return err
	}
	paths := []string{q.tables.getPath(damageTableName), q.tables.getPath(salvageTableName)}
	q.listMutex.Lock()
	defer q.listMutex.Unlock()
	if _, err := q.db.IngestAndExcise(context.Background(), paths, nil, nil, pebble.KeyRange(work.span)); err != nil {
		return err
	}
	q.recordKeys, q.ranges = append(q.recordKeys, recordKeys...), append(q.ranges, work.lost...)
	select {
	case <-q.discardRequests:
	default:
	}
	q.logger.Error("quarantined a damaged block; its replicas are repaired from other nodes, but check the disk",
		"error", cause, "lost_ranges", fmt.Sprint(work.lost))
	return nil
}

// writeRecords writes the table of the records of lost. The tables of one ingestion must not overlap, so the
// new keys are below all others. They derive that order from the file numbers, which only rise.
func (q *quarantine) writeRecords(lost []disk.KeyRange) (keys [][]byte, err error) {
	lastNumber := slices.Max(slices.Collect(maps.Keys(q.tables.listLiveTables(q.db))))
	prefix := binary.BigEndian.AppendUint64(bytes.Clone(damageKeys.Start), ^lastNumber)
	keys = make([][]byte, len(lost))
	return keys, q.tables.writeTable(damageTableName, func(writer *sstable.Writer) (err error) {
		for index, bounds := range slices.Backward(lost) {
			keys[index] = binary.BigEndian.AppendUint32(bytes.Clone(prefix), ^uint32(index))
			err = errors.Join(err, writer.Set(keys[index], encodeRange(bounds)))
		}
		return err
	})
}

// keepFiles links every table with keys in lost. Their intact blocks may be the last copy of an edit.
func (q *quarantine) keepFiles(lost []disk.KeyRange) error {
	fs, isVisited := q.tables.options.FS, map[uint64]bool{}
	// A compaction can replace a table before it is linked, and the next listing then has its successors.
	for visitedCount := -1; visitedCount < len(isVisited); {
		visitedCount = len(isVisited)
		for number, table := range q.tables.listLiveTables(q.db) {
			if isVisited[number] || !slices.ContainsFunc(lost, table.overlapsRange) {
				continue
			}
			isVisited[number] = true
			if err := fs.Link(table.path, table.path+keptFileSuffix); err != nil && !errors.Is(err, os.ErrExist) && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
	}
	return syncDirectory(fs, q.tables.path)
}

// discardFiles deletes the links of keepFiles, unless a range is still unacknowledged.
func (q *quarantine) discardFiles() error {
	q.ingestMutex.Lock()
	defer q.ingestMutex.Unlock()
	if len(q.listDamage()) > 0 {
		return nil
	}
	names, err := q.tables.options.FS.List(q.tables.path)
	for _, name := range names {
		if strings.HasSuffix(name, keptFileSuffix) {
			err = errors.Join(err, q.tables.options.FS.Remove(q.tables.getPath(name)))
		}
	}
	return err
}

// serveRequests isolates the blocks that Pebble's own goroutines fail to read, and discards kept files.
func (q *quarantine) serveRequests(ctx context.Context, backgroundDamage <-chan *blockError) (err error) {
	for err == nil {
		select {
		case cause := <-backgroundDamage:
			err = q.isolateBlock(cause)
		case <-q.discardRequests:
			err = q.discardFiles()
		case <-ctx.Done():
			return nil
		}
	}
	return err
}

// trySend drops value if channel is full.
func trySend[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}
