package storage

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/bivane/fabric/internal/format/disk"
)

// minDividedBytes is the size from which a memtable becomes one table for each of flushParts.
const minDividedBytes = 8 << 20

// flushPart is a key range, and the file of its table until Pebble has ingested that.
type flushPart struct {
	name string
	disk.KeyRange
}

var (
	wholeFlush = flushPart{"new.sst", disk.KeyRange{Start: []byte{}, End: []byte{0xff}}}
	// Every flush writes all over the catalog and the home shards. New documents are adjacent, so a table with only
	// documents often overlaps few others. Reads then skip it, and compactions move it without a copy.
	flushParts = []flushPart{
		{wholeFlush.name, disk.KeyRange{Start: wholeFlush.Start, End: disk.DocumentData.Start}},
		{"new-documents.sst", disk.DocumentData},
		{"new-queues.sst", disk.KeyRange{Start: disk.DocumentData.End, End: wholeFlush.End}},
	}
)

// flushedSegmentKey holds the number of the last segment that Pebble has.
var flushedSegmentKey = []byte("\x00a")

// flusher turns memtables into Pebble's tables, one at a time and in order.
type flusher struct {
	tables     tableDirectory
	quarantine *quarantine
	reclaimer  *reclaimer
}

// flushMemtable durably adds the indexed table to Pebble, and deletes source, the segment with the same writes.
func (f *flusher) flushMemtable(table *memtable, source segment) error {
	parts, names := []flushPart{wholeFlush}, []string(nil)
	if table.countBytes() >= minDividedBytes {
		parts = flushParts
	}
	for _, part := range parts {
		if !table.hasWrites(part.KeyRange) {
			continue
		}
		if err := f.tables.writeTable(part.name, func(writer *sstable.Writer) error { return writeMemtable(writer, table, part.KeyRange) }); err != nil {
			return err
		}
		names = append(names, part.name)
	}
	f.reclaimer.countGarbage(table.deleted)
	if err := f.quarantine.ingestTables(names); err != nil {
		return err
	}
	defer f.reclaimer.handleFlush()
	return f.tables.options.FS.Remove(f.tables.getPath(source.getName()))
}

// checkSpace returns an error that wraps ErrDiskFull if the flush of the sealed table does not fit on the disk.
func (f *flusher) checkSpace(table *memtable) error {
	err := checkFreeSpace(f.tables.options.FS, f.tables.path, uint64(table.countBytes()+minFreeBytes))
	if !errors.Is(err, ErrDiskFull) {
		return err
	}
	// The file can be much smaller than table: it is compressed, and lacks the overwritten and deleted values.
	if table.fileBytes == 0 {
		table.fileBytes, err = f.tables.measureTable(func(writer *sstable.Writer) error { return writeMemtable(writer, table, wholeFlush.KeyRange) })
		if err != nil {
			return err
		}
	}
	return checkFreeSpace(f.tables.options.FS, f.tables.path, table.fileBytes+minFreeBytes)
}

// sealMemtable makes table ready for its flush. source is the segment with its writes.
func sealMemtable(table *memtable, source segment) {
	table.applyRecord(record{kindSet, flushedSegmentKey, binary.BigEndian.AppendUint64(nil, source.number)})
	table.indexWrites()
}

// writeMemtable relies on all keys of an ingested table having one sequence number, so that its range
// deletions hide only older tables.
func writeMemtable(writer *sstable.Writer, table *memtable, bounds disk.KeyRange) (err error) {
	table.visitPoints(bounds, func(r record) bool {
		if r.kind == kindSet {
			err = cmp.Or(err, writer.Set(r.key, r.value))
		} else {
			err = cmp.Or(err, writer.Delete(r.key))
		}
		return err == nil
	})
	for deleted := table.deleted.Iter(); err == nil && deleted.Next(); {
		if deleted.Item().Overlaps(bounds) {
			part := deleted.Item().Intersect(bounds)
			err = writer.DeleteRange(part.Start, part.End)
		}
	}
	return err
}
