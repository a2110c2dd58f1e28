package replication

import (
	"encoding/binary"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// Import stores the state that a transfer brings. It ends with Install or Discard.
type Import struct {
	engine *Engine
	key    string
	id     storageID
	// earlierDamageCount is the number of damaged ranges that were acknowledged before the import began.
	earlierDamageCount int
}

// NewImport starts an empty import for the group of key.
func (e *Engine) NewImport(key string) *Import {
	id := e.env.NewID()
	e.env.Disk.Set(disk.TableIncomplete.NumericKey(id), []byte(key))
	return &Import{e, key, storageID(id), len(e.damage.acknowledged)}
}

// WritePairs stores pairs.
func (i *Import) WritePairs(pairs []*wire.KeyValue) {
	for _, pair := range pairs {
		i.engine.env.Disk.Set(i.id.makeKey(pair.Key...), pair.Value)
	}
}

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
	if !header.Record.Configuration.Deleted {
		engine.HandleRemoval(key, header.Record)
	}
	replica := engine.Load(key)
	if err := i.checkInstall(replica, header); err != nil {
		i.Discard()
		return err
	}
	if replica != nil && (applied.Index <= replica.log.Applied().Index || replica.log.HasUnapplied(applied)) {
		i.Discard()
	} else {
		i.replaceState(replica, header)
	}
	// The owner could have sent this append, and Raft answers it with the acknowledgement.
	engine.HandleRaftMessage(owner, key, &wire.RaftMessage{
		GroupId: header.Record.Configuration.GroupId, Type: int32(raftpb.MsgApp),
		From: header.SenderId, To: header.ReplicaId, Term: header.Term,
		LogTerm: applied.Term, Index: applied.Index, Commit: applied.Index,
	})
	return nil
}

func (i *Import) checkInstall(replica *Replica, header *wire.TransferHeader) error {
	e, key, configuration := i.engine, i.key, header.Record.Configuration
	if i.isDamaged() || e.quarantine.forbidsReplica(key, configuration.GroupId, header.ReplicaId) {
		return errors.New("the replica or the transferred state is damaged")
	}
	if replica == nil {
		known := e.readForwardingPointer(key).GetConfiguration()
		if known.GetDeleted() || location.IsRemoved(known, header.ReplicaId) {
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

func (i *Import) replaceState(replica *Replica, header *wire.TransferHeader) {
	engine, key := i.engine, i.key
	state := &wire.ReplicaState{
		ReplicaId: header.ReplicaId, StorageId: uint64(i.id), Record: header.Record,
		Term: header.Term, Vote: header.ReplicaId, Commit: header.AppliedIndex,
		CheckpointTerm: header.AppliedTerm, CheckpointIndex: header.AppliedIndex,
		TruncatedTerm: header.TruncatedTerm, TruncatedIndex: header.TruncatedIndex,
		RecoveredBootId: engine.env.BootID,
	}
	if replica != nil {
		state.MinimumTerm, state.MinimumIndex = replica.state.MinimumTerm, replica.state.MinimumIndex
		if replica.state.Term == state.Term && replica.state.Vote != 0 {
			state.Vote = replica.state.Vote
		}
		engine.deleteState(key, replica.state)
		engine.releaseStorage(key, replica.getLogStore().id)
	}
	engine.env.Disk.Delete(disk.TableIncomplete.NumericKey(uint64(i.id)))
	engine.env.Disk.Delete(disk.TableForwarding.Key(key))
	engine.createState(key, state)
}
