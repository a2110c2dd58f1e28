// Package broadcast delivers a table of ephemeral states, such as presence, to many recipients.
//
// If n recipients each have a state, they are due n² states together. A Log holds each state once, and one cursor for
// each recipient, so its memory is linear. It delivers in short slices at a bounded rate. A recipient that is behind
// gets only the latest value of each key.
//
// The package reads no clock and starts no goroutine.
package broadcast

import (
	"slices"
	"sort"

	"github.com/bivane/fabric/internal/format/smallmap"
)

const (
	// minGarbageCount keeps a small log from compacting after each change.
	minGarbageCount = 16
	// A superseded entry among the last maxShiftCount is deleted at once, so the log of a few editors holds no garbage.
	maxShiftCount = 8
)

// Change is the new value of one key.
type Change[K comparable, V any] struct {
	Key   K
	Value V
	// Author names the recipients that do not receive the change.
	Author string
	// SizeBytes is the encoded size of Value.
	SizeBytes int
	// IsRemoval means that Value announces the key's removal. A recipient that cannot have seen the key does not receive it.
	IsRemoval bool
}

type entry[K comparable, V any] struct {
	Change[K, V]
	// firstVersion is that of the key's first entry. A reader with a lower cursor has not seen the key.
	version, firstVersion uint64
	isSuperseded          bool
}

// Log is a table of states and its readers. The zero value is empty. It is not safe for concurrent use.
type Log[K comparable, V any] struct {
	// entries ascend by version. versions has that of each key's one entry that is not superseded.
	entries     []entry[K, V]
	versions    smallmap.Map[K, uint64]
	lastVersion uint64
	// garbageCount counts the changes and the closed readers since the last compaction.
	garbageCount int
	schedule[V]
}

// Apply records change. Deliver must follow.
func (l *Log[K, V]) Apply(change Change[K, V]) {
	added := entry[K, V]{Change: change, version: l.lastVersion + 1, firstVersion: l.lastVersion + 1}
	if version, found := l.versions.Find(change.Key); found {
		index := l.findEntryAfter(version - 1)
		added.firstVersion = l.entries[index].firstVersion
		if len(l.entries)-index <= maxShiftCount {
			l.entries = slices.Delete(l.entries, index, index+1)
		} else {
			l.entries[index] = entry[K, V]{version: version, isSuperseded: true}
		}
	}
	l.entries, l.lastVersion = append(l.entries, added), added.version
	l.versions.Set(change.Key, added.version)
	l.due, l.current = append(l.due, l.current...), slices.Delete(l.current, 0, len(l.current))
	l.countGarbage()
}

// AddReader makes recipient receive the table and its changes, apart from those of the author name. Deliver must follow.
func (l *Log[K, V]) AddReader(name string, recipient Recipient[V]) *Reader[V] {
	added := &Reader[V]{name: name, recipient: recipient, addedVersion: l.lastVersion}
	l.due = append(l.due, added)
	l.readerCount++
	return added
}

// RemoveReader does nothing if reader is nil or has been removed.
func (l *Log[K, V]) RemoveReader(reader *Reader[V]) {
	if reader != nil && reader.recipient != nil {
		reader.recipient = nil
		l.readerCount--
		l.countGarbage()
	}
}

// CountReaders returns the number of readers that have not been removed.
func (l *Log[K, V]) CountReaders() int { return l.readerCount }

func (l *Log[K, V]) findEntryAfter(version uint64) (index int) {
	return sort.Search(len(l.entries), func(index int) bool { return l.entries[index].version > version })
}

// countGarbage compacts so rarely that the cost for each call is logarithmic.
func (l *Log[K, V]) countGarbage() {
	if l.garbageCount++; l.garbageCount > minGarbageCount+(l.versions.Len()+l.readerCount)/2 {
		l.compactEntries()
	}
}

// compactEntries keeps a removal only for a reader that may have seen its key. A stalled reader thus retains
// no more than the table had at its cursor.
func (l *Log[K, V]) compactEntries() {
	cursors := l.pruneReaders()
	l.garbageCount = 0
	l.entries = slices.DeleteFunc(l.entries, func(e entry[K, V]) bool {
		if !e.IsRemoval {
			return e.isSuperseded
		}
		index, _ := slices.BinarySearch(cursors, e.firstVersion)
		isObsolete := index == len(cursors) || cursors[index] >= e.version
		if isObsolete {
			l.versions.Delete(e.Key)
		}
		return isObsolete
	})
}

// readChanges appends to values what follows the cursor of reader, until that has limitBytes, and advances the cursor. Each entry
// that it skips counts as skipBytes, because a crowd that leaves makes every reader skip thousands.
func (l *Log[K, V]) readChanges(reader *Reader[V], values []V, limitBytes int) (_ []V, sizeBytes int) {
	startCursor := reader.cursor
	for index := l.findEntryAfter(startCursor); index < len(l.entries); index++ {
		if sizeBytes >= limitBytes {
			return values, sizeBytes
		}
		e := &l.entries[index]
		reader.cursor = e.version
		isUnseenRemoval := e.IsRemoval && (e.firstVersion > startCursor || e.version <= reader.addedVersion)
		if !e.isSuperseded && !isUnseenRemoval && e.Author != reader.name {
			values, sizeBytes = append(values, e.Value), sizeBytes+e.SizeBytes
		} else {
			sizeBytes += skipBytes
		}
	}
	reader.cursor = l.lastVersion
	return values, sizeBytes
}
