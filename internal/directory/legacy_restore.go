package directory

import (
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// A restore by release 6312968 did not name the lost group, so a later restore of its replacement does not name it either.
// A revived home shard may have that group or another document with its ID, and only their members tell them apart.

// mayBeRestoreOf reports whether release 6312968 may have replaced the group of registered, which may be nil,
// with that of record or with one that record names.
func mayBeRestoreOf(record, registered *wire.Record) bool {
	restored, lost := record.GetConfiguration(), registered.GetConfiguration()
	return location.IsUnregistered(restored, registered) && restored.CreatedByRestore && !lost.Deleted &&
		lost.Generation < min(restored.Generation, firstReleaseGeneration) &&
		(restored.Generation < firstReleaseGeneration || len(restored.ReplacedGroupIds) > 0)
}

// NameLostGroups sets the LostGroupId of each update that may be a restore of its registered group, if the nodes of all
// that group's members were removed. It is for the owner only, before Write, because the shard's log has no removals.
//
// While isIncomplete returns true, the registered record may lack a move, so only a group that is not recovering replaces it.
func (s *Shard) NameLostGroups(updates []*wire.KeyedRecord, isRemoved func(*wire.Node) bool, isIncomplete func() bool) {
	isRemaining := func(member *wire.Member) bool { return !isRemoved(member.Node) }
	for _, update := range updates {
		if !update.Record.GetConfiguration().GetCreatedByRestore() {
			continue
		}
		if registered := s.FindRecord(update.Key); mayBeRestoreOf(update.Record, registered) &&
			!slices.ContainsFunc(registered.Configuration.Members, isRemaining) && (!update.IsTentative || !isIncomplete()) {
			update.LostGroupId = registered.Configuration.GroupId
		}
	}
}

// replacesLostGroup reports whether NameLostGroups has found the group of registered lost.
func replacesLostGroup(update *wire.KeyedRecord, registered *wire.Record) bool {
	return mayBeRestoreOf(update.Record, registered) && update.LostGroupId == registered.Configuration.GroupId
}

// hasRefusedRestore reads the store only in a revived shard, whose replica IDs have a gap.
func (s *Shard) hasRefusedRestore(key string) (found bool) {
	if s.replica.Configuration().NextReplicaId > location.ReplicaIDGap {
		_, found = s.replica.Values().Get(refusedRestorePrefix + key)
	}
	return found
}

// FindRefusedRestore reports whether the home shard of key has refused a group that may be a restore of registered.
func (d *Directory) FindRefusedRestore(key string, registered *wire.Record, done func(found bool, failure *wire.Error)) {
	if registered.Configuration.Generation >= firstReleaseGeneration {
		done(false, nil)
		return
	}
	items := []*wire.KnownConfiguration{location.NewKnownConfiguration(key, registered.Configuration)}
	d.readBatch(items, func(records []*wire.KeyedRecord, failure *wire.Error) {
		done(slices.ContainsFunc(records, (*wire.KeyedRecord).GetHasRefusedRestore), failure)
	})
}
