package replication

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/disk"
	"github.com/bivane/fabric/internal/location"
	"github.com/bivane/fabric/internal/wire"
)

// A member that misses every attempt finds its removal when it compares its replicas with its peers.
const (
	removalAttemptCount  = 5
	removalRetryInterval = 2 * time.Second
)

// formerHolderPrefix starts the names of the engine's own values, which no state machine uses.
const formerHolderPrefix = "\x00"

func newRemoval(key string, record *wire.Record) *wire.Message {
	return &wire.Message{Key: key, Body: &wire.Message_Removal{Removal: &wire.Removal{Record: record}}}
}

func (e *Engine) announceRemoval(key string, record *wire.Record, member *wire.Member) {
	peer := e.links.GetPeer(member.Node)
	attemptCount := 0
	var attempt func()
	attempt = func() {
		peer.Call(newRemoval(key, record), removalRetryInterval, func(_ *wire.Message, err error) {
			attemptCount++
			if err != nil && attemptCount < removalAttemptCount {
				e.env.Clock.AfterFunc(removalRetryInterval, attempt)
			}
		})
	}
	attempt()
}

// Erase removes every replica of a deleted document. The home shard must have committed the deletion.
func (r *Replica) Erase() {
	members := slices.Clone(r.Configuration().Members)
	r.Values().Scan(formerHolderPrefix, formerHolderPrefix+"\xff", func(_, value []byte) bool {
		members = append(members, &wire.Member{Node: disk.Decode[wire.Node](value)})
		return true
	})
	for _, member := range members {
		r.engine.announceRemoval(r.key, r.state.Record, member)
	}
}

// recordFormerHolders notes the nodes that have left since previous. The notes are among the values, so
// they move with the document without enlarging its location record.
func (r *Replica) recordFormerHolders(previous *wire.Configuration) {
	for _, member := range previous.Members {
		if location.IsRemoved(r.Configuration(), member.ReplicaId) && !location.IsShardKey(r.key) {
			r.Values().Set(formerHolderPrefix+member.Node.Name, disk.Encode(member.Node))
		}
	}
}

// eraseFormerReplicas erases what the store's files may still hold of the replicas that moved away
// before their document was deleted. Erasing at each move instead would cost a flush of the store.
func (e *Engine) eraseFormerReplicas(key string) {
	storageIDs, _ := e.env.Disk.Get(disk.TableFormerReplica.Key(key))
	for encoded := range slices.Chunk(storageIDs, 8) {
		e.env.Disk.EraseRange(storageID(binary.BigEndian.Uint64(encoded)).getBounds())
	}
	e.env.Disk.Delete(disk.TableFormerReplica.Key(key))
}

// HandleRemoval replaces the replica of key with a forwarding pointer, if the committed record
// excludes it or marks the document as deleted. It reports whether it did.
func (e *Engine) HandleRemoval(key string, record *wire.Record) bool {
	configuration := record.GetConfiguration()
	e.StartDormant(key, configuration.GetGroupId())
	state := e.FindState(key)
	if configuration.GetDeleted() {
		e.eraseFormerReplicas(key)
	}
	if state == nil || state.Record.Configuration.GroupId != configuration.GetGroupId() ||
		!configuration.Deleted && !location.IsRemoved(configuration, state.ReplicaId) {
		return false
	}
	e.deleteReplica(key, state)
	e.env.Disk.Set(disk.TableForwarding.Key(key), disk.Encode(record))
	if configuration.Deleted {
		e.env.Disk.EraseRange(storageID(state.StorageId).getBounds())
	} else if !location.IsShardKey(key) {
		storageIDs, _ := e.env.Disk.Get(disk.TableFormerReplica.Key(key))
		e.env.Disk.Set(disk.TableFormerReplica.Key(key), binary.BigEndian.AppendUint64(storageIDs, state.StorageId))
	}
	e.handler.HandleRecord(key, record)
	return true
}

func (e *Engine) deleteReplica(key string, state *wire.ReplicaState) {
	if replica := e.replicas[key]; replica != nil {
		replica.unloadFromMemory()
	}
	e.states.Remove(key)
	e.env.Disk.Delete(disk.TableReplicaState.Key(key))
	e.env.Disk.DeleteRange(storageID(state.StorageId).getBounds())
	e.countReplica(state, -1)
}
