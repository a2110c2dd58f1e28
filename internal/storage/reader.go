package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/host"
)

// reader implements host.Reader by merging memtables over a view.
type reader struct {
	// memtables is ordered from the newest. The view may already have the writes of the oldest ones.
	memtables  []*memtable
	base       *view
	quarantine *quarantine
	fail       failureHandler
	// previousKey is scratch space for the key at which a failed step of a scan began.
	previousKey []byte
}

// Get implements host.Reader.
func (r *reader) Get(key []byte) ([]byte, bool) {
	for _, table := range r.memtables {
		if write, found := table.findRecord(key); found && write.kind == kindSet {
			return bytes.Clone(write.value), true
		} else if found {
			return nil, false
		}
	}
	r.quarantine.listMutex.Lock()
	value, found, err := r.base.getValue(key)
	hasDamage := len(r.quarantine.ranges) > 0
	r.quarantine.listMutex.Unlock()
	if err == nil && !hasDamage {
		return value, found
	}
	// A scan knows how to handle damage.
	value, found = nil, false
	point := disk.NewPointRange(key)
	r.Scan(point.Start, point.End, func(_, stored []byte) bool {
		value, found = bytes.Clone(stored), true
		return false
	})
	return value, found
}

// Scan implements host.Reader.
func (r *reader) Scan(start, end []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(start, end) >= 0 {
		return
	}
	bounds, prefixLength := disk.KeyRange{Start: start, End: end}, disk.GetPrefixLength(start)
	hasOnePrefix := prefixLength == disk.GetPrefixLength(end) && bytes.HasPrefix(end, start[:prefixLength])
	stored := storedScan{reader: r, bounds: bounds, usesFilters: hasOnePrefix}
	defer stored.releaseIterator()
	stored.acquireIterator()
	stored.seekKey(start)
	cursors := make([]cursor, 0, 2)
	for _, table := range r.memtables {
		cursors = append(cursors, table.newCursor(bounds))
	}
	r.mergeScans(cursors, &stored, visit)
}

func (r *reader) mergeScans(cursors []cursor, stored *storedScan, visit func(key, value []byte) bool) {
	for index := findLowestCursor(cursors); index >= 0; index = findLowestCursor(cursors) {
		write := cursors[index].record
		if !stored.visitBelow(write.key, visit) {
			return
		}
		if write.kind == kindSet && findDeletedEnd(r.memtables[:index], write.key) == nil && !visit(write.key, write.value) {
			return
		}
		for older := index; older < len(cursors); older++ {
			if cursors[older].isValid && bytes.Equal(cursors[older].key, write.key) {
				cursors[older].advance()
			}
		}
		if stored.isValid && bytes.Equal(stored.iterator.Key(), write.key) {
			stored.advance()
		}
	}
	stored.visitBelow(stored.bounds.End, visit)
}

// findLowestCursor returns the index of the first cursor at the lowest key, or -1 if all have ended.
func findLowestCursor(cursors []cursor) int {
	lowest := -1
	for index := range cursors {
		if cursors[index].isValid && (lowest < 0 || bytes.Compare(cursors[index].key, cursors[lowest].key) < 0) {
			lowest = index
		}
	}
	return lowest
}

// findDeletedEnd returns the end of a range deletion in memtables that covers key, or nil.
func findDeletedEnd(memtables []*memtable, key []byte) []byte {
	for _, table := range memtables {
		if end := table.deleted.findEnd(key); end != nil {
			return end
		}
	}
	return nil
}

// storedScan is the part of a scan that reads Pebble.
type storedScan struct {
	*reader
	// iterator is nil after an error.
	iterator *pebble.Iterator
	bounds   disk.KeyRange
	// usesFilters requires all keys of the scan to share a prefix.
	usesFilters bool
	isValid     bool
}

func (s *storedScan) acquireIterator() {
	var err error
	s.quarantine.listMutex.Lock()
	s.iterator, err = s.base.acquireIterator(s.bounds)
	s.quarantine.listMutex.Unlock()
	s.fail.check(err)
	host.CheckDamage(s.quarantine.listDamage(), s.bounds)
}

func (s *storedScan) releaseIterator() {
	if s.iterator != nil {
		s.fail.check(s.base.releaseIterator(s.iterator))
	}
}

// takeError closes the iterator if it has failed, and returns its error.
func (s *storedScan) takeError() error {
	if s.isValid || s.iterator.Error() == nil {
		return nil
	}
	failed := s.iterator
	s.iterator = nil
	return failed.Close()
}

func (s *storedScan) trySeek(key []byte) error {
	switch {
	case bytes.Compare(key, s.bounds.End) >= 0:
		s.isValid = false
	case s.usesFilters:
		s.isValid = s.iterator.SeekPrefixGE(key)
	default:
		s.isValid = s.iterator.SeekGE(key)
	}
	return s.takeError()
}

func (s *storedScan) seekKey(key []byte) {
	if s.trySeek(key) != nil {
		s.resumeAt(key)
	}
}

func (s *storedScan) advance() {
	s.previousKey = append(s.previousKey[:0], s.iterator.Key()...)
	if s.isValid = s.iterator.Next(); s.takeError() != nil {
		s.resumeAt(disk.NewPointRange(s.previousKey).End)
	}
}

// resumeAt continues a failed scan at key. Its first attempt isolates nothing, and succeeds if the error
// was transient or in a Bloom filter.
func (s *storedScan) resumeAt(key []byte) {
	s.usesFilters = false
	s.fail.check(s.quarantine.retryOperation(func() error {
		s.acquireIterator()
		return s.trySeek(key)
	}))
}

// visitBelow visits the keys below end that no memtable's range deletes. It returns false if visit did.
func (s *storedScan) visitBelow(end []byte, visit func(key, value []byte) bool) bool {
	for s.isValid && bytes.Compare(s.iterator.Key(), end) < 0 {
		if deletedEnd := findDeletedEnd(s.memtables, s.iterator.Key()); deletedEnd != nil {
			s.seekKey(deletedEnd)
			continue
		}
		value, err := s.iterator.ValueAndErr()
		s.fail.check(err)
		if !visit(s.iterator.Key(), value) {
			return false
		}
		s.advance()
	}
	return true
}
