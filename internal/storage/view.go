package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// view is a state of Pebble.
type view interface {
	getValue(key []byte) (value []byte, found bool, err error)
	acquireIterator(bounds keyRange) (*pebble.Iterator, error)
	releaseIterator(iterator *pebble.Iterator) error
}

// liveView has at least the tables that Pebble had at the last closeSpareIterator.
type liveView struct {
	db *pebble.DB
	// spareIterator keeps its tables and blocks open for the next scan.
	spareIterator *pebble.Iterator
}

func (v *liveView) getValue(key []byte) ([]byte, bool, error) {
	value, closer, err := v.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	return bytes.Clone(value), true, closer.Close()
}

func (v *liveView) acquireIterator(bounds keyRange) (*pebble.Iterator, error) {
	iterator := v.spareIterator
	if iterator == nil {
		return v.db.NewIter(&pebble.IterOptions{LowerBound: bounds.start, UpperBound: bounds.end, UseL6Filters: true})
	}
	v.spareIterator = nil
	iterator.SetBounds(bounds.start, bounds.end)
	return iterator, nil
}

func (v *liveView) releaseIterator(iterator *pebble.Iterator) error {
	err := v.closeSpareIterator()
	v.spareIterator = iterator
	return err
}

func (v *liveView) closeSpareIterator() error {
	iterator := v.spareIterator
	if iterator == nil {
		return nil
	}
	v.spareIterator = nil
	return iterator.Close()
}

// pinnedView is the state at the creation of an iterator.
type pinnedView struct{ iterator *pebble.Iterator }

func (v pinnedView) getValue(key []byte) ([]byte, bool, error) {
	if !v.iterator.SeekPrefixGE(key) || !bytes.Equal(v.iterator.Key(), key) {
		return nil, false, v.iterator.Error()
	}
	value, err := v.iterator.ValueAndErr()
	return bytes.Clone(value), true, err
}

func (v pinnedView) acquireIterator(bounds keyRange) (*pebble.Iterator, error) {
	return v.iterator.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: bounds.start, UpperBound: bounds.end}})
}

func (pinnedView) releaseIterator(iterator *pebble.Iterator) error { return iterator.Close() }
