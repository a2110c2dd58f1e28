package location

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// ReplicaIDGap separates the replica IDs of two generations. The lost replicas were a quorum, so
	// they may have allocated IDs that only some forwarding pointer remembers.
	ReplicaIDGap = 1000
	// epochsPerGeneration exceeds the elections of any document. No record tells the last epoch of a
	// lost one, and clients, route tokens and subscriptions rely on epochs that never fall.
	epochsPerGeneration = 1_000_000_000
)

// GetFirstEpoch returns the epoch in which a new group with the generation of configuration starts.
func GetFirstEpoch(configuration *wire.Configuration) uint64 {
	return configuration.Generation*epochsPerGeneration + 1
}

// NewReplacement is NewRecord for the group that replaces a lost one, whose newest record is lost, or nil if unknown.
func NewReplacement(groupID uint64, members []*wire.Member, lost *wire.Record, generation uint64) *wire.Record {
	record := NewRecord(groupID, members)
	configuration, idOffset := record.Configuration, lost.GetConfiguration().GetNextReplicaId()+ReplicaIDGap
	configuration.Generation, configuration.Residency = generation, lost.GetConfiguration().GetResidency()
	configuration.FormerOwners = lost.GetConfiguration().GetFormerOwners()
	if lost != nil {
		configuration.ReplacedGroupIds = append(slices.Clone(lost.Configuration.ReplacedGroupIds), lost.Configuration.GroupId)
	}
	configuration.NextReplicaId += idOffset
	for _, member := range configuration.Members {
		member.ReplicaId += idOffset
	}
	record.OwnerId += idOffset
	record.Epoch = GetFirstEpoch(configuration)
	return record
}

// HasReplacedGroup reports whether configuration names the group of lost as replaced by a restore, and no revival of that group followed.
func HasReplacedGroup(configuration, lost *wire.Configuration) bool {
	return configuration.GetGeneration() > lost.Generation && slices.Contains(configuration.ReplacedGroupIds, lost.GroupId)
}

// NewTombstone returns the record that deletes a lost document, whose newest record is lost.
func NewTombstone(lost *wire.Record, generation uint64) *wire.Record {
	record := lost.CloneVT()
	record.Configuration.Generation = generation
	record.Configuration.Index++
	record.Configuration.Deleted = true
	return record
}

// RevivalTermGap is added to the highest known term at a revival. The lost replicas were a quorum, so they may have used
// higher ones. A smaller difference between two terms proves that no revival separates them.
const RevivalTermGap = 1000
