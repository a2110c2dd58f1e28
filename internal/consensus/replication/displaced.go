package replication

import (
	"encoding/binary"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// After a revival of a home shard, release 6312968 created an ID again with the generation of its first group. Versions
// do not order such groups, so only the home shard decides which one a node admits. A forwarding pointer that the other
// group displaces stays stored, because it may be the last proof that a replica of its own group is deleted or removed.

// isConflictingGroup reports whether pointer, which may be nil, belongs to another group of at least the generation of record.
// After two revivals, an unregistered group may have the higher one.
func isConflictingGroup(pointer, record *wire.Record) bool {
	return location.IsUnregistered(pointer.GetConfiguration(), record)
}

func makeDisplacedKey(key string, groupID uint64) []byte {
	return binary.BigEndian.AppendUint64(disk.TableDisplacedPointer.Key(key), groupID)
}

func (e *Engine) readDisplacedPointer(key string, groupID uint64) *wire.Record {
	value, found := e.env.Disk.Get(makeDisplacedKey(key, groupID))
	if !found {
		return nil
	}
	return disk.Decode[wire.Record](value)
}

// replaceForwardingPointer stores record in place of pointer, the current forwarding pointer of key.
func (e *Engine) replaceForwardingPointer(key string, pointer, record *wire.Record) {
	if groupID := pointer.Configuration.GroupId; isConflictingGroup(pointer, record) && !e.readDisplacedPointer(key, groupID).GetConfiguration().GetDeleted() {
		e.env.Disk.Set(makeDisplacedKey(key, groupID), disk.Encode(pointer))
	}
	e.env.Disk.Set(disk.TableForwarding.Key(key), disk.Encode(record))
}

// resolveGroupConflict lets the next transfer of the group of refused succeed, if the replica or forwarding pointer of key
// conflicts with that group and the home shard has registered it as live.
func (e *Engine) resolveGroupConflict(key string, refused *wire.Record) {
	own, earlier := e.FindState(key).GetRecord().GetConfiguration(), e.readForwardingPointer(key)
	if !isConflictingGroup(earlier, refused) && !e.hasConflictingReplica(key, refused) {
		return
	}
	e.handler.ReadHomeShard(key, func(registered *wire.Record, _ *wire.Error) {
		if registered == nil || registered.Configuration.Deleted || registered.Configuration.GroupId != refused.Configuration.GroupId {
			return
		}
		e.SuspendUnregistered(key, own.GetGroupId(), registered)
		// A generation that has arrived during the read may have superseded registered.
		if pointer := e.readForwardingPointer(key); isConflictingGroup(pointer, registered) &&
			pointer.Configuration.Generation <= max(earlier.GetConfiguration().GetGeneration(), registered.Configuration.Generation) {
			e.replaceForwardingPointer(key, pointer, registered)
		}
	})
}
