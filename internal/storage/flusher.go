package storage

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// newTableName is the file of a table until Pebble has ingested it.
const newTableName = "new.sst"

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
	if err := f.tables.writeTable(newTableName, func(writer *sstable.Writer) error { return writeMemtable(writer, table) }); err != nil {
		return err
	}
	f.reclaimer.countGarbage(table.deleted)
	if err := f.quarantine.ingestTable(newTableName); err != nil {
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
		table.fileBytes, err = f.tables.measureTable(func(writer *sstable.Writer) error { return writeMemtable(writer, table) })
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
func writeMemtable(writer *sstable.Writer, table *memtable) (err error) {
	table.visitPoints(func(r record) bool {
		if r.kind == kindSet {
			err = cmp.Or(err, writer.Set(r.key, r.value))
		} else {
			err = cmp.Or(err, writer.Delete(r.key))
		}
		return err == nil
	})
	for deleted := table.deleted.Iter(); err == nil && deleted.Next(); {
		err = writer.DeleteRange(deleted.Item().Start, deleted.Item().End)
	}
	return err
}
