package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/bivane/fabric/internal/format/disk"
)

// view reads Pebble. It has at least the tables that Pebble had at the last closeSpareIterator.
type view struct {
	db *pebble.DB
	// spareIterator keeps its tables and blocks open for the next scan.
	spareIterator *pebble.Iterator
}

func (v *view) getValue(key []byte) ([]byte, bool, error) {
	value, closer, err := v.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	return bytes.Clone(value), true, closer.Close()
}

func (v *view) acquireIterator(bounds disk.KeyRange) (*pebble.Iterator, error) {
	iterator := v.spareIterator
	if iterator == nil {
		return v.db.NewIter(&pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End, UseL6Filters: true})
	}
	v.spareIterator = nil
	iterator.SetBounds(bounds.Start, bounds.End)
	return iterator, nil
}

func (v *view) releaseIterator(iterator *pebble.Iterator) error {
	err := v.closeSpareIterator()
	v.spareIterator = iterator
	return err
}

func (v *view) closeSpareIterator() error {
	iterator := v.spareIterator
	if iterator == nil {
		return nil
	}
	v.spareIterator = nil
	return iterator.Close()
}
