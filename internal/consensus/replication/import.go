package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

// Import stores the state that transfers bring. It ends with Install or Discard.
//
// Committed entries are equal on all replicas of one history. An import therefore keeps them when a
// transfer is interrupted, and the next one continues after them, also from another owner or for another
// replica ID. Values change, so each transfer brings all of them.
type Import struct {
	engine *Engine
	key    string
	id     storageID
	// earlierDamageCount is the number of damaged ranges that were acknowledged before the import began.
	earlierDamageCount int
	// The import has the entries of historyID in (truncatedIndex, lastIndex], once hasPairs is set.
	historyID, truncatedIndex, lastIndex uint64
	// Up to sparseIndex, only commands are required. controlIndexes lists the other entries that it is known to have.
	sparseIndex    uint64
	controlIndexes []uint64
	hasPairs       bool
	// fragments holds the start of a value that continues in the next chunk.
	fragments []byte
}

// NewImport starts an import for the group of key, from its retained copy if there is one.
func (e *Engine) NewImport(key string) *Import {
	started := &Import{engine: e, key: key, id: e.allocateStorageID(key), earlierDamageCount: len(e.damage.acknowledged)}
	if retained := e.takeCopy(key); retained != nil {
		started.id, started.hasPairs = storageID(retained.StorageId), true
		started.historyID, started.truncatedIndex, started.lastIndex = retained.HistoryId, retained.TruncatedIndex, retained.LastIndex
		started.sparseIndex, started.controlIndexes = retained.SparseIndex, retained.ControlIndexes
	}
	e.env.Disk.Set(disk.TableIncomplete.NumericKey(uint64(started.id)), []byte(key))
	return started
}

// GetLastIndex returns the index up to which the import needs no more entries.
func (i *Import) GetLastIndex() uint64 { return i.lastIndex }

// WriteChunk stores the first chunk of a transfer, or the next chunk of the last one. After an error the
// import must be discarded.
func (i *Import) WriteChunk(chunk *wire.Chunk) error {
	if chunk.Number == 0 {
		i.startTransfer(chunk)
	}
	if chunk.TruncatedIndex > i.truncatedIndex {
		i.getLogStore().deleteEntries(0, chunk.TruncatedIndex+1)
		i.truncatedIndex, i.lastIndex = chunk.TruncatedIndex, max(i.lastIndex, chunk.TruncatedIndex)
	}
	if chunk.SkippedIndex > i.lastIndex {
		// A late first chunk has restarted the import, and a sparse log would not show the gap.
		return fmt.Errorf("the sender has skipped the entries up to %d, but the last one received is %d", chunk.SkippedIndex, i.lastIndex)
	}
	i.sparseIndex = chunk.SparseIndex
	for _, pair := range chunk.Pairs {
		if pair.Offset == 0 {
			i.fragments = nil // The sender may have skipped the rest of an entry.
		}
		if int(pair.Offset) != len(i.fragments) || len(pair.Key) == 0 {
			return fmt.Errorf("pair %q continues at offset %d, but %d bytes have arrived", pair.Key, pair.Offset, len(i.fragments))
		}
		value := pair.Value
		if pair.Offset > 0 || pair.RemainingBytes > 0 {
			value = append(slices.Grow(i.fragments, len(value)+min(int(pair.RemainingBytes), host.MaxFrameBytes)), value...)
		}
		if i.fragments = nil; pair.RemainingBytes > 0 {
			i.fragments = value
		} else if err := i.writePair(pair, value); err != nil {
			return err
		}
	}
	if header := chunk.Header; header != nil && i.lastIndex < header.AppliedIndex {
		return fmt.Errorf("the state ends at entry %d, but the last one received is %d", header.AppliedIndex, i.lastIndex)
	} else if header != nil && i.lastIndex > header.AppliedIndex {
		// An earlier sender had applied more entries than this one.
		i.getLogStore().deleteEntries(header.AppliedIndex+1, i.lastIndex+1)
	}
	return nil
}

// startTransfer deletes the pairs of earlier transfers that the one with firstChunk cannot use.
func (i *Import) startTransfer(firstChunk *wire.Chunk) {
	store := i.engine.env.Disk
	i.fragments = nil
	if i.hasPairs && firstChunk.HistoryId == i.historyID && firstChunk.TruncatedIndex >= i.truncatedIndex && firstChunk.SparseIndex >= i.sparseIndex {
		store.DeleteRange(i.id.makeKey(valueSection), i.id.makeKey(valueSection+1))
		return
	}
	if i.hasPairs {
		store.DeleteRange(i.id.getBounds())
		i.controlIndexes = nil // In another history, these indexes may hold edits.
	}
	i.historyID, i.truncatedIndex, i.lastIndex, i.hasPairs = firstChunk.HistoryId, firstChunk.TruncatedIndex, firstChunk.TruncatedIndex, true
}

func (i *Import) writePair(pair *wire.KeyValue, value []byte) error {
	if pair.Key[0] == logSection {
		switch index := binary.BigEndian.Uint64(pair.Key[1:]); {
		case index <= i.lastIndex:
			return nil
		case index > max(i.lastIndex, i.sparseIndex)+1:
			return fmt.Errorf("entry %d follows entry %d", index, i.lastIndex)
		default:
			i.lastIndex = index
		}
	}
	if store, key := i.engine.env.Disk, i.id.makeKey(pair.Key...); pair.IsDeleted {
		store.Delete(key)
	} else {
		store.Set(key, value)
	}
	return nil
}

func (i *Import) getLogStore() logStore { return logStore{i.engine.env.Disk, i.id} }

// Discard deletes what the import has stored.
func (i *Import) Discard() {
	i.engine.releaseStorage(i.key, i.id)
	i.engine.env.Disk.Delete(disk.TableIncomplete.NumericKey(uint64(i.id)))
}

func (e *Engine) discardIncompleteTransfers() {
	var imports []Import
	start, end := disk.TableIncomplete.Bounds()
	e.env.Disk.Scan(start, end, func(storeKey, groupKey []byte) bool {
		imports = append(imports, Import{engine: e, key: string(groupKey), id: storageID(binary.BigEndian.Uint64(storeKey[1:]))})
		return true
	})
	for _, incomplete := range imports {
		incomplete.Discard()
	}
}

// Install makes the import the state of the replica that header names, and acknowledges it to owner.
// A replica whose log already holds that state keeps its log, which may hold acknowledged entries.
func (i *Import) Install(owner *link.Peer, header *wire.TransferHeader) error {
	engine, key := i.engine, i.key
	applied := raft.Position{Term: header.AppliedTerm, Index: header.AppliedIndex}
	if state := engine.catalog.FindState(key); state != nil && state.ReplicaId == header.ReplicaId &&
		state.Record.Configuration.GroupId == header.Record.Configuration.GroupId && isForged(state, owner, header.SenderId) {
		i.Discard()
		return errors.New("the transfer does not come from the node of the replica that it names")
	}
	if !header.Record.Configuration.Deleted {
		engine.HandleRemoval(key, header.Record)
	}
	replica := engine.Load(key)
	if err := i.checkInstall(replica, header); err != nil {
		i.Discard()
		// The next transfer succeeds if the home shard has its history, and not the one that this node knows.
		if known := engine.catalog.FindRecord(key); known != nil && !location.IsShardKey(key) &&
			!location.IsSameHistory(known.Configuration, header.Record.Configuration) {
			engine.registry.RequestComparison(key)
		}
		return err
	}
	if replica != nil && (applied.Index <= replica.log.Applied().Index || replica.log.HasUnapplied(applied)) {
		i.Discard()
	} else {
		// A replica that was removed during the import may have left one.
		engine.DiscardCopy(key)
		i.replaceState(replica, header)
	}
	// The owner could have sent this append, and Raft answers it with the acknowledgement.
	engine.HandleRaftMessage(owner, key, &wire.RaftMessage{
		GroupId: header.Record.Configuration.GroupId, Type: int32(raftpb.MsgApp),
		From: header.SenderId, To: header.ReplicaId, Term: header.Term,
		LogTerm: applied.Term, Index: applied.Index, Commit: applied.Index, IsBackground: header.IsBackground,
	})
	return nil
}

func (i *Import) checkInstall(replica *Replica, header *wire.TransferHeader) error {
	e, key, configuration := i.engine, i.key, header.Record.Configuration
	if i.isDamaged() || e.quarantine.forbidsReplica(key, configuration.GroupId, header.ReplicaId) {
		return errors.New("the replica or the transferred state is damaged")
	}
	if e.unregistered.hasHistory(key, configuration) || e.registry.IsVoid(key) {
		return errors.New("the node has not compared the key with its revived home shard")
	}
	if replica == nil {
		if known := e.catalog.ReadForwardingPointer(key).GetConfiguration(); known.GetGeneration() > configuration.Generation ||
			known != nil && known.Generation == configuration.Generation &&
				(known.GroupId != configuration.GroupId || known.Deleted || location.IsRemoved(known, header.ReplicaId)) {
			return errors.New("the replica was removed")
		}
		if location.FindMember(configuration, header.ReplicaId).GetBootId() != e.env.BootID {
			return errors.New("the replica was allocated for another boot")
		}
		return nil
	}
	switch {
	case replica.ID() != header.ReplicaId || replica.Configuration().GroupId != configuration.GroupId:
		return errors.New("the node holds another replica of the key")
	case replica.IsRecovering():
		e.handler.HandleRecoveryDemand(key)
		return errors.New("the replica is recovering")
	case replica.state.Term > header.Term:
		return errors.New("the sender's epoch has ended")
	}
	return nil
}

func (i *Import) replaceState(replica *Replica, header *wire.TransferHeader) *wire.ReplicaState {
	engine, key := i.engine, i.key
	state := &wire.ReplicaState{
		ReplicaId: header.ReplicaId, StorageId: uint64(i.id), Record: header.Record,
		Term: header.Term, Vote: header.ReplicaId, Commit: header.AppliedIndex,
		CheckpointTerm: header.AppliedTerm, CheckpointIndex: header.AppliedIndex,
		TruncatedTerm: header.TruncatedTerm, TruncatedIndex: header.TruncatedIndex,
		FirstIndex: header.FirstIndex, ControlIndexes: slices.Clone(header.ControlIndexes), RecoveredBootId: engine.env.BootID,
		SettledDuties: header.SettledDuties, SettledGeneration: header.SettledGeneration, UnloggedMark: slices.Clone(header.UnloggedMark),
		SettledArchiveId: header.SettledArchiveId,
	}
	i.getLogStore().deleteEach(slices.DeleteFunc(i.controlIndexes, func(index uint64) bool { return index > header.TruncatedIndex }))
	if replica != nil {
		state.MinimumTerm, state.MinimumIndex = replica.state.MinimumTerm, replica.state.MinimumIndex
		if replica.state.Term == state.Term && replica.state.Vote != 0 {
			state.Vote = replica.state.Vote
		}
		engine.deleteReplica(key)
		engine.releaseStorage(key, replica.getLogStore().id)
	}
	engine.env.Disk.Delete(disk.TableIncomplete.NumericKey(uint64(i.id)))
	engine.catalog.DeleteForwardingPointer(key)
	engine.catalog.CreateState(key, state)
	return state
}
