package replication

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/bivane/fabric/internal/format/wire"
)

// pairOverheadBytes bounds the encoding of a wire.KeyValue apart from its key and value.
const pairOverheadBytes = 16

// nameLimit follows the name of every value.
const nameLimit = "\xff"

// Export reads the applied state of a leader for a transfer, while that state changes.
//
// It first reads the backlog, which is the entries and values that existed at its start, and then the
// entries and values that were written since. It skips entries that a snapshot has truncated meanwhile.
// The chunk that leaves nothing unread carries the header, so the receiver installs the state of that
// moment. A fixed view of the store would be simpler, but by the end of a slow transfer the entries that
// follow it may be truncated, and the transfer would start again for ever.
type Export struct {
	// OmitContent, if set, may replace a part of each log entry with a wire.Omission.
	OmitContent func(*wire.KeyValue)

	replica   *Replica
	replicaID uint64
	// lastIndex is that of the last entry read or skipped, and backlogIndex that of the backlog's last entry.
	lastIndex, backlogIndex uint64
	skippedIndex            uint64
	// The values before nextName have been read, and all of them once isScanned is set.
	nextName  string
	isScanned bool
	// changedNames holds the values that have been written after they were read.
	changedNames btree.Set[string]
	// remainder is the part of the last pair read that did not fit in its chunk, or nil.
	remainder  *wire.KeyValue
	hasBacklog bool
	isComplete bool
	// deferredTruncation is the highest index that TruncateLog was given since the export was complete.
	deferredTruncation uint64
}

// NewExport starts to read the leader's state for the member replicaID. The caller must Close it.
func (r *Replica) NewExport(replicaID uint64) *Export {
	r.applier.writeCheckpoint()
	export := &Export{replica: r, replicaID: replicaID, backlogIndex: r.log.Applied().Index, hasBacklog: true}
	r.exports = append(r.exports, export)
	return export
}

// HasBacklog reports whether the next chunk holds state from before the export's start.
func (e *Export) HasBacklog() bool { return e.hasBacklog }

// CountBufferedBytes returns the memory that the export holds until its next chunks are read.
func (e *Export) CountBufferedBytes() int { return len(e.remainder.GetValue()) }

// SkipEntries omits the entries up to lastIndex, which are truncated or at the receiver already.
func (e *Export) SkipEntries(lastIndex uint64) {
	if e.remainder != nil && e.remainder.Key[0] == logSection && e.lastIndex <= lastIndex {
		e.remainder = nil
	}
	if !e.isComplete {
		e.skippedIndex = max(e.skippedIndex, min(lastIndex, e.replica.log.Applied().Index))
		e.lastIndex = max(e.lastIndex, e.skippedIndex)
	}
}

// ReadChunk returns the next maxBytes of pairs, and their size. Both count omitted content. The last chunk has a header.
func (e *Export) ReadChunk(maxBytes int) (chunk *wire.Chunk, sizeBytes int) {
	r := e.replica
	chunk = &wire.Chunk{HistoryId: r.historyID, TruncatedIndex: getFirstIndex(r.state) - 1, SparseIndex: r.log.Truncated().Index, IsLive: !e.hasBacklog}
	output := &chunkWriter{export: e, chunk: chunk, freeBytes: maxBytes}
	e.SkipEntries(chunk.TruncatedIndex)
	chunk.SkippedIndex = e.skippedIndex
	if remainder := e.remainder; remainder != nil {
		e.remainder = nil
		output.addPair(remainder)
	}
	e.readEntries(output, e.backlogIndex)
	e.scanValues(output)
	e.hasBacklog = e.hasBacklog && !output.hasCapacity()
	e.readEntries(output, r.log.Applied().Index)
	e.readChangedValues(output)
	if output.hasCapacity() {
		r.LimitReplay(1) // The state machine's checkpoint changes values too.
		e.readChangedValues(output)
	}
	if output.hasCapacity() {
		e.isComplete = true
		chunk.Header = &wire.TransferHeader{
			Record: r.state.Record, ReplicaId: e.replicaID, SenderId: r.ID(), Term: r.state.Term,
			AppliedTerm: r.log.Applied().Term, AppliedIndex: r.log.Applied().Index,
			TruncatedTerm: r.log.Truncated().Term, TruncatedIndex: r.log.Truncated().Index,
			FirstIndex: r.state.FirstIndex, ControlIndexes: slices.Clone(r.state.ControlIndexes), IsBackground: r.isBackground,
			SettledDuties: r.state.SettledDuties, SettledGeneration: r.state.SettledGeneration, UnloggedMark: r.state.UnloggedMark,
			SettledArchiveId: r.state.SettledArchiveId,
		}
	}
	return chunk, maxBytes - output.freeBytes
}

func (e *Export) readEntries(output *chunkWriter, endIndex uint64) {
	if log := e.replica.getLogStore(); output.hasCapacity() && e.lastIndex < endIndex {
		log.store.Scan(log.id.makeEntryKey(e.lastIndex+1), log.id.makeEntryKey(endIndex+1), func(key, value []byte) bool {
			e.lastIndex = binary.BigEndian.Uint64(key[storagePrefixLength+1:])
			return output.addPair(&wire.KeyValue{Key: bytes.Clone(key[storagePrefixLength:]), Value: bytes.Clone(value)})
		})
	}
}

func (e *Export) scanValues(output *chunkWriter) {
	if e.isScanned || !output.hasCapacity() {
		return
	}
	values := e.replica.Values()
	e.isScanned = true
	// Bounds within the section let the store skip the files that have none of the replica's values.
	values.store.Scan(values.makeKey(e.nextName), values.makeKey(nameLimit), func(key, value []byte) bool {
		e.nextName = string(key[storagePrefixLength+1:]) + "\x00"
		e.isScanned = output.addPair(&wire.KeyValue{Key: bytes.Clone(key[storagePrefixLength:]), Value: bytes.Clone(value)})
		return e.isScanned
	})
}

func (e *Export) readChangedValues(output *chunkWriter) {
	for output.hasCapacity() && e.changedNames.Len() > 0 {
		name, _ := e.changedNames.PopMin()
		value, found := e.replica.Values().Get(name)
		output.addPair(&wire.KeyValue{Key: append([]byte{valueSection}, name...), Value: value, IsDeleted: !found})
	}
}

// handleValueWrite makes the export read the value of name again, unless its scan has yet to reach it.
func (e *Export) handleValueWrite(name string) {
	if !e.isComplete && (e.isScanned || name < e.nextName) {
		e.changedNames.Insert(strings.Clone(name))
	}
}

// limitTruncation returns the part of a truncation up to index that may happen now. The entries after
// the header stay until Close, because the member can ask for them only a round trip later.
func (e *Export) limitTruncation(index uint64) uint64 {
	if !e.isComplete {
		return index
	}
	e.deferredTruncation = max(e.deferredTruncation, index)
	return min(index, e.lastIndex)
}

// Close ends the export.
func (e *Export) Close() {
	r := e.replica
	r.exports = slices.DeleteFunc(r.exports, func(other *Export) bool { return other == e })
	if !r.isUnloaded && !r.isDamaged {
		r.TryRead(func() { r.TruncateLog(e.deferredTruncation) })
	}
}

// chunkWriter fills one chunk of an export.
type chunkWriter struct {
	export    *Export
	chunk     *wire.Chunk
	freeBytes int
}

func (w *chunkWriter) hasCapacity() bool { return w.freeBytes > 0 }

// addPair leaves the part of pair that does not fit to the next chunk, and reports whether capacity remains.
func (w *chunkWriter) addPair(pair *wire.KeyValue) bool {
	if omit, valueBytes := w.export.OmitContent, len(pair.Value); omit != nil && pair.Key[0] == logSection && pair.Offset == 0 {
		omit(pair)
		w.freeBytes -= valueBytes - len(pair.Value)
	}
	if length := w.freeBytes; len(pair.Value) > length && pair.Omission == nil {
		w.export.remainder = &wire.KeyValue{Key: pair.Key, Value: pair.Value[length:], Offset: pair.Offset + uint32(length)}
		pair.Value, pair.RemainingBytes = pair.Value[:length], uint32(len(pair.Value)-length)
	}
	w.chunk.Pairs = append(w.chunk.Pairs, pair)
	w.freeBytes -= len(pair.Key) + len(pair.Value) + pairOverheadBytes
	return w.hasCapacity()
}

// EndTransfer makes the leader probe the member replicaID, unless it has acknowledged the state.
// If it still needs state, MemberStatus says so again.
func (r *Replica) EndTransfer(replicaID uint64) {
	if progress := r.findProgress(replicaID); progress != nil {
		r.core.Leader().EndTransfer(progress)
		r.drainOutbox()
	}
}
