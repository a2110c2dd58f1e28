package directory

import (
	"encoding/binary"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// This file is the rule by which release 0.3.0 applies an update. A replica must apply a command without uses_lineage exactly as
// that release does, because the shard's other replicas may run it. Only an owner that is not finalized proposes one.

func (s *Shard) applyLegacyUpdate(update *wire.KeyedRecord) {
	known := s.FindRecord(update.Key)
	isUpdate := isUpdateOf(update.Record, known)
	isMissed := !update.IsUpdateOnly && (!isUpdate && isMissedRegistration(update.Record, known) || s.replacesTentative(update, known))
	if isMissed || isUpdate {
		s.storeRecord(update, known)
	}
	isTentative := update.IsTentative || update.Record.Configuration.Deleted
	switch name := reregisteredPrefix + update.Key; {
	case isMissed && isTentative:
		s.replica.Values().Set(name, binary.AppendUvarint(nil, update.Record.Configuration.GroupId))
	case isMissed || !update.IsUpdateOnly && !isTentative && s.isTentative(update.Key, update.Record):
		s.replica.Values().Set(name, nil)
	}
}

func isMissedRegistration(record, registered *wire.Record) bool {
	switch later, earlier := record.Configuration.Generation, registered.GetConfiguration().GetGeneration(); {
	case registered == nil:
		return true
	case registered.Configuration.Deleted:
		return later/generationsPerRevival > earlier/generationsPerRevival || earlier < firstReleaseGeneration && later >= firstReleaseGeneration
	default:
		return isRestoreOf(record.Configuration, registered.Configuration)
	}
}

func (s *Shard) replacesTentative(update *wire.KeyedRecord, registered *wire.Record) bool {
	candidate, known := update.Record.Configuration, registered.GetConfiguration()
	if update.IsTentative || registered == nil || isSameGroup(update.Record, registered) || candidate.Deleted {
		return false
	}
	yields, issuedGeneration := !known.Deleted, known.Generation
	if known.Deleted {
		issuedGeneration++
	}
	if candidate.Generation < known.Generation {
		yields = !isRestoreOf(known, candidate) && issuedGeneration/generationsPerRevival+1 < s.replica.Configuration().Generation
	}
	return yields && s.isTentative(update.Key, registered)
}

func isRestoreOf(restored, lost *wire.Configuration) bool {
	if restored.Generation < firstReleaseGeneration {
		return restored.CreatedByRestore && restored.Generation > lost.Generation
	}
	return location.HasReplacedGroup(restored, lost)
}

func (s *Shard) isTentative(key string, record *wire.Record) bool {
	if s.replica.Configuration().Generation == 0 {
		return false
	}
	stored, _ := s.replica.Values().Get(reregisteredPrefix + key)
	groupID, _ := binary.Uvarint(stored)
	return groupID == record.Configuration.GroupId
}
