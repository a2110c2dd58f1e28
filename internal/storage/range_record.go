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

// readRangeRecords returns the keys of db within bounds, and the range that each one's value encodes.
func readRangeRecords(db *pebble.DB, bounds disk.KeyRange) (keys [][]byte, ranges []disk.KeyRange, err error) {
	err = scanTables(db, bounds, func(key, value []byte) error {
		startLength, headerLength := binary.Uvarint(value)
		encoded := bytes.Clone(value[headerLength:])
		keys = append(keys, bytes.Clone(key))
		ranges = append(ranges, disk.KeyRange{Start: encoded[:startLength:startLength], End: encoded[startLength:]})
		return nil
	})
	return keys, ranges, err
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
