package replication

import (
	"fmt"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// Prepare writes a dormant replica of a new group (I6). The caller syncs before it reports success.
func (e *Engine) Prepare(group *wire.KeyedRecord) error {
	if member := e.findOwnMember(group.Record); member.GetBootId() != e.env.BootID {
		return fmt.Errorf("node %q has restarted since the replica was allocated", e.env.Self.Name)
	}
	if err := e.env.CheckResidency(group.Record.Configuration.Residency); err != nil {
		return err
	}
	if e.isKeyOccupied(group.Key, group.Record) {
		return fmt.Errorf("node %q knows a started group for the key", e.env.Self.Name)
	}
	e.catalog.AddDormant(group)
	return nil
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
	record := e.catalog.FindDormant(key, groupID)
	if record == nil {
		return false
	}
	e.catalog.DeleteDormant(key, groupID)
	if e.isKeyOccupied(key, record) {
		return false
	}
	if record.Configuration.Generation > 0 {
		e.catalog.DeleteForwardingPointer(key)
	}
	member := e.findOwnMember(record)
	e.catalog.CreateState(key, &wire.ReplicaState{
		ReplicaId: member.ReplicaId, StorageId: uint64(e.allocateStorageID(key)), Record: record,
		Term: getFoundingTerm(key, record), Vote: record.OwnerId, Commit: 1, PublishedIndex: 1,
		CheckpointTerm: 1, CheckpointIndex: 1, TruncatedTerm: 1, TruncatedIndex: 1, IsSummaryAbsent: e.env.ClusterVersion.IsFinalized(),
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
	if e.catalog.FindState(key) != nil || e.unregistered.hasHistory(key, record.Configuration) ||
		e.quarantine.forbidsReplica(key, record.Configuration.GroupId, e.findOwnMember(record).ReplicaId) {
		return true
	}
	known := e.catalog.ReadForwardingPointer(key).GetConfiguration()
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
