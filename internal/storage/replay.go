package storage

import (
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// findLeftovers lists the files of the previous run that hold no needed write: temporary files, flushed segments,
// and the inputs or unfinished outputs of compactions. They may be what fills the disk. If their removal
// cannot free minFreeBytes, it returns ErrDiskFull before the slow replay of the log.
func (i *inspection) findLeftovers() error {
	fs := i.tables.options.FS
	names, listError := fs.List(i.tables.path)
	segments, segmentError := listSegments(fs, i.tables.path)
	usage, usageError := fs.GetDiskUsage(i.tables.path)
	if err := errors.Join(listError, segmentError, usageError); err != nil {
		return err
	}
	reclaimableBytes := usage.AvailBytes
	for _, name := range names {
		path := i.tables.getPath(name)
		isFlushed := slices.ContainsFunc(segments, func(s segment) bool { return s.number <= i.flushedNumber && s.getName() == name })
		isUnlisted := strings.HasSuffix(name, tableExtension) && !i.isLiveTable[path]
		if isFlushed || isUnlisted || name == newSegmentName || name == patchFileName+temporarySuffix {
			info, err := fs.Stat(path)
			if err != nil {
				return err
			}
			i.leftoverPaths, reclaimableBytes = append(i.leftoverPaths, path), reclaimableBytes+uint64(info.Size())
		}
	}
	if reclaimableBytes < minFreeBytes {
		return &spaceError{usage.AvailBytes, minFreeBytes - (reclaimableBytes - usage.AvailBytes)}
	}
	return nil
}

// removeLeftovers first syncs the manifest, because the record that makes a file obsolete may be only in the page cache.
func (i *inspection) removeLeftovers() error {
	if len(i.leftoverPaths) == 0 {
		return nil
	}
	fs := i.tables.options.FS
	names, err := fs.List(i.tables.path)
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST") {
			err = errors.Join(err, writeAndSync(fs, i.tables.getPath(name), nil, 0))
		}
	}
	if err := errors.Join(err, syncDirectory(fs, i.tables.path)); err != nil {
		return err
	}
	for _, path := range i.leftoverPaths {
		if err := fs.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

// writeAndSync writes data at offset of the existing file at path, and makes the whole file durable.
func writeAndSync(fs vfs.FS, path string, data []byte, offset int) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if len(data) > 0 {
		_, err = file.WriteAt(data, int64(offset))
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// recoverSegments flushes the segments that the previous run left. Those that the disk has no space
// for become sealed memtables, whose flushes wait for it.
func (s *Store) recoverSegments(segments []replayedSegment) error {
	for _, replayed := range segments {
		sealMemtable(replayed.table, replayed.segment)
	}
	for index, replayed := range segments {
		if err := s.flusher.checkSpace(replayed.table); errors.Is(err, ErrDiskFull) {
			return s.deferFlushes(segments[index:], err)
		} else if err != nil {
			return err
		}
		if err := s.flusher.flushMemtable(replayed.table, replayed.segment); err != nil {
			return err
		}
	}
	return nil
}

// deferFlushes returns shortage if segments exceed the limit of sealed memtables.
func (s *Store) deferFlushes(segments []replayedSegment, shortage error) error {
	last, sealedBytes := segments[len(segments)-1], 0
	for _, replayed := range segments[:len(segments)-1] {
		sealedBytes += replayed.table.countBytes()
	}
	if sealedBytes > s.maxSealedBytes {
		return shortage
	}
	// Only a sealed segment may have a successor. A second seal has no effect.
	seal := appendRecord(make([]byte, frameHeaderBytes), record{kind: kindSeal})
	last.encodeFrameHeader(seal, last.endOffset)
	if err := writeAndSync(s.log.config.FS, s.flusher.tables.getPath(last.getName()), seal, last.endOffset); err != nil {
		return err
	}
	for _, replayed := range segments {
		s.memtables = append([]*memtable{replayed.table}, s.memtables...)
		s.startFlush(replayed.table, replayed.segment, s.opened, nil)
	}
	return nil
}
