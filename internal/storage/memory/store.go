// Package memory is a deterministic in-memory host.Store whose caller decides when a sync ends and
// what a crash keeps.
package memory

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"github.com/bivane/fabric/internal/format/disk"
)

// treeDegree is small because each Commit makes later writes copy the tree nodes that they touch.
const treeDegree = 8

type entry struct{ key, value []byte }

// view is a copy-on-write tree. The entries are immutable, so clones share them.
type view struct {
	tree   *btree.BTreeG[*entry]
	device *device
	// acknowledgedCount is the number of ranges in device.found that can be read again.
	acknowledgedCount int
}

func (v view) clone() view { return view{v.tree.Copy(), v.device, v.acknowledgedCount} }

// deleteKeys reports whether bounds held a key.
func (v view) deleteKeys(bounds disk.KeyRange) bool {
	var entries []*entry
	v.visitEntries(bounds, func(stored *entry) bool {
		entries = append(entries, stored)
		return true
	})
	for _, stored := range entries {
		v.tree.Delete(stored)
	}
	return len(entries) > 0
}

func (v view) visitEntries(bounds disk.KeyRange, visit func(*entry) bool) {
	v.tree.Ascend(&entry{key: bounds.Start}, func(stored *entry) bool {
		return bytes.Compare(stored.key, bounds.End) < 0 && visit(stored)
	})
}

// Get implements host.Reader.
func (v view) Get(key []byte) ([]byte, bool) {
	if v.hasDamage() {
		v.checkDamage(disk.NewPointRange(key))
	}
	stored, found := v.tree.Get(&entry{key: key})
	if !found {
		return nil, false
	}
	return bytes.Clone(stored.value), true
}

// Scan implements host.Reader. It overwrites the slices after each visit, as a real store may.
func (v view) Scan(start, end []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(start, end) >= 0 {
		return
	}
	bounds := disk.KeyRange{Start: start, End: end}
	v.checkDamage(bounds)
	var key, value []byte
	v.visitEntries(bounds, func(stored *entry) bool {
		key, value = append(key[:0], stored.key...), append(value[:0], stored.value...)
		proceed := visit(key, value)
		clear(key)
		clear(value)
		return proceed
	})
}

type commit struct {
	state  view
	syncID uint64
}

// Store implements host.Store.
type Store struct {
	view
	isDirty   bool
	unsynced  []commit
	synced    view
	startSync func(syncID uint64)
}

// New returns an empty store. Commit calls startSync for each syncID that is not 0. The caller
// later calls CompleteSync and then host.Disk.HandleSynced.
func New(startSync func(syncID uint64)) *Store {
	isLess := func(a, b *entry) bool { return bytes.Compare(a.key, b.key) < 0 }
	tree := btree.NewBTreeGOptions(isLess, btree.Options{Degree: treeDegree, NoLocks: true})
	return newStore(view{tree: tree, device: &device{}}, startSync)
}

func newStore(state view, startSync func(syncID uint64)) *Store {
	state.device = state.device.clone()
	return &Store{view: state.clone(), synced: state.clone(), startSync: startSync}
}

// Set implements host.Store.
func (s *Store) Set(key, value []byte) {
	s.tree.Set(&entry{bytes.Clone(key), append([]byte{}, value...)})
	s.isDirty = true
}

// Delete implements host.Store.
func (s *Store) Delete(key []byte) {
	s.tree.Delete(&entry{key: key})
	s.isDirty = true
}

// DeleteRange implements host.Store.
func (s *Store) DeleteRange(start, end []byte) {
	if s.deleteKeys(disk.KeyRange{Start: start, End: end}) {
		s.isDirty = true
	}
}

// EraseRange implements host.Store.
func (s *Store) EraseRange(start, end []byte) { s.DeleteRange(start, end) }

// Commit implements host.Store.
func (s *Store) Commit(syncID uint64) {
	if s.isDirty || syncID != 0 {
		s.unsynced = append(s.unsynced, commit{s.clone(), syncID})
		s.isDirty = false
	}
	if syncID != 0 {
		s.startSync(syncID)
	}
}

// CompleteSync makes the commits up to the one with syncID durable. It does nothing if a later
// sync has already completed.
func (s *Store) CompleteSync(syncID uint64) {
	index := slices.IndexFunc(s.unsynced, func(c commit) bool { return c.syncID == syncID })
	if index >= 0 {
		s.synced = s.unsynced[index].state
		s.unsynced = slices.Delete(s.unsynced, 0, index+1)
	}
}

// CountUnsyncedCommits returns how many commits a power loss may discard.
func (s *Store) CountUnsyncedCommits() int { return len(s.unsynced) }

// Clone returns an independent store with the durable state and the first unsyncedCount commits
// after it: 0 for the worst power loss, CountUnsyncedCommits for a crash that loses nothing.
func (s *Store) Clone(unsyncedCount int, startSync func(syncID uint64)) *Store {
	return newStore(s.getState(unsyncedCount), startSync)
}

func (s *Store) getState(unsyncedCount int) view {
	if unsyncedCount == 0 {
		return s.synced
	}
	return s.unsynced[unsyncedCount-1].state
}
