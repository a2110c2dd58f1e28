package replication

import (
	"encoding/binary"
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// formerHolderPrefix starts the names of the engine's own values, which no state machine uses.
const formerHolderPrefix = "\x00"

// Erase removes every replica of a deleted document. The home shard must have committed the deletion.
func (r *Replica) Erase() {
	for _, member := range r.Configuration().Members {
		r.engine.announceRemoval(r.key, r.state.Record, member)
	}
}

// eraseAtFormerHolders sends tombstone to the former holders that the storage with id lists. Every replica does so
// before its own erasure, because all of them may read tombstone from the home shard before an owner calls Erase.
func (e *Engine) eraseAtFormerHolders(key string, tombstone *wire.Record, id storageID) {
	var holders []*wire.Node
	// If the list is damaged, the other replicas have it too.
	id.catchDamage(func() {
		Values{store: e.env.Disk, id: id}.Scan(formerHolderPrefix, formerHolderPrefix+"\xff", func(_, value []byte) bool {
			holders = append(holders, disk.Decode[wire.Node](value))
			return true
		})
	})
	for _, holder := range holders {
		e.EraseAtNode(key, tombstone, holder)
	}
}

// EraseAtNode has node erase what it has of a deleted document. The home shard must have committed tombstone.
func (e *Engine) EraseAtNode(key string, tombstone *wire.Record, node *wire.Node) {
	e.announceRemoval(key, tombstone, &wire.Member{Node: node})
}

// recordFormerHolders notes the nodes that a document has left between previous and next. The notes are among the values, so
// they move with the document without enlarging its location record.
func recordFormerHolders(key string, values Values, previous, next *wire.Configuration) {
	for _, member := range previous.Members {
		if location.IsRemoved(next, member.ReplicaId) && !location.IsShardKey(key) {
			values.Set(formerHolderPrefix+member.Node.Name, disk.Encode(member.Node))
		}
	}
}

// releaseStorage deletes the log and the values with id. The store's files may keep their bytes, so it
// notes id for the deletion of the document. Erasing at each move instead would cost a flush of the store.
func (e *Engine) releaseStorage(key string, id storageID) {
	if e.catalog.ReadForwardingPointer(key).GetConfiguration().GetDeleted() {
		e.env.Disk.EraseRange(id.getBounds())
		return
	}
	e.env.Disk.DeleteRange(id.getBounds())
	if !location.IsShardKey(key) {
		storageIDs, _ := e.env.Disk.Get(disk.TableReleasedStorage.Key(key))
		e.env.Disk.Set(disk.TableReleasedStorage.Key(key), binary.BigEndian.AppendUint64(storageIDs, uint64(id)))
	}
}

// eraseReleasedStorage erases what releaseStorage has noted for a document that is now deleted.
func (e *Engine) eraseReleasedStorage(key string) {
	storageIDs, _ := e.env.Disk.Get(disk.TableReleasedStorage.Key(key))
	for encoded := range slices.Chunk(storageIDs, 8) {
		e.env.Disk.EraseRange(storageID(binary.BigEndian.Uint64(encoded)).getBounds())
	}
	e.env.Disk.Delete(disk.TableReleasedStorage.Key(key))
}
