package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/host"
)

// view is a state of Pebble.
type view interface {
	getValue(key []byte) (value []byte, found bool, err error)
	acquireIterator(bounds disk.KeyRange) (*pebble.Iterator, error)
	releaseIterator(iterator *pebble.Iterator) error
	// listDamage includes every range that the earlier reads and iterators of the view may lack.
	listDamage() []disk.KeyRange
	// handleIsolation runs when a damaged block has interrupted a scan of bounds, and has been removed from Pebble.
	handleIsolation(bounds disk.KeyRange)
}

// liveView has at least the tables that Pebble had at the last closeSpareIterator.
type liveView struct {
	*quarantine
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

func (v *liveView) acquireIterator(bounds disk.KeyRange) (*pebble.Iterator, error) {
	iterator := v.spareIterator
	if iterator == nil {
		return v.db.NewIter(&pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End, UseL6Filters: true})
	}
	v.spareIterator = nil
	iterator.SetBounds(bounds.Start, bounds.End)
	return iterator, nil
}

func (v *liveView) releaseIterator(iterator *pebble.Iterator) error {
	err := v.closeSpareIterator()
	v.spareIterator = iterator
	return err
}

func (*liveView) handleIsolation(disk.KeyRange) {}

func (v *liveView) closeSpareIterator() error {
	iterator := v.spareIterator
	if iterator == nil {
		return nil
	}
	v.spareIterator = nil
	return iterator.Close()
}

// pinnedView is the state at the creation of an iterator.
type pinnedView struct {
	iterator *pebble.Iterator
	damage   []disk.KeyRange
}

func (v pinnedView) listDamage() []disk.KeyRange { return v.damage }

// handleIsolation fails the scan, because the view keeps the table with the block.
func (pinnedView) handleIsolation(bounds disk.KeyRange) { panic(&host.DamageError{Range: bounds}) }

func (v pinnedView) getValue(key []byte) ([]byte, bool, error) {
	if !v.iterator.SeekPrefixGE(key) || !bytes.Equal(v.iterator.Key(), key) {
		return nil, false, v.iterator.Error()
	}
	value, err := v.iterator.ValueAndErr()
	return bytes.Clone(value), true, err
}

func (v pinnedView) acquireIterator(bounds disk.KeyRange) (*pebble.Iterator, error) {
	return v.iterator.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End}})
}

func (pinnedView) releaseIterator(iterator *pebble.Iterator) error { return iterator.Close() }
