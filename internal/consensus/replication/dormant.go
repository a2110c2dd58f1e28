package replication

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

func makeDormantKey(key string, groupID uint64) []byte {
	return binary.BigEndian.AppendUint64(disk.TableDormant.Key(key), groupID)
}

// Prepare writes a dormant replica of a new group (I6). The caller syncs before it reports success.
func (e *Engine) Prepare(group *wire.KeyedRecord) error {
	if member := e.findOwnMember(group.Record); member.GetBootId() != e.env.BootID {
		return fmt.Errorf("node %q has restarted since the replica was allocated", e.env.Self.Name)
	}
	if e.isKeyOccupied(group.Key, group.Record) {
		return fmt.Errorf("node %q knows a started group for the key", e.env.Self.Name)
	}
	dormantKey := makeDormantKey(group.Key, group.Record.Configuration.GroupId)
	e.recordDormant(group)
	e.env.Disk.Set(dormantKey, disk.Encode(group))
	return nil
}

// CountDormant returns the number of keys with a dormant replica. A node starts at most one for each key.
func (e *Engine) CountDormant() int { return len(e.dormantGroupIDs) }

func (e *Engine) recordDormant(group *wire.KeyedRecord) {
	e.dormantGroupIDs[group.Key] = append(e.dormantGroupIDs[group.Key], group.Record.Configuration.GroupId)
}

func (e *Engine) loadDormantKeys() {
	e.dormantGroupIDs = map[string][]uint64{}
	start, end := disk.TableDormant.Bounds()
	e.env.Disk.Scan(start, end, func(_, value []byte) bool {
		e.recordDormant(disk.Decode[wire.KeyedRecord](value))
		return true
	})
}

// ListDormant returns up to limit dormant replicas.
func (e *Engine) ListDormant(limit int) []*wire.KeyedRecord {
	var groups []*wire.KeyedRecord
	start, end := disk.TableDormant.Bounds()
	e.env.Disk.Scan(start, end, func(_, value []byte) bool {
		groups = append(groups, disk.Decode[wire.KeyedRecord](value))
		return len(groups) < limit
	})
	return groups
}

// DeleteDormant deletes a dormant replica of a group that the arbiter has ruled out.
func (e *Engine) DeleteDormant(key string, groupID uint64) {
	dormantKey := makeDormantKey(key, groupID)
	e.dormantGroupIDs[key] = slices.DeleteFunc(e.dormantGroupIDs[key], func(id uint64) bool { return id == groupID })
	if len(e.dormantGroupIDs[key]) == 0 {
		delete(e.dormantGroupIDs, key)
	}
	e.env.Disk.Delete(dormantKey)
}

// LoadGroup returns the replica of key in the chosen group groupID, which it starts if it is
// dormant, or nil. Any message from a group proves that the arbiter chose it.
func (e *Engine) LoadGroup(key string, groupID uint64) *Replica {
	replica := e.Load(key)
	if replica == nil && e.StartDormant(key, groupID) {
		replica = e.Load(key)
	}
	if replica == nil || replica.Configuration().GroupId != groupID {
		return nil
	}
	return replica
}

// StartDormant starts the dormant replica of the chosen group groupID, and reports whether it did.
func (e *Engine) StartDormant(key string, groupID uint64) bool {
	value, found := e.env.Disk.Get(makeDormantKey(key, groupID))
	if !found {
		return false
	}
	e.DeleteDormant(key, groupID)
	record := disk.Decode[wire.KeyedRecord](value).Record
	if e.isKeyOccupied(key, record) {
		return false
	}
	if record.Configuration.Generation > 0 {
		e.env.Disk.Delete(disk.TableForwarding.Key(key))
	}
	member := e.findOwnMember(record)
	e.createState(key, &wire.ReplicaState{
		ReplicaId: member.ReplicaId, StorageId: e.env.NewID(), Record: record,
		Term: getFoundingTerm(key, record), Vote: record.OwnerId, Commit: 1, PublishedIndex: 1,
		CheckpointTerm: 1, CheckpointIndex: 1, TruncatedTerm: 1, TruncatedIndex: 1,
		// After a restart this differs from the current boot, so the replica recovers first (I8).
		RecoveredBootId: member.BootId,
	})
	// In a later boot the disk may be an old copy, from before the replica led that term.
	if getFoundingTerm(key, record) > record.Epoch && member.ReplicaId == record.OwnerId && member.BootId == e.env.BootID {
		e.Load(key).election.foundingTerm = getFoundingTerm(key, record)
	}
	return true
}

// getFoundingTerm returns the term in which each replica of a new group starts, with its vote cast for the
// owner in record. For a new document that term has had no leader, so the owner saves the round of votes.
func getFoundingTerm(key string, record *wire.Record) uint64 {
	if location.IsShardKey(key) || record.Configuration.Generation > 0 {
		return record.Epoch
	}
	return record.Epoch + 1
}

// isKeyOccupied reports whether a replica or a forwarding pointer of key forbids this node's replica
// of the new group with record. A pointer to an earlier generation does not.
func (e *Engine) isKeyOccupied(key string, record *wire.Record) bool {
	if e.FindState(key) != nil || e.unregistered.hasHistory(key, record.Configuration) ||
		e.quarantine.forbidsReplica(key, record.Configuration.GroupId, e.findOwnMember(record).ReplicaId) {
		return true
	}
	known := e.readForwardingPointer(key).GetConfiguration()
	if known == nil || known.Generation < record.Configuration.Generation {
		return false
	}
	return known.GroupId != record.Configuration.GroupId || known.Deleted || location.IsRemoved(known, e.findOwnMember(record).ReplicaId)
}

func (e *Engine) findOwnMember(record *wire.Record) *wire.Member {
	for _, member := range record.GetConfiguration().GetMembers() {
		if member.Node.Name == e.env.Self.Name {
			return member
		}
	}
	return nil
}
