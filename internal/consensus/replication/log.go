package replication

import (
	"fmt"
	"math"
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// Position identifies a log entry.
type Position struct {
	Term, Index uint64
}

// IsBefore reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// replicaLog is a replica's stored log. It includes entries that are written but not yet synced.
type replicaLog struct {
	store host.Store
	id    storageID
	// The store holds the entries in (truncated, last], and unapplied those in (applied, last].
	truncated, applied, last Position
	unapplied                []*wire.Entry
}

func openLog(store host.Store, state *wire.ReplicaState) replicaLog {
	checkpoint := Position{state.CheckpointTerm, state.CheckpointIndex}
	log := replicaLog{
		store: store, id: storageID(state.StorageId),
		truncated: Position{state.TruncatedTerm, state.TruncatedIndex}, applied: checkpoint, last: checkpoint,
	}
	if state.HasTail {
		log.scanStored(checkpoint.Index+1, math.MaxUint64, func(entry *wire.Entry) bool {
			log.unapplied = append(log.unapplied, entry)
			log.last = Position{entry.Term, entry.Index}
			return true
		})
	}
	return log
}

// appendEntries writes entries and discards any others from the first one's index on. It encodes them in buffer if they fit.
func (l *replicaLog) appendEntries(entries []*wire.Entry, buffer []byte) {
	lastEntry := entries[len(entries)-1]
	for index := lastEntry.Index + 1; index <= l.last.Index; index++ {
		l.store.Delete(l.id.makeEntryKey(index))
	}
	for _, entry := range entries {
		key := l.id.appendEntryKey(buffer[:0], entry.Index)
		pair := disk.AppendEncoded(key, entry)
		l.store.Set(key, pair[len(key):])
	}
	l.unapplied = append(l.unapplied[:entries[0].Index-l.applied.Index-1], entries...)
	l.last = Position{lastEntry.Term, lastEntry.Index}
}

// takeNextUnapplied marks the first unapplied entry as applied and returns it.
func (l *replicaLog) takeNextUnapplied() *wire.Entry {
	// Shifting keeps the array's capacity, but would make a long catch-up quadratic.
	const maxShiftedEntries = 64
	entry := l.unapplied[0]
	if len(l.unapplied) <= maxShiftedEntries {
		l.unapplied = slices.Delete(l.unapplied, 0, 1)
	} else {
		l.unapplied[0], l.unapplied = nil, l.unapplied[1:]
	}
	l.applied = Position{entry.Term, entry.Index}
	return entry
}

// truncatePrefix removes the applied entries up to index.
func (l *replicaLog) truncatePrefix(index uint64) {
	position := Position{l.getTerm(index), index}
	l.store.DeleteRange(l.id.makeEntryKey(l.truncated.Index+1), l.id.makeEntryKey(index+1))
	l.truncated = position
}

// readEntries appends the entries in [start, end) to entries until their data has maxBytes, which only
// a single entry exceeds. It also returns the size of their data.
func (l *replicaLog) readEntries(entries []*wire.Entry, start, end, maxBytes uint64) (_ []*wire.Entry, sizeBytes uint64) {
	var candidates []*wire.Entry
	if start <= l.applied.Index {
		candidates = l.readStored(start, end, maxBytes)
	} else {
		candidates = l.unapplied[start-l.applied.Index-1 : end-l.applied.Index-1]
	}
	for offset, entry := range candidates {
		if offset > 0 && sizeBytes+uint64(len(entry.Data)) > maxBytes {
			break
		}
		entries, sizeBytes = append(entries, entry), sizeBytes+uint64(len(entry.Data))
	}
	return entries, sizeBytes
}

// readStored returns the entries in [start, end), up to the one with which their data reaches minBytes.
func (l *replicaLog) readStored(start, end, minBytes uint64) (entries []*wire.Entry) {
	var sizeBytes uint64
	l.scanStored(start, end, func(entry *wire.Entry) bool {
		entries, sizeBytes = append(entries, entry), sizeBytes+uint64(len(entry.Data))
		return sizeBytes < minBytes
	})
	return entries
}

func (l *replicaLog) scanStored(start, end uint64, visit func(*wire.Entry) bool) {
	l.store.Scan(l.id.makeEntryKey(start), l.id.makeEntryKey(end), func(_, value []byte) bool {
		return visit(disk.Decode[wire.Entry](value))
	})
}

// getTerm returns the term at an index in [truncated, last].
func (l *replicaLog) getTerm(index uint64) uint64 {
	switch {
	case index > l.applied.Index:
		return l.unapplied[index-l.applied.Index-1].Term
	case index == l.applied.Index:
		return l.applied.Term
	case index == l.truncated.Index:
		return l.truncated.Term
	}
	value, found := l.store.Get(l.id.makeEntryKey(index))
	if !found {
		panic(fmt.Sprintf("log entry %d in (%d, %d] is missing", index, l.truncated.Index, l.last.Index))
	}
	return disk.Decode[wire.Entry](value).Term
}

// hasEntry reports whether the log holds position, whose index is at least truncated.
func (l *replicaLog) hasEntry(position Position) bool {
	return position.Index <= l.last.Index && l.getTerm(position.Index) == position.Term
}

// hasUnapplied reports whether position is that of an unapplied entry.
func (l *replicaLog) hasUnapplied(position Position) bool {
	return position.Index > l.applied.Index && l.hasEntry(position)
}

// findPossibleMatch returns the last position at which this log may match one that holds other. Its
// term is 0 if its index is before truncated.
func (l *replicaLog) findPossibleMatch(other Position) Position {
	index := min(other.Index, l.last.Index)
	for ; index >= max(l.truncated.Index, 1); index-- {
		if term := l.getTerm(index); term <= other.Term {
			return Position{term, index}
		}
	}
	return Position{Index: index}
}

func (l *replicaLog) listPendingConfigurations() []*wire.Configuration {
	var pending []*wire.Configuration
	for _, entry := range l.unapplied {
		if entry.IsConfiguration {
			pending = append(pending, DecodeConfiguration(entry))
		}
	}
	return pending
}

// HasStoredEntry reports whether store holds the entry at position, in the log of the replica with
// state or in its checkpoint. Term 0 matches any term. The simulator calls it on the synced part of a disk.
func HasStoredEntry(store host.Reader, state *wire.ReplicaState, position Position) bool {
	if position.Index <= state.TruncatedIndex {
		return true
	}
	value, found := store.Get(storageID(state.StorageId).makeEntryKey(position.Index))
	return found && (position.Term == 0 || disk.Decode[wire.Entry](value).Term == position.Term)
}
