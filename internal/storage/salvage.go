package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/bivane/fabric/internal/format/disk"
)

// maxSalvageBytes bounds the copy, during which no memtable is flushed. The span around a data block
// holds little more than two replicas.
const maxSalvageBytes = 4 << 30

// salvage finds the span that has to be excised around damaged blocks, and copies its readable keys.
type salvage struct {
	db     *pebble.DB
	tables tableDirectory
	space  *spaceMeter
	// span is empty until includeBlock has found a block that Pebble still uses.
	span disk.KeyRange
	// lost holds the parts of span that the last copySpan could not read or store.
	lost []disk.KeyRange
}

// includeBlock extends the span over the block of cause, and returns the end of that block's keys.
// It returns nil if the table has been replaced, or if the error does not recur.
func (s *salvage) includeBlock(cause *blockError) (end []byte, err error) {
	for _, table := range s.tables.listLiveTables(s.db) {
		if table.path != cause.path {
			continue
		}
		bounds, err := s.locateBlock(table, cause.offset)
		if err != nil || bounds.End == nil {
			return nil, err
		}
		// Pebble excises only between the prefixes that its Bloom filters index.
		span := disk.KeyRange{
			Start: bounds.Start[:disk.GetPrefixLength(bounds.Start)],
			End:   appendNextPrefix(nil, bounds.End[:disk.GetPrefixLength(bounds.End)]),
		}
		if s.span.End != nil {
			span = span.Union(s.span)
		}
		s.span = span
		return bounds.End, nil
	}
	return nil, nil
}

// locateBlock returns the range from an intact key before the block at offset to the block's end. An
// iterator over the rest of the table stops at that key, and so never reads the block.
func (s *salvage) locateBlock(table *liveTable, offset int64) (disk.KeyRange, error) {
	reader, err := s.tables.openTable(table.path)
	if findBlockError(err) != nil || errors.Is(err, os.ErrNotExist) {
		return table.getBounds(), nil
	} else if err != nil {
		return disk.KeyRange{}, err
	}
	defer reader.Close()
	index := slices.IndexFunc(reader.blocks, func(candidate dataBlock) bool { return int64(candidate.Offset) == offset })
	if index < 0 || !table.overlapsRange(reader.blocks[index].bounds) {
		return disk.KeyRange{}, nil
	}
	bounds := table.getBounds()
	if end := reader.blocks[index].bounds.End; bytes.Compare(end, bounds.End) < 0 {
		bounds.End = end
	}
	start, err := reader.findKeyBefore(index)
	if start != nil {
		bounds.Start = start
	}
	return bounds, err
}

// copySpan writes the readable keys of the span. After a damaged block that makes the span start earlier,
// it returns that block's error, and the caller starts again. The copy takes at most half of the free space, and
// the keys beyond that count as lost.
func (s *salvage) copySpan(writer *sstable.Writer) error {
	s.lost = nil
	start, copiedBytes := s.span.Start, int64(0)
	for next := start; bytes.Compare(next, s.span.End) < 0; {
		failure := scanTables(s.db, disk.KeyRange{Start: next, End: s.span.End}, func(key, value []byte) error {
			previousBytes := copiedBytes
			if copiedBytes += int64(len(key) + len(value)); copiedBytes/spaceCheckBytes != previousBytes/spaceCheckBytes {
				if err := s.space.checkSpace(copiedBytes); err != nil {
					return err
				}
			}
			if next = disk.NewPointRange(key).End; copiedBytes > maxSalvageBytes {
				return fmt.Errorf("%w: the damaged range %s holds more than %d bytes", ErrCorrupt, s.span, int64(maxSalvageBytes))
			}
			return writer.Set(key, value)
		})
		if errors.Is(failure, ErrDiskFull) {
			s.addLostRange(disk.KeyRange{Start: next, End: s.span.End})
			return nil
		}
		cause := findBlockError(failure)
		if cause == nil {
			return failure
		}
		end, err := s.includeBlock(cause)
		if err != nil {
			return err
		}
		if bytes.Compare(end, next) <= 0 || !bytes.Equal(start, s.span.Start) {
			return cause
		}
		s.addLostRange(disk.KeyRange{Start: next, End: end})
		next = end
	}
	return nil
}

func (s *salvage) addLostRange(bounds disk.KeyRange) {
	if last := len(s.lost) - 1; last >= 0 && bytes.Equal(s.lost[last].End, bounds.Start) {
		s.lost[last].End = bounds.End
	} else {
		s.lost = append(s.lost, bounds)
	}
}

// verifyEdges reads the keys on both sides of the span in each table that the excision will cut. Pebble
// ignores an error in those reads, and would then drop the rest of the table as if it had no keys.
func (s *salvage) verifyEdges() error {
	for _, table := range s.tables.listLiveTables(s.db) {
		for _, part := range table.parts {
			if !part.Overlaps(s.span) || s.span.Contains(part) {
				continue
			}
			for _, failure := range []error{s.readEdge(table, part, true), s.readEdge(table, part, false)} {
				cause := findBlockError(failure)
				if cause == nil && failure != nil && !errors.Is(failure, os.ErrNotExist) {
					return failure
				}
				// A block that an earlier excision has cut out holds no key of part.
				if cause != nil {
					if bounds, err := s.locateBlock(table, cause.offset); err != nil || bounds.End != nil {
						return cmp.Or(err, failure)
					}
				}
			}
		}
	}
	return nil
}

func (s *salvage) readEdge(table *liveTable, part disk.KeyRange, isStart bool) error {
	reader, err := s.tables.openTable(table.path)
	if err != nil {
		return err
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, part.Start, part.End, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	if isStart && bytes.Compare(part.Start, s.span.Start) < 0 {
		iterator.SeekLT(s.span.Start, 0)
	} else if !isStart && bytes.Compare(s.span.End, part.End) < 0 {
		iterator.SeekGE(s.span.End, 0)
	}
	return cmp.Or(iterator.Error(), iterator.Close())
}
