package storage

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// newTableName is the file of a table until Pebble has ingested it.
const newTableName = "new.sst"

// flushedSegmentKey holds the number of the last segment that Pebble has. It is the lowest key.
var flushedSegmentKey = []byte("\x00a")

// flusher turns memtables into Pebble's tables, one at a time and in order.
type flusher struct {
	db           *pebble.DB
	fs           vfs.FS
	directory    string
	tableOptions sstable.WriterOptions
}

func newFlusher(db *pebble.DB, options *pebble.Options, directory string) *flusher {
	tableOptions := options.MakeWriterOptions(0, db.TableFormat())
	tableOptions.DisableValueBlocks = true
	return &flusher{db, options.FS, directory, tableOptions}
}

// flushMemtable durably adds the indexed table to Pebble, and deletes source, the segment with the same writes.
func (f *flusher) flushMemtable(table *memtable, source segment) error {
	path := f.fs.PathJoin(f.directory, newTableName)
	file, err := f.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), f.tableOptions)
	if err := errors.Join(writeTable(writer, table, source), writer.Close()); err != nil {
		return err
	}
	if err := f.db.Ingest(context.Background(), []string{path}); err != nil {
		return err
	}
	return f.removeFile(source.getName())
}

// writeTable relies on all keys of an ingested table having one sequence number, so that its range
// deletions hide only older tables.
func writeTable(writer *sstable.Writer, table *memtable, source segment) error {
	err := writer.Set(flushedSegmentKey, binary.BigEndian.AppendUint64(nil, source.number))
	table.visitPoints(func(r record) bool {
		if r.kind == kindSet {
			err = cmp.Or(err, writer.Set(r.key, r.value))
		} else {
			err = cmp.Or(err, writer.Delete(r.key))
		}
		return err == nil
	})
	for deleted := table.deleted.Iter(); err == nil && deleted.Next(); {
		err = writer.DeleteRange(deleted.Item().start, deleted.Item().end)
	}
	return err
}

func (f *flusher) removeFile(name string) error { return f.fs.Remove(f.fs.PathJoin(f.directory, name)) }

// recoverSegments flushes the segments that the previous run left, and returns the last one's number.
func (f *flusher) recoverSegments() (flushedNumber uint64, err error) {
	// After a crash this name may be a second link to a live table.
	if err := f.removeFile(newTableName); err != nil && !errors.Is(err, os.ErrNotExist) {
		return 0, err
	}
	value, found, err := (&liveView{db: f.db}).getValue(flushedSegmentKey)
	if err != nil {
		return 0, err
	} else if found {
		flushedNumber = binary.BigEndian.Uint64(value)
	}
	segments, err := listSegments(f.fs, f.directory)
	for index := 0; err == nil && index < len(segments); index++ {
		switch s := segments[index]; {
		case s.number <= flushedNumber:
			err = f.removeFile(s.getName())
		case s.number == flushedNumber+1:
			flushedNumber, err = s.number, f.recoverSegment(s, index == len(segments)-1)
		default:
			err = fmt.Errorf("%w: log segment %d is missing before %s", ErrCorrupt, flushedNumber+1, s.getName())
		}
	}
	return flushedNumber, err
}

func (f *flusher) recoverSegment(s segment, isLast bool) error {
	table, isSealed, err := s.readMemtable(f.fs, f.directory)
	if err != nil {
		return err
	}
	if !isSealed && !isLast {
		return fmt.Errorf("%w: %s is incomplete, but has a successor", ErrCorrupt, s.getName())
	}
	table.indexWrites()
	return f.flushMemtable(table, s)
}
