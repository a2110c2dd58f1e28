package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bivane/fabric/internal/format/disk"
)

// tableDirectory reads and writes the files of Pebble's tables without Pebble's caches.
type tableDirectory struct {
	options *pebble.Options
	path    string
}

func (d tableDirectory) getPath(name string) string { return d.options.FS.PathJoin(d.path, name) }

func (d tableDirectory) getTablePath(number uint64) string {
	return d.getPath(fmt.Sprintf("%06d%s", number, tableExtension))
}

// liveTable is a file of which Pebble uses some or all keys.
type liveTable struct {
	path      string
	sizeBytes uint64
	// parts holds the ranges in use. isCut is set if a quarantine has cut a range out of the file.
	parts []disk.KeyRange
	isCut bool
}

func (t *liveTable) getBounds() disk.KeyRange {
	bounds := t.parts[0]
	for _, part := range t.parts {
		bounds = bounds.Union(part)
	}
	return bounds
}

func (t *liveTable) overlapsRange(bounds disk.KeyRange) bool {
	return slices.ContainsFunc(t.parts, bounds.Overlaps)
}

// listLiveTables returns the tables of db by file number.
func (d tableDirectory) listLiveTables(db *pebble.DB) map[uint64]*liveTable {
	levels, _ := db.SSTables() // Only its options can make it fail.
	tables := map[uint64]*liveTable{}
	for _, info := range slices.Concat(levels...) {
		number := uint64(info.BackingSSTNum)
		if tables[number] == nil {
			tables[number] = &liveTable{path: d.getTablePath(number), isCut: info.Virtual}
		}
		part := disk.KeyRange{Start: info.Smallest.UserKey, End: info.Largest.UserKey}
		if !info.Largest.IsExclusiveSentinel() {
			part.End = disk.NewPointRange(part.End).End
		}
		tables[number].parts = append(tables[number].parts, part)
		tables[number].sizeBytes += info.Size
	}
	return tables
}

// writeTable durably creates a table that Pebble can ingest.
func (d tableDirectory) writeTable(name string, addKeys func(*sstable.Writer) error) error {
	file, err := d.options.FS.Create(d.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	return d.encodeTable(objstorageprovider.NewFileWritable(file), addKeys)
}

// measureTable returns the size of the file that writeTable creates for addKeys, without writing to the disk.
func (d tableDirectory) measureTable(addKeys func(*sstable.Writer) error) (uint64, error) {
	var output countingWritable
	if err := d.encodeTable(&output, addKeys); err != nil {
		return 0, err
	}
	return output.byteCount, nil
}

func (d tableDirectory) encodeTable(output objstorage.Writable, addKeys func(*sstable.Writer) error) error {
	options := d.options.MakeWriterOptions(0, d.options.FormatMajorVersion.MaxTableFormat())
	options.DisableValueBlocks = true
	writer := sstable.NewWriter(output, options)
	return errors.Join(addKeys(writer), writer.Close())
}

// countingWritable is an objstorage.Writable that discards its data.
type countingWritable struct{ byteCount uint64 }

func (w *countingWritable) Write(data []byte) error {
	w.byteCount += uint64(len(data))
	return nil
}

func (*countingWritable) Finish() error { return nil }

func (*countingWritable) Abort() {}

// tableReader is an open table. The caller closes it.
type tableReader struct {
	*sstable.Reader
	file vfs.File
	// blocks holds the data blocks in key order.
	blocks []dataBlock
}

type dataBlock struct {
	block.Handle
	// bounds starts at the end of the previous block's, so it includes every key that the block may hold.
	bounds disk.KeyRange
}

// openTable reads the parts of a table on which all its keys depend: the footer, the properties, the
// index and the range deletions.
func (d tableDirectory) openTable(path string) (_ *tableReader, err error) {
	defer func() {
		if pebble.IsCorruptionError(err) {
			err = &blockError{path, unknownOffset, err}
		}
	}()
	table := &tableReader{}
	if table.file, err = d.options.FS.Open(path); err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(table.file)
	if err == nil {
		table.Reader, err = sstable.NewReader(context.Background(), readable, d.options.MakeReaderOptions())
	}
	if err != nil {
		return nil, errors.Join(err, table.file.Close())
	}
	if err := table.readLayout(); err != nil {
		return nil, errors.Join(err, table.Close())
	}
	return table, nil
}

// readDeletedRanges adds the range deletions of the table with number to deleted.
func (d tableDirectory) readDeletedRanges(number uint64, deleted rangeSet) error {
	table, err := d.openTable(d.getTablePath(number))
	if err != nil {
		return err
	}
	defer table.Close()
	iterator, err := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || iterator == nil {
		return err
	}
	defer iterator.Close()
	span, err := iterator.First()
	for ; span != nil; span, err = iterator.Next() {
		deleted.addRange(disk.KeyRange{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
	}
	return err
}

func (t *tableReader) readLayout() error {
	layout, err := t.Layout()
	if err != nil {
		return err
	}
	for _, handle := range layout.Index {
		if err := t.readIndexBlock(handle); err != nil {
			return err
		}
	}
	if layout.RangeDel.Length == 0 {
		return nil
	}
	return t.verifyBlock(layout.RangeDel)
}

func (t *tableReader) readIndexBlock(handle block.Handle) error {
	ignoreMetadata := func(*block.Metadata, []byte) error { return nil }
	buffer, err := t.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.SSTableIndex, ignoreMetadata)
	if err != nil {
		return err
	}
	defer buffer.Release()
	var index colblk.IndexIter
	if err := index.Init(t.Comparer, buffer.BlockData(), block.NoTransforms); err != nil {
		return err
	}
	for isValid := index.First(); isValid; isValid = index.Next() {
		entry, err := index.BlockHandleWithProperties()
		if err != nil {
			return err
		}
		added := dataBlock{entry.Handle, disk.KeyRange{End: disk.NewPointRange(index.Separator()).End}}
		if len(t.blocks) > 0 {
			added.bounds.Start = t.blocks[len(t.blocks)-1].bounds.End
		}
		t.blocks = append(t.blocks, added)
	}
	return nil
}

// verifyBlock reads a block from the checksumFile.
func (t *tableReader) verifyBlock(handle block.Handle) error {
	_, err := t.file.ReadAt(make([]byte, handle.Length+block.TrailerLen), int64(handle.Offset))
	return err
}

// findKeyBefore returns one of the last readable keys before the block with blockIndex, or nil.
func (t *tableReader) findKeyBefore(blockIndex int) ([]byte, error) {
	iterator, err := t.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	for _, earlier := range slices.Backward(t.blocks[:blockIndex]) {
		// A seek to the exclusive end would read the next block.
		if pair := iterator.SeekLT(earlier.bounds.End[:len(earlier.bounds.End)-1], 0); pair != nil {
			return bytes.Clone(pair.K.UserKey), nil
		}
	}
	return nil, nil
}
