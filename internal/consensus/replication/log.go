package replication

import (
	"fmt"
	"math"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// AppliedRange returns the indexes of the first and the last applied entry in the log. Only its commands are sure to be stored.
func (r *Replica) AppliedRange() (first, last uint64) {
	return getFirstIndex(r.state), r.log.Applied().Index
}

// ScanCommands visits the applied commands from index start on until visit returns false.
func (r *Replica) ScanCommands(start uint64, visit func(*wire.Entry) bool) {
	r.getLogStore().scanEntries(start, r.log.Applied().Index+1, func(entry *wire.Entry) bool {
		return !isCommand(entry) || visit(entry)
	})
}

// ScanUnappliedCommands visits the last commands, at most maxCount, that may not have committed.
func (r *Replica) ScanUnappliedCommands(maxCount int, visit func(*wire.Entry)) {
	unapplied := r.log.Unapplied()
	for _, entry := range unapplied[max(0, len(unapplied)-maxCount):] {
		if isCommand(entry) {
			visit(entry)
		}
	}
}

// LimitReplay writes a checkpoint if a load would apply entryCount entries again.
func (r *Replica) LimitReplay(entryCount uint64) {
	if r.log.Applied().Index-r.state.CheckpointIndex >= entryCount {
		r.applier.writeCheckpoint()
	}
}

func isCommand(entry *wire.Entry) bool { return !entry.IsConfiguration && len(entry.Data) > 0 }

// openLog returns the log of the replica with state, in which tail follows the checkpoint.
func openLog(storage raft.Storage, state *wire.ReplicaState, tail []*wire.Entry) raft.Log {
	return raft.NewLog(storage, raft.Position{Term: state.TruncatedTerm, Index: state.TruncatedIndex}, getCheckpoint(state), tail)
}

func getCheckpoint(state *wire.ReplicaState) raft.Position {
	return raft.Position{Term: state.CheckpointTerm, Index: state.CheckpointIndex}
}

// logStore holds the stored entries of one replica's log.
type logStore struct {
	store host.Store
	id    storageID
}

func newLogStore(store host.Store, state *wire.ReplicaState) logStore {
	return logStore{store, storageID(state.StorageId)}
}

// writeEntries makes entries the end of a log that ended at previousLastIndex. It encodes them in buffer if they fit.
func (s logStore) writeEntries(entries []*wire.Entry, previousLastIndex uint64, buffer []byte) {
	for index := entries[len(entries)-1].Index + 1; index <= previousLastIndex; index++ {
		s.store.Delete(s.id.makeEntryKey(index))
	}
	for _, entry := range entries {
		key := s.id.appendEntryKey(buffer[:0], entry.Index)
		pair := disk.AppendEncoded(key, entry)
		s.store.Set(key, pair[len(key):])
	}
}

func (s logStore) deleteEntries(start, end uint64) {
	s.store.DeleteRange(s.id.makeEntryKey(start), s.id.makeEntryKey(end))
}

func (s logStore) scanEntries(start, end uint64, visit func(*wire.Entry) bool) {
	s.store.Scan(s.id.makeEntryKey(start), s.id.makeEntryKey(end), func(_, value []byte) bool {
		return visit(disk.Decode[wire.Entry](value))
	})
}

// readTail returns the entries after the checkpoint of state.
func (s logStore) readTail(state *wire.ReplicaState) (tail []*wire.Entry) {
	if state.HasTail {
		s.scanEntries(state.CheckpointIndex+1, math.MaxUint64, func(entry *wire.Entry) bool {
			tail = append(tail, entry)
			return true
		})
	}
	return tail
}

func (s logStore) readTerm(index uint64) uint64 {
	value, found := s.store.Get(s.id.makeEntryKey(index))
	if !found {
		panic(fmt.Sprintf("log entry %d of storage %x is missing", index, s.id))
	}
	return disk.Decode[wire.Entry](value).Term
}

// logReader implements raft.Storage. It catches damage in each read, so that no step is left half done.
type logReader struct{ replica *Replica }

func (l logReader) ReadTerm(index uint64) (term uint64, isReadable bool) {
	isReadable = l.replica.TryRead(func() { term = l.replica.getLogStore().readTerm(index) })
	return term, isReadable
}

func (l logReader) ScanEntries(start, end uint64, visit func(*wire.Entry) bool) bool {
	return l.replica.TryRead(func() { l.replica.getLogStore().scanEntries(start, end, visit) })
}

// HasStoredEntry reports whether store holds the entry at position, in the log of the replica with
// state or in its checkpoint. Term 0 matches any term. The simulator calls it on the synced part of a disk.
func HasStoredEntry(store host.Reader, state *wire.ReplicaState, position raft.Position) bool {
	if position.Index <= state.TruncatedIndex {
		return true
	}
	value, found := store.Get(storageID(state.StorageId).makeEntryKey(position.Index))
	return found && (position.Term == 0 || disk.Decode[wire.Entry](value).Term == position.Term)
}
