package location

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

// Version orders the location records of one key. The zero value precedes every record.
type Version struct {
	Generation, Epoch, ConfigurationIndex uint64
}

// VersionOf returns the version of record, which may be nil.
func VersionOf(record *wire.Record) Version {
	configuration := record.GetConfiguration()
	return Version{configuration.GetGeneration(), record.GetEpoch(), configuration.GetIndex()}
}

// GetFollowedVersion returns the version of the record that request follows (I5).
func GetFollowedVersion(request *wire.Request) Version {
	return Version{request.Generation, request.Epoch, request.ConfigurationIndex}
}

// historyGroupBits is the number of low bits in a history ID, less its generation, that depend on the group alone.
const historyGroupBits = 32

// HaveSameGroup reports whether two history IDs, each with its generation, belong to one group.
func HaveSameGroup(historyID, generation, otherHistoryID, otherGeneration uint64) bool {
	return ((historyID-generation)-(otherHistoryID-otherGeneration))%(1<<historyGroupBits) == 0
}

// GetHistoryID returns the ID by which clients tell a document's histories apart. It includes the
// random group ID, because a restore into another cluster counts generations from 0 again, and the lineage, because
// two revivals that do not know of each other issue the same generation. It is not 0, and fits the 53 bits that a
// JSON number holds exactly.
func GetHistoryID(configuration *wire.Configuration) uint64 {
	randomID := configuration.GroupId
	for _, revivalID := range configuration.Lineage {
		randomID ^= revivalID >> (12 + historyGroupBits) << (12 + historyGroupBits)
	}
	return randomID>>12 + configuration.Generation + 1
}

// IsAfter reports whether v is strictly newer than other.
func (v Version) IsAfter(other Version) bool {
	if v.Generation != other.Generation {
		return v.Generation > other.Generation
	}
	return v.Epoch > other.Epoch || v.Epoch == other.Epoch && v.ConfigurationIndex > other.ConfigurationIndex
}

// IsNewer reports whether record is strictly newer than other. Either may be nil.
func IsNewer(record, other *wire.Record) bool { return VersionOf(record).IsAfter(VersionOf(other)) }

// Newest returns the newer of two records. Either may be nil.
func Newest(record, other *wire.Record) *wire.Record {
	if IsNewer(other, record) {
		return other
	}
	return record
}

// NewRecord returns the record that a group starts from: members, which need only a node and a boot
// ID, become its voters at log position (1, 1), and the first one is its owner.
func NewRecord(groupID uint64, members []*wire.Member) *wire.Record {
	configuration := &wire.Configuration{GroupId: groupID, Term: 1, Index: 1, NextReplicaId: uint64(len(members)) + 1}
	for index, member := range members {
		configuration.Members = append(configuration.Members,
			&wire.Member{ReplicaId: uint64(index) + 1, Node: member.Node, BootId: member.BootId, AllocationUnixMs: member.AllocationUnixMs})
	}
	return &wire.Record{Epoch: 1, OwnerId: 1, Configuration: configuration}
}

// Owner returns the node of the record's owner.
func Owner(record *wire.Record) *wire.Node {
	return FindMember(record.GetConfiguration(), record.GetOwnerId()).GetNode()
}

// FindExpectedOwner returns the node that requests should go to. That is the record's owner, unless
// a move has retired it: it has then stepped down and asked the move's target to campaign.
func FindExpectedOwner(record *wire.Record) *wire.Node {
	configuration := record.GetConfiguration()
	owner := FindMember(configuration, record.GetOwnerId())
	if owner.GetRole() == wire.Role_ROLE_RETIRED {
		owner = FindMember(configuration, configuration.TargetOwnerId)
	}
	return owner.GetNode()
}

// FindMember returns the member with replicaID, or nil.
func FindMember(configuration *wire.Configuration, replicaID uint64) *wire.Member {
	for _, member := range configuration.GetMembers() {
		if member.ReplicaId == replicaID {
			return member
		}
	}
	return nil
}

// IsRemoved reports whether the committed configuration proves that replicaID was removed.
func IsRemoved(configuration *wire.Configuration, replicaID uint64) bool {
	return replicaID < configuration.GetNextReplicaId() && FindMember(configuration, replicaID) == nil
}

// IsVoter reports whether member votes in either half of its configuration.
func IsVoter(member *wire.Member) bool {
	return member != nil && member.Role != wire.Role_ROLE_LEARNER && member.Role != wire.Role_ROLE_RETIRED
}

// HasSingleVoter reports whether configuration is that of a revived group before its repair.
func HasSingleVoter(configuration *wire.Configuration) bool {
	first := slices.IndexFunc(configuration.Members, IsVoter)
	return !slices.ContainsFunc(configuration.Members[first+1:], IsVoter)
}

// CountVoters returns the number of voters of configuration, or of its new half if it is joint.
func CountVoters(configuration *wire.Configuration) (count int) {
	for _, member := range configuration.Members {
		if IsVoter(member) && member.Role != wire.Role_ROLE_OUTGOING {
			count++
		}
	}
	return count
}

// HasRole reports whether any member of configuration has role.
func HasRole(configuration *wire.Configuration, role wire.Role) bool {
	return slices.ContainsFunc(configuration.Members, func(member *wire.Member) bool { return member.Role == role })
}

// ListCurrentConfigurations returns committed, and those of pending that may still replace it.
func ListCurrentConfigurations(committed *wire.Configuration, pending []*wire.Configuration) []*wire.Configuration {
	current := []*wire.Configuration{committed}
	for _, configuration := range pending {
		if configuration.Index > committed.Index {
			current = append(current, configuration)
		}
	}
	return current
}

// HasVoter reports whether replicaID votes in either half of configuration.
func HasVoter(configuration *wire.Configuration, replicaID uint64) bool {
	return IsVoter(FindMember(configuration, replicaID))
}

// IsJoint reports whether configuration has two sets of voters.
func IsJoint(configuration *wire.Configuration) bool {
	return HasRole(configuration, wire.Role_ROLE_INCOMING) || HasRole(configuration, wire.Role_ROLE_OUTGOING)
}

// AwaitsJointConfiguration reports whether a member of configuration has yet to be promoted or demoted.
func AwaitsJointConfiguration(configuration *wire.Configuration) bool {
	return slices.ContainsFunc(configuration.Members, func(member *wire.Member) bool {
		return member.Role == wire.Role_ROLE_LEARNER || member.Role == wire.Role_ROLE_VOTER && member.Leaving
	})
}

// IsLaterConfiguration reports whether the committed configuration supersedes the committed other.
// The term precedes the index, because a revival by the first release kept the generation and may have lowered the index.
func IsLaterConfiguration(configuration, other *wire.Configuration) bool {
	if configuration.Generation != other.Generation {
		return configuration.Generation > other.Generation
	}
	return configuration.Term > other.Term || configuration.Term == other.Term && configuration.Index > other.Index
}

// Supersedes reports whether registered, which may be nil, is of another group than known, a deletion or a later configuration.
func Supersedes(registered *wire.Record, known *wire.KnownConfiguration) bool {
	configuration := registered.GetConfiguration()
	return registered != nil && (configuration.GroupId != known.GroupId || configuration.Deleted ||
		IsLaterConfiguration(configuration, &wire.Configuration{Generation: known.Generation, Term: known.Term, Index: known.Index}))
}

// NewKnownConfiguration returns the item of a wire.ShardBatchRead for a reader that has known.
func NewKnownConfiguration(key string, known *wire.Configuration) *wire.KnownConfiguration {
	return &wire.KnownConfiguration{Key: key, GroupId: known.GroupId, Generation: known.Generation, Term: known.Term, Index: known.Index}
}

// IsUnregistered reports whether registered, which a home shard has returned, belongs to another group than known
// and has no higher generation. It is false if either is nil.
func IsUnregistered(known *wire.Configuration, registered *wire.Record) bool {
	return known != nil && registered != nil &&
		known.GroupId != registered.Configuration.GroupId && known.Generation >= registered.Configuration.Generation
}

// IsMoving reports whether configuration is a step of an unfinished move.
func IsMoving(configuration *wire.Configuration) bool { return configuration.TargetOwnerId != 0 }

// HasQuorum reports whether the voters that satisfy counts are a majority of each half of configuration.
func HasQuorum(configuration *wire.Configuration, counts func(*wire.Member) bool) bool {
	var tally Tally
	for _, member := range configuration.Members {
		if IsVoter(member) {
			tally.AddVoter(member.Role, counts(member))
		}
	}
	return tally.HasQuorum()
}

// Tally counts the voters of both halves of a configuration.
type Tally struct{ oldMargin, newMargin int }

// AddVoter counts one voter for or against the quorum.
func (t *Tally) AddVoter(role wire.Role, isInFavor bool) {
	weight := -1
	if isInFavor {
		weight = 1
	}
	if role != wire.Role_ROLE_INCOMING {
		t.oldMargin += weight
	}
	if role != wire.Role_ROLE_OUTGOING {
		t.newMargin += weight
	}
}

// HasQuorum reports whether a majority of each half is in favor.
func (t *Tally) HasQuorum() bool { return t.oldMargin > 0 && t.newMargin > 0 }

// RankMembers returns the record's owner and then its other voters in election rank order.
func RankMembers(record *wire.Record) []*wire.Member {
	ranked := []*wire.Member{FindMember(record.Configuration, record.OwnerId)}
	for _, member := range record.Configuration.Members {
		if IsVoter(member) && member.ReplicaId != record.OwnerId {
			ranked = append(ranked, member)
		}
	}
	return ranked
}

// HasMemberOn reports whether configuration, which may be nil, has a member on the node with nodeName.
func HasMemberOn(configuration *wire.Configuration, nodeName string) bool {
	return slices.ContainsFunc(configuration.GetMembers(), func(member *wire.Member) bool { return member.Node.GetName() == nodeName })
}

// IsCopyHolder reports whether configuration, which may be nil, asks the named node to keep the entries of a removed replica.
func IsCopyHolder(configuration *wire.Configuration, nodeName string) bool {
	return slices.ContainsFunc(configuration.GetCopyHolders(), func(holder *wire.Node) bool { return holder.Name == nodeName })
}
