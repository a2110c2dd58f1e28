package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/bivane/fabric/internal/format/disk"
)

func encodeRange(bounds disk.KeyRange) []byte {
	return slices.Concat(binary.AppendUvarint(nil, uint64(len(bounds.Start))), bounds.Start, bounds.End)
}

func decodeRange(value []byte) disk.KeyRange {
	startLength, headerLength := binary.Uvarint(value)
	encoded := bytes.Clone(value[headerLength:])
	return disk.KeyRange{Start: encoded[:startLength:startLength], End: encoded[startLength:]}
}

// readRangeRecords returns the keys of db within bounds, and the range that each one's value encodes.
func readRangeRecords(db *pebble.DB, bounds disk.KeyRange) (keys [][]byte, ranges []disk.KeyRange, err error) {
	err = scanTables(db, bounds, func(key, value []byte) error {
		keys, ranges = append(keys, bytes.Clone(key)), append(ranges, decodeRange(value))
		return nil
	})
	return keys, ranges, err
}

// scanRangeRecords is readRangeRecords with the writes of the memtables.
func (r *reader) scanRangeRecords(bounds disk.KeyRange) (keys [][]byte, ranges []disk.KeyRange) {
	r.Scan(bounds.Start, bounds.End, func(key, value []byte) bool {
		keys, ranges = append(keys, bytes.Clone(key)), append(ranges, decodeRange(value))
		return true
	})
	return keys, ranges
}

// scanTables visits the keys of db within bounds, without the memtables, up to the first error.
func scanTables(db *pebble.DB, bounds disk.KeyRange, visit func(key, value []byte) error) error {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err == nil {
			err = visit(iterator.Key(), value)
		}
		if err != nil {
			return errors.Join(err, iterator.Close())
		}
	}
	return iterator.Close()
}
