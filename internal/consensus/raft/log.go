package raft

import (
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

const maxFirstCommandBytes = 1 << 10

// Position identifies a log entry.
type Position struct {
	Term, Index uint64
}

// IsBefore reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

func getPosition(entry *wire.Entry) Position { return Position{entry.Term, entry.Index} }

// Storage reads the applied entries of a log, which only a member that lags needs. Its methods report
// false if the entries are damaged. The step then omits what depended on them.
type Storage interface {
	ReadTerm(index uint64) (term uint64, isReadable bool)
	// ScanEntries visits the entries in [start, end) until visit returns false.
	ScanEntries(start, end uint64, visit func(*wire.Entry) bool) (isReadable bool)
}

// Log is a replica's log. It includes entries that are not synced yet.
type Log struct {
	storage Storage
	// storage supplies the entries in (truncated, applied], and unapplied holds those in (applied, last].
	truncated, applied, last Position
	unapplied                []*wire.Entry
	// The entries in [termStartIndex, applied] are known to have one term.
	termStartIndex uint64
	// firstCommand is the last applied entry if that is small and the second of its term, and otherwise nil. After an election, the
	// farther follower is still being probed when that entry commits, so its append would have to read the store.
	firstCommand *wire.Entry
}

// NewLog returns the log in which the entries of unapplied follow the position applied.
func NewLog(storage Storage, truncated, applied Position, unapplied []*wire.Entry) Log {
	log := Log{storage: storage, truncated: truncated, applied: applied, last: applied, unapplied: unapplied, termStartIndex: applied.Index}
	if len(unapplied) > 0 {
		log.last = getPosition(unapplied[len(unapplied)-1])
	}
	return log
}

// Truncated returns the position of the last entry that was removed from the start of the log.
func (l *Log) Truncated() Position { return l.truncated }

// Applied returns the position of the last applied entry.
func (l *Log) Applied() Position { return l.applied }

// Last returns the position of the last entry.
func (l *Log) Last() Position { return l.last }

// Unapplied returns the entries after Applied. The slice is valid until the log changes.
func (l *Log) Unapplied() []*wire.Entry { return l.unapplied }

// TruncatePrefix drops the applied entries up to index, which the caller then deletes from the store.
// It changes nothing and returns false if the entry at index is damaged.
func (l *Log) TruncatePrefix(index uint64) bool {
	if index < l.truncated.Index || index > l.applied.Index {
		panic(fmt.Sprintf("truncation index %d is outside [%d, %d]", index, l.truncated.Index, l.applied.Index))
	}
	term, isReadable := l.readTerm(index)
	if isReadable {
		l.truncated = Position{term, index}
	}
	return isReadable
}

// replaceSuffix makes entries the end of the log, and returns the log's own copy of that slice.
func (l *Log) replaceSuffix(entries []*wire.Entry) []*wire.Entry {
	keptCount := entries[0].Index - l.applied.Index - 1
	l.unapplied = append(l.unapplied[:keptCount], entries...)
	l.last = getPosition(entries[len(entries)-1])
	return l.unapplied[keptCount:]
}

// takeNextUnapplied marks the first unapplied entry as applied and returns it.
func (l *Log) takeNextUnapplied() *wire.Entry {
	// Shifting keeps the array's capacity, but would make a long catch-up quadratic.
	const maxShiftedEntries = 64
	entry := l.unapplied[0]
	if len(l.unapplied) <= maxShiftedEntries {
		l.unapplied = slices.Delete(l.unapplied, 0, 1)
	} else {
		l.unapplied[0], l.unapplied = nil, l.unapplied[1:]
	}
	if entry.Term != l.applied.Term {
		l.termStartIndex = entry.Index
	}
	if l.applied, l.firstCommand = getPosition(entry), nil; entry.Index == l.termStartIndex+1 && len(entry.Data) <= maxFirstCommandBytes {
		l.firstCommand = entry
	}
	return entry
}

// batchSize measures the entries of one append. Only a single entry may exceed MaxMessageBytes.
type batchSize struct{ entryCount, sizeBytes int }

// addEntry counts entry and returns true, unless it does not fit.
func (b *batchSize) addEntry(entry *wire.Entry) bool {
	if b.entryCount > 0 && b.sizeBytes+len(entry.Data) > MaxMessageBytes {
		return false
	}
	b.entryCount++
	b.sizeBytes += len(entry.Data)
	return true
}

// addPrefix counts and returns the longest prefix of entries that fits.
func (b *batchSize) addPrefix(entries []*wire.Entry) []*wire.Entry {
	for offset, entry := range entries {
		if !b.addEntry(entry) {
			return entries[:offset]
		}
	}
	return entries
}

// readBatch returns the entries for an append that starts at an index in (truncated, last], and the size of their data.
func (l *Log) readBatch(start uint64) (entries []*wire.Entry, sizeBytes int, isReadable bool) {
	var size batchSize
	if start == l.applied.Index && l.firstCommand != nil {
		size.addEntry(l.firstCommand)
		entries = append([]*wire.Entry{l.firstCommand}, size.addPrefix(l.unapplied)...)
		return entries, size.sizeBytes, true
	}
	if start <= l.applied.Index {
		return l.readStoredBatch(start)
	}
	entries = size.addPrefix(l.unapplied[start-l.applied.Index-1:])
	return entries, size.sizeBytes, true
}

// readStoredBatch is apart from readBatch because its closure moves its variables to the heap.
func (l *Log) readStoredBatch(start uint64) (entries []*wire.Entry, sizeBytes int, isReadable bool) {
	var size batchSize
	isReadable = l.storage.ScanEntries(start, l.applied.Index+1, func(entry *wire.Entry) bool {
		fits := size.addEntry(entry)
		if fits {
			entries = append(entries, entry)
		}
		return fits
	})
	if start+uint64(len(entries)) > l.applied.Index {
		entries = append(entries, size.addPrefix(l.unapplied)...)
	}
	return entries, size.sizeBytes, isReadable
}

// readTerm returns the term at an index in [truncated, last].
func (l *Log) readTerm(index uint64) (term uint64, isReadable bool) {
	switch {
	case index > l.applied.Index:
		return l.unapplied[index-l.applied.Index-1].Term, true
	case index >= l.termStartIndex:
		return l.applied.Term, true
	case index == l.truncated.Index:
		return l.truncated.Term, true
	default:
		return l.storage.ReadTerm(index)
	}
}

// hasEntry reports whether the log holds position, whose index is at least that of applied.
func (l *Log) hasEntry(position Position) bool {
	return position == l.applied || l.HasUnapplied(position)
}

// HasUnapplied reports whether position is that of an unapplied entry.
func (l *Log) HasUnapplied(position Position) bool {
	return l.applied.Index < position.Index && position.Index <= l.last.Index &&
		l.unapplied[position.Index-l.applied.Index-1].Term == position.Term
}

// findPossibleMatch returns the last position at which this log may match one that holds other. Terms
// never fall along a log, so no entry with a term above other's can match. That lets a probe skip a
// whole divergent term in one round trip. The result's term is 0 if it is unknown.
func (l *Log) findPossibleMatch(other Position) Position {
	index := min(other.Index, l.last.Index)
	for ; index >= max(l.truncated.Index, 1); index-- {
		term, isReadable := l.readTerm(index)
		if !isReadable {
			break
		}
		if term <= other.Term {
			return Position{term, index}
		}
	}
	return Position{Index: index}
}
