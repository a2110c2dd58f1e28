package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/bivane/fabric/internal/format/disk"
)

// inspection is what a start learns of a store before it modifies any file.
//
// Pebble takes a damaged record of its manifest for the end of the file, and when it opens for writing, it
// deletes the tables that the later records had added. So nothing is opened for writing before this check.
type inspection struct {
	tables tableDirectory
	// flushedNumber is that of the last segment that Pebble has, and unflushed holds the later ones in order.
	flushedNumber uint64
	unflushed     []replayedSegment
	leftoverPaths []string
	isLiveTable   map[string]bool
}

type replayedSegment struct {
	segment
	table *memtable
	// endOffset follows the last frame that was replayed.
	endOffset int
	isSealed  bool
}

func inspectStore(tables tableDirectory) (*inspection, error) {
	result := &inspection{tables: tables, isLiveTable: map[string]bool{}}
	for _, step := range []func() error{result.readManifest, result.findLeftovers, result.readSegments, result.checkUnlistedTables} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return result, nil
}

// getLastNumber returns the number of the last segment whose writes the store has.
func (i *inspection) getLastNumber() uint64 { return i.flushedNumber + uint64(len(i.unflushed)) }

func (i *inspection) readManifest() error {
	options := i.tables.options.Clone()
	options.ReadOnly, options.DisableTableStats, options.Experimental.CompactionScheduler = true, true, nil
	db, err := pebble.Open(i.tables.path, options)
	var errno syscall.Errno
	switch {
	case errors.Is(err, pebble.ErrDBDoesNotExist):
		return nil
	case errors.As(err, &errno) && errno != syscall.ENOENT:
		return err
	case err != nil:
		return fmt.Errorf("%w: the list of tables is damaged, or a table in it is missing or truncated (%w)", ErrCorrupt, err)
	}
	for _, table := range i.tables.listLiveTables(db) {
		i.isLiveTable[table.path] = true
	}
	err = scanTables(db, disk.NodeMetadata, func(key, value []byte) error {
		if bytes.Equal(key, flushedSegmentKey) {
			i.flushedNumber = binary.BigEndian.Uint64(value)
		}
		return nil
	})
	if cause := findBlockError(err); cause != nil {
		err = newMetadataError(cause)
	}
	return errors.Join(err, db.Close())
}

func (i *inspection) readSegments() error {
	segments, err := listSegments(i.tables.options.FS, i.tables.path)
	if err != nil {
		return err
	}
	for index, s := range segments {
		if s.number <= i.flushedNumber {
			continue
		}
		if s.number != i.getLastNumber()+1 {
			return i.newGapError(s.getName())
		}
		replayed, err := s.readMemtable(i.tables.options.FS, i.tables.path)
		if err != nil {
			return err
		}
		if !replayed.isSealed && index < len(segments)-1 {
			return fmt.Errorf("%w: %s is incomplete, but has a successor", ErrCorrupt, s.getName())
		}
		i.unflushed = append(i.unflushed, replayed)
	}
	return nil
}

// checkUnlistedTables refuses a store in which Pebble would delete the only copy of some writes. A crash also leaves
// tables that the manifest does not list, but their writes are still in a listed table or in a segment.
func (i *inspection) checkUnlistedTables() error {
	names, err := i.tables.options.FS.List(i.tables.path)
	for _, name := range names {
		if path := i.tables.getPath(name); strings.HasSuffix(name, tableExtension) && !i.isLiveTable[path] &&
			i.readFlushedNumber(path) > i.getLastNumber() {
			return i.newGapError(name)
		}
	}
	return err
}

// readFlushedNumber returns the value of flushedSegmentKey in the table at path. It returns 0 if the
// table lacks the key, or if a crash has left it incomplete.
func (i *inspection) readFlushedNumber(path string) uint64 {
	reader, err := i.tables.openTable(path)
	if err != nil {
		return 0
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return 0
	}
	defer iterator.Close()
	if pair := iterator.SeekGE(flushedSegmentKey, 0); pair != nil && bytes.Equal(pair.K.UserKey, flushedSegmentKey) {
		return binary.BigEndian.Uint64(pair.InPlaceValue())
	}
	return 0
}

func (i *inspection) newGapError(laterName string) error {
	return fmt.Errorf("%w: the MANIFEST file is damaged or a file is missing, because log segment %d is neither on disk nor "+
		"in a listed table, although %s was written after it", ErrCorrupt, i.getLastNumber()+1, laterName)
}
