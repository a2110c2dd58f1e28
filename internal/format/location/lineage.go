package location

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

// Lineage is a set of revivals of one home shard, as their sorted IDs. It is immutable.
//
// Generations cannot order two histories of a document: a revived shard has forgotten some that it issued, and
// even the count of its revivals repeats if no mounted disk knows of the last one. Revival IDs are random, so a
// lineage that includes another proves that its history was issued with knowledge of those revivals.
type Lineage []uint64

// LegacyRevivalID stands for all revivals of a home shard by releases before 0.4.0, which gave them no IDs.
const LegacyRevivalID = 1

// GetLineage returns the lineage of configuration, which may be nil.
func GetLineage(configuration *wire.Configuration) Lineage { return configuration.GetLineage() }

// Includes reports whether l has every revival of other.
func (l Lineage) Includes(other Lineage) bool {
	return !slices.ContainsFunc(other, func(id uint64) bool { return !slices.Contains(l, id) })
}

// IsAfter reports whether l has every revival of other, and a further one.
func (l Lineage) IsAfter(other Lineage) bool { return len(l) > len(other) && l.Includes(other) }

// HasForkedFrom reports whether l and other each have a revival that the other lacks. Replicas of one group then have
// different logs, although their generations, terms and replica IDs may be equal.
func (l Lineage) HasForkedFrom(other Lineage) bool { return !l.Includes(other) && !other.Includes(l) }

// Union returns the revivals of l and of other.
func (l Lineage) Union(other Lineage) Lineage {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(l, other))))
}

// IsSameHistory reports whether two configurations, which may be nil, have one group and one generation.
func IsSameHistory(configuration, other *wire.Configuration) bool {
	return configuration.GetGroupId() == other.GetGroupId() && configuration.GetGeneration() == other.GetGeneration()
}

// Verdict is what a committed configuration of a key means for a stored replica of that key.
type Verdict uint8

const (
	// VerdictKeep leaves the replica in its group.
	VerdictKeep Verdict = iota
	// VerdictErase proves that the replica was removed, deleted or replaced.
	VerdictErase
	// VerdictConflict erases nothing. If the evidence is from a peer, the node reads the home shard. If it is from the
	// home shard, the node sets the replica aside, and the operator salvages or discards it.
	VerdictConflict
)

// Source is the origin of an Evidence.
type Source uint8

const (
	// SourcePeer may be a disk that a revival has superseded.
	SourcePeer Source = iota
	// SourceClaim is a read of the home shard, which may have regained the record from a node after a revival.
	SourceClaim
	// SourceDecision is a read of the home shard, which has never lost the record's registration.
	SourceDecision
)

// Evidence is what a node knows about a key when it judges its replica.
type Evidence struct {
	// Configuration is committed. It is nil if the home shard has no record of the key.
	Configuration *wire.Configuration
	Source        Source
	// IsRevived says that the key is that of a document whose home shard has been revived.
	IsRevived bool
	// IsVoid says that the replica's disk lacks a revival for which its node has reported, or that the replica is set aside.
	IsVoid bool
}

// JudgeReplica decides the fate of the replica replicaID, whose committed configuration is own. A read of the home
// shard must have started after own was committed. model/revival checks the rule.
func JudgeReplica(own *wire.Configuration, replicaID uint64, evidence Evidence) Verdict {
	other := evidence.Configuration
	ownLineage, otherLineage := GetLineage(own), GetLineage(other)
	isInformed, isSameGroup := otherLineage.Includes(ownLineage), own.GroupId == other.GetGroupId()
	isExcluded := other.GetDeleted() || IsRemoved(other, replicaID)
	// Two revivals that did not know of each other may have issued one generation twice.
	isForked := !isInformed && !own.Deleted || !ownLineage.Includes(otherLineage) && !other.Deleted
	switch {
	case other == nil:
		return chooseVerdict(evidence.IsRevived, VerdictConflict, VerdictKeep)
	case IsSameHistory(own, other) && (!evidence.IsRevived || !isForked):
		return chooseVerdict(isExcluded, VerdictErase, VerdictKeep)
	case !evidence.IsRevived && other.Generation > own.Generation:
		return chooseVerdict(!isSameGroup || isExcluded, VerdictErase, VerdictKeep)
	case !evidence.IsRevived:
		// Release 0.1.0 revived home shards without a trace, so another group may be registered all the same.
		return chooseVerdict(!isSameGroup && evidence.Source != SourcePeer, VerdictConflict, VerdictKeep)
	case isSameGroup && other.Generation > own.Generation && !isExcluded && isInformed && !evidence.IsVoid:
		// A restore into an empty document starts a generation through the group's own log, and a survivor keeps its replica ID.
		// A void disk of that survivor may hold the edits of another revival, which the registered one did not know of.
		return VerdictKeep
	case evidence.Source == SourcePeer:
		return VerdictConflict
	case other.Deleted && isInformed && isDeletionOf(own, evidence):
		return VerdictErase
	case isInformed && hasReplacedHistory(other, own):
		// A void disk was away when the operator gave up its history, and may have the edits that were lost then.
		return chooseVerdict(evidence.IsVoid, VerdictConflict, VerdictErase)
	case isSameGroup && own.Generation > other.Generation && ownLineage.Includes(otherLineage) && !evidence.IsVoid:
		// The group has yet to publish its generation.
		return VerdictKeep
	default:
		return VerdictConflict
	}
}

func chooseVerdict(condition bool, ifTrue, ifFalse Verdict) Verdict {
	if condition {
		return ifTrue
	}
	return ifFalse
}

// isDeletionOf reports whether the registered tombstone in evidence, whose lineage includes that of own, follows own.
func isDeletionOf(own *wire.Configuration, evidence Evidence) bool {
	tombstone := evidence.Configuration
	// Earlier releases recorded no lineage. A shard that has never lost the tombstone has had no later history of the ID.
	isLegacyDeletion := len(tombstone.Lineage) == 0 && evidence.Source == SourceDecision && evidence.IsVoid && tombstone.Generation >= own.Generation
	return GetLineage(tombstone).IsAfter(GetLineage(own)) || hasReplacedHistory(tombstone, own) || isLegacyDeletion
}

// hasReplacedHistory reports whether revivals or restores lead from the history of earlier to that of configuration.
func hasReplacedHistory(configuration, earlier *wire.Configuration) bool {
	return configuration.Generation > earlier.Generation &&
		(configuration.GroupId == earlier.GroupId || slices.Contains(configuration.ReplacedGroupIds, earlier.GroupId))
}

// AdmitsClaim reports whether a home shard stores the committed record claim in place of registered, which may be nil.
// isRegained says that the shard has registered from an earlier claim.
func AdmitsClaim(claim, registered *wire.Record, isRegained bool) bool {
	claimed, known := claim.Configuration, registered.GetConfiguration()
	claimedLineage, knownLineage := GetLineage(claimed), GetLineage(known)
	switch {
	case known == nil:
		return true
	case known.Deleted && claimed.Deleted && IsSameHistory(claimed, known):
		return IsNewer(claim, registered)
	case !claimedLineage.Includes(knownLineage):
		// After two revivals that did not know of each other, a disk of the superseded one may have published a deletion of the lost history.
		return !knownLineage.Includes(claimedLineage) && hasReplacedHistory(claimed, known)
	case IsSameHistory(claimed, known):
		return IsNewer(claim, registered)
	case hasReplacedHistory(claimed, known) || claimedLineage.IsAfter(knownLineage):
		return true
	default:
		// Nothing orders two histories without a lineage, and a tombstone may be all that a stale disk has left.
		return isRegained && known.Deleted && !claimed.Deleted && len(knownLineage) == 0 && !hasReplacedHistory(known, claimed)
	}
}
